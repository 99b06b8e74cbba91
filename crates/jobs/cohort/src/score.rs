//! `logstep score`: how well a cohort VCF matches the truth.
//!
//! The unit is one alternate allele in one sample. It is found if both files give that sample at
//! least one copy, and concordant if they give the same number.

mod vcf;

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;

use self::vcf::Callset;
use crate::fasta::Fasta;

/// What to compare.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// The VCF to judge, plain or compressed; records that fail a filter are left out
    #[arg(value_name = "CALLS.vcf.gz")]
    pub calls: PathBuf,

    /// The true genotypes; samples are matched by name
    #[arg(long, value_name = "TRUTH.vcf.gz")]
    pub truth: PathBuf,

    /// Left-align both files' indels against this FASTA file first
    #[arg(long, value_name = "REF.fa")]
    pub reference: Option<PathBuf>,

    /// Leave out calls whose QUAL is below this
    #[arg(long, value_name = "Q", default_value_t = 0.0)]
    pub min_qual: f64,
}

/// The accuracy of a callset, over all the samples of the truth.
#[derive(Debug, Serialize)]
pub struct Score {
    /// Alleles as long as the reference's.
    pub snp: Accuracy,
    /// All other alleles.
    pub indel: Accuracy,
}

/// The accuracy for one kind of variant. A share of nothing counts as 1.
#[derive(Debug, Serialize)]
pub struct Accuracy {
    /// The share of calls that are true.
    pub precision: f64,
    /// The share of the truth that was called.
    pub recall: f64,
    /// The share of true calls that have the right genotype.
    pub concordance: f64,
    /// The counts behind these shares.
    #[serde(flatten)]
    pub counts: Counts,
}

/// Alleles in samples, by outcome.
#[derive(Debug, Default, Eq, PartialEq, Serialize)]
pub struct Counts {
    /// In both files.
    pub found: u64,
    /// In the truth alone.
    pub missed: u64,
    /// In the calls alone.
    pub extra: u64,
    /// Found, but with the wrong number of copies.
    pub discordant: u64,
}

/// Reads both files and compares them.
pub fn run(options: &Options) -> Result<Score> {
    let reference = options.reference.as_deref().map(Fasta::open).transpose()?;
    let truth = Callset::read(&options.truth, reference.as_ref(), 0.0)?;
    let calls = Callset::read(&options.calls, reference.as_ref(), options.min_qual)?;
    let columns = match_samples(&truth.samples, &calls.samples)
        .with_context(|| format!("reading {}", options.calls.display()))?;

    let (mut snp, mut indel) = (Counts::default(), Counts::default());
    let novel = calls.copies.keys().filter(|&variant| !truth.copies.contains_key(variant));
    for variant in truth.copies.keys().chain(novel) {
        let counts = if variant.is_indel() { &mut indel } else { &mut snp };
        let (expected, called) = (truth.copies.get(variant), calls.copies.get(variant));
        for (sample, &column) in columns.iter().enumerate() {
            counts.add(expected.map_or(0, |row| row[sample]), called.map_or(0, |row| row[column]));
        }
    }
    Ok(Score { snp: snp.into(), indel: indel.into() })
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "        precision   recall  genotypes     found   missed    extra")?;
        for (kind, accuracy) in [("SNPs", &self.snp), ("indels", &self.indel)] {
            let [precision, recall, concordance] =
                [accuracy.precision, accuracy.recall, accuracy.concordance].map(|x| 100.0 * x);
            let Counts { found, missed, extra, .. } = accuracy.counts;
            write!(f, "\n{kind:6} {precision:9.2}% {recall:7.2}% {concordance:9.2}%")?;
            write!(f, " {found:9} {missed:8} {extra:8}")?;
        }
        Ok(())
    }
}

impl Counts {
    fn add(&mut self, expected_copies: u8, called_copies: u8) {
        match (expected_copies, called_copies) {
            (0, 0) => {}
            (0, _) => self.extra += 1,
            (_, 0) => self.missed += 1,
            _ => {
                self.found += 1;
                self.discordant += u64::from(expected_copies != called_copies);
            }
        }
    }
}

impl From<Counts> for Accuracy {
    fn from(counts: Counts) -> Self {
        let share = |part, whole| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
        Self {
            precision: share(counts.found, counts.found + counts.extra),
            recall: share(counts.found, counts.found + counts.missed),
            concordance: share(counts.found - counts.discordant, counts.found),
            counts,
        }
    }
}

/// The calls' column for each sample of the truth. Two lone samples match whatever their names.
fn match_samples(truth: &[String], calls: &[String]) -> Result<Vec<usize>> {
    if truth.len() == 1 && calls.len() == 1 {
        return Ok(vec![0]);
    }
    let column = |name| {
        let found = calls.iter().position(|called| called == name);
        found.with_context(|| format!("it has no column for the sample {name}"))
    };
    truth.iter().map(column).collect()
}
