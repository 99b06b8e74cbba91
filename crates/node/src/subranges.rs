//! Cutting a node's range of keys into *subranges*, each of which one thread reduces.
//!
//! The leader cuts a range for each node, since a range for each thread would take millions of
//! samples. The node has all the pairs of its range, so it can cut that more finely.
//!
//! Keys of equal size may take very different times. So where calls are cheap there are many subranges
//! for each thread, which threads take in turn. The last are the smallest, so that all threads end together.

use logstep_api::parallel;
use logstep_protocol::message::{answer::add_sketches, splitters::cut};
use logstep_store::run::{BLOCK_BYTES, Error, KeyRange, KeySet, Merge, Piece, Resolution, Sketch};

use super::runtime::JobRuntime;

/// With so many samples for each thread, even its smallest subrange has a few.
const SAMPLES_A_THREAD: u64 = 2048;

/// A thread's share is cut into subranges of one in so many, and in the end of one in so many.
const FIRST_CUTS: u64 = 16;
const LAST_CUTS: u64 = 128;

/// Each subrange seeks in every piece. It should have this much of one in memory, and of a stored one.
const MEMORY_SEEK_BYTES: u64 = 1 << 10;
const STORED_SEEK_BYTES: u64 = 4 << 20;

/// A call of a reducer is not worth making for less, unless a thread would be idle.
const LEAST_BYTES: u64 = 64 << 10;

/// Smaller sketches are not worth a thread.
const SKETCH_BYTES: usize = 32 << 10;

/// A sketch that has to be read or drawn first counts as one byte for so many of its run's.
const BYTES_A_SKETCHED_BYTE: usize = 128;

/// How many calls of a reducer a node makes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Calls {
    /// For calls that each make a file, and may start a process.
    OneAThread,
    Many,
}

pub struct Subrange {
    pub keys: KeyRange,
    /// Whether it has a key so large that it must start first, or it would end last.
    pub is_urgent: bool,
}

/// Ascending subranges, which together are `whole`. The pieces have about so many `bytes` in that.
/// Keys that are `reduced` already weigh nothing.
pub fn of(
    (whole, reduced): (&KeyRange, &KeySet),
    (pieces, bytes): (&[Piece], u64),
    calls: Calls,
    runtime: &JobRuntime,
) -> Result<Vec<Subrange>, Error> {
    let threads = runtime.node_state.budget.threads;
    let due =
        || sketch(whole, pieces, bytes, runtime).map(|it| it.filter(|key| !reduced.contains(key)));
    let starts = match calls {
        Calls::OneAThread if threads == 1 => vec![(whole.from.clone(), false)],
        Calls::OneAThread => {
            let starts = cut(&due()?, &whole.from, &vec![1; threads]);
            starts.into_iter().map(|start| (start, false)).collect()
        }
        Calls::Many => {
            let stored = pieces.iter().filter(|piece| !piece.run.in_memory()).count() as u64;
            let in_memory = (pieces.len() as u64 * MEMORY_SEEK_BYTES)
                .min(bytes / threads as u64 / FIRST_CUTS / 2);
            let least = LEAST_BYTES + in_memory + stored * STORED_SEEK_BYTES;
            taper(&due()?, &whole.from, threads as u64, least)
        }
    };
    let ends = starts.iter().skip(1).map(|(start, _)| Some(start.clone()));
    let bounds = starts.iter().cloned().zip(ends.chain([whole.to.clone()]));
    Ok(bounds
        .map(|((from, is_urgent), to)| Subrange { keys: KeyRange { from, to }, is_urgent })
        .collect())
}

/// Adds up the pieces' sketches on the node's threads. See [`add_sketches`].
pub fn sum_sketches(
    pieces: &[Piece],
    sketch_one: &(dyn Fn(&Piece) -> Result<Sketch, Error> + Sync),
    resolution: Option<Resolution>,
    runtime: &JobRuntime,
) -> Result<Sketch, Error> {
    let size = |Piece { run, .. }: &Piece| match run.in_memory() && run.has_sketch() {
        true => run.sketch(&runtime.folders.runs).map_or(0, |sketch| sketch.bytes()),
        false => (run.bytes() as usize / BYTES_A_SKETCHED_BYTE).min(SKETCH_BYTES),
    };
    let threads = pieces.iter().map(size).sum::<usize>() / SKETCH_BYTES;
    sum_as_tree(pieces, sketch_one, resolution, threads.min(runtime.node_state.budget.threads))
}

/// A binary tree copies no sample more than a few times.
fn sum_as_tree(
    pieces: &[Piece],
    sketch_one: &(dyn Fn(&Piece) -> Result<Sketch, Error> + Sync),
    resolution: Option<Resolution>,
    threads: usize,
) -> Result<Sketch, Error> {
    if pieces.len() < 2 {
        return pieces.first().map_or(Ok(Sketch::default()), sketch_one);
    }
    // Sums that are made side by side share the memory.
    let ways = threads.clamp(1, 2);
    let each = resolution.map(|it| Resolution { max_bytes: it.max_bytes / ways as u32, ..it });
    let halves: [_; 2] = pieces.split_at(pieces.len() / 2).into();
    let sums =
        parallel::map_on(ways, &halves, |half| sum_as_tree(half, sketch_one, each, threads / 2));
    let sums = sums.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(add_sketches(&sums[0], &sums[1], resolution, fastrand::u64(..)))
}

fn sketch(
    whole: &KeyRange,
    pieces: &[Piece],
    bytes: u64,
    runtime: &JobRuntime,
) -> Result<Sketch, Error> {
    let (budget, folder) = (runtime.node_state.budget, &runtime.folders.runs);
    let stride = bytes / (SAMPLES_A_THREAD * budget.threads as u64);
    let resolution = Resolution { stride, max_bytes: (budget.plans / 2) as u32 };
    // All that is known of a run that has arrived is the first key of each block.
    let arrived = pieces.iter().filter(|piece| !piece.run.has_sketch()).count();
    let error = (arrived * BLOCK_BYTES / 2) as u64;
    let are_blocks_small = error <= bytes / budget.threads as u64 / 10;
    let sketch_one = |piece: &Piece| match piece.run.has_sketch() || are_blocks_small {
        true => Ok(piece.run.sketch(folder)?.filter(|key| whole.contains(key))),
        false => {
            let (piece, limits) = (std::slice::from_ref(piece), budget.merge_limits(1));
            let records = Merge::open(piece, whole.clone(), folder, limits)?;
            Sketch::of_records(records, resolution, fastrand::u64(..))
        }
    };
    sum_sketches(pieces, &sketch_one, Some(resolution), runtime)
}

/// The first key of each of many subranges, and whether that is urgent.
fn taper(sketch: &Sketch, from: &[u8], threads: u64, least: u64) -> Vec<(Vec<u8>, bool)> {
    let share = sketch.weight() / threads;
    let least = least.max(share / LAST_CUTS).min(share / 2);
    let most = (share / FIRST_CUTS).max(least);
    let (mut samples, mut starts) = (sketch.reader(), Vec::new());
    let (mut left, mut room) = (sketch.weight(), 0);
    while let Some(weight) = samples.advance() {
        if weight > room {
            let start = if starts.is_empty() { from } else { samples.key() };
            starts.push((start.to_vec(), weight / 2 > most));
            room = (left / threads / 2).clamp(least, most);
        }
        (left, room) = (left.saturating_sub(weight), room.saturating_sub(weight));
    }
    if starts.is_empty() { vec![(from.to_vec(), false)] } else { starts }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subranges_shrink_towards_the_end_and_a_large_key_is_alone_and_urgent() {
        let weight = |key| if key == 700 { 500 } else { 1 };
        let sketch: Sketch = (0..1549u16).map(|key| (key.to_be_bytes(), weight(key))).collect();
        let starts = taper(&sketch, &[0, 0], 2, 0);
        let number = |(key, _): &(Vec<u8>, bool)| u16::from_be_bytes([key[0], key[1]]);
        let numbers: Vec<_> = starts.iter().map(number).collect();
        assert_eq!(numbers[..3], [0, 64, 128]);
        assert!(matches!(numbers[..], [.., before, last] if last - before == 8), "{numbers:?}");
        assert_eq!(Vec::from_iter(starts.iter().filter(|it| it.1).map(number)), [700]);
        assert!(numbers.contains(&701));
    }
}
