//! A stream of faults that lasts as long as the job does: hosts are killed, paused or told to leave, and
//! come back. A second allocation may join meanwhile.
//!
//! Other faults end, and the job must finish afterwards. Under this one, saved work must keep growing.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use super::{Fault, launch_again, note_struck, terminate, turn_off};
use crate::{
    chance,
    check::checker,
    excuses, executor,
    fake::{machines::MachineId, processes},
    site::{self, Term, site},
    trace::{self, note},
    verdict::violation,
};

/// The longest that the job may go without saving a phase. It is twice the longest `--save-every`.
const LONGEST_GAP: Duration = Duration::from_secs(120);

thread_local!(static AWAY: RefCell<BTreeSet<MachineId>> = RefCell::default());

/// Draws the kinds of fault and the time between two, and lets the first come.
pub fn begin() {
    const KINDS: [&[Fault]; 4] = [
        &[Fault::KillHost],
        &[Fault::PauseHost],
        &[Fault::Leave],
        &[Fault::KillHost, Fault::PauseHost, Fault::Leave],
    ];
    let (kinds, period) = (chance::among(KINDS), Duration::from_secs(chance::among([8, 12, 20])));
    note!(Events, "one of {kinds:?} comes every {period:?}");
    if chance::one_in(2) {
        executor::after(chance::up_to(3 * period), || unless_committed(launch_again));
    }
    go_on(kinds, period);
}

fn go_on(kinds: &'static [Fault], period: Duration) {
    executor::after(period * 3 / 4 + chance::up_to(period / 2), move || {
        unless_committed(|| {
            let (phase, since) = checker(|checker| checker.saved_work.latest());
            if executor::now() > since + LONGEST_GAP {
                violation(format!("nothing has been saved since phase {phase}, at {since:.0?}"));
            }
            chance::choose(kinds.iter().copied()).into_iter().for_each(|it| strike(it, &[]));
            go_on(kinds, period);
        });
    });
}

/// Takes any host but the `spared` away for a while, the leader's too, as long as most stay.
pub(super) fn strike(fault: Fault, spared: &[MachineId]) {
    let (all, away) = (site(|site| site.machines()), AWAY.with_borrow(BTreeSet::clone));
    let present =
        all.iter().copied().filter(|&it| !away.contains(&it) && site::command_on(it).is_some());
    let present: Vec<_> = present.collect();
    let has_room = 2 * present.len().saturating_sub(1) > all.len();
    let victims = present.into_iter().filter(|it| !spared.contains(it));
    let Some(machine) = chance::choose(victims).filter(|_| has_room) else { return };
    let absence = match fault {
        Fault::PauseHost | Fault::MachineOff => site(|site| site.suspect_after) * 3 / 2,
        _ => Duration::from_secs(3),
    };
    note!(Events, "FAULT {fault:?} of machine {machine}");
    trace::count("faults in streams", 1);
    note_struck(fault, machine);
    fault.grant_excuses(machine, Term::For(absence));
    AWAY.with_borrow_mut(|away| away.insert(machine));
    let victims = processes::on(machine);
    match fault {
        Fault::PauseHost => victims.iter().copied().for_each(processes::pause),
        Fault::Leave => terminate(machine),
        Fault::MachineOff => turn_off(machine),
        _ => victims.iter().copied().for_each(processes::kill),
    }
    executor::after(absence, move || {
        if fault != Fault::PauseHost {
            return start_again(machine);
        }
        site::command_on(machine).inspect(|&command| excuses::note_waking(command, absence));
        victims.into_iter().for_each(executor::resume);
        AWAY.with_borrow_mut(|away| away.remove(&machine));
    });
}

/// Starts a machine's command once the last has exited.
fn start_again(machine: MachineId) {
    if site::command_on(machine).is_some() {
        return executor::after(Duration::from_secs(1), move || {
            unless_committed(|| start_again(machine))
        });
    }
    AWAY.with_borrow_mut(|away| away.remove(&machine));
    unless_committed(|| site::start(machine));
}

fn unless_committed(act: impl FnOnce()) {
    if !checker(|checker| checker.is_committed()) {
        act();
    }
}
