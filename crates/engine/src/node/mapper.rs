//! The threads that run map tasks. They know nothing of epochs, and work on through a recovery.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use logstep_api::{Context, Counters, Pairs, Stage, TaskId};
use logstep_io::{
    sync::{Condvar, Mutex},
    thread,
    time::{Instant, timeout},
};
use logstep_protocol::{
    coordinator::task_queue::{BATCH_TIME, Batch, TaskQueue},
    message::{
        health::{Mode, Work},
        usage::add_counters,
    },
    shape,
};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, Sorter},
};
use tokio::sync::Notify;

use super::{
    collector::Collector, local_runs::LocalRuns, monitor::Call, pair_reader::PairReader,
    runtime::JobRuntime,
};
use crate::{attempt, panics};

/// Map threads yield to the event loop and to reducers, which other nodes are waiting for.
const NICENESS: i32 = 5;

/// Orders are overdue after twice this much more than the usual pause.
const HALF_SILENCE: Duration = Duration::from_millis(100);

/// A node's [`TaskQueue`], shared by its event loop and its workers.
pub struct Mapper {
    state: Mutex<State>,
    work_dealt: Condvar,
    started: Instant,
    assigned: Notify,
}

struct State {
    task_queue: TaskQueue,
    /// The context of each running batch.
    calls: Vec<(u64, Context)>,
}

impl Mapper {
    pub fn new(threads: usize, suspect_after: Duration) -> Self {
        let state = State { task_queue: TaskQueue::new(threads, suspect_after), calls: Vec::new() };
        Self {
            state: Mutex::new(state),
            work_dealt: Condvar::new(),
            started: Instant::now(),
            assigned: Notify::new(),
        }
    }

    /// Uses the task queue, given the time. Then cancels or wakes workers to match.
    pub fn with_task_queue<T>(&self, act: impl FnOnce(&mut TaskQueue, Duration) -> T) -> T {
        let State { task_queue, calls } = &mut *self.state.lock();
        let result = act(task_queue, self.started.elapsed());
        calls
            .iter()
            .filter(|(batch, _)| task_queue.is_revoked(*batch))
            .for_each(|(_, cx)| cx.cancel());
        if task_queue.has_queue() {
            self.work_dealt.notify_all();
        }
        result
    }

    pub fn handle_epoch(&self) {
        self.with_task_queue(|task_queue, _| task_queue.handle_epoch());
    }

    /// Notes that the leader has been heard from.
    pub fn note_assignment(&self) {
        self.assigned.notify_one();
    }

    /// Tells the task queue whenever its orders are overdue, within an epoch or between two.
    pub async fn watch_for_silence(&self) -> Infallible {
        loop {
            let half = self.state.lock().task_queue.pace().pause + HALF_SILENCE;
            let is_silent = async || timeout(half, self.assigned.notified()).await.is_err();
            // One timeout may only mean that this process was paused, and has yet to read its links.
            if is_silent().await && is_silent().await {
                self.with_task_queue(|task_queue, _| task_queue.handle_silence());
                self.assigned.notified().await;
            }
        }
    }

    pub fn held(&self) -> RangeSet {
        self.state.lock().task_queue.held().clone()
    }

    fn next_batch(&self, cx: &Context) -> Batch {
        let mut state = self.state.lock();
        loop {
            if let Some(batch) = state.task_queue.poll_batch(self.started.elapsed()) {
                state.calls.push((batch.id, cx.clone()));
                return batch;
            }
            state = self.work_dealt.wait(state);
        }
    }
}

pub fn start_workers(runtime: &Arc<JobRuntime>) -> Result<()> {
    for _ in 0..runtime.node_state.budget.threads {
        let runtime = runtime.clone();
        panics::spawn("map", move || Worker::new(&runtime).run())?;
    }
    Ok(())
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
    counters: Counters,
}

impl<'a> Worker<'a> {
    fn new(runtime: &'a JobRuntime) -> Self {
        let bytes = runtime.node_state.budget.sorter / if runtime.plan.combine { 2 } else { 1 };
        Self { runtime, sorter: Sorter::new(bytes), combine_sorter: Sorter::new(bytes) }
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
            let Output { done, local_runs, counters } = output.unwrap_or_default();
            node_state.usage().add_tasks(done.len(), started.elapsed());
            // Under one lock, so that no task is claimed before its pairs are in the map output store.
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
            node_state.map_output.add(&kept, local_runs, counters);
            if state.task_queue.is_idle() || failed {
                node_state.news.notify_one();
            }
            if batch.mode == Mode::Alone {
                node_state.mapper.work_dealt.notify_all();
            }
        }
    }

    /// Gives nothing if the batch's first task has failed, and has then reported that.
    fn attempt(&mut self, batch: &Batch, cx: &Context) -> Option<Output> {
        let (runtime, first) = (self.runtime, batch.tasks.first().unwrap_or_default());
        let input = || attempt::input_of(runtime.job(), TaskId(first), cx);
        // A task that crashes its node cannot be asked for its input afterwards.
        let call = Call {
            cx,
            input: batch.is_watched.then(input).flatten(),
            is_trial: batch.mode == Mode::Trial,
        };
        let watched = runtime.node_state.monitor.watch_call(Work::Map(batch.tasks.clone()), call);
        match self.run_batch(&batch.tasks, cx) {
            Ok(output) => {
                watched.succeed();
                Some(output)
            }
            Err(_) if cx.is_cancelled() && !watched.has_timed_out() => Some(Output::default()),
            Err(error) => {
                cx.log(Some(TaskId(first)), &format!("the attempt failed: {error:#}"));
                watched.fail_task(first, input(), format!("{error:#}"));
                None
            }
        }
    }

    /// Runs the first task, and as many more as succeed in a batch's time. One that fails later ends
    /// the batch, and is judged as the first of another.
    fn run_batch(&mut self, tasks: &RangeSet, cx: &Context) -> Result<Output> {
        let Self { runtime, sorter, combine_sorter } = self;
        let deadline = Instant::now() + 2 * BATCH_TIME;
        let (mut out, mut count, mut counters) =
            (Collector::new(runtime, cx, sorter), 0, Counters::new());
        for task in tasks.iter() {
            match run_task(task, &mut out, combine_sorter, runtime, cx) {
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
        Ok(Output { local_runs: out.finish(&done)?, done, counters })
    }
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
    out.begin_task(
        task,
        shape.has_prefix(Stage::FIRST).then(|| shape::prefix(shape.group_of(task))),
    );
    if !runtime.plan.combine {
        return panics::catch("map", || job.map(TaskId(task), out, cx)).and_then(|()| out.check());
    }
    // The combiner sees all of one task's pairs and no other's, so its result depends on the input
    // alone, even if it rounds.
    let mut mapped = Collector::new(runtime, cx, sorter);
    mapped.begin_task(task, None);
    panics::catch("map", || job.map(TaskId(task), &mut mapped, cx))
        .and_then(|()| mapped.check())?;
    let mut mapped = mapped.finish(&task.into())?;
    let limits = runtime.node_state.budget.merge_limits(runtime.node_state.budget.threads);
    runtime.bound_fan_in(&mut mapped.pieces, &KeyRange::ALL, limits)?;
    let mut pair_reader =
        PairReader::open(&mapped.pieces, KeyRange::ALL, false, limits, runtime, cx)?.for_combiner();
    let combined = pair_reader.next_group().and_then(|any| match any {
        Some(_) => {
            panics::catch("combine", || job.combine(&mut Pairs::new(&mut pair_reader), out, cx))
        }
        None => Ok(()),
    });
    pair_reader.conclude(combined).and_then(|()| out.check())
}
