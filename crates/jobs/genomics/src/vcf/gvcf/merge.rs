//! One record for a SNP and an indel at one position. GATK's importer refuses a second.

use super::record::Record;
use crate::evidence::{Support, genotype_index, genotypes};

/// An allele of the merged record, by its index in the SNP's record and in the indel's.
type Parts = [usize; 2];

impl Record<'_> {
    /// Its alleles are the sample's two haplotypes, and then any that the genotypes lack.
    pub fn merge(snp: Self, indel: Self) -> Self {
        let (haplotypes, phase_set) = haplotypes(&snp, &indel);
        let records = [snp, indel];
        let mut parts: Vec<Parts> = vec![[0, 0]];
        parts.extend(haplotypes);
        for (which, record) in records.iter().enumerate() {
            let others = (1..record.alleles.len()).filter(|it| !record.genotype.contains(it));
            parts.extend(others.map(|index| if which == 0 { [index, 0] } else { [0, index] }));
        }
        parts.sort_unstable_by_key(|&[snp, indel]| (indel, snp));
        parts.dedup();

        // Both records have weighed the same reads, so their likelihoods must not be added.
        let likelihood = |pair: [usize; 2]| {
            let in_record = |which: usize| {
                let Self { alleles, likelihoods, .. } = &records[which];
                let own = pair.map(|index| parts.get(index).map_or(alleles.len(), |it| it[which]));
                likelihoods[genotype_index(own)]
            };
            in_record(0).max(in_record(1))
        };
        let allele = |&own: &Parts| {
            let alleles = [0, 1].map(|which| records[which].alleles[own[which]].0[which]);
            (alleles, support(own, &parts, &records))
        };
        let mut genotype = haplotypes.map(|own| parts.iter().take_while(|it| **it != own).count());
        if phase_set.is_none() {
            genotype.sort_unstable();
        }
        Self {
            alleles: parts.iter().map(allele).collect(),
            depth: records[0].depth.max(records[1].depth),
            likelihoods: genotypes(parts.len() + 1).map(likelihood).collect(),
            genotype,
            phase_set,
            is_weak: records.iter().any(|it| it.is_weak),
        }
    }
}

/// The alleles of each chromosome, and their phase set. Two heterozygotes that no read links are taken
/// to be on different chromosomes.
fn haplotypes(snp: &Record, indel: &Record) -> ([Parts; 2], Option<i32>) {
    let ([a, b], [c, d]) = (snp.genotype, indel.genotype);
    if a == b || c == d || (snp.phase_set.is_some() && snp.phase_set == indel.phase_set) {
        ([[a, c], [b, d]], snp.phase_set.or(indel.phase_set))
    } else {
        ([[a.max(b), c.min(d)], [a.min(b), c.max(d)]], None)
    }
}

/// The reads of the allele `own`, which is one of `all`. Each record counts them together with those
/// of any other allele that has the same part there.
fn support(own: Parts, all: &[Parts], records: &[Record; 2]) -> Support {
    let counted = |parts: Parts, which: usize| records[which].alleles[parts[which]].1;
    let left_over = |which: usize| {
        let alike = all.iter().filter(|&&it| it != own && it[which] == own[which]);
        let alternates = alike.filter(|it| it[1 - which] > 0);
        alternates.fold(counted(own, which), |left, &it| without(left, counted(it, 1 - which)))
    };
    let [snp, indel] = [0, 1].map(left_over);
    let fewer = match own {
        [(1..), 0] => snp,
        [0, (1..)] => indel,
        _ => std::cmp::min_by_key(snp, indel, |support| support.reads),
    };
    Support { is_imprecise: counted(own, 1).is_imprecise, ..fewer }
}

fn without(all: Support, some: Support) -> Support {
    let reads = all.reads.saturating_sub(some.reads);
    let forward = all.forward.saturating_sub(some.forward).min(reads);
    let mapq_squares = all.mapq_squares / all.known().max(1) * reads;
    Support { reads, forward, reverse: reads - forward, mapq_squares, ..all }
}
