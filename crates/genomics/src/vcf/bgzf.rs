//! BGZF with no end-of-file block, so that parts can be laid end to end.

use std::io::{self, Write};

use libdeflater::{CompressionLvl, Compressor};

/// The empty block that ends a file.
pub const END_OF_FILE: [u8; 28] =
    *b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

pub struct Writer<W> {
    out: W,
    written: u64,
    text: Vec<u8>,
    block: Vec<u8>,
    compressor: Compressor,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> Self {
        let compressor = Compressor::new(CompressionLvl::new(LEVEL).unwrap_or_default());
        Self { out, written: 0, text: Vec::new(), block: Vec::new(), compressor }
    }

    /// Where the next byte goes: its block's offset, then 16 bits for its place in the block.
    pub fn virtual_offset(&self) -> u64 {
        self.written << 16 | self.text.len() as u64
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.flush()?;
        Ok(self.out)
    }
}

impl<W: Write> Write for Writer<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(TEXT_BYTES - self.text.len());
        self.text.extend_from_slice(&bytes[..taken]);
        if self.text.len() == TEXT_BYTES {
            self.flush()?;
        }
        Ok(taken)
    }

    /// Ends the block.
    fn flush(&mut self) -> io::Result<()> {
        if self.text.is_empty() {
            return Ok(());
        }
        self.block.resize(self.compressor.deflate_compress_bound(self.text.len()), 0);
        let deflated = self.compressor.deflate_compress(&self.text, &mut self.block);
        let deflated = &self.block[..deflated.map_err(io::Error::other)?];
        let size = deflated.len() + 26;
        self.out.write_all(&END_OF_FILE[..16])?;
        self.out.write_all(&((size - 1) as u16).to_le_bytes())?;
        self.out.write_all(deflated)?;
        self.out.write_all(&libdeflater::crc32(&self.text).to_le_bytes())?;
        self.out.write_all(&(self.text.len() as u32).to_le_bytes())?;
        self.written += size as u64;
        self.text.clear();
        Ok(())
    }
}

/// Leaves room for a block that does not compress.
const TEXT_BYTES: usize = 0xff00;
const LEVEL: i32 = 3;
