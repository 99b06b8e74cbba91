//! Somebody kills each node that comes to some work, as a daemon may that guards a machine's memory.
//!
//! However many kills that makes, the job may fail only after [`FORGIVEN`]. And then it must.

use std::{cell::Cell, time::Duration};

use logstep_timing::FORGIVEN;

use crate::{
    chance,
    excuses::{Excuse, Whom},
    executor,
    fake::{
        event::{Call, Event},
        processes,
    },
    site::{Term, cure_after, site},
    trace::{self, note},
};

/// How long the work takes to grow too large. The simulator has room for only so many dead nodes.
const GROWTH: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Prey {
    Tasks,
    Reducers,
    Commits,
}

thread_local! {
    static PREY: Cell<Option<Prey>> = const { Cell::new(None) };
    static HAS_KILLED: Cell<bool> = const { Cell::new(false) };
}

/// Draws the work, which is fatal until the user launches the job again.
pub fn begin() {
    let prey = chance::among([Prey::Tasks, Prey::Reducers, Prey::Commits]);
    note!(Events, "{prey:?} get their nodes killed");
    PREY.set(Some(prey));
    cure_after(Term::UntilRelaunch, || PREY.set(None));
    Excuse::Exclusion.grant(Whom::Everyone, Term::UntilRelaunch);
}

pub fn observe(event: Event<'_>) {
    match (PREY.get(), event) {
        (Some(Prey::Tasks), Event::MapStarted(_))
        | (Some(Prey::Reducers), Event::ReduceStarted(_)) => {}
        (Some(Prey::Commits), Event::Stored(_, Call::Sync, path))
            if path.extension().is_some_and(|it| it == "manifest") => {}
        _ => return,
    }
    executor::sleep(GROWTH);
    if !HAS_KILLED.replace(true) {
        let excuse = Excuse::failure(&["signal 9"]);
        executor::after(FORGIVEN, || excuse.grant(Whom::Everyone, Term::UntilRelaunch));
    }
    trace::count("nodes killed for their work", 1);
    site(|site| site.last_fault = executor::now());
    processes::exit(processes::KILLED)
}
