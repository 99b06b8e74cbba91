//! The first stage: from one sample's reads to its artefact.

use anyhow::bail;
use logstep_align::{Genome, Index};
use logstep_api::{BadGroup, Context, Emit, Result, Values};

use super::{
    artefact::{self, Counts, Piece},
    relay,
};
use crate::{
    Caller, Options,
    archive::Maker,
    bam, bcftools,
    evidence::Findings,
    grid::{self, ReadKey, WINDOW},
    maker,
    pileup::Pileup,
    sieve::{RegionReads, Sieve},
    study::Study,
    witnesses::Twins,
};

/// Reduces a range of keys, which are all one sample's.
pub struct Weigher<'a> {
    genome: &'a Genome,
    /// There is none if no sample has reads.
    index: Option<&'a Index>,
    study: &'a Study,
    caller: Caller,
    maker: Maker,
    cx: &'a Context,
    sieve: Sieve,
    pileup: Pileup<'a>,
    findings: Findings,
    /// There is none until a key has told whose the range is.
    artefact: Option<artefact::Writer>,
    twins: Option<[String; 2]>,
}

impl<'a> Weigher<'a> {
    pub fn new(
        (genome, index): (&'a Genome, Option<&'a Index>),
        study: &'a Study,
        options: &Options,
        cx: &'a Context,
    ) -> Self {
        let (caller, regions) = (options.caller, options.caller.regions());
        let sieve =
            Sieve::new(caller, !options.finds_duplicates(), study.karyotype.mitochondrion());
        let (pileup, findings) =
            (Pileup::new(genome), Findings::new(regions.size, study.karyotype.mitochondrion()));
        Self {
            genome,
            index,
            study,
            caller,
            maker: maker::this(options),
            cx,
            sieve,
            pileup,
            findings,
            artefact: None,
            twins: None,
        }
    }

    pub fn take(&mut self, values: &mut Values, out: &mut dyn Emit) -> Result<()> {
        let key = ReadKey::decode(values.key())?;
        let artefact = self.artefact.get_or_insert_with(|| artefact::Writer::new(key.sample()));
        match key {
            ReadKey::Region { sample, region } => {
                self.weigh(region, values)?;
                self.send(sample, region, out)
            }
            ReadKey::Archived { .. } => {
                while let Some(chunk) = values.next_value()? {
                    artefact.add(Piece::Windows, chunk, out)?;
                }
                Ok(())
            }
            ReadKey::Marks { sample, .. } => bam::marks::check(sample, values),
            ReadKey::Tally { sample: slot } => {
                let sample = &self.study.in_slot(slot, self.cx)?.name;
                let (tally, twins) = relay::sum_tallies(
                    (slot, sample),
                    self.maker.clone(),
                    values,
                    artefact,
                    out,
                    self.cx,
                )?;
                if let Some(cause) = twins.as_ref().and_then(|it| self.refusal_of(sample, it)) {
                    bail!(BadGroup { slot, cause });
                }
                self.sieve.tally += tally;
                self.twins = twins.map(|it| it.lanes);
                Ok(())
            }
        }
    }

    /// Why a `sample` that has these `twins` is refused, unless the second copy of each read is dropped as a duplicate.
    fn refusal_of(&self, sample: &str, twins: &Twins) -> Option<String> {
        let culprit = match (self.sieve.keeps_duplicates(), self.maker.has_kept_alignments()) {
            (true, true) => "--keep-alignments",
            (true, false) => "--keep-duplicates",
            (false, _) if twins.are_of_two_libraries => "their two libraries",
            (false, _) => return None,
        };
        let [one, other] = &twins.lanes;
        Some(format!(
            "sample {sample}: {one} and {other} have the same reads, wholly or in part, and {culprit} \
             would count them twice. Take one of them out of the sheet, and run again with --overwrite"
        ))
    }

    /// Weighs a region's reads. [`send`](Self::send) must follow.
    pub fn weigh(&mut self, region: u32, reads: &mut (impl RegionReads + ?Sized)) -> Result<()> {
        let Self { genome, index, study, caller, cx, sieve, pileup, findings, .. } = self;
        let span = caller.regions().span(region);
        match caller {
            // Its reads still count towards the sample's figures.
            _ if !study.needs_evidence(span.clone()) => {
                sieve.sift(region, reads, |_| Ok(())).map(drop)
            }
            Caller::Builtin => {
                let padding = caller.regions().padding;
                let around = span.start.saturating_sub(padding)..span.end + padding;
                let arrays = index.map(|it| it.arrays_within(around)).unwrap_or_default();
                pileup.weigh(span.start, &arrays, findings, |keep| sieve.sift(region, reads, keep))
            }
            Caller::Bcftools => {
                bcftools::weigh(genome, span.start, findings, cx.shared_dir(), |keep| {
                    sieve.sift(region, reads, keep)
                })
            }
        }
    }

    /// Emits the evidence of the region that was weighed last.
    pub fn send(&mut self, sample: u32, region: u32, out: &mut dyn Emit) -> Result<()> {
        let Self { study, caller, sieve, findings, artefact, .. } = self;
        let artefact = artefact.get_or_insert_with(|| artefact::Writer::new(sample));
        let (span, mut bytes) = (caller.regions().span(region), Vec::new());
        if !study.needs_evidence(span.clone()) {
            return Ok(());
        }
        findings.emit(span.start, &sieve.arrivals, |window, evidence| {
            let start = grid::window_start(window);
            if !study.needs_evidence(start..start + WINDOW as u64) {
                return Ok(());
            }
            evidence.encode(&mut bytes);
            artefact.add_window(window, &bytes, out)
        })
    }

    pub fn finish(self, out: &mut dyn Emit) -> Result<()> {
        let counts = Counts { tally: self.sieve.tally, twins: self.twins };
        self.artefact.map_or(Ok(()), |artefact| artefact.finish(&counts, out))
    }
}
