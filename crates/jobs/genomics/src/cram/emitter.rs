//! The map's part: every read becomes a pair, mapped or not.

use std::io::Write;

use anyhow::{Result, ensure};
use logstep_align::{Alignments, Genome, Hit, Operation};
use logstep_api::Emit;
use logstep_cram::flags;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    bin::Bin,
    duplicates::Candidate,
    read::{Read, Value},
};
use crate::fastq::{self, Batch};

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

/// Memory that serves read after read.
#[derive(Default)]
struct Buffers {
    bases: Vec<u8>,
    qualities: Vec<u8>,
    mate_cigar: Vec<u8>,
    value: Vec<u8>,
}

impl Emitter<'_> {
    /// Emits a batch, whose reads come mate after mate if they are `paired`.
    pub fn emit(
        &self,
        batch: &Batch,
        hits: &Alignments,
        paired: bool,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let mut buffers = Buffers::default();
        let aligned = |index| Aligned { read: batch.get(index), hit: hits.get(index) };
        for index in (0..batch.len()).step_by(if paired { 2 } else { 1 }) {
            let fragment = [aligned(index), aligned(index + usize::from(paired))];
            let fragment = &fragment[..1 + usize::from(paired)];
            let score = self.score(fragment, index);
            for number in 0..fragment.len() {
                self.emit_read(fragment, number, score, batch, &mut buffers, out)?;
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

    fn emit_read(
        &self,
        fragment: &[Aligned],
        number: usize,
        score: u64,
        batch: &Batch,
        Buffers { bases, qualities, mate_cigar, value }: &mut Buffers,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let (Aligned { read, hit }, mate) = (fragment[number], fragment.get(number ^ 1));
        let mate_hit = mate.and_then(|mate| mate.hit);
        orient(read, hit.is_some_and(|hit| hit.reverse), bases, qualities);
        mate_cigar.clear();
        for word in mate_hit.iter().flat_map(cigar) {
            write!(mate_cigar, "{}{}", word >> 4, char::from(b"MIDNS"[word as usize & 15]))?;
        }
        let position = hit.or(mate_hit).map(|hit| hit.start);
        let candidate = hit.filter(|_| self.flags_duplicates);
        let candidate = candidate.and_then(|hit| Candidate::new(&hit, mate_hit.as_ref(), score));
        let both = hit.zip(mate_hit);
        let read = Read {
            name: shared_name(fragment)?,
            flags: flags_of(hit, mate.map(|mate| (number, mate.hit))),
            position,
            mapping_quality: hit.map_or(0, |hit| hit.quality),
            cigar: hit.iter().flat_map(cigar).collect(),
            mate_position: mate.and(mate_hit.or(hit)).map(|hit| hit.start),
            mate_cigar,
            template_length: both
                .map_or(0, |(hit, mate)| self.template_length(&hit, &mate, number)),
            bases,
            qualities,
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

/// In BAM's encoding, with the clips.
fn cigar<'a>(hit: &Hit<'a>) -> impl Iterator<Item = u32> + use<'a> {
    let [left, right] = hit.clipped.map(|bases| (bases > 0).then_some(bases << 4 | 4));
    let operations = hit.cigar.iter().map(|operation| match *operation {
        Operation::Match(bases) => bases << 4,
        Operation::Insertion(bases) => bases << 4 | 1,
        Operation::Deletion(bases) => bases << 4 | 2,
    });
    left.into_iter().chain(operations).chain(right)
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
