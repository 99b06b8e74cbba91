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

thread_local! {
    /// When each command was told to leave, and when it exited.
    static LEAVERS: RefCell<BTreeMap<Pid, (Duration, Option<Duration>)>> = RefCell::default();
}

/// Takes in that a command has been told to leave.
pub fn note_signal(command: Pid) {
    LEAVERS.with_borrow_mut(|all| _ = all.entry(command).or_insert((executor::now(), None)));
}

/// Follows the exits.
pub fn observe(event: Event<'_>) {
    if let Event::Exited(pid, _) = event {
        let note = |(_, exit): &mut (_, _)| *exit = Some(executor::now());
        LEAVERS.with_borrow_mut(|all| _ = all.entry(pid).and_modify(note));
    }
}

/// Whether a command has been told to leave, and so may exit with 75.
pub fn is_leaver(command: Pid) -> bool {
    let is_leaver = LEAVERS.with_borrow(|all| all.contains_key(&command));
    trace::count("hosts that left", is_leaver.into());
    is_leaver
}

/// Unless something else went wrong, no task that a host had finished is done again once it has left.
pub fn conclude(counted: &[usize]) {
    if fault::struck().iter().any(|&(fault, _)| fault != Fault::Leave) {
        return;
    }
    let attempts = attempts::all();
    for (command, (told, exit)) in LEAVERS.take() {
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
    LEAVERS.take();
}
