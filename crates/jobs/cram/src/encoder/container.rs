//! The heads of a container, of its slice and of its blocks.

use super::codecs::Method;
use crate::{IndexEntry, Position, layout::write_itf8};

/// Where a container's reads lie, and how many they are.
#[derive(Default)]
pub struct Slice {
    pub start: Option<Position>,
    /// The offset past the last that they cover.
    pub end: u64,
    pub records: u32,
    pub bases: u64,
    /// That of the reference under them.
    pub md5: [u8; 16],
}

/// The kinds of block.
const SCHEME: u8 = 1;
const SLICE_HEAD: u8 = 2;
const EXTERNAL: u8 = 4;
const CORE: u8 = 5;

/// -1 in ITF-8.
const NONE: u32 = u32::MAX;

impl Slice {
    /// The positions that its reads cover.
    pub fn span(&self) -> u32 {
        self.start.map_or(0, |start| (self.end - start.offset) as u32)
    }

    /// Appends its container, given the `blocks` of its columns and their `ids`.
    pub fn write(
        &self,
        scheme: &[u8],
        ids: &[u32],
        blocks: &[u8],
        out: &mut Vec<u8>,
    ) -> IndexEntry {
        let ([contig, start], span) = (coordinates(self.start), self.span());
        // The last is the count of the file's earlier reads, which is not known here.
        let place = numbers([contig, start, span, self.records, 0]);
        let (columns, ids) = (ids.len() as u32, numbers(ids.iter().copied()));

        let (counts, embedded_reference) = (numbers([1 + columns, columns]), numbers([NONE]));
        let head = [&place, &counts, &ids, &embedded_reference, &self.md5[..]].concat();
        let mut first_blocks = Vec::new();
        write_block((SCHEME, 0), Method::Raw, scheme, scheme.len(), &mut first_blocks);
        let slice_offset = first_blocks.len();
        write_block((SLICE_HEAD, 0), Method::Raw, &head, head.len(), &mut first_blocks);
        write_block((CORE, 0), Method::Raw, &[], 0, &mut first_blocks);

        let (first, body_bytes) = (out.len(), first_blocks.len() + blocks.len());
        out.extend((body_bytes as u32).to_le_bytes());
        out.extend(place);
        // In the longest form of LTF-8.
        out.push(u8::MAX);
        out.extend(self.bases.to_be_bytes());
        out.extend(numbers([3 + columns, 1, slice_offset as u32]));
        append_checksum(first, out);
        out.extend(first_blocks);
        out.extend_from_slice(blocks);

        let [contig, start, span] = [contig, start, span].map(u32::cast_signed);
        let (slice_bytes, bytes) = (body_bytes - slice_offset, (out.len() - first) as u64);
        IndexEntry { contig, start, span, slice_offset, slice_bytes, bytes }
    }
}

/// The contig and the start, as CRAM numbers them.
#[inline(always)]
pub fn coordinates(position: Option<Position>) -> [u32; 2] {
    position.map_or([NONE, 0], |it| [it.contig, it.offset as u32 + 1])
}

/// Appends the block of a column of `size` bytes.
pub fn write_column(id: u32, method: Method, packed: &[u8], size: usize, out: &mut Vec<u8>) {
    write_block((EXTERNAL, id), method, packed, size, out);
}

fn write_block(
    (kind, id): (u8, u32),
    method: Method,
    packed: &[u8],
    size: usize,
    out: &mut Vec<u8>,
) {
    let first = out.len();
    out.extend([method as u8, kind]);
    write_itf8(id, out);
    write_itf8(packed.len() as u32, out);
    write_itf8(size as u32, out);
    out.extend_from_slice(packed);
    append_checksum(first, out);
}

/// That of the bytes from `first` on.
fn append_checksum(first: usize, out: &mut Vec<u8>) {
    out.extend(crc32fast::hash(&out[first..]).to_le_bytes());
}

fn numbers(numbers: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let mut bytes = Vec::new();
    numbers.into_iter().for_each(|number| write_itf8(number, &mut bytes));
    bytes
}
