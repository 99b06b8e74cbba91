//! From containers to a file and its index.

use std::io::Write;

use anyhow::{Context, Result};

use crate::{
    container::{FILE_DEFINITION_BYTES, Head},
    htslib::Writer,
};

/// Streams a CRAM file to `F`, and the lines of its index to `I`. A `.crai` is those lines in gzip.
pub struct Joiner<F, I> {
    file: F,
    index: I,
    offset: usize,
    end_marker: Vec<u8>,
}

impl<F: Write, I: Write> Joiner<F, I> {
    /// Writes the header, which must have the read groups that the containers were encoded with.
    pub fn new(header: &str, mut file: F, index: I) -> Result<Self> {
        let mut start = Vec::new();
        Writer::new(header)?.finish(&mut start)?;
        let head = start.get(FILE_DEFINITION_BYTES..).and_then(Head::read);
        let offset = FILE_DEFINITION_BYTES + head.context("htslib has written no header")?.bytes();
        let end_marker = start.split_off(offset);
        file.write_all(&start)?;
        Ok(Self { file, index, offset, end_marker })
    }

    /// Adds the next container. Those of unmapped reads come last.
    pub fn push(&mut self, container: &[u8]) -> Result<()> {
        let head = Head::read(container).filter(|head| head.bytes() == container.len());
        let Head { contig, start, span, slice_offset, body_bytes, .. } =
            head.context("a CRAM container is malformed")?;
        let (offset, slice_bytes) = (self.offset, body_bytes - slice_offset);
        writeln!(self.index, "{contig}\t{start}\t{span}\t{offset}\t{slice_offset}\t{slice_bytes}")?;
        self.offset += container.len();
        Ok(self.file.write_all(container)?)
    }

    /// Ends the file.
    pub fn finish(mut self) -> Result<()> {
        Ok(self.file.write_all(&self.end_marker)?)
    }
}
