//! The codecs for a column of names, each of which ends with a zero.
//!
//! CRAM 3.0 has only gzip for them. A library would search every byte for repeats, but we know where
//! those are: a name is its mate's, or else starts like the last one from the same part of a flowcell.

mod tokeniser;

use std::ops::Range;

use logstep_align::Simd;
use logstep_compressed::deflater::{self, Repeat};

pub use self::tokeniser::Tokeniser;

/// One name of the column.
#[derive(Clone, Copy)]
pub struct Name {
    pub start: u32,
    pub length: u32,
    /// How many names back it is known to have come before, or else 0.
    pub repeats: u32,
}

/// Where the last name started that had some beginning, by a hash of that.
struct Beginnings([u32; 1 << HASH_BITS]);

const HASH_BITS: u32 = 11;

/// It says deflate, and gives no date, name or system.
const GZIP_HEAD: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];

impl Name {
    /// Where it lies in the text of a container whose `first` name is given.
    #[inline(always)]
    fn place_after(&self, first: &Self) -> Range<usize> {
        let start = (self.start - first.start) as usize;
        start..start + self.length as usize
    }
}

/// Appends the `text` of some `names`.
pub fn gzip(text: &[u8], names: &[Name], out: &mut Vec<u8>) {
    out.extend(GZIP_HEAD);
    Simd::detect().specialize(
        #[inline(always)]
        |simd| deflate(simd, text, names, out),
    );
    out.extend([crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes).as_flattened());
}

/// Each name gets one repeat at most. It starts with the zero before the name, so the first serves none.
#[inline(always)]
fn deflate(simd: Simd, text: &[u8], names: &[Name], out: &mut Vec<u8>) {
    let (mut repeats, mut beginnings) = (Vec::with_capacity(names.len()), Beginnings([0; _]));
    let (mut done, mut index) = (0, 2);
    while done < text.len() {
        let piece = done..text.len().min(done + usize::from(u16::MAX));
        repeats.clear();
        while let Some(name) = names.get(index)
            && let Range { start, end } = name.place_after(&names[0])
            && end <= piece.end
        {
            let (own, back) = (start - 1..end, name.repeats as usize);
            let distance_to = |back: usize| (name.start - names[index - back].start) as usize;
            let (length, distance) = match distance_to(back) {
                distance @ 1..=Repeat::FARTHEST if back < index => (own.len(), distance),
                _ => beginnings.search(simd, text, own.clone(), distance_to(1)),
            };
            if length >= Repeat::SHORTEST && own.start >= done {
                let [start, length, distance] =
                    [own.start - done, length, distance].map(|it| it as u16);
                repeats.push(Repeat { start, length, distance });
            }
            index += 1;
        }
        done = piece.end;
        deflater::encode(&text[piece], &repeats, done == text.len(), out);
    }
}

impl Beginnings {
    /// The length and the distance of a repeat with which a `name` starts. The one before it is a `step` away.
    #[inline(always)]
    fn search(
        &mut self,
        simd: Simd,
        text: &[u8],
        name: Range<usize>,
        step: usize,
    ) -> (usize, usize) {
        let Some(own) = text[name.start..].first_chunk() else { return (0, 0) };
        let valid = u64::MAX >> own.len().saturating_sub(name.len());
        // Illumina's names end in a tile and two coordinates. Most others end in a serial number.
        let colons = simd.equal(own, &[b':'; _]) & valid | 1;
        let tile_end = (colons ^ 1 << colons.ilog2()).checked_ilog2();
        let tile_end = tile_end.unwrap_or(valid.count_ones().saturating_sub(4)) as usize;

        let mut distances = [step; 3];
        for (distance, end) in distances[1..].iter_mut().zip([tile_end.saturating_sub(2), tile_end])
        {
            let last =
                text[..name.start + end].last_chunk().map_or(0, |&it| u128::from_le_bytes(it));
            let last = last.unbounded_shr(8 * 16usize.saturating_sub(end) as u32);
            let hash = (last as u64 ^ (last >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let latest = &mut self.0[(hash >> (64 - HASH_BITS)) as usize];
            *distance = name.start - std::mem::replace(latest, name.start as u32) as usize;
        }
        let mut best = (0, 0);
        for distance in distances {
            let distance = distance.clamp(1, Repeat::FARTHEST);
            let Some(other) = text[name.start - distance..].first_chunk() else { continue };
            let length = (simd.equal(own, other) & valid).trailing_ones() as usize;
            best = std::hint::select_unpredictable(length > best.0, (length, distance), best);
        }
        if best.0 == own.len() {
            let rest = text[name.start - best.1..].iter().zip(&text[name]);
            best.0 = rest.take_while(|(other, own)| other == own).count();
        }
        best
    }
}
