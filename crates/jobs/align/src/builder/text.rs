//! The text that the FM-index is of: the genome, then its reverse complement.

use rayon::prelude::*;

use crate::{Genome, simd::prefetch};

/// Two bits a base, the first in the highest bits, so that words compare as their bases do.
pub struct Text {
    words: Vec<[u8; 8]>,
    len: u64,
}

impl Text {
    pub fn both_strands(genome: &Genome) -> Self {
        let (packed, size) = (genome.packed(), genome.size());
        let forward = |at: u64| u64::from(packed[at as usize / 4] >> (at % 4 * 2) & 3);
        let base = |at: u64| match at {
            _ if at < size => forward(at),
            _ if at < 2 * size => 3 - forward(2 * size - 1 - at),
            _ => 0,
        };
        let word =
            |index: u64| (32 * index..32 * index + 32).fold(0, |word, at| word << 2 | base(at));
        let indices = (0..(2 * size).div_ceil(32) as usize + 1).into_par_iter();
        Self {
            words: indices.map(|index| word(index as u64).to_ne_bytes()).collect(),
            len: 2 * size,
        }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// The 32 bases from `at` on. Those past the end read as A.
    #[inline]
    pub fn key(&self, at: u64) -> u64 {
        let Some(&[first, second]) =
            self.words.get(at as usize / 32..).and_then(<[_]>::first_chunk)
        else {
            return 0;
        };
        let both =
            u128::from(u64::from_ne_bytes(first)) << 64 | u128::from(u64::from_ne_bytes(second));
        (both << (at % 32 * 2) >> 64) as u64
    }

    #[inline]
    pub fn base(&self, at: u64) -> u8 {
        (self.key(at) >> 62) as u8
    }

    #[inline]
    pub fn prefetch(&self, at: u64) {
        prefetch(self.words.as_flattened(), at as usize / 32 * 8);
        prefetch(self.words.as_flattened(), at as usize / 32 * 8 + 8);
    }
}
