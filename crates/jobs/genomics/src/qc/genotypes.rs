//! Sums over one sample's genotypes in the VCF.

use serde::{Deserialize, Serialize};

use super::contamination::Contamination;
use crate::{
    allele::{Allele, Kind},
    evidence::Locus,
    genotype::{Call, Class, Variant},
    pgen::Mask,
    study::{Inheritance, Ploidy, Study},
};

/// Apart from `filtered`, only records that pass the filters count. The pairs are of SNPs alone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GenotypeCounts {
    pub variants: u64,
    pub filtered: u64,
    /// The records of its chromosomes at which it has no genotype, or one that is masked.
    pub missing: u64,
    pub transitions: u64,
    pub transversions: u64,
    pub heterozygous: u64,
    pub homozygous: u64,
    pub contamination: Contamination,
}

impl GenotypeCounts {
    /// Adds `variant` to the counts of every sample.
    pub fn add_variant(all: &mut [Self], variant: &Variant, mask: Mask, study: &Study) {
        let Variant { locus, copies, classes, class_of, .. } = variant;
        let is_autosomal = study.karyotype.at(locus.position) == Inheritance::Autosomal;
        let is_telling = locus.kind == Kind::Snp && is_autosomal;
        let copies = <[u32; 2]>::try_from(&copies[..]).ok().filter(|_| is_telling);
        // An allele that one sample has may be that person's alone. Then only its own reads tell.
        let carriers = classes.iter().filter(|(_, call)| call.is_carrier());
        let is_shared = carriers.map(|(class, _)| class.samples).sum::<u32>() > 1;
        let of_class = |both @ (class, call): &(Class, Call)| {
            let copies =
                copies.filter(|_| (is_shared || call.is_carrier()) && class.reads.stated.is_none());
            let contamination = copies.and_then(|copies| Contamination::of(&class.reads, copies));
            let is_missing = call.ploidy != Ploidy::Absent && !mask.keeps(both);
            (call.is_carrier() || is_missing || contamination.is_some()).then(|| Self {
                missing: is_missing.into(),
                contamination: contamination.unwrap_or_default(),
                ..Self::of_call(locus, call)
            })
        };
        let each: Vec<_> = classes.iter().map(of_class).collect();
        for (counts, &class) in all.iter_mut().zip(class_of) {
            each[class as usize].iter().for_each(|more| counts.merge(more));
        }
    }

    fn of_call(locus: &Locus, call: &Call) -> Self {
        let mut counts = Self { variants: call.is_carrier().into(), ..Self::default() };
        let is_counted = call.is_carrier() && locus.kind == Kind::Snp;
        let Some([low, high]) = call.alleles.filter(|_| is_counted) else { return counts };
        for number in (low != high && low > 0).then_some(low).into_iter().chain([high]) {
            let transition = is_transition(locus.reference[0], &locus.alleles[number as usize]);
            counts.transitions += u64::from(transition);
            counts.transversions += u64::from(!transition);
        }
        if call.ploidy == Ploidy::Diploid {
            (counts.heterozygous, counts.homozygous) = ((low != high).into(), (low == high).into());
        }
        counts
    }

    pub fn merge(&mut self, other: &Self) {
        self.variants += other.variants;
        self.filtered += other.filtered;
        self.missing += other.missing;
        self.transitions += other.transitions;
        self.transversions += other.transversions;
        self.heterozygous += other.heterozygous;
        self.homozygous += other.homozygous;
        self.contamination.merge(&other.contamination);
    }
}

fn is_transition(reference: u8, allele: &Allele) -> bool {
    let &Allele::Base(base) = allele else { return false };
    matches!(&[reference, base], b"AG" | b"GA" | b"CT" | b"TC")
}
