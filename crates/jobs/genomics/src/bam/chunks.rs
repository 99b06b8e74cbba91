//! Cuts a slice's records into chunks, each of which is sorted by itself.

use anyhow::{Context, Result, ensure};
use logstep_cram::{Bookmark, Reader, StoredRead, flags};

use super::{
    Header, Task, kept::Misfits, read_groups::ReadGroups, sorter::Sorted, templates::Entry,
};
use crate::{
    cram::{Copier, Whereabouts},
    slice::Slice,
};

/// A chunk ends once its sorted reads take this much, or with the CRAM container that has the last of those. What
/// does not fit in memory goes through storage, at 13 times a CRAM file's size. This cannot follow the memory,
/// since the bytes of the output's CRAM depend on it.
pub const CHUNK_BYTES: usize = 8 << 20;

/// Fewer soft clips than this may be a third of a slice's reads without being primers.
const FEW_CLIPS: u64 = 100;

/// Some of a slice's records.
#[derive(Default)]
pub struct Chunk {
    /// The [`Entry`] of each primary one.
    pub reads: Sorted,
    /// What a [`Copier`] has made of them all, if there is one.
    pub copies: Sorted,
}

/// Reads one slice.
pub struct Chunks<'a> {
    task: &'a Task<'a>,
    header: &'a Header<'a>,
    slice: Slice,
    /// Where the next chunk starts.
    pub place: Bookmark,
    has_ended: bool,
    is_aligned_by_logstep: bool,
    groups: ReadGroups,
    copier: Option<Copier<'a>>,
    misfits: Misfits,
    /// The primary records so far, and those of them that may start with a primer.
    reads: u64,
    in_doubt: u64,
}

impl<'a> Chunks<'a> {
    /// Those of the records from `start` to the end of `slice`.
    pub fn new(
        (task, header): (&'a Task, &'a Header),
        reader: &Reader,
        start: Bookmark,
        slice: Slice,
    ) -> Self {
        Self {
            task,
            header,
            slice,
            place: start,
            has_ended: false,
            is_aligned_by_logstep: reader.history().is_aligned_by_logstep,
            groups: ReadGroups::new(reader, &header.sample, task.lane),
            copier: task.copier(),
            misfits: Misfits::default(),
            reads: 0,
            in_doubt: 0,
        }
    }

    /// Reads the next, into the memory of a `spare` one. There is at least one.
    pub fn next(&mut self, reader: &mut Reader, spare: Chunk) -> Result<Option<Chunk>> {
        if self.has_ended {
            return Ok(None);
        }
        let mut reads = self.task.sorter(4).in_memory_of(spare.reads);
        let mut copies = self.task.sorter(2).in_memory_of(spare.copies);
        let (mut entry, mut bytes) = (Vec::new(), 0);
        self.place = reader.read(self.place, self.slice.range().end, |read| {
            ensure!(!self.task.cx.is_cancelled(), "the task was cancelled");
            if self.encode_copy(&read, &mut entry)? {
                copies.push(&entry)?;
            }
            if read.flags & (flags::SECONDARY | flags::SUPPLEMENTARY) == 0 {
                self.encode_read(read, &mut entry)?;
                reads.push(&entry)?;
                bytes += entry.len();
            }
            Ok(bytes < CHUNK_BYTES)
        })?;
        self.has_ended = bytes < CHUNK_BYTES;
        Ok(Some(Chunk { reads: reads.finish()?, copies: copies.finish()? }))
    }

    /// Reads as many as can be held in about `room` bytes.
    pub fn read_ahead(&mut self, reader: &mut Reader, room: usize) -> Result<Vec<Chunk>> {
        let (mut held, mut bytes) = (Vec::new(), 0);
        while bytes + 2 * CHUNK_BYTES <= room
            && let Some(chunk) = self.next(reader, Chunk::default())?
        {
            bytes += chunk.reads.held_bytes() + chunk.copies.held_bytes();
            held.push(chunk);
        }
        Ok(held)
    }

    /// Judges the slice as a whole, and gives its read groups.
    pub fn finish(self) -> Result<ReadGroups> {
        ensure!(
            self.in_doubt < FEW_CLIPS || 3 * self.in_doubt < self.reads,
            "many of its reads start with a soft clip, and only the reference of their alignments \
             can tell whether those are primers. Name that as --input-reference"
        );
        self.header.contigs.iter().try_for_each(|it| it.check_fit(&self.misfits))?;
        Ok(self.groups)
    }

    /// Replaces `entry` with a record's copy, and says so, if records are copied.
    #[inline]
    fn encode_copy(&mut self, read: &StoredRead, entry: &mut Vec<u8>) -> Result<bool> {
        let (Some(copier), Some(contigs)) = (&mut self.copier, &self.header.contigs) else {
            return Ok(false);
        };
        self.header.sample.check(read.read_group)?;
        let extra_group = self.groups.origin_of(read.read_group).extra_group;
        let at = Whereabouts { contigs: contigs.of_record(read)?, extra_group };
        copier.encode(&read.whole(), at, entry).with_context(|| {
            format!("--cram cannot keep the record of `{}`", read.name.escape_ascii())
        })?;
        Ok(true)
    }

    /// Replaces `entry` with that of a primary record.
    #[inline]
    fn encode_read(&mut self, mut read: StoredRead, entry: &mut Vec<u8>) -> Result<()> {
        let Header { sample, contigs } = self.header;
        self.reads += 1;
        self.in_doubt += u64::from(read.may_have_primer);
        sample.check(read.read_group)?;
        let origin = self.groups.origin_of(read.read_group);
        let verdict = contigs.as_ref().map(|it| it.verdict_on(&mut read, &mut self.misfits));
        let serial = (self.slice.index << 32) + self.reads;
        Entry::encode(
            (read, verdict.transpose()?),
            origin,
            serial,
            self.is_aligned_by_logstep,
            entry,
        )
    }
}
