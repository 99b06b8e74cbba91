//! An aligned read as it crosses the first shuffle.
//!
//! The pair's order holds its start and its [`Rank`]. Its value is an [`Envelope`], which is all else that
//! duplicate marking needs, then a body in the format of the caller.

mod adapter;
mod circle;
mod envelope;
mod fragment;
mod mates;
pub mod packed;
pub mod plain;
mod rank;
mod segment;

use std::ops::Range;

use anyhow::Result;
use logstep_align::Hit;
use serde::{Deserialize, Serialize};

pub use self::{
    circle::Circle,
    envelope::{Envelope, Mate, Molecule},
    fragment::Fragment,
    rank::Rank,
};
use crate::Read;

/// A read as the aligner left it.
#[derive(Clone, Copy)]
pub struct Aligned<'a> {
    pub read: Read<'a>,
    pub hit: Hit<'a>,
    pub mate: Option<Hit<'a>>,
    /// Which of its lane's two files it came from, if there are two.
    pub number: Option<usize>,
}

/// Where a read that has been written belongs among the others.
pub struct Written {
    pub span: Range<u64>,
}

impl Aligned<'_> {
    /// Its bases and qualities as the genome runs.
    #[inline(always)]
    fn orient(&self, bases: &mut Vec<u8>, qualities: &mut Vec<u8>) {
        bases.clear();
        qualities.clear();
        if self.hit.reverse {
            reverse_into(self.read.bases, complement, bases);
            reverse_into(self.read.qualities, |quality| quality, qualities);
        } else {
            bases.extend_from_slice(self.read.bases);
            qualities.extend_from_slice(self.read.qualities);
        }
    }

    #[inline(always)]
    fn envelope(&self) -> Envelope {
        let length = (self.hit.end - self.hit.start) as u16;
        Envelope {
            molecule: Molecule::of(&self.hit, self.mate.as_ref(), self.read.library),
            length,
            mapping_quality: self.hit.quality,
            mate: Mate::Apart,
        }
    }
}

const CUT_SHORT: &str = "a read is cut short";

fn append(value: &impl Serialize, out: &mut Vec<u8>) -> Result<()> {
    *out = postcard::to_extend(value, std::mem::take(out))?;
    Ok(())
}

/// Reads what [`append`] wrote, and moves past it.
#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

/// Swaps A with T and C with G, so no other letter can turn into one of them.
#[inline(always)]
pub fn complement(base: u8) -> u8 {
    base ^ if base & 2 == 0 { b'A' ^ b'T' } else { b'C' ^ b'G' }
}

/// Fills `out` with `text` backwards, a vector at a time.
#[inline(always)]
fn reverse_into(text: &[u8], turn: impl Fn(u8) -> u8, out: &mut Vec<u8>) {
    const LANES: usize = 32;
    let Some(head) = text.first_chunk::<LANES>() else {
        return out.extend(text.iter().rev().map(|&byte| turn(byte)));
    };
    let turned = |chunk: &[u8; LANES]| {
        let mut turned = [0; LANES];
        for (lane, turned) in turned.iter_mut().enumerate() {
            *turned = turn(chunk[LANES - 1 - lane]);
        }
        turned
    };
    for chunk in text.as_rchunks().1.iter().rev() {
        out.extend_from_slice(&turned(chunk));
    }
    // The last vector overlaps the one before it.
    out.truncate(text.len() - LANES);
    out.extend_from_slice(&turned(head));
}
