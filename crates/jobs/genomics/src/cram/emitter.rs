//! The map's part: every read becomes a pair, mapped or not, and so does each supplementary
//! alignment of a split read.

use std::iter::once;

use anyhow::{Result, ensure};
use logstep_align::{Alignments, Genome, Hit};
use logstep_api::Emit;
use logstep_cram::flags;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    bin::Bin,
    cigar::{self, Clip},
    duplicates::Candidate,
    read::{Read, Value},
};
use crate::{
    align::Splits,
    fastq::{self, Batch},
};

/// The SAM specification's limit.
const LONGEST_NAME: usize = 254;

/// Emits the reads of one task.
///
/// It does not know the task's number. That depends on the other samples in the sheet, and a sample's
/// file must not.
pub struct Emitter<'a> {
    pub genome: &'a Genome,
    pub sample: u32,
    /// Its place among its sample's read groups.
    pub read_group: u32,
    pub flags_duplicates: bool,
}

/// A read and where it lies.
#[derive(Clone, Copy)]
struct Aligned<'a> {
    read: fastq::Read<'a>,
    hit: Option<Hit<'a>>,
}

/// One record of a read.
#[derive(Clone, Copy)]
struct Record<'a> {
    fragment: &'a [Aligned<'a>],
    /// The read's place in the fragment.
    number: usize,
    score: u64,
    /// All of the read's alignments, with the primary one first, and which of them this record has.
    hits: &'a [Hit<'a>],
    own: usize,
}

/// Memory that serves read after read.
#[derive(Default)]
struct Buffers {
    bases: Vec<u8>,
    qualities: Vec<u8>,
    mate_cigar: Vec<u8>,
    splits: Vec<u8>,
    value: Vec<u8>,
}

impl Emitter<'_> {
    /// Emits a batch, whose reads come mate after mate if they are `paired`.
    pub fn emit(
        &self,
        batch: &Batch,
        hits: &Alignments,
        splits: &Splits,
        paired: bool,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let (mut buffers, mut all) = (Buffers::default(), Vec::new());
        let aligned = |index| Aligned { read: batch.get(index), hit: hits.get(index) };
        for index in (0..batch.len()).step_by(if paired { 2 } else { 1 }) {
            let fragment = [aligned(index), aligned(index + usize::from(paired))];
            let fragment = &fragment[..1 + usize::from(paired)];
            let score = self.score(fragment, index);
            for (number, Aligned { hit, .. }) in fragment.iter().enumerate() {
                all.clear();
                all.extend(
                    hit.iter().flat_map(|&it| once(it).chain(splits.of(index + number, it))),
                );
                for own in 0..all.len().max(1) {
                    let record = Record { fragment, number, score, hits: &all, own };
                    self.emit_record(record, batch, &mut buffers, out)?;
                }
            }
        }
        Ok(())
    }

    /// Leaves a mark in a bin, so that a sample has one even if it has no reads.
    pub fn finish(&self, out: &mut dyn Emit) -> Result<()> {
        out.emit(&Bin::unmapped(self.sample, b"").encode(), &postcard::to_stdvec(&Value::End)?)
    }

    /// Picard's sum of the qualities from 15 up, and then a hash to break ties.
    fn score(&self, fragment: &[Aligned], index: usize) -> u64 {
        let good = |&quality: &u8| if quality >= b'!' + 15 { u32::from(quality - b'!') } else { 0 };
        let sum: u32 =
            fragment.iter().map(|it| it.read.qualities.iter().map(good).sum::<u32>()).sum();
        let name = fragment[0].read.name.to_bytes();
        let seed = u64::from(self.read_group) << 32 | index as u64;
        u64::from(sum) << 40 | xxh3_64_with_seed(name, seed) >> 24
    }

    fn emit_record(
        &self,
        Record { fragment, number, score, hits, own }: Record,
        batch: &Batch,
        Buffers { bases, qualities, mate_cigar, splits, value }: &mut Buffers,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let (read, hit, is_primary) = (fragment[number].read, hits.get(own).copied(), own == 0);
        let mate = fragment.get(number ^ 1);
        let mate_hit = mate.and_then(|mate| mate.hit);
        splits.clear();
        for (_, other) in hits.iter().enumerate().filter(|&(index, _)| index != own) {
            orient(read, other.reverse, bases, qualities);
            cigar::write_split(other, bases, self.genome, splits)?;
        }
        orient(read, hit.is_some_and(|hit| hit.reverse), bases, qualities);
        let (clip, [left, right]) = match hit {
            Some(hit) if !is_primary => (Clip::Hard, hit.clipped),
            _ => (Clip::Soft, [0, 0]),
        };
        let kept = left as usize..bases.len() - right as usize;
        mate_cigar.clear();
        mate_hit.iter().try_for_each(|hit| cigar::write(hit, mate_cigar))?;
        let position = hit.or(mate_hit).map(|hit| hit.start);
        let candidate = hit.filter(|_| self.flags_duplicates && is_primary);
        let candidate = candidate.and_then(|hit| Candidate::new(&hit, mate_hit.as_ref(), score));
        let both = hit.zip(mate_hit);
        let read = Read {
            name: shared_name(fragment)?,
            flags: flags_of(hit, mate.map(|mate| (number, mate.hit)))
                | if is_primary { 0 } else { flags::SUPPLEMENTARY },
            position,
            mapping_quality: hit.map_or(0, |hit| hit.quality),
            cigar: hit.iter().flat_map(|hit| cigar::words(hit, clip)).collect(),
            mate_position: mate.and(mate_hit.or(fragment[number].hit)).map(|hit| hit.start),
            mate_cigar,
            splits,
            template_length: both
                .map_or(0, |(hit, mate)| self.template_length(&hit, &mate, number)),
            bases: &bases[kept.clone()],
            qualities: &qualities[kept],
            read_group: self.read_group,
            candidate,
        };

        let mut emit = |bin: Bin, order, item: &Value| {
            value.clear();
            *value = postcard::to_extend(item, std::mem::take(value))?;
            out.emit_ordered(&bin.encode(), order, value)
        };
        if let Some(candidate) = candidate {
            let (first, last) = candidate.rivals().into_inner();
            let [one, other] = [first, last].map(|position| Bin::at(self.sample, position));
            for bin in [one].into_iter().chain((other != one).then_some(other)) {
                emit(bin, 2 * first, &Value::Candidate(candidate))?;
            }
        }
        match position {
            Some(start) => emit(Bin::at(self.sample, start), 2 * start + 1, &Value::Read(read)),
            None => {
                let bin = Bin::unmapped(self.sample, batch.get(0).name.to_bytes());
                emit(bin, 0, &Value::Read(read))
            }
        }
    }

    /// From the leftmost aligned base to the rightmost, as htslib reckons it. It then need not store
    /// the mate's fields.
    fn template_length(&self, hit: &Hit, mate: &Hit, number: usize) -> i64 {
        if !self.genome.contig_at(hit.start).span.contains(&mate.start) {
            return 0;
        }
        let length = (hit.end.max(mate.end) - hit.start.min(mate.start)) as i64;
        if (hit.start, number) < (mate.start, number ^ 1) { length } else { -length }
    }
}

/// SAM gives mates one name, where the Sequence Read Archive ends theirs in `.1` and `.2`.
fn shared_name<'a>(fragment: &[Aligned<'a>]) -> Result<&'a [u8]> {
    let name = match fragment[0].read.name.to_bytes() {
        [name @ .., _, _] if fragment.iter().any(|it| it.read.name != fragment[0].read.name) => {
            name
        }
        name => name,
    };
    ensure!(
        name.len() <= LONGEST_NAME,
        "the read `{}` has a name of over {LONGEST_NAME} letters, which CRAM cannot hold",
        name.escape_ascii()
    );
    Ok(name)
}

/// `mate` is the read's number in its pair, and where the other lies.
fn flags_of(hit: Option<Hit>, mate: Option<(usize, Option<Hit>)>) -> u16 {
    let strand = |hit: Option<Hit>, unmapped, reverse| {
        hit.map_or(unmapped, |hit| if hit.reverse { reverse } else { 0 })
    };
    let own = strand(hit, flags::UNMAPPED, flags::REVERSE);
    let Some((number, mate)) = mate else { return own };
    let is_proper = hit.zip(mate).is_some_and(|(hit, mate)| hit.proper && mate.proper);
    own | flags::PAIRED
        | [flags::FIRST_OF_PAIR, flags::SECOND_OF_PAIR][number]
        | strand(mate, flags::MATE_UNMAPPED, flags::MATE_REVERSE)
        | if is_proper { flags::PROPER_PAIR } else { 0 }
}

/// The read as the genome runs, with its qualities as numbers.
fn orient(read: fastq::Read, reverse: bool, bases: &mut Vec<u8>, qualities: &mut Vec<u8>) {
    read.bases.clone_into(bases);
    qualities.clear();
    qualities.extend(read.qualities.iter().map(|letter| letter - b'!'));
    if reverse {
        bases.iter_mut().for_each(|base| *base = COMPLEMENT[usize::from(*base & 31)]);
        bases.reverse();
        qualities.reverse();
    }
}

/// By a letter's place in the alphabet, from 1. It covers the IUPAC codes.
const COMPLEMENT: &[u8; 32] = b"NTVGHNNCDNNMNKNNNNYSAABWNRNNNNNN";
