//! One host pauses for a minute, and the others are told to wait longer than that for it.
//!
//! It must delay no sample but its own: the others go on saving theirs all the while.

use std::time::Duration;

use super::{Fault, note_struck, storm};
use crate::{
    chance,
    check::checker,
    cluster::Cluster,
    excuses, executor,
    fake::processes,
    job::Spec,
    site::{self, Term, site},
    trace::{self, note},
    verdict::violation,
};

const PAUSE: Duration = Duration::from_secs(60);

/// A sample takes a few seconds, and a wave of all would be due every 15.
const LONGEST_GAP: Duration = Duration::from_secs(30);

/// A job that lasts well beyond the pause. Each host but the leader's is a leaf of the tree.
pub fn draw_job() -> Spec {
    let mut job = Spec::draw_many_samples();
    job.hosts = Some(4);
    job
}

/// Has the pause begin at any moment once teams are at work.
pub fn begin() {
    site(|site| {
        site.suspect_after = 2 * PAUSE;
        site.clusters = vec![Cluster::draw(&site.job, 0, site.suspect_after)];
    });
    executor::after(Duration::from_secs(10) + chance::up_to(LONGEST_GAP), strike);
}

fn strike() {
    let others = site(|site| site.machines()).into_iter().filter(|&it| Some(it) != storm::leader());
    let Some(machine) = chance::choose(others) else { return };
    note!(Events, "FAULT {:?} of machine {machine}", Fault::PauseHost);
    note_struck(Fault::PauseHost, machine);
    Fault::PauseHost.grant_excuses(machine, Term::For(PAUSE));
    let victims = processes::on(machine);
    victims.iter().copied().for_each(processes::pause);
    for wait in [LONGEST_GAP, PAUSE] {
        executor::after(wait, check_that_work_is_saved);
    }
    executor::after(PAUSE, move || {
        site::command_on(machine).inspect(|&command| excuses::note_waking(command, PAUSE));
        victims.into_iter().for_each(executor::resume);
        trace::count("long pauses", 1);
    });
}

fn check_that_work_is_saved() {
    let (phase, since) = checker(|checker| checker.saved_work.latest());
    if executor::now() > since + LONGEST_GAP {
        violation(format!("a paused host holds up the others: phase {phase} was at {since:.0?}"));
    }
}
