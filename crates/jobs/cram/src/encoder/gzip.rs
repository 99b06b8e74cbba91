//! Columns of text in gzip, which is all that CRAM 3.0 has for names.
//!
//! A library would search every byte for repeats, but we know where those are. A name is its mate's, or else
//! starts like the last one from the same part of a flowcell. A tag is mostly that of the read before.

use std::ops::Range;

use libdeflater::{CompressionLvl, Compressor};
use logstep_align::Simd;
use logstep_compressed::deflater::{self, Repeat};

use super::columns::Name;

/// Where the last name started that had some beginning, by a hash of that.
struct Beginnings([u32; 1 << HASH_BITS]);

const HASH_BITS: u32 = 11;

/// A sequencer's name for a pair takes no more than this.
const USUAL_BYTES: usize = 12;

/// A repeat costs about as much as so many letters. One that goes on from the name before costs nothing.
const LETTERS_A_REPEAT: usize = 4;

/// It says deflate, and gives no date, name or system.
const GZIP_HEAD: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];

/// Appends the `text` of some `names`. Each may get a repeat at both of its ends. The first starts with the
/// zero before the name, so the first name serves none.
#[inline(always)]
pub fn names(simd: Simd, text: &[u8], names: &[Name], out: &mut Vec<u8>) {
    let (mut beginnings, mut index) = (Beginnings([0; _]), 2);
    write(
        text,
        out,
        #[inline(always)]
        |piece, repeats| {
            while let Some(name) = names.get(index)
                && let Range { start, end } = name.place()
                && end <= piece.end
            {
                let (own, back) = (start - 1..end, name.repeats as usize);
                let distance_to = |back: usize| (name.start - names[index - back].start) as usize;
                let (mut length, distance) = match distance_to(back) {
                    distance @ 1..=Repeat::FARTHEST if back < index => (own.len(), distance),
                    _ => beginnings.search(simd, text, own.clone(), distance_to(1)),
                };
                let last = repeats.last_mut().filter(|it| piece.start + it.end() == own.start);
                let longer = last.filter(|_| back == 0).map(|last| {
                    let room = Repeat::LONGEST - usize::from(last.length);
                    let rest = own.start..own.end.min(own.start + room);
                    (alike(simd, text, rest, last.distance.into()), last)
                });
                match longer.filter(|(more, _)| more + LETTERS_A_REPEAT >= length) {
                    Some((more, last)) => (length, last.length) = (more, last.length + more as u16),
                    None => repeats.extend(repeat(&piece, own.start, length, distance)),
                }
                if length < own.len() {
                    let ending = shared_ending(simd, text, own.clone()).min(own.len() - length);
                    repeats.extend(repeat(&piece, end - ending, ending, own.len()));
                }
                index += 1;
            }
        },
    );
}

/// Replaces what has been `packed` of some `names` if it is unusually long, and a library's search does better.
pub fn improve(text: &[u8], names: &[Name], packed: &mut Vec<u8>) {
    if packed.len() > USUAL_BYTES * names.iter().filter(|name| name.repeats == 0).count() {
        let mut library = Compressor::new(CompressionLvl::new(2).unwrap_or_default());
        let mut shorter = vec![0; packed.len()];
        if let Ok(bytes) = library.gzip_compress(text, &mut shorter) {
            shorter[..bytes].clone_into(packed);
        }
    }
}

/// Appends the `text` of some tags, most of which are the same, and have the `usual` length.
#[inline(always)]
pub fn tags(simd: Simd, text: &[u8], usual: usize, out: &mut Vec<u8>) {
    write(
        text,
        out,
        #[inline(always)]
        |piece, repeats| {
            let mut start = piece.start.max(usual);
            while start < piece.end {
                let length =
                    alike(simd, text, start..piece.end.min(start + Repeat::LONGEST), usual);
                repeats.extend(repeat(&piece, start, length, usual));
                start += length.max(1);
            }
        },
    );
}

/// Appends a `text`, in each piece of which `find` lists the repeats.
#[inline(always)]
fn write(text: &[u8], out: &mut Vec<u8>, mut find: impl FnMut(Range<usize>, &mut Vec<Repeat>)) {
    let (mut repeats, most) = (Vec::new(), usize::from(u16::MAX));
    out.extend(GZIP_HEAD);
    for start in (0..text.len()).step_by(most) {
        let end = text.len().min(start + most);
        repeats.clear();
        find(start..end, &mut repeats);
        deflater::encode(&text[start..end], &repeats, end == text.len(), out);
    }
    out.extend([crc32fast::hash(text), text.len() as u32].map(u32::to_le_bytes).as_flattened());
}

/// Gives nothing if it is too short, or starts before its `piece`.
#[inline(always)]
fn repeat(piece: &Range<usize>, start: usize, length: usize, distance: usize) -> Option<Repeat> {
    let start = start.checked_sub(piece.start).filter(|_| length >= Repeat::SHORTEST)?;
    Some(Repeat { start: start as u16, length: length as u16, distance: distance as u16 })
}

/// How many of a `stretch`'s first bytes also lie `distance` earlier. The text's last few are not compared.
#[inline(always)]
fn alike(simd: Simd, text: &[u8], stretch: Range<usize>, distance: usize) -> usize {
    let mut end = stretch.start;
    while let Some((own, other)) =
        text[end..].first_chunk().zip(text[end - distance..].first_chunk())
    {
        let equal = simd.equal(own, other);
        end += equal.trailing_ones() as usize;
        if equal != u64::MAX || end >= stretch.end {
            break;
        }
    }
    end.min(stretch.end) - stretch.start
}

/// How many of a `name`'s last bytes the one before it ends with too.
#[inline(always)]
fn shared_ending(simd: Simd, text: &[u8], name: Range<usize>) -> usize {
    match (text[..name.end].last_chunk(), text[..name.start].last_chunk()) {
        (Some(own), Some(other)) => simd.equal(own, other).leading_ones() as usize,
        _ => 0,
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
            let length = alike(simd, text, name.clone(), distance);
            best = std::hint::select_unpredictable(length > best.0, (length, distance), best);
        }
        best
    }
}
