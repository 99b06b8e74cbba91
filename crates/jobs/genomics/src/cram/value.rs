//! What a value of the first shuffle holds under `--cram`. Its first three bits tell.

use anyhow::{Context, Result, bail};

use super::duplicates::Candidate;
use crate::{
    bits::{Reader, Writer},
    read::Recipe,
};

pub enum Value<'a> {
    /// What the caller would get without `--cram`. It is sent where no one whole read can stand for
    /// it, as when mates are merged.
    ForCaller(&'a [u8]),
    /// Of a read that comes too late for its rivals, or in another region.
    Candidate(Candidate),
    /// A [`Whole`](super::whole::Whole) read, and how the caller's value is made from it, if one is.
    Read(Option<Recipe>, Reader<'a>),
}

const FOR_CALLER: u8 = 0;
const CANDIDATE: u8 = 1;
const READ: u8 = 2;
/// The two bits below this one are the recipe.
const READ_FOR_CALLER: u8 = 4;
const KIND_BITS: u32 = 3;

impl<'a> Value<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let mut bits = Reader::new(bytes);
        let rest = bytes.get(1..).context("a value is empty")?;
        Ok(match bits.fixed(KIND_BITS)? as u8 {
            FOR_CALLER => Self::ForCaller(rest),
            CANDIDATE => Self::Candidate(postcard::from_bytes(rest)?),
            READ => Self::Read(None, bits),
            kind @ READ_FOR_CALLER.. => {
                let recipe = Recipe { is_single: kind & 1 != 0, trusts_improper: kind & 2 != 0 };
                Self::Read(Some(recipe), bits)
            }
            _ => bail!("a value is of no known kind"),
        })
    }
}

pub fn write_for_caller(value: &[u8], out: &mut Vec<u8>) {
    out.clear();
    out.push(FOR_CALLER);
    out.extend_from_slice(value);
}

pub fn write_candidate(candidate: &Candidate, out: &mut Vec<u8>) -> Result<()> {
    out.clear();
    *out = postcard::to_extend(&(CANDIDATE, candidate), std::mem::take(out))?;
    Ok(())
}

/// Writes a read that the caller does not get, unless [`set_recipe`] follows.
pub fn write_read(out: &mut Vec<u8>, encode: impl FnOnce(&mut Writer)) {
    out.clear();
    let mut bits = Writer::new(out);
    bits.fixed(READ.into(), KIND_BITS);
    encode(&mut bits);
    bits.finish();
}

pub fn set_recipe(read: &mut [u8], Recipe { is_single, trusts_improper }: Recipe) {
    read[0] ^= READ ^ (READ_FOR_CALLER | u8::from(is_single) | u8::from(trusts_improper) << 1);
}
