//! The bytes of a file, through a buffer.

use std::{os::unix::fs::FileExt, sync::Arc};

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
    start: usize,
    end: usize,
    /// The file offset of the buffer's `end`.
    filled_to: u64,
    /// The file offset from which few bytes are likely to be wanted.
    pub expected_end: u64,
}

impl Input {
    pub fn new(file: File, size: u64, offset: u64) -> Self {
        let buffer = vec![0; size.min(BUFFER_BYTES) as usize].into();
        let filled_to = offset.min(size);
        Self { file, size, buffer, start: 0, end: 0, filled_to, expected_end: size }
    }

    /// The file offset of the first unread byte.
    pub fn offset(&self) -> u64 {
        self.filled_to - (self.end - self.start) as u64
    }

    /// The file offset of the first byte that has not been fetched.
    pub fn filled_to(&self) -> u64 {
        self.filled_to
    }

    pub fn seek(&mut self, offset: u64) {
        match self.filled_to.checked_sub(offset).filter(|&back| back <= self.end as u64) {
            Some(back) => self.start = self.end - back as usize,
            None => (self.start, self.end, self.filled_to) = (0, 0, offset.min(self.size)),
        }
    }

    /// The unread bytes in the buffer: at least `least`, unless the file ends first.
    pub fn peek(&mut self, least: usize) -> Result<&[u8]> {
        if self.end - self.start < least && self.filled_to < self.size {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            let room = &mut self.buffer[self.end..];
            let needed = CAUTIOUS_BYTES
                .max((least - self.end) as u64)
                .max(self.filled_to.saturating_sub(self.expected_end) / 2);
            let wanted = self.expected_end.saturating_sub(self.filled_to).max(needed);
            let bytes = (self.size - self.filled_to).min(wanted).min(room.len() as u64);
            self.file.read_exact_at(&mut room[..bytes as usize], self.filled_to)?;
            self.end += bytes as usize;
            self.filled_to += bytes;
        }
        Ok(&self.buffer[self.start..self.end])
    }

    pub fn consume(&mut self, bytes: usize) {
        self.start += bytes;
    }

    /// The next `N` bytes, unless the file ends first.
    pub fn take<const N: usize>(&mut self) -> Result<Option<[u8; N]>> {
        let bytes = self.peek(N)?.first_chunk().copied();
        Ok(bytes.inspect(|_| self.consume(N)))
    }
}
