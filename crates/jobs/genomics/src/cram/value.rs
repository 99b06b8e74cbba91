//! What a value of the first shuffle holds under `--cram`: a part for the file, then one of the values
//! that the caller would get without `--cram`, and last that value's length. Either may be missing, and
//! most pairs have only the first, from which the reducer [restores](super::stand_ins) the caller's values.
//!
//! The file's part is a [`Candidate`], a [copy](super::verbatim), or a [`Template`] with one or both of its reads. It is made of
//! whole bytes, in the terms of a CRAM record, so the reducer has little to do but copy.

pub mod features;
pub mod name;
mod placement;
pub mod qualities;
#[cfg(test)]
mod tests;

use self::name::Name;
pub use self::placement::Placement;
use super::{
    duplicates::{Candidate, End},
    junctions::Junctions,
};
use crate::sheet::Library;

/// What the records of a pair, or of a single read, have in common.
#[derive(Clone, Copy)]
pub struct Template<'a> {
    pub name: Name<'a>,
    /// Its place among its sample's read groups.
    pub read_group: u32,
    pub library: Library,
    /// The lowest byte of its number in its batch. It only breaks ties between duplicates of the same name.
    pub number: u8,
    pub junctions: Junctions,
    pub code: qualities::Code,
}

/// What is known of a split read's other alignments.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Split<'a> {
    /// The text of the `SA` tag. It is empty unless the read is split.
    pub others: &'a [u8],
    pub is_supplementary: bool,
    pub primary_end: Option<End>,
}

/// One record, or the two of a pair.
#[derive(Clone, Copy)]
pub struct Records<'a> {
    pub template: Template<'a>,
    pub split: Split<'a>,
    /// That of the first record, and that of its mate.
    pub placements: [Placement<'a>; 2],
    /// Which of its lane's two files the first record came from, if there are two.
    pub number: Option<usize>,
    /// The [`features`] and then the [`qualities`] of each. The second is empty if it travels apart.
    pub bodies: [&'a [u8]; 2],
}

/// What a value has for the caller.
#[derive(Clone, Copy)]
pub enum ForCaller<'a> {
    /// It is empty if there is none.
    Value(&'a [u8]),
    /// The file's part [stands in](super::stand_ins) for its values.
    Restored { has_mismatches: bool },
}

/// The bits of the first byte of the file's part. Its top three are the [number](qualities::Code::number) of its code.
const IS_CANDIDATE: u8 = 1;
const IS_PAIRED: u8 = 2;
const IS_SECOND: u8 = 4;
const IS_USUAL_PAIR: u8 = 8;
const HAS_RARE_BITS: u8 = 16;
const CODE_SHIFT: u32 = 5;

/// The first byte of a [copy](super::verbatim), which no other part has.
pub const IS_COPY: u8 = IS_CANDIDATE | IS_PAIRED;

/// Those of a second byte, which most lack.
const HAS_LIBRARY: u8 = 1;
const IS_SPLIT: u8 = 2;
const HAS_JUNCTIONS: u8 = 4;

/// In place of the distance to the mate, this says that its start follows.
const FAR: i16 = i16::MIN;

/// In place of the length of the caller's value, these say that it is all there is, or is to be restored.
const ONLY_FOR_CALLER: u8 = u8::MAX;
const RESTORED_WITH_MISMATCHES: u8 = u8::MAX - 1;
const RESTORED: u8 = u8::MAX - 2;

pub const DAMAGED: &str = "a read is damaged";

/// Completes a `value` that holds the file's part, or nothing. Fails if the two parts do not fit together.
#[inline(always)]
pub fn join(value: &mut Vec<u8>, for_caller: &[u8]) -> bool {
    let length = u8::try_from(for_caller.len()).ok().filter(|&length| length < RESTORED);
    let fits = value.is_empty() || length.is_some();
    if fits {
        value.extend_from_slice(for_caller);
        value.push(length.unwrap_or(ONLY_FOR_CALLER));
    }
    fits
}

/// Completes a `value` that holds the file's part, as [`ForCaller::Restored`].
#[inline(always)]
pub fn end_stand_in(value: &mut Vec<u8>, has_mismatches: bool) {
    value.push(if has_mismatches { RESTORED_WITH_MISMATCHES } else { RESTORED });
}

/// The file's part and the caller's.
#[inline(always)]
pub fn parts(value: &[u8]) -> Option<(&[u8], ForCaller<'_>)> {
    match value.split_last()? {
        (&ONLY_FOR_CALLER, rest) => Some((&[], ForCaller::Value(rest))),
        (&last @ RESTORED.., rest) => {
            Some((rest, ForCaller::Restored { has_mismatches: last == RESTORED_WITH_MISMATCHES }))
        }
        (&length, rest) => {
            let (part, read) = rest.split_at_checked(rest.len().checked_sub(length.into())?)?;
            Some((part, ForCaller::Value(read)))
        }
    }
}

pub fn write_candidate(candidate: &Candidate, out: &mut Vec<u8>) -> postcard::Result<()> {
    postcard::to_io(&(IS_CANDIDATE, candidate), out).map(drop)
}

/// The candidate, if that is what the file's `part` holds.
#[inline(always)]
pub fn candidate(part: &[u8]) -> Option<postcard::Result<Candidate>> {
    part.strip_prefix(&[IS_CANDIDATE]).map(postcard::from_bytes)
}

impl<'a> Records<'a> {
    /// Appends all but the first record's start, which is in its pair's order.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) -> postcard::Result<()> {
        let Template { name, read_group, library, number, junctions, code } = self.template;
        let is_split = !self.split.others.is_empty();
        let rare_bits = (HAS_LIBRARY * u8::from(library.is_named()))
            | (IS_SPLIT * u8::from(is_split))
            | (HAS_JUNCTIONS * u8::from(!junctions.is_empty()));
        let (usual, code_number) = (Placement::usual_pair(&self.placements), code.number());
        let bits = self.number.map_or(0, |number| IS_PAIRED | (IS_SECOND * number as u8))
            | (IS_USUAL_PAIR * u8::from(usual.is_some()))
            | (HAS_RARE_BITS * u8::from(rare_bits != 0))
            | code_number << CODE_SHIFT;
        out.extend_from_slice(&[bits, number]);
        write_number(read_group, out);
        write_number(self.bodies[1].len() as u32, out);
        if qualities::Code::of_number(code_number).is_none() {
            out.extend_from_slice(&code.0);
        }
        if rare_bits != 0 {
            out.push(rare_bits);
        }
        if library.is_named() {
            out.extend_from_slice(&library.0.to_le_bytes()[..3]);
        }
        if is_split {
            postcard::to_io(&self.split, &mut *out)?;
        }
        if !junctions.is_empty() {
            postcard::to_io(&junctions, &mut *out)?;
        }
        match usual {
            Some(bytes) => out.extend_from_slice(&bytes),
            None => self.write_placements(out),
        }
        for text in [name.0, self.bodies[0], self.bodies[1]] {
            out.extend_from_slice(text);
        }
        Ok(())
    }

    fn write_placements(&self, out: &mut Vec<u8>) {
        let [own, mate] = &self.placements;
        own.write(out);
        if self.number.is_some() {
            let distance = i16::try_from(mate.start.wrapping_sub(own.start) as i64).unwrap_or(FAR);
            out.extend_from_slice(&distance.to_le_bytes());
            if distance == FAR {
                out.extend_from_slice(&mate.start.to_le_bytes());
            }
            mate.write(out);
        }
    }

    /// Reads the file's `part` of a value whose order has this `start`.
    #[inline(always)]
    pub fn read(mut part: &'a [u8], start: u64) -> Option<Self> {
        let rest = &mut part;
        let [bits, number] = take(rest)?;
        let (read_group, second_bytes) = (read_number(rest)?, read_number(rest)? as usize);
        let code = match qualities::Code::of_number(bits >> CODE_SHIFT) {
            Some(code) => code,
            None => qualities::Code(take(rest)?),
        };
        let (mut library, mut split, mut junctions) = Default::default();
        if bits & HAS_RARE_BITS != 0 {
            let [rare_bits] = take(rest)?;
            if rare_bits & HAS_LIBRARY != 0 {
                let [low, middle, high] = take(rest)?;
                library = Library(u32::from_le_bytes([low, middle, high, 0]));
            }
            if rare_bits & IS_SPLIT != 0 {
                (split, *rest) = postcard::take_from_bytes(rest).ok()?;
            }
            if rare_bits & HAS_JUNCTIONS != 0 {
                (junctions, *rest) = postcard::take_from_bytes(rest).ok()?;
            }
        }
        let file = (bits & IS_PAIRED != 0).then_some(usize::from(bits & IS_SECOND != 0));
        let placements = match bits & IS_USUAL_PAIR {
            0 => Self::read_placements(rest, start, file.is_some())?,
            _ => Placement::of_usual_pair(take(rest)?, start),
        };
        let name = Name::take(rest)?;
        let bodies = rest.split_at_checked(rest.len().checked_sub(second_bytes)?)?.into();
        let template = Template { name, read_group, library, number, junctions, code };
        Some(Self { template, split, placements, number: file, bodies })
    }

    #[inline(always)]
    fn read_placements(
        rest: &mut &'a [u8],
        start: u64,
        has_mate: bool,
    ) -> Option<[Placement<'a>; 2]> {
        let own = Placement::read(rest, start)?;
        if !has_mate {
            return Some([own, Placement::default()]);
        }
        let start = match i16::from_le_bytes(take(rest)?) {
            FAR => u64::from_le_bytes(take(rest)?),
            distance => start.wrapping_add_signed(distance.into()),
        };
        Some([own, Placement::read(rest, start)?])
    }

    /// Whether the mate's record is here too.
    #[inline(always)]
    pub fn has_both(&self) -> bool {
        !self.bodies[1].is_empty()
    }
}

/// One byte if it is under 255, or else five.
#[inline(always)]
fn write_number(number: u32, out: &mut Vec<u8>) {
    out.push(number.min(u8::MAX.into()) as u8);
    if number >= u8::MAX.into() {
        out.extend_from_slice(&number.to_le_bytes());
    }
}

#[inline(always)]
fn read_number(bytes: &mut &[u8]) -> Option<u32> {
    match take(bytes)? {
        [u8::MAX] => take(bytes).map(u32::from_le_bytes),
        [small] => Some(small.into()),
    }
}

#[inline(always)]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let first;
    (first, *bytes) = bytes.split_first_chunk()?;
    Some(*first)
}
