//! What surrounds the containers of a file, and what its index says of each.

use std::io::{self, Write};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{
    container::{FILE_DEFINITION_BYTES, Head},
    htslib::Writer,
};

/// The bytes before a file's first container, and after its last.
pub struct Frame {
    /// The file's definition and its header.
    pub start: Vec<u8>,
    /// The end marker.
    pub end: Vec<u8>,
}

/// One container, as the index knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexEntry {
    contig: i32,
    start: i32,
    span: i32,
    slice_offset: usize,
    slice_bytes: usize,
    /// The size of the whole container.
    pub bytes: u64,
}

impl Frame {
    /// `header` must have the read groups that the containers were encoded with.
    pub fn new(header: &str) -> Result<Self> {
        let mut start = Writer::new(header)?.finish()?;
        let head = start.get(FILE_DEFINITION_BYTES..).and_then(Head::read);
        let bytes = FILE_DEFINITION_BYTES + head.context("htslib has written no header")?.bytes();
        Ok(Self { end: start.split_off(bytes), start })
    }
}

impl IndexEntry {
    /// That of a container from an [`Encoder`](crate::Encoder).
    pub fn of(container: &[u8]) -> Result<Self> {
        let head = Head::read(container).filter(|head| head.bytes() == container.len());
        let Head { contig, start, span, slice_offset, body_bytes, .. } =
            head.context("a CRAM container is malformed")?;
        let (slice_bytes, bytes) = (body_bytes - slice_offset, container.len() as u64);
        Ok(Self { contig, start, span, slice_offset, slice_bytes, bytes })
    }

    /// Writes its line, given where the container lies. A `.crai` is those lines in gzip.
    pub fn write(&self, offset: u64, out: &mut impl Write) -> io::Result<()> {
        let Self { contig, start, span, slice_offset, slice_bytes, .. } = self;
        let line = format!("{contig}\t{start}\t{span}\t{offset}\t{slice_offset}\t{slice_bytes}\n");
        out.write_all(line.as_bytes())
    }
}
