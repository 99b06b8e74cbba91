//! The figures that analysts filter variants on, and the default filters. They follow GATK's.

use std::sync::LazyLock;

use crate::{
    allele::Kind,
    genotype::{Call, Class, Variant, Verdict},
    study::Ploidy,
};

/// What the carriers' reads say about a variant's trustworthiness.
#[derive(Clone, Copy, Debug)]
pub struct Annotations {
    /// `QD`: its quality over the carriers' reads.
    pub quality_by_depth: f64,
    /// `MQ`: the root mean square of their mapping qualities, where any is known.
    pub mapping_quality: Option<f64>,
    /// `FS`: the Phred-scaled chance that their alleles divide so unevenly between the strands.
    pub strand_bias: f64,
    /// `RD`, from the [`Verdict`].
    pub relative_depth: Option<f64>,
    /// The carriers' reads.
    pub reads: u64,
    /// Those of them that show an alternate allele.
    pub alternate_reads: u64,
    /// Whether the genotypes are more than an artefact of one strand could give. That would leave a
    /// diploid carrier the reference's allele, and would not show on both strands of a haploid one.
    pub rules_out_artefact: bool,
}

/// A reason why a record is not `PASS`.
pub struct Filter {
    pub name: &'static str,
    pub description: &'static str,
    fails: fn(&Variant, &Annotations) -> bool,
}

impl Filter {
    /// For the built-in caller.
    pub const ALL: &[Self] = &[
        Self::LOW_QUAL,
        Self::LOW_MQ,
        Self::STRAND_BIAS,
        Self::LOW_QD,
        Self::IMPRECISE,
        Self::HETEROPLASMY,
    ];

    /// For bcftools, whose qualities stop growing with depth.
    pub const WITHOUT_QD: &[Self] =
        &[Self::LOW_QUAL, Self::LOW_MQ, Self::STRAND_BIAS, Self::HETEROPLASMY];

    const LOW_QUAL: Self = Self {
        name: "LowQual",
        description: "QUAL < 5, or a SNP that only one read shows",
        fails: |variant, figures| {
            let is_lone = variant.locus.kind == Kind::Snp && figures.alternate_reads < 2;
            variant.has_carriers() && (variant.quality.round() < 5.0 || is_lone)
        },
    };
    const LOW_MQ: Self = Self {
        name: "LowMQ",
        description: "MQ < 10, or MQ < 20 unless RD is from 0.5 to 1.5",
        fails: |_, figures| {
            // At the usual depth, the reads are unlikely to be strays from a copy that is missing.
            let is_usual = figures.relative_depth.is_some_and(|depth| (0.5..=1.5).contains(&depth));
            let least = if is_usual { 10.0 } else { 20.0 };
            figures.mapping_quality.is_some_and(|quality| quality < least)
        },
    };
    const STRAND_BIAS: Self = Self {
        name: "StrandBias",
        description: "FS > 60 for a SNP, or FS > 200 for an indel, unless no carrier has the reference's allele and, if one is haploid, a tenth of each strand's reads show the variant",
        fails: |variant, figures| match variant.locus.kind {
            // The reference's reads are then strays, of which a deep pile has enough to seem biased.
            _ if figures.rules_out_artefact => false,
            Kind::Snp => figures.strand_bias > 60.0,
            Kind::Indel => figures.strand_bias > 200.0,
        },
    };
    const LOW_QD: Self = Self {
        name: "LowQD",
        description: "QD < 1, where the carriers have 50 reads or more",
        fails: |variant, figures| {
            variant.has_carriers() && figures.quality_by_depth < 1.0 && figures.reads >= 50
        },
    };
    const IMPRECISE: Self = Self {
        name: "Imprecise",
        description: "No read spans any alternate allele with the repeat that it lies in, so its length is inferred. Or it may be the end of such an insertion",
        fails: |variant, _| variant.imprecise_alleles().all(|is_imprecise| is_imprecise),
    };
    const HETEROPLASMY: Self = Self {
        name: "Heteroplasmy",
        description: "A mitochondrial allele that is in a minority of the reads of every sample that has it: see AD",
        fails: |variant, _| variant.is_seen() && !variant.has_carriers(),
    };

    pub fn rejects(&self, variant: &Variant, figures: &Annotations) -> bool {
        (self.fails)(variant, figures)
    }
}

impl Annotations {
    /// They are rounded as the VCF shows them, so that a reader's filter agrees with ours.
    pub fn of(variant: &Variant, verdict: &Verdict) -> Self {
        let (mut reads, mut alternate_reads, mut squares, mut strands) = (0, 0, 0, [[0; 2]; 2]);
        let (mut any_has_reference, mut any_is_haploid) = (false, false);
        let has_carriers = variant.has_carriers();
        let counts = |(class, call): &&(Class, Call)| match has_carriers {
            true => call.is_carrier(),
            false => variant.is_seen() && class.reads.notable_alleles().next().is_some(),
        };
        for (class, call) in variant.classes.iter().filter(counts) {
            any_has_reference |= call.copies().contains(&0);
            any_is_haploid |= call.ploidy != Ploidy::Diploid;
            let of_all = |count: u32| u64::from(count) * u64::from(class.samples);
            for &(number, support) in &class.reads.alleles {
                reads += of_all(support.reads);
                alternate_reads += if number > 0 { of_all(support.reads) } else { 0 };
                squares += of_all(support.mapq_squares);
                let [forward, reverse] = &mut strands[usize::from(number > 0)];
                *forward += of_all(support.forward);
                *reverse += of_all(support.reverse);
            }
        }
        let known: u64 = strands.as_flattened().iter().sum();
        let [reference, alternate] = strands;
        let is_on_both_strands = (0..2).all(|strand| 9 * alternate[strand] >= reference[strand]);
        Self {
            quality_by_depth: rounded(variant.quality / reads.max(1) as f64),
            mapping_quality: (known > 0).then(|| rounded((squares as f64 / known as f64).sqrt())),
            strand_bias: rounded(fisher_strand(strands)),
            relative_depth: verdict.relative_depth.map(rounded),
            reads,
            alternate_reads,
            rules_out_artefact: !any_has_reference && (!any_is_haploid || is_on_both_strands),
        }
    }
}

/// A figure as the VCF shows it.
fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// A larger table is scaled down to this, or in a large cohort the slightest bias would be proof.
const TABLE_READS: u64 = 200;

/// Fisher's exact test, two-sided, as a Phred score.
fn fisher_strand(table: [[u64; 2]; 2]) -> f64 {
    static LOG_FACTORIALS: LazyLock<[f64; TABLE_READS as usize + 1]> =
        LazyLock::new(|| std::array::from_fn(|n| libm::lgamma(n as f64 + 1.0)));
    let total = table.as_flattened().iter().sum::<u64>().max(TABLE_READS);
    let [[a, b], [c, d]] = table.map(|row| row.map(|n| (n * TABLE_READS / total) as usize));

    // The tables with the same margins, each by its first cell, and their chances over this one's.
    let log_chance = |first: usize| {
        let cells = [first, a + b - first, a + c - first, d + first - a];
        -cells.iter().map(|&cell| LOG_FACTORIALS[cell]).sum::<f64>()
    };
    let (mut as_extreme, mut all) = (0.0, 0.0);
    for first in a.saturating_sub(d)..=a + b.min(c) {
        let chance = libm::exp(log_chance(first) - log_chance(a));
        all += chance;
        as_extreme += if chance <= 1.0 + 1e-7 { chance } else { 0.0 };
    }
    10.0 * libm::log10(all / as_extreme)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::Locus;

    #[test]
    fn strand_bias_is_fishers_exact_test() {
        // The chances are 1, 1, 0.4857 (Fisher's tea tasting) and 0.002759.
        let tables = [[[0, 0], [0, 0]], [[0, 0], [30, 0]], [[3, 1], [1, 3]], [[1, 9], [11, 3]]];
        let scores = tables.map(|table| format!("{:.2}", fisher_strand(table)));
        assert_eq!(scores, ["0.00", "0.00", "3.14", "25.59"]);
    }

    #[test]
    fn a_middling_mapping_quality_will_do_only_at_the_usual_depth() {
        let locus = Locus::new(0, Kind::Snp, Vec::new(), Vec::new());
        let (classes, class_of, copies, minor, id, contested) = Default::default();
        let variant =
            Variant { locus, quality: 50.0, classes, class_of, copies, minor, id, contested };
        let fails = |(quality, relative_depth)| {
            let figures =
                Annotations::of(&variant, &Verdict { relative_depth, ..Verdict::default() });
            Filter::LOW_MQ
                .rejects(&variant, &Annotations { mapping_quality: Some(quality), ..figures })
        };
        let cases =
            [(20.0, None), (15.0, Some(1.1)), (15.0, None), (15.0, Some(2.0)), (9.0, Some(1.0))];
        assert_eq!(cases.map(fails), [false, false, true, true, true]);
    }

    #[test]
    fn a_slight_bias_in_many_reads_is_no_proof() {
        assert!(fisher_strand([[15_000, 15_000], [16_000, 14_000]]) < 3.0);
    }
}
