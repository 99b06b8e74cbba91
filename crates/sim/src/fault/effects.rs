//! What each kind of fault excuses. Cuts and faults of files grant their own, once they have drawn
//! what they strike.

use std::{cell::Cell, future::pending, time::Duration};

use logstep_timing::STALL;

use super::Fault;
use crate::{
    excuses::{self, Excuse, Whom},
    executor,
    fake::machines::{self, MachineId},
    site::{Term, site},
};

const AN_INSTANT: Term = Term::For(Duration::ZERO);

/// A call that fails though it took effect may report that it found its own work.
const STORAGE_ERRORS: [&str; 3] = ["Input/output error", "entity not found", "already exists"];

/// A host that writes for its nodes passes on only the error's number.
const LOST_WRITES: [&str; 2] = ["lost in a crash", ".pack: Input/output error"];

thread_local!(static MISHAPS: Cell<u32> = const { Cell::new(0) });

impl Fault {
    pub(super) fn grant_excuses(self, machine: MachineId, term: Term) {
        let here = |excuse: Excuse| excuse.grant(Whom::Only(vec![machine]), term);
        let everywhere = |excuse: Excuse, term| excuse.grant(Whom::Everyone, term);
        match self {
            Self::PauseProcess | Self::PauseHost | Self::StorageCut => here(Excuse::StaleName),
            Self::StorageStall | Self::StorageErrors | Self::LastingErrors => {
                everywhere(Excuse::StaleName, term)
            }
            _ => {}
        }
        match self {
            Self::PauseProcess | Self::PauseHost | Self::SlowLink | Self::SlowProcessor => {
                [Excuse::Stall, Excuse::Exclusion].into_iter().for_each(here);
                everywhere(Excuse::StalledShuffle, term);
            }
            Self::SlowCommits => everywhere(Excuse::StalledCommit, term),
            Self::SlowStorage | Self::ChokedWrites | Self::ChokedReads | Self::StorageCut => {
                [Excuse::Stall, Excuse::Exclusion].into_iter().for_each(here)
            }
            Self::Isolate | Self::OneWayCut | Self::CutOneLink | Self::LossyLink => {
                here(Excuse::Exclusion);
            }
            Self::KillProcess => Excuse::Exclusion.grant(Whom::Only(vec![machine]), AN_INSTANT),
            Self::FailingTasks => {
                here(Excuse::Exclusion);
                here(Excuse::failure(&["a library is missing"]));
            }
            Self::BadTask(_) => everywhere(Excuse::failure(&["task "]), Term::UntilRelaunch),
            Self::StorageErrors => {
                everywhere(Excuse::failure(&STORAGE_ERRORS), term);
                everywhere(Excuse::StalledCommit, term);
            }
            Self::LastingErrors => {
                everywhere(Excuse::failure(&["Stale file handle"]), term);
                everywhere(Excuse::StalledCommit, term);
            }
            Self::DiskFull => everywhere(Excuse::failure(&["No space left"]), term),
            Self::ServerCrash => everywhere(Excuse::failure(&LOST_WRITES), AN_INSTANT),
            _ => {}
        }
    }
}

/// Keeps the running thread for ever, which excuses a stall of its work.
pub fn hang() -> ! {
    // The fault may have been drawn long ago, and have waited for this call.
    site(|site| (site.hung, site.last_fault) = (Some(executor::current_pid()), executor::now()));
    excuses::grant_one_stall(machines::current());
    executor::block_on(pending())
}

/// The same in a call to storage, which may also be held against the host.
pub fn hang_in_storage() -> ! {
    // A second stall may be noticed only after ten times as long.
    let term = if site(|site| site.stalls) > 1 { Term::For(STALL.after(1)) } else { AN_INSTANT };
    Excuse::Exclusion.grant(Whom::Only(vec![machines::current()]), term);
    hang()
}

/// Takes in that the running call into the job goes wrong by chance. One such call in a run proves
/// nothing against its host. A reducer's `crash` counts only once it has succeeded elsewhere.
pub fn note_mishap(crash: Option<&'static str>) {
    if MISHAPS.replace(MISHAPS.get() + 1) > 0 {
        Excuse::Exclusion.grant(Whom::Only(vec![machines::current()]), AN_INSTANT);
        crash.into_iter().for_each(|cause| excuses::grant_until_redone(machines::current(), cause));
    }
}
