//! Finds a slice of a large lane in its one or two files.
//!
//! Each file is a sequence of its own (see [`logstep_api::Handover`]). The first file's part ends by
//! its size, and the second's after as many records. A task inflates its part blind for as long as
//! it waits for its cursor (see [`Skim`]), and the rest in order. So the more tasks are waiting, the
//! less each has left to do before it can publish the next cursor.

use std::{
    fs::File,
    num::Wrapping,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Cursor, Damage, Handover, KnownFile, SequenceId};
use logstep_compressed::{Bookmark, End, Reader, Skim, Skimmed};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{
    pace::Pace,
    source::{self, Source, Text, unreadable},
};
use crate::{digests, slice::Slice};

/// A task reads nothing until the cursors have come within this many slices of its own. Otherwise
/// storage would serve thousands of slices side by side, and the first no sooner than the last.
/// Reading and scouting a file are about an eighth of a task, so this many keep 128 threads busy.
const MOST_LEAD: u64 = 16;

/// The slice's records in each of a lane's files.
pub fn open<'a>(
    folder: &Path,
    files: &[(PathBuf, KnownFile)],
    slice: Slice,
    cx: &'a Context,
) -> Result<Vec<Source<'a>>> {
    // Later tasks wait for this one only once it has joined, so that comes before anything slow.
    let join = |file: usize| {
        let stamps = Vec::from_iter(files[..=file].iter().map(|(path, known)| (path, known.stamp)));
        let identity = postcard::to_stdvec(&(digests::EVIDENCE, stamps, slice.bytes))?;
        anyhow::Ok(cx.handover(SequenceId(xxh3_128(&identity)), slice.index))
    };
    let handovers = (0..files.len()).map(join).collect::<Result<Vec<_>>>()?;

    let (mut sources, mut records) = (Vec::new(), None);
    for ((path, listed), handover) in files.iter().zip(handovers) {
        let (path, size) = (folder.join(path), listed.stamp.bytes);
        let (file, known) = source::open(&path, *listed, slice, cx)?;
        let pace = Pace::new(slice.bytes as f64 * size as f64 / files[0].1.stamp.bytes as f64);
        let check_wanted = &|| cx.check_wanted();
        let mut part = Part { file: &file, size, pace, slice, handover, check_wanted, cx };
        let found = match records {
            None => part.in_first_file(),
            Some(records) => part.in_second_file(records),
        };
        source::check(&file, &path, known, cx)?;
        let (text, found, seams) =
            found.with_context(|| unreadable(&path)).map_err(Damage::unless_io)?;
        sources.push(Source { path, known, records_before: found.start, text, seams });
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

/// A slice of one file: its text, the numbers of its records, and its last seam less its first.
type Found<'a> = (Text<'a>, Range<u64>, Wrapping<u64>);

/// One task's work on one file.
struct Part<'f, 'a> {
    file: &'f File,
    size: u64,
    /// That of the file as a whole.
    pace: Pace,
    slice: Slice,
    handover: Box<dyn Handover>,
    check_wanted: &'f dyn Fn() -> Result<()>,
    cx: &'a Context,
}

impl<'f, 'a> Part<'f, 'a> {
    fn in_first_file(&mut self) -> Result<Found<'a>> {
        let (Slice { index, .. }, mut skim) = (self.slice, self.skim()?);
        let near = index.saturating_sub(MOST_LEAD);
        let mut start = self.wait_for(near)?;
        if start.slice >= near {
            source::prefetch(self.file, self.slice.range(), self.cx)?;
            if start.slice < index {
                start = self.wait_for(start.slice)?;
            }
            if start.slice < index {
                self.scout(&mut skim, Pace::within(self.slice.range()))?;
                start = self.wait_for(index)?;
            }
        }
        while start.slice < index {
            let missed = Slice { index: start.slice, ..self.slice };
            start = self.catch_up(&start, End::Offset(missed.range().end), missed.index + 1)?;
        }
        self.read(skim, start, End::Offset(self.slice.range().end))
    }

    /// Where these `records` lie can only be guessed from an earlier cursor. So it begins with the
    /// middle of the guess, and works outwards as nearer cursors make it surer.
    fn in_second_file(&mut self, records: Range<u64>) -> Result<Found<'a>> {
        let (Slice { index, .. }, mut skim) = (self.slice, self.skim()?);
        let (mut near, mut is_fetched) = (index.saturating_sub(MOST_LEAD), false);
        let mut start = self.wait_for(near)?;
        source::set_read_ahead(self.file, false);
        while (near..index).contains(&start.slice) {
            let lead = index - start.slice;
            let sure = start.pace.guess(start.bookmark.file_offset(), lead);
            if !is_fetched {
                source::prefetch(self.file, sure.clone(), self.cx)?;
                is_fetched = !sure.is_empty();
            }
            if lead == 1 {
                // Otherwise later tasks would wait while this one reads its slice's two ends.
                source::request(self.file, start.pace.likely(start.bookmark.file_offset(), lead));
            }
            self.scout(&mut skim, sure)?;
            near = index - lead / 2;
            start = self.wait_for(near)?;
        }
        if start.slice < index {
            let missed = End::Records(records.start.saturating_sub(start.records));
            start = self.catch_up(&start, missed, index)?;
        }
        if !is_fetched {
            source::request(self.file, start.pace.likely(start.bookmark.file_offset(), 0));
        }
        let own = End::Records(records.end.saturating_sub(start.records));
        self.read(skim, start, own)
    }

    fn skim(&self) -> Result<Skim<'f>> {
        Skim::new(self.file, self.size, self.cx.scratch_bytes() / 3, self.check_wanted)
    }

    /// No task waits for the last, which need not skim.
    fn scout(&mut self, skim: &mut Skim, bytes: Range<u64>) -> Result<()> {
        if self.slice.is_last() {
            Ok(())
        } else {
            skim.scout(bytes, &mut || self.handover.has_come())
        }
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

    fn read(&mut self, skim: Skim, start: Start, end: End) -> Result<Found<'a>> {
        if self.slice.is_last() {
            source::set_read_ahead(self.file, true);
            // Reading to the very end verifies the last checksum, and finds reads without mates.
            let reader = Reader::at(self.file.try_clone()?, self.size, &start.bookmark)?;
            return Ok((Text::rest(reader, self.cx), start.records..u64::MAX, -start.seam()));
        }
        let (next, text) = self.advance(skim, &start, end, self.slice.index + 1)?;
        Ok((Text::Skimmed(text), start.records..next.records, next.seam() - start.seam()))
    }

    /// Does what earlier tasks should have.
    fn catch_up(&mut self, start: &Start, end: End, slice: u64) -> Result<Start> {
        source::set_read_ahead(self.file, true);
        let skim = Skim::new(self.file, self.size, 0, self.check_wanted)?;
        Ok(self.advance(skim, start, end, slice)?.0)
    }

    /// Goes from `start` to `end`, and publishes that as the start of `slice`.
    fn advance(
        &mut self,
        skim: Skim,
        start: &Start,
        end: End,
        slice: u64,
    ) -> Result<(Start, logstep_compressed::Text)> {
        let Skimmed { records, end, checksum, text, read_bytes, scouted_bytes } =
            skim.walk(&start.bookmark, end, 4)?;
        let bytes = end.file_offset().saturating_sub(start.bookmark.file_offset());
        let pace = start.pace.after(bytes, slice - start.slice);
        let next = Start { slice, records: start.records + records, bookmark: end, checksum, pace };
        self.handover.publish(&Cursor::new(slice, postcard::to_stdvec(&next)?)?);
        self.cx.count_read(read_bytes);
        self.cx.count("text_bytes_inflated_ahead", scouted_bytes);
        Ok((next, text))
    }
}
