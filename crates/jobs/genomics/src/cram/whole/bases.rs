//! A read's bases. Those that face no position take two bits each. With the reference they give a
//! forecast of the read, and a list of corrections follows.

use anyhow::{Context, Result};
use logstep_align::{Hit, Operation};

use super::DAMAGED;
use crate::{
    allele::{self, BASES},
    bits::{Reader, Writer},
    cram::sam::reverse_complement,
};

/// `reference` is what `hit` covers, and `forecast` is memory to work in.
pub fn write(
    bases: &[u8],
    hit: Option<&Hit>,
    reference: &[u8],
    forecast: &mut Vec<u8>,
    out: &mut Writer,
) {
    let is_reverse = hit.is_some_and(|hit| hit.reverse);
    let unaligned = |index: usize| {
        let mut base = [bases[if is_reverse { bases.len() - 1 - index } else { index }]];
        if is_reverse {
            reverse_complement(&mut base);
        }
        let code = allele::code(base[0]);
        out.fixed(code.into(), 2);
        Ok(code)
    };
    foretell(bases.len(), hit, reference, forecast, unaligned).expect("writing cannot fail");
    let mut done = 0;
    if bases != forecast {
        for (index, (&base, _)) in
            bases.iter().zip(&*forecast).enumerate().filter(|(_, (a, b))| a != b)
        {
            out.flag(true);
            out.number((index - done) as u32, 4);
            out.flag(allele::is_base(base));
            match allele::is_base(base) {
                true => out.fixed(allele::code(base).into(), 2),
                false => out.fixed(base.into(), 8),
            }
            done = index + 1;
        }
    }
    out.flag(false);
}

/// `hit` must be of a read of this `length`.
pub fn read(
    bits: &mut Reader,
    length: usize,
    hit: Option<&Hit>,
    reference: &[u8],
    bases: &mut Vec<u8>,
) -> Result<()> {
    foretell(length, hit, reference, bases, |_| Ok(bits.fixed(2)? as u8))?;
    let mut done = 0;
    while bits.flag()? {
        let index = done + bits.number(4)? as usize;
        *bases.get_mut(index).context(DAMAGED)? =
            if bits.flag()? { BASES[bits.fixed(2)? as usize] } else { bits.fixed(8)? as u8 };
        done = index + 1;
    }
    Ok(())
}

/// The read as it would have been sequenced if it had no mismatch. `unaligned` gives the code of a
/// base that faces no position, by its index as the genome runs.
fn foretell(
    length: usize,
    hit: Option<&Hit>,
    mut reference: &[u8],
    forecast: &mut Vec<u8>,
    mut unaligned: impl FnMut(usize) -> Result<u8>,
) -> Result<()> {
    let mut spell = |forecast: &mut Vec<u8>, bases: usize| {
        for _ in 0..bases {
            forecast.push(BASES[usize::from(unaligned(forecast.len())?)]);
        }
        anyhow::Ok(())
    };
    forecast.clear();
    let Some(hit) = hit else { return spell(forecast, length) };
    spell(forecast, hit.clipped[0] as usize)?;
    for &operation in hit.cigar {
        let mut take = |bases: u32| reference.split_off(..bases as usize).context(DAMAGED);
        match operation {
            Operation::Match(bases) => forecast.extend_from_slice(take(bases)?),
            Operation::Insertion(bases) => spell(forecast, bases as usize)?,
            Operation::Deletion(bases) => drop(take(bases)?),
        }
    }
    spell(forecast, hit.clipped[1] as usize)?;
    if hit.reverse {
        reverse_complement(forecast);
    }
    Ok(())
}
