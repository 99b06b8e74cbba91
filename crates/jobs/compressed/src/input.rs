//! The bytes of a file, through a buffer.

use std::{ops::Range, os::unix::fs::FileExt, sync::Arc};

use anyhow::Result;

/// Holds any BGZF block.
const BUFFER_BYTES: u64 = 128 << 10;

/// Beyond the expected end, reads start this small and grow.
const CAUTIOUS_BYTES: u64 = 16 << 10;

/// Anything that can be read at an offset, by several readers.
pub type File = Arc<dyn FileExt + Send + Sync>;

pub struct Input {
    file: File,
    size: u64,
    buffer: Box<[u8]>,
    /// The bytes of the file that it holds.
    held: Range<u64>,
    /// The first unread bit of the file.
    bit: u64,
    /// The file offset from which few bytes are likely to be wanted.
    pub expected_end: u64,
}

impl Input {
    pub fn new(file: File, size: u64) -> Self {
        let buffer = vec![0; size.min(BUFFER_BYTES) as usize].into();
        Self { file, size, buffer, held: 0..0, bit: 0, expected_end: size }
    }

    /// The first unread bit.
    pub fn bit(&self) -> u64 {
        self.bit
    }

    /// The file offset of the first byte that is wholly unread.
    pub fn offset(&self) -> u64 {
        self.bit.div_ceil(8)
    }

    /// How many bits of the byte before that are unread, and that byte if any are.
    pub fn spare_bits(&self) -> (u8, u8) {
        match self.bit.wrapping_neg() as u8 % 8 {
            0 => (0, 0),
            bits => (bits, self.buffer[(self.bit / 8 - self.held.start) as usize]),
        }
    }

    /// The file offset of the first byte that has not been fetched.
    pub fn filled_to(&self) -> u64 {
        self.held.end
    }

    /// Goes to where it had this offset and these spare bits.
    pub fn seek(&mut self, offset: u64, (bits, byte): (u8, u8)) {
        let offset = offset.min(self.size);
        self.bit = (8 * offset).saturating_sub((bits % 8).into());
        if self.bit / 8 < self.held.start || offset > self.held.end {
            self.held = self.bit / 8..offset;
            self.buffer[..(offset - self.bit / 8) as usize].fill(byte);
        }
    }

    /// Goes to a bit of the file.
    pub fn seek_bit(&mut self, bit: u64) -> Result<()> {
        self.seek(bit / 8, (0, 0));
        if !self.peek(1)?.is_empty() {
            self.bit = bit;
        }
        Ok(())
    }

    /// The unread bytes in the buffer: at least `least`, unless the file ends first. Spare bits are dropped.
    pub fn peek(&mut self, least: usize) -> Result<&[u8]> {
        self.bit = 8 * self.offset();
        Ok(self.peek_bits(least)?.0)
    }

    /// The same from the byte that holds the first unread bit, and which of its bits that is.
    pub fn peek_bits(&mut self, least: usize) -> Result<(&[u8], usize)> {
        let (first, filled_to) = (self.bit / 8, self.held.end);
        let kept = (filled_to - first) as usize;
        if kept < least && filled_to < self.size {
            let start = (first - self.held.start) as usize;
            self.buffer.copy_within(start..start + kept, 0);
            self.held.start = first;
            let room = &mut self.buffer[kept..];
            let needed = CAUTIOUS_BYTES
                .max((least - kept) as u64)
                .max(filled_to.saturating_sub(self.expected_end) / 2);
            let wanted = self.expected_end.saturating_sub(filled_to).max(needed);
            let bytes = (self.size - filled_to).min(wanted).min(room.len() as u64);
            self.file.read_exact_at(&mut room[..bytes as usize], filled_to)?;
            self.held.end += bytes;
        }
        let unread = (first - self.held.start) as usize..(self.held.end - self.held.start) as usize;
        Ok((&self.buffer[unread], self.bit as usize % 8))
    }

    /// Moves past some of the bytes that [`peek`](Self::peek) gave.
    pub fn consume(&mut self, bytes: usize) {
        self.consume_to_bit(8 * bytes);
    }

    /// Moves to a bit of the bytes that [`peek_bits`](Self::peek_bits) gave.
    pub fn consume_to_bit(&mut self, bit: usize) {
        self.bit = self.bit / 8 * 8 + bit as u64;
    }

    /// The next `N` bytes, unless the file ends first.
    pub fn take<const N: usize>(&mut self) -> Result<Option<[u8; N]>> {
        let bytes = self.peek(N)?.first_chunk().copied();
        Ok(bytes.inspect(|_| self.consume(N)))
    }
}
