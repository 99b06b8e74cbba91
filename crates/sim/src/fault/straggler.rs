//! One host pauses in the middle of an errand, and the others are told to wait for minutes before they drop it.
//!
//! They must do its errand, and finish the job. It wakes at some moment after that, and must do no harm.

use std::{
    cell::RefCell,
    mem,
    path::{Path, PathBuf},
    time::Duration,
};

use super::{Fault, files::is_staging, note_struck, storm};
use crate::{
    chance,
    check::checker,
    cluster::{Cluster, OUTPUT},
    deliveries::DESTINATION,
    excuses,
    executor::{self, Pid},
    fake::{
        event::{Call, Event},
        machines::{self, MachineId},
        processes,
        storage::server,
    },
    job::Spec,
    site::{self, Term, site},
    trace::{self, note},
    verdict::violation,
};

const LONGEST_PAUSE: Duration = Duration::from_secs(100);

/// Its errand has been dealt again by then.
const LEAST_PAUSE: Duration = Duration::from_secs(5);

/// Time enough for the calls that are left of a parcel.
const MOMENT: Duration = Duration::from_millis(400);

const ASIDE: &str = "/shared/taken";

/// Stands in the place of a path for a call of the last reducer.
const REDUCER: &str = "a reducer";

#[derive(Default)]
enum State {
    #[default]
    Off,
    /// It lets so many calls pass that a node makes for this work.
    Lurking(Work, u64),
    Paused(Pause),
    /// The user has taken this folder away, which another host has delivered in the place of this one.
    Taken(PathBuf, MachineId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Work {
    Assembly,
    Parcel,
    /// A range of the last stage.
    Range,
}

struct Pause {
    machine: MachineId,
    since: Duration,
    /// The folder that it was packing, if any.
    folder: Option<PathBuf>,
    /// It wakes once the others have made so many more calls of a reducer, on a staging folder, or on the output.
    calls_left: u64,
}

thread_local!(static STATE: RefCell<State> = RefCell::default());

/// A short campaign, which delivers in every other seed.
pub fn draw_job() -> Spec {
    let mut job = Spec::draw_for_teams();
    (job.names_groups, job.has_sources, job.stages) = (true, true, 3);
    (job.delivers, job.hosts) = (chance::one_in(2), Some(4));
    job.value_time = Duration::from_millis(chance::among([0, 20]));
    job.task_time = job.task_time.min(Duration::from_millis(300));
    job
}

pub fn begin() {
    let delivers = site(|site| {
        site.suspect_after = 2 * LONGEST_PAUSE;
        site.clusters = vec![Cluster::draw(&site.job, 0, site.suspect_after)];
        site.job.delivers
    });
    let work = chance::among([
        if delivers { Work::Parcel } else { Work::Assembly },
        Work::Assembly,
        Work::Range,
    ]);
    let most_passes = if work == Work::Range { 2 } else { chance::among([4, 40]) };
    STATE.set(State::Lurking(work, chance::number(0..=most_passes)));
}

pub fn observe(event: Event<'_>) {
    let (pid, call, path) = match event {
        Event::Stored(pid, call, path) => (pid, Some(call), path),
        Event::ReduceStarted(pid) if storm::has_last_stage_begun() => {
            (pid, None, Path::new(REDUCER))
        }
        _ => return,
    };
    let is_arrival = |folder: &Path| call == Some(Call::Rename) && path == folder;
    let next = match STATE.take() {
        State::Lurking(work, 0) if work.is_done_by(pid, path) => {
            pause(machines::of(pid), work, path)
        }
        State::Lurking(work, passes) if work.is_done_by(pid, path) => {
            State::Lurking(work, passes - 1)
        }
        State::Paused(Pause { folder: Some(folder), machine, since, .. })
            if is_arrival(&folder) && machines::of(pid) != machine =>
        {
            site::cure_after(Term::For(MOMENT), move || take_away(folder, machine, since));
            State::Off
        }
        State::Paused(mut pause) if pause.is_brought_nearer_its_end_by(path) => {
            pause.calls_left -= 1;
            if pause.calls_left == 0 {
                return wake(pause.machine, pause.since);
            }
            State::Paused(pause)
        }
        State::Taken(folder, machine) if is_arrival(&folder) && machines::of(pid) == machine => {
            violation(format!("{} was delivered twice", folder.display()))
        }
        unchanged => unchanged,
    };
    STATE.set(next);
}

impl Work {
    /// Whether a call is of this work, on any host but the leader's.
    fn is_done_by(self, pid: Pid, path: &Path) -> bool {
        let is_of_the_work = match self {
            Self::Assembly => path.ancestors().any(is_staging),
            Self::Range => path == REDUCER,
            Self::Parcel => folder_for(path).is_some(),
        };
        is_of_the_work && !processes::is_command(pid) && Some(machines::of(pid)) != storm::leader()
    }
}

impl Pause {
    fn is_brought_nearer_its_end_by(&self, path: &Path) -> bool {
        self.folder.is_none()
            && executor::now() > self.since + LEAST_PAUSE
            && (path.ancestors().any(is_staging) || path.starts_with(OUTPUT) || path == REDUCER)
    }
}

/// The delivered folder that a parcel is to become, if `path` is in one.
fn folder_for(path: &Path) -> Option<PathBuf> {
    let is_outbox = |it: &Path| it.extension().is_some_and(|it| it == "outbox");
    let parcel = path.ancestors().find(|it| it.parent().is_some_and(is_outbox))?;
    let (_, slot) = parcel.file_name()?.to_str()?.split_once('-')?;
    Some(Path::new(DESTINATION).join(format!("group {slot}")))
}

fn pause(machine: MachineId, work: Work, path: &Path) -> State {
    note!(Events, "FAULT {:?} of machine {machine}, in {}", Fault::PauseHost, path.display());
    trace::count("pauses in ranges", (work == Work::Range).into());
    note_struck(Fault::PauseHost, machine);
    Fault::PauseHost.grant_excuses(machine, Term::For(LONGEST_PAUSE));
    processes::on(machine).into_iter().for_each(processes::pause);
    let (since, folder) = (executor::now(), folder_for(path));
    // During a delivery, it may have samples of its own.
    let is_needed = work != Work::Range && site(|site| site.job.delivers);
    executor::after(LONGEST_PAUSE, move || {
        if let State::Paused(_) = STATE.with_borrow_mut(mem::take) {
            if !is_needed && !checker(|checker| checker.is_committed()) {
                violation("a paused host holds up the output");
            }
            wake(machine, since);
        }
    });
    State::Paused(Pause { machine, since, folder, calls_left: chance::among([1, 3, 10, 30, 1000]) })
}

fn wake(machine: MachineId, since: Duration) {
    note!(Events, "machine {machine} wakes");
    trace::count("errands that woke late", 1);
    site::command_on(machine).inspect(|&it| excuses::note_waking(it, executor::now() - since));
    processes::on(machine).into_iter().for_each(executor::resume);
}

/// Wakes the `machine` that was packing it. The user puts it back a moment later, so that all are there in the end.
fn take_away(folder: PathBuf, machine: MachineId, since: Duration) {
    trace::count("folders taken from under a late parcel", 1);
    STATE.set(State::Taken(folder.clone(), machine));
    wake(machine, since);
    server(|server| server.rename(&folder, ASIDE.as_ref()));
    site::cure_after(Term::For(MOMENT), put_back);
}

/// Puts back the folder that the user has taken, if any. The job may end within that moment.
pub fn put_back() {
    match STATE.take() {
        State::Taken(folder, _) => server(|server| server.rename(ASIDE.as_ref(), &folder)),
        other => STATE.set(other),
    }
}
