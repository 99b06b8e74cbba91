//! A node's part in the trial of its excluded host: real map tasks, whose pairs are dropped.
//!
//! They have succeeded elsewhere, so they may change nothing under `--host-path`. Where they would, the host is tried by real work.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use logstep_api::{Attempt, Context, Emit, Job, TaskId, parallel};
use logstep_io::time::Instant;
use logstep_protocol::message::evidence::Timed;
use logstep_state::{commit_log::CommitLog, panics};
use logstep_timing::ROUND;

use super::runtime::JobRuntime;

/// Runs one of the tasks. If it `is_timed`, every thread runs them for a round at least. Gives the
/// mean time of a task.
pub fn run(runtime: &JobRuntime, tasks: Range<u64>, is_timed: bool) -> Result<Duration> {
    ensure!(!tasks.is_empty(), "the trial has no task");
    let node_state = &runtime.node_state;
    // Find the listings in the log, since no leader sends them to a node outside the view.
    let log = CommitLog::anchored(&node_state.files.anchor, "trial");
    if let Some(ledger) = log.ledger(log.count()?)? {
        node_state.items.insert(&ledger.listings().cloned().collect::<Vec<_>>());
    }
    let run_some = |_: &()| {
        let (cx, began, mut amount) = (runtime.context(), Instant::now(), 0);
        while amount == 0 || is_timed && began.elapsed() < ROUND {
            let task = TaskId(fastrand::u64(tasks.clone()));
            let _attempt = Attempt::begin(&cx);
            let map = |()| panics::catch("map", || runtime.job().map(task, &mut Discard, &cx));
            let mapped = begin(runtime.job(), &cx).and_then(map);
            if cx.is_untried() {
                return Ok(Timed { amount: 1, took: Duration::ZERO });
            }
            mapped?;
            amount += 1;
        }
        anyhow::Ok(Timed { amount, took: began.elapsed() })
    };
    let mut all = Timed::default();
    for timed in
        parallel::each(&vec![(); if is_timed { node_state.budget.threads } else { 1 }], run_some)
    {
        all.add(timed?);
    }
    Ok(Duration::from_secs_f64(all.pace()))
}

/// Makes a call a trial. Fails if nothing would keep its task from changing files.
pub fn begin(job: &dyn Job, cx: &Context) -> Result<()> {
    cx.begin_trial();
    let is_harmless = !job.has_side_effects() || job.watching().is_some_and(|it| it.is_watched);
    if is_harmless { Ok(()) } else { cx.check_may_have_effects() }
}

struct Discard;

impl Emit for Discard {
    fn emit_ordered(&mut self, _key: &[u8], _order: u64, _value: &[u8]) -> Result<()> {
        Ok(())
    }
}
