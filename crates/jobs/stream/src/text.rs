//! A place in the text of one input file, plain or compressed.

use std::{
    fs, mem,
    ops::Range,
    os::unix::fs::FileExt,
    path::{self, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, FileStamp, InputFile, Receipt};
use logstep_compressed::{Bookmark, Lender, Reader};
use logstep_io::{fs::unreadable, sync::Mutex, time::Instant};
use logstep_timing::ROUND;
use memchr::memchr;

use crate::{
    buffer_bytes,
    table::{File, Table},
};

pub struct Text<'a> {
    pub file: File<'a>,
    cursor: Cursor,
    cx: &'a Context,
}

/// The decoders of a node's latest tasks. A zstd frame can be entered only at its start, so a task
/// goes on from where an earlier one stopped, if it can.
#[derive(Default)]
pub struct Parked(Arc<Mutex<Vec<ParkedCursor>>>);

struct ParkedCursor {
    file: usize,
    /// No line starts between here and the cursor.
    task_end: u64,
    cursor: Cursor,
    since: Instant,
}

/// Where the text comes from.
enum Supply {
    Plain(InputFile),
    /// It may pass from task to task, so the plan's receipt stands for what it reads.
    Decoder {
        file: fs::File,
        decoder: Box<Reader>,
        counted: u64,
    },
}

struct Cursor {
    supply: Supply,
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
        let (is_mid_line, buffer) = (start > 0 || file.opens_mid_line, Vec::new());
        let mut cursor = if file.is_compressed {
            let bookmark = table.bookmark(&file, from)?;
            match parked.take(file.index, bookmark.block_text_offset().max(1)..start + 1) {
                Some(earlier) => earlier,
                None => {
                    let supply = cx.await_storage(|| Supply::decoder(&file, &bookmark))?;
                    Cursor {
                        supply,
                        offset: bookmark.text_offset(),
                        is_mid_line,
                        buffer,
                        unread: 0..0,
                    }
                }
            }
        } else {
            let supply = Supply::Plain(cx.await_storage(|| file.open(cx))?);
            Cursor { supply, offset: from, is_mid_line, buffer, unread: 0..0 }
        };
        if let Supply::Decoder { decoder, .. } = &mut cursor.supply {
            decoder.borrow_from(parked.lender(cx));
        }
        let mut text = Self { file, cursor, cx };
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

    /// Fails if the file has another size or date than was planned, and otherwise hands in the receipts.
    /// What was read counts only after this.
    pub fn check(&self) -> Result<()> {
        let Self { file, cursor, cx } = self;
        cx.await_storage(|| match &cursor.supply {
            Supply::Plain(input) => {
                input.close().and_then(|()| file.note_stamp(input.check()?, cx))
            }
            Supply::Decoder { file: open, .. } => {
                file.note_stamp(FileStamp::of_open(open, file.path)?, cx)
            }
        })?;
        // Where its tasks start was worked out from all of it.
        if file.surveyed.bytes > 0 {
            let receipt = Receipt { stamp: file.stamp, offset: 0, sum: Some(file.surveyed) };
            cx.note_receipts(&file.name()?, &[receipt]);
        }
        Ok(())
    }

    /// Checks the file, and leaves its decoder to a task that starts at or after `task_end`.
    pub fn close(self, task_end: u64, parked: &Parked) -> Result<()> {
        self.check()?;
        if self.file.is_compressed && task_end < self.file.text_bytes {
            let mut cursors = parked.0.lock();
            if cursors.len() >= self.cx.threads() {
                cursors.remove(0);
            }
            let (file, cursor, since) = (self.file.index, self.cursor, Instant::now());
            cursors.push(ParkedCursor { file, task_end, cursor, since });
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

impl File<'_> {
    /// As the plan's inputs have it.
    fn name(&self) -> Result<PathBuf> {
        Ok(path::absolute(self.path)?)
    }

    fn open(&self, cx: &Context) -> Result<InputFile> {
        InputFile::open("".as_ref(), &self.name()?, self.stamp, cx)
    }

    /// Fails if a task has met it with another size or date than was planned. Any other new stamp is noted,
    /// so that the file is checked before the output is made.
    pub fn note_stamp(&self, now: FileStamp, cx: &Context) -> Result<()> {
        self.stamp.check_same(now, self.path)?;
        if now != self.stamp {
            // Two stamps put the input in doubt. Another inode alone may be one that a client has made up.
            let planned = Some(self.stamp).filter(|it| it.changed_ns != now.changed_ns);
            let stamps = planned.into_iter().chain([now]);
            cx.note_receipts(&self.name()?, &Vec::from_iter(stamps.map(Receipt::of_stamp)));
        }
        Ok(())
    }
}

impl Supply {
    fn decoder(planned: &File, bookmark: &Bookmark) -> Result<Self> {
        let unreadable = || unreadable(planned.path);
        let file = fs::File::open(planned.path).with_context(unreadable)?;
        planned.stamp.check(&file, planned.path)?;
        let decoder = Reader::at(file.try_clone()?, planned.stamp.bytes, bookmark);
        let (decoder, counted) =
            (Box::new(decoder.with_context(unreadable)?), bookmark.file_offset());
        Ok(Self::Decoder { file, decoder, counted })
    }
}

impl Parked {
    /// For a task's zstd window. While it has to wait, decoders that no task has taken up give back theirs.
    fn lender(&self, cx: &Context) -> Lender {
        let (borrower, cursors) = (cx.borrower(1), Arc::downgrade(&self.0));
        let make_room = move || {
            cursors.upgrade().inspect(|all| all.lock().retain(|it| it.since.elapsed() < ROUND));
        };
        Arc::new(move |bytes, held| Ok(borrower.borrow(bytes, held, &make_room)?))
    }

    /// The furthest cursor in a file whose last task ended within `task_ends`.
    fn take(&self, file: usize, task_ends: Range<u64>) -> Option<Cursor> {
        let mut cursors = self.0.lock();
        let fits =
            |&at: &usize| cursors[at].file == file && task_ends.contains(&cursors[at].task_end);
        let best = (0..cursors.len()).filter(fits).max_by_key(|&at| cursors[at].task_end)?;
        Some(cursors.remove(best).cursor)
    }
}

impl Cursor {
    fn refill(&mut self, wanted: usize, cx: &Context) -> Result<()> {
        self.buffer.resize(wanted, 0);
        match &mut self.supply {
            Supply::Plain(input) => {
                input.read_exact_at(&mut self.buffer, self.offset)?;
                self.unread = 0..wanted;
            }
            Supply::Decoder { decoder, counted, .. } => {
                self.unread = 0..decoder.read(&mut self.buffer)?;
                let fetched = decoder.fetched_to();
                cx.count_read(fetched.saturating_sub(mem::replace(counted, fetched)));
            }
        }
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
