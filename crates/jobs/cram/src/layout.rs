//! What surrounds the containers of a file, and what its index says of each.

use std::{
    fmt,
    io::{self, Write},
    str::FromStr,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// What precedes the first container of a file.
pub const FILE_DEFINITION_BYTES: usize = 26;

/// The container that ends a file, as the specification gives it.
pub const END_MARKER: &[u8] =
    b"\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0EOF\0\0\0\0\x01\0\x05\xbd\xd9\x4f\0\x01\0\x06\x06\x01\0\x01\0\x01\0\xee\x63\x01\x4b";

/// The versions of CRAM that can be written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Version {
    /// Every tool reads it.
    #[default]
    #[serde(rename = "3.0")]
    V3_0,
    /// It has better codecs.
    #[serde(rename = "3.1")]
    V3_1,
}

/// One container, as the index knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexEntry {
    pub(crate) contig: i32,
    pub(crate) start: i32,
    pub(crate) span: i32,
    pub(crate) slice_offset: usize,
    pub(crate) slice_bytes: usize,
    /// The size of the whole container.
    pub bytes: u64,
}

/// Writes what precedes a file's reads: its definition, and a container with the `lines` of its SAM
/// header. Those must have the read groups that the reads were encoded with.
///
/// It holds a piece at a time. htslib would take a kilobyte for each of what may be a million contigs.
pub fn write_start<L: Iterator<Item = String>>(
    version: Version,
    lines: impl Fn() -> L,
    mut write: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    const PIECE_BYTES: usize = 64 << 10;
    let text_bytes: usize = lines().map(|line| line.len()).sum();
    let fit = |bytes: usize| i32::try_from(bytes).context("the header is too long for a CRAM");
    // It is raw, holds the file's header, and has no id. Then come its two sizes, and the text's.
    let mut size = Vec::new();
    write_itf8(fit(4 + text_bytes)? as u32, &mut size);
    let block = [&[0, 0, 0][..], &size, &size, &fit(text_bytes)?.to_le_bytes()].concat();
    // It has no contig, start, span, records, count of those or bases, one block, and one landmark.
    let body_bytes = fit(block.len() + text_bytes + 4)?.to_le_bytes();
    let head = [&body_bytes[..], &[0, 0, 0, 0, 0, 0, 1, 1, 0]].concat();

    let mut definition = [&b"CRAM"[..], &[3, version as u8]].concat();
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

/// The leading ones of the first byte count the bytes that follow. A fifth byte gives four bits.
#[inline(always)]
pub fn write_itf8(number: u32, out: &mut Vec<u8>) {
    let [first, second, third, last] = number.to_be_bytes();
    match number {
        // Both lengths are common in one column, so no branch tells them apart.
        ..0x4000 => {
            let is_short = number < 0x80;
            out.extend_from_slice(&[if is_short { last } else { 0x80 | third }, last]);
            out.truncate(out.len() - usize::from(is_short));
        }
        0x4000..0x20_0000 => out.extend_from_slice(&[0xc0 | second, third, last]),
        0x20_0000..0x1000_0000 => out.extend_from_slice(&[0xe0 | first, second, third, last]),
        _ => {
            out.extend_from_slice(&(0xf << 28 | number >> 4).to_be_bytes());
            out.push(last & 15);
        }
    }
}

impl Version {
    /// Whether it is 3.0, which saved work does not name.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "3.{}", *self as u8)
    }
}

impl FromStr for Version {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [Self::V3_0, Self::V3_1]
            .into_iter()
            .find(|it| it.to_string() == text)
            .ok_or("give 3.0 or 3.1")
    }
}

impl IndexEntry {
    /// Writes its line, given where the container lies. A `.crai` is those lines in gzip.
    pub fn write(&self, offset: u64, out: &mut impl Write) -> io::Result<()> {
        let Self { contig, start, span, slice_offset, slice_bytes, .. } = *self;
        // The specification has readers ignore the span of unplaced reads, and asks for 0. But with that the htslib
        // of pysam 0.24 finds only their last slice. samtools 1.16 writes 1 too.
        let span = if contig < 0 { 1 } else { span };
        let line = format!("{contig}\t{start}\t{span}\t{offset}\t{slice_offset}\t{slice_bytes}\n");
        out.write_all(line.as_bytes())
    }
}
