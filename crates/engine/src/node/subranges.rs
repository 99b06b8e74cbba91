//! Cutting a node's one range of keys among its threads.
//!
//! In a large cluster the leader cuts a range for each node, since a range for each thread would
//! take millions of samples. The node has all the pairs of its range, so it can cut that exactly.

use logstep_api::parallel;
use logstep_protocol::message::splitters::cut;
use logstep_store::run::{Error, KeyRange, Merge, Piece, Resolution, Run, Sketch};

use super::runtime::JobRuntime;

/// With so many samples for each thread, their loads are even to within about a tenth.
const SAMPLES_A_THREAD: u64 = 128;

/// At most one range for each thread, which together are `whole`.
pub fn of(
    whole: &KeyRange,
    pieces: &[Piece],
    runtime: &JobRuntime,
) -> Result<Vec<KeyRange>, Error> {
    let (budget, folder) = (runtime.node_state.budget, &runtime.folders.runs);
    // A parked key cannot be cut, and has a piece from every sender.
    let is_parked = |piece: &&Piece| matches!(piece.run, Run::Stored { owner: None, .. });
    let pieces: Vec<_> = pieces.iter().filter(|piece| !is_parked(piece)).collect();
    let bytes: u64 = pieces.iter().map(|piece| piece.run.bytes()).sum();
    let stride = bytes / (SAMPLES_A_THREAD * budget.threads as u64);
    let resolution = Resolution { stride, max_bytes: (budget.plans / 2 / budget.threads) as u32 };

    let add = |sum: Sketch, more: Sketch| sum.plus(&more, resolution, fastrand::u64(..));
    let sketch_one = |piece: &Piece| match piece.run.in_memory() {
        true => {
            let (piece, limits) = (std::slice::from_ref(piece), budget.merge_limits(1));
            let records = Merge::open(piece, KeyRange::ALL, folder, limits)?;
            Sketch::of_records(records, resolution, fastrand::u64(..))
        }
        false => piece.run.sketch(folder),
    };
    let sketch_some = |some: &&[&Piece]| {
        some.iter().try_fold(Sketch::default(), |sum, piece| Ok(add(sum, sketch_one(piece)?)))
    };
    let shares: Vec<_> = pieces.chunks(pieces.len().div_ceil(budget.threads).max(1)).collect();
    let sketches: Result<Vec<_>, Error> =
        parallel::each(&shares, sketch_some).into_iter().collect();
    let sketch = sketches?.into_iter().fold(Sketch::default(), add);

    let threads = vec![1; budget.threads];
    let starts = cut(&sketch.filter(|key| whole.contains(key)), &whole.from, &threads);
    let ends = starts.iter().skip(1).cloned().map(Some).chain([whole.to.clone()]);
    Ok(starts.iter().cloned().zip(ends).map(|(from, to)| KeyRange { from, to }).collect())
}
