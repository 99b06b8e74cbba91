//! From sorted reads to containers: each field of a read is appended to its column, and each column
//! becomes a block. A container has one slice, of one contig. See `journal/cram-columns.md`.

mod codecs;
mod columns;
mod container;
mod given_tags;
mod gzip;
mod htscodecs;
mod queue;
mod rans;
#[cfg(test)]
mod tests;
mod tokeniser;

use std::hint::select_unpredictable;

use anyhow::{Context, Result};
use md5::{Digest, Md5};

use self::{
    columns::{Columns, Name, Series, tags},
    container::Slice,
    queue::Queue,
};
use crate::{Feature, IndexEntry, Mate, Position, Record, Version, flags, layout::write_itf8};

/// Encodes one container after another. The bytes of each depend on its own reads alone.
pub struct Encoder {
    columns: Columns,
    names: Vec<Name>,
    /// The letters from the start of the open container on.
    reference: Vec<u8>,
    slice: Slice,
    /// Where the last read starts in its contig.
    last_start: u64,
    read: OpenRead,
    queue: Queue,
}

/// Some that are ready, and their entries in the index.
#[derive(Default)]
pub struct Containers {
    /// They lie end to end.
    pub bytes: Vec<u8>,
    /// One for each.
    pub index: Vec<IndexEntry>,
}

/// The read that has been begun.
#[derive(Default)]
struct OpenRead {
    is_mapped: bool,
    is_copy: bool,
    tags: u8,
    features: u32,
    /// The place in the read of its last feature, from 1.
    last_feature: u32,
    /// The place in the slice's reference that faces the read's first base, by the gaps so far.
    diagonal: usize,
    edits: u32,
    /// The index of each base that is stored together with its quality.
    spelt_out: Vec<u32>,
}

/// The bits of [`Series::CramFlags`].
const HAS_QUALITIES: u8 = 1;
const STORES_MATE: u8 = 2;
const MATE_FOLLOWS: u8 = 4;
const HAS_NO_BASES: u8 = 8;

/// The place of each letter among `ACGTN`, which alone can be substituted for each other.
const SUBSTITUTES: [Option<u8>; 256] = {
    let (mut table, mut place) = ([None; 256], 0);
    while place < 5 {
        table[b"ACGTN"[place] as usize] = Some(place as u8);
        place += 1;
    }
    table
};

impl Encoder {
    /// A container should have no more. To find one read, a reader decodes all of its container. But each
    /// costs about 3 KB, which is 1% of so many reads with binned qualities.
    pub const MOST_READS: usize = 16_000;

    /// For a file of this `version`.
    pub fn new(version: Version) -> Self {
        let (columns, names, reference, slice, read) = Default::default();
        Self { columns, names, reference, slice, last_start: 0, read, queue: Queue::new(version) }
    }

    /// Begins a container whose first read lies at `start`, or one of reads that lie nowhere. `fetch`
    /// gives the reference's letters from there on, which must reach under all the reads.
    pub fn begin(&mut self, start: Option<Position>, fetch: impl FnOnce(&mut Vec<u8>)) {
        self.columns = self.queue.columns();
        self.names.clear();
        self.last_start = start.map_or(0, |start| start.offset);
        self.slice = Slice { start, end: self.last_start, ..Slice::default() };
        fetch(&mut self.reference);
    }

    /// Begins the next read. Its [features](Self::add) follow, and then its [end](Self::end_read).
    #[inline(always)]
    pub fn begin_read(&mut self, record: &Record) {
        let Self { columns, slice, read, .. } = self;
        let Record { flags, ref span, length, ref mate, .. } = *record;
        slice.records += 1;
        slice.bases += u64::from(length);
        slice.end = slice.end.max(span.end).max(span.start + 1);
        let (start, repeats) = (columns[Series::Name].len() as u32, (-mate.distance).max(0) as u32);
        self.names.push(Name { start, length: record.name.len() as u32, repeats });
        columns.text(Series::Name, record.name);
        columns.number(Series::Flags, flags.into());
        columns.number(Series::Length, length);
        columns.number(Series::Step, (span.start - self.last_start) as u32);
        columns.number(Series::ReadGroup, record.read_group);
        let mate_bits = store_mate(mate, flags, columns);
        let has_no_bases = if length == 0 { HAS_NO_BASES } else { 0 };
        columns[Series::CramFlags].push(HAS_QUALITIES | mate_bits | has_no_bases);

        self.last_start = span.start;
        (read.is_mapped, read.is_copy) = (flags & flags::UNMAPPED == 0, false);
        read.diagonal = (span.start - slice.start.map_or(0, |start| start.offset)) as usize;
        (read.tags, read.features, read.last_feature, read.edits) = (0, 0, 0, 0);
        if read.is_mapped {
            columns.number(Series::MappingQuality, record.mapping_quality.into());
        }
        if !mate.cigar.is_empty() {
            read.tags |= tags::OF_MATE;
            columns[Series::MateMappingQuality].push(mate.mapping_quality);
            columns.text_tag(Series::MateCigar, mate.cigar);
        }
        if !record.splits.is_empty() {
            read.tags |= tags::SPLITS;
            columns.text_tag(Series::Splits, record.splits);
        }
    }

    /// Says that the read that has been begun is from another file. It has these `tags`, as BAM lays them out, and no
    /// others. It may reach past its contig's end. All reads of a container must be copies, or none.
    pub fn mark_as_copy(&mut self, tags: &[u8], lacks_bases: bool) -> Result<()> {
        self.read.is_copy = true;
        let set = self.columns.given.add(tags)?;
        self.columns.number(Series::TagSet, set);
        if let Some(bits) = self.columns[Series::CramFlags].last_mut().filter(|_| lacks_bases) {
            *bits |= HAS_NO_BASES;
        }
        Ok(())
    }

    /// Adds the feature that starts at the read's base of this `index`. Indexes must not descend.
    #[inline(always)]
    pub fn add(&mut self, index: u32, feature: Feature) -> Result<()> {
        let Self { columns, reference, read, .. } = self;
        let code = match feature {
            Feature::Clip(bases) if !read.is_mapped => {
                columns[Series::Bases].extend_from_slice(bases);
                return Ok(());
            }
            Feature::Clip(bases) => {
                columns.text(Series::Clipped, bases);
                read.diagonal = read.diagonal.wrapping_sub(bases.len());
                b'S'
            }
            Feature::Insertion(bases) => {
                columns.text(Series::Inserted, bases);
                read.diagonal = read.diagonal.wrapping_sub(bases.len());
                read.edits += bases.len() as u32;
                b'I'
            }
            Feature::Deletion(length) => {
                columns.number(Series::Deleted, length);
                read.diagonal = read.diagonal.wrapping_add(length as usize);
                read.edits += length;
                b'D'
            }
            Feature::Skip(length) => {
                columns.number(Series::Skipped, length);
                read.diagonal = read.diagonal.wrapping_add(length as usize);
                b'N'
            }
            Feature::HardClip(length) => {
                columns.number(Series::HardClipped, length);
                b'H'
            }
            Feature::Padding(length) => {
                columns.number(Series::Padding, length);
                b'P'
            }
            Feature::Base(base) => {
                let under = reference.get(read.diagonal.wrapping_add(index as usize));
                let under = under.copied().or(read.is_copy.then_some(0));
                let under = under.context("a read reaches past its reference")?;
                if base == under {
                    return Ok(());
                }
                read.edits += 1;
                if let [Some(own), Some(other)] = [base, under].map(|it| SUBSTITUTES[it as usize]) {
                    columns[Series::Substitute].push(own - u8::from(own > other));
                    b'X'
                } else {
                    columns[Series::Bases].push(base);
                    columns[Series::Qualities].push(0);
                    read.spelt_out.push(index);
                    b'B'
                }
            }
        };
        columns[Series::FeatureCode].push(code);
        columns.number(Series::FeatureStep, index + 1 - read.last_feature);
        (read.features, read.last_feature) = (read.features + 1, index + 1);
        Ok(())
    }

    /// Ends the read. `append` must add a Phred score for each of its bases, as the reference runs.
    #[inline(always)]
    pub fn end_read(&mut self, append: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<()> {
        let Self { columns, read, .. } = self;
        let qualities = &mut columns[Series::Qualities];
        let first = qualities.len();
        append(qualities)?;
        for (place, &index) in (first - read.spelt_out.len()..).zip(&read.spelt_out) {
            qualities[place] = qualities[first + index as usize];
        }
        read.spelt_out.clear();

        if read.is_mapped {
            columns.number(Series::FeatureCount, read.features);
        }
        if read.is_copy {
            return Ok(());
        }
        if read.is_mapped {
            if let Ok(few) = u8::try_from(read.edits) {
                read.tags |= tags::FEW_EDITS;
                columns[Series::FewEdits].push(few);
            } else {
                read.tags |= tags::MANY_EDITS;
                columns[Series::ManyEdits].extend(read.edits.to_le_bytes());
            }
        }
        columns[Series::TagSet].push(read.tags);
        Ok(())
    }

    /// Ends the container, which must have a read. It goes to `out` once it is ready, and so do earlier ones.
    ///
    /// A few are encoded faster side by side than one by one. So up to `most_waiting` are left unfinished.
    pub fn end(&mut self, most_waiting: usize, out: &mut Containers) -> Result<()> {
        let mut slice = std::mem::take(&mut self.slice);
        if slice.start.is_some() {
            slice.md5 = Md5::digest(&self.reference[..slice.span() as usize]).into();
        }
        self.queue.push(slice, std::mem::take(&mut self.columns), &self.names)?;
        self.queue.drain_to(most_waiting, out);
        Ok(())
    }

    /// Gives `out` all containers that have ended.
    pub fn flush(&mut self, out: &mut Containers) {
        self.queue.drain_to(0, out);
    }
}

/// Gives the bits that say how a reader finds the read's mate.
#[inline(always)]
fn store_mate(mate: &Mate, flags: u16, columns: &mut Columns) -> u8 {
    if mate.is_implied && mate.distance != 0 {
        // Half of the reads come first, and no branch could foresee which.
        let (is_first, column) = (mate.distance > 0, &mut columns[Series::ReadsToMate]);
        let before = column.len();
        write_itf8(mate.distance.unsigned_abs() - 1, column);
        column.truncate(select_unpredictable(is_first, column.len(), before));
        return MATE_FOLLOWS * u8::from(is_first);
    }
    let has = |flag| u8::from(flags & flag != 0);
    columns[Series::MateFlags].push(has(flags::MATE_REVERSE) | has(flags::MATE_UNMAPPED) << 1);
    let [contig, start] = container::coordinates(mate.position);
    columns.number(Series::MateContig, contig);
    columns.number(Series::MateStart, start);
    columns.number(Series::TemplateLength, mate.template_length as u32);
    STORES_MATE
}
