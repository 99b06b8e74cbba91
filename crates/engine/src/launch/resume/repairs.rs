//! Lets the user repair a large file in which a task has found damage.
//!
//! Earlier tasks of that file may already be saved, which would normally forbid any change to it.
//! But a file that makes the job fail has to change, so those tasks are dropped and done again.

use std::{collections::HashMap, ops::Range};

use logstep_api::Input;
use logstep_protocol::saved::ledger::Ledger;
use logstep_store::ranges::RangeSet;

use crate::state::plans::Dependencies;

/// Drops the saved work of each sequence that has a `bad` task and whose input has changed. If that
/// gives later tasks other numbers, drops their work too.
pub fn allow(mut ledger: Ledger, bad: &RangeSet, old: &Dependencies, new: &Dependencies) -> Ledger {
    if bad.is_empty() {
        return ledger;
    }
    let now: HashMap<&str, &Input> = new.inputs.iter().map(|it| (it.name.as_str(), it)).collect();
    let mut redone = RangeSet::default();
    for was in old.inputs.iter().filter(|input| bad.meets(&input.tasks.clone().into())) {
        let is = now.get(was.name.as_str());
        let is_large =
            is_sequence(&was.tasks, old) || is.is_some_and(|is| is_sequence(&is.tasks, new));
        if is_large && is.is_none_or(|is| is.version != was.version) {
            let end = if old.shape == new.shape { was.tasks.end } else { u64::MAX };
            redone.add(&(was.tasks.start..end).into());
        }
    }
    ledger.redo(&redone.within(&old.shape.tasks()));
    ledger
}

fn is_sequence(tasks: &Range<u64>, plan: &Dependencies) -> bool {
    let tasks = RangeSet::from(tasks.clone());
    tasks.len() > 1 && plan.shape.sequences().tasks().covers(&tasks)
}
