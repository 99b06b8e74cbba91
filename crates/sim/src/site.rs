//! The machines that a job has been given, and the faults that are in force on them.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use crate::{
    chance,
    cluster::{Cluster, MAX_HOSTS},
    excuses,
    executor::{self, Pid},
    fake::{machines::MachineId, processes},
    job::Spec,
};

/// What lasts from launch to launch.
pub struct Site {
    pub job: Spec,
    pub suspect_after: Duration,
    /// Where the job was last launched. A second launch beside it comes second.
    pub clusters: Vec<Cluster>,
    /// The machines whose faults last until the output is committed.
    pub invalids: BTreeSet<MachineId>,
    /// Whether faults last that long whenever they can.
    pub is_epidemic: bool,
    /// When a fault last began or ended.
    pub last_fault: Duration,
    /// How many faults have made work stall.
    pub stalls: u32,
    /// The process in which it hangs.
    pub hung: Option<Pid>,
    /// How each fault that is in force will end.
    cures: BTreeMap<u64, Cure>,
    faults_begun: u64,
}

struct Cure {
    term: Term,
    apply: Box<dyn FnOnce()>,
}

/// How long a fault lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    For(Duration),
    /// The user mends it after the command has failed.
    UntilRelaunch,
    /// The other machines must finish the job meanwhile.
    UntilCommitted,
}

thread_local!(static SITE: RefCell<Option<Site>> = const { RefCell::new(None) });

/// Uses the run's site.
pub fn site<T>(use_it: impl FnOnce(&mut Site) -> T) -> T {
    SITE.with_borrow_mut(|site| use_it(site.as_mut().expect("it has been opened")))
}

/// Opens the site, on which nothing runs yet.
pub fn open(job: Spec) {
    let suspect_after = Duration::from_millis(chance::among([1000, 2000, 2000, 5000]));
    SITE.set(Some(Site {
        clusters: vec![Cluster::draw(&job, 0, suspect_after)],
        job,
        suspect_after,
        invalids: BTreeSet::new(),
        is_epidemic: false,
        last_fault: Duration::ZERO,
        stalls: 0,
        hung: None,
        cures: BTreeMap::new(),
        faults_begun: 0,
    }));
}

/// Notes that a fault has begun, and how it will end.
pub fn cure_after(term: Term, cure: impl FnOnce() + 'static) {
    let id = site(|site| {
        site.faults_begun += 1;
        site.cures.insert(site.faults_begun, Cure { term, apply: Box::new(cure) });
        site.faults_begun
    });
    if let Term::For(time) = term {
        executor::after(time, move || cure_if(|found, _| found == id));
    }
}

/// Ends the faults that have this term.
pub fn cure_all(term: Term) {
    excuses::lapse(term);
    cure_if(|_, cure| cure.term == term);
}

/// The command on a machine, if one is running there.
pub fn command_on(machine: MachineId) -> Option<Pid> {
    processes::on(machine).into_iter().find(|&pid| processes::is_command(pid))
}

/// Every machine on which a command may ever run.
pub fn all_machines() -> Range<MachineId> {
    0..site(|site| site.job.hosts).unwrap_or(2 * MAX_HOSTS)
}

/// Every process of every machine.
pub fn all_processes() -> Vec<Pid> {
    all_machines().flat_map(processes::on).collect()
}

/// Starts a machine's command, unless it is running or the machine is not the job's any more.
pub fn start(machine: MachineId) {
    let cluster = site(|it| it.clusters.iter().find(|it| it.machines.contains(&machine)).cloned());
    if let Some(cluster) = cluster.filter(|_| command_on(machine).is_none()) {
        cluster.start(machine);
    }
}

impl Site {
    /// The machines of all its clusters.
    pub fn machines(&self) -> Vec<MachineId> {
        self.clusters.iter().flat_map(|cluster| cluster.machines.clone()).collect()
    }

    /// Whether any fault in force will end by itself.
    pub fn awaits_a_cure(&self) -> bool {
        self.cures.values().any(|cure| matches!(cure.term, Term::For(_)))
    }
}

fn cure_if(is_due: impl Fn(u64, &Cure) -> bool) {
    let due: Vec<_> = site(|it| it.cures.extract_if(.., |&id, cure| is_due(id, cure)).collect());
    for (_, cure) in due {
        site(|site| site.last_fault = executor::now());
        (cure.apply)();
    }
}
