//! The extra duty of the node of rank 0: it runs the [`Coordinator`], and has the [`Committer`]
//! carry out its effects on storage.

mod bad_task_note;
mod committer;
mod epoch_writer;
mod latency_probe;
mod outages;

use std::{
    collections::HashSet,
    mem,
    sync::{Arc, mpsc::TryRecvError},
    time::Duration,
};

use bad_task_note::BadTaskNote;
use committer::Committer;
use epoch_writer::{EpochWriter, log_of};
use latency_probe::LatencyProbe;
use logstep_collective::view::Epoch;
use logstep_host::messages::ToHost;
use logstep_io::{sync::mpsc, thread, time::Instant};
use logstep_protocol::{
    coordinator::{Coordinator, Memory, Outcome, Renewal, SaveLimits, Settings, Startup},
    message::{
        health::{Delays, Running, Work},
        orders::Orders,
        record::{EpochRecord, Halt},
        report::Report,
        usage::Usage,
    },
    saved::ledger::Ledger,
};
use logstep_state::{cleanup, timeline};
use logstep_timing::{LONGEST_TICK, ROUND, SILENCE};

use super::{blocking::start_blocking, node_state::NodeState, runtime::RuntimeSlot};

/// Leads one epoch.
pub struct Leader {
    node_state: Arc<NodeState>,
    runtime: RuntimeSlot,
    epoch: Epoch,
    /// The record of its latest view.
    latest: Arc<EpochRecord>,
    /// How long before this epoch all nodes were last lost.
    since_crash: Option<Duration>,
    state: State,
    bad_task_note: BadTaskNote,
    /// The resources used since the last record.
    usage: Usage,
    /// When the current state's clock started.
    started: Instant,
    /// Tells the thread that reads the log whether the epoch still has its leader.
    presence: Arc<()>,
    /// When it has last told its host of a silent commit.
    told_of_silence: Option<Instant>,
    /// Whether the host has been told to revise the view while it starts, rather than open yet another epoch.
    starts_revisable: bool,
    /// The latest revision since it started and its position, until there is a committer to take that.
    early_revision: Option<(Arc<EpochRecord>, u64)>,
}

enum State {
    /// Its host is loading the shared files, and with them the plan.
    Loading(Startup, EpochWriter),
    /// Another thread reads the log. If that fails, or the launch is halted, nothing comes back.
    Recovering(Startup, mpsc::Receiver<(Committer, Ledger)>),
    Leading(Box<Leading>),
    /// The view has been revised just as that became impossible. It only asks for a new epoch.
    Resigned(Startup),
    /// Stands in while one state turns into the next.
    Changing,
}

struct Leading {
    coordinator: Coordinator,
    committer: Whereabouts,
    /// Present only if tasks read from storage.
    latency_probe: Option<LatencyProbe>,
    log_len: u64,
    /// When the host last heard of the progress.
    told_host: Option<Instant>,
    /// Whether the host has last been told to revise the view, rather than open an epoch.
    wants_revisions: bool,
    /// The latest revision and its position, unless the committer knows of it.
    revision: Option<(Arc<EpochRecord>, u64)>,
}

enum Whereabouts {
    Here(Box<Committer>),
    /// It carries out an effect on another thread. If that ends the epoch, it does not come back.
    Away(mpsc::Receiver<(Box<Committer>, Outcome)>),
}

impl Leader {
    /// For the epoch whose record is at `position`.
    pub fn new(
        node_state: Arc<NodeState>,
        runtime: RuntimeSlot,
        opening: Arc<EpochRecord>,
        position: u64,
    ) -> Self {
        let startup = Startup::new(&opening.view, &mut node_state.memory.lock(), opening.gaps());
        let (epoch, since_crash) = (opening.view.epoch, opening.losses.since_crash);
        // To read the log may take longer than the time between two losses.
        node_state.uplink.tell_host(ToHost::MayRevise(Some(epoch)));
        let bad_task_note = BadTaskNote::new(opening.launch.id, epoch);
        let state = State::Loading(
            startup,
            EpochWriter::new(node_state.clone(), opening.clone(), position + 1),
        );
        let ((usage, presence, told_of_silence), started) = (Default::default(), Instant::now());
        Self {
            node_state,
            runtime,
            epoch,
            latest: opening,
            since_crash,
            state,
            bad_task_note,
            usage,
            started,
            presence,
            told_of_silence,
            starts_revisable: true,
            early_revision: None,
        }
    }

    /// Takes the record at `position`, which revises the view.
    pub fn handle_revision(&mut self, opening: Arc<EpochRecord>, position: u64) {
        self.advance();
        self.bad_task_note.handle_revision();
        self.sweep_after_losses(opening.clone());
        let (node_state, view) = (self.node_state.clone(), &opening.view);
        let (memory, age) = (&mut *node_state.memory.lock(), node_state.mapper.started.elapsed());
        match &mut self.state {
            State::Leading(leading) if leading.coordinator.can_be_revised() => {
                leading.coordinator.handle_revision(
                    (view, opening.gaps()),
                    (memory, age),
                    self.started.elapsed(),
                );
                (leading.revision, leading.told_host) = (Some((opening, position)), None);
            }
            State::Loading(startup, _) | State::Recovering(startup, _) if self.starts_revisable => {
                startup.handle_revision(
                    (view, opening.gaps()),
                    (memory, age),
                    self.started.elapsed(),
                );
                self.early_revision = Some((opening, position));
            }
            _ => {
                self.retire(memory);
                memory.handle_view(view, age);
                (self.state, self.started) =
                    (State::Resigned(Startup::new(view, memory, opening.gaps())), Instant::now());
                ask_for_an_epoch(&node_state, self.epoch);
            }
        }
    }

    /// Starts to delete the attempts of the nodes that the `next` view lacks. Their other files wait for a record.
    fn sweep_after_losses(&mut self, next: Arc<EpochRecord>) {
        let members: HashSet<_> = next.view.node_ids().collect();
        let before = mem::replace(&mut self.latest, next);
        let lost = Vec::from_iter(before.view.node_ids().filter(|it| !members.contains(it)));
        if let Some(runtime) = self.runtime.get().filter(|_| !lost.is_empty()).cloned() {
            let log = log_of(&self.node_state, &before);
            _ = thread::spawn("sweep", move || {
                cleanup::sweep_attempts(&lost, &runtime.folders, &log)
            });
        }
    }

    /// Hands back to the node what the next epoch's leader is to know.
    fn retire(&mut self, memory: &mut Memory) {
        match mem::replace(&mut self.state, State::Changing) {
            State::Loading(startup, _)
            | State::Recovering(startup, _)
            | State::Resigned(startup) => startup.retire(memory),
            State::Leading(leading) => leading.coordinator.retire(memory, self.started.elapsed()),
            State::Changing => {}
        }
    }

    /// The earliest time in the view at which to answer reports. The leader is normally ready in a
    /// moment, and until then it could only ask the nodes to report again.
    pub fn first_tick(&self) -> Duration {
        if matches!(self.state, State::Leading(_)) { Duration::ZERO } else { ROUND }
    }

    /// Takes in what other threads have finished, and says whether it still waits for one.
    pub fn is_waiting(&mut self) -> bool {
        self.advance();
        !matches!(&self.state, State::Leading(it) if matches!(it.committer, Whereabouts::Here(_)))
    }

    /// Takes a sum of reports, starts any storage work that is due, and returns the orders.
    pub fn decide(&mut self, mut report: Report) -> Orders {
        self.advance();
        self.usage.add(mem::take(&mut report.usage));
        self.tell_of_a_silent_commit(&report.health.delays);
        let now = self.started.elapsed();
        let host_status = self.node_state.uplink.host_status();
        let (orders, renewal) = match &mut self.state {
            State::Loading(startup, _)
            | State::Recovering(startup, _)
            | State::Resigned(startup) => {
                startup.handle_host_status(host_status);
                let decided = startup.handle_report(report, now);
                if decided.1.is_some() && mem::take(&mut self.starts_revisable) {
                    self.node_state.uplink.tell_host(ToHost::MayRevise(None));
                }
                for failure in startup.poll_findings() {
                    self.node_state.uplink.tell_host(ToHost::Failed(failure));
                }
                decided
            }
            State::Leading(leading) => {
                leading.coordinator.handle_host_status(host_status);
                let decided = leading.decide(report, &mut self.usage, &self.node_state, now);
                let bad = leading.coordinator.tasks_with_bad_input();
                self.bad_task_note.update(bad, &self.node_state.files.anchor);
                decided
            }
            State::Changing => unreachable!("a change of state was left unfinished"),
        };
        if let Some(Renewal { without, hopeless }) = renewal {
            // It may be the committer that hangs, so the host ends the launch.
            self.node_state.uplink.tell_host(match hopeless {
                Some(cause) => ToHost::CannotRecord(Halt::Failed(cause)),
                None => ToHost::Renew { epoch: self.epoch, without },
            });
        }
        orders
    }

    /// Only the leader commits, so the judge has nothing to compare it with. Its host asks a witness.
    fn tell_of_a_silent_commit(&mut self, delays: &Delays) {
        let is_silent = |it: &Running| it.work == Work::Commit && it.silence > SILENCE;
        let is_due = self.told_of_silence.is_none_or(|told| told.elapsed() > SILENCE);
        if is_due && delays.most_silent.iter().any(is_silent) {
            self.told_of_silence = Some(Instant::now());
            self.node_state.uplink.tell_host(ToHost::CommitIsSilent);
        }
    }

    fn advance(&mut self) {
        self.state = match mem::replace(&mut self.state, State::Changing) {
            State::Loading(startup, writer) => self.recover(startup, writer),
            State::Recovering(startup, result) => match result.try_recv() {
                Ok((committer, ledger)) => self.lead(startup, committer, ledger),
                // It has told the host why it has given up, but what that meant to do may lapse with the view.
                Err(TryRecvError::Disconnected) if mem::take(&mut self.starts_revisable) => {
                    self.node_state.uplink.tell_host(ToHost::MayRevise(None));
                    if self.early_revision.is_some() {
                        ask_for_an_epoch(&self.node_state, self.epoch);
                    }
                    State::Recovering(startup, result)
                }
                Err(_) => State::Recovering(startup, result),
            },
            State::Leading(mut leading) => {
                leading.take_outcome(&self.node_state, self.started.elapsed());
                State::Leading(leading)
            }
            resigned @ State::Resigned(_) => resigned,
            State::Changing => unreachable!("a change of state was left unfinished"),
        };
    }

    /// Starts to read the log once the plan is here, or halts the launch if that will never be.
    fn recover(&self, startup: Startup, writer: EpochWriter) -> State {
        let (node_state, (done, result)) = (self.node_state.clone(), mpsc::channel());
        let stopped = startup.halt_with_nothing_to_save();
        match (
            self.runtime.get().cloned(),
            node_state.uplink.failure().map(Halt::Failed).or(stopped),
        ) {
            (Some(runtime), _) => {
                let watched = node_state.monitor.watch(Work::Commit);
                let presence = Arc::downgrade(&self.presence);
                start_blocking(watched.pulse(), move || {
                    let recovered =
                        Committer::recover(writer, runtime, || presence.strong_count() > 0);
                    drop(watched);
                    if let Some(recovered) = recovered {
                        let _ = done.send(recovered);
                    }
                    node_state.uplink.news.notify_one();
                });
            }
            (None, Some(halt)) => {
                let watched = node_state.monitor.watch(Work::Commit);
                start_blocking(watched.pulse(), move || {
                    writer.halt(halt);
                    drop(watched);
                });
            }
            (None, None) => return State::Loading(startup, writer),
        }
        State::Recovering(startup, result)
    }

    fn lead(&mut self, startup: Startup, committer: Committer, ledger: Ledger) -> State {
        let spec = &self.node_state.spec;
        let reads_storage = self.runtime.get().is_some_and(|runtime| runtime.plan.task_bytes > 0);
        // A local disk has no server that the first tasks could swamp.
        let served = self.runtime.get().filter(|runtime| !runtime.is_storage_local);
        let task_bytes = served.map_or(0, |runtime| runtime.plan.task_bytes);
        let [groups, tasks] = spec.options.save_every.limits(ledger.shape().has_named_groups());
        let (since_crash, is_chain_quick) = (self.since_crash, spec.job.is_chain_quick());
        let (save_every, keep_going) =
            (SaveLimits { groups, tasks, since_crash, is_chain_quick }, spec.options.keep_going);
        self.started = Instant::now();
        let group_overhead = self.runtime.get().map_or(0, |runtime| runtime.group_overhead);
        let settings = Settings { save_every, keep_going, task_bytes, group_overhead };
        let mut coordinator = Coordinator::new(startup, ledger, settings);
        coordinator.deliver(committer.groups_to_deliver(), keep_going);
        if spec.job.watching().is_some() {
            coordinator.expect_commands();
        }
        if !spec.job.has_side_effects() {
            coordinator.allow_races();
        }
        State::Leading(Box::new(Leading {
            coordinator,
            log_len: committer.log_len(),
            committer: Whereabouts::Here(Box::new(committer)),
            latency_probe: reads_storage.then(|| LatencyProbe::start(spec.state.join("log"))),
            told_host: None,
            wants_revisions: self.starts_revisable,
            revision: self.early_revision.take(),
        }))
    }
}

impl Leading {
    fn decide(
        &mut self,
        report: Report,
        usage: &mut Usage,
        node_state: &Arc<NodeState>,
        now: Duration,
    ) -> (Orders, Option<Renewal>) {
        if self.told_host.is_none() {
            tracing::info!("the nodes have reported, and work goes on");
        }
        if let Some(delay) = self.latency_probe.as_mut().and_then(LatencyProbe::read) {
            self.coordinator.handle_storage_delay(delay, now);
            let (window, outstanding) = (self.coordinator.window(), report.claims.outstanding);
            tracing::debug!(target: "throttle", delay_ms = delay.as_millis(), window, outstanding);
        }

        self.coordinator.handle_report(report, now);
        let orders = self.coordinator.poll_orders(now);
        for failure in self.coordinator.poll_findings() {
            node_state.uplink.tell_host(ToHost::Failed(failure));
        }
        self.start_effect(usage, node_state);
        let renewal = self.coordinator.poll_renewal(now);
        let wants_revisions = self.coordinator.can_be_revised();
        if mem::replace(&mut self.wants_revisions, wants_revisions) != wants_revisions {
            node_state
                .uplink
                .tell_host(ToHost::MayRevise(wants_revisions.then(|| node_state.files.epoch())));
        }
        if self.told_host.is_none_or(|when| when.elapsed() >= LONGEST_TICK) {
            self.tell_host(node_state, now);
        }
        (orders, renewal)
    }

    fn start_effect(&mut self, usage: &mut Usage, node_state: &Arc<NodeState>) {
        let Some(effect) = self.coordinator.poll_effect() else { return };
        timeline::mark(&effect);
        let (node_state, usage, (done, back)) =
            (node_state.clone(), mem::take(usage), mpsc::channel());
        let Whereabouts::Here(mut committer) =
            mem::replace(&mut self.committer, Whereabouts::Away(back))
        else {
            unreachable!("the coordinator asked for two effects at once");
        };
        if let Some((opening, position)) = self.revision.take() {
            committer.handle_revision(opening, position);
        }
        let watched = node_state.monitor.watch_commit(self.coordinator.milestone());
        start_blocking(watched.pulse(), move || {
            watched.wait_for_host();
            if let Some(outcome) = committer.carry_out(effect, usage) {
                let _ = done.send((committer, outcome));
                node_state.uplink.news.notify_one();
            }
        });
    }

    fn take_outcome(&mut self, node_state: &NodeState, now: Duration) {
        let Whereabouts::Away(back) = &self.committer else { return };
        match back.try_recv() {
            Ok((committer, outcome)) => {
                self.coordinator.handle_outcome(outcome);
                self.log_len = committer.log_len();
                self.committer = Whereabouts::Here(committer);
                self.tell_host(node_state, now);
            }
            // It has told the host why it has given up, but what that meant to do about it has lapsed with the view.
            Err(TryRecvError::Disconnected) if self.revision.take().is_some() => {
                ask_for_an_epoch(node_state, node_state.files.epoch())
            }
            Err(_) => {}
        }
    }

    fn tell_host(&mut self, node_state: &NodeState, now: Duration) {
        self.told_host = Some(Instant::now());
        node_state.uplink.tell_host(ToHost::Progress {
            progress: self.coordinator.progress(),
            log_len: self.log_len,
            is_output_held: self.coordinator.is_output_held(),
        });
        if self.coordinator.awaits_only_the_silent(now) {
            node_state.uplink.tell_host(ToHost::Hurry);
        }
    }
}

impl Drop for Leader {
    fn drop(&mut self) {
        let node_state = self.node_state.clone();
        node_state.uplink.usage().add(mem::take(&mut self.usage));
        self.retire(&mut node_state.memory.lock());
    }
}

/// Has the host end this `epoch`, and not merely revise its view.
fn ask_for_an_epoch(node_state: &NodeState, epoch: Epoch) {
    node_state.uplink.tell_host(ToHost::MayRevise(None));
    node_state.uplink.tell_host(ToHost::Renew { epoch, without: Vec::new() });
}
