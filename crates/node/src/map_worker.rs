//! The threads that run map tasks. They know nothing of epochs, and work on through a recovery.

use std::sync::Arc;

use anyhow::Result;
use logstep_api::{Attempt, Context, Counters, Pairs, Stage, TaskId};
use logstep_io::pulse::{self, Pulse};
use logstep_io::{thread, time::Instant};
use logstep_protocol::{
    message::{
        health::{Mode, Work},
        orders::Supply,
    },
    shape,
    task_queue::Batch,
};
use logstep_state::{errors::SeemedToHang, panics};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, Sorter, Ties},
};
use logstep_timing::BATCH_TIME;

use super::{
    collector::Collector, map_output::LocalRuns, monitor::Call, pair_reader::PairReader,
    receipt_book::TaskReceipts, runtime::JobRuntime,
};
use crate::attempt;

/// Map threads yield to the event loop and to reducers, which other nodes are waiting for.
const NICENESS: i32 = 5;

pub fn start_workers(runtime: &Arc<JobRuntime>) -> Result<()> {
    for _ in 0..runtime.node_state.budget.threads {
        let runtime = runtime.clone();
        thread::spawn("map", move || apart_from_waves(|| Worker::new(&runtime).run()))?;
    }
    let runtime = runtime.clone();
    Ok(thread::spawn("spill", move || apart_from_waves(|| spill_ahead_of_need(&runtime)))?)
}

/// Gives a thread's `work` a pulse, so that its bytes do not pass for the progress of a wave.
fn apart_from_waves(work: impl FnOnce()) {
    pulse::during(Some(Pulse::default()), work);
}

/// Spills map output shortly before its memory is full, so that the mappers need not wait.
fn spill_ahead_of_need(runtime: &JobRuntime) {
    let node_state = &runtime.node_state;
    loop {
        let spilled = node_state.map_output.spill_early(|least_bytes| {
            // A wave that is under way will free the memory without a write.
            let is_relief_due = node_state.mapper.state.lock().task_queue.pace().relief_due;
            if is_relief_due { Ok(()) } else { runtime.spill_map_output(least_bytes) }
        });
        // Nothing is lost. If the cause lasts, a mapper that needs the room will report it.
        if let Err(error) = spilled {
            tracing::debug!("an early spill failed: {error}");
        }
    }
}

struct Worker<'a> {
    runtime: &'a JobRuntime,
    sorter: Sorter,
    /// For a task's pairs before they are combined.
    combine_sorter: Sorter,
}

/// What a batch has made so far.
#[derive(Default)]
struct Output {
    done: RangeSet,
    local_runs: LocalRuns,
    /// Of each task that has counted anything.
    counters: Vec<(u64, Counters)>,
    receipts: Vec<TaskReceipts>,
}

impl<'a> Worker<'a> {
    fn new(runtime: &'a JobRuntime) -> Self {
        let bytes = runtime.node_state.budget.sorter / if runtime.plan.combine { 2 } else { 1 };
        let sorter = || Sorter::new(bytes, Ties::ByArrival);
        Self { runtime, sorter: sorter(), combine_sorter: sorter() }
    }

    fn run(mut self) {
        thread::lower_priority(NICENESS);
        let node_state = &self.runtime.node_state;
        loop {
            let cx = self.runtime.context();
            let batch = node_state.mapper.next_batch(&cx);
            let started = Instant::now();
            let output = self.attempt(&batch, &cx);
            let failed = output.is_none();
            let Output { done, local_runs, counters, receipts } = output.unwrap_or_default();
            node_state.uplink.usage().add_tasks(done.len(), started.elapsed());
            // Hold the queue's lock while storing the pairs, so that no task is claimed before its
            // pairs are stored.
            let mut state = node_state.mapper.state.lock();
            state.calls.retain(|(id, _)| *id != batch.id);
            if failed {
                state.task_queue.handle_failure(batch.id);
            }
            let kept = state.task_queue.handle_batch_end(
                batch.id,
                &done,
                node_state.mapper.started.elapsed(),
            );
            self.runtime.receipt_book.add(&kept, receipts);
            node_state.map_output.add(&kept, local_runs, counters);
            if !state.task_queue.has_queue() || failed {
                node_state.uplink.news.notify_one();
            }
            if batch.mode == Mode::Alone {
                node_state.mapper.work_dealt.notify_all();
            }
            if state.task_queue.pace().supply == Supply::Recall {
                // The map is ending, and cores are idle. Later the job's end would wait for this.
                drop(state);
                self = Self::new(self.runtime);
            }
        }
    }

    /// Gives nothing if the batch's first task has failed, and has then reported that.
    fn attempt(&mut self, batch: &Batch, cx: &Context) -> Option<Output> {
        let (runtime, first) = (self.runtime, batch.tasks.first().unwrap_or_default());
        let input = || attempt::input_of(runtime.job(), TaskId(first), cx);
        // For a task under suspicion, get its input's name now. If it crashes the node, there is no
        // asking afterwards.
        let call = Call {
            cx,
            input: batch.is_watched.then(input).flatten(),
            is_trial: batch.mode == Mode::Trial,
            is_watched: batch.is_watched,
        };
        let watched = runtime.node_state.monitor.watch_call(Work::Map(batch.tasks.clone()), call);
        let begun =
            if batch.mode == Mode::Trial { crate::trial::begin(runtime.job(), cx) } else { Ok(()) };
        let result = begun.and_then(|()| self.run_batch(&batch.tasks, cx));
        let is_hung =
            result.is_err() && runtime.node_state.mapper.state.lock().task_queue.is_hung(batch.id);
        match if is_hung { Err(SeemedToHang.into()) } else { result } {
            Ok(output) => {
                watched.succeed();
                Some(output)
            }
            Err(_) if cx.is_cancelled() && !watched.has_timed_out() && !is_hung => {
                Some(Output::default())
            }
            Err(error) => {
                cx.log(Some(TaskId(first)), &format!("the attempt failed: {error:#}"));
                watched.fail_task(first, input(), successors_of(first, runtime, cx), &error);
                None
            }
        }
    }

    /// Runs the first task, and then more until one fails or the batch's time is up. Only the first
    /// task's failure is an error. A later one is queued again, and is reported if it fails as the
    /// first of another batch.
    fn run_batch(&mut self, tasks: &RangeSet, cx: &Context) -> Result<Output> {
        let Self { runtime, sorter, combine_sorter } = self;
        let node_state = &runtime.node_state;
        runtime.receipt_book.spill(|| node_state.mapper.held(), &node_state.files.anchor)?;
        let deadline = Instant::now() + 2 * BATCH_TIME;
        let (mut out, mut count, mut counters) =
            (Collector::new(runtime, cx, sorter), 0, Vec::new());
        let mut receipts = Vec::new();
        for task in tasks.iter() {
            match run_task(task, &mut out, combine_sorter, runtime, cx) {
                Ok(()) => count += 1,
                Err(error) if count == 0 => return Err(error),
                Err(_) if cx.is_cancelled() => break,
                Err(error) => {
                    cx.log(Some(TaskId(task)), &format!("the attempt failed: {error:#}"));
                    break;
                }
            }
            counters.extend(Some((task, cx.take_counters())).filter(|it| !it.1.is_empty()));
            let own =
                TaskReceipts { task, loose: cx.take_receipts(), files: cx.take_receipt_files() };
            receipts.extend(Some(own).filter(|it| !it.loose.is_empty() || !it.files.is_empty()));
            if cx.is_cancelled() || Instant::now() > deadline {
                break;
            }
        }
        let done = tasks.clone().take(count);
        Ok(Output { local_runs: out.finish(&done)?, done, counters, receipts })
    }
}

/// How many tasks are known to follow this one in its sequence.
fn successors_of(task: u64, runtime: &JobRuntime, cx: &Context) -> u64 {
    let shape = &runtime.plan.shape;
    if shape.sources() == 0 {
        return shape.sequences().successors_of(task);
    }
    let item = cx.item_of(TaskId(task)).ok().filter(|(item, _)| item.sequence.is_some());
    item.map_or(0, |(item, index)| item.tasks.saturating_sub(index + 1))
}

fn run_task(
    task: u64,
    out: &mut Collector,
    sorter: &mut Sorter,
    runtime: &JobRuntime,
    cx: &Context,
) -> Result<()> {
    cx.check_wanted()?;
    let (job, shape) = (runtime.job(), &runtime.plan.shape);
    out.begin_unit(
        task,
        shape.has_prefix(Stage::FIRST).then(|| shape::prefix(shape.group_of(task))),
    );
    let attempt = Attempt::begin(cx);
    match runtime.plan.combine {
        true => map_and_combine(task, out, sorter, runtime, cx)?,
        false => panics::catch("map", || job.map(TaskId(task), out, cx))?,
    }
    out.check()?;
    attempt.emit_files(Some(TaskId(task)), out)
}

fn map_and_combine(
    task: u64,
    out: &mut Collector,
    sorter: &mut Sorter,
    runtime: &JobRuntime,
    cx: &Context,
) -> Result<()> {
    let job = runtime.job();
    // The combiner sees all of one task's pairs and no other task's. So its result does not depend
    // on batching, even if it is not associative, as with floating-point sums.
    let mut mapped = Collector::new(runtime, cx, sorter);
    mapped.begin_unit(task, None);
    panics::catch("map", || job.map(TaskId(task), &mut mapped, cx))
        .and_then(|()| mapped.check())?;
    let largest_bytes = mapped.largest_bytes();
    let mut mapped = mapped.finish(&task.into())?;
    let limits = runtime.node_state.budget.merge_limits(runtime.node_state.budget.threads);
    runtime.bound_fan_in(&mut mapped.pieces, &KeyRange::ALL, limits)?;
    let mut pair_reader =
        PairReader::open(&mapped.pieces, KeyRange::ALL, false, limits, runtime, cx)?
            .for_combiner(largest_bytes);
    let combined = pair_reader.next_group().and_then(|any| match any {
        Some(_) => {
            let cx = &cx.combining(TaskId(task));
            panics::catch("combine", || job.combine(&mut Pairs::new(&mut pair_reader), out, cx))
        }
        None => Ok(()),
    });
    pair_reader.conclude(combined)
}
