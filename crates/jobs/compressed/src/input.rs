//! The bytes of a file, through a buffer.

use std::{fs::File, os::unix::fs::FileExt};

use anyhow::Result;

/// Holds any BGZF block.
const BUFFER_BYTES: u64 = 128 << 10;

pub struct Input {
    file: File,
    size: u64,
    buffer: Box<[u8]>,
    start: usize,
    end: usize,
    /// The file offset of the buffer's `end`.
    filled_to: u64,
    pub read_bytes: u64,
}

impl Input {
    pub fn new(file: File, size: u64, offset: u64) -> Self {
        let buffer = vec![0; size.min(BUFFER_BYTES) as usize].into();
        Self { file, size, buffer, start: 0, end: 0, filled_to: offset.min(size), read_bytes: 0 }
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// The file offset of the first unread byte.
    pub fn offset(&self) -> u64 {
        self.filled_to - (self.end - self.start) as u64
    }

    /// The unread bytes in the buffer: at least `least`, unless the file ends first.
    pub fn peek(&mut self, least: usize) -> Result<&[u8]> {
        if self.end - self.start < least && self.filled_to < self.size {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            let room = &mut self.buffer[self.end..];
            let bytes = (self.size - self.filled_to).min(room.len() as u64);
            self.file.read_exact_at(&mut room[..bytes as usize], self.filled_to)?;
            self.end += bytes as usize;
            self.filled_to += bytes;
            self.read_bytes += bytes;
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
