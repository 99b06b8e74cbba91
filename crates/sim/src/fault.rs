//! What can go wrong.

mod effects;
mod files;
pub mod killer;
pub mod long_pause;
pub mod schedule;
pub mod squall;
pub mod storm;
pub mod straggler;
pub mod stream;

use std::{cell::RefCell, time::Duration};

pub use effects::{hang, hang_in_storage, note_mishap};
pub use files::{excuse_missing_output, is_staging};
use logstep_io::traits::Signal;

pub use self::files::{hide_inputs_from_most, leave_out_mounts};
use crate::{
    chance,
    check::checker,
    cluster::{Cluster, MAX_HOSTS, OUTPUT},
    excuses::{self, Excuse, Whom},
    executor::{self, Pid},
    fake::{
        machines::{self, Health, MachineId},
        network::{self, Cut},
        processes::{self, KILLED},
        storage::{BadMount, Server, server},
    },
    job::attempts::{self, Mishap},
    leaving,
    site::{self, Term, cure_after, site},
    trace::{self, note},
};

/// The engine's patience with a third would outlast the simulator's.
const MOST_STALLS: u32 = 2;

/// One kind of fault. Its victim is a process, or that process's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// `kill -9` of one process. A command may then take seconds to let go of its sockets.
    KillProcess,
    /// `kill -9` of a host's command and its nodes.
    KillHost,
    /// A machine falls silent, without closing its connections.
    MachineOff,
    /// Every machine and the file server lose power.
    PowerCut,
    /// `SIGSTOP` to one process.
    PauseProcess,
    /// `SIGSTOP` to a host's command and its nodes.
    PauseHost,
    /// Host after host is killed or paused, and comes back.
    Churn,
    /// `SIGUSR1` to a host's command.
    Stop,
    /// `SIGTERM` to a host's command and its nodes, or to those of all hosts.
    Leave,
    /// The same job is started on other machines too.
    SecondLaunch,
    /// A machine is cut off from all others.
    Isolate,
    /// The machines are cut into two groups.
    Partition,
    /// What a machine sends is lost, or what is sent to it.
    OneWayCut,
    /// Two machines lose each other, and nobody else.
    CutOneLink,
    SlowLink,
    LossyLink,
    SlowProcessor,
    /// Every call into the job fails on one machine.
    FailingTasks,
    /// The next map task goes wrong.
    MapMishap(Mishap),
    /// The next reducer goes wrong.
    ReduceMishap(Mishap),
    /// One task goes wrong wherever it runs, until the user mends it.
    BadTask(Mishap),
    /// The file server answers nobody.
    StorageStall,
    /// The file server does not answer one machine.
    StorageCut,
    SlowStorage,
    /// A machine's next write never returns.
    StuckWrite,
    /// Its next write takes seconds, so that later ones overtake it.
    LateWrite,
    /// None of its writes returns, though it can read.
    ChokedWrites,
    /// None of its reads returns, though it can write.
    ChokedReads,
    /// The next read of one of its nodes never returns.
    StuckRead,
    /// Every commit takes about half a minute, on any machine.
    SlowCommits,
    /// Calls fail, though half of them take effect.
    StorageErrors,
    /// Every call on one of the job's folders fails, with another error than `EIO`.
    LastingErrors,
    DiskFull,
    /// The file server loses writes that were not synced, and the machines run on.
    ServerCrash,
    /// One machine sees a folder of the job's state wrongly.
    BadMount(BadMount),
    /// A spill, a saved run or a part is damaged.
    Damage,
    /// Somebody runs `chmod` on the inputs, migrates them, or restores them. That excuses nothing.
    Chore,
    /// The user leaves a file in the folder that is to become the output.
    StrayFile,
    /// The user moves the output away as soon as it is there.
    TakeOutput,
}

thread_local!(static STRUCK: RefCell<Vec<(Fault, MachineId)>> = RefCell::default());

/// Each fault so far, with its victim's machine.
pub fn struck() -> Vec<(Fault, MachineId)> {
    STRUCK.with_borrow(Vec::clone)
}

fn note_struck(fault: Fault, machine: MachineId) {
    STRUCK.with_borrow_mut(|struck| struck.push((fault, machine)));
}

/// Forgets the faults so far, which have all ended.
pub fn forget_the_past() {
    STRUCK.take();
}

/// To discard anything takes most of the hosts, and a fault may keep some of them from agreeing.
pub fn excuse_an_unconfirmed_discard() {
    if checker(|checker| checker.has_yet_to_discard()) {
        Excuse::failure(&["--overwrite would discard"]).grant(Whom::Everyone, Term::UntilRelaunch);
    }
}

impl Fault {
    /// Lets it happen now.
    pub fn strike(self, victim: Pid) {
        if self.is_stall() {
            if site(|site| site.stalls) == MOST_STALLS {
                return;
            }
            site(|site| site.stalls += 1);
        }
        let machine = machines::of(victim);
        let term = self.draw_term(machine);
        note!(Events, "FAULT {self:?} of process {victim} on machine {machine}, {term:.3?}");
        trace::count(&format!("fault: {self:?}"), 1);
        note_struck(self, machine);
        site(|site| site.last_fault = executor::now());
        self.grant_excuses(machine, term);
        excuse_an_unconfirmed_discard();
        let everyone = site(|site| site.machines());
        let others = everyone.iter().copied().filter(|&other| other != machine).collect();
        match self {
            Self::KillProcess if !processes::is_command(victim) => {
                excuses::grant_until_redone(machine, "killed by signal 9");
                processes::kill(victim);
            }
            Self::KillProcess => {
                processes::end(victim, KILLED, chance::among([0, 3]) * Duration::from_secs(1));
                lose_command(machine, term);
            }
            Self::KillHost => {
                processes::on(machine).into_iter().for_each(processes::kill);
                lose_command(machine, term);
            }
            Self::MachineOff => {
                turn_off(machine);
                lose_command(machine, term);
            }
            Self::PowerCut => {
                cut_power();
            }
            Self::PauseProcess => pause(vec![victim], term),
            Self::PauseHost => pause(processes::on(machine), term),
            Self::Churn => churn(everyone),
            Self::Stop => {
                if let Some(command) = site::command_on(machine) {
                    Excuse::Stop.grant(Whom::Everyone, Term::For(Duration::ZERO));
                    processes::signal(command, Signal::Warning);
                }
            }
            Self::Leave if chance::one_in(3) => {
                for machine in everyone {
                    let delay = chance::up_to(Duration::from_millis(chance::among([10, 3000])));
                    cure_after(Term::For(delay), move || terminate(machine));
                }
            }
            Self::Leave => {
                terminate(machine);
                lose_command(machine, term);
            }
            Self::SecondLaunch => launch_again(),
            Self::Isolate => cut_both_ways(vec![machine], others, term),
            Self::Partition => {
                let (one, other) = everyone.iter().partition(|_| chance::one_in(2));
                Excuse::Exclusion.grant(Whom::Only(everyone), term);
                cut_both_ways(one, other, term);
            }
            Self::OneWayCut if chance::one_in(3) => cut(others, vec![machine], term),
            Self::OneWayCut => cut(vec![machine], others, term),
            Self::CutOneLink => {
                let other = Vec::from_iter(chance::choose(others));
                Excuse::Exclusion.grant(Whom::Only(other.clone()), term);
                cut_both_ways(vec![machine], other, term);
            }
            Self::SlowLink => {
                let rate = chance::among([20_000, 200_000]);
                sicken(machine, term, |it| &mut it.link_rate, Some(rate));
            }
            Self::LossyLink => sicken(machine, term, |it| &mut it.packet_loss, 0.05),
            Self::SlowProcessor => sicken(machine, term, |it| &mut it.processor_drag, 9),
            Self::FailingTasks => sicken(machine, term, |it| &mut it.fails_tasks, true),
            Self::MapMishap(mishap) => attempts::spoil_next_map(mishap),
            Self::ReduceMishap(mishap) => attempts::spoil_next_reduce(mishap),
            Self::BadTask(mishap) => {
                let task = chance::choose(0..site(|site| site.job.tasks));
                attempts::set_bad_task(task.map(|task| (task, mishap)));
                cure_after(Term::UntilRelaunch, || attempts::set_bad_task(None));
            }
            Self::StorageStall => afflict_server(term, |it| &mut it.is_stalled, true),
            Self::StorageCut => sicken(machine, term, |it| &mut it.storage_is_cut, true),
            Self::SlowStorage => {
                sicken(machine, term, |it| &mut it.storage_delay, Duration::from_millis(200));
            }
            Self::StuckWrite => machines::change(machine, |health| health.next_write_hangs = true),
            Self::LateWrite => {
                let delay = chance::up_to(Duration::from_millis(chance::among([300, 3000])));
                machines::change(machine, |health| health.next_write_delay = delay);
            }
            Self::ChokedWrites => sicken(machine, term, |it| &mut it.writes_hang, true),
            Self::ChokedReads => sicken(machine, term, |it| &mut it.reads_hang, true),
            Self::StuckRead => machines::change(machine, |health| health.next_read_hangs = true),
            Self::SlowCommits => {
                afflict_server(term, |it| &mut it.manifest_delay, Duration::from_secs(12));
            }
            Self::StorageErrors => {
                afflict_server(term, |it| &mut it.error_rate, chance::among([0.02, 0.2]));
            }
            Self::LastingErrors => {
                let name = chance::among([".staging", ".staging", ".replaced", "/plans", OUTPUT]);
                afflict_server(term, |it| &mut it.stale_folder, Some(name));
            }
            Self::DiskFull => afflict_server(term, |it| &mut it.is_full, true),
            Self::ServerCrash => files::crash_server(),
            Self::BadMount(kind) => files::spoil_mount(machine, kind, term),
            Self::Damage => files::damage(),
            Self::Chore => files::do_a_chore(),
            Self::StrayFile => files::leave_stray(),
            // That would rightly have `--overwrite` run the job a third time.
            Self::TakeOutput if site(|site| site.job.is_edited) => {}
            Self::TakeOutput => files::take_output(),
        }
    }

    /// Work that stalls once is done again. If it stalls again the engine takes it for long work,
    /// and waits ten times longer, so a run has only [`MOST_STALLS`] such faults.
    fn is_stall(self) -> bool {
        matches!(
            self,
            Self::StuckWrite
                | Self::ChokedWrites
                | Self::ChokedReads
                | Self::StuckRead
                | Self::SlowCommits
                | Self::MapMishap(Mishap::Hangs)
                | Self::ReduceMishap(Mishap::Hangs)
        )
    }

    /// Around the time after which a host is given up, since that is where the races are.
    fn draw_term(self, machine: MachineId) -> Term {
        if self == Self::SlowCommits {
            return Term::For(Duration::from_secs(chance::among([60, 200])));
        }
        let can_last = schedule::SICKNESSES.contains(&self)
            || matches!(self, Self::PauseHost | Self::Isolate | Self::StorageCut);
        site(|site| {
            // Most hosts stay sound, or one of two.
            let hosts = site.clusters[0].machines.len();
            let has_room = hosts > 1 && site.invalids.len() < ((hosts - 1) / 2).max(1);
            if can_last && has_room && (site.is_epidemic || chance::one_in(4)) {
                site.invalids.insert(machine);
                return Term::UntilCommitted;
            }
            let percent = chance::among([10, 50, 100, 120, 150, 250, 600]);
            Term::For(site.suspect_after * chance::number(percent * 3 / 4..=percent) as u32 / 100)
        })
    }
}

/// Every process dies, and storage loses what was not synced.
pub fn cut_power() {
    site::all_machines().for_each(turn_off);
    server(Server::lose_power);
    checker(|checker| checker.after_power_cut());
}

fn turn_off(machine: MachineId) {
    machines::change(machine, |health| health.is_off = true);
    network::forget(machine);
    processes::on(machine).into_iter().for_each(processes::kill);
}

/// Tells a host to leave. No other may exit for that.
fn terminate(machine: MachineId) {
    let Some(command) = site::command_on(machine) else { return };
    leaving::note_signal(command);
    let all = processes::on(machine).into_iter();
    let victims = if chance::one_in(2) { vec![command] } else { all.collect() };
    victims.into_iter().for_each(|pid| processes::signal(pid, Signal::Terminate));
}

/// A batch system may start the command again. If it does not, no new epoch can hide a hang.
fn lose_command(machine: MachineId, term: Term) {
    if chance::one_in(2) {
        cure_after(term, move || site::start(machine));
    }
}

/// Each is away for long enough to be left out, so epochs that lose hosts and gain them alternate.
fn churn(machines: Vec<MachineId>) {
    let suspect_after = site(|site| site.suspect_after);
    let period = suspect_after * chance::among([2, 4]);
    for (loss, machine) in (0..6).filter_map(|loss| Some((loss, chance::choose(machines.clone())?)))
    {
        cure_after(Term::For(period * loss), move || {
            note!(Events, "machine {machine} is lost for a while");
            site(|site| site.last_fault = executor::now());
            let away = Term::For(suspect_after * 3 / 2);
            if chance::one_in(2) {
                Fault::PauseHost.grant_excuses(machine, away);
                return pause(processes::on(machine), away);
            }
            processes::on(machine).into_iter().for_each(processes::kill);
            cure_after(away, move || site::start(machine));
        });
    }
}

fn launch_again() {
    let machines = site(|site| {
        let second = (site.clusters.len() == 1)
            .then(|| Cluster::draw(&site.job, MAX_HOSTS, site.suspect_after));
        site.clusters.extend(second);
        site.clusters[1].machines.clone()
    });
    machines.for_each(site::start);
}

fn pause(victims: Vec<Pid>, term: Term) {
    victims.iter().copied().for_each(processes::pause);
    let since = executor::now();
    cure_after(term, move || {
        for victim in victims {
            if processes::is_command(victim) {
                excuses::note_waking(victim, executor::now() - since);
            }
            executor::resume(victim);
        }
    });
}

fn cut(from: Vec<MachineId>, to: Vec<MachineId>, term: Term) {
    let cut = Cut { from, to };
    network::cut(cut.clone());
    cure_after(term, move || network::heal(&cut));
}

fn cut_both_ways(one: Vec<MachineId>, other: Vec<MachineId>, term: Term) {
    cut(one.clone(), other.clone(), term);
    cut(other, one, term);
}

fn sicken<T: Default + 'static>(
    machine: MachineId,
    term: Term,
    symptom: fn(&mut Health) -> &mut T,
    value: T,
) {
    let set = move |value| machines::change(machine, |health| *symptom(health) = value);
    set(value);
    cure_after(term, move || set(T::default()));
}

fn afflict_server<T: Default + 'static>(term: Term, symptom: fn(&mut Server) -> &mut T, value: T) {
    let set = move |value| server(|server| *symptom(server) = value);
    set(value);
    cure_after(term, move || set(T::default()));
}
