//! Under `--keep-alignments`, each record of an input is copied to the file as it came.
//!
//! A copy travels alone, apart from the caller's values. So what the caller leaves out or judges anew, from
//! the parts of a spliced read to secondary records, has no bearing on the file. See `journal/kept-alignments.md`.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use logstep_align::Genome;
use logstep_api::Emit;
use logstep_cram::{Encoder, Mate, Position, Record, StoredRead, Tag, flags};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    bin::Bin,
    emitter::Row,
    value::{
        self, DAMAGED, IS_COPY,
        features::{self, Lister},
        name::{self, Name},
        qualities::Code,
    },
};
use crate::{fastq::LONGEST_READ, grid::Regions, read::Rank};

/// A container's letters are held at once, and reach under its longest record. No known intron has a quarter of this.
const LONGEST_SPAN: u64 = 8 << 20;
const MOST_TAG_BYTES: usize = 512 << 10;

/// The code of qualities is fitted to one read in so many, each time that those have so many letters.
const SAMPLING: usize = 61;
const SAMPLE_LETTERS: usize = 2 << 10;

/// The bit of an entry's key that says that it has no position.
const IS_UNPLACED: u64 = 1 << 63;

/// BAM's score for each base of a read without qualities.
const NO_QUALITY: u8 = 255;

/// Makes the values of one task's copies.
pub struct Copier<'a> {
    genome: &'a Genome,
    sample: u32,
    row: Row,
    regions: Regions,
    lister: Lister<'a>,
    code: Code,
    count: usize,
    sampled: Vec<u8>,
    bases: Vec<u8>,
    qualities: Vec<u8>,
    tags: Vec<u8>,
    name: name::Buffer,
}

/// What the reference and the sheet make of a record's numbers.
pub struct Whereabouts {
    /// Its contig's number, and that of its mate's.
    pub contigs: [Option<usize>; 2],
    pub extra_group: u32,
}

/// A record, less its start.
pub struct Copied<'a> {
    pub head: Head,
    name: Name<'a>,
    tags: &'a [u8],
    /// Its [`features`], and then its qualities.
    body: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Head {
    flags: u16,
    /// The positions of its contig that it covers.
    pub span: u32,
    /// The bases that it has, or else that its CIGAR has.
    pub length: u32,
    lacks_bases: bool,
    mapping_quality: u8,
    read_group: u32,
    /// The number of its mate's contig, and the offset there.
    mate: Option<(u32, u32)>,
    template_length: i32,
    tag_bytes: usize,
    code: [u8; 4],
}

impl<'a> Copier<'a> {
    pub fn new(genome: &'a Genome, sample: u32, row: Row, regions: Regions) -> Self {
        let (code, count, sampled, bases, qualities, tags, name) = Default::default();
        let lister = Lister::new(genome);
        Self {
            genome,
            sample,
            row,
            regions,
            lister,
            code,
            count,
            sampled,
            bases,
            qualities,
            tags,
            name,
        }
    }

    /// Replaces `entry` with what [`emit`](Self::emit) takes. The CIGAR of a mapped `read` must fit its bases.
    pub fn encode(
        &mut self,
        read: &StoredRead,
        at: Whereabouts,
        entry: &mut Vec<u8>,
    ) -> Result<()> {
        let (alignment, mate) = (read.alignment, read.mate);
        let total = |letters: &[u8]| {
            let chosen = alignment.operations().filter(|it| letters.contains(&it.1));
            chosen.map(|it| u64::from(it.0)).sum::<u64>()
        };
        let contig = at.contigs[0].map(|it| self.genome.contig(it).span);
        let place = contig.map(|it| it.start + u64::from(alignment.start)..it.end);
        ensure!(place.as_ref().is_none_or(|it| !it.is_empty()), "it starts past its contig's end");
        let aligned = place.as_ref().filter(|_| read.is_mapped());
        let (span, length) = match aligned {
            Some(room) => (total(b"MDN=X").min(room.end - room.start), total(b"MIS=X")),
            None => (0, read.bases() as u64),
        };
        ensure!(span <= LONGEST_SPAN, "it covers {span} bases, and the limit is {LONGEST_SPAN}");
        ensure!(
            length <= LONGEST_READ as u64,
            "it has {length} bases, and the limit is {LONGEST_READ}"
        );
        self.take_calls(read, length as usize)?;
        self.take_tags(read.tags)?;

        let head = Head {
            flags: read.flags | if aligned.is_some() { 0 } else { flags::UNMAPPED },
            span: span as u32,
            length: length as u32,
            lacks_bases: read.bases() == 0,
            mapping_quality: alignment.mapping_quality,
            read_group: self.row.place_of(at.extra_group),
            mate: at.contigs[1].map(|contig| (contig as u32, mate.start)),
            template_length: mate.template_length,
            tag_bytes: self.tags.len(),
            code: self.code.0,
        };
        let hash = xxh3_64(read.name);
        let key = match &place {
            Some(place) => place.start << Rank::BITS | hash >> (u64::BITS - Rank::BITS),
            None => IS_UNPLACED | hash,
        };
        entry.clear();
        entry.extend(key.to_be_bytes());
        entry.push(IS_COPY);
        let name = if read.name.is_empty() { b"*" } else { read.name };
        entry.extend_from_slice(Name::pack(name, &mut self.name).0);
        postcard::to_io(&head, &mut *entry)?;
        entry.extend_from_slice(&self.tags);
        match aligned {
            Some(room) => {
                let (bases, operations) = (&self.bases, alignment.operations());
                self.lister.write_stored(
                    (bases, head.lacks_bases),
                    operations,
                    room.clone(),
                    entry,
                );
            }
            None => self.lister.write(&self.bases, None, None, entry),
        }
        self.code.write(&self.qualities, entry);
        value::join(entry, &[]);
        Ok(())
    }

    /// Sends the copy of an `entry` to its bin.
    pub fn emit(&self, entry: &[u8], out: &mut dyn Emit) -> Result<()> {
        let (&key, value) = entry.split_first_chunk().context(DAMAGED)?;
        let key = u64::from_be_bytes(key);
        if key & IS_UNPLACED != 0 {
            return out.emit_ordered(&Bin::unmapped(key).key(self.sample), key, value);
        }
        let (start, rank) = (key >> Rank::BITS, Rank(key as u16 & Rank::BEST.0));
        let region = self.regions.of(start);
        let order = self.regions.order(region, start, rank);
        out.emit_ordered(&Bin::Region(region).key(self.sample), order, value)
    }

    /// Takes the letters of a `read`'s bases and qualities, or makes up so many that mean that it has none.
    fn take_calls(&mut self, read: &StoredRead, length: usize) -> Result<()> {
        let Self { code, count, sampled, bases, qualities, .. } = self;
        bases.clear();
        bases.extend(read.letters().iter().map(u8::to_ascii_uppercase));
        bases.resize(length, b'N');
        let letter = |score: &u8| score.wrapping_add(b'!');
        qualities.clear();
        qualities.extend(read.qualities().iter().map(letter));
        qualities.resize(length, letter(&NO_QUALITY));
        let best = read.qualities().iter().fold(0, |best, &it| it.max(best));
        ensure!(
            best <= b'~' - b'!' || read.qualities().iter().all(|&it| it == NO_QUALITY),
            "its qualities are not all between `!` and `~`"
        );
        if count.is_multiple_of(SAMPLING) {
            sampled.extend_from_slice(qualities);
            if *count == 0 || sampled.len() >= SAMPLE_LETTERS {
                *code = Code::fit([&sampled[..]].into_iter());
                sampled.clear();
            }
        }
        *count += 1;
        Ok(())
    }

    /// Takes all but `RG`, since the file has read groups of its own.
    fn take_tags(&mut self, mut tags: &[u8]) -> Result<()> {
        ensure!(tags.len() <= MOST_TAG_BYTES, "its tags take over {MOST_TAG_BYTES} bytes");
        self.tags.clear();
        while let Some(Tag { key, value }) = Tag::take(&mut tags)? {
            ensure!(
                key.iter().all(u8::is_ascii_graphic),
                "the name of one of its tags is malformed"
            );
            if key != *b"RGZ" {
                self.tags.extend(key);
                self.tags.extend_from_slice(value);
            }
        }
        Ok(())
    }
}

impl<'a> Copied<'a> {
    /// The copy, if that is what the file's `part` of a value holds.
    #[inline(always)]
    pub fn in_part(part: &'a [u8]) -> Option<Result<Self>> {
        part.strip_prefix(&[IS_COPY]).map(|it| Self::read(it).context(DAMAGED))
    }

    fn read(mut bytes: &'a [u8]) -> Option<Self> {
        let name = Name::take(&mut bytes)?;
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes).ok()?;
        let (tags, body) = rest.split_at_checked(head.tag_bytes)?;
        Some(Self { head, name, tags, body })
    }
}

/// Encodes the `copies` of one container, each with its offset in the `contig` of this number.
pub fn write(copies: &[(u64, Copied)], contig: u32, encoder: &mut Encoder) -> Result<()> {
    let (mut name, mut letters) = Default::default();
    for (place, distance) in distances_to_mates(copies).into_iter().enumerate() {
        let (start, Copied { head, name: packed, tags, body }) = &copies[place];
        let mate = place.wrapping_add_signed(distance as isize);
        let pair = [place.min(mate), place.max(mate)].map(|it| (copies[it].0, &copies[it].1.head));
        encoder.begin_read(&Record {
            name: packed.unpack(&mut name),
            flags: head.flags,
            span: *start..start + u64::from(head.span),
            length: head.length,
            mapping_quality: head.mapping_quality,
            read_group: head.read_group,
            mate: Mate {
                position: head.mate.map(|(contig, at)| Position { contig, offset: at.into() }),
                template_length: head.template_length.into(),
                distance,
                is_implied: is_implied(pair, contig),
                mapping_quality: 0,
                cigar: &[],
            },
            splits: &[],
        });
        encoder.mark_as_copy(tags, head.lacks_bases)?;
        let qualities = features::read(body, &mut letters, |index, it| encoder.add(index, it))?;
        encoder.end_read(|scores| {
            Code(head.code).read(qualities, head.length as usize, false, scores).context(DAMAGED)
        })?;
    }
    Ok(())
}

/// For each primary record, how many places later another of its name comes, or else 0.
fn distances_to_mates(copies: &[(u64, Copied)]) -> Vec<i32> {
    let (mut distances, mut waiting) = (vec![0; copies.len()], HashMap::new());
    for (place, (_, Copied { head, name, .. })) in copies.iter().enumerate() {
        if head.flags & (flags::PAIRED | flags::SECONDARY | flags::SUPPLEMENTARY) == flags::PAIRED {
            match waiting.remove(name.0) {
                Some(first) => {
                    let distance = (place - first) as i32;
                    (distances[first], distances[place]) = (distance, -distance);
                }
                None => drop(waiting.insert(name.0, place)),
            }
        }
    }
    distances
}

/// Whether each of a pair says of the other just what any reader would work out.
fn is_implied([(left, first), (right, second)]: [(u64, &Head); 2], contig: u32) -> bool {
    const STRANDS: u16 =
        flags::UNMAPPED | flags::MATE_UNMAPPED | flags::REVERSE | flags::MATE_REVERSE;
    let end = right + u64::from(second.span);
    let lengths = [first, second].map(|it| i64::from(it.template_length));
    left < right
        && left + u64::from(first.span) <= end
        && second.span > 0
        && [first.flags & STRANDS, second.flags & STRANDS] == [flags::MATE_REVERSE, flags::REVERSE]
        && [first.mate, second.mate] == [right, left].map(|it| Some((contig, it as u32)))
        && lengths == [1, -1].map(|sign| sign * (end - left) as i64)
}
