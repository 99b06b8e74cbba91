//! The index of a file that an [`Encoder`](crate::Encoder) has made, from the heads of its containers.

use std::{fs::File, os::unix::fs::FileExt};

use anyhow::{Context, Result};

use super::input::Input;
use crate::{IndexEntry, layout::FILE_DEFINITION_BYTES};

/// No such head is longer.
const HEAD_BYTES: u64 = 64;

/// Gives `take` each container that has reads, with its offset. All have one slice, of one contig.
pub fn read_index(file: &File, mut take: impl FnMut(IndexEntry, u64) -> Result<()>) -> Result<()> {
    let (mut offset, end) = (FILE_DEFINITION_BYTES as u64, file.metadata()?.len());
    while offset < end {
        let mut buffer = vec![0; HEAD_BYTES.min(end - offset) as usize];
        file.read_exact_at(&mut buffer, offset)?;
        let mut head = &buffer[..];
        let body_bytes = head.u32()? as usize;
        let (contig, start, span, records) =
            (head.itf8()?, head.itf8()?, head.itf8()?, head.size()?);
        let (_earlier, _bases, _blocks) = (head.ltf8()?, head.ltf8()?, head.size()?);
        let slice_offset = if head.size()? > 0 { head.size()? } else { 0 };
        let _checksum = head.u32()?;
        let bytes = (buffer.len() - head.len() + body_bytes) as u64;
        let slice_bytes = body_bytes.checked_sub(slice_offset).context("a container is corrupt")?;
        if records > 0 {
            take(IndexEntry { contig, start, span, slice_offset, slice_bytes, bytes }, offset)?;
        }
        offset += bytes;
    }
    Ok(())
}
