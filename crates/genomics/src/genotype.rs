//! The second stage: genotypes all samples of a window together.
//!
//! The evidence stays encoded. One quick pass finds the candidate sites, and further passes fill in
//! every sample's reads for as many of them as fit in memory.

mod candidate;
mod model;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use logstep_api::Values;

use self::candidate::Candidate;
use crate::{
    Caller,
    allele::{Allele, Kind},
    evidence::{Evidence, Support},
};

/// One window's evidence.
pub struct Window {
    caller: Caller,
    samples: usize,
    scratch_bytes: usize,
    encoded: Vec<u8>,
    ends: Vec<usize>,
    evidence: Evidence,
    /// For each allele that a sample may carry, how strongly, summed over the samples.
    hints: BTreeMap<(u32, Kind), BTreeMap<Allele, u32>>,
}

/// A site that some sample carries.
pub struct Variant {
    pub offset: u32,
    /// The reference's allele is number 0, and these follow.
    pub alternates: Vec<Allele>,
    pub quality: f64,
    pub calls: Vec<Call>,
    /// For each sample in turn, its reads of each allele.
    pub allele_depths: Vec<u32>,
}

/// One sample at one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Call {
    /// Ascending, or nothing if it has no reads.
    pub alleles: Option<[usize; 2]>,
    pub depth: u32,
    pub quality: u32,
}

impl Window {
    pub fn new(caller: Caller, samples: usize, scratch_bytes: usize) -> Self {
        let (encoded, ends, evidence, hints) = Default::default();
        Self { caller, samples, scratch_bytes, encoded, ends, evidence, hints }
    }

    /// Takes in the next window, and returns the number of reads that start in it.
    pub fn load(&mut self, values: &mut Values) -> Result<u64> {
        self.encoded.clear();
        self.ends.clear();
        let mut arrivals = 0;
        while let Some(value) = values.next_value()? {
            self.encoded.extend_from_slice(value);
            self.ends.push(self.encoded.len());
            self.evidence.decode_sites(value)?;
            ensure!(
                (self.evidence.sample as usize) < self.samples,
                "evidence of an unknown sample"
            );
            arrivals += u64::from(self.evidence.arrivals);
            self.gather_hints();
        }
        Ok(arrivals)
    }

    /// Hands `emit` the variants of the window that was loaded, in order.
    pub fn genotype(&mut self, mut emit: impl FnMut(Variant) -> Result<()>) -> Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some(((offset, kind), hints)) = self.hints.pop_first() {
            let alternates = self.shortlist(hints);
            if !alternates.is_empty() {
                let candidate = Candidate::new(offset, kind, alternates, self.samples);
                batch_bytes += candidate.bytes();
                batch.push(candidate);
            }
            if !batch.is_empty() && (self.hints.is_empty() || batch_bytes > self.scratch_bytes / 2)
            {
                self.fill(&mut batch)?;
                let caller = self.caller;
                batch.drain(..).filter_map(|site| site.call(caller)).try_for_each(&mut emit)?;
                batch_bytes = 0;
            }
        }
        Ok(())
    }

    fn gather_hints(&mut self) {
        for site in &self.evidence.sites {
            for (index, (allele, support)) in site.alleles.iter().enumerate() {
                let strength = match self.caller {
                    Caller::Builtin => {
                        let rivals = site.alleles.iter().filter(|(other, _)| other != allele);
                        let rival = rivals.map(|&(_, rival)| rival).max_by_key(|r| r.two_copies);
                        support.advantage_over(rival.unwrap_or(Support::default())).max(0) as u32
                    }
                    Caller::Bcftools => {
                        let called = site.verdict.filter(|v| v.alleles.contains(&(index as u32)));
                        called.map_or(0, |_| WORTH_A_LOOK)
                    }
                };
                if strength > 0 && *allele != Allele::Reference {
                    let hints = self.hints.entry((site.offset, site.kind)).or_default();
                    let sum = hints.entry(allele.clone()).or_default();
                    *sum = sum.saturating_add(strength);
                }
            }
        }
    }

    /// The alleles worth genotyping, strongest first.
    fn shortlist(&self, hints: BTreeMap<Allele, u32>) -> Vec<Allele> {
        let mut strong: Vec<_> =
            hints.into_iter().filter(|&(_, sum)| sum >= WORTH_A_LOOK).collect();
        strong.sort_by_key(|&(_, sum)| std::cmp::Reverse(sum));
        if self.caller == Caller::Builtin {
            strong.truncate(model::MOST_ALLELES - 1);
        }
        strong.into_iter().map(|(allele, _)| allele).collect()
    }

    fn fill(&mut self, batch: &mut [Candidate]) -> Result<()> {
        let mut start = 0;
        for &end in &self.ends {
            self.evidence.decode(&self.encoded[start..end])?;
            batch.iter_mut().for_each(|candidate| candidate.add(&self.evidence));
            start = end;
        }
        Ok(())
    }
}

/// Less than this many decibels, over all samples, cannot outweigh the prior against a variant.
const WORTH_A_LOOK: u32 = 30;
