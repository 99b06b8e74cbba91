//! The threads that run map tasks. They know nothing of epochs, and work on through a recovery.

use std::{
    sync::{Arc, Condvar, Mutex, PoisonError},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, Sorter},
};

use super::{collector::Collector, feed::Feed, parcel::Parcel, site::lock, workshop::Workshop};
use crate::{
    attempt,
    director::desk::{BATCH_TIME, Batch, Desk},
    job::{Context, Counters, Pairs, Stage, TaskId},
    panics,
    protocol::usage::add_counters,
    shape,
};

/// Map threads yield to the event loop and to reducers, which other nodes are waiting for.
const NICENESS: i32 = 5;

/// A node's [`Desk`], shared by its event loop and its workers.
pub struct Mapper {
    bench: Mutex<Bench>,
    work_dealt: Condvar,
    started: Instant,
}

struct Bench {
    desk: Desk,
    /// The context of each running batch.
    calls: Vec<(u64, Context)>,
}

impl Mapper {
    pub fn new(threads: usize) -> Self {
        let bench = Bench { desk: Desk::new(threads), calls: Vec::new() };
        Self { bench: Mutex::new(bench), work_dealt: Condvar::new(), started: Instant::now() }
    }

    /// Uses the desk, given the time. Then cancels or wakes workers to match.
    pub fn with_desk<T>(&self, act: impl FnOnce(&mut Desk, Duration) -> T) -> T {
        let Bench { desk, calls } = &mut *lock(&self.bench);
        let result = act(desk, self.started.elapsed());
        calls.iter().filter(|(batch, _)| desk.is_revoked(*batch)).for_each(|(_, cx)| cx.cancel());
        if desk.has_queue() {
            self.work_dealt.notify_all();
        }
        result
    }

    pub fn handle_epoch(&self) {
        self.with_desk(|desk, _| desk.handle_epoch());
    }

    pub fn held(&self) -> RangeSet {
        lock(&self.bench).desk.held().clone()
    }

    fn next_batch(&self, cx: &Context) -> Batch {
        let mut bench = lock(&self.bench);
        loop {
            if let Some(batch) = bench.desk.poll_batch(self.started.elapsed()) {
                bench.calls.push((batch.id, cx.clone()));
                return batch;
            }
            bench = self.work_dealt.wait(bench).unwrap_or_else(PoisonError::into_inner);
        }
    }
}

pub fn start_workers(workshop: &Arc<Workshop>) -> Result<()> {
    for _ in 0..workshop.site.budget.threads {
        let workshop = workshop.clone();
        panics::spawn("map", move || Worker::new(&workshop).run())?;
    }
    Ok(())
}

struct Worker<'a> {
    workshop: &'a Workshop,
    sorter: Sorter,
    /// For a task's pairs before they are combined.
    combine_sorter: Sorter,
}

/// What a batch has made so far.
#[derive(Default)]
struct Output {
    done: RangeSet,
    parcel: Parcel,
    counters: Counters,
}

impl<'a> Worker<'a> {
    fn new(workshop: &'a Workshop) -> Self {
        let bytes = workshop.site.budget.sorter / if workshop.plan.combine { 2 } else { 1 };
        Self { workshop, sorter: Sorter::new(bytes), combine_sorter: Sorter::new(bytes) }
    }

    fn run(mut self) {
        // On Linux this is the calling thread's alone. It is only a help, so it may fail.
        let _ = rustix::process::nice(NICENESS);
        let site = &self.workshop.site;
        loop {
            let cx = self.workshop.context();
            let batch = site.mapper.next_batch(&cx);
            let started = Instant::now();
            let output = self.run_batch(&batch.tasks, &cx);
            let failure = output.as_ref().err().filter(|_| !cx.is_cancelled());
            failure.inspect(|error| site.fail(error));
            let failed = failure.is_some();
            let Output { done, parcel, counters } = output.unwrap_or_default();
            {
                let mut usage = site.usage();
                usage.tasks_run += done.len();
                usage.mapping += started.elapsed();
            }
            // Under one lock, so that no task is claimed before its pairs are in the holdings.
            let mut bench = lock(&site.mapper.bench);
            bench.calls.retain(|(id, _)| *id != batch.id);
            let kept = bench.desk.handle_batch_end(batch.id, &done, site.mapper.started.elapsed());
            site.holdings.add(&kept, parcel, counters);
            if bench.desk.is_idle() || failed {
                site.news.notify_one();
            }
            if failed {
                bench.desk.handle_failure();
            }
        }
    }

    /// Runs the first task, with retries, and as many more as succeed in a batch's time. One that
    /// fails later ends the batch, and gets its retries as the first of another.
    fn run_batch(&mut self, tasks: &RangeSet, cx: &Context) -> Result<Output> {
        let Self { workshop, sorter, combine_sorter } = self;
        let deadline = Instant::now() + 2 * BATCH_TIME;
        let attempt = || {
            let (mut out, mut count, mut counters) =
                (Collector::new(workshop, cx, sorter), 0, Counters::new());
            for task in tasks.iter() {
                match run_task(task, &mut out, combine_sorter, workshop, cx) {
                    Ok(()) => count += 1,
                    Err(error) if count == 0 => return Err(error),
                    Err(_) => break,
                }
                add_counters(&mut counters, cx.take_counters());
                if cx.is_cancelled() || Instant::now() > deadline {
                    break;
                }
            }
            let done = tasks.clone().take(count);
            Ok(Output { parcel: out.finish(&done)?, done, counters })
        };
        let first = TaskId(tasks.first().unwrap_or_default());
        attempt::retry(cx, attempt).with_context(|| attempt::task_failed(workshop.job(), first, cx))
    }
}

fn run_task(
    task: u64,
    out: &mut Collector,
    sorter: &mut Sorter,
    workshop: &Workshop,
    cx: &Context,
) -> Result<()> {
    cx.check_wanted()?;
    let (job, shape) = (workshop.job(), &workshop.plan.shape);
    out.begin_task(
        task,
        shape.has_prefix(Stage::FIRST).then(|| shape::prefix(shape.group_of(task))),
    );
    if !workshop.plan.combine {
        return panics::catch("map", || job.map(TaskId(task), out, cx)).and_then(|()| out.check());
    }
    // The combiner sees all of one task's pairs and no other's, so its result depends on the input
    // alone, even if it rounds.
    let mut mapped = Collector::new(workshop, cx, sorter);
    mapped.begin_task(task, None);
    panics::catch("map", || job.map(TaskId(task), &mut mapped, cx))
        .and_then(|()| mapped.check())?;
    let mut mapped = mapped.finish(&task.into())?;
    let limits = workshop.site.budget.merge_limits(workshop.site.budget.threads);
    workshop.bound_fan_in(&mut mapped.pieces, &KeyRange::ALL, limits)?;
    let mut feed =
        Feed::open(&mapped.pieces, KeyRange::ALL, false, limits, workshop, cx)?.for_combiner();
    let combined = feed.next_group().and_then(|any| match any {
        Some(_) => panics::catch("combine", || job.combine(&mut Pairs::new(&mut feed), out, cx)),
        None => Ok(()),
    });
    feed.conclude(combined).and_then(|()| out.check())
}
