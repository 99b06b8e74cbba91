//! BGZF, the compression of BAM: gzip members that each hold at most 64 KiB, and state their size.

use std::mem;

use anyhow::{Context, Result, ensure};
use libdeflater::Decompressor;

use super::{
    CORRUPT, NO_END, OTHER_FORMAT,
    input::{Input, Source},
};

const HEAD_BYTES: usize = 18;
const MOST_BYTES: usize = 64 << 10;
/// An empty block.
const END_MARKER: [u8; 28] =
    *b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

pub struct Bgzf {
    /// It is at the end of the current block.
    source: Source,
    decompressor: Decompressor,
    packed: Vec<u8>,
    /// Where the current block starts in the file.
    address: u64,
    block: Vec<u8>,
    /// How much of it has been read.
    used: usize,
}

impl Bgzf {
    pub fn open(mut source: Source) -> Result<Self> {
        ensure!(source.file_bytes() >= END_MARKER.len() as u64, OTHER_FORMAT);
        packed_bytes(&source.array()?).context(OTHER_FORMAT)?;
        source.seek(source.file_bytes() - END_MARKER.len() as u64)?;
        ensure!(source.array()? == END_MARKER, NO_END);
        source.seek(0)?;
        let decompressor = Decompressor::new();
        Ok(Self {
            source,
            decompressor,
            packed: Vec::new(),
            address: 0,
            block: Vec::new(),
            used: 0,
        })
    }

    /// The virtual offset of the next byte: its block's address, and 16 bits for its place in that.
    pub fn tell(&self) -> u64 {
        match self.used == self.block.len() {
            true => self.source.offset() << 16,
            false => self.address << 16 | self.used as u64,
        }
    }

    pub fn seek(&mut self, offset: u64) -> Result<()> {
        self.source.seek(offset >> 16)?;
        self.used = self.block.len();
        self.skip(offset as usize & 0xffff)
    }

    /// Moves to the first block that seems to start at or after this offset of the file, and gives its bytes.
    pub fn find_block(&mut self, offset: u64) -> Result<&[u8]> {
        let left = self.source.file_bytes().saturating_sub(offset);
        self.packed.resize(left.min((MOST_BYTES + HEAD_BYTES) as u64) as usize, 0);
        self.source.seek(offset)?;
        self.source.fill(&mut self.packed)?;
        let start = self.packed.array_windows().position(|head| packed_bytes(head).is_some());
        self.seek((offset + start.context(CORRUPT)? as u64) << 16)?;
        self.has_more()?;
        Ok(&self.block[self.used..])
    }

    /// Whether any bytes are left. It moves past empty blocks to see.
    pub fn has_more(&mut self) -> Result<bool> {
        while self.used == self.block.len() && self.source.offset() < self.source.file_bytes() {
            self.read_block()?;
        }
        Ok(self.used < self.block.len())
    }

    pub fn skip(&mut self, mut bytes: usize) -> Result<()> {
        while bytes > 0 {
            bytes -= self.take_up_to(bytes)?.len();
        }
        Ok(())
    }

    fn take_up_to(&mut self, bytes: usize) -> Result<&[u8]> {
        ensure!(self.has_more()?, CORRUPT);
        let end = self.block.len().min(self.used + bytes);
        Ok(&self.block[mem::replace(&mut self.used, end)..end])
    }

    fn read_block(&mut self) -> Result<()> {
        self.address = self.source.offset();
        let head = self.source.array()?;
        self.packed.resize(packed_bytes(&head).context(CORRUPT)?, 0);
        self.packed[..HEAD_BYTES].copy_from_slice(&head);
        self.source.fill(&mut self.packed[HEAD_BYTES..])?;
        self.block.resize(MOST_BYTES, 0);
        let bytes = self.decompressor.gzip_decompress(&self.packed, &mut self.block);
        self.block.truncate(bytes.ok().context(CORRUPT)?);
        self.used = 0;
        Ok(())
    }
}

impl Input for Bgzf {
    fn fill(&mut self, mut bytes: &mut [u8]) -> Result<()> {
        while !bytes.is_empty() {
            let piece = self.take_up_to(bytes.len())?;
            let (filled, rest) = bytes.split_at_mut(piece.len());
            filled.copy_from_slice(piece);
            bytes = rest;
        }
        Ok(())
    }
}

/// The size of the block that starts so, if one does.
fn packed_bytes(head: &[u8; HEAD_BYTES]) -> Option<usize> {
    let is_block = head[..3] == END_MARKER[..3] && head[10..16] == END_MARKER[10..16];
    let bytes = usize::from(u16::from_le_bytes([head[16], head[17]])) + 1;
    (is_block && bytes > HEAD_BYTES).then_some(bytes)
}
