//! What surrounds the containers of a file, and what its index says of each.

use std::io::{self, Write};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::container::{FILE_DEFINITION_BYTES, Head};

/// The container that ends a file, as the specification gives it.
pub const END_MARKER: &[u8] =
    b"\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0EOF\0\0\0\0\x01\0\x05\xbd\xd9\x4f\0\x01\0\x06\x06\x01\0\x01\0\x01\0\xee\x63\x01\x4b";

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

/// Writes what precedes a file's reads: its definition, and a container with the `lines` of its SAM
/// header. Those must have the read groups that the reads were encoded with.
///
/// It holds a piece at a time. htslib would take a kilobyte for each of what may be a million contigs.
pub fn write_start<L: Iterator<Item = String>>(
    lines: impl Fn() -> L,
    mut write: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    const PIECE_BYTES: usize = 64 << 10;
    let text_bytes: usize = lines().map(|line| line.len()).sum();
    let fit = |bytes: usize| i32::try_from(bytes).context("the header is too long for a CRAM");
    // It is raw, holds the file's header, and has no id. Then come its two sizes, and the text's.
    let size = itf8(fit(4 + text_bytes)?);
    let block = [&[0, 0, 0][..], &size, &size, &fit(text_bytes)?.to_le_bytes()].concat();
    // It has no contig, start, span, records, count of those or bases, one block, and one landmark.
    let body_bytes = fit(block.len() + text_bytes + 4)?.to_le_bytes();
    let head = [&body_bytes[..], &[0, 0, 0, 0, 0, 0, 1, 1, 0]].concat();

    let mut definition = b"CRAM\x03\0".to_vec();
    definition.resize(FILE_DEFINITION_BYTES, 0);
    write(&[&definition[..], &head, &crc32fast::hash(&head).to_le_bytes()].concat())?;
    let (mut checksum, mut piece) = (crc32fast::Hasher::new(), block);
    for line in lines() {
        if piece.len() >= PIECE_BYTES {
            checksum.update(&piece);
            write(&std::mem::take(&mut piece))?;
        }
        piece.extend_from_slice(line.as_bytes());
    }
    checksum.update(&piece);
    piece.extend(checksum.finalize().to_le_bytes());
    write(&piece)
}

/// The shortest ITF-8 of a number that is not negative.
fn itf8(number: i32) -> Vec<u8> {
    match (0..4).find(|more| number >> (7 * (more + 1)) == 0) {
        Some(more) => {
            let mut bytes = number.to_be_bytes()[3 - more..].to_vec();
            bytes[0] |= !(0xff >> more);
            bytes
        }
        None => {
            let [first, rest @ ..] = (number >> 4).to_be_bytes();
            [&[0xf0 | first][..], &rest, &[number as u8 & 15]].concat()
        }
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
