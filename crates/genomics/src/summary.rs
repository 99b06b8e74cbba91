//! The figures for the report. They ride through both shuffles, so each read counts exactly once.

use std::{cmp::Reverse, collections::BTreeMap, ops::AddAssign};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Table, Values};
use serde::{Deserialize, Serialize};

use crate::{
    genotype::Variant,
    grid::{self, WINDOW},
};

/// Counts of some of one sample's reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub reads: u64,
    pub bases: u64,
    pub mapped: u64,
    /// The reads that reached the sieve.
    pub sifted: u64,
    pub duplicates: u64,
    /// Less duplicates, and before thinning.
    pub aligned_bases: u64,
    /// The positions that have any read.
    pub covered: u64,
}

/// What some reducers have seen.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    tallies: BTreeMap<u32, Tally>,
    /// For each sample, the records in which it is not `0/0` or `./.`.
    variants: Vec<u64>,
    /// Reads and their window, most first.
    hottest: Vec<(u64, u32)>,
    windows: u64,
    arrivals: u64,
}

impl Tally {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(self)?)
    }

    /// Adds up a key's values.
    pub fn sum(values: &mut Values) -> Result<Self> {
        let mut sum = Self::default();
        while let Some(value) = values.next_value()? {
            sum += postcard::from_bytes(value)?;
        }
        Ok(sum)
    }

    /// The ways in which a whole sample has lost most of its reads.
    fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.reads == 0 {
            warnings.push("its files hold no reads".to_owned());
        }
        if 2 * self.mapped < self.reads {
            warnings.push(format!(
                "only {:.1}% of its {} reads map: check that the reference is the right one",
                ratio(100 * self.mapped, self.reads),
                self.reads
            ));
        }
        if 2 * self.duplicates > self.sifted {
            warnings.push(format!(
                "{:.1}% of its mapped reads were dropped as duplicates: if they are amplicons, \
                 use --keep-duplicates",
                ratio(100 * self.duplicates, self.sifted)
            ));
        }
        warnings
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.reads += other.reads;
        self.bases += other.bases;
        self.mapped += other.mapped;
        self.sifted += other.sifted;
        self.duplicates += other.duplicates;
        self.aligned_bases += other.aligned_bases;
        self.covered += other.covered;
    }
}

impl Summary {
    pub fn add_tally(&mut self, sample: u32, tally: Tally) {
        *self.tallies.entry(sample).or_default() += tally;
    }

    pub fn add_window(&mut self, window: u32, arrivals: u64) {
        self.windows += 1;
        self.arrivals += arrivals;
        self.rank(arrivals, window);
    }

    pub fn add_variant(&mut self, variant: &Variant) {
        self.count_variants(variant.calls.iter().map(|call| call.is_carrier().into()));
    }

    pub fn merge(&mut self, other: Self) {
        other.tallies.into_iter().for_each(|(sample, tally)| self.add_tally(sample, tally));
        other.hottest.into_iter().for_each(|(arrivals, window)| self.rank(arrivals, window));
        self.count_variants(other.variants.into_iter());
        self.windows += other.windows;
        self.arrivals += other.arrivals;
    }

    pub fn tables(&self, samples: &[&str], genome: &Genome) -> Vec<Table> {
        let sample_rows = samples.iter().enumerate().map(|(sample, &name)| {
            let tally = self.tallies.get(&(sample as u32)).copied().unwrap_or_default();
            let figures = vec![
                tally.reads as f64,
                ratio(100 * tally.mapped, tally.reads),
                ratio(100 * tally.duplicates, tally.sifted),
                ratio(tally.aligned_bases, tally.covered),
                self.variants.get(sample).map_or(0.0, |&count| count as f64),
            ];
            (name.to_owned(), figures)
        });
        let region_rows = self.hottest.iter().map(|&(arrivals, window)| {
            let figures = vec![arrivals as f64, ratio(arrivals * self.windows, self.arrivals)];
            (locate(genome, window), figures)
        });
        let per_sample = ["Reads", "Mapped (%)", "Duplicates (%)", "Depth", "Variants"];
        vec![
            table("Samples", "Sample", &per_sample, sample_rows.collect()),
            table(
                "The hottest regions",
                "Region",
                &["Reads", "Times the mean"],
                region_rows.collect(),
            ),
        ]
    }

    /// What is doubtful about each sample.
    pub fn warnings(&self, samples: &[&str]) -> Vec<String> {
        let each = (0..).zip(samples).flat_map(|(sample, name)| {
            let tally = self.tallies.get(&sample).copied().unwrap_or_default();
            tally.warnings().into_iter().map(move |warning| format!("sample {name}: {warning}"))
        });
        each.collect()
    }

    fn rank(&mut self, arrivals: u64, window: u32) {
        let place =
            self.hottest.partition_point(|&(a, w)| (Reverse(a), w) < (Reverse(arrivals), window));
        self.hottest.insert(place, (arrivals, window));
        self.hottest.truncate(HOTTEST);
    }

    fn count_variants(&mut self, counts: impl ExactSizeIterator<Item = u64>) {
        self.variants.resize(self.variants.len().max(counts.len()), 0);
        self.variants.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
    }
}

const HOTTEST: usize = 10;

fn table(title: &str, subject: &str, columns: &[&str], rows: Vec<(String, Vec<f64>)>) -> Table {
    let columns = columns.iter().map(|&column| column.to_owned()).collect();
    Table { title: title.to_owned(), subject: subject.to_owned(), columns, rows }
}

/// A window as samtools would name it, up to the end of its first contig.
fn locate(genome: &Genome, window: u32) -> String {
    let start = grid::window_start(window);
    let contig = genome.contig_at(start);
    let end = contig.span.end.min(start + WINDOW as u64);
    let name = String::from_utf8_lossy(contig.name);
    format!("{name}:{}-{}", start - contig.span.start + 1, end - contig.span.start)
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}
