//! A list of byte strings in a file, in checksummed blocks.
//!
//! A block is a checksum, a length and some entries, each after its own length. They may be deflated. An empty block ends
//! the list. A checksum covers its block's place too, so a list cannot be entered in the middle of
//! another, or be taken from another file.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use anyhow::{Context, Result, ensure};
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use logstep_api::ScratchTraffic;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A block ends with the entry that takes it past this.
pub const BLOCK_BYTES: usize = 32 << 10;
/// Well above a block with the longest read.
const MOST_BYTES: usize = 1 << 20;
const HEAD_BYTES: usize = 12;
/// The bit of a block's length that says that it is deflated.
const IS_PACKED: u32 = 1 << 31;
const DAMAGED: &str = "a scratch file is damaged";

/// Where a list goes on.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub file: &'a File,
    pub offset: u64,
    /// Tells this list from any other.
    pub seed: u64,
}

pub struct Writer<'a> {
    place: Place<'a>,
    block: Vec<u8>,
    compressor: Option<Compressor>,
}

pub struct Reader<'a> {
    place: Place<'a>,
    block: Vec<u8>,
    unread: Range<usize>,
}

impl Place<'_> {
    fn checksum(&self, entries: &[u8], length: u32) -> [u8; 8] {
        (xxh3_64_with_seed(entries, self.seed.wrapping_add(self.offset)) ^ u64::from(length))
            .to_le_bytes()
    }
}

impl<'a> Writer<'a> {
    /// If it `packs`, it deflates its blocks.
    pub fn new(place: Place<'a>, packs: bool) -> Self {
        let compressor = packs.then(|| Compressor::new(CompressionLvl::new(1).unwrap_or_default()));
        Self { place, block: vec![0; HEAD_BYTES], compressor }
    }

    pub fn push(&mut self, entry: &[u8]) -> Result<()> {
        self.block.extend((entry.len() as u32).to_le_bytes());
        self.block.extend_from_slice(entry);
        if self.block.len() < BLOCK_BYTES { Ok(()) } else { self.write_block() }
    }

    /// Gives the offset after the list.
    pub fn finish(mut self) -> Result<u64> {
        if self.block.len() > HEAD_BYTES {
            self.write_block()?;
        }
        self.write_block()?;
        Ok(self.place.offset)
    }

    fn write_block(&mut self) -> Result<()> {
        let is_packed = self.pack();
        let (head, entries) = self.block.split_at_mut(HEAD_BYTES);
        let length = entries.len() as u32 | if is_packed { IS_PACKED } else { 0 };
        head[..8].copy_from_slice(&self.place.checksum(entries, length));
        head[8..].copy_from_slice(&length.to_le_bytes());
        self.place.file.write_all_at(&self.block, self.place.offset)?;
        ScratchTraffic::count_written(self.block.len());
        self.place.offset += self.block.len() as u64;
        self.block.truncate(HEAD_BYTES);
        Ok(())
    }

    /// Replaces the block's entries with their size and their deflated bytes, if that is shorter.
    fn pack(&mut self) -> bool {
        let (Some(compressor), entries) = (&mut self.compressor, &self.block[HEAD_BYTES..]) else {
            return false;
        };
        let (size, mut packed) = (entries.len() as u32, vec![0; entries.len().saturating_sub(4)]);
        let Ok(bytes) = compressor.deflate_compress(entries, &mut packed) else { return false };
        self.block.truncate(HEAD_BYTES);
        self.block.extend(size.to_le_bytes().iter().chain(&packed[..bytes]));
        true
    }
}

impl<'a> Reader<'a> {
    pub fn new(place: Place<'a>) -> Self {
        Self { place, block: Vec::new(), unread: 0..0 }
    }

    /// The next entry. It must not be called again after the end.
    pub fn next(&mut self) -> Result<Option<&[u8]>> {
        if self.unread.is_empty() {
            self.read_block()?;
        }
        let Some((length, rest)) = self.block[self.unread.clone()].split_first_chunk() else {
            return Ok(None);
        };
        let entry = rest.get(..u32::from_le_bytes(*length) as usize).context(DAMAGED)?;
        self.unread.start += length.len() + entry.len();
        Ok(Some(entry))
    }

    fn read_block(&mut self) -> Result<()> {
        let (Place { file, offset, .. }, mut head) = (self.place, [0; HEAD_BYTES]);
        file.read_exact_at(&mut head, offset)?;
        let [checksum @ .., a, b, c, d] = head;
        let length = u32::from_le_bytes([a, b, c, d]);
        self.block.resize(MOST_BYTES.min((length & !IS_PACKED) as usize), 0);
        file.read_exact_at(&mut self.block, offset + HEAD_BYTES as u64)?;
        ensure!(self.place.checksum(&self.block, length) == checksum, DAMAGED);
        ScratchTraffic::count_read(HEAD_BYTES + self.block.len());
        self.place.offset += (HEAD_BYTES + self.block.len()) as u64;
        if length & IS_PACKED != 0 {
            let (&size, packed) = self.block.split_first_chunk().context(DAMAGED)?;
            let mut entries = vec![0; MOST_BYTES.min(u32::from_le_bytes(size) as usize)];
            Decompressor::new().deflate_decompress(packed, &mut entries).context(DAMAGED)?;
            self.block = entries;
        }
        self.unread = 0..self.block.len();
        Ok(())
    }
}
