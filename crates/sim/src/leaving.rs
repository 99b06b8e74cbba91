//! Leaving is not stopping: a host that is told to leave saves its work, and the others go on.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use crate::{
    executor::{self, Pid},
    fake::{event::Event, machines, processes},
    fault::{self, Fault},
    job::attempts::{self, Attempt},
    trace,
    verdict::violation,
};

#[derive(Default)]
struct Record {
    /// When each command was told to leave, and when it exited.
    leavers: BTreeMap<Pid, (Duration, Option<Duration>)>,
    /// Whether so many were leaving at once that they may have been all of an epoch's hosts.
    may_have_been_all: bool,
    /// The size of the latest epoch.
    hosts: usize,
}

thread_local!(static RECORD: RefCell<Record> = RefCell::default());

/// Takes in that a command has been told to leave.
pub fn note_signal(command: Pid) {
    RECORD.with_borrow_mut(|record| {
        record.leavers.entry(command).or_insert((executor::now(), None));
        record.count_leavers();
    });
}

/// Follows the epochs and the exits.
pub fn observe(event: Event<'_>) {
    RECORD.with_borrow_mut(|record| match event {
        Event::Printed(_, line) if line.starts_with("logstep: epoch ") => {
            let hosts = line.split(" on ").nth(1).and_then(|it| it.split(' ').next()?.parse().ok());
            record.hosts = hosts.unwrap_or(0);
            record.count_leavers();
        }
        Event::Exited(pid, _) => {
            record.leavers.entry(pid).and_modify(|(_, exit)| *exit = Some(executor::now()));
        }
        _ => {}
    });
}

/// Whether a command may exit with 75: it was told to leave, or the last hosts of the job were.
pub fn explains_stop(command: Pid) -> bool {
    RECORD.with_borrow(|record| {
        let is_leaver = record.leavers.contains_key(&command);
        trace::count("hosts that left", is_leaver.into());
        is_leaver || record.may_have_been_all
    })
}

/// Unless something else went wrong, no task that a host had finished is done again once it has left.
pub fn conclude(counted: &[usize]) {
    if fault::struck().iter().any(|&(fault, _)| fault != Fault::Leave) {
        return;
    }
    let attempts = attempts::all();
    for (command, (told, exit)) in RECORD.take().leavers {
        let was_finished_there = |it: &&Attempt| {
            machines::of(it.pid) == machines::of(command)
                && it.began > processes::started(command)
                && it.ended.is_some_and(|end| end < told)
        };
        let mut late = counted.iter().map(|&it| attempts[it]).filter(|it| Some(it.began) > exit);
        let finished: Vec<_> =
            attempts.iter().filter(was_finished_there).map(|it| it.task).collect();
        if let Some(Attempt { task, .. }) = late.find(|it| finished.contains(&it.task)) {
            violation(format!("task {task} was done again, though its host had time to save it"));
        }
    }
}

/// Starts afresh, for another job.
pub fn forget_the_past() {
    RECORD.take();
}

impl Record {
    fn count_leavers(&mut self) {
        let leaving = self.leavers.values().filter(|(_, exit)| exit.is_none()).count();
        self.may_have_been_all |= leaving >= self.hosts.max(1);
    }
}
