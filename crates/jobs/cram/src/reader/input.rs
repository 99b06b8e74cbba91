//! Numbers as BAM and CRAM write them, from memory or from the file.

use std::{ops::Range, os::unix::fs::FileExt};

use anyhow::{Context, Result, bail, ensure};

use super::CORRUPT;

/// Bytes that are read from the front. To run out of them is an error.
pub trait Input {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<()>;

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill(&mut bytes)?;
        Ok(bytes)
    }

    #[inline]
    fn byte(&mut self) -> Result<u8> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline]
    fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    /// The leading ones of the first byte count the bytes that follow. A fifth byte gives four bits.
    #[inline]
    fn itf8(&mut self) -> Result<i32> {
        let first = self.byte()?;
        let more = first.leading_ones().min(4);
        let mut value = u32::from(first) & (0x7f >> more.min(3));
        for _ in 0..more.min(3) {
            value = value << 8 | u32::from(self.byte()?);
        }
        if more == 4 {
            value = value << 4 | u32::from(self.byte()? & 15);
        }
        Ok(value as i32)
    }

    /// An [`itf8`](Self::itf8) that may not be negative.
    fn size(&mut self) -> Result<usize> {
        usize::try_from(self.itf8()?).ok().context(CORRUPT)
    }

    /// Like [`itf8`](Self::itf8), with up to eight whole bytes after the first.
    fn ltf8(&mut self) -> Result<u64> {
        let first = self.byte()?;
        let more = first.leading_ones();
        let high = u64::from(first) & (0x7f >> more);
        (0..more).try_fold(high, |value, _| Ok(value << 8 | u64::from(self.byte()?)))
    }

    /// Seven bits a byte, the highest first. The top bit says that more follow.
    fn uint7(&mut self) -> Result<usize> {
        let mut value = 0;
        for _ in 0..5 {
            let byte = self.byte()?;
            value = value << 7 | usize::from(byte & 0x7f);
            if byte < 0x80 {
                return Ok(value);
            }
        }
        bail!(CORRUPT)
    }
}

impl Input for &[u8] {
    #[inline]
    fn fill(&mut self, bytes: &mut [u8]) -> Result<()> {
        bytes.copy_from_slice(split(self, bytes.len())?);
        Ok(())
    }

    #[inline(always)]
    fn byte(&mut self) -> Result<u8> {
        self.split_off_first().copied().context(CORRUPT)
    }
}

/// Takes `count` bytes off the front.
#[inline]
pub fn split<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8]> {
    bytes.split_off(..count).context(CORRUPT)
}

/// Takes off the bytes up to `stop`, and that too.
pub fn split_until<'a>(bytes: &mut &'a [u8], stop: u8) -> Result<&'a [u8]> {
    let length = memchr::memchr(stop, bytes).context(CORRUPT)?;
    Ok(&split(bytes, length + 1)?[..length])
}

/// The file, and a place in it.
pub struct Source {
    file: Box<dyn FileExt + Send>,
    size: u64,
    offset: u64,
    buffer: Box<[u8]>,
    /// The bytes of the file that the buffer holds.
    held: Range<u64>,
}

impl Source {
    pub fn new(file: Box<dyn FileExt + Send>, size: u64) -> Self {
        Self { file, size, offset: 0, buffer: vec![0; 32 << 10].into(), held: 0..0 }
    }

    pub fn file_bytes(&self) -> u64 {
        self.size
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    pub fn seek(&mut self, offset: u64) -> Result<()> {
        ensure!(offset <= self.size, CORRUPT);
        self.offset = offset;
        Ok(())
    }
}

impl Input for Source {
    fn fill(&mut self, mut bytes: &mut [u8]) -> Result<()> {
        ensure!(bytes.len() as u64 <= self.size - self.offset, CORRUPT);
        while !bytes.is_empty() {
            if !self.held.contains(&self.offset) {
                // It is used again after a guess has failed.
                self.held = self.offset..self.offset;
                let count = (self.size - self.offset).min(self.buffer.len() as u64);
                self.file.read_exact_at(&mut self.buffer[..count as usize], self.offset)?;
                self.held.end += count;
            }
            let [start, end] =
                [self.offset, self.held.end].map(|it| (it - self.held.start) as usize);
            self.offset += std::io::Write::write(&mut bytes, &self.buffer[start..end])? as u64;
        }
        Ok(())
    }
}
