//! Sums over one sample's genotypes in the VCF.

use serde::{Deserialize, Serialize};

use super::contamination::Contamination;
use crate::{
    allele::{Allele, Kind},
    genotype::Variant,
    study::{Inheritance, Ploidy, Study},
};

/// Only records that pass the filters count. The pairs are of SNPs alone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GenotypeCounts {
    pub variants: u64,
    pub transitions: u64,
    pub transversions: u64,
    pub heterozygous: u64,
    pub homozygous: u64,
    pub contamination: Contamination,
}

impl GenotypeCounts {
    /// Adds `variant` to the counts of every sample.
    pub fn add_variant(all: &mut [Self], variant: &Variant, study: &Study) {
        let Variant { locus, copies, .. } = variant;
        let is_snp = locus.kind == Kind::Snp;
        for (counts, call) in
            all.iter_mut().zip(&variant.calls).filter(|(_, call)| call.is_carrier())
        {
            counts.variants += 1;
            let Some([low, high]) = call.alleles.filter(|_| is_snp) else { continue };
            for number in (low != high && low > 0).then_some(low).into_iter().chain([high]) {
                let transition = is_transition(locus.reference[0], &locus.alleles[number as usize]);
                counts.transitions += u64::from(transition);
                counts.transversions += u64::from(!transition);
            }
            if call.ploidy == Ploidy::Diploid {
                counts.heterozygous += u64::from(low != high);
                counts.homozygous += u64::from(low == high);
            }
        }
        let is_autosomal = study.karyotype.at(locus.position) == Inheritance::Autosomal;
        if let (true, &[reference, alternate]) = (is_snp && is_autosomal, &copies[..]) {
            // The reference is one more chromosome, which matters in a cohort of one or two.
            let frequency = f64::from(alternate) / f64::from(reference + alternate + 1);
            for (counts, reads) in all.iter_mut().zip(&variant.observations) {
                counts.contamination.add(reads, frequency);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.variants += other.variants;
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
