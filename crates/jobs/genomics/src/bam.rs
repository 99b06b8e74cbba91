//! A lane that is a BAM or CRAM file: its reads, in any order, paired again in bounded memory.
//!
//! The file is cut into slices, like a large FASTQ file. Each slice's task sorts its reads by name, a *chunk*
//! at a time, and aligns the pairs that a chunk holds whole: in a file sorted by name or by position, nearly all.
//! It pairs the rest at its end. The *strays*, whose mates are in other slices, go to a scratch file, divided by a hash of the
//! name. A few more tasks each pair one share of all slices' strays. A read whose mate is nowhere is
//! aligned alone. Each pair also sends a short [mark](marks), which shows if it comes twice.

mod blocks;
mod chunks;
mod kept;
pub mod marks;
mod read_groups;
mod reference;
mod samples;
mod sorter;
mod strays;
mod templates;

use std::{ops::Range, path::Path};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, Cursor, Emit, Handover, InputFile, Receipt, SequenceId};
use logstep_cram::{Bookmark, Limits, Reader, StoredContig};
use xxhash_rust::xxh3::xxh3_128;

use self::{
    chunks::{Chunk, Chunks},
    kept::Contigs,
    read_groups::ReadGroups,
    samples::OneSample,
    sorter::{Sorted, Sorter},
    strays::StrayFiles,
    templates::{Kind, Rest, Templates},
};
pub use self::{
    kept::Kept,
    read_groups::{check_libraries, number as number_read_groups},
    reference::{INPUT_REFERENCE, InputReference, Reference, version_of_input_reference},
};
use crate::{
    cram, digests,
    fastq::{Batch, Reads, source},
    sheet::Lane,
    slice::{Slice, stray_tasks},
};

/// What each thread's decoder may hold unless the memory is tiny: a CRAM slice of the usual size.
const USUAL_DECODER_BYTES: usize = 8 << 20;
/// What one decoder at a time may hold, beyond a large pair's quarter of the memory.
const LARGE_DECODER_BYTES: usize = 32 << 20;

/// Aligns some reads, which may be paired.
type Align<'f> = dyn FnMut(&mut dyn Reads, bool, &mut dyn Emit) -> Result<()> + 'f;

type TakeChunk<'f> = dyn FnMut(&Chunk) -> Result<()> + 'f;

/// One task of a BAM or CRAM lane.
pub struct Task<'a> {
    /// The folder that the file's path starts from.
    pub folder: &'a Path,
    /// It has one file.
    pub lane: &'a Lane,
    /// An index past the last slice stands for a share of the strays.
    pub slice: Slice,
    pub reference: Reference<'a>,
    /// Whether the reads may be amplicons, whose primers may have been clipped.
    pub keeps_duplicates: bool,
    /// Whether the reads come with the file's alignments.
    pub keeps_alignments: bool,
    /// The stretches on which none of those may lie.
    pub forbidden: &'a [Range<u64>],
    /// There is one under `--cram`.
    pub emitter: Option<cram::Emitter<'a>>,
    pub cx: &'a Context,
}

/// What a task has learned from its slice for the header of its sample's CRAM file.
struct Learned {
    groups: ReadGroups,
    /// The `@PG` lines, if records are copied and the slice is the first.
    programs: Vec<Box<[u8]>>,
}

/// What a file's header says of all its reads.
struct Header<'a> {
    sample: OneSample,
    /// There are none unless its alignments are kept.
    contigs: Option<Contigs<'a>>,
}

/// The tasks' two sequences.
#[derive(Clone, Copy, serde::Serialize)]
enum Sequence {
    /// A cursor holds the bookmark at which its slice starts.
    Starts,
    /// A cursor is empty, and says that the strays of the slice before have been written.
    Strays,
}

impl Task<'_> {
    /// Gives `align` the task's pairs, and then its single reads if there are any. One that pairs strays has no receipt.
    pub fn run(&self, align: &mut Align, out: &mut dyn Emit) -> Result<Option<Receipt>> {
        if self.slice.index == 0 {
            self.sender().introduce(out)?;
        }
        let (strays, receipt) = match self.slice.index.checked_sub(self.slice.count) {
            None => self.align_slice(self.slice, align, out)?,
            Some(share) => (Some(self.sort_strays(share)?), None),
        };
        if let Some(strays) = strays {
            self.align_sorted(&strays, Kind::Stray, None, align, out)?;
        }
        Ok(receipt)
    }

    /// Aligns the pairs among some reads, and then any of the `lone` kind. For a chunk, it sends the marks and keeps the `strays`.
    fn align_sorted(
        &self,
        sorted: &Sorted,
        lone: Kind,
        strays: Option<&mut Sorter>,
        align: &mut Align,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let path = self.folder.join(&self.lane.files[0].0);
        let mut marks = self.sorter(1);
        let rest = strays.map(|strays| Rest { strays, marks: &mut marks });
        let mut pairs = Templates::new(sorted, Kind::Pair, rest, &path)?;
        align(&mut pairs, true, out)?;
        if pairs.has_seen(lone) {
            align(&mut Templates::new(sorted, lone, None, &path)?, false, out)?;
        }
        self.sender().send(&marks.finish()?, out)
    }

    /// Aligns a slice's reads, and writes its strays. A lane's only slice gives them instead.
    fn align_slice(
        &self,
        slice: Slice,
        align: &mut Align,
        out: &mut dyn Emit,
    ) -> Result<(Option<Sorted>, Option<Receipt>)> {
        let join = |sequence| anyhow::Ok(self.cx.handover(self.id(sequence)?, slice.index));
        let mut handovers = match slice.count {
            1 => None,
            _ => Some((join(Sequence::Starts)?, join(Sequence::Strays)?)),
        };
        let (path, stamp) = &self.lane.files[0];
        let file = InputFile::open_even_if_touched(self.folder, path, *stamp, self.cx)?;
        let (mut rest, mut is_aligning) = (self.sorter(1).packing(), false);
        let starts = handovers.as_mut().map(|(starts, _)| &mut **starts);
        let learned = self.read_slice(&file, slice, starts, &mut |chunk| {
            let aligned =
                self.align_sorted(&chunk.reads, Kind::Single, Some(&mut rest), align, out);
            let sent = aligned.and_then(|()| self.send_copies(&chunk.copies, out));
            sent.inspect_err(|_| is_aligning = true)
        });
        file.check()?;
        let Learned { groups, programs } =
            if is_aligning { learned } else { learned.context(source::unreadable(file.path())) }?;
        let receipt = Some(file.receipt_of(slice.range())?);
        file.close()?;
        if let Some(emitter) = &self.emitter {
            emitter.describe(&groups.into_described(slice.index), out)?;
            emitter.name_programs(&programs, out)?;
        }

        let rest = rest.finish()?;
        let Some((_, written)) = &mut handovers else { return Ok((Some(rest), receipt)) };
        align(&mut Templates::new(&rest, Kind::Pair, None, file.path())?, true, out)?;
        let strays = Templates::new(&rest, Kind::Stray, None, file.path())?;
        self.stray_files()?.write(slice.index, strays)?;
        written.publish(&Cursor::new(slice.index + 1, Vec::new())?);
        Ok((None, receipt))
    }

    fn send_copies(&self, copies: &Sorted, out: &mut dyn Emit) -> Result<()> {
        let Some(copier) = self.copier() else { return Ok(()) };
        let (mut copies, mut entry) = (copies.merge()?, Vec::new());
        while copies.next(&mut entry)? {
            copier.emit(&entry, out)?;
        }
        Ok(())
    }

    fn copier(&self) -> Option<cram::Copier<'_>> {
        self.emitter.as_ref()?.copier()
    }

    /// Gives `take` each chunk of a slice.
    fn read_slice(
        &self,
        file: &InputFile,
        slice: Slice,
        starts: Option<&mut (dyn Handover + 'static)>,
        take: &mut TakeChunk,
    ) -> Result<Learned> {
        // The scratch space is an eighth of the thread's share of the memory.
        let scratch_bytes = self.cx.scratch_bytes();
        let limits = Limits {
            usual_bytes: USUAL_DECODER_BYTES.clamp(scratch_bytes, 8 * scratch_bytes),
            most_bytes: self.cx.max_pair_bytes() + LARGE_DECODER_BYTES,
            take_turn: &|| Box::new(self.cx.hold_large_pair()),
        };
        let bytes = slice.range().start..slice.range().end.min(file.bytes());
        match slice.count {
            1 => file.expect(bytes.clone()),
            _ => file.read_part_keeping(source::room_for(slice.bytes, self.cx)),
        }
        let mut contigs =
            self.keeps_alignments.then(|| Contigs::new(self.reference.own(), self.forbidden));
        let mut list = contigs.as_mut().map(|all| |contig: &StoredContig| all.add(contig));
        let list = list.as_mut().map(|it| it as _);
        let mut reader =
            Reader::open_and_list(file.clone(), file.bytes(), &self.reference, limits, list)?;
        contigs.iter().try_for_each(Contigs::check_is_aligned)?;
        if self.keeps_duplicates {
            reader.expect_amplicons();
        }
        let mut programs = Vec::new();
        if self.copier().is_some() {
            reader.give_whole_records();
            programs.extend(reader.programs().iter().filter(|_| slice.index == 0).cloned());
        }
        let header = &Header { sample: OneSample::of(&mut reader)?, contigs };
        let (held, mut chunks) = match starts {
            None => (Vec::new(), Chunks::new((self, header), &reader, reader.first(), slice)),
            Some(starts) => {
                file.fetch(bytes.clone())?;
                file.expect(bytes);
                self.begin_at_cursor(starts, &mut reader, header, slice)?
            }
        };
        held.into_iter().try_for_each(|chunk| take(&chunk))?;
        let mut spare = Chunk::default();
        while let Some(chunk) = chunks.next(&mut reader, spare)? {
            take(&chunk)?;
            spare = chunk;
        }
        Ok(Learned { groups: chunks.finish()?, programs })
    }

    /// Finds where one of several slices starts, and publishes where the next does. Gives the chunks that it has
    /// read meanwhile, and the rest.
    fn begin_at_cursor<'c>(
        &'c self,
        starts: &mut dyn Handover,
        reader: &mut Reader,
        header: &'c Header,
        slice: Slice,
    ) -> Result<(Vec<Chunk>, Chunks<'c>)> {
        // A skim of a BAM file inflates all of it, while later tasks wait. A right guess spares that.
        // Nothing may be aligned on a guess, so whatever cannot be held is skimmed, and inflated again later.
        let guess = reader.guess(slice.range().start);
        let guessed = guess.and_then(|guess| {
            let mut chunks = Chunks::new((self, header), reader, guess, slice);
            let held = chunks.read_ahead(reader, self.cx.scratch_bytes() / 2).ok()?;
            let end = reader.skim(chunks.place, slice.range().end).ok()?;
            Some((held, chunks, end))
        });
        let start = find_start(reader, slice, starts, self.cx)?;
        let (held, chunks, end) = match guessed.filter(|_| guess == Some(start)) {
            Some(guessed) => guessed,
            None => {
                let chunks = Chunks::new((self, header), reader, start, slice);
                (Vec::new(), chunks, reader.skim(start, slice.range().end)?)
            }
        };
        publish_end(slice, end, starts).map(|()| (held, chunks))
    }

    /// Sorts one share of the strays of all slices.
    fn sort_strays(&self, share: u64) -> Result<Sorted> {
        let (files, mut sorter) = (self.stray_files()?, self.sorter(2).packing());
        for index in 0..self.slice.count {
            ensure!(!self.cx.is_cancelled(), "the task was cancelled");
            let mut progress = 0;
            let mut copy = || files.copy(index, share, &mut progress, &mut sorter);
            if copy()?.is_ok() {
                continue;
            }
            // The slice's task may still be at work. If not, its file has been lost.
            self.cx.handover(self.id(Sequence::Strays)?, index + 1).wait(self.cx)?;
            files.refresh();
            if copy()?.is_err() {
                self.align_slice(
                    Slice { index, ..self.slice },
                    &mut |reads, _, _| skip(reads),
                    &mut Discard,
                )?;
                copy()??;
            }
        }
        sorter.finish()
    }

    /// One that has so many `eighths` of the scratch space. A task may have five at once.
    fn sorter(&self, eighths: usize) -> Sorter {
        Sorter::new(self.cx.scratch_bytes() / 8 * eighths, self.cx.scratch_dir())
    }

    fn sender(&self) -> marks::Sender<'_> {
        marks::Sender::new(self.lane, self.slice.count)
    }

    fn stray_files(&self) -> Result<StrayFiles> {
        let shares = stray_tasks(self.slice.count);
        Ok(StrayFiles::new(self.cx.scratch_dir(), self.id(Sequence::Strays)?, shares))
    }

    fn id(&self, sequence: Sequence) -> Result<SequenceId> {
        let identity = (
            digests::EVIDENCE,
            sequence,
            &self.lane.files[0],
            self.lane.numbering,
            self.slice.bytes,
            self.keeps_duplicates,
            self.keeps_alignments,
        );
        Ok(SequenceId(xxh3_128(&postcard::to_stdvec(&identity)?)))
    }
}

/// Takes the pairs of a slice whose own task has emitted them.
struct Discard;

impl Emit for Discard {
    fn emit_ordered(&mut self, _: &[u8], _: u64, _: &[u8]) -> Result<()> {
        Ok(())
    }
}

fn skip(reads: &mut dyn Reads) -> Result<()> {
    let mut batch = Batch::default();
    while reads.fill(&mut batch).map(|()| !batch.is_empty())? {}
    Ok(())
}

/// Finds where a slice starts. It skims any earlier ones whose tasks are gone.
fn find_start(
    reader: &mut Reader,
    slice: Slice,
    starts: &mut dyn Handover,
    cx: &Context,
) -> Result<Bookmark> {
    let Cursor { position, state } = starts.wait(cx)?;
    let mut next =
        if position == 0 { reader.first() } else { Bookmark(postcard::from_bytes(&state)?) };
    for missed in (position..slice.index).map(|index| Slice { index, ..slice }) {
        ensure!(!cx.is_cancelled(), "the task was cancelled");
        next = reader.skim(next, missed.range().end)?;
        publish_end(missed, next, starts)?;
    }
    Ok(next)
}

fn publish_end(slice: Slice, end: Bookmark, starts: &mut dyn Handover) -> Result<()> {
    starts.publish(&Cursor::new(slice.index + 1, postcard::to_stdvec(&end.0)?)?);
    Ok(())
}
