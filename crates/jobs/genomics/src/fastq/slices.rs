//! Finds a slice of a large lane in its one or two files.
//!
//! Each file is a sequence of its own (see [`logstep_api::Handover`]). A task gets a bookmark from
//! the task before, inflates its part while counting lines, and publishes the bookmark at its end.
//! The first file's part ends by its size, and the second's after as many records. So while one task
//! skims the second file, the next already skims the first.

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, Cursor, FileStamp, Handover, SequenceId};
use logstep_compressed::{Bookmark, Reader};
use memchr::memchr_iter;
use memmap2::{Advice, MmapMut};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::source::{self, Source, Text, unreadable};
use crate::{digests, slice::Slice};

/// So many slices before its turn, a task fetches its part of the second file.
const PREFETCH_LEAD: u64 = 3;

/// The slice's records in each of a lane's files.
pub fn open<'a>(
    folder: &Path,
    files: &[(PathBuf, FileStamp)],
    slice: Slice,
    cx: &'a Context,
) -> Result<Vec<Source<'a>>> {
    // Later tasks wait for this one only once it has joined, so that comes before anything slow.
    let join = |file: usize| {
        let identity = postcard::to_stdvec(&(digests::EVIDENCE, &files[..=file], slice.bytes))?;
        let sequence = SequenceId(xxh3_128(&identity));
        anyhow::Ok((sequence, cx.handover(sequence, slice.index)))
    };
    let handovers = (0..files.len()).map(join).collect::<Result<Vec<_>>>()?;

    let (mut sources, mut records) = (Vec::new(), None);
    for ((path, stamp), (sequence, handover)) in files.iter().zip(handovers) {
        let (path, stamp) = (folder.join(path), *stamp);
        let file = source::open(&path, stamp)?;
        let mut skim = Skim { file: &file, size: stamp.bytes, slice, handover, cx };
        let found = match records {
            None => skim.first_file(),
            Some(records) => skim.second_file(records, sequence),
        };
        stamp.check(&file, &path)?;
        let (text, found) = found.with_context(|| unreadable(&path))?;
        sources.push(Source { path, records_before: found.start, text });
        records = Some(found);
    }
    Ok(sources)
}

/// Where a slice starts in one file: the state of its cursor.
#[derive(Default, Serialize, Deserialize)]
struct Start {
    records: u64,
    bookmark: Bookmark,
}

/// Where a slice ends in one file.
#[derive(Clone, Copy)]
enum End {
    /// Before the first record that starts in a block at or past this file offset.
    Offset(u64),
    /// After this many of the file's records.
    Records(u64),
}

/// One task's work on one file.
struct Skim<'f, 'a> {
    file: &'f File,
    size: u64,
    slice: Slice,
    handover: Box<dyn Handover>,
    cx: &'a Context,
}

impl<'a> Skim<'_, 'a> {
    /// Gives the slice's text, and the numbers of its records.
    fn first_file(&mut self) -> Result<(Text<'a>, Range<u64>)> {
        source::prefetch(self.file, self.slice.range(), self.cx)?;
        let (position, mut start) = self.wait()?;
        for index in position..self.slice.index {
            let end = End::Offset(Slice { index, ..self.slice }.range().end);
            start = self.advance(&start, end, index + 1, &mut Keeper::new(0))?;
        }
        self.read(start, End::Offset(self.slice.range().end))
    }

    fn second_file(
        &mut self,
        records: Range<u64>,
        sequence: SequenceId,
    ) -> Result<(Text<'a>, Range<u64>)> {
        source::prefetch(self.file, self.estimate(&records, sequence)?, self.cx)?;
        let (position, mut start) = self.wait()?;
        if position < self.slice.index {
            let end = End::Records(records.start);
            start = self.advance(&start, end, self.slice.index, &mut Keeper::new(0))?;
        }
        self.read(start, End::Records(records.end))
    }

    /// Bytes of the second file that very likely belong to `records`, going by a cursor that comes
    /// a little before this task's own.
    fn estimate(&self, records: &Range<u64>, sequence: SequenceId) -> Result<Range<u64>> {
        let earlier = self.slice.index.saturating_sub(PREFETCH_LEAD);
        let Cursor { position, state } = self.cx.handover(sequence, earlier).wait(self.cx)?;
        if position == 0 || position < earlier {
            return Ok(0..0);
        }
        let known: Start = postcard::from_bytes(&state)?;
        let record_bytes = known.bookmark.file_offset() as f64 / known.records.max(1) as f64;
        let [start, end] =
            [records.start, records.end].map(|it| self.size.min((it as f64 * record_bytes) as u64));
        let margin = (end - start) / 16;
        Ok(start + margin..end - margin)
    }

    fn wait(&mut self) -> Result<(u64, Start)> {
        match self.handover.wait(self.cx)? {
            Cursor { position: 0, .. } => Ok((0, Start::default())),
            Cursor { position, state } => Ok((position, postcard::from_bytes(&state)?)),
        }
    }

    fn read(&mut self, start: Start, end: End) -> Result<(Text<'a>, Range<u64>)> {
        if self.slice.is_last() {
            // Reading to the very end verifies the last checksum, and finds reads without mates.
            return Ok((Text::rest(self.reader(&start)?, self.cx), start.records..u64::MAX));
        }
        let room = self.cx.scratch_bytes() / 3;
        let mut keeper = Keeper::new(if self.slice.bytes < room as u64 { room } else { 0 });
        let next = self.advance(&start, end, self.slice.index + 1, &mut keeper)?;
        let text = match keeper.room {
            Some(room) => Text::Kept(io::Cursor::new(room).take(keeper.bytes as u64)),
            None => Text::Cached {
                reader: self.reader(&start)?,
                left: next.bookmark.text_offset() - start.bookmark.text_offset(),
            },
        };
        Ok((text, start.records..next.records))
    }

    /// Skims from `start` to `end`, and publishes that as the start of slice `position`.
    fn advance(
        &mut self,
        start: &Start,
        end: End,
        position: u64,
        keeper: &mut Keeper,
    ) -> Result<Start> {
        let mut reader = self.reader(start)?;
        let (mut lines, mut is_mid_line) = (4 * start.records, false);
        let last_line = match end {
            End::Records(records) => records.saturating_mul(4),
            End::Offset(offset) => {
                while let text @ [.., last] = reader.fill_before(offset)? {
                    lines += memchr_iter(b'\n', text).count() as u64;
                    is_mid_line = *last != b'\n';
                    let bytes = keeper.keep(text, self.cx)?;
                    reader.consume(bytes);
                }
                (lines + u64::from(is_mid_line)).next_multiple_of(4)
            }
        };
        while lines < last_line
            && let text @ [_, ..] = reader.fill()?
        {
            let (wanted, present) = (last_line - lines, memchr_iter(b'\n', text).count() as u64);
            let last_end =
                (wanted <= present).then(|| memchr_iter(b'\n', text).nth(wanted as usize - 1));
            lines += wanted.min(present);
            let bytes = keeper.keep(last_end.flatten().map_or(text, |at| &text[..=at]), self.cx)?;
            reader.consume(bytes);
        }
        // The file's last line may lack its newline.
        let next = Start { records: lines.div_ceil(4), bookmark: reader.bookmark()? };
        self.handover.publish(&Cursor::new(position, postcard::to_stdvec(&next)?)?);
        self.cx.count_read(reader.take_read_bytes());
        Ok(next)
    }

    fn reader(&self, start: &Start) -> Result<Reader> {
        Reader::at(self.file.try_clone()?, self.size, &start.bookmark)
    }
}

/// Keeps skimmed text if there is room for all of it, which saves inflating it again.
struct Keeper {
    /// In huge pages if the kernel will: faulting in small ones took half as long as inflating.
    room: Option<MmapMut>,
    bytes: usize,
}

impl Keeper {
    fn new(limit_bytes: usize) -> Self {
        let room = MmapMut::map_anon(limit_bytes).ok();
        Self { room: room.inspect(|room| drop(room.advise(Advice::HugePage))), bytes: 0 }
    }

    /// Takes the next text, and gives its size.
    fn keep(&mut self, text: &[u8], cx: &Context) -> Result<usize> {
        ensure!(!cx.is_cancelled(), "the task was cancelled");
        match self.room.as_mut().and_then(|room| room.get_mut(self.bytes..self.bytes + text.len()))
        {
            Some(free) => free.copy_from_slice(text),
            None => self.room = None,
        }
        self.bytes += text.len();
        Ok(text.len())
    }
}
