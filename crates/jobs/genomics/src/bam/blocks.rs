//! A list of byte strings in a file, in checksummed blocks.
//!
//! A block is a checksum, a length and some entries, each after its own length. An empty block ends
//! the list. A checksum covers its block's place too, so a list cannot be entered in the middle of
//! another, or be taken from another file.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A block ends with the entry that takes it past this.
pub const BLOCK_BYTES: usize = 32 << 10;
/// Well above a block with the longest read.
const MOST_BYTES: usize = 1 << 20;
const HEAD_BYTES: usize = 12;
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
}

pub struct Reader<'a> {
    place: Place<'a>,
    block: Vec<u8>,
    unread: Range<usize>,
}

impl Place<'_> {
    fn checksum(&self, entries: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(entries, self.seed.wrapping_add(self.offset)).to_le_bytes()
    }
}

impl<'a> Writer<'a> {
    pub fn new(place: Place<'a>) -> Self {
        Self { place, block: vec![0; HEAD_BYTES] }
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
        let (head, entries) = self.block.split_at_mut(HEAD_BYTES);
        head[..8].copy_from_slice(&self.place.checksum(entries));
        head[8..].copy_from_slice(&(entries.len() as u32).to_le_bytes());
        self.place.file.write_all_at(&self.block, self.place.offset)?;
        self.place.offset += self.block.len() as u64;
        self.block.truncate(HEAD_BYTES);
        Ok(())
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
        self.block.resize(MOST_BYTES.min(u32::from_le_bytes([a, b, c, d]) as usize), 0);
        file.read_exact_at(&mut self.block, offset + HEAD_BYTES as u64)?;
        ensure!(self.place.checksum(&self.block) == checksum, DAMAGED);
        self.place.offset += (HEAD_BYTES + self.block.len()) as u64;
        self.unread = 0..self.block.len();
        Ok(())
    }
}
