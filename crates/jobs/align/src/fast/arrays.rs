//! The reference's long arrays of satellite.
//!
//! A person's arrays are not the reference's, so a read that fits one copy best need not come from there. It
//! gets a place at little cost, and a mapping quality of 0. See `journal/real-genome.md`.

use std::{
    ops::Range,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use super::{
    minimizer::Window,
    table::{Entries, Entry, SeedTable},
};
use crate::Simd;

/// Which tiles of a genome lie in arrays. That follows from the seed table, and is worked out on first use.
pub struct Arrays {
    bases: u64,
    /// Whether each is repetitive, and whether its two neighbours are too, as far as that is known.
    tiles: Box<[AtomicU8]>,
}

const TILE: u64 = 1 << 13;

/// A tile is repetitive if most of so many of its seeds are [crowded](Arrays::is_crowded).
const PROBES: u64 = 16;

/// The states of a tile, which only ever rise.
const UNKNOWN: u8 = 0;
const REPETITIVE: u8 = 1;
const ORDINARY: u8 = 2;
/// It is repetitive, but its outermost such tile may have unique bases too, and is no part of an array.
const EDGE: u8 = 3;
const INSIDE: u8 = 4;

impl Arrays {
    /// For a genome of so many `bases`.
    pub fn new(bases: u64) -> Self {
        Self { bases, tiles: (0..bases.div_ceil(TILE)).map(|_| AtomicU8::new(UNKNOWN)).collect() }
    }

    /// Whether a seed's places crowd together, far more than so many would by chance, and over more than a
    /// short tandem repeat covers.
    #[inline(always)]
    pub fn is_crowded(&self, list: Entries) -> bool {
        const PLACES: usize = 12;
        const SPANS: Range<u64> = 500..1 << 20;
        const TIMES_AS_DENSE: u64 = 32;
        let Some(first) = list.len().checked_sub(PLACES + 1).map(|spare| spare / 2) else {
            return false;
        };
        let place = |at: usize| u64::from(Entry::decode(&list[at]).position());
        let span = place(first + PLACES).abs_diff(place(first));
        SPANS.contains(&span)
            && TIMES_AS_DENSE * span * (list.len() as u64) < PLACES as u64 * self.bases
    }

    #[inline(always)]
    pub fn contains(&self, position: u64, table: &SeedTable) -> bool {
        let tile = (position / TILE) as usize;
        match self.tiles.get(tile).map(|it| it.load(Relaxed)) {
            Some(UNKNOWN | REPETITIVE) => self.find_out(tile, table),
            state => state == Some(INSIDE),
        }
    }

    /// The parts of `span` that lie in arrays, in order and apart.
    pub fn within(&self, span: Range<u64>, table: &SeedTable) -> Vec<Range<u64>> {
        let mut parts = Vec::<Range<u64>>::new();
        let starts = (span.start / TILE * TILE..span.end).step_by(TILE as usize);
        for start in starts.filter(|&start| self.contains(start, table)) {
            let part = start.max(span.start)..span.end.min(start + TILE);
            match parts.last_mut().filter(|last| last.end == start) {
                Some(last) => last.end = part.end,
                None => parts.push(part),
            }
        }
        parts
    }

    /// Whether a `tile` is [`INSIDE`].
    #[cold]
    fn find_out(&self, tile: usize, table: &SeedTable) -> bool {
        let is_inside =
            [tile, tile.wrapping_sub(1), tile + 1].iter().all(|&it| self.is_repetitive(it, table));
        if self.tiles[tile].load(Relaxed) != ORDINARY {
            self.tiles[tile].store(if is_inside { INSIDE } else { EDGE }, Relaxed);
        }
        is_inside
    }

    fn is_repetitive(&self, tile: usize, table: &SeedTable) -> bool {
        let Some(state) = self.tiles.get(tile) else { return false };
        if state.load(Relaxed) == UNKNOWN {
            let starts =
                (0..PROBES).map(|probe| (tile as u64 * TILE + probe * (TILE / PROBES)) as i64);
            table.prefetch_planes(starts.clone());
            let key_at = |start| {
                let window = Window::new(table.planes::<1>(start)[0].map(|plane| plane as u32));
                table.key(window.kmer(window.minimizer(false)))
            };
            let (keys, mut buckets) = (Vec::from_iter(starts.map(key_at)), Vec::new());
            table.find_buckets(&keys, &mut buckets);
            let lists =
                keys.into_iter().zip(buckets).map(|(key, it)| table.list(key, it, Simd::detect()));
            let crowded = lists.filter(|list| self.is_crowded(list)).count() as u64;
            state.fetch_max(if 2 * crowded >= PROBES { REPETITIVE } else { ORDINARY }, Relaxed);
        }
        state.load(Relaxed) != ORDINARY
    }
}
