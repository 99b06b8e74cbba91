//! A place in the text of one input file, plain or compressed.

use std::{
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Mutex, PoisonError},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, FileStamp, KnownFile};
use logstep_compressed::Reader;
use memchr::memchr;

use crate::{
    buffer_bytes,
    survey::unreadable,
    table::{File, Table},
};

pub struct Text<'a> {
    file: File<'a>,
    /// The version that is being read.
    known: KnownFile,
    cursor: Cursor,
    cx: &'a Context,
}

/// The decoders of a node's latest tasks. A zstd frame can be entered only at its start, so a task
/// goes on from where an earlier one stopped, if it can.
#[derive(Default)]
pub struct Parked(Mutex<Vec<ParkedCursor>>);

struct ParkedCursor {
    file: usize,
    /// No line starts between here and the cursor.
    task_end: u64,
    cursor: Cursor,
}

struct Cursor {
    handle: fs::File,
    decoder: Option<Reader>,
    offset: u64,
    is_mid_line: bool,
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl<'a> Text<'a> {
    /// Opens the text so that the first line to start after the cursor is the first to start at or
    /// after `start`.
    pub fn open(
        table: &Table,
        file: File<'a>,
        start: u64,
        parked: &Parked,
        cx: &'a Context,
    ) -> Result<Self> {
        // A line starts after a newline, so look from one byte before.
        let from = start.saturating_sub(1);
        let handle = cx.await_storage(|| fs::File::open(file.path));
        let handle = handle.with_context(|| unreadable(file.path))?;
        let known = cx.await_storage(|| {
            let (known, now) = (file.known(), FileStamp::of_open(&handle, file.path)?);
            if table.has_whole_files() {
                known.as_of(now, file.path)
            } else {
                known.check(now, file.path, cx.scratch_dir()).map(|()| known)
            }
        })?;
        let is_mid_line = start > 0 || file.opens_mid_line;
        let (buffer, unread) = (Vec::new(), 0..0);
        let mut cursor =
            Cursor { handle, decoder: None, offset: from, is_mid_line, buffer, unread };
        if file.is_compressed {
            let bookmark = table.bookmark(&file, from)?;
            match parked.take(file.index, bookmark.block_text_offset().max(1)..start + 1) {
                Some(earlier) => cursor = Cursor { handle: cursor.handle, ..earlier },
                None => {
                    let handle = cursor.handle.try_clone()?;
                    let decoder =
                        cx.await_storage(|| Reader::at(handle, file.stamp.bytes, &bookmark));
                    cursor.decoder = Some(decoder.with_context(|| unreadable(file.path))?);
                    cursor.offset = bookmark.text_offset();
                }
            }
        }
        let mut text = Self { file, known, cursor, cx };
        if text.offset() < start {
            while text.next(from)?.is_some() {}
            text.cursor.is_mid_line = true;
        }
        Ok(text)
    }

    pub fn offset(&self) -> u64 {
        self.cursor.offset
    }

    pub fn is_mid_line(&self) -> bool {
        self.cursor.is_mid_line
    }

    /// Some of the next bytes before `end`.
    pub fn next(&mut self, end: u64) -> Result<Option<&[u8]>> {
        let bytes = self.fill(end)?.len();
        Ok(self.cursor.take(bytes))
    }

    /// The same, but none past the next newline.
    pub fn next_in_line(&mut self, end: u64) -> Result<Option<&[u8]>> {
        let text = self.fill(end)?;
        let bytes = memchr(b'\n', text).map_or(text.len(), |newline| newline + 1);
        Ok(self.cursor.take(bytes))
    }

    /// Fails if the file is not the one that was planned. What was read counts only after this.
    pub fn check(&self) -> Result<()> {
        let Self { file, known, cursor, cx } = self;
        cx.await_storage(|| {
            known.check(FileStamp::of_open(&cursor.handle, file.path)?, file.path, cx.scratch_dir())
        })
    }

    /// Checks the file, and leaves its decoder to a task that starts at or after `task_end`.
    pub fn close(self, task_end: u64, parked: &Parked) -> Result<()> {
        self.check()?;
        if self.file.is_compressed && task_end < self.file.text_bytes {
            let mut cursors = parked.0.lock().unwrap_or_else(PoisonError::into_inner);
            if cursors.len() >= self.cx.threads() {
                cursors.remove(0);
            }
            cursors.push(ParkedCursor { file: self.file.index, task_end, cursor: self.cursor });
        }
        Ok(())
    }

    fn fill(&mut self, end: u64) -> Result<&[u8]> {
        ensure!(!self.cx.is_cancelled(), "cancelled");
        let left = end.min(self.file.text_bytes).saturating_sub(self.offset());
        let wanted = left.min(buffer_bytes(self.cx) as u64) as usize;
        if self.cursor.unread.is_empty()
            && wanted > 0
            && let Err(error) = self.cx.await_storage(|| self.cursor.refill(wanted, self.cx))
        {
            self.check()?;
            return Err(error.context(unreadable(self.file.path)));
        }
        let unread = &self.cursor.buffer[self.cursor.unread.clone()];
        Ok(&unread[..unread.len().min(wanted)])
    }
}

impl Parked {
    /// The furthest cursor in a file whose last task ended within `task_ends`.
    fn take(&self, file: usize, task_ends: Range<u64>) -> Option<Cursor> {
        let mut cursors = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let fits =
            |&at: &usize| cursors[at].file == file && task_ends.contains(&cursors[at].task_end);
        let best = (0..cursors.len()).filter(fits).max_by_key(|&at| cursors[at].task_end)?;
        Some(cursors.remove(best).cursor)
    }
}

impl Cursor {
    fn refill(&mut self, wanted: usize, cx: &Context) -> Result<()> {
        self.buffer.resize(wanted, 0);
        let Some(decoder) = &mut self.decoder else {
            self.handle.read_exact_at(&mut self.buffer, self.offset)?;
            cx.count_read(wanted as u64);
            self.unread = 0..wanted;
            return Ok(());
        };
        self.unread = 0..decoder.read(&mut self.buffer)?;
        cx.count_read(decoder.take_read_bytes());
        ensure!(!self.unread.is_empty(), "its text ends sooner than when the job was planned");
        Ok(())
    }

    fn take(&mut self, bytes: usize) -> Option<&[u8]> {
        let taken = &self.buffer[self.unread.start..][..bytes];
        self.is_mid_line = *taken.last()? != b'\n';
        self.unread.start += bytes;
        self.offset += bytes as u64;
        Some(taken)
    }
}
