//! The lines of a file, each of a bounded length.

use std::io::{BufRead, Read};

use anyhow::{Result, ensure};

/// It has room for a deletion of two million bases.
pub const LONGEST: u64 = 4 << 20;

/// A batch has about so much text.
const BATCH_BYTES: u64 = 128 << 10;

pub struct Lines<R> {
    text: R,
    line: Vec<u8>,
    /// That of the last that has come by itself.
    pub number: u64,
}

impl<R: BufRead> Lines<R> {
    pub fn new(text: R) -> Self {
        Self { text, line: Vec::new(), number: 0 }
    }

    /// The first bytes of the file.
    pub fn head(&mut self) -> Result<&[u8]> {
        Ok(self.text.fill_buf()?)
    }

    /// The next line's number, and its text without the line break.
    pub fn next(&mut self) -> Result<Option<(u64, &[u8])>> {
        self.line.clear();
        self.number += 1;
        if self.text.by_ref().take(LONGEST).read_until(b'\n', &mut self.line)? == 0 {
            return Ok(None);
        }
        Ok(Some((self.number, whole(&self.line, self.number)?)))
    }

    /// Many more, with their line breaks. They are not known to be [`whole`].
    pub fn next_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let mut batch = Vec::with_capacity(BATCH_BYTES as usize + 1024);
        while (batch.len() as u64) < BATCH_BYTES
            && let text @ [_, ..] = self.text.fill_buf()?
        {
            let taken = text.len().min(BATCH_BYTES as usize - batch.len());
            batch.extend_from_slice(&text[..taken]);
            self.text.consume(taken);
        }
        self.text.by_ref().take(LONGEST).read_until(b'\n', &mut batch)?;
        Ok(Some(batch).filter(|it| !it.is_empty()))
    }
}

/// The `line` of this `number` without its break. It fails if it has none, or is too long.
#[inline]
pub fn whole(line: &[u8], number: u64) -> Result<&[u8]> {
    ensure!(
        (line.len() as u64) < LONGEST,
        "line {number} is longer than 4 MiB, as no gVCF's of one sample is"
    );
    ensure!(
        line.ends_with(b"\n"),
        "it is truncated: line {number} has no end. Copy the file again"
    );
    Ok(line.trim_ascii_end())
}
