//! From the sorted reads of one region to containers.

use anyhow::{Context, Result, ensure};
use memmap2::MmapOptions;

use crate::{
    Position, Record,
    container::{FILE_DEFINITION_BYTES, Head},
    htslib::Writer,
};

/// How often to look for finished containers. A look costs a few system calls.
const READS_PER_LOOK: u64 = 1024;

/// Encodes reads that come in order of position, and hands each container to `sink`.
///
/// htslib adapts its codecs as it goes, so the bytes depend on all reads since the encoder was made.
pub struct Encoder<S> {
    writer: Writer,
    reads: u64,
    /// What htslib has written and `sink` has not been given.
    pending: Vec<u8>,
    sink: S,
}

impl<S: FnMut(&[u8]) -> Result<()>> Encoder<S> {
    /// For a file with this SAM header, less its `@SQ` lines. Containers name contigs by number.
    pub fn new(header: &str, sink: S) -> Result<Self> {
        let (mut writer, mut pending) = (Writer::new(header)?, Vec::new());
        writer.drain(&mut pending)?;
        ensure!(pending.len() >= FILE_DEFINITION_BYTES, "htslib has not started the CRAM");
        pending.drain(..FILE_DEFINITION_BYTES);
        Ok(Self { writer, reads: 0, pending, sink })
    }

    /// Gives the reference's letters from `start` on, once for each contig. They must reach under
    /// all the reads that follow on that contig. The rest of it takes up no memory.
    pub fn set_reference(&mut self, start: Position, letters: &[u8], length: u64) -> Result<()> {
        let mut contig = MmapOptions::new().len(length as usize).no_reserve_swap().map_anon()?;
        let known = contig.get_mut(start.offset as usize..start.offset as usize + letters.len());
        known.context("the reference's letters reach past their contig")?.copy_from_slice(letters);
        self.writer.lend(start.contig, contig)
    }

    /// Adds a read.
    pub fn write(&mut self, record: &Record) -> Result<()> {
        self.writer.write(record)?;
        self.reads += 1;
        if self.reads.is_multiple_of(READS_PER_LOOK) {
            self.writer.drain(&mut self.pending)?;
            hand_over(&mut self.pending, &mut self.sink)?;
        }
        Ok(())
    }

    /// Encodes the last reads.
    pub fn finish(mut self) -> Result<()> {
        self.writer.finish(&mut self.pending)?;
        hand_over(&mut self.pending, &mut self.sink)?;
        ensure!(self.pending.is_empty(), "htslib has left a container unfinished");
        Ok(())
    }
}

/// Takes the whole containers out of `pending`, and passes on those that have reads.
fn hand_over(pending: &mut Vec<u8>, sink: &mut impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    while let Some(head) = Head::read(pending) {
        if head.records > 0 {
            sink(&pending[..head.bytes()])?;
        }
        pending.drain(..head.bytes());
    }
    Ok(())
}
