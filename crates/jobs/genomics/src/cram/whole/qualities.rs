//! A read's qualities, in one of two codes.
//!
//! Today's sequencers give a few values, and mostly the same one, so runs of that are counted. Older
//! ones give forty that drift along the read, so each is coded by its distance from the best nearby.

use anyhow::{Context, Result, ensure};
use logstep_align::Simd;
use smallvec::SmallVec;

use super::DAMAGED;
use crate::{
    bits::{Reader, Writer},
    lanes::{self, LANES, mask, pop_lowest},
};

/// A read with more values than this is coded in blocks.
const MOST_BINS: usize = 8;

const BLOCK: usize = 16;

/// Where the first block's best is expected.
const USUAL_BEST: u8 = b'!' + 40;

/// The bits that a number takes under each of four orders, a byte for each. A block's sums fit too.
const COSTS: [u32; 128] = {
    let (mut costs, mut index) = ([0; 128], 0u32);
    while index < 4 * 128 {
        let (value, order) = (index / 4, index % 4);
        costs[value as usize] |= (2 * (value + (1 << order)).ilog2() + 1 - order) << (8 * order);
        index += 1;
    }
    costs
};

/// `qualities` are letters of a FASTQ file.
pub fn write(qualities: &[u8], out: &mut Writer) {
    // Many reads end in a run of the worst value.
    let Some(&last) = qualities.last() else { return };
    let repeats = qualities.iter().rev().take_while(|&&quality| quality == last).count() - 1;
    out.number(repeats as u32, 0);
    let qualities = &qualities[..qualities.len() - repeats];

    Simd::detect().run(
        #[inline(always)]
        || {
            let bins = bins(qualities);
            out.flag(bins.is_some());
            match bins {
                Some(bins) => write_runs(qualities, &bins, out),
                None => write_blocks(qualities, out),
            }
        },
    )
}

pub fn read(bits: &mut Reader, length: usize, qualities: &mut Vec<u8>) -> Result<()> {
    qualities.clear();
    if length > 0 {
        let coded = length.checked_sub(bits.number(0)? as usize).context(DAMAGED)?;
        match bits.flag()? {
            true => read_runs(bits, coded, qualities)?,
            false => read_blocks(bits, coded, qualities)?,
        }
        qualities.resize(length, *qualities.last().context(DAMAGED)?);
    }
    Ok(())
}

/// Each value with its count, commonest first, if they are few.
#[inline(always)]
fn bins(qualities: &[u8]) -> Option<SmallVec<[(u8, u32); MOST_BINS]>> {
    let mut bins = SmallVec::<[(u8, u32); MOST_BINS]>::new();
    for at in (0..qualities.len()).step_by(LANES) {
        let (vector, _, mut uncounted) = lanes::load(qualities, at);
        let mut bin = 0;
        while uncounted != 0 {
            if bin == MOST_BINS {
                return None;
            } else if bin == bins.len() {
                bins.push((vector[uncounted.trailing_zeros() as usize], 0));
            }
            let (quality, count) = &mut bins[bin];
            let found = uncounted & mask(|lane| vector[lane] == *quality);
            *count += found.count_ones();
            (uncounted, bin) = (uncounted ^ found, bin + 1);
        }
    }
    bins.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    Some(bins)
}

/// Lists the bins. Then come a run of the first, one of the others, a run of the first, and so on.
#[inline(always)]
fn write_runs(qualities: &[u8], bins: &[(u8, u32)], out: &mut Writer) {
    out.fixed(bins.len() as u32 - 1, 3);
    bins.iter().for_each(|&(quality, _)| out.fixed(quality.into(), 8));
    let (usual, count) = bins[0];
    let order = (count / (qualities.len() as u32 - count + 1)).checked_ilog2().unwrap_or(0).min(7);
    out.fixed(order, 3);
    let (mut ranks, mut done) = ([0; 256], 0);
    (0..).zip(&bins[1..]).for_each(|(rank, &(quality, _))| ranks[usize::from(quality)] = rank);
    for at in (0..qualities.len()).step_by(LANES) {
        let (vector, first, valid) = lanes::load(qualities, at);
        let mut others = valid & mask(|lane| vector[lane] != usual);
        while let Some(lane) = pop_lowest(&mut others) {
            let rank: u8 = ranks[usize::from(qualities[first + lane])];
            out.number((first + lane - done) as u32, order);
            out.unary(rank.into(), bins.len() as u32 - 2);
            done = first + lane + 1;
        }
    }
    if done < qualities.len() {
        out.number((qualities.len() - done) as u32, order);
    }
}

fn read_runs(bits: &mut Reader, length: usize, qualities: &mut Vec<u8>) -> Result<()> {
    let (mut bins, last) = ([0; MOST_BINS], bits.fixed(3)? as usize);
    for bin in &mut bins[..=last] {
        *bin = bits.fixed(8)? as u8;
    }
    let order = bits.fixed(3)?;
    qualities.resize(length, bins[0]);
    let mut done = 0;
    while done < length {
        done += bits.number(order)? as usize;
        ensure!(done <= length, DAMAGED);
        if let Some(other) = qualities.get_mut(done) {
            *other = bins[1 + bits.unary(last.saturating_sub(1) as u32)? as usize];
            done += 1;
        }
    }
    Ok(())
}

fn write_blocks(qualities: &[u8], out: &mut Writer) {
    let mut before = USUAL_BEST;
    for block in qualities.chunks(BLOCK) {
        let best = block.iter().copied().max().unwrap_or(before);
        out.number(2 * u32::from(best.abs_diff(before)) - u32::from(best > before), 1);
        let costs: u32 = block.iter().map(|quality| COSTS[usize::from(best - quality) & 127]).sum();
        let order = (0..4).min_by_key(|order| (costs >> (8 * order)) as u8).unwrap_or(0);
        out.fixed(order, 2);
        block.iter().for_each(|quality| out.number((best - quality).into(), order));
        before = best;
    }
}

fn read_blocks(bits: &mut Reader, length: usize, qualities: &mut Vec<u8>) -> Result<()> {
    qualities.resize(length, 0);
    let mut best = USUAL_BEST;
    for block in qualities.chunks_mut(BLOCK) {
        let change = bits.number(1)?;
        let steps = change.div_ceil(2) as u8;
        best = if change % 2 == 1 { best.wrapping_add(steps) } else { best.wrapping_sub(steps) };
        let order = bits.fixed(2)?;
        for quality in block {
            *quality = best.wrapping_sub(bits.number(order)? as u8);
        }
    }
    Ok(())
}
