//! Finds a slice of a large lane in its one or two files.
//!
//! Each file is a sequence of its own (see [`logstep_api::Handover`]). The first file's part ends by
//! its size, and the second's after as many records. A task inflates its part blind for as long as
//! it waits for its cursor (see [`Skim`]), and the rest in order. So the more tasks are waiting, the
//! less each has left to do before it can publish the next cursor.

use std::{
    num::Wrapping,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Cursor, Damage, FileStamp, Handover, InputFile, SequenceId};
use logstep_compressed::{Bookmark, End, Lender, Reader, Skim, Skimmed};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{
    pace::{BLOCK_BYTES, Pace},
    source::{self, Source, Text, unreadable},
};
use crate::{digests, slice::Slice};

/// A task reads nothing until the cursors have come within this many slices of its own. Otherwise
/// storage would serve thousands of slices side by side, and the first no sooner than the last.
/// Reading and scouting a file are about an eighth of a task, so this many keep 1,024 threads busy.
const MOST_LEAD: u64 = 128;

/// The slice's records in each of a lane's files.
pub fn open(
    folder: &Path,
    files: &[(PathBuf, FileStamp)],
    slice: Slice,
    lender: &Lender,
    cx: &Context,
) -> Result<Vec<Source>> {
    // Later tasks wait for this one only once it has joined, so that comes before anything slow.
    let join = |file: usize| {
        // Cursors outlast a chmod or a restore. One that an edit has outdated shows in the seams.
        let outline = |(name, it): &(PathBuf, FileStamp)| {
            (name.clone(), it.bytes, it.modified_ns / 1_000_000_000)
        };
        let outlines = Vec::from_iter(files[..=file].iter().map(outline));
        let identity = postcard::to_stdvec(&(digests::EVIDENCE, outlines, slice.bytes))?;
        anyhow::Ok(cx.handover(SequenceId(xxh3_128(&identity)), slice.index))
    };
    let handovers = (0..files.len()).map(join).collect::<Result<Vec<_>>>()?;

    let (mut sources, mut records) = (Vec::new(), None);
    for ((name, listed), handover) in files.iter().zip(handovers) {
        let file = InputFile::open_even_if_touched(folder, name, *listed, cx)?;
        let slice_bytes = slice.bytes as f64 * listed.bytes as f64 / files[0].1.bytes as f64;
        let (pace, room) = (Pace::new(slice_bytes), source::room_for(slice_bytes as u64, cx));
        file.read_part_keeping(room);
        let check_wanted = &|| cx.check_wanted();
        let mut part = Part { file: &file, room, pace, slice, handover, check_wanted, lender, cx };
        let found = match records {
            None => part.in_first_file(),
            Some(records) => part.in_second_file(records),
        };
        // A file that is being written is not damaged.
        file.check()?;
        let (source, found) =
            found.with_context(|| unreadable(file.path())).map_err(Damage::unless_io)?;
        sources.push(source);
        records = Some(found);
    }
    Ok(sources)
}

/// Where a slice starts in one file: the state of its cursor.
#[derive(Serialize, Deserialize)]
struct Start {
    slice: u64,
    records: u64,
    bookmark: Bookmark,
    /// See [`Skimmed::checksum`].
    checksum: u32,
    pace: Pace,
}

impl Start {
    /// See [`Reader::seams`](super::Reader::seams). A file's own start is no seam.
    fn seam(&self) -> Wrapping<u64> {
        let all = [self.slice, self.records, self.bookmark.text_offset(), self.checksum.into()];
        Wrapping(if self.slice == 0 {
            0
        } else {
            xxh3_64(all.map(u64::to_le_bytes).as_flattened())
        })
    }
}

/// A slice of one file, and the numbers of its records.
type Found = (Source, Range<u64>);

/// One task's work on one file.
struct Part<'f> {
    file: &'f InputFile,
    /// How much of the file is kept in memory.
    room: u64,
    /// That of the file as a whole.
    pace: Pace,
    slice: Slice,
    handover: Box<dyn Handover>,
    check_wanted: &'f dyn Fn() -> Result<()>,
    lender: &'f Lender,
    cx: &'f Context,
}

impl<'f> Part<'f> {
    fn in_first_file(&mut self) -> Result<Found> {
        let (Slice { index, .. }, mut skim) = (self.slice, self.skim()?);
        let near = index.saturating_sub(MOST_LEAD);
        let mut start = self.wait_for(near)?;
        if start.slice >= near {
            self.fetch(self.slice.range(), 1)?;
            if start.slice < index {
                start = self.wait_for(start.slice)?;
            }
            if start.slice < index {
                self.scout(&mut skim, self.slice.range())?;
                start = self.wait_for(index)?;
            }
        }
        while start.slice < index {
            let missed = Slice { index: start.slice, ..self.slice };
            start = self.catch_up(&start, End::Offset(missed.range().end), missed.index + 1)?;
        }
        self.file.expect(self.slice.range());
        self.read(skim, start, End::Offset(self.slice.range().end))
    }

    /// Where these `records` lie can only be guessed from an earlier cursor. So it begins with the
    /// middle of the guess, and works outwards as nearer cursors make it surer.
    fn in_second_file(&mut self, records: Range<u64>) -> Result<Found> {
        let (Slice { index, .. }, mut skim) = (self.slice, self.skim()?);
        let (mut near, mut is_fetched) = (index.saturating_sub(MOST_LEAD), false);
        let mut start = self.wait_for(near)?;
        while (near..index).contains(&start.slice) {
            let lead = index - start.slice;
            let sure = start.pace.guess(start.bookmark.file_offset(), lead);
            // Later tasks would wait while this one fetched what is left once its cursor has come.
            if !is_fetched || self.room > sure.end.saturating_sub(sure.start) {
                self.fetch(sure.clone(), BLOCK_BYTES)?;
                is_fetched = !sure.is_empty();
            }
            self.scout(&mut skim, sure)?;
            near = index - (lead + 2) / 4;
            start = self.wait_for(near)?;
        }
        if start.slice < index {
            let missed = End::Records(records.start.saturating_sub(start.records));
            start = self.catch_up(&start, missed, index)?;
        }
        let likely = start.pace.likely(start.bookmark.file_offset(), 0);
        if !is_fetched && self.room > likely.end - likely.start {
            self.fetch(likely.clone(), 0)?;
        }
        self.file.expect(likely);
        let own = End::Records(records.end.saturating_sub(start.records));
        self.read(skim, start, own)
    }

    /// Fetches these `bytes`, so many `before` them, and the rest of their last block. Later tasks would wait
    /// for any request that is made once the cursor has come.
    fn fetch(&self, bytes: Range<u64>, before: u64) -> std::io::Result<()> {
        let most = bytes.end.saturating_sub(bytes.start) / 64;
        self.file.fetch(
            bytes.start.saturating_sub(before.min(most))..bytes.end + most.min(2 * BLOCK_BYTES),
        )
    }

    fn skim(&self) -> Result<Skim<'f>> {
        let memory_bytes = (self.cx.scratch_bytes() / 16 * 7).saturating_sub(self.room as usize);
        self.skim_within(memory_bytes)
    }

    fn skim_within(&self, memory_bytes: usize) -> Result<Skim<'f>> {
        let skim =
            Skim::new(self.file.clone(), self.file.bytes(), memory_bytes, self.check_wanted)?;
        Ok(skim.borrowing_from(self.lender.clone()))
    }

    /// No task waits for the last, which need not skim.
    fn scout(&mut self, skim: &mut Skim, bytes: Range<u64>) -> Result<()> {
        if self.slice.is_last() {
            return Ok(());
        }
        let can_walk = &mut || self.handover.has_come();
        skim.scout(bytes, can_walk)?;
        skim.tally(can_walk)
    }

    fn wait_for(&mut self, least: u64) -> Result<Start> {
        Ok(match self.handover.wait_for(least, self.cx)? {
            Cursor { position: 0, .. } => Start {
                slice: 0,
                records: 0,
                bookmark: Bookmark::default(),
                checksum: 0,
                pace: self.pace,
            },
            Cursor { state, .. } => postcard::from_bytes(&state)?,
        })
    }

    fn read(&mut self, skim: Skim, start: Start, end: End) -> Result<Found> {
        let (file, offset) = (self.file.clone(), start.bookmark.file_offset());
        let (text, end, last_record, last_seam) = if self.slice.is_last() {
            file.expect(offset..file.bytes());
            // Reading to the very end verifies the last checksum, and finds reads without mates.
            let reader = Reader::at(file.clone(), file.bytes(), &start.bookmark)?;
            (Text::rest_of(reader, self.lender), file.bytes(), u64::MAX, Wrapping(0))
        } else {
            let (next, text) = self.advance(skim, &start, end, self.slice.index + 1)?;
            (Text::Skimmed(text), next.bookmark.file_offset(), next.records, next.seam())
        };
        let (records_before, seams) = (start.records, last_seam - start.seam());
        let source = Source { file, share: offset..end, records_before, text, seams };
        Ok((source, records_before..last_record))
    }

    /// Does what earlier tasks should have.
    fn catch_up(&mut self, start: &Start, end: End, slice: u64) -> Result<Start> {
        let offset = start.bookmark.file_offset();
        self.file.expect(offset..start.pace.likely(offset, slice - start.slice).start);
        Ok(self.advance(self.skim_within(0)?, start, end, slice)?.0)
    }

    /// Goes from `start` to `end`, and publishes that as the start of `slice`.
    fn advance(
        &mut self,
        skim: Skim,
        start: &Start,
        end: End,
        slice: u64,
    ) -> Result<(Start, logstep_compressed::Text)> {
        let Skimmed { records, end, checksum, text, scouted_bytes } =
            skim.walk(&start.bookmark, end, 4)?;
        let bytes = end.file_offset().saturating_sub(start.bookmark.file_offset());
        let pace = start.pace.after(bytes, slice - start.slice);
        let next = Start { slice, records: start.records + records, bookmark: end, checksum, pace };
        self.handover.publish(&Cursor::new(slice, postcard::to_stdvec(&next)?)?);
        self.cx.count("text_bytes_inflated_ahead", scouted_bytes);
        Ok((next, text))
    }
}
