//! A read's bases, as the list of what a CRAM record calls its features, as the genome runs.
//!
//! Each is two bytes for its kind and the index of its first base, which takes two more if it is large. A gap or a clip then has two
//! for its length, and half a byte for each of its bases. All of an unmapped read is one clip.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use logstep_align::{Genome, Hit, Operation};
use logstep_cram::Feature;

use super::{DAMAGED, Placement, take};
use crate::{
    lanes::{self, LANES, mask, pop_lowest},
    read::complement,
};

/// BAM's letters for bases. The place of one is its code, which is also the kind of its feature.
const LETTERS: &[u8; 16] = b"=ACMGRSVTWYHKDBN";

/// The other kinds.
const END: u8 = 0;
const CLIP: u8 = 16;
const INSERTION: u8 = 17;
const DELETION: u8 = 18;

/// From this one on, each kind stands for one of these operations of a copied record, and has four bytes for its length.
const LONG: u8 = 19;
const LONG_OPERATIONS: [u8; 4] = *b"DNHP";

const KIND_BITS: u32 = 5;

/// In place of an index, this says that it follows.
const LARGE_INDEX: u16 = u16::MAX >> KIND_BITS;

/// The code of each letter, and that of its complement. As in BAM, a letter that has none is `N`.
const CODES: [[u8; 256]; 2] = {
    let (mut codes, mut code) = ([[15; 256]; 2], 1u8);
    while code < 16 {
        let letter = LETTERS[code as usize] as usize;
        (codes[0][letter], codes[1][letter]) = (code, code.reverse_bits() >> 4);
        code += 1;
    }
    codes
};

/// Lists the features of one read after another.
pub struct Lister<'g> {
    genome: &'g Genome,
    reference: Vec<u8>,
    letters: Vec<u8>,
}

/// Gives reads their bases back.
pub struct Restorer<'g>(Lister<'g>);

/// A read's bases as they were sequenced, to be looked at as the genome runs.
#[derive(Clone, Copy)]
struct Strand<'a> {
    bases: &'a [u8],
    is_reverse: bool,
}

impl<'g> Lister<'g> {
    pub fn new(genome: &'g Genome) -> Self {
        Self { genome, reference: Vec::new(), letters: Vec::new() }
    }

    /// Appends the list of a read whose `bases` are as they were sequenced. Where the aligner has given
    /// its `mismatches`, the reference is not looked at.
    #[inline(always)]
    pub fn write(
        &mut self,
        bases: &[u8],
        hit: Option<&Hit>,
        mismatches: Option<&[u64; 4]>,
        out: &mut Vec<u8>,
    ) {
        let strand = Strand { bases, is_reverse: hit.is_some_and(|hit| hit.reverse) };
        match (hit, mismatches) {
            (None, _) => strand.write_stretch(CLIP, 0, bases.len(), out),
            (Some(hit), None) => self.compare(strand, hit, out),
            (_, Some([0, 0, 0, 0])) => {}
            (_, Some(mismatches)) => {
                for (word, &lanes) in mismatches.iter().enumerate() {
                    strand.write_bases(word * LANES, lanes, out);
                }
            }
        }
        out.push(END);
    }

    /// The same for a copied record, whose `bases` are as the genome runs, and are made up if it `lacks_bases`.
    /// It starts where `room` does, and its contig ends there.
    pub fn write_stored(
        &mut self,
        (bases, lacks_bases): (&[u8], bool),
        operations: impl Iterator<Item = (u32, u8)>,
        room: Range<u64>,
        out: &mut Vec<u8>,
    ) {
        let (strand, mut index, mut position) =
            (Strand { bases, is_reverse: false }, 0, room.start);
        for (length, letter) in operations.filter(|it| it.0 > 0) {
            let count = length as usize;
            if let Some(long) = LONG_OPERATIONS.iter().position(|&it| it == letter) {
                write_head(LONG + long as u8, index, out);
                out.extend(length.to_le_bytes());
                position += if b"DN".contains(&letter) { length.into() } else { 0 };
                continue;
            }
            match letter {
                b'S' => strand.write_stretch(CLIP, index, count, out),
                b'I' => strand.write_stretch(INSERTION, index, count, out),
                _ if lacks_bases => {}
                _ => {
                    let [start, end] = [position, position + u64::from(length)];
                    self.genome.fetch(start.min(room.end)..end.min(room.end), &mut self.reference);
                    self.reference.resize(count, b'N');
                    strand.write_mismatches(index, &bases[index..][..count], &self.reference, out);
                    position = end;
                }
            }
            index += count;
        }
        out.push(END);
    }

    /// Mismatches, and bases in gaps.
    pub fn edit_distance(&mut self, bases: &[u8], hit: &Hit) -> Result<usize> {
        let (mut list, mut edits) = (Vec::new(), 0);
        self.write(bases, Some(hit), None, &mut list);
        read(&list, &mut self.letters, |_, feature| {
            edits += match feature {
                Feature::Base(_) => 1,
                Feature::Insertion(bases) => bases.len(),
                Feature::Deletion(length) => length as usize,
                _ => 0,
            };
            Ok(())
        })?;
        Ok(edits)
    }

    #[inline(always)]
    fn compare(&mut self, strand: Strand, hit: &Hit, out: &mut Vec<u8>) {
        self.genome.fetch(hit.start..hit.end, &mut self.reference);
        self.letters.clear();
        self.letters.extend_from_slice(strand.bases);
        if strand.is_reverse {
            reverse_complement(&mut self.letters);
        }

        let [left, right] = hit.clipped.map(|bases| bases as usize);
        strand.write_stretch(CLIP, 0, left, out);
        let (mut index, mut offset) = (left, 0);
        for &operation in hit.cigar {
            match operation {
                Operation::Match(length) => {
                    let ours = &self.letters[index..][..length as usize];
                    let theirs = &self.reference[offset..][..length as usize];
                    strand.write_mismatches(index, ours, theirs, out);
                    (index, offset) = (index + ours.len(), offset + ours.len());
                }
                Operation::Insertion(length) => {
                    strand.write_stretch(INSERTION, index, length as usize, out);
                    index += length as usize;
                }
                Operation::Deletion(length) => {
                    write_head(DELETION, index, out);
                    out.extend((length as u16).to_le_bytes());
                    offset += length as usize;
                }
            }
        }
        strand.write_stretch(CLIP, index, right, out);
    }
}

impl<'g> Restorer<'g> {
    pub fn new(genome: &'g Genome) -> Self {
        Self(Lister::new(genome))
    }

    /// Gives what follows the list in a `body`. If it has only mismatches, those may be `listed`: as a bit for each
    /// position, and among the bases as they were sequenced.
    #[inline(always)]
    pub fn skim<'a>(
        &mut self,
        body: &'a [u8],
        placement: &Placement,
        mut listed: Option<(&mut [u64; 4], &mut [u8])>,
    ) -> Result<&'a [u8]> {
        read(
            body,
            &mut self.0.letters,
            #[inline(always)]
            |index, feature| {
                if let (Some((bits, bases)), Feature::Base(base)) = (&mut listed, feature) {
                    let (index, is_reverse) = (index as usize, placement.is_reverse());
                    *bits.get_mut(index / LANES).context(DAMAGED)? |= 1 << (index % LANES);
                    let at = if is_reverse { bases.len().wrapping_sub(1 + index) } else { index };
                    *bases.get_mut(at).context(DAMAGED)? = as_sequenced(base, is_reverse);
                }
                Ok(())
            },
        )
    }

    /// Replaces `bases` with those of the mapped read that has this `body`, as they were sequenced.
    #[inline(always)]
    pub fn restore(
        &mut self,
        body: &[u8],
        placement: &Placement,
        bases: &mut Vec<u8>,
    ) -> Result<()> {
        let (Lister { genome, reference, letters }, is_reverse) =
            (&mut self.0, placement.is_reverse());
        genome.fetch(placement.start..placement.end(), reference);
        let mut reference = &reference[..];
        // The last step turns only A, C, G and T rightly. So a listed letter goes in as what that step turns into it.
        let listed =
            |&base: &u8| if is_reverse { complement(as_sequenced(base, true)) } else { base };
        bases.clear();
        read(body, letters, |index, feature| {
            let matches = (index as usize).checked_sub(bases.len()).context(DAMAGED)?;
            bases.extend_from_slice(reference.split_off(..matches).context(DAMAGED)?);
            let (own, passed) = match &feature {
                Feature::Base(base) => (std::slice::from_ref(base), 1),
                Feature::Clip(own) | Feature::Insertion(own) => (*own, 0),
                Feature::Deletion(length) => (&[][..], *length as usize),
                _ => bail!(DAMAGED),
            };
            bases.extend(own.iter().map(listed));
            reference.split_off(..passed).map(drop).context(DAMAGED)
        })?;
        bases.extend_from_slice(reference);
        ensure!(bases.len() == placement.length as usize, DAMAGED);
        if is_reverse {
            reverse_complement(bases);
        }
        Ok(())
    }
}

/// A listed `letter`, as the sequencer has read it.
#[inline(always)]
fn as_sequenced(letter: u8, is_reverse: bool) -> u8 {
    LETTERS[usize::from(CODES[usize::from(is_reverse)][usize::from(letter)] & 15)]
}

/// No other letter becomes one of A, C, G and T.
#[inline(always)]
fn reverse_complement(letters: &mut [u8]) {
    letters.reverse();
    for letter in letters {
        *letter = complement(*letter);
    }
}

impl Strand<'_> {
    #[inline(always)]
    fn code(self, index: usize) -> u8 {
        let index = if self.is_reverse { self.bases.len() - 1 - index } else { index };
        CODES[usize::from(self.is_reverse)][usize::from(self.bases[index])]
    }

    /// Lists those of `ours`, which start at this `index`, that may not be the genome's.
    #[inline(always)]
    fn write_mismatches(self, index: usize, ours: &[u8], theirs: &[u8], out: &mut Vec<u8>) {
        for at in (0..ours.len()).step_by(LANES) {
            let (ours, first, valid) = lanes::load(ours, at);
            let (theirs, ..) = lanes::load(theirs, at);
            // The genome's `N` may stand for another letter, which the reducer knows.
            let listed = mask(|i| ours[i] != theirs[i]) | mask(|i| theirs[i] == b'N');
            self.write_bases(index + first, valid & listed, out);
        }
    }

    /// Lists the base of each of these `lanes`, which count from the index `first`.
    #[inline(always)]
    fn write_bases(self, first: usize, mut lanes: u64, out: &mut Vec<u8>) {
        while let Some(lane) = pop_lowest(&mut lanes) {
            write_head(self.code(first + lane), first + lane, out);
        }
    }

    fn write_stretch(self, kind: u8, first: usize, length: usize, out: &mut Vec<u8>) {
        if length > 0 {
            write_head(kind, first, out);
            out.extend((length as u16).to_le_bytes());
            let last = first + length - 1;
            let two = |index| self.code(index) | self.code(last.min(index + 1)) << 4;
            out.extend((0..length.div_ceil(2)).map(|pair| two(first + 2 * pair)));
        }
    }
}

#[inline(always)]
fn write_head(kind: u8, index: usize, out: &mut Vec<u8>) {
    const { assert!(crate::fastq::LONGEST_READ < 1 << 16 && Hit::LONGEST_SPAN < 1 << 16) };
    let index = index as u16;
    out.extend_from_slice(&(u16::from(kind) | index.min(LARGE_INDEX) << KIND_BITS).to_le_bytes());
    if index >= LARGE_INDEX {
        out.extend_from_slice(&index.to_le_bytes());
    }
}

/// Hands `add` each feature of the list that `bytes` start with, after its index. Gives what follows
/// the list. `letters` is memory to work in.
#[inline(always)]
pub fn read<'a>(
    mut bytes: &'a [u8],
    letters: &mut Vec<u8>,
    mut add: impl FnMut(u32, Feature) -> Result<()>,
) -> Result<&'a [u8]> {
    let number = |bytes: &mut &[u8]| take(bytes).map(u16::from_le_bytes).context(DAMAGED);
    while let [low @ 1..=u8::MAX] = take(&mut bytes).context(DAMAGED)? {
        let ([high], kind) = (take(&mut bytes).context(DAMAGED)?, low % (1 << KIND_BITS));
        let index = match u16::from_le_bytes([low, high]) >> KIND_BITS {
            LARGE_INDEX => number(&mut bytes)?,
            small => small,
        };
        let feature = match kind {
            ..CLIP => Feature::Base(LETTERS[usize::from(kind)]),
            DELETION => Feature::Deletion(number(&mut bytes)?.into()),
            LONG.. => {
                let length = u32::from_le_bytes(take(&mut bytes).context(DAMAGED)?);
                match LONG_OPERATIONS.get(usize::from(kind - LONG)).context(DAMAGED)? {
                    b'D' => Feature::Deletion(length),
                    b'N' => Feature::Skip(length),
                    b'H' => Feature::HardClip(length),
                    _ => Feature::Padding(length),
                }
            }
            _ => {
                let length = usize::from(number(&mut bytes)?);
                let codes = bytes.split_off(..length.div_ceil(2)).context(DAMAGED)?;
                let two = |&both: &u8| [both & 15, both >> 4].map(|it| LETTERS[usize::from(it)]);
                letters.clear();
                letters.extend(codes.iter().flat_map(two));
                let bases = &letters[..length];
                if kind == CLIP { Feature::Clip(bases) } else { Feature::Insertion(bases) }
            }
        };
        add(index.into(), feature)?;
    }
    Ok(bytes)
}
