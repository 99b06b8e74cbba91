//! Turns aligned reads into the pairs of the first shuffle.

use anyhow::Result;
use logstep_align::{Alignments, Genome};
use logstep_api::{Context, Emit};

use crate::{
    Caller,
    fastq::Batch,
    grid::{LONGEST_SPAN, ReadKey},
    read::{Aligned, Written, packed::Packer, plain},
    summary::Tally,
};

/// Emits one lane's reads.
pub struct Router<'a> {
    sample: u32,
    paired: bool,
    caller: Caller,
    packer: Packer<'a>,
    value: Vec<u8>,
    tally: Tally,
    out: &'a mut dyn Emit,
}

impl<'a> Router<'a> {
    pub fn new(
        sample: u32,
        paired: bool,
        caller: Caller,
        genome: &'a Genome,
        out: &'a mut dyn Emit,
    ) -> Self {
        let (packer, value, tally) = (Packer::new(genome), Vec::new(), Tally::default());
        Self { sample, paired, caller, packer, value, tally, out }
    }

    pub fn is_paired(&self) -> bool {
        self.paired
    }

    pub fn route(&mut self, batch: &Batch, hits: &Alignments) -> Result<()> {
        for index in 0..batch.len() {
            let read = batch.get(index);
            self.tally.reads += 1;
            self.tally.bases += read.bases.len() as u64;
            let usable = hits.get(index).filter(|hit| hit.end - hit.start <= LONGEST_SPAN);
            let Some(hit) = usable else { continue };
            self.tally.mapped += 1;
            let mate = if self.paired { hits.get(index ^ 1) } else { None };
            let number = self.paired.then_some(index % 2);
            self.emit(&Aligned { read, hit, mate, number })?;
        }
        Ok(())
    }

    /// Sends the lane's counts after its reads.
    pub fn finish(self, cx: &Context) -> Result<()> {
        cx.count("reads", self.tally.reads);
        cx.count("bases", self.tally.bases);
        self.out.emit(&ReadKey::Tally { sample: self.sample }.encode(), &self.tally.encode()?)
    }

    fn emit(&mut self, read: &Aligned) -> Result<()> {
        self.value.clear();
        let written = match self.caller {
            Caller::Builtin => self.packer.pack(read, &mut self.value)?,
            Caller::Bcftools => Some(plain::write(read, &mut self.value)?),
        };
        let Some(Written { span, mean_quality }) = written else { return Ok(()) };
        let regions = self.caller.regions();
        for region in regions.needing(&span) {
            let key = ReadKey::Region { sample: self.sample, region }.encode();
            let order = regions.order(region, span.start, mean_quality);
            self.out.emit_ordered(&key, order, &self.value)?;
        }
        Ok(())
    }
}
