//! Groups billions of positions into buckets, without holding them all.
//!
//! Each pass scans the whole genome, and keeps the positions of only some of the buckets.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

/// About how many positions a pass holds, at four bytes each.
pub const ITEMS_A_PASS: u64 = if cfg!(test) { 1 << 16 } else { 1 << 29 };

/// The positions that one thread scans at a time.
const CHUNK: u64 = if cfg!(test) { 1 << 14 } else { 1 << 22 };

/// How many buckets' results may wait to be consumed.
const BUCKETS_AT_ONCE: usize = 1024;

/// Some positions of a text, each in one bucket.
pub trait Items: Sync {
    /// One past the last position.
    fn end(&self) -> u64;

    /// About how many there are.
    fn count(&self) -> u64;

    fn buckets(&self) -> usize;

    /// Calls `visit` with each position in `span`, ascending, and its bucket.
    fn scan(&self, span: Range<u64>, visit: impl FnMut(u64, usize));
}

/// The positions of one bucket.
pub struct Bucket {
    pub number: usize,
    /// How many positions the earlier buckets have.
    pub first_rank: u64,
    /// Ascending.
    pub positions: Vec<u64>,
}

/// Calls `process` on every bucket in parallel, and `consume` on the results in order.
pub fn process_buckets<T: Send>(
    items: &impl Items,
    process: impl Fn(Bucket) -> T + Sync,
    mut consume: impl FnMut(T) -> Result<()>,
    progress: &mut dyn FnMut(f64),
) -> Result<()> {
    let passes = items.count().div_ceil(ITEMS_A_PASS).max(1) as usize;
    let mut rank = 0;
    for pass in steps(0..items.buckets(), items.buckets().div_ceil(passes)) {
        let chunks = (0..items.end().div_ceil(CHUNK) as usize).into_par_iter();
        let chunks: Vec<_> =
            chunks.map(|chunk| Chunk::scan(items, chunk as u64 * CHUNK, &pass)).collect();
        let parts =
            |number: usize| chunks.iter().map(move |chunk| (chunk.origin, chunk.bucket(number)));
        for group in steps(pass, BUCKETS_AT_ONCE) {
            let place = |number| {
                let size: usize = parts(number).map(|(_, offsets)| offsets.len()).sum();
                rank += size as u64;
                (number, rank - size as u64, size)
            };
            let placed: Vec<_> = group.clone().map(place).collect();
            let results =
                placed.into_par_iter().with_max_len(1).map(|(number, first_rank, size)| {
                    let mut positions = Vec::with_capacity(size);
                    for (origin, offsets) in parts(number) {
                        positions.extend(offsets.iter().map(|&offset| origin + u64::from(offset)));
                    }
                    process(Bucket { number, first_rank, positions })
                });
            results.collect::<Vec<_>>().into_iter().try_for_each(&mut consume)?;
            progress(group.end as f64 / items.buckets() as f64);
        }
    }
    Ok(())
}

/// What one chunk has of one pass's buckets.
struct Chunk {
    origin: u64,
    first_bucket: usize,
    /// Where each bucket starts in `offsets`, and where the last one ends.
    starts: Vec<u32>,
    offsets: Vec<u32>,
}

impl Chunk {
    fn scan(items: &impl Items, origin: u64, buckets: &Range<usize>) -> Self {
        let span = origin..items.end().min(origin + CHUNK);
        // Every item is written, and only those that are wanted are kept: a branch would often miss.
        let (mut found, mut kept) = (vec![(0u32, 0u32); (span.end - origin) as usize + 1], 0);
        items.scan(span, |position, bucket| {
            let bucket = bucket.wrapping_sub(buckets.start);
            found[kept] = ((position - origin) as u32, bucket as u32);
            kept += usize::from(bucket < buckets.len());
        });

        let mut starts = vec![0; buckets.len() + 1];
        found[..kept].iter().for_each(|&(_, bucket)| starts[bucket as usize] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let mut offsets = vec![0; kept];
        for &(offset, bucket) in found[..kept].iter().rev() {
            starts[bucket as usize] -= 1;
            offsets[starts[bucket as usize] as usize] = offset;
        }
        Self { origin, first_bucket: buckets.start, starts, offsets }
    }

    fn bucket(&self, number: usize) -> &[u32] {
        let index = number - self.first_bucket;
        &self.offsets[self.starts[index] as usize..self.starts[index + 1] as usize]
    }
}

fn steps(all: Range<usize>, step: usize) -> impl Iterator<Item = Range<usize>> {
    all.clone().step_by(step).map(move |start| start..all.end.min(start + step))
}
