//! Finds where a slice of a file ends, and does most of the work before its start is known.
//!
//! First the slice is *scouted*: decoded from wherever a block seems to start, in stretches. Once its
//! start is known it is *walked*. The walk decodes as any reader does, but leaps over each stretch at
//! whose very start it arrives. So a wrong guess costs only time, and all errors come from the walk.
//! Only a BGZF file's missing end is left to the [`Reader`](crate::Reader) of its last slice.

mod scout;
mod store;
mod text;

use std::{collections::BTreeMap, ops::Range, os::unix::fs::FileExt, sync::Arc};

use anyhow::{Result, ensure};
use crc32fast::Hasher;
use memchr::{memchr_iter, memrchr};

use self::scout::{Start, Stretch};
pub use self::text::Text;
use crate::{Bookmark, Format, Lender, decoder::Decoder, input::File};

/// About what a stretch takes, without its text.
const STRETCH_BYTES: usize = 128 << 10;
const MOST_STRETCHES: usize = 48;

/// A walk does not go through all of a wrong file in search of a line's end.
const LONGEST_LINE: usize = 16 << 20;

/// Where a slice ends.
#[derive(Clone, Copy, Debug)]
pub enum End {
    /// Before the first record that starts in a block at or past this file offset.
    Offset(u64),
    /// After this many records.
    Records(u64),
}

/// One slice of a file whose records have a fixed number of lines.
pub struct Skim<'a> {
    size: u64,
    decoder: Decoder,
    /// Fails if the work should stop.
    check_wanted: &'a dyn Fn() -> Result<()>,
    /// By the file offset of their first block.
    stretches: BTreeMap<u64, Stretch>,
    most_stretches: usize,
    /// The bytes in which blocks have been looked for.
    scouted: Option<Range<u64>>,
    /// Where to go on after them.
    frontier: Option<Start>,
    text: Text,
}

/// What a walk has found.
pub struct Skimmed {
    /// How many records the slice has.
    pub records: u64,
    /// Where the next slice starts.
    pub end: Bookmark,
    /// That of the text before it, since the start of its member or frame. It is 0 in a plain file.
    pub checksum: u32,
    /// The records.
    pub text: Text,
    /// How much of the text was leapt over.
    pub scouted_bytes: u64,
}

impl<'a> Skim<'a> {
    /// For a file of `size` bytes. It keeps `memory_bytes` at most, and takes 1 MB more while it
    /// scouts. Text for which there is no room is decoded again when it is read.
    pub fn new(
        file: impl FileExt + Send + Sync + 'static,
        size: u64,
        memory_bytes: usize,
        check_wanted: &'a dyn Fn() -> Result<()>,
    ) -> Result<Self> {
        let most_stretches = match memory_bytes / STRETCH_BYTES {
            ..4 => 0,
            most => most.min(4 + most / 4).min(MOST_STRETCHES),
        };
        let file: File = Arc::new(file);
        let room = memory_bytes - most_stretches * STRETCH_BYTES;
        let (text, stretches) = (Text::new(file.clone(), size, room), BTreeMap::new());
        Ok(Self {
            decoder: Decoder::new(file, size),
            size,
            check_wanted,
            stretches,
            most_stretches,
            scouted: None,
            frontier: None,
            text,
        })
    }

    /// Has it and its text ask for the memory of a zstd window, which is beyond what it keeps.
    pub fn borrowing_from(mut self, lender: Lender) -> Self {
        (self.decoder.window.lender, self.text.lender) = (Some(lender.clone()), Some(lender));
        self
    }

    /// Goes from `start`, which is that of a record, to `end`.
    pub fn walk(mut self, start: &Bookmark, end: End, record_lines: u64) -> Result<Skimmed> {
        self.decoder.restart(start.unpack()?)?;
        let mut lines = Lines { end, record_lines, count: 0, is_mid_line: false };
        let (mut checksum, mut line_bytes, mut scouted_bytes) = (Hasher::new(), 0, 0);
        let text_offset = loop {
            (self.check_wanted)()?;
            let before = self.decoder.text_offset;
            if self.leap(start.text_offset.saturating_sub(before) as usize, &mut lines)? {
                scouted_bytes += self.decoder.text_offset - before;
                line_bytes = 0;
                continue;
            }
            let (offset, decoder) = (self.decoder.input.offset(), &mut self.decoder);
            let next_stretch = self.stretches.range(offset + 1..).next().map(|(&at, _)| at);
            let slice_end = match lines.end {
                End::Offset(end) => Some(end),
                End::Records(_) => self.scouted.as_ref().map(|scouted| scouted.end),
            };
            let stop = [next_stretch, slice_end].into_iter().flatten().filter(|&at| at > offset);
            decoder.input.expected_end = stop.min().or(slice_end).unwrap_or(self.size);
            let (of_member, goes_on) = (decoder.checksum_of_member(), decoder.decode()?);
            if of_member.is_some() || decoder.block.text_offset == before {
                checksum = Hasher::new_with_initial(of_member.unwrap_or(0));
            }
            if !goes_on {
                ensure!(before >= start.text_offset, "its text ends before a bookmark");
                break before;
            }
            let skipped = start.text_offset.saturating_sub(before).min(decoder.text().len() as u64);
            let text = &decoder.text()[skipped as usize..];
            let wanted = &text[..lines.take(text, decoder.block.file_offset)];
            line_bytes =
                memrchr(b'\n', wanted).map_or(line_bytes + wanted.len(), |at| wanted.len() - at);
            ensure!(line_bytes <= LONGEST_LINE, "it has a line of over {} MiB", LONGEST_LINE >> 20);
            self.text.push_decoded(&decoder.block, before + skipped, wanted);
            let has_ended = wanted.len() < text.len();
            if decoder.format() == Format::Zstd || decoder.format() == Format::Gzip && has_ended {
                checksum.update(&decoder.text()[..skipped as usize + wanted.len()]);
            }
            if has_ended {
                break before + skipped + wanted.len() as u64;
            }
        };
        Ok(Skimmed {
            // The file's last line may lack its newline.
            records: lines.count.div_ceil(record_lines),
            end: self.decoder.bookmark(text_offset),
            checksum: checksum.finalize(),
            text: self.text,
            scouted_bytes,
        })
    }

    /// Leaps over a stretch, if one starts here and ends within the slice. Its first few bytes may be `skipped`.
    fn leap(&mut self, skipped: usize, lines: &mut Lines) -> Result<bool> {
        let offset = self.decoder.input.offset();
        let Some(stretch) = self.stretches.get_mut(&offset) else { return Ok(false) };
        let Some(first) = self.decoder.block_here() else { return Ok(false) };
        let Some((leap, legend)) = stretch.leap(&first, &mut self.text) else { return Ok(false) };
        let legible = stretch.kept.clone().filter(|_| legend.is_none()).unwrap_or_default();
        let Some(before) = self.text.stored(legible).get(..skipped) else { return Ok(false) };
        let newlines = leap.newlines - memchr_iter(b'\n', before).count() as u64;
        if !lines.take_stretch(newlines, leap.last_byte, stretch.limit) {
            return Ok(false);
        }
        match stretch.kept.clone() {
            Some(kept) => self.text.push_kept(kept.start + skipped..kept.end, legend),
            None => self.text.push_dropped(&first, first.text_offset..leap.next.text_offset),
        }
        self.stretches.remove(&offset);
        self.decoder.restart(leap.next)?;
        Ok(true)
    }
}

/// Counts a slice's lines, and says where it ends.
struct Lines {
    end: End,
    record_lines: u64,
    count: u64,
    is_mid_line: bool,
}

impl Lines {
    /// Takes text of the block at `file_offset`, and says how much of it belongs to the slice.
    fn take(&mut self, text: &[u8], file_offset: u64) -> usize {
        let Some(&last_byte) = text.last() else { return 0 };
        if matches!(self.end, End::Offset(end) if file_offset >= end) {
            let begun = self.count + u64::from(self.is_mid_line);
            self.end = End::Records(begun.div_ceil(self.record_lines));
        }
        let (left, present) = (self.left(), memchr_iter(b'\n', text).count() as u64);
        self.count += present.min(left);
        self.is_mid_line = last_byte != b'\n';
        match left.checked_sub(1) {
            None => 0,
            Some(last) if last >= present => text.len(),
            Some(last) => memchr_iter(b'\n', text).nth(last as usize).map_or(0, |at| at + 1),
        }
    }

    /// Takes the text of blocks that start before `limit`, if the slice goes on after it.
    fn take_stretch(&mut self, newlines: u64, last_byte: Option<u8>, limit: u64) -> bool {
        let fits = match self.end {
            End::Offset(end) => limit <= end,
            End::Records(_) => newlines < self.left(),
        };
        if fits {
            self.count += newlines;
            self.is_mid_line = last_byte.map_or(self.is_mid_line, |byte| byte != b'\n');
        }
        fits
    }

    fn left(&self) -> u64 {
        match self.end {
            End::Offset(_) => u64::MAX,
            End::Records(records) => records.saturating_mul(self.record_lines) - self.count,
        }
    }
}
