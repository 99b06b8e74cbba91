//! Puts the reads of a slice together, one at a time.
//!
//! Fields may share a block, so each must be decoded in its turn, even if nobody wants it.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};

use super::{
    SliceHead,
    encoding::Streams,
    genome::{Genome, Letters},
    mates::{self, Link, Outline},
    scheme::Scheme,
};
use crate::{
    flags,
    reader::{
        CORRUPT, OPERATIONS, StoredAlignment, StoredMate, StoredRead, Take,
        allowance::Allowance,
        pair_at,
        primers::{Alignment, Clips},
        text,
    },
};

/// CRAM's own flags of a read.
const HAS_QUALITIES: i32 = 0x1;
const IS_DETACHED: i32 = 0x2;
const HAS_LATER_MATE: i32 = 0x4;
const LACKS_BASES: i32 = 0x8;

const SEVERAL_CONTIGS: i32 = -2;
const LONGEST_NAME: usize = 254;
const NO_QUALITY: u8 = 255;
/// What the other bases get, by convention, if only some have a quality.
const ASSUMED_QUALITY: u8 = 30;

pub struct Records<'a> {
    pub scheme: &'a Scheme,
    pub head: &'a SliceHead,
    pub streams: Streams<'a>,
    pub genome: &'a Genome<'a>,
    pub letters: Letters<'a>,
    pub read_groups: &'a [Box<[u8]>],
    pub clips: Clips,
}

/// The read that is being decoded.
#[derive(Default)]
struct Read<'a> {
    flags: u16,
    cram_flags: i32,
    contig: i32,
    /// From 1.
    position: i64,
    /// The offset at which its alignment ends, and the bases that are clipped before and after that.
    end: u64,
    clipped: [usize; 2],
    pair: [u64; 2],
    mapping_quality: u8,
    /// As BAM has it, and the bases of the read that it covers so far.
    cigar: Vec<[u8; 4]>,
    covered: usize,
    /// What it says of its mate, or else the place of that in the slice if it comes later.
    mate: StoredMate,
    later_mate: Option<u32>,
    /// As BAM has them, if they are wanted.
    tags: Option<Vec<u8>>,
    name: Cow<'a, [u8]>,
    read_group: Cow<'a, [u8]>,
    bases: Vec<u8>,
    qualities: Vec<u8>,
}

/// How far an alignment has come, in the read and on the contig. Both count from 0.
struct Progress {
    read: usize,
    contig: u64,
}

impl<'a> Records<'a> {
    /// Finds the mates that records leave unsaid. A mate may come later, so that takes a pass of its own.
    pub fn link(mut self, allowance: &mut Allowance) -> Result<Vec<Option<Link>>> {
        allowance.draw(self.head.records * size_of::<(Outline, Option<Link>, usize)>())?;
        let mut outlines = Vec::with_capacity(self.head.records);
        self.each(false, allowance, |_, read| {
            let &mut Read { flags, contig, position, end, later_mate: next, .. } = read;
            outlines.push(Outline { flags, contig, start: position - 1, end: end as i64, next });
            Ok(())
        })?;
        Ok(mates::link(&outlines))
    }

    /// Gives `take` each read, with its mate and its tags if there are `links`.
    pub fn decode(
        mut self,
        links: Option<&[Option<Link>]>,
        allowance: &mut Allowance,
        take: &mut Take,
    ) -> Result<()> {
        let Self { clips, genome, .. } = self;
        self.each(links.is_some(), allowance, |index, read| {
            if let Some((mate, flags)) = links.and_then(|it| it[index]) {
                (read.mate, read.flags) = (mate, read.flags | flags);
            }
            let stored = StoredRead {
                name: text(&read.name),
                read_group: text(&read.read_group),
                flags: read.flags,
                pair: read.pair,
                may_have_primer: false,
                alignment: StoredAlignment {
                    contig: read.contig,
                    start: (read.position - 1) as u32,
                    mapping_quality: read.mapping_quality,
                    cigar: read.cigar.as_flattened(),
                },
                mate: read.mate,
                tags: read.tags.as_deref().unwrap_or_default(),
                trimmed: [0; 2],
                letters: &read.bases,
                qualities: &read.qualities,
            };
            let span = (read.position - 1).max(0) as u64..read.end;
            let alignment = Alignment { contig: read.contig, span, clipped: read.clipped };
            take(clips.trim(stored, &alignment, genome)).map(drop)
        })
    }

    /// Gives `take` each read, after its index.
    fn each(
        &mut self,
        with_tags: bool,
        allowance: &mut Allowance,
        mut take: impl FnMut(usize, &mut Read) -> Result<()>,
    ) -> Result<()> {
        allowance.draw(self.head.records * size_of::<u32>())?;
        let mut first_mates: Vec<_> = (0..self.head.records as u32).collect();
        let (position, tags) = (self.head.span.start as i64, with_tags.then(Vec::new));
        let mut read = Read { position, tags, ..Read::default() };
        for index in 0..self.head.records {
            self.decode_place(&mut read, allowance)?;
            self.decode_name_and_mate(&mut read, index, &mut first_mates)?;
            self.decode_tags(&mut read, allowance)?;
            self.decode_bases(&mut read)?;
            take(index, &mut read)?;
        }
        Ok(())
    }

    /// Its flags, length, position and read group.
    fn decode_place(&mut self, read: &mut Read<'a>, allowance: &mut Allowance) -> Result<()> {
        let (fields, streams) = (&self.scheme.fields, &mut self.streams);
        read.flags = streams.size(&fields.flags)?.try_into().ok().context(CORRUPT)?;
        read.cram_flags = streams.integer(&fields.cram_flags)?;
        read.contig = match self.head.contig {
            SEVERAL_CONTIGS => streams.integer(&fields.contig)?,
            contig => contig,
        };
        let length = streams.size(&fields.length)?;
        allowance.draw(3 * length.saturating_sub(read.bases.capacity()))?;
        for (bytes, blank) in [(&mut read.bases, b'N'), (&mut read.qualities, NO_QUALITY)] {
            bytes.clear();
            bytes.reserve_exact(length);
            bytes.resize(length, blank);
        }
        let origin = if self.scheme.has_relative_positions { read.position } else { 0 };
        read.position = origin + i64::from(streams.integer(&fields.position)?);
        read.read_group = match streams.integer(&fields.read_group)? {
            -1 => Cow::default(),
            index => match &**self.read_groups.get(index as usize).context(CORRUPT)? {
                // Old writers made this group up for reads that had none.
                b"UNKNOWN" if index as usize + 1 == self.read_groups.len() => Cow::default(),
                name => name.into(),
            },
        };
        Ok(())
    }

    /// `first_mates` has, for each read, the first of those that it is known to be linked with.
    fn decode_name_and_mate(
        &mut self,
        read: &mut Read<'a>,
        index: usize,
        first_mates: &mut [u32],
    ) -> Result<()> {
        let (fields, streams) = (&self.scheme.fields, &mut self.streams);
        read.name =
            if self.scheme.has_names { streams.bytes(&fields.name)? } else { Cow::default() };
        let first_mate = first_mates[index];
        let mut is_paired = first_mate as usize != index;
        read.pair = [self.head.offset, first_mate.into()];
        (read.mate, read.later_mate) = (StoredMate { contig: -1, ..StoredMate::default() }, None);
        if read.cram_flags & IS_DETACHED != 0 {
            let mate_flags = streams.integer(&fields.mate_flags)?;
            let flag = |bit, flag| if mate_flags & bit == 0 { 0 } else { flag };
            read.flags |=
                flag(1, flags::PAIRED | flags::MATE_REVERSE) | flag(2, flags::MATE_UNMAPPED);
            if !self.scheme.has_names {
                read.name = streams.bytes(&fields.name)?;
            }
            let mate_contig = streams.integer(&fields.mate_contig)?;
            let mate = (mate_contig, streams.integer(&fields.mate_position)? as u32);
            let template_length = streams.integer(&fields.template_length)?;
            read.mate =
                StoredMate { contig: mate.0, start: mate.1.wrapping_sub(1), template_length };
            read.pair = pair_at([(read.contig, read.position as u32), mate]);
        } else if read.cram_flags & HAS_LATER_MATE != 0 {
            let mate = index + 1 + streams.size(&fields.mate_distance)?;
            *first_mates.get_mut(mate).context(CORRUPT)? = first_mate;
            (is_paired, read.later_mate) = (true, Some(mate as u32));
        }
        if is_paired {
            read.flags |= flags::PAIRED;
        }
        if read.name.is_empty() {
            let name = format!("{}{}:{first_mate}", crate::MADE_UP_NAME, self.head.offset);
            read.name = name.into_bytes().into();
        }
        ensure!(read.name.len() <= LONGEST_NAME, CORRUPT);
        Ok(())
    }

    fn decode_tags(&mut self, read: &mut Read<'a>, allowance: &mut Allowance) -> Result<()> {
        let set = self.streams.size(&self.scheme.fields.tag_set)?;
        read.tags.iter_mut().for_each(Vec::clear);
        for (tag, place) in self.scheme.tag_sets.get(set).context(CORRUPT)? {
            let value = self.streams.bytes(&self.scheme.tags[place.context(CORRUPT)?])?;
            // A read group that the header does not list is an ordinary tag.
            if tag == b"RGZ" {
                read.read_group = value;
            } else if let Some(tags) = &mut read.tags {
                let (value, end): (_, &[u8]) = match tag[2] {
                    b'Z' | b'H' => (text(&value), &[0]),
                    _ => (&value, &[]),
                };
                let bytes = tags.len() + tag.len() + value.len() + end.len();
                if bytes > tags.capacity() {
                    allowance.draw(2 * bytes - tags.capacity())?;
                    tags.reserve_exact(2 * bytes - tags.len());
                }
                [tag, value, end].iter().for_each(|it| tags.extend_from_slice(it));
            }
        }
        Ok(())
    }

    fn decode_bases(&mut self, read: &mut Read) -> Result<()> {
        let (fields, is_mapped) = (&self.scheme.fields, read.flags & flags::UNMAPPED == 0);
        (read.clipped, read.covered) = ([0; 2], 0);
        read.cigar.clear();
        if is_mapped {
            self.decode_alignment(read)?;
            read.mapping_quality = self.streams.integer(&fields.mapping_quality)? as u8;
        } else {
            self.streams.fill(&fields.base, &mut read.bases)?;
        }
        if read.cram_flags & HAS_QUALITIES != 0 {
            self.streams.fill(&fields.quality, &mut read.qualities)?;
        }
        if self.scheme.has_qualities_as_sequenced && read.flags & flags::REVERSE != 0 {
            read.qualities.reverse();
        }
        if is_mapped && read.cram_flags & LACKS_BASES != 0 {
            read.bases.clear();
            read.qualities.clear();
        }
        Ok(())
    }

    /// A mapped read is the reference, but for its *features*.
    fn decode_alignment(&mut self, read: &mut Read) -> Result<()> {
        let fields = &self.scheme.fields;
        let start = u64::try_from(read.position - 1).ok().context(CORRUPT)?;
        let (mut done, mut place) = (Progress { read: 0, contig: start }, 0);
        let features = self.streams.size(&fields.features)?;
        // Few share a base, and they may take no room in the file.
        ensure!(features <= 8 * read.bases.len() + (1 << 10), CORRUPT);
        for _ in 0..features {
            let kind = self.streams.byte(&fields.feature_kind)?;
            place += self.streams.size(&fields.feature_distance)?;
            let offset = place.checked_sub(1).context(CORRUPT)?;
            self.match_up_to(offset, read, &mut done)?;
            self.decode_feature(kind, offset, read, &mut done)?;
        }
        self.match_up_to(read.bases.len(), read, &mut done)?;
        read.note_matches(done.read);
        read.end = done.contig;
        Ok(())
    }

    fn decode_feature(
        &mut self,
        kind: u8,
        offset: usize,
        read: &mut Read,
        done: &mut Progress,
    ) -> Result<()> {
        let (fields, streams) = (&self.scheme.fields, &mut self.streams);
        let mut put = |read: &mut Read, bases: &[u8], is_aligned: bool| {
            if !is_aligned {
                read.note_gap(done.read, if kind == b'S' { b'S' } else { b'I' }, bases.len());
                read.covered += bases.len();
            }
            done.read += bases.len();
            done.contig += if is_aligned { bases.len() as u64 } else { 0 };
            read.put_bases(offset, bases)
        };
        match kind {
            b'S' => {
                let clip = streams.bytes(&fields.soft_clip)?;
                read.clipped[usize::from(offset > read.clipped[0])] += clip.len();
                put(read, &clip, false)?
            }
            b'I' => put(read, &streams.bytes(&fields.insertion)?, false)?,
            b'i' => put(read, &[streams.byte(&fields.base)?], false)?,
            b'b' => put(read, &streams.bytes(&fields.bases)?, true)?,
            b'B' => {
                put(read, &[streams.byte(&fields.base)?], true)?;
                read.put_qualities(offset, &[streams.byte(&fields.quality)?])?;
            }
            b'X' => {
                let code = streams.byte(&fields.substitution)?;
                self.match_up_to(done.read + 1, read, done)?;
                let letter = read.bases.get(offset).copied().unwrap_or(b'N');
                read.put_bases(offset, &[self.scheme.substitute(letter, code).context(CORRUPT)?])?;
            }
            b'Q' => read.put_qualities(offset, &[streams.byte(&fields.quality)?])?,
            b'q' => read.put_qualities(offset, &streams.bytes(&fields.qualities)?)?,
            b'D' | b'N' => {
                let length =
                    streams.size(if kind == b'D' { &fields.deletion } else { &fields.skip })?;
                read.note_gap(done.read, kind, length);
                done.contig += length as u64;
            }
            b'H' => read.note_gap(done.read, kind, streams.size(&fields.hard_clip)?),
            b'P' => read.note_gap(done.read, kind, streams.size(&fields.padding)?),
            _ => bail!(CORRUPT),
        }
        Ok(())
    }

    /// Takes the bases from the reference, up to the offset `end` of the read.
    fn match_up_to(&self, end: usize, read: &mut Read, done: &mut Progress) -> Result<()> {
        if end <= done.read {
            return Ok(());
        }
        if read.cram_flags & LACKS_BASES == 0 {
            let bases = read.bases.get_mut(done.read..end).context(CORRUPT)?;
            self.genome.fetch(self.letters, read.contig, done.contig, bases)?;
        }
        *done = Progress { read: end, contig: done.contig + (end - done.read) as u64 };
        Ok(())
    }
}

impl Read<'_> {
    /// Adds to its CIGAR the matches up to the offset `end`.
    fn note_matches(&mut self, end: usize) {
        if let Some(length @ 1..) = end.checked_sub(self.covered) {
            self.cigar.push(((length as u32) << 4).to_le_bytes());
            self.covered = end;
        }
    }

    /// The same, and then an operation with this `letter`.
    fn note_gap(&mut self, offset: usize, letter: u8, length: usize) {
        self.note_matches(offset);
        let code = OPERATIONS.iter().take_while(|&&it| it != letter).count();
        self.cigar.push(((length.min((1 << 28) - 1) << 4 | code) as u32).to_le_bytes());
    }

    fn put_bases(&mut self, offset: usize, bases: &[u8]) -> Result<()> {
        if self.cram_flags & LACKS_BASES == 0 {
            let room = self.bases.get_mut(offset..offset + bases.len()).context(CORRUPT)?;
            room.copy_from_slice(bases);
        }
        Ok(())
    }

    fn put_qualities(&mut self, offset: usize, qualities: &[u8]) -> Result<()> {
        if self.cram_flags & (LACKS_BASES | HAS_QUALITIES) == 0 {
            if self.qualities.first() == Some(&NO_QUALITY) {
                self.qualities.fill(ASSUMED_QUALITY);
            }
            let room = self.qualities.get_mut(offset..offset + qualities.len()).context(CORRUPT)?;
            room.copy_from_slice(qualities);
        }
        Ok(())
    }
}
