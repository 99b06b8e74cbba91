//! Writes the fast path's seed table: every minimizer of the genome, in the order of its hash.

use std::{fs::File, io::Write, ops::Range, path::Path};

use anyhow::Result;
use rayon::prelude::*;

use super::{
    bwt::writer_at,
    partition::{Bucket, Items, process_buckets},
};
use crate::{
    Genome, Simd,
    fast::{
        minimizer::{K, WINDOW, Window},
        planes::{funnel, ones},
        table::{Entry, Key, Layout, PADDING},
    },
};

/// The table's buckets are sorted in groups of this many.
const GROUP: usize = 1 << 12;

pub fn write(genome: &Genome, path: &Path, progress: &mut dyn FnMut(f64)) -> Result<()> {
    let minimizers = Minimizers::find(genome);
    let layout = minimizers.layout;
    File::create(path)?.write_all(&layout.encode())?;
    let mut planes = writer_at(path, layout.planes().start as u64)?;
    minimizers
        .planes
        .iter()
        .flatten()
        .try_for_each(|word| planes.write_all(&word.to_le_bytes()))?;

    let mut directory = writer_at(path, layout.directory().start as u64)?;
    let mut entries = writer_at(path, layout.entries().start as u64)?;
    directory.write_all(&0u32.to_le_bytes())?;
    let append = |(ends, bytes): (Vec<u8>, Vec<u8>)| {
        directory.write_all(&ends)?;
        Ok(entries.write_all(&bytes)?)
    };
    process_buckets(&minimizers, |group| minimizers.encode(&group), append, progress)?;
    Ok([planes, directory, entries].iter_mut().try_for_each(Write::flush)?)
}

struct Minimizers {
    /// The genome as in the file.
    planes: Vec<[u64; 2]>,
    /// A bit for each position, set where a minimizer starts.
    marks: Vec<u64>,
    layout: Layout,
}

impl Minimizers {
    fn find(genome: &Genome) -> Self {
        let mut layout = Layout { bases: genome.size(), buckets: 0, entries: 0 };
        let mut planes = vec![[0; 2]; layout.planes().len() / 16];
        planes[PADDING / 64..].par_iter_mut().zip(genome.packed().par_chunks(16)).for_each(
            |(pair, packed)| {
                for offset in 0..4 * packed.len() {
                    let code = u64::from(packed[offset / 4] >> (offset % 4 * 2));
                    *pair = [pair[0] | (code & 1) << offset, pair[1] | (code >> 1 & 1) << offset];
                }
            },
        );

        let (simd, words) = (Simd::detect(), genome.size().div_ceil(64) as usize);
        let marks = (0..words).into_par_iter().map(|word| {
            simd.run(
                #[inline(always)]
                || mark(&planes, 64 * word as i64, genome.size() as i64),
            )
        });
        let mut marks: Vec<_> = marks.collect();
        for position in genome
            .unknown_runs()
            .iter()
            .flat_map(|&[start, end]| start.saturating_sub(K as u64 - 1)..end)
        {
            marks[position as usize / 64] &= !(1 << (position % 64));
        }
        layout.entries = marks.iter().map(|word| u64::from(word.count_ones())).sum();
        layout.buckets = layout.entries / 6 + 1;
        Self { planes, marks, layout }
    }

    #[inline]
    fn key(&self, position: u64) -> Key {
        Key::new(Window::new(window(&self.planes, position as i64)).kmer(0), self.layout.buckets)
    }

    /// One group's part of the directory, and of the entries.
    fn encode(&self, group: &Bucket) -> (Vec<u8>, Vec<u8>) {
        let keyed = group.positions.iter().map(|&position| (self.key(position), position as u32));
        let mut entries: Vec<_> =
            keyed.map(|(key, position)| (key.bucket, Entry::new(key, position))).collect();
        entries.sort_unstable();
        let buckets =
            group.number * GROUP..(self.layout.buckets as usize).min((group.number + 1) * GROUP);
        let end = |bucket| {
            group.first_rank as usize + entries.partition_point(|entry| entry.0 as usize <= bucket)
        };
        let ends = buckets.flat_map(|bucket| (end(bucket) as u32).to_le_bytes());
        (ends.collect(), entries.iter().flat_map(|(_, entry)| entry.encode()).collect())
    }
}

impl Items for Minimizers {
    fn end(&self) -> u64 {
        self.layout.bases
    }

    fn count(&self) -> u64 {
        self.layout.entries
    }

    fn buckets(&self) -> usize {
        (self.layout.buckets as usize).div_ceil(GROUP)
    }

    fn scan(&self, span: Range<u64>, mut visit: impl FnMut(u64, usize)) {
        for start in span.step_by(64) {
            for position in ones(self.marks[start as usize / 64]).map(|bit| start + bit as u64) {
                visit(position, self.key(position).bucket as usize / GROUP);
            }
        }
    }
}

/// Which of the 64 positions from `origin` on start a minimizer. A read takes the first of equals
/// in its own direction, so both the first and the last are marked.
#[inline(always)]
fn mark(planes: &[[u64; 2]], origin: i64, size: i64) -> u64 {
    let starts = (origin - (WINDOW - K) as i64).max(0)..(origin + 64).min(size + 1 - WINDOW as i64);
    let (mut windows, mut offsets, mut marks) = ([[0; 2]; 80], [[0; 2]; 80], 0);
    for (planes_of_window, start) in windows.iter_mut().zip(starts.clone()) {
        *planes_of_window = window(planes, start);
    }
    // On its own, this loop has a window in each lane of a vector.
    for (offsets, &planes) in offsets.iter_mut().zip(&windows) {
        let window = Window::new(planes);
        *offsets = [window.minimizer(false) as u32, window.minimizer(true) as u32];
    }
    for (start, offsets) in starts.zip(offsets) {
        for offset in offsets {
            marks |= 1u64.unbounded_shl(((start - origin) as u32).wrapping_add(offset));
        }
    }
    marks
}

#[inline(always)]
fn window(planes: &[[u64; 2]], start: i64) -> [u32; 2] {
    let at = (start + PADDING as i64) as usize;
    let bits = |plane: usize| funnel(planes[at / 64][plane], planes[at / 64 + 1][plane], at) as u32;
    [bits(0), bits(1)]
}
