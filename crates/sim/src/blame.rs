//! Whether the engine blames the right host, or the right task.
//!
//! The [checker](crate::check) lets a job fail whenever some fault could explain that. This is
//! stricter, where the faults so far leave no doubt about what is wrong.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use logstep_io::traits::Exit;

use crate::{
    excuses,
    fake::{
        event::Event,
        machines::{self, MachineId},
        processes,
    },
    fault::{Fault, struck},
    trace,
    verdict::violation,
};

/// A bad task must end its launch within this many epochs.
const EPOCHS: u32 = 10;

#[derive(Default)]
struct Record {
    /// Since the first fault, or since a command last failed.
    epochs: u32,
    /// Whether a host has had an epoch to itself, with nobody to compare it with.
    was_alone: bool,
    /// Whether the job has a pair that is too large, and so must fail on any host.
    was_refused: bool,
    /// The machines whose commands are about to fail since too few hosts have agreed to `--overwrite`.
    unconfirmed: BTreeSet<MachineId>,
    /// The exclusion that stands against each machine. It is judged when it is first told of, since a
    /// command that is started or woken there may repeat it at any later time.
    exclusions: BTreeMap<MachineId, String>,
    /// Every exclusion that has been judged.
    judged: BTreeSet<(MachineId, String)>,
    /// The number of the last epoch that each machine has announced, and that of any revision.
    announced: BTreeMap<MachineId, Vec<u32>>,
}

thread_local!(static RECORD: RefCell<Record> = RefCell::default());

/// Starts afresh, for another job.
pub fn forget_the_past() {
    RECORD.take();
}

/// Judges an event.
pub fn observe(event: Event<'_>) {
    RECORD.with_borrow_mut(|record| match event {
        Event::Printed(pid, line) => record.printed(machines::of(pid), line),
        Event::Exited(pid, Exit::Status(1)) if processes::is_command(pid) => {
            record.failed(machines::of(pid))
        }
        _ => {}
    });
}

impl Record {
    fn printed(&mut self, machine: MachineId, line: &str) {
        if let Some(epoch) = line.strip_prefix("logstep: epoch ") {
            self.epochs += u32::from(!struck().is_empty());
            self.was_alone |= epoch.split(';').next().is_some_and(|it| it.ends_with(" on 1 host"));
            let numbers = epoch.split(':').next().unwrap_or_default().split(", view ");
            self.announced.insert(machine, numbers.filter_map(|it| it.parse().ok()).collect());
            if epoch.contains("joined by") {
                self.exclusions.clear();
            }
        }
        self.was_refused |= line.contains("is too large");
        self.unconfirmed.extend(line.contains("would discard").then_some(machine));
        let Some((excluded, reason)) = exclusion_in(line, machine) else { return };
        // A leader that wakes may announce an epoch that is long over, with the exclusion that opened it.
        let is_history = !self.judged.insert((excluded, reason.to_owned()))
            && excluded != machine
            && self.announced.get(&machine) < self.announced.values().max();
        if !is_history
            && self.exclusions.insert(excluded, reason.to_owned()).as_deref() != Some(reason)
            && !excuses::allow_exclusion(excluded, line)
        {
            violation(format!("nothing is wrong with machine {excluded}, and yet: {line}"));
        }
    }

    fn failed(&mut self, failed: MachineId) {
        let epochs = std::mem::take(&mut self.epochs);
        let was_refused = self.unconfirmed.remove(&failed) || self.was_refused;
        match struck()[..] {
            [(Fault::FailingTasks, machine)] if !self.was_alone && !was_refused => {
                violation(format!(
                    "tasks failed on machine {machine} alone, and that failed the job"
                ));
            }
            [(Fault::BadMount(_), machine)] if machine != failed && !was_refused => {
                violation(format!(
                    "machine {machine} alone had a wrong mount, and that ended the command on {failed}"
                ));
            }
            [(Fault::BadTask(_), _)] if epochs > EPOCHS => {
                violation(format!("a bad task took {epochs} epochs to fail the job"));
            }
            [(Fault::BadTask(_), _)] => trace::count("commands ended by a bad task alone", 1),
            _ => {}
        }
    }
}

/// The machine that a `speaker` says is excluded, and the reason.
fn exclusion_in(line: &str, speaker: MachineId) -> Option<(MachineId, &str)> {
    if let Some((_, reason)) = line.split_once("this host is excluded until it is mended: ") {
        return Some((speaker, reason));
    }
    let (host, reason) =
        line.strip_prefix("logstep: warning: host ")?.split_once(" is excluded: ")?;
    Some((machines::at(host.parse().ok()?)?, reason))
}
