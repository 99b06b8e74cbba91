//! Turns what `bcftools mpileup` says of one sample into evidence.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{BufRead, BufReader, Read},
    iter,
};

use anyhow::{Context, Result};

use super::slice::Slice;
use crate::{
    allele::{self, Allele, Kind},
    evidence::{Findings, Site, Stray, Support, genotype_index, genotypes},
};

/// Reads VCF to its end, and keeps what lies in the slice's region once it is left-aligned.
pub fn parse(vcf: impl Read, slice: &Slice, origin: u64, findings: &mut Findings) -> Result<()> {
    let mitochondrion = findings.mitochondrion_from(origin);
    let (mut vcf, mut line) = (BufReader::with_capacity(64 << 10, vcf), String::new());
    let mut indels: BTreeMap<u32, Vec<Site>> = BTreeMap::new();
    while vcf.read_line(&mut line)? > 0 {
        if !line.starts_with('#') {
            let unclear = || format!("bcftools wrote a record that is not understood: {line}");
            let record = Record::parse(line.trim_end()).with_context(unclear)?;
            let offset = record.index.wrapping_sub(slice.region.start) as i32;
            if !record.info.starts_with("INDEL") {
                findings.coverage.add(offset..offset + 1, true, record.depth as i16);
            }
            for site in record.sites(slice).with_context(unclear)? {
                let is_heteroplasmic =
                    mitochondrion.contains(&offset) && site.notable_alleles().next().is_some();
                match site.kind {
                    Kind::Indel => indels.entry(site.offset).or_default().push(site),
                    Kind::Snp if strength(&site) < STRAY && !is_heteroplasmic => {
                        findings.strays.extend(strays(&site));
                    }
                    Kind::Snp => findings.sites.push(site),
                }
            }
        }
        line.clear();
    }
    for mut sites in indels.into_values() {
        sites.sort_by_key(|site| Reverse(strength(site)));
        findings.sites.extend(sites.into_iter().reduce(merge));
    }
    Ok(())
}

/// Mismatches that the other reads outweigh by this many decibels are saved without likelihoods.
const STRAY: i32 = -30;

/// mpileup's likelihoods go no higher.
const WORST_LIKELIHOOD: u16 = 255;

/// Its symbol for any allele that the reads don't show.
const UNSEEN: &str = "<*>";

/// One line, whose lists are read only if the sample has a mismatch or a gap.
struct Record<'a> {
    /// From the slice's start.
    index: usize,
    reference: &'a str,
    alternates: &'a str,
    info: &'a str,
    likelihoods: &'a str,
    depth: u32,
    strands: [&'a str; 2],
}

impl<'a> Record<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let mut fields = line.split('\t');
        let index = fields.nth(1)?.parse::<usize>().ok()?.checked_sub(1)?;
        let (reference, alternates, info) = (fields.nth(1)?, fields.next()?, fields.nth(2)?);
        let (keys, values) = (fields.next()?, fields.next()?);
        let value = |key| keys.split(':').zip(values.split(':')).find(|pair| pair.0 == key);
        let [likelihoods, depth, forward, reverse] = ["PL", "DP", "ADF", "ADR"].map(value);
        let (likelihoods, depth) = (likelihoods?.1, depth?.1.parse().ok()?);
        let strands = [forward?.1, reverse?.1];
        Some(Self { index, reference, alternates, info, likelihoods, depth, strands })
    }

    /// None without an alternate allele, and otherwise one for each anchor that they left-align to.
    fn sites(&self, slice: &Slice) -> Option<Vec<Site>> {
        let mut by_anchor: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (number, alternate) in (1..).zip(self.alternates.split(',')) {
            if let Some((index, kind, allele)) = self.normalise(alternate.as_bytes(), slice)
                && slice.region.contains(&index)
            {
                let offset = (index - slice.region.start) as u32;
                by_anchor.entry((offset, kind)).or_default().push((number, allele));
            }
        }
        let sites = by_anchor.into_iter();
        sites.map(|((offset, kind), alternates)| self.site(offset, kind, alternates)).collect()
    }

    /// The site of some alternates, each with its number in the record. There, the record's other
    /// alleles are as good as the reference's.
    fn site(&self, offset: u32, kind: Kind, alternates: Vec<(usize, Allele)>) -> Option<Site> {
        let (supports, given) = (self.supports()?, numbers::<u16>(self.likelihoods)?);
        let unseen = alternates.len() + 1;
        let names = iter::once(self.reference).chain(self.alternates.split(','));
        let local = |(number, name)| match alternates.iter().position(|&(it, _)| it == number) {
            _ if name == UNSEEN => unseen,
            found => found.map_or(0, |index| index + 1),
        };
        let local: Vec<_> = names.enumerate().map(local).collect();

        let mut alleles = vec![(Allele::Reference, *supports.first()?)];
        for (number, allele) in alternates {
            alleles.push((allele, *supports.get(number)?));
        }
        let mut likelihoods = vec![WORST_LIKELIHOOD; genotypes(unseen + 1).count()];
        for (pair, given) in genotypes(local.len()).zip(given) {
            let likelihood = &mut likelihoods[genotype_index(pair.map(|number| local[number]))];
            *likelihood = given.min(*likelihood);
        }
        if !local.contains(&unseen) {
            // A chromosome that explains no read halves the chance of each that the other explains.
            for (index, (_, support)) in alleles.iter().enumerate() {
                let halved = u32::from(likelihoods[genotype_index([index; 2])]) + 3 * support.reads;
                likelihoods[genotype_index([index, unseen])] =
                    halved.min(WORST_LIKELIHOOD.into()) as u16;
            }
        }
        Some(Site {
            depth: self.depth,
            ..Site::new(offset, kind, alleles.into(), likelihoods.into())
        })
    }

    /// One for each allele. INFO's I16 has the reads of the reference's allele and of all others, by
    /// strand, and the sums of their squared mapping qualities in its 10th and 12th places.
    fn supports(&self) -> Option<Vec<Support>> {
        let sums = numbers::<f64>(self.info.split(';').find_map(|it| it.strip_prefix("I16="))?)?;
        let sums: &[f64; 12] = sums.first_chunk()?;
        let mean_squares = [sums[9] / (sums[0] + sums[1]), sums[11] / (sums[2] + sums[3])];
        let [forward, reverse] = self.strands.map(numbers::<u32>);
        let support = |(number, (forward, reverse))| {
            let reads = forward + reverse;
            let mapq_squares = (mean_squares[usize::from(number > 0)] * f64::from(reads)) as u32;
            Support { reads, forward, reverse, mapq_squares, is_imprecise: false }
        };
        Some(forward?.into_iter().zip(reverse?).enumerate().map(support).collect())
    }

    /// mpileup gives only single bases, and indels straight after the first base.
    fn normalise(&self, alternate: &[u8], slice: &Slice) -> Option<(usize, Kind, Allele)> {
        if !alternate.iter().all(|&base| allele::is_base(base)) {
            return None;
        }
        let mut indel = match alternate.len() as isize - self.reference.len() as isize {
            0 => {
                let (&[base], &[reference]) = (alternate, self.reference.as_bytes()) else {
                    return None;
                };
                return allele::is_base(reference).then_some((
                    self.index,
                    Kind::Snp,
                    Allele::Base(base),
                ));
            }
            shorter @ ..0 => Allele::Deletion(shorter.unsigned_abs() as u32),
            longer => Allele::Insertion(alternate.get(1..=longer as usize)?.to_vec()),
        };
        let floor = slice.contig_start(self.index);
        let anchor = indel.left_align(&slice.bases[floor..], self.index - floor)?;
        Some((floor + anchor, Kind::Indel, indel))
    }
}

fn numbers<T: std::str::FromStr>(list: &str) -> Option<Vec<T>> {
    list.split(',').map(|number| number.parse().ok()).collect()
}

/// The decibels for its best alternate allele.
fn strength(site: &Site) -> i32 {
    (1..site.alleles.len()).map(|index| site.evidence_for(index)).max().unwrap_or(0)
}

/// bcftools does not say how good each read was, but the likelihood of `0/1` gives their mean away:
/// each read costs it 3 decibels, and each mismatch costs `0/0` its quality.
fn strays(site: &Site) -> impl Iterator<Item = Stray> {
    site.alleles.iter().enumerate().flat_map(move |(index, (allele, support))| {
        let heterozygote = u32::from(site.likelihoods[genotype_index([0, index])]);
        let costs = (3 * (site.alleles[0].1.reads + support.reads)).saturating_sub(heterozygote);
        let quality = (costs / support.reads.max(1)).min(40) as u8;
        let base = if let Allele::Base(base) = allele { Some(*base) } else { None };
        let stray = base.map(|base| Stray { offset: site.offset, base, quality });
        iter::repeat_n(stray, support.reads as usize).flatten()
    })
}

/// Two records can left-align to one anchor. Both have weighed the same reads, so the `weaker`
/// counts only if the sample seems to carry an allele that the `stronger` lacks.
fn merge(stronger: Site, weaker: Site) -> Site {
    let place = |site: &Site, allele: &Allele| site.alleles.iter().position(|(it, _)| it == allele);
    let mut alleles = stronger.alleles.clone();
    for (index, new) in weaker.alleles.iter().enumerate() {
        if place(&stronger, &new.0).is_none() && weaker.evidence_for(index) > 0 {
            alleles.push(new.clone());
        }
    }
    if alleles.len() == stronger.alleles.len() {
        return stronger;
    }
    // To each record, an allele that only the other has looks like the reference's.
    let share = |site: &Site, pair: [usize; 2]| {
        let local = |index: usize| match alleles.get(index) {
            Some((allele, _)) => place(site, allele).unwrap_or(0),
            None => site.alleles.len(),
        };
        site.likelihoods[genotype_index(pair.map(local))]
    };
    let sum = |pair| share(&stronger, pair).saturating_add(share(&weaker, pair));
    let likelihoods = genotypes(alleles.len() + 1).map(sum).collect();
    Site { alleles, likelihoods, ..stronger }
}
