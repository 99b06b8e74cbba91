//! Chunks, and sets of them.

use std::iter;

use serde::{Deserialize, Serialize};

/// Numbers the pieces of all shared files, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk(pub u32);

/// What one host has.
#[derive(Debug)]
pub(super) struct Inventory {
    held: ChunkSet,
    /// The chunks in order of arrival, so that one index records what a subscriber has been told.
    arrivals: Vec<Chunk>,
}

/// A bitmap. A chunk beyond its end, as a peer may name, is never in it.
#[derive(Clone, Debug)]
pub(super) struct ChunkSet {
    words: Vec<u64>,
    total: u32,
}

impl Chunk {
    /// For indexing a table with an entry for each chunk.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Inventory {
    pub fn new(total: u32) -> Self {
        Self { held: ChunkSet::new(total), arrivals: Vec::new() }
    }

    pub fn total(&self) -> u32 {
        self.held.total
    }

    pub fn held(&self) -> &ChunkSet {
        &self.held
    }

    pub fn arrivals(&self) -> &[Chunk] {
        &self.arrivals
    }

    pub fn is_complete(&self) -> bool {
        self.arrivals.len() == self.total() as usize
    }

    pub fn has(&self, chunk: Chunk) -> bool {
        self.held.contains(chunk)
    }

    pub fn lacks(&self, chunk: Chunk) -> bool {
        chunk.0 < self.total() && !self.has(chunk)
    }

    /// Returns whether the chunk is new.
    pub fn gain(&mut self, chunk: Chunk) -> bool {
        let new = self.held.insert(chunk);
        self.arrivals.extend(new.then_some(chunk));
        new
    }
}

impl ChunkSet {
    pub fn new(total: u32) -> Self {
        Self { words: vec![0; total.div_ceil(64) as usize], total }
    }

    pub fn full(total: u32) -> Self {
        let mut words = vec![u64::MAX; total as usize / 64];
        words.extend((!total.is_multiple_of(64)).then_some((1 << (total % 64)) - 1));
        Self { words, total }
    }

    pub fn contains(&self, chunk: Chunk) -> bool {
        chunk.0 < self.total && self.words[chunk.index() / 64] >> (chunk.0 % 64) & 1 == 1
    }

    /// Returns whether the set has grown.
    pub fn insert(&mut self, chunk: Chunk) -> bool {
        let new = chunk.0 < self.total && !self.contains(chunk);
        if new {
            self.words[chunk.index() / 64] |= 1 << (chunk.0 % 64);
        }
        new
    }

    pub fn remove(&mut self, chunk: Chunk) {
        if self.contains(chunk) {
            self.words[chunk.index() / 64] ^= 1 << (chunk.0 % 64);
        }
    }

    /// This set's chunks that are in none of the `others`. It starts at a place that `seed` picks,
    /// and wraps round.
    pub fn without<'a>(
        &'a self,
        others: &'a [&Self],
        seed: usize,
    ) -> impl Iterator<Item = Chunk> + 'a {
        let start = seed % self.words.len().max(1);
        (start..self.words.len()).chain(0..start).flat_map(move |at| {
            let word = others.iter().fold(self.words[at], |word, other| word & !other.words[at]);
            iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)))
                .take_while(|&word| word != 0)
                .map(move |word| Chunk(at as u32 * 64 + word.trailing_zeros()))
        })
    }
}
