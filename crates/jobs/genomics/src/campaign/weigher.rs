//! The first stage: from one sample's reads to its evidence.

use std::path::Path;

use logstep_align::Genome;
use logstep_api::{Emit, Result, Values};

use super::relay::Sender;
use crate::{
    Caller, Options, bcftools,
    evidence::Findings,
    grid::{self, ReadKey, WINDOW},
    pileup::Pileup,
    sieve::{RegionReads, Sieve},
    study::Study,
};

/// Reduces a range of keys, which are all one sample's.
pub struct Weigher<'a> {
    genome: &'a Genome,
    study: &'a Study,
    caller: Caller,
    shared_dir: &'a Path,
    sieve: Sieve<'a>,
    pileup: Pileup<'a>,
    findings: Findings,
    /// There is none until a key has told whose the range is.
    sender: Option<Sender<'a>>,
}

impl<'a> Weigher<'a> {
    pub fn new(
        genome: &'a Genome,
        study: &'a Study,
        options: &Options,
        shared_dir: &'a Path,
    ) -> Self {
        let (caller, regions) = (options.caller, options.caller.regions());
        let sieve = Sieve::new(study, caller, options.keep_duplicates);
        let (pileup, findings) = (Pileup::new(genome), Findings::new(regions.size));
        Self { genome, study, caller, shared_dir, sieve, pileup, findings, sender: None }
    }

    pub fn take(&mut self, values: &mut Values, out: &mut dyn Emit) -> Result<()> {
        let key = ReadKey::decode(values.key())?;
        let sender =
            self.sender.get_or_insert_with(|| Sender::new(key.sample(), self.study, self.genome));
        match key {
            ReadKey::Region { sample, region } => {
                self.weigh(region, values)?;
                self.send(sample, region, out)
            }
            ReadKey::Archived { .. } => sender.send_archived(values, out),
            ReadKey::ArchivedCram { .. } => sender.send_archived_cram(values, out),
            ReadKey::Tally { .. } => {
                self.sieve.tally += sender.sum_tallies(values, out)?;
                if self.sieve.keeps_duplicates() { sender.refuse_twins() } else { Ok(()) }
            }
        }
    }

    /// Weighs a region's reads. [`send`](Self::send) must follow.
    pub fn weigh(&mut self, region: u32, reads: &mut (impl RegionReads + ?Sized)) -> Result<()> {
        let Self { genome, study, caller, shared_dir, sieve, pileup, findings, .. } = self;
        let span = caller.regions().span(region);
        match caller {
            // Its reads still count towards the sample's figures.
            _ if study.targeted(span.clone()) == 0 => {
                sieve.sift(region, reads, |_| Ok(())).map(drop)
            }
            Caller::Builtin => {
                pileup.weigh(span.start, findings, |keep| sieve.sift(region, reads, keep))
            }
            Caller::Bcftools => bcftools::weigh(genome, span.start, findings, shared_dir, |keep| {
                sieve.sift(region, reads, keep)
            }),
        }
    }

    /// Emits the evidence of the region that was weighed last.
    pub fn send(&mut self, sample: u32, region: u32, out: &mut dyn Emit) -> Result<()> {
        let Self { genome, study, caller, sieve, findings, sender, .. } = self;
        let sender = sender.get_or_insert_with(|| Sender::new(sample, study, genome));
        let (span, mut bytes) = (caller.regions().span(region), Vec::new());
        if study.targeted(span.clone()) == 0 {
            return Ok(());
        }
        findings.emit(span.start, &sieve.arrivals, |window, evidence| {
            let start = grid::window_start(window);
            if study.targeted(start..start + WINDOW as u64) == 0 {
                return Ok(());
            }
            evidence.encode(&mut bytes);
            sender.send(window, evidence, &bytes, out)
        })
    }

    pub fn finish(self, out: &mut dyn Emit) -> Result<()> {
        self.sender.map_or(Ok(()), |sender| sender.finish(self.sieve.tally, out))
    }
}
