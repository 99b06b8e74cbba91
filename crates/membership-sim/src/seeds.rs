//! Running many worlds side by side.

use std::{ops::Range, panic::resume_unwind, sync::Mutex, thread};

/// What `run` gives for the seeds, in no order.
pub fn on_all_cores<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> Option<T> + Sync) -> Vec<T> {
    let seeds = Mutex::new(seeds);
    let work = || std::iter::from_fn(|| seeds.lock().ok()?.next()).filter_map(&run).collect();
    thread::scope(|scope| {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        let results = workers.into_iter().map(|worker| worker.join());
        results
            .flat_map(|made| -> Vec<T> { made.unwrap_or_else(|panic| resume_unwind(panic)) })
            .collect()
    })
}
