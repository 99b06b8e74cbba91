//! Turns aligned reads into the pairs of the first shuffle.

use std::ops::Range;

use anyhow::Result;
use logstep_align::{Alignments, Genome, Simd, prefetch};
use logstep_api::{Context, Emit};

use super::Splits;
use crate::{
    Caller, Options, cram,
    fastq::Batch,
    grid::{ReadKey, Regions},
    qc::Tally,
    read::{Aligned, Circle, Fragment, Rank, Written, packed::Packer, plain},
};

/// Emits one lane's reads.
pub struct Router<'a> {
    paired: bool,
    caller: Caller,
    keeps_duplicates: bool,
    /// Whether fragments with the same ends may all count, as where UMIs have told them apart.
    sets_apart: bool,
    genome: &'a Genome,
    simd: Simd,
    fragment: Fragment,
    circle: Circle<'a>,
    packer: Packer<'a>,
    tally: Tally,
    outlet: Outlet<'a>,
}

/// A read's qualities are asked for this many reads before they are needed.
const AHEAD: usize = 8;

/// Under `--keep-duplicates`, the callers take mates that face each other within this for a proper pair.
const LONGEST_AMPLICON: u64 = 20_000;

/// Sends a value to each region that needs it.
struct Outlet<'a> {
    sample: u32,
    regions: Regions,
    /// That of the fragment whose values are being sent.
    rank: Rank,
    value: Vec<u8>,
    cram: Option<cram::Emitter<'a>>,
    out: &'a mut dyn Emit,
}

impl<'a> Router<'a> {
    pub fn new(
        sample: u32,
        paired: bool,
        options: &Options,
        genome: &'a Genome,
        mitochondrion: Range<u64>,
        out: &'a mut dyn Emit,
    ) -> Self {
        let Options { caller, keep_duplicates: keeps_duplicates, .. } = *options;
        let (tally, rank, value) = Default::default();
        let mut fragment = Fragment::default();
        fragment.may_be_amplicon = keeps_duplicates;
        let outlet = Outlet { sample, regions: caller.regions(), rank, value, cram: None, out };
        Self {
            paired,
            caller,
            keeps_duplicates,
            sets_apart: !options.finds_duplicates(),
            genome,
            simd: Simd::detect(),
            fragment,
            circle: Circle::new(genome, mitochondrion),
            packer: Packer::new(genome),
            tally,
            outlet,
        }
    }

    /// Also emits every read whole, if there is an emitter for `--cram`.
    pub fn with_cram(self, cram: Option<cram::Emitter<'a>>) -> Self {
        Self { outlet: Outlet { cram, ..self.outlet }, ..self }
    }

    pub fn is_paired(&self) -> bool {
        self.paired
    }

    pub fn writes_cram(&self) -> bool {
        self.outlet.cram.is_some()
    }

    pub fn route(&mut self, batch: &Batch, hits: &Alignments, splits: &Splits) -> Result<()> {
        self.simd.run(
            #[inline(always)]
            || self.emit_reads(batch, hits, splits),
        )
    }

    #[inline(always)]
    fn emit_reads(&mut self, batch: &Batch, hits: &Alignments, splits: &Splits) -> Result<()> {
        let stands_in = self.outlet.cram.is_some() && !self.sets_apart;
        for index in (0..batch.len()).step_by(2) {
            // With the forward mate first, the branches on their strands can be predicted.
            let left = index + usize::from(hits.get(index).is_some_and(|hit| hit.reverse));
            let mates = [hits.get(left), hits.get(left ^ 1)];
            if self.paired {
                self.tally.pairs.add(mates);
            }
            // Plain pairs need no reference, and even a prefetch waits for the page table.
            let is_plain = self.paired
                && hits.mismatches(index).and(hits.mismatches(index + 1)).is_some()
                && matches!(mates, [Some(left), Some(right)] if stands_in || left.end <= right.start);
            if !is_plain {
                mates.iter().flatten().for_each(|hit| self.genome.prefetch(hit.start));
            }
        }
        for index in (0..batch.len()).step_by(1 + usize::from(self.paired)) {
            let first = self.take(batch, hits, index);
            let second = if self.paired { self.take(batch, hits, index + 1) } else { None };
            self.outlet.rank = Rank::of([first.as_ref(), second.as_ref()]);
            if let Some(cram) = &mut self.outlet.cram {
                cram.begin(
                    (batch, hits, splits),
                    (index, self.outlet.rank),
                    self.paired,
                    self.outlet.out,
                )?;
            }
            match self.caller {
                _ if !self.keeps_duplicates && batch.kept.is_duplicate(index) => {
                    let reads = [first, second].iter().flatten().count() as u64;
                    self.tally.sifted += reads;
                    self.tally.duplicates += reads;
                }
                Caller::Builtin => {
                    let mismatches = hits.mismatches(index).zip(hits.mismatches(index + 1));
                    self.emit_packed(
                        [first.as_ref(), second.as_ref()],
                        mismatches.map(Into::into),
                    )?;
                }
                Caller::Bcftools => {
                    // mpileup finds mates by name, and its result depends on that. So bases stand in for
                    // it, unless they may be those of another pair too.
                    let name = match self.keeps_duplicates {
                        true => batch.get(index).name.to_vec(),
                        false => [index, index + usize::from(self.paired)]
                            .map(|it| batch.get(it).bases)
                            .concat(),
                    };
                    for read in [first, second].iter().flatten() {
                        let written = plain::write(read, &name, &mut self.outlet.value)?;
                        self.outlet.emit(Some(written))?;
                    }
                }
            }
            if let Some(cram) = &mut self.outlet.cram {
                cram.end(self.outlet.out)?;
            }
        }
        Ok(())
    }

    /// Sends the lane's counts after its reads.
    pub fn finish(self, cx: &Context) -> Result<()> {
        self.outlet.cram.map_or(Ok(()), |cram| cram.finish(self.outlet.out))?;
        cx.count("reads", self.tally.reads);
        cx.count("bases", self.tally.bases);
        let key = ReadKey::Tally { sample: self.outlet.sample };
        self.outlet.out.emit(&key.encode(), &self.tally.encode()?)
    }

    /// Counts a read, and gives it if it is aligned.
    #[inline(always)]
    fn take<'b>(
        &mut self,
        batch: &'b Batch,
        hits: &'b Alignments,
        index: usize,
    ) -> Option<Aligned<'b>> {
        if index + AHEAD < batch.len() {
            let later = batch.get(index + AHEAD).qualities;
            [0, 64, 128, later.len()].into_iter().for_each(|at| prefetch(later, at));
        }
        let read = batch.get(index);
        self.tally.reads += 1;
        self.tally.bases += read.bases.len() as u64;
        let mut hit = hits.get(index)?;
        self.tally.mapped += 1;
        let mate = if self.paired { hits.get(index ^ 1) } else { None };
        hit.proper |=
            self.keeps_duplicates && mate.is_some_and(|mate| hit.faces(&mate, LONGEST_AMPLICON));
        Some(Aligned { read, hit, mate, number: self.paired.then_some(index % 2) })
    }

    #[inline(always)]
    fn emit_packed(
        &mut self,
        reads: [Option<&Aligned>; 2],
        mismatches: Option<[&[u64; 4]; 2]>,
    ) -> Result<()> {
        if self.circle.is_near_origin(reads) {
            for (mut segment, envelope) in self.circle.segments(reads, &mut self.fragment) {
                let written = self.packer.pack(&mut segment, envelope, &mut self.outlet.value)?;
                self.outlet.emit(written)?;
            }
            return Ok(());
        }
        if let Some(cram) = self.outlet.cram.as_mut().filter(|_| !self.sets_apart)
            && cram.stand_in(mismatches.is_some(), self.outlet.out)?
        {
            return Ok(());
        }
        if let ([Some(first), Some(second)], Some(mismatches)) = (reads, mismatches)
            && let Some(mates) = self.fragment.plain([first, second])
        {
            for (number, mut envelope) in mates {
                if self.sets_apart {
                    envelope.molecule = envelope.molecule.set_apart(reads);
                }
                let (read, value) = ([first, second][number], &mut self.outlet.value);
                let written = self.packer.pack_plain(read, mismatches[number], envelope, value)?;
                debug_assert_eq!(*value, self.packer.pack_as_segment(read, envelope)?);
                self.outlet.emit(Some(written))?;
            }
            return Ok(());
        }
        let segments = match reads {
            [Some(first), Some(second)] => self.fragment.pair([first, second]),
            [Some(read), None] | [None, Some(read)] => [Some(self.fragment.single(read)), None],
            [None, None] => return Ok(()),
        };
        for (segment, mut envelope) in segments.into_iter().flatten() {
            if self.sets_apart {
                envelope.molecule = envelope.molecule.set_apart(reads);
            }
            let written = self.packer.pack(segment, envelope, &mut self.outlet.value)?;
            self.outlet.emit(written)?;
        }
        Ok(())
    }
}

impl Outlet<'_> {
    /// Sends the value, if one has been written, and clears it.
    fn emit(&mut self, written: Option<Written>) -> Result<()> {
        let Some(Written { span }) = written else { return Ok(()) };
        for region in self.regions.needing(&span) {
            let key = ReadKey::Region { sample: self.sample, region }.encode();
            let order = self.regions.order(region, span.start, self.rank);
            match &mut self.cram {
                Some(cram) => {
                    cram.emit_for_caller((region, order, span.start), &self.value, self.out)?;
                }
                None => self.out.emit_ordered(&key, order, &self.value)?,
            }
        }
        self.value.clear();
        Ok(())
    }
}
