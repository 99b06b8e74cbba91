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
/// A row of genes, whose unit is long, is no array.
pub struct Arrays {
    bases: u64,
    /// What is known of each.
    tiles: Box<[AtomicU8]>,
}

const TILE: u64 = 1 << 13;

/// So many of a tile's seeds are tried, to see if they are [crowded](Arrays::is_crowded), and [periodic](is_periodic).
const PROBES: u8 = 16;
const BETWEEN_PROBES: usize = TILE as usize / PROBES as usize;

/// With so many crowded seeds a tile is repetitive, or may at least lie between some that are.
const MANY: u8 = PROBES / 2;
const SOME: u8 = 3;

/// An array has so many repetitive tiles close together. A shorter one costs little to search, and its reads
/// can often be told from those of its kin.
const SHORTEST: usize = 5;

/// A tile's state has these bits above the number of its crowded seeds. None is ever cleared.
const COUNTED: u8 = 1 << 5;
const OUTSIDE: u8 = 1 << 6;
const INSIDE: u8 = 1 << 7;

impl Arrays {
    /// For a genome of so many `bases`.
    pub fn new(bases: u64) -> Self {
        Self { bases, tiles: (0..bases.div_ceil(TILE)).map(|_| AtomicU8::new(0)).collect() }
    }

    /// Whether a seed's places crowd together, far more than so many would by chance, and over more than a
    /// short tandem repeat covers.
    #[inline(always)]
    pub fn is_crowded(&self, list: Entries) -> bool {
        const SPANS: Range<u64> = 500..1 << 20;
        const TIMES_AS_DENSE: u64 = 32;
        let place = |at: usize| u64::from(Entry::decode(&list[at]).position());
        // An array may be made of short tandem repeats, each of which has the fewer places.
        for places in [12, 384] {
            let Some(first) = list.len().checked_sub(places + 1).map(|spare| spare / 2) else {
                break;
            };
            let span = place(first + places).abs_diff(place(first));
            if span >= SPANS.start {
                return span < SPANS.end
                    && TIMES_AS_DENSE * span * (list.len() as u64) < places as u64 * self.bases;
            }
        }
        false
    }

    #[inline(always)]
    pub fn contains(&self, position: u64, table: &SeedTable) -> bool {
        let tile = (position / TILE) as usize;
        match self.tiles.get(tile).map(|it| it.load(Relaxed)) {
            Some(..OUTSIDE) => self.find_out(tile, table),
            state => state >= Some(INSIDE),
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

    /// Whether a `tile` is [`INSIDE`]. An array's outermost may have unique bases too, and is not.
    #[cold]
    fn find_out(&self, tile: usize, table: &SeedTable) -> bool {
        let crowded = |tile: usize| self.crowded_seeds(tile, table);
        let repetitive = |tiles: Range<usize>| tiles.filter(|&it| crowded(it) >= MANY).count();
        let (first, end) = (tile.saturating_sub(SHORTEST - 1), tile + SHORTEST);
        // Three tiles in a row ask about the same one first, so most are never probed.
        let nearest = [(tile + 1) / 3 * 3, tile, tile.wrapping_sub(1), tile + 1];
        let is_inside = nearest.iter().all(|&it| crowded(it) >= SOME)
            && repetitive(first..tile) > 0
            && repetitive(tile + 1..end) > 0
            && repetitive(first..end) >= SHORTEST
            && !is_interrupted(tile, table);
        self.tiles[tile].fetch_or(if is_inside { INSIDE } else { OUTSIDE }, Relaxed);
        is_inside
    }

    fn crowded_seeds(&self, tile: usize, table: &SeedTable) -> u8 {
        let Some(state) = self.tiles.get(tile) else { return 0 };
        if state.load(Relaxed) & COUNTED == 0 {
            let first = tile as u64 * TILE;
            let starts = (first..first + TILE).step_by(BETWEEN_PROBES);
            let starts = starts.map(|start| start as i64);
            table.prefetch_planes(starts.clone());
            let key_at = |start| {
                let window = Window::new(table.planes::<1>(start)[0].map(|plane| plane as u32));
                table.key(window.kmer(window.minimizer(false)))
            };
            let (keys, mut buckets) = (Vec::from_iter(starts.clone().map(key_at)), Vec::new());
            table.find_buckets(&keys, &mut buckets);
            let lists =
                keys.into_iter().zip(buckets).map(|(key, it)| table.list(key, it, Simd::detect()));
            let crowded = lists
                .zip(starts)
                .filter(|&(list, at)| self.is_crowded(list) && is_periodic(at, table));
            state.fetch_or(COUNTED | crowded.count() as u8, Relaxed);
        }
        state.load(Relaxed) % COUNTED
    }
}

/// Whether a kilobase that is no satellite lies in a `tile`, or so near that its reads may reach into it.
fn is_interrupted(tile: usize, table: &SeedTable) -> bool {
    let (first, margin) = (tile as i64 * TILE as i64, 2 * BETWEEN_PROBES as i64);
    let starts = (first - margin..first + TILE as i64 + margin).step_by(BETWEEN_PROBES);
    Vec::from_iter(starts.map(|at| is_periodic(at, table))).windows(2).any(|it| it == [false; 2])
}

/// Whether the 64 bases at `start` recur close by, as a satellite's do. Alpha's monomers have 171 bases, and may
/// differ in a third of them. By chance about one such word in a hundred has so near a match, if it is rich in A and T.
fn is_periodic(start: i64, table: &SeedTable) -> bool {
    const LONGEST_PERIOD: i64 = 360;
    const MOST_MISMATCHES: u32 = 29;
    let [[low, high]] = table.planes(start);
    (1..=LONGEST_PERIOD).flat_map(|period| [start + period, start - period]).any(|at| {
        let [[other_low, other_high]] = table.planes(at);
        (low ^ other_low | high ^ other_high).count_ones() <= MOST_MISMATCHES
    })
}
