//! A node's task queue, as its event loop and its map workers share it.

use std::{convert::Infallible, time::Duration};

use logstep_api::Context;
use logstep_io::{
    sync::{Condvar, Mutex},
    time::{Instant, timeout},
};
use logstep_protocol::{
    message::orders::Supply,
    task_queue::{Attempts, Batch, TaskQueue},
};
use logstep_store::ranges::RangeSet;
use logstep_timing::LONGEST_TICK;
use tokio::sync::Notify;

/// A node's [`TaskQueue`], shared by its event loop and its workers.
pub struct Mapper {
    pub state: Mutex<State>,
    pub work_dealt: Condvar,
    pub started: Instant,
    assigned: Notify,
}

pub struct State {
    pub task_queue: TaskQueue,
    /// The context of each running batch.
    pub calls: Vec<(u64, Context)>,
}

impl Mapper {
    pub fn new(threads: usize, suspect_after: Duration, attempts: Attempts) -> Self {
        let task_queue = TaskQueue::new(threads, suspect_after).with(attempts);
        let state = State { task_queue, calls: Vec::new() };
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
        for (batch, cx) in calls {
            task_queue.handle_idleness(*batch, cx.idle_time(), self.started.elapsed());
            if task_queue.is_revoked(*batch) || task_queue.is_hung(*batch) {
                cx.cancel();
            }
        }
        if task_queue.has_queue() {
            self.work_dealt.notify_all();
        }
        result
    }

    pub fn handle_view(&self) {
        self.with_task_queue(|task_queue, _| task_queue.handle_view());
    }

    /// Notes that the leader has been heard from.
    pub fn note_assignment(&self) {
        self.assigned.notify_one();
    }

    /// Tells the task queue whenever its orders are overdue, within an epoch or between two.
    pub async fn watch_for_silence(&self) -> Infallible {
        loop {
            let half = self.state.lock().task_queue.pace().pause + LONGEST_TICK / 2;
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

    pub fn next_batch(&self, cx: &Context) -> Batch {
        let mut state = self.state.lock();
        loop {
            if let Some(batch) = state.task_queue.poll_batch(self.started.elapsed()) {
                state.calls.push((batch.id, cx.clone()));
                return batch;
            }
            state = self.work_dealt.wait(state);
        }
    }

    /// Whether the leader has said that the job is stopping.
    pub fn is_closed(&self) -> bool {
        self.state.lock().task_queue.pace().supply == Supply::Closed
    }
}
