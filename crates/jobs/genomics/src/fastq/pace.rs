//! Guesses where a slice lies in the second file of a pair.
//!
//! The two files compress differently, and the difference changes from tile to tile. Bytes that are
//! wrongly taken for a slice's are read twice. Those that are wrongly left out are inflated while
//! later tasks wait. So a guess leaves margins, as wide as recent slices show that they must be.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Slices start in blocks, which are seldom longer than this.
pub const BLOCK_BYTES: u64 = 64 << 10;

/// How a file's latest slices went. It decides only what is read early.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pace {
    /// Their mean size.
    slice_bytes: f64,
    /// By how much the last few were larger. Each ends anywhere in a block, but that does not add up.
    excess_bytes: f64,
    /// The most that this has been, either way, or that one slice has stood out. It is slowly forgotten.
    error_bytes: f64,
}

impl Pace {
    pub fn new(slice_bytes: f64) -> Self {
        Self { slice_bytes, excess_bytes: 0.0, error_bytes: slice_bytes / 256.0 }
    }

    /// Takes in some more `slices`, which had so many `bytes` in all.
    pub fn after(self, bytes: u64, slices: u64) -> Self {
        let error = bytes as f64 / slices as f64 - self.slice_bytes;
        let excess_bytes = self.excess_bytes + (error - self.excess_bytes) / 8.0;
        let sudden = 0.75 * (error.abs() - 2.0 * BLOCK_BYTES as f64);
        Self {
            slice_bytes: self.slice_bytes + error / 32.0,
            excess_bytes,
            error_bytes: excess_bytes.abs().max(sudden).max(self.error_bytes * 0.99),
        }
    }

    /// Bytes that very likely belong to the slice that comes `lead` after the one at `offset`.
    pub fn guess(self, offset: u64, lead: u64) -> Range<u64> {
        let start = offset as f64 + lead as f64 * self.slice_bytes;
        let margin = lead as f64 * self.error_bytes.max(self.slice_bytes / 2048.0);
        (start + margin) as u64..(start + self.slice_bytes - margin) as u64
    }

    /// The same without any margin.
    pub fn likely(self, offset: u64, lead: u64) -> Range<u64> {
        let start = offset as f64 + lead as f64 * self.slice_bytes;
        start as u64..(start + self.slice_bytes) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows slices whose sizes wander by `spread` every few, as tiles do. Gives the shares of the
    /// bytes that are read twice, and that are left to be inflated while others wait.
    fn follow(spread: f64) -> (f64, f64) {
        const MEAN: f64 = 64e6;
        let (mut rng, mut size) = (fastrand::Rng::with_seed(1), MEAN);
        let mut starts = vec![(0, Pace::new(MEAN))];
        for slice in 0..2000 {
            if rng.u8(..4) == 0 {
                size = MEAN * (1.0 + spread * (2.0 * rng.f64() - 1.0));
            }
            let (offset, pace) = starts[slice];
            starts.push((offset + size as u64, pace.after(size as u64, 1)));
        }
        let (mut twice, mut left) = (0, 0);
        for slice in 64..2000 {
            let guess =
                |lead: usize| starts[slice - lead].1.guess(starts[slice - lead].0, lead as u64);
            let guesses =
                [64, 32, 16, 8, 4, 2, 1].map(guess).into_iter().filter(|it| !it.is_empty());
            let read = guesses.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap();
            let (start, end) = (starts[slice].0, starts[slice + 1].0);
            twice += start.saturating_sub(read.start) + read.end.saturating_sub(end);
            left += read.start.saturating_sub(start) + end.saturating_sub(read.end);
        }
        (twice as f64 / starts[2000].0 as f64, left as f64 / starts[2000].0 as f64)
    }

    #[test]
    fn little_is_read_twice_and_little_is_left_though_the_files_drift_apart() {
        for spread in [0.0, 0.01, 0.03, 0.1] {
            let (twice, left) = follow(spread);
            assert!(twice < 0.05 && left < 0.01 + 2.0 * spread, "{spread}: {twice}, {left}");
        }
    }
}
