//! The lines of a file, each of a bounded length, mostly without a copy.

use std::io::{BufRead, Read};

use anyhow::{Result, ensure};

/// It has room for a deletion of two million bases.
pub const LONGEST: u64 = 4 << 20;

pub struct Lines<R> {
    text: R,
    /// So many bytes of its buffer are those of the last line.
    lent: usize,
    /// The last line, if that did not lie in one buffer.
    joined: Vec<u8>,
    number: u64,
}

impl<R: BufRead> Lines<R> {
    pub fn new(text: R) -> Self {
        Self { text, lent: 0, joined: Vec::new(), number: 0 }
    }

    /// The first bytes of the file.
    pub fn head(&mut self) -> Result<&[u8]> {
        Ok(self.text.fill_buf()?)
    }

    /// The next line's number, and its text without the line break.
    #[inline]
    pub fn next(&mut self) -> Result<Option<(u64, &[u8])>> {
        self.text.consume(std::mem::take(&mut self.lent));
        self.number += 1;
        let number = self.number;
        if let Some(end) = memchr::memchr(b'\n', self.text.fill_buf()?) {
            self.lent = end + 1;
            return Ok(Some((number, self.text.fill_buf()?[..end].trim_ascii_end())));
        }
        self.joined.clear();
        let bytes = self.text.by_ref().take(LONGEST).read_until(b'\n', &mut self.joined)?;
        if bytes > 0 && !self.joined.ends_with(b"\n") {
            ensure!(
                (bytes as u64) < LONGEST,
                "line {number} is longer than 4 MiB, as no gVCF's of one sample is"
            );
            anyhow::bail!("it is truncated: line {number} has no end. Copy the file again");
        }
        Ok((bytes > 0).then(|| (number, self.joined.trim_ascii_end())))
    }
}
