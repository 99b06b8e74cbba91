//! Which faults a seed has, and when they strike.
//!
//! Bugs in recovery need a fault within a moment of some step, so most faults are aimed: each waits
//! for an event, and strikes the process behind it before that hears how its call went.

use std::{cell::RefCell, path::Path, time::Duration};

use super::{Fault, files};
use crate::{
    chance, check,
    cluster::{INPUTS, MAX_HOSTS, OUTPUT, STATE},
    executor::{self, Pid},
    fake::{
        event::{Call, Event},
        processes,
        storage::BadMount,
    },
    job::attempts::Mishap,
    site,
};

/// Each kind of fault, with how often it is drawn beside the others.
const WEIGHTS: &[(Fault, u32)] = &[
    (Fault::KillProcess, 8),
    (Fault::KillHost, 5),
    (Fault::MachineOff, 3),
    (Fault::PowerCut, 5),
    (Fault::PauseProcess, 6),
    (Fault::PauseHost, 6),
    (Fault::Churn, 3),
    (Fault::Stop, 2),
    (Fault::Leave, 4),
    (Fault::SecondLaunch, 2),
    (Fault::Isolate, 3),
    (Fault::Partition, 2),
    (Fault::OneWayCut, 5),
    (Fault::CutOneLink, 2),
    (Fault::SlowLink, 1),
    (Fault::LossyLink, 1),
    (Fault::SlowProcessor, 1),
    (Fault::FailingTasks, 1),
    (Fault::MapMishap(Mishap::Fails), 1),
    (Fault::MapMishap(Mishap::Panics), 1),
    (Fault::MapMishap(Mishap::CrashesItsNode), 1),
    (Fault::ReduceMishap(Mishap::Fails), 1),
    (Fault::ReduceMishap(Mishap::Panics), 1),
    (Fault::ReduceMishap(Mishap::CrashesItsNode), 1),
    (Fault::MapMishap(Mishap::Hangs), 1),
    (Fault::ReduceMishap(Mishap::Hangs), 1),
    (Fault::BadTask(Mishap::Fails), 1),
    (Fault::BadTask(Mishap::CrashesItsNode), 1),
    (Fault::StuckWrite, 2),
    (Fault::LateWrite, 3),
    (Fault::ChokedWrites, 2),
    (Fault::ChokedReads, 2),
    (Fault::StuckRead, 2),
    (Fault::SlowCommits, 1),
    (Fault::StorageStall, 2),
    (Fault::StorageCut, 3),
    (Fault::SlowStorage, 1),
    (Fault::StorageErrors, 3),
    (Fault::DiskFull, 2),
    (Fault::ServerCrash, 2),
    (Fault::BadMount(BadMount::Blind), 2),
    (Fault::BadMount(BadMount::Empty), 2),
    (Fault::BadMount(BadMount::Copy), 2),
    (Fault::Damage, 8),
    (Fault::Chore, 5),
    (Fault::StrayFile, 1),
    (Fault::TakeOutput, 2),
];

/// The faults that make one host sick, and that may last until the others have finished the job.
pub const SICKNESSES: &[Fault] = &[
    Fault::FailingTasks,
    Fault::SlowLink,
    Fault::LossyLink,
    Fault::SlowProcessor,
    Fault::SlowStorage,
    Fault::ChokedWrites,
    Fault::ChokedReads,
];

/// The faults that make a host or a task sick in other ways, and those that only look as if they did.
const AILMENTS: &[Fault] = &[
    Fault::BadMount(BadMount::Empty),
    Fault::BadMount(BadMount::Copy),
    Fault::StuckWrite,
    Fault::SlowCommits,
    Fault::BadTask(Mishap::Fails),
    Fault::BadTask(Mishap::CrashesItsNode),
    Fault::StorageStall,
    Fault::StorageErrors,
    Fault::DiskFull,
];

/// What a fault waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Moment {
    AnyCall,
    Write,
    Sync,
    /// A host plans the launch, or reads the plan to join it.
    Planning,
    /// A pack is about to be written.
    Pack,
    /// A record has taken its place in the log.
    Record,
    Announcement,
    /// A node has sent enough at once to be shuffling.
    BulkSend,
    AnySend,
    MapStart,
    ReduceStart,
    /// A call on a staging folder or a file in it.
    Staging,
    /// The staging folder has been synced, and is about to be sealed.
    Seal,
    /// The report is being written, between the seal and the last check.
    Report,
    /// The output has been renamed into place.
    Commit,
}

/// A fault that waits for its moment.
struct Ambush {
    fault: Fault,
    moment: Moment,
    /// How many such moments it lets pass first.
    passes: u64,
    /// How many more faults follow on its heels.
    followers: u32,
}

/// Narrows seeds to some kinds of fault, so that what takes several of those comes often.
#[derive(clap::Args)]
pub struct Focus {
    // Gains failures that take several faults of one kind, sooner; how much was not measured. Off,
    // because a sweep should mix all kinds. Turn it on to hunt or confirm one cause. See
    // journal/bugs/open/new-control-found-by-fresh-seeds.md.
    /// Draw only the faults whose names start so, such as BadMount,Pause
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    pub faults: Vec<String>,
}

thread_local! {
    /// The kinds that the user has asked for, if any.
    static FOCUS: RefCell<Vec<(Fault, u32)>> = RefCell::default();
    /// The kinds that this seed draws from.
    static KINDS: RefCell<Vec<(Fault, u32)>> = RefCell::default();
    static AMBUSHES: RefCell<Vec<Ambush>> = RefCell::default();
}

impl Focus {
    /// Has it hold for the seed that this process runs.
    pub fn apply(&self) {
        for name in &self.faults {
            let named = WEIGHTS.iter().filter(|(fault, _)| format!("{fault:?}").starts_with(name));
            assert!(named.clone().next().is_some(), "there is no fault {name}");
            FOCUS.with_borrow_mut(|kinds| kinds.extend(named));
        }
    }
}

/// Draws a seed's faults. Many seeds have only a few kinds, so that rare combinations recur.
pub fn draw() {
    if FOCUS.with_borrow(|kinds| !kinds.is_empty()) {
        KINDS.set(FOCUS.with_borrow(Vec::clone));
        return (0..chance::among([2, 3, 5]))
            .for_each(|_| lay_ambush(chance::among([0, 1]), false));
    }
    // With a single ailment there is no doubt about who is to blame.
    if chance::one_in(8) {
        KINDS.set(SICKNESSES.iter().chain(AILMENTS).map(|&fault| (fault, 1)).collect());
        return lay_ambush(0, true);
    }
    // Several hosts are sick at once, which hides each from the judge.
    if site::site(|site| site.machines().len() == MAX_HOSTS) && chance::one_in(4) {
        site::site(|site| site.is_epidemic = true);
        KINDS.set(SICKNESSES.iter().map(|&fault| (fault, 1)).collect());
        return (0..2).for_each(|_| lay_ambush(0, true));
    }
    // Repairs race with saves, and with the output's checks.
    if site::site(|site| site.job.has_many_files()) || chance::one_in(20) {
        KINDS.set(vec![(Fault::Damage, 1), (Fault::LateWrite, 1)]);
        return (0..4).for_each(|_| lay_ambush(1, false));
    }
    let one_in = chance::among([1, 3, 8]);
    KINDS.set(WEIGHTS.iter().copied().filter(|_| chance::one_in(one_in)).collect());
    for _ in 0..chance::among([0, 1, 2, 3, 5, 8]) {
        lay_ambush(chance::among([0, 0, 1, 2]), false);
    }
}

/// Adds errors that last to some runs of `--overwrite`, which could take them for a change.
pub fn draw_lasting_errors() {
    if chance::one_in(2) {
        use Moment::*;
        let (fault, moment) =
            (Fault::LastingErrors, chance::among([Planning, Seal, Report, Commit]));
        KINDS.with_borrow_mut(|kinds| kinds.push((fault, 1)));
        let passes = chance::number(0..=moment.usual_count());
        AMBUSHES.with_borrow_mut(|all| all.push(Ambush { fault, moment, passes, followers: 1 }));
    }
}

/// Calls off the faults that have not struck.
pub fn call_off() {
    KINDS.take();
    AMBUSHES.take();
}

/// Springs the ambushes that have been waiting for an event.
pub fn observe(event: Event<'_>) {
    let (Event::Stored(pid, ..)
    | Event::Printed(pid, _)
    | Event::Exited(pid, _)
    | Event::Sent(pid, _)
    | Event::MapStarted(pid)
    | Event::ReduceStarted(pid)) = event;
    if let Event::Stored(_, call, path) = event {
        files::observe(call, path);
    }
    let is_due = |ambush: &mut Ambush| {
        ambush.moment.matches(event)
            && ambush.passes.checked_sub(1).map(|left| ambush.passes = left).is_none()
    };
    let due: Vec<_> = AMBUSHES.with_borrow_mut(|all| all.extract_if(.., is_due).collect());
    for ambush in due {
        if chance::one_in(4) {
            let delay = chance::up_to(Duration::from_millis(chance::among([10, 100, 2000])));
            executor::after(delay, move || spring(&ambush, pid));
        } else {
            spring(&ambush, pid);
        }
    }
}

fn spring(ambush: &Ambush, actor: Pid) {
    let bystander = chance::one_in(4).then(|| chance::choose(site::all_processes())).flatten();
    if KINDS.with_borrow(|kinds| !kinds.is_empty()) {
        ambush.fault.strike(bystander.unwrap_or(actor));
    }
    if let Some(followers) = ambush.followers.checked_sub(1) {
        lay_ambush(followers, true);
    }
}

/// One that is `soon` lets few moments pass, so that it strikes during the last fault's recovery.
fn lay_ambush(followers: u32, soon: bool) {
    let weighted = |&(fault, weight): &(Fault, u32)| std::iter::repeat_n(fault, weight as usize);
    let Some(fault) = KINDS.with_borrow(|kinds| chance::choose(kinds.iter().flat_map(weighted)))
    else {
        return;
    };
    let moment = Moment::draw(fault);
    let passes = chance::number(0..=moment.usual_count() / if soon { 4 } else { 1 });
    AMBUSHES.with_borrow_mut(|all| all.push(Ambush { fault, moment, passes, followers }));
}

impl Moment {
    fn draw(fault: Fault) -> Self {
        use Moment::*;
        match fault {
            Fault::TakeOutput => Commit,
            Fault::StrayFile => chance::among([Staging, Seal, Report]),
            Fault::Damage => chance::among([Sync, Record, ReduceStart, Staging, Seal, Report]),
            Fault::LateWrite => Pack,
            Fault::BadMount(_) if chance::one_in(3) => Planning,
            Fault::PowerCut if chance::one_in(2) => Announcement,
            Fault::OneWayCut if chance::one_in(2) => BulkSend,
            _ => chance::among([
                AnyCall,
                Write,
                Sync,
                Record,
                Record,
                Announcement,
                BulkSend,
                AnySend,
                MapStart,
                MapStart,
                ReduceStart,
                Staging,
                Seal,
                Report,
                Commit,
            ]),
        }
    }

    /// About how often it comes in a small job.
    fn usual_count(self) -> u64 {
        match self {
            Self::AnyCall | Self::AnySend => 400,
            Self::Sync => 40,
            Self::Write | Self::MapStart | Self::Staging => 16,
            Self::BulkSend | Self::Pack | Self::Planning => 8,
            Self::Record | Self::ReduceStart => 4,
            Self::Announcement => 2,
            Self::Seal | Self::Report | Self::Commit => 0,
        }
    }

    fn matches(self, event: Event<'_>) -> bool {
        match (self, event) {
            (Self::Record, Event::Stored(_, Call::Link, path)) => {
                path.parent() == Some(&Path::new(STATE).join("log"))
            }
            (Self::Planning, Event::Stored(pid, _, path)) => {
                let is_for_the_plan =
                    path.starts_with(INPUTS) || path.starts_with(Path::new(STATE).join("plans"));
                is_for_the_plan && processes::is_command(pid)
            }
            (Self::Pack, Event::Stored(_, Call::Create, path)) => {
                path.extension().is_some_and(|it| it == "pack")
            }
            (Self::Announcement, Event::Printed(_, line)) => check::announcement(line).is_some(),
            (Self::BulkSend, Event::Sent(_, bytes)) => bytes > 500,
            (Self::Staging, Event::Stored(_, _, path)) => path.ancestors().any(files::is_staging),
            (Self::Seal, Event::Stored(_, Call::Sync, path)) => files::is_staging(path),
            (Self::Report, Event::Stored(_, Call::Rename, path)) => path.ends_with("report.html"),
            (Self::Commit, Event::Stored(_, Call::Rename, path)) => path == OUTPUT,
            (Self::AnyCall, Event::Stored(..))
            | (Self::Write, Event::Stored(_, Call::Write, _))
            | (Self::Sync, Event::Stored(_, Call::Sync, _))
            | (Self::AnySend, Event::Sent(..))
            | (Self::MapStart, Event::MapStarted(_))
            | (Self::ReduceStart, Event::ReduceStarted(_)) => true,
            _ => false,
        }
    }
}
