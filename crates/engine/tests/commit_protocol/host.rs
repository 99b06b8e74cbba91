//! What each host does: it looks at the log, finishes a sealed job or opens an epoch, and leads.
//! Every decision and every file call is the engine's.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use logstep_collective::view::{Epoch, Host, HostId, Node, NodeId, View};
use logstep_engine::{
    JobSpec,
    internals::{
        CommitLog, EpochLog, LoggedEpoch, LoneLeader, Next, finish,
        messages::{Ending, NodeConfig, ToHost},
        prepare_alone, prepare_to_overwrite,
    },
};
use logstep_io::fs;
use logstep_net::Secret;
use logstep_protocol::message::{
    orders::Command,
    record::{EpochRecord, Launch},
};
use logstep_store::{anchor::Anchor, log::Log};

use crate::{
    Scenario, Timing, Trouble,
    invariants::Claim,
    job, machine,
    members::{Members, NEWCOMER},
    storage::{PLANS, STATE},
};

const MEMORY_BYTES: u64 = 256 << 20;

/// A leader that needs more is stuck.
const MOST_TICKS: usize = 100;

/// A host that tries to take the job over.
#[derive(Clone, Copy, Debug)]
pub enum Rival {
    /// It is in the first epoch, and carries the launch on if that has not ended.
    Member = 1,
    /// The user has started the command again.
    Relaunch = 2,
    /// The user has edited the command, and started it with `--overwrite`.
    Overwrite = 3,
}

/// What the hosts know when the exploration starts.
pub struct Setting {
    scenario: Scenario,
    /// Each host's command, and what it would launch, by its number.
    specs: Vec<JobSpec>,
    launches: Vec<Launch>,
    first_epoch: LoggedEpoch,
}

impl Setting {
    /// Plans the job, and has host 0 open the first epoch.
    pub fn prepare(scenario: Scenario) -> Result<Self> {
        let spec_of = |host| job::spec(scenario, host == Rival::Overwrite as u8);
        let (specs, mut launches) = (Vec::from_iter((0..4).map(spec_of)), Vec::new());
        for (host, spec) in (0..).zip(&specs) {
            fastrand::seed(host);
            let launch = prepare_alone(spec, &Anchor::new(&spec.state))?;
            fs::create_dir(shared_folder(&launch))?;
            for file in &launch.shared {
                fs::hard_link(&file.path, shared_folder(&launch).join(&file.name))?;
            }
            launches.push(launch);
        }
        let mut epochs = epoch_log(0);
        let mut first = view(Epoch(1), 0);
        if scenario.team_size > 1 {
            first.hosts.extend([4, 5].map(host));
        }
        epochs.open(opening(first, &launches[0]), &Next::Launch)?;
        Ok(Self { scenario, specs, launches, first_epoch: epochs.opened().unwrap().clone() })
    }

    /// The hosts' numbers.
    pub fn hosts(&self) -> impl Iterator<Item = u8> + use<> {
        [0].into_iter().chain(self.scenario.rivals.iter().map(|&rival| rival as u8))
    }

    /// One host's try at finishing the job.
    pub fn run(&self, me: u64) -> Result<()> {
        fastrand::seed(me);
        match me {
            0 => self.lead(me, self.first_epoch.clone()),
            _ if me == Rival::Overwrite as u64 => self.overwrite(me),
            _ => self.take_over(me),
        }
    }

    fn overwrite(&self, me: u64) -> Result<()> {
        let (spec, mut epochs) = (&self.specs[me as usize], epoch_log(me));
        epochs.look(None)?;
        machine::checkpoint(format!("{me} has looked: {epochs:?}"));
        if epochs.sealed().is_some() {
            epochs.outdate_seal();
        }
        let view = view(epochs.opened().unwrap().opening.view.epoch.next(), me);
        let Next::Launch = epochs.consider(&view, None)? else { return Ok(()) };
        // It may clear up for the old job, and goes on from there. No leader's clock shows this date.
        machine::set_date(Duration::from_secs(epochs.records()));
        let mut launch = self.launches[me as usize].clone();
        match prepare_to_overwrite(spec, &Anchor::new(&spec.state), epochs.records()) {
            Ok(given_up) => (launch.discards, launch.replaces) = given_up,
            // It need not succeed if the old job has shown that it is alive.
            Err(_) if CommitLog::open(&spec.state, "checker").count()? > epochs.records() => {
                return Ok(());
            }
            Err(refusal) => return Err(refusal),
        }
        self.propose(me, epochs, (view, &launch), &Next::Launch)
    }

    fn take_over(&self, me: u64) -> Result<()> {
        let mut epochs = epoch_log(me);
        epochs.look(None)?;
        machine::checkpoint(format!("{me} has looked: {epochs:?}"));
        let last = epochs.opened().unwrap().opening.clone();
        if let Some(sealed) = epochs.sealed() {
            machine::set_date(Duration::from_millis(sealed.unix_ms));
            if finish(&self.specs[0], &last.launch, sealed, false, Default::default())? {
                machine::claim(Claim::Complete(last.view.epoch));
                return Ok(());
            }
            epochs.void_seal();
            machine::checkpoint(format!("{me} has voided the seal: {epochs:?}"));
        }

        let view = View { revisions: last.view.revisions, ..view(last.view.epoch.next(), me) };
        let next = epochs.consider(&view, None)?;
        let launch = match &next {
            Next::Yield => return Ok(()),
            Next::Launch => &self.launches[me as usize],
            Next::Continue(launch) => launch,
        };
        self.propose(me, epochs, (view, launch), &next)
    }

    fn propose(
        &self,
        me: u64,
        mut epochs: EpochLog,
        (view, launch): (View, &Launch),
        next: &Next,
    ) -> Result<()> {
        machine::checkpoint(format!(
            "{me} proposes {view:?} of {launch:?} as {next:?}: {epochs:?}"
        ));
        epochs.open(opening(view.clone(), launch), next)?;
        match epochs.opened() {
            Some(opened) if opened.opening.view == view => self.lead(me, opened.clone()),
            _ => Ok(()),
        }
    }

    fn lead(&self, me: u64, opened: LoggedEpoch) -> Result<()> {
        machine::checkpoint(format!("it leads {opened:?}"));
        let (spec, launch) = (&self.specs[me as usize], opened.opening.launch.id);
        let (view, shared) = (opened.opening.view.clone(), shared_folder(&opened.opening.launch));
        // So every record tells which epoch's leader wrote it.
        machine::set_date(Duration::from_millis(view.epoch.0.into()));
        fastrand::seed(view.epoch.0.into());
        let config = NodeConfig {
            id: NodeId { host: view.hosts[0].id, serial: 0 },
            address: view.hosts[0].address,
            host_name: String::new(),
            has_company: view.hosts.len() > 1,
            secret: Secret::new([0; 32]),
            state_place: None,
            threads: 1,
            memory_bytes: MEMORY_BYTES,
        };
        let mut leader = LoneLeader::start(spec.clone(), &config, shared, opened)?;
        let (trouble, timing) = match view.epoch {
            Epoch(1) => (self.scenario.trouble, self.scenario.timing),
            _ => (Trouble::None, Timing::Prompt),
        };
        if timing != Timing::Prompt {
            machine::slow_the_committer();
        }
        let mut members =
            Members::new(&view, launch, spec, Scenario { trouble, timing, ..self.scenario });
        let (mut may_revise, mut may_resign) = (false, false);
        for now in 0..MOST_TICKS {
            if let Trouble::Loss { tick, hears_late } = trouble
                && now == tick
                && let Some(revision) = revise(me, &view)?
            {
                // The host may go by an earlier word of the leader's.
                may_resign = !may_revise;
                if hears_late {
                    machine::let_the_committer_run();
                }
                members.handle_revision(&revision.opening.view);
                leader.handle_revision(revision);
            }
            let is_during_a_commit = machine::is_committer_waiting();
            let orders = leader.decide(members.report());
            if is_during_a_commit {
                machine::let_the_committer_run();
            }
            let mut has_ended = false;
            while let Some(message) = leader.poll_message() {
                let last = match message {
                    ToHost::Progress { progress, .. } => {
                        machine::claim(Claim::Saved(progress.saved_phases, progress.saved_tasks));
                        continue;
                    }
                    ToHost::Ended(Ending::Complete) => Claim::Complete(view.epoch),
                    ToHost::Ended(Ending::Halted(_)) if trouble == Trouble::Failure => {
                        Claim::Halted
                    }
                    // A call fails only if a later leader has deleted its folder.
                    ToHost::Fenced | ToHost::CannotCommit { .. } => Claim::Fenced(view.epoch),
                    ToHost::CallStarted(_) | ToHost::CallEnded { .. } => continue,
                    ToHost::MayRevise(epoch) => {
                        may_revise = epoch.is_some();
                        continue;
                    }
                    ToHost::Renew { .. } if may_resign || has_ended => return Ok(()),
                    ToHost::WrongMount(_) => Claim::WrongMount(view.epoch),
                    other => bail!("its leader said {other:?}"),
                };
                machine::claim(last);
                has_ended = true;
            }
            if has_ended {
                members.wake();
                return Ok(());
            }
            if members.has_sleeper() {
                logstep_io::thread::sleep(Duration::ZERO);
            }
            // The first leader has just recorded a repair. How it came to find the damage, while
            // other hosts were publishing too, has left no trace in it.
            let is_repair = |command: &Command| matches!(command, Command::Forget(_));
            if trouble == Trouble::Damage && orders.commands.iter().any(is_repair) {
                machine::checkpoint(format!("the first leader repairs with {orders:?}"));
            }
            // A write fails only if a later leader has deleted its folder.
            if members.obey(orders).is_err() {
                machine::claim(Claim::Fenced(view.epoch));
                return Ok(());
            }
        }
        bail!("its leader is stuck")
    }
}

/// Has a newcomer take the place of the leader's fellow, unless the epoch is over.
fn revise(me: u64, before: &View) -> Result<Option<LoggedEpoch>> {
    let mut epochs = epoch_log(me);
    epochs.look(None)?;
    let mut view = View::after(Some(before), before.hosts.clone(), Vec::new());
    view.hosts[1].id = NEWCOMER;
    let next = epochs.consider(&view, None)?;
    let Next::Continue(launch) = &next else { return Ok(None) };
    epochs.revise(&mut view, before.epoch);
    epochs.open(opening(view.clone(), launch), &next)?;
    Ok(epochs.opened().filter(|it| it.opening.view == view).cloned())
}

fn epoch_log(host: u64) -> EpochLog {
    EpochLog::new(Log::anchored(&Anchor::new(STATE.as_ref()), &format!("host-{host}")))
}

/// Stands for the copy of a launch's shared files that each host has in memory.
fn shared_folder(launch: &Launch) -> PathBuf {
    format!("{PLANS}/{}", launch.id).into()
}

fn host(id: u64) -> Host {
    Host {
        id: HostId(id),
        address: ([127, 0, 0, 1], 0).into(),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: MEMORY_BYTES,
        nodes: vec![Node { serial: 0, port: 1 }],
    }
}

fn view(epoch: Epoch, leader: u64) -> View {
    let fellow = (leader == 0).then(|| host(Rival::Member as u64));
    View::new(epoch, [host(leader)].into_iter().chain(fellow).collect())
}

fn opening(view: View, launch: &Launch) -> EpochRecord {
    let (missing, excluded, unix_ms, losses) = Default::default();
    EpochRecord { view, launch: launch.clone(), missing, excluded, unix_ms, losses }
}
