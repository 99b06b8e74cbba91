//! From the sorted reads to containers.

use anyhow::{Context, Result, ensure};
use memmap2::MmapOptions;

use crate::{
    Position, Record,
    container::{FILE_DEFINITION_BYTES, Head},
    htslib::Writer,
};

/// Encodes reads that come in order of position. It holds their containers in memory.
///
/// htslib adapts its codecs as it goes, so the bytes depend on all reads since the encoder was made.
pub struct Encoder {
    writer: Writer,
}

impl Encoder {
    /// For a file with this SAM header, less its `@SQ` lines. Containers name contigs by number.
    pub fn new(header: &str) -> Result<Self> {
        Ok(Self { writer: Writer::new(header)? })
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
        self.writer.write(record)
    }

    /// Encodes the last reads, and gives all containers that have any.
    pub fn finish(self) -> Result<Vec<Vec<u8>>> {
        let (file, mut containers) = (self.writer.finish()?, Vec::new());
        let mut rest = file.get(FILE_DEFINITION_BYTES..).context("htslib has written no CRAM")?;
        while let Some(head) = Head::read(rest) {
            containers.extend((head.records > 0).then(|| rest[..head.bytes()].to_vec()));
            rest = &rest[head.bytes()..];
        }
        ensure!(rest.is_empty(), "htslib has left a container unfinished");
        Ok(containers)
    }
}
