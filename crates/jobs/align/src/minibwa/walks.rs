//! Finds where a row's suffix lies in the genome, by walking back along the text to a sampled row.
//!
//! This takes the place of minibwa's own walk, which never ends if the rows of a forged index lead round
//! in a circle. No number of steps tells that from a sound index, since a walk may be as long as a contig
//! that has exact copies. But with its [counts right](super::bounds), no two rows lead to the same one.
//! So a walk that meets no sampled row comes back to where it began.

use std::{
    ffi::c_void,
    slice,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rayon::prelude::*;

use super::{bounds, ffi};
use crate::{Simd, prefetch};

/// So many walks take turns, so that each finds its next block in the cache.
const ABREAST: usize = 32;

/// minibwa's view of the transform, and what walks have found out about it.
#[repr(C)]
pub struct Transform {
    /// It comes first, so minibwa's pointer to it is one to the whole.
    pub raw: ffi::Bwt,
    met_circle: AtomicBool,
}

impl Transform {
    /// # Safety
    ///
    /// The blocks and samples of `raw` must outlive it.
    pub unsafe fn new(raw: ffi::Bwt) -> Self {
        Self { raw, met_circle: AtomicBool::new(false) }
    }

    /// Whether a seed has been dropped because its row has no position.
    pub fn has_met_circle(&self) -> bool {
        self.met_circle.load(Relaxed)
    }

    /// Whether every row leads to a sampled one. That takes a step for each base of both strands.
    pub fn is_free_of_circles(&self) -> bool {
        let ffi::Bwt { sample_count, sampling_bits, symbols, .. } = self.raw;
        let steps_from = |first: usize| {
            let samples = (first as u64..sample_count).take(ABREAST);
            let mut rows = Vec::from_iter(samples.map(|it| self.before(it << sampling_bits)));
            self.walk(&mut rows, |_, steps| 1 + steps);
            rows.into_iter().sum::<u64>()
        };
        let firsts = (0..sample_count as usize).into_par_iter().step_by(ABREAST);
        firsts.map(steps_from).sum::<u64>() == symbols + 1
    }

    /// Replaces each of `rows` by the `outcome` of the sampled row that it leads to, and the steps taken.
    /// One that leads to none gets the text's length, which is in no contig.
    fn walk(&self, rows: &mut [u64], outcome: impl Fn(u64, u64) -> u64) {
        Simd::detect().run(
            #[inline(always)]
            || self.walk_abreast(rows, outcome),
        );
    }

    #[inline(always)]
    fn walk_abreast(&self, rows: &mut [u64], outcome: impl Fn(u64, u64) -> u64) {
        // Walks differ widely in length, so a new one takes the place of each that ends.
        let (mut walks, mut going, mut waiting) = ([(0, 0, 0); ABREAST], 0, 0..rows.len());
        while going > 0 || !waiting.is_empty() {
            for number in waiting.by_ref().take(ABREAST - going) {
                walks[going] = (number, rows[number], 0);
                going += 1;
            }
            // In a loop of their own, the prefetches wait for their pages together.
            walks[..going].iter().for_each(|&(_, row, _)| self.prefetch(row));
            for walk in 0..std::mem::take(&mut going) {
                let (number, row, steps) = walks[walk];
                if row.trailing_zeros() >= self.raw.sampling_bits {
                    rows[number] = outcome(row, steps);
                    continue;
                }
                let next = self.before(row);
                if next == rows[number] {
                    self.met_circle.store(true, Relaxed);
                    rows[number] = self.raw.symbols;
                    continue;
                }
                walks[going] = (number, next, steps + 1);
                going += 1;
            }
        }
    }

    /// The row of the suffix that is one base longer. The whole text's leads to the empty one's.
    #[inline(always)]
    fn before(&self, row: u64) -> u64 {
        if row == self.raw.primary {
            return 0;
        }
        let place = row - u64::from(row > self.raw.primary);
        let block = self.blocks()[(place / 128) as usize].map(u64::from_le_bytes);
        let symbol = (block[4 + (place % 128 / 32) as usize] >> (place % 32 * 2) & 3) as usize;
        let half = (place % 128 / 64) as usize;
        let in_half = bounds::tally([block[4 + 2 * half], block[5 + 2 * half]], &mut (place % 64));
        let earlier = (block[symbol] << 8 >> 8) + half as u64 * (block[symbol] >> 56);
        1 + self.raw.cumulative[symbol] + earlier + in_half[symbol]
    }

    #[inline(always)]
    fn prefetch(&self, row: u64) {
        let bits = self.raw.sampling_bits;
        match row.trailing_zeros() >= bits {
            true => prefetch(self.samples().as_flattened(), 8 * (row >> bits) as usize),
            false => prefetch(self.blocks().as_flattened().as_flattened(), row as usize / 128 * 64),
        }
    }

    #[inline(always)]
    fn blocks(&self) -> &[bounds::Block] {
        // SAFETY: See `new`.
        unsafe { slice::from_raw_parts(self.raw.blocks.cast(), self.raw.block_words as usize / 8) }
    }

    #[inline(always)]
    fn samples(&self) -> &[[u8; 8]] {
        // SAFETY: See `new`.
        unsafe { slice::from_raw_parts(self.raw.samples.cast(), self.raw.sample_count as usize) }
    }
}

// SAFETY: Nothing behind its pointers changes.
unsafe impl Sync for Transform {}

/// What minibwa calls to turn rows into positions. `build.rs` puts its own function of this name aside.
///
/// # Safety
///
/// `rows` must point to `count` rows of the transform.
#[cfg_attr(minibwa_recompiled, unsafe(export_name = "mb_bwt_sa_batch"))]
#[cfg_attr(not(minibwa_recompiled), allow(dead_code))]
unsafe extern "C" fn locate(_pool: *mut c_void, transform: &Transform, count: i64, rows: *mut u64) {
    let Ok(count @ 1..) = usize::try_from(count) else { return };
    let position = |sampled: u64, steps| {
        let sample = transform.samples()[(sampled >> transform.raw.sampling_bits) as usize];
        u64::from_le_bytes(sample).wrapping_add(steps)
    };
    // SAFETY: The caller's promise.
    transform.walk(unsafe { slice::from_raw_parts_mut(rows, count) }, position);
}
