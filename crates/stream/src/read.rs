//! Reads the lines that a task owns.

use std::{fs, os::unix::fs::FileExt};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, TaskId};
use memchr::memchr;

use crate::{
    Sink, buffer_bytes,
    cuts::{Cuts, File},
};

/// The first read past a task's end. Most lines end within it.
const FIRST_OVERREAD_BYTES: u64 = 512;

/// Gives `sink` the lines that start in the task's range, exactly as they stand in the files.
pub fn task(cuts: &Cuts, task: TaskId, sink: Sink, cx: &Context) -> Result<()> {
    let (file, range) = cuts.task(task).with_context(|| format!("there is no task {task}"))?;
    let later_files = (file.index + 1..).map_while(|index| cuts.file(index));
    // A line starts after a newline, so look from one byte before the range.
    let mut skipping = range.start > 0 || file.opens_mid_line;
    let mut reader = Reader::open(file, range.start.saturating_sub(1), cx)?;
    let mut line_open = false;
    while let Some(mut bytes) = reader.next(range.end)? {
        if skipping {
            let Some(newline) = memchr(b'\n', bytes) else { continue };
            bytes = &bytes[newline + 1..];
            skipping = false;
        }
        line_open = bytes.last().is_some_and(|&last| last != b'\n');
        sink(bytes)?;
    }

    line_open = line_open && reader.continue_line(sink)?;
    reader.check()?;
    for file in later_files {
        if !line_open {
            break;
        }
        let mut reader = Reader::open(file, 0, cx)?;
        line_open = reader.continue_line(sink)?;
        reader.check()?;
    }
    Ok(())
}

/// A place in one input file.
struct Reader<'a> {
    file: File<'a>,
    handle: fs::File,
    offset: u64,
    buffer: Vec<u8>,
    cx: &'a Context,
}

impl<'a> Reader<'a> {
    fn open(file: File<'a>, offset: u64, cx: &'a Context) -> Result<Self> {
        let handle = fs::File::open(file.path).with_context(|| unreadable(&file))?;
        let reader = Self { file, handle, offset, buffer: Vec::new(), cx };
        reader.check()?;
        Ok(reader)
    }

    /// Fails if the file is not the one that was planned. What was read counts only after this.
    fn check(&self) -> Result<()> {
        self.file.stamp.check(&self.handle, self.file.path)
    }

    /// The next bytes before `end`.
    fn next(&mut self, end: u64) -> Result<Option<&[u8]>> {
        ensure!(!self.cx.is_cancelled(), "cancelled");
        let left = end.min(self.file.stamp.bytes).saturating_sub(self.offset);
        if left == 0 {
            return Ok(None);
        }
        self.buffer.resize(left.min(buffer_bytes(self.cx) as u64) as usize, 0);
        if let Err(error) = self.handle.read_exact_at(&mut self.buffer, self.offset) {
            self.check()?;
            return Err(error).context(unreadable(&self.file));
        }
        self.offset += self.buffer.len() as u64;
        self.cx.count_read(self.buffer.len() as u64);
        Ok(Some(&self.buffer))
    }

    /// Passes on bytes up to the next newline. Says whether the file ended before one came.
    fn continue_line(&mut self, sink: Sink) -> Result<bool> {
        let mut step = FIRST_OVERREAD_BYTES;
        while let Some(bytes) = self.next(self.offset.saturating_add(step))? {
            if let Some(newline) = memchr(b'\n', bytes) {
                sink(&bytes[..=newline])?;
                return Ok(false);
            }
            sink(bytes)?;
            step = step.saturating_mul(4);
        }
        Ok(true)
    }
}

fn unreadable(file: &File) -> String {
    format!("cannot read {}", file.path.display())
}
