//! BAM's header and records.

use anyhow::{Context, Result, ensure};
use memchr::memchr;

use super::{
    CORRUPT, LETTERS, Limits, OTHER_FORMAT, Reference, StoredAlignment, StoredMate, StoredRead,
    Take,
    allowance::Allowance,
    bgzf::Bgzf,
    cram::genome::{Genome, Letters},
    header::Origins,
    input::{Input, Source, split},
    pair_at,
    primers::{self, Clips},
    text,
};
use crate::{Tag, flags};

/// The two bases of each byte.
static UNPACKED: [[u8; 2]; 256] = {
    let (mut table, mut codes) = ([[0; 2]; 256], 0);
    while codes < table.len() {
        table[codes] = [LETTERS[codes >> 4], LETTERS[codes & 15]];
        codes += 1;
    }
    table
};

pub struct Bam<'a> {
    input: Bgzf,
    limits: Limits<'a>,
    /// Only bases that are `=` need it, so a header that gives none is no error until then.
    genome: Option<Genome<'a>>,
}

impl<'a> Bam<'a> {
    /// Reads the header.
    pub fn open(
        file: Source,
        reference: &'a dyn Reference,
        limits: Limits<'a>,
        see_header: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<(Self, Origins)> {
        let mut input = Bgzf::open(file)?;
        ensure!(input.has_more()? && input.array()? == *b"BAM\x01", OTHER_FORMAT);
        let mut allowance = Allowance::new(limits);
        let mut header = allowance.zeros(input.u32()? as usize)?;
        input.fill(&mut header)?;
        for _contig in 0..input.u32()? {
            let name_bytes = input.u32()? as usize;
            input.skip(name_bytes + size_of::<u32>())?;
        }
        see_header(&header)?;
        let genome =
            limits.keep(Genome::bytes_for(&header)).and_then(|()| Genome::new(&header, reference));
        Ok((Self { input, limits, genome: genome.ok() }, Origins::of(&header, limits)?))
    }

    pub fn tell(&self) -> u64 {
        self.input.tell()
    }

    pub fn skim(&mut self, start: u64, end: u64) -> Result<u64> {
        self.input.seek(start)?;
        while let Some(bytes) = self.next_record(end)? {
            self.input.skip(bytes)?;
        }
        Ok(self.tell())
    }

    pub fn guess(&mut self, offset: u64) -> Option<u64> {
        let block = self.input.find_block(offset).ok()?;
        let start = (0..block.len()).find(|&at| seems_a_record(&block[at..]))?;
        self.input.skip(start).ok().map(|()| self.tell())
    }

    pub fn read(&mut self, start: u64, end: u64, clips: Clips, take: &mut Take) -> Result<u64> {
        self.input.seek(start)?;
        let mut usual = [0; 2 << 10];
        while let Some(bytes) = self.next_record(end)? {
            // A record has more bytes than bases.
            let (mut allowance, mut large) = (Allowance::new(self.limits), None);
            let (record, letters) = match usual.get_mut(..2 * bytes) {
                Some(room) => room.split_at_mut(bytes),
                None => large.insert(allowance.zeros(2 * bytes)?).split_at_mut(bytes),
            };
            self.input.fill(record)?;
            let (read, packed) = parse(record)?;
            let alignment = read.alignment;
            for (two, &codes) in letters.as_chunks_mut().0.iter_mut().zip(packed) {
                *two = UNPACKED[usize::from(codes)];
            }
            let letters = &mut letters[..read.bases()];
            if read.flags & flags::UNMAPPED == 0 && memchr(b'=', letters).is_some() {
                allowance.draw(read.bases())?;
                alignment.spell_out(letters, self.genome.as_ref()).with_context(|| {
                    let name = read.name.escape_ascii();
                    format!("`{name}` has `=` for bases of the reference that it was aligned to")
                })?;
            }
            let mut read = StoredRead { letters, ..read };
            if clips != Clips::Bases
                && read.flags & flags::UNMAPPED == 0
                && let Some(genome) = &self.genome
            {
                read = clips.trim(read, &alignment.outline(), genome);
            }
            if !take(read)? {
                break;
            }
        }
        Ok(self.tell())
    }

    /// The size of the next record, if one lies before `end`.
    fn next_record(&mut self, end: u64) -> Result<Option<usize>> {
        if self.tell() >> 16 < end && self.input.has_more()? {
            return Ok(Some(self.input.u32()? as usize));
        }
        Ok(None)
    }
}

impl StoredAlignment<'_> {
    fn outline(&self) -> primers::Alignment {
        let of_kind = |kinds: &'static [u8]| move |(_, letter): &(u32, u8)| kinds.contains(letter);
        let clipped = |outer: &mut dyn Iterator<Item = _>| {
            outer.take_while(of_kind(b"SH")).filter(of_kind(b"S")).map(|it| it.0 as usize).sum()
        };
        let covered: usize =
            self.operations().filter(of_kind(b"MDN=X")).map(|it| it.0 as usize).sum();
        primers::Alignment {
            contig: self.contig,
            span: self.start.into()..u64::from(self.start) + covered as u64,
            clipped: [clipped(&mut self.operations()), clipped(&mut self.operations().rev())],
        }
    }

    /// Puts the reference's letter in place of each `=` among its read's `bases`.
    fn spell_out(&self, bases: &mut [u8], genome: Option<&Genome>) -> Result<()> {
        let genome = genome.context("the header does not list its contigs")?;
        let (mut index, mut position) = (0, u64::from(self.start));
        for (length, operation) in self.operations() {
            let (length, operation) = (length as usize, &operation);
            ensure!(*operation != b'?', CORRUPT);
            if b"M=X".contains(operation) {
                let bases = bases.get_mut(index..index + length).context(CORRUPT)?;
                let mut letters = vec![0; length];
                genome.fetch(Letters::Lent, self.contig, position, &mut letters)?;
                for (base, letter) in bases.iter_mut().zip(letters).filter(|it| *it.0 == b'=') {
                    *base = letter;
                }
            }
            index += if b"MIS=X".contains(operation) { length } else { 0 };
            position += if b"MDN=X".contains(operation) { length as u64 } else { 0 };
        }
        Ok(())
    }
}

/// Whether a whole record starts here, with its size.
fn seems_a_record(mut bytes: &[u8]) -> bool {
    let record = bytes.u32().ok().and_then(|size| bytes.get(..size as usize));
    record.and_then(|record| parse(record).ok()).is_some_and(|(read, _)| {
        read.alignment.contig >= -1
            && !read.name.is_empty()
            && read.name.iter().all(u8::is_ascii_graphic)
    })
}

/// Gives the read without its letters, and then its bases as they are packed.
fn parse(mut record: &[u8]) -> Result<(StoredRead<'_>, &[u8])> {
    let (contig, start) = (record.u32()?.cast_signed(), record.u32()?);
    let [name_bytes, mapping_quality, _bin, _] = record.array()?;
    let (operations, flags, bases) = (record.u16()?, record.u16()?, record.u32()? as usize);
    let mate = StoredMate {
        contig: record.u32()?.cast_signed(),
        start: record.u32()?,
        template_length: record.u32()?.cast_signed(),
    };
    ensure!(name_bytes > 0, CORRUPT);
    let name = text(split(&mut record, name_bytes.into())?);
    let cigar = split(&mut record, 4 * usize::from(operations))?;
    let packed_bases = split(&mut record, bases.div_ceil(2))?;
    let qualities = split(&mut record, bases)?;
    let (read_group, pair) =
        (read_group_in(record)?, pair_at([(contig, start), (mate.contig, mate.start)]));
    let alignment = StoredAlignment { contig, start, mapping_quality, cigar };
    let read = StoredRead {
        name,
        read_group,
        flags,
        pair,
        may_have_primer: false,
        alignment,
        mate,
        tags: record,
        trimmed: [0; 2],
        letters: &[],
        qualities,
    };
    Ok((read, packed_bases))
}

fn read_group_in(mut tags: &[u8]) -> Result<&[u8]> {
    while let Some(Tag { key, value }) = Tag::take(&mut tags)? {
        if key == *b"RGZ" {
            return Ok(&value[..value.len() - 1]);
        }
    }
    Ok(&[])
}
