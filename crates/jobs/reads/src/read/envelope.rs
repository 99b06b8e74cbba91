//! What every read starts with, in three bytes for most reads.
//!
//! Those bytes hold the [`Fields`] below. What does not fit a field follows as a varint. Positions
//! are coded against the read's start, which the pair's order holds.

use anyhow::{Context, Result};
use logstep_align::Hit;
use xxhash_rust::xxh3::xxh3_64;

use super::{Aligned, CUT_SHORT, append, take};
use crate::Library;

/// All that duplicate marking and thinning need to know of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    pub molecule: Molecule,
    /// The positions that it covers.
    pub length: u16,
    pub mapping_quality: u8,
    pub mate: Mate,
}

/// The same for all reads of one end of one molecule: duplicates begin at the same base, and so do
/// their mates, whatever was clipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Molecule {
    own: Origin,
    mate: Option<Origin>,
    library: Library,
}

/// What became of a read's mate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mate {
    /// It has none, or nothing is amiss with it.
    Apart,
    /// The two are merged into one.
    Merged,
    /// It is unmapped or in the wrong place.
    Astray,
}

/// Where the sequencer began a read. That is its end if it runs backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    position: i64,
    is_reverse: bool,
}

/// From the lowest bit up.
struct Fields {
    /// 9 bits, or [`LONG`].
    length: u32,
    /// 10 bits: how far the read's origin is from that of a mate that faces it. Or else
    /// [`NO_MATE`] or [`ELSEWHERE`].
    insert: u32,
    /// 2 bits, or [`WITH_LIBRARY`].
    mate: u32,
    is_reverse: bool,
    /// Whether its origin is off its alignment's edge, as after clipping.
    is_shifted: bool,
    /// Whether its mapping quality is other than [`BEST_MAPPING_QUALITY`].
    is_doubted: bool,
}

const LONG: u32 = (1 << 9) - 1;
const ELSEWHERE: u32 = (1 << 10) - 1;
const NO_MATE: u32 = ELSEWHERE - 1;
/// Three more bytes follow, with the field's true value and the read's library.
const WITH_LIBRARY: u32 = 3;
const BEST_MAPPING_QUALITY: u8 = 60;

impl Envelope {
    /// Appends the envelope of a read that starts at `start`.
    #[inline(always)]
    pub fn write(self, start: u64, out: &mut Vec<u8>) -> Result<()> {
        let Molecule { own, mate, library } = self.molecule;
        let shift = own.position - edge(start, self.length, own.is_reverse);
        let fields = Fields {
            length: u32::from(self.length).min(LONG),
            insert: mate.map_or(NO_MATE, |mate| own.insert_to(mate).unwrap_or(ELSEWHERE)),
            mate: if library.is_named() { WITH_LIBRARY } else { self.mate as u32 },
            is_reverse: own.is_reverse,
            is_shifted: shift != 0,
            is_doubted: self.mapping_quality != BEST_MAPPING_QUALITY,
        };
        out.extend_from_slice(&fields.to_bytes());
        if library.is_named() {
            out.extend_from_slice(&(library.0 << 2 | self.mate as u32).to_le_bytes()[..3]);
        }
        if fields.length == LONG {
            append(&self.length, out)?;
        }
        if fields.is_shifted {
            append(&shift, out)?;
        }
        if fields.is_doubted {
            out.push(self.mapping_quality);
        }
        if let Some(mate) = mate.filter(|_| fields.insert == ELSEWHERE) {
            append(&((mate.position - own.position) << 1 | i64::from(mate.is_reverse)), out)?;
        }
        Ok(())
    }

    /// Splits the value of a read that starts at `start` into its envelope and its body.
    #[inline(always)]
    pub fn open(value: &[u8], start: u64) -> Result<(Self, &[u8])> {
        let (fields, mut rest) = value.split_first_chunk().context(CUT_SHORT)?;
        let fields @ Fields { is_reverse, .. } = Fields::from_bytes(*fields);
        let (mut fate, mut library) = (fields.mate, Library::default());
        if fate == WITH_LIBRARY {
            let [low, middle, high] = take(&mut rest)?;
            let bits = u32::from_le_bytes([low, middle, high, 0]);
            (fate, library) = (bits & 3, Library(bits >> 2));
        }
        let length = if fields.length == LONG { take(&mut rest)? } else { fields.length as u16 };
        let shift = if fields.is_shifted { take(&mut rest)? } else { 0 };
        let mapping_quality =
            if fields.is_doubted { take(&mut rest)? } else { BEST_MAPPING_QUALITY };
        let own = Origin { position: edge(start, length, is_reverse), is_reverse };
        let own = own.moved(shift, is_reverse);
        let mate = match (fields.insert, i64::from(fields.insert)) {
            (NO_MATE, _) => None,
            (ELSEWHERE, _) => Some(take(&mut rest).map(|it: i64| own.moved(it >> 1, it & 1 == 1))?),
            (_, insert) => Some(own.moved(if is_reverse { -insert } else { insert }, !is_reverse)),
        };
        let molecule = Molecule { own, mate, library };
        let mate = match fate {
            0 => Mate::Apart,
            1 => Mate::Merged,
            _ => Mate::Astray,
        };
        Ok((Self { molecule, length, mapping_quality, mate }, rest))
    }

    /// The reads that it stands for.
    #[inline]
    pub fn reads(self) -> u8 {
        1 + u8::from(self.mate == Mate::Merged)
    }
}

impl Molecule {
    #[inline(always)]
    pub fn of(own: &Hit, mate: Option<&Hit>, library: Library) -> Self {
        Self { own: Origin::of(own), mate: mate.map(Origin::of), library }
    }

    /// How far ahead of its read the mate began, if they face each other. Nothing if they do not.
    #[inline]
    pub fn insert(self) -> Option<u32> {
        self.own.distance_to(self.mate?)
    }

    /// A number that both mates have, and hardly any molecule with other ends or of another library.
    #[inline]
    pub fn fragment(self) -> u32 {
        let number = |origin: Origin| (origin.position as u32) << 1 | u32::from(origin.is_reverse);
        let (own, mate) = (number(self.own), self.mate.map_or(u32::MAX, number));
        own.min(mate).wrapping_mul(0x9e37_79b9).wrapping_add(own.max(mate)) ^ self.library.0
    }

    /// The same, in a library of its own with only the molecules whose `reads` have the same bases.
    ///
    /// Where duplicates are kept, its ends would not tell which reads are its own.
    pub fn set_apart(self, reads: [Option<&Aligned>; 2]) -> Self {
        let bases = reads.into_iter().flatten().map(|read| xxh3_64(read.read.bases));
        Self { library: Library::named(&bases.fold(0, u64::wrapping_add).to_le_bytes()), ..self }
    }

    /// The same molecule, so many positions further on.
    #[inline]
    pub fn moved(mut self, by: i64) -> Self {
        let moved = |origin: Origin| origin.moved(by, origin.is_reverse);
        (self.own, self.mate) = (moved(self.own), self.mate.map(moved));
        self
    }

    /// A hash of its library and of where its read began, and the same for its mate.
    #[inline]
    pub fn ends(self) -> (u64, Option<u64>) {
        let hash = |Origin { position, is_reverse }| {
            let number = (position as u64) << 1 | u64::from(is_reverse);
            xxh3_64(&(number << Library::BITS | u64::from(self.library.0)).to_le_bytes())
        };
        (hash(self.own), self.mate.map(hash))
    }
}

impl Origin {
    #[inline(always)]
    fn of(hit: &Hit) -> Self {
        let position = match hit.reverse {
            false => hit.start as i64 - i64::from(hit.clipped[0]),
            true => hit.end as i64 + i64::from(hit.clipped[1]),
        };
        Self { position, is_reverse: hit.reverse }
    }

    /// The distance to a mate's origin, if the mate faces this read from near by.
    #[inline(always)]
    fn insert_to(self, mate: Self) -> Option<u32> {
        self.distance_to(mate).filter(|&it| it < NO_MATE)
    }

    /// The same from however far.
    #[inline(always)]
    fn distance_to(self, mate: Self) -> Option<u32> {
        let ahead = mate.position - self.position;
        let insert = u32::try_from(if self.is_reverse { -ahead } else { ahead }).ok()?;
        (mate.is_reverse != self.is_reverse).then_some(insert)
    }

    #[inline]
    fn moved(self, by: i64, is_reverse: bool) -> Self {
        Self { position: self.position.wrapping_add(by), is_reverse }
    }
}

impl Fields {
    #[inline(always)]
    fn to_bytes(&self) -> [u8; 3] {
        let flags = u32::from(self.is_reverse)
            | u32::from(self.is_shifted) << 1
            | u32::from(self.is_doubted) << 2;
        let [bytes @ .., _] =
            (self.length | self.insert << 9 | self.mate << 19 | flags << 21).to_le_bytes();
        bytes
    }

    #[inline]
    fn from_bytes([low, middle, high]: [u8; 3]) -> Self {
        let bits = u32::from_le_bytes([low, middle, high, 0]);
        Self {
            length: bits & LONG,
            insert: bits >> 9 & ELSEWHERE,
            mate: bits >> 19 & 3,
            is_reverse: bits >> 21 & 1 == 1,
            is_shifted: bits >> 22 & 1 == 1,
            is_doubted: bits >> 23 == 1,
        }
    }
}

/// The end of an alignment at which its read began.
#[inline(always)]
fn edge(start: u64, length: u16, is_reverse: bool) -> i64 {
    (start as i64).wrapping_add(if is_reverse { length.into() } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_envelope_comes_back_and_a_usual_one_takes_three_bytes() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut out = Vec::new();
        for _ in 0..100_000 {
            let (start, length) = (rng.u64(..1 << 34) >> rng.u8(..34), rng.u16(..700));
            let mut origin = || {
                let away = rng.i64(-1 << 33..1 << 33) >> rng.u8(..34);
                Origin { position: start as i64 + away, is_reverse: rng.bool() }
            };
            let (own, mate) = (origin(), Some(origin()).filter(|_| length > 9));
            let library = Library::named(&start.to_le_bytes()[..rng.usize(..3)]);
            let molecule = Molecule { own, mate, library };
            let mate = [Mate::Apart, Mate::Merged, Mate::Astray][rng.usize(..3)];
            let envelope = Envelope { molecule, length, mapping_quality: rng.u8(58..62), mate };
            out.clear();
            envelope.write(start, &mut out).unwrap();
            assert_eq!(Envelope::open(&out, start).unwrap(), (envelope, &[][..]));
            assert!(Envelope::open(&out[..out.len() - 1], start).is_err());
        }

        let own = Origin { position: 1150, is_reverse: true };
        let molecule =
            Molecule { own, mate: Some(own.moved(-400, false)), library: Library::default() };
        out.clear();
        let usual = Envelope { molecule, length: 150, mapping_quality: 60, mate: Mate::Apart };
        usual.write(1000, &mut out).unwrap();
        assert_eq!(out.len(), 3);
    }
}
