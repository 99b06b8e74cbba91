//! A read's qualities, in one of two codes of whole bytes.
//!
//! Today's sequencers give a few values, and mostly the same one, so only the *exceptions* are listed.
//! Older ones give forty, so a bit for each base tells of the *changes*, and each takes half a byte.

use std::{cmp::Reverse, hint::select_unpredictable};

use logstep_align::Simd;

use crate::lanes::{self, LANES, mask, pop_lowest};

/// The commonest letters of some reads' qualities, commonest first, if that one is so usual that they
/// list their exceptions. Otherwise it is zeros, and they list their changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Code(pub [u8; 4]);

/// Those that need not be spelt out with each pair: that of changes, and the bins of NovaSeq 6000, NovaSeq X and
/// NextSeq 2000.
const KNOWN: [Code; 4] = [Code([0; 4]), Code(*b"F:,#"), Code(*b"I9-#"), Code(*b"C;-#")];

/// An exception is a byte. Its low bits count the usual qualities before it, and its top two are its
/// place in the code. If they are 0, its letter follows.
const STEP_BITS: u32 = 6;
const LONGEST_STEP: usize = (1 << STEP_BITS) - 1;

/// This byte only passes over [`LONGEST_STEP`] usual qualities.
const SKIP: u8 = LONGEST_STEP as u8;

/// A change is its distance from the read's best quality. This one says that its letter follows.
const FAR: u8 = 15;

/// For each eight bits of changes, how many of them there have been by each base, and the base of each.
const CHANGES: [[[u8; 8]; 2]; 256] = {
    let (mut table, mut index) = ([[[0; 8]; 2]; 256], 8 * 256);
    while index > 0 {
        index -= 1;
        let (bits, base) = (index / 8, index % 8);
        let so_far = (bits & ((2usize << base) - 1)).count_ones() as usize;
        table[bits][0][base] = so_far as u8;
        table[bits][1][so_far.wrapping_sub(1) % 8] = base as u8;
    }
    table
};

/// A read is coded in stretches of so many qualities. Most reads have only one.
const STRETCH: usize = 4 * LANES;

/// Some of a stretch's letters or scores, and room for a vector from any place among them.
type Padded = [u8; STRETCH + LANES];

/// A bit for each of those.
type Bits = [[u8; 8]; STRETCH / LANES];

impl Code {
    /// The one that suits reads like those which have these qualities.
    pub fn fit<'a>(reads: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut counts = [0usize; 256];
        reads.flatten().for_each(|&letter| counts[usize::from(letter)] += 1);
        let mut letters = Vec::from_iter((b'!'..=b'~').filter(|&it| counts[usize::from(it)] > 0));
        letters.sort_by_key(|&letter| Reverse(counts[usize::from(letter)]));
        let commonest = std::array::from_fn(|rank| letters.get(rank).copied().unwrap_or(0));
        let is_usual = 3 * counts[usize::from(commonest[0])] > 2 * counts.iter().sum::<usize>();
        let suits = |known: &Self| {
            known.0[0] == commonest[0]
                && commonest.iter().all(|it| *it == 0 || known.0.contains(it))
        };
        let own = KNOWN.into_iter().find(suits).unwrap_or(Self(commonest));
        if is_usual { own } else { Self::default() }
    }

    /// Its place among the [`KNOWN`], or else the next number. It has three bits.
    #[inline(always)]
    pub fn number(self) -> u8 {
        KNOWN.iter().position(|&it| it == self).unwrap_or(KNOWN.len()) as u8
    }

    #[inline(always)]
    pub fn of_number(number: u8) -> Option<Self> {
        KNOWN.get(usize::from(number)).copied()
    }

    /// Appends the `letters` of a FASTQ record.
    #[inline(always)]
    pub fn write(self, letters: &[u8], out: &mut Vec<u8>) {
        if self.0[0] != 0 {
            return self.write_exceptions(letters, out);
        }
        for stretch in letters.chunks(STRETCH) {
            Simd::detect().specialize(
                #[inline(always)]
                |simd| write_changes(simd, stretch, out),
            );
        }
    }

    /// Appends the Phred scores of a read of this `length`, last first if it `is_reverse`.
    #[inline(always)]
    pub fn read(
        self,
        mut bytes: &[u8],
        length: usize,
        is_reverse: bool,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let first = out.len();
        if self.0[0] != 0 {
            out.resize(first + length, score(self.0[0]));
            return self.read_exceptions(bytes, is_reverse, &mut out[first..]);
        }
        for done in (0..length).step_by(STRETCH) {
            Simd::detect().specialize(
                #[inline(always)]
                |simd| read_changes(simd, &mut bytes, STRETCH.min(length - done), out),
            )?;
        }
        if is_reverse {
            out[first..].reverse();
        }
        Some(())
    }

    #[inline(always)]
    fn write_exceptions(self, letters: &[u8], out: &mut Vec<u8>) {
        let ([usual, second, third, fourth], mut end, mut done) = (self.0, out.len(), 0);
        out.resize(end + 2 * letters.len() + 1, SKIP);
        let bytes = &mut out[..];
        for at in (0..letters.len()).step_by(LANES) {
            let (vector, first, valid) = lanes::load(letters, at);
            let mut others = valid & mask(|lane| vector[lane] != usual);
            let mut places = [0; LANES];
            for lane in 0..LANES {
                let place =
                    |letter, place: u8| if vector[lane] == letter { place << STEP_BITS } else { 0 };
                places[lane] = place(second, 1) | place(third, 2) | place(fourth, 3);
            }
            // Only a vector's first exception can need skips, and those lie ready.
            let gap = first + others.trailing_zeros() as usize - done;
            let skips = select_unpredictable(others == 0, 0, gap / LONGEST_STEP);
            (end, done) = (end + skips, done + skips * LONGEST_STEP);
            while let Some(lane) = pop_lowest(&mut others) {
                bytes[end] = places[lane] | (first + lane - done) as u8;
                if places[lane] == 0 {
                    end += 1;
                    bytes[end] = letters[first + lane];
                }
                (end, done) = (end + 1, first + lane + 1);
            }
        }
        out.truncate(end);
    }

    #[inline(always)]
    fn read_exceptions(self, mut bytes: &[u8], is_reverse: bool, scores: &mut [u8]) -> Option<()> {
        let (mut index, direction) =
            select_unpredictable(is_reverse, (scores.len() as isize, -1), (-1, 1));
        while let Some(&byte) = bytes.split_off_first() {
            let (place, step) = (byte >> STEP_BITS, byte & SKIP);
            index += direction * isize::from(step + u8::from(byte != SKIP));
            let letter = match byte {
                ..SKIP => *bytes.split_off_first()?,
                _ => self.0[usize::from(place)],
            };
            *scores.get_mut(index as usize)? = score(letter);
        }
        Some(())
    }
}

/// Writes the bits, the best letter, the distances, and the letters that are far from the best. The first
/// half of the distances lies in the low halves of their bytes.
#[inline(always)]
fn write_changes(simd: Simd, letters: &[u8], out: &mut Vec<u8>) {
    // Each letter is compared with the one before, which is a zero for the first.
    let (mut padded, mut changes): (Padded, Padded) = ([0; _], [0; _]);
    padded[1..][..letters.len()].copy_from_slice(letters);
    let mut bits = Bits::default();
    for (at, bits) in (0..letters.len()).step_by(LANES).zip(&mut bits) {
        let (before, own) = (lanes::padded(&padded, at), lanes::padded(&padded, at + 1));
        *bits = (first_lanes(letters.len() - at) & mask(|lane| own[lane] != before[lane]))
            .to_le_bytes();
    }
    let bits = &bits.as_flattened()[..letters.len().div_ceil(8)];
    let count = gather(simd, &padded[1..], bits, &mut changes);
    let mut best = 0;
    for &letter in &padded[1..][..STRETCH] {
        best = best.max(letter);
    }
    out.extend_from_slice(bits);
    out.push(best);

    let (half, distance) = (count.div_ceil(2), |letter: u8| best.wrapping_sub(letter).min(FAR));
    for ((both, &low), &high) in
        padded[..STRETCH / 2].iter_mut().zip(&changes).zip(&changes[half..][..STRETCH / 2])
    {
        *both = distance(low) | distance(high) << 4;
    }
    out.extend_from_slice(&padded[..half]);
    let far = bits_where(&changes, count, |letter| distance(letter) == FAR);
    let far_count = gather(simd, &changes, &far.as_flattened()[..count.div_ceil(8)], &mut padded);
    out.extend_from_slice(&padded[..far_count]);
}

#[inline(always)]
fn read_changes(simd: Simd, bytes: &mut &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
    let (bits, mut count) = (bytes.split_off(..length.div_ceil(8))?, 0);
    for bits in bits {
        count += usize::from(CHANGES[usize::from(*bits)][0][7]);
    }
    let (best, half) = (*bytes.split_off_first()?, count.div_ceil(2));
    let (mut rest, at_hand) = ([0; 2 * STRETCH], bytes.len().min(2 * STRETCH));
    rest[..at_hand].copy_from_slice(&bytes[..at_hand]);

    // The nth change goes to place n.
    let (mut changes, mut spread_out): (Padded, Padded) = ([0; _], [0; _]);
    for (shift, first) in [(0, 1), (4, 1 + half)] {
        for (distance, both) in changes[first..][..STRETCH / 2].iter_mut().zip(&rest) {
            *distance = both >> shift & 15;
        }
    }
    let far = bits_where(&changes[1..], count, |distance| distance == FAR);
    let far = &far.as_flattened()[..count.div_ceil(8)];
    bytes.split_off(..half + spread(simd, &rest[half.checked_sub(1)?..], far, &mut spread_out))?;
    for (change, &letter) in changes[1..][..STRETCH].iter_mut().zip(&spread_out) {
        *change = score(if *change == FAR { letter } else { best.wrapping_sub(*change) });
    }
    spread(simd, &changes, bits, &mut spread_out);
    out.extend_from_slice(&spread_out[..length]);
    Some(())
}

/// Puts those of the `letters` side by side whose `bits` are set, and says how many they are.
#[inline(always)]
fn gather(simd: Simd, letters: &[u8], bits: &[u8], out: &mut Padded) -> usize {
    let mut count = 0;
    for (&bits, at) in bits.iter().zip((0..STRETCH).step_by(8)) {
        let picked = simd.pick(sixteen(letters, at), CHANGES[usize::from(bits)][1]);
        out[count % STRETCH..][..8].copy_from_slice(&picked);
        count += bits.count_ones() as usize;
    }
    count
}

/// The inverse, in which each letter lasts until the next. The first of the `letters` lies before them all.
#[inline(always)]
fn spread(simd: Simd, letters: &[u8], bits: &[u8], out: &mut Padded) -> usize {
    let mut count = 0;
    for (eight, &bits) in out.as_chunks_mut().0.iter_mut().zip(bits) {
        *eight = simd.pick(sixteen(letters, count), CHANGES[usize::from(bits)][0]);
        count += bits.count_ones() as usize;
    }
    count
}

#[inline(always)]
fn sixteen(letters: &[u8], at: usize) -> &[u8; 16] {
    letters[at % STRETCH..].first_chunk().expect("they are padded")
}

/// A bit for each of the first `count` of some `letters` that passes a test.
#[inline(always)]
fn bits_where(letters: &[u8], count: usize, test: impl Fn(u8) -> bool) -> Bits {
    let mut bits = Bits::default();
    for (at, bits) in (0..count).step_by(LANES).zip(&mut bits) {
        let vector = lanes::padded(letters, at);
        *bits = (mask(|lane| test(vector[lane])) & first_lanes(count - at)).to_le_bytes();
    }
    bits
}

#[inline(always)]
fn score(letter: u8) -> u8 {
    letter.wrapping_sub(b'!')
}

/// A bit for each of the first `count` lanes, which must be some.
#[inline(always)]
fn first_lanes(count: usize) -> u64 {
    u64::MAX >> LANES.saturating_sub(count)
}
