//! The map task: aligns a lane, and sends each read to the regions that it touches.
//!
//! Idle threads of the node join in. Batches are cut by the input alone and take turns to be
//! emitted, so the pairs are the same however many threads made them.
//!
//! A task learns nothing from its reads, so what becomes of a pair depends on that pair alone, and not on
//! its name, its lane or its place there. See `journal/order-of-reads.md`.

mod router;
mod splits;

use std::{
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread,
};

use anyhow::{Result, ensure};
use logstep_align::{Aligner, Alignments, Index, InsertSize, Query, Simd};
use logstep_api::Context;
use rustix::time::{ClockId, clock_gettime};

pub use self::{router::Router, splits::Splits};
use crate::{
    crew::Crew,
    fastq::{Batch, Reads},
    witnesses::Chosen,
};

/// The report's counter for each [`Method`](logstep_align::Method).
const METHOD_COUNTERS: [&str; 3] = ["reads_by_proof", "reads_by_search", "reads_by_minibwa"];

/// Fits any short-read library loosely.
pub const INSERT: InsertSize = InsertSize { mean: 400, deviation: 250, least: 1, most: 1500 };

/// Hashes of the names and bases of a task's reads.
#[derive(Default)]
pub struct Hashes {
    /// That of its first batch.
    pub opening: u64,
    /// The sum of each read's. Over a lane's tasks, it depends on no order, format or slicing.
    pub sum: u64,
    pub witnesses: Chosen,
}

/// One lane on its way through the aligner.
pub struct Task<'a> {
    /// There is none if the reads come with their alignments.
    index: Option<&'a Index>,
    cx: &'a Context,
    finds_splits: bool,
    intake: Mutex<Intake<'a>>,
    outlet: Mutex<Outlet<'a>>,
    turn_taken: Condvar,
}

impl<'a> Task<'a> {
    pub fn new(
        index: Option<&'a Index>,
        reader: &'a mut dyn Reads,
        router: Router<'a>,
        cx: &'a Context,
    ) -> Self {
        let finds_splits = router.writes_cram();
        let intake = Mutex::new(Intake { reader: Some(reader), batches: 0 });
        let outlet = Mutex::new(Outlet {
            router,
            batches: 0,
            hashes: Hashes::default(),
            align_cpu_ns: 0,
            reads_by_method: [0; 3],
            error: None,
        });
        Self { index, cx, finds_splits, intake, outlet, turn_taken: Condvar::new() }
    }

    /// Aligns and emits every read, with help from as much of the `crew` as is idle.
    /// Gives their hashes, unless there are none.
    pub fn run(self, crew: &Crew) -> Result<Option<Hashes>> {
        let _place = crew.join();
        let mut worker = Worker::new(self.index);
        let insert = lock(&self.outlet).router.is_paired().then_some(INSERT);
        let mut more = self.step(&mut worker, insert);
        let has_reads = more;

        let (task, threads) = (&self, self.cx.threads());
        thread::scope(|scope| {
            while more {
                if let Some(place) = crew.recruit(threads) {
                    scope.spawn(move || {
                        let (_place, mut helper) = (place, Worker::new(task.index));
                        while !crew.is_crowded(threads) && task.step(&mut helper, insert) {}
                    });
                }
                more = task.step(&mut worker, insert);
            }
        });

        let outlet = self.outlet.into_inner().unwrap_or_else(PoisonError::into_inner);
        outlet.error.map_or(Ok(()), Err)?;
        self.cx.count("align_cpu_ns", outlet.align_cpu_ns);
        for (name, reads) in METHOD_COUNTERS.into_iter().zip(outlet.reads_by_method) {
            self.cx.count(name, reads);
        }
        outlet.router.finish(self.cx)?;
        Ok(has_reads.then_some(outlet.hashes))
    }

    /// Takes one batch from end to end, and says whether there may be more.
    fn step(&self, worker: &mut Worker, insert: Option<InsertSize>) -> bool {
        let (turn, filled) = lock(&self.intake).fill(&mut worker.batch);
        let cpu_ns = if filled.is_ok() { worker.align(insert, self.finds_splits) } else { 0 };
        let hash = worker.batch.hash();

        let waiting = self.turn_taken.wait_while(lock(&self.outlet), |out| out.batches != turn);
        let mut outlet = waiting.unwrap_or_else(PoisonError::into_inner);
        if outlet.error.is_none() {
            let routed = filled.and_then(|()| {
                ensure!(!self.cx.is_cancelled(), "the task was cancelled");
                let Worker { aligner, batch, hits, splits } = &*worker;
                if aligner.is_none() {
                    return outlet.router.route(batch, &batch.kept.hits, splits);
                }
                for read in 0..batch.len() {
                    outlet.reads_by_method[hits.method(read) as usize] += 1;
                }
                outlet.router.route(batch, hits, splits)
            });
            outlet.error = routed.err();
        }
        if turn == 0 {
            outlet.hashes.opening = hash;
        }
        outlet.hashes.sum = outlet.hashes.sum.wrapping_add(hash);
        outlet.hashes.witnesses.add(&worker.batch);
        outlet.batches += 1;
        outlet.align_cpu_ns += cpu_ns;
        self.turn_taken.notify_all();
        outlet.error.is_none() && !worker.batch.is_empty()
    }
}

struct Intake<'a> {
    /// Nothing after a failure.
    reader: Option<&'a mut dyn Reads>,
    batches: u64,
}

struct Outlet<'a> {
    router: Router<'a>,
    batches: u64,
    hashes: Hashes,
    align_cpu_ns: u64,
    reads_by_method: [u64; 3],
    error: Option<anyhow::Error>,
}

struct Worker<'a> {
    aligner: Option<Aligner<'a>>,
    batch: Batch,
    hits: Alignments,
    splits: Splits,
}

impl Intake<'_> {
    /// Fills `batch`, and gives its number.
    fn fill(&mut self, batch: &mut Batch) -> (u64, Result<()>) {
        let filled = match &mut self.reader {
            Some(reader) => reader.fill(batch),
            None => Err(anyhow::anyhow!("an earlier batch failed")),
        };
        self.reader.take_if(|_| filled.is_err());
        self.batches += 1;
        (self.batches - 1, filled)
    }
}

impl<'a> Worker<'a> {
    fn new(index: Option<&'a Index>) -> Self {
        Self {
            aligner: index.map(|it| Aligner::new(it, Simd::detect())),
            batch: Batch::default(),
            hits: Alignments::default(),
            splits: Splits::default(),
        }
    }

    /// Aligns the batch, and returns the nanoseconds of CPU time that the aligner took.
    fn align(&mut self, insert: Option<InsertSize>, finds_splits: bool) -> u64 {
        let Some(aligner) = &mut self.aligner else { return 0 };
        let reads = (0..self.batch.len()).map(|index| self.batch.get(index));
        // Archives and converters rename reads, so their bases break ties.
        let queries: Vec<_> = reads
            .map(|read| Query { name: read.bases, bases: read.bases, qualities: read.qualities })
            .collect();
        let before = thread_cpu_ns();
        aligner.align(&queries, insert, &mut self.hits);
        if finds_splits {
            self.splits.find(aligner, &queries, &self.hits, insert.is_some());
        }
        thread_cpu_ns() - before
    }
}

fn thread_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
