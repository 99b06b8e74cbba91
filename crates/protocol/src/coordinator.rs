//! What the leader decides, as a state machine without I/O.
//!
//! Once a tick, its caller gives it a sum of the nodes' reports ([`handle_report`]) and sends its
//! orders down the tree ([`poll_orders`]). What it wants done on storage it asks for one thing at a
//! time ([`poll_effect`]), and it acts on nothing before it hears that that is durable
//! ([`handle_outcome`]). It lives for one epoch, and all that it knows comes from the commit log
//! and the reports, so any node can take over.
//!
//! [`handle_report`]: Coordinator::handle_report
//! [`poll_orders`]: Coordinator::poll_orders
//! [`poll_effect`]: Coordinator::poll_effect
//! [`handle_outcome`]: Coordinator::handle_outcome

mod ages;
mod cell_waves;
mod damage;
mod health;
mod members;
mod pacing;
mod planner;
mod save;
mod scheduler;
mod sequences;
mod splitters;
pub mod task_queue;
#[cfg(test)]
mod tests;
mod throttle;
mod wave;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use cell_waves::CellWaves;
use health::Health;
pub use health::Renewal;
use logstep_api::Stage;
use logstep_collective::view::View;
use logstep_store::ranges::RangeSet;
pub use members::Members;
pub use pacing::Losses;
use pacing::Pacing;
use planner::Planner;
use save::{Save, Saved};
use scheduler::Scheduler;
pub use throttle::CONGESTED;
use throttle::Throttle;
use wave::{Next, Wave};

use crate::{
    cells::{Cell, Cells},
    ledger::Ledger,
    manifest::ManifestId,
    message::{
        orders::{AssemblyOp, Command, Orders, PublishOp, Step, WriteId},
        progress::Progress,
        record::Halt,
        report::{Answer, Damage, Demand, Report, Resumable, add_resumable},
        saved::{Change, Content},
    },
};

/// After this many rounds of damage in one epoch, storage is not worth trusting with another.
const MAX_REPAIRS: u32 = 20;

/// How long a stop waits for a task that does not heed its cancellation.
const DRAIN: Duration = Duration::from_secs(2);

/// Every node hears of this many stretches of consumed units. Its copies of later ones only wait
/// a little longer, and give way to whatever needs the room.
const CONSUMED_STRETCHES: usize = 16;

/// The leader of one epoch.
pub struct Coordinator {
    members: Members,
    save_every: Duration,
    /// What is durable. It lacks any change that is being committed, so nothing new starts then.
    ledger: Ledger,
    /// Its counts.
    announced: Progress,
    planner: Planner,
    scheduler: Scheduler,
    throttle: Throttle,
    pacing: Pacing,
    save: Option<Save>,
    /// When a save last ended without the silent nodes.
    last_partial_save: Option<Duration>,
    /// What the whole cluster does. Cells start no wave meanwhile.
    work: Activity,
    cells: CellWaves,
    /// Whether the cluster's last work may still have a change to be committed.
    cells_wait: bool,
    /// Waves of earlier epochs, until all their nodes have been heard from.
    resumable: BTreeMap<ManifestId, Resumable>,
    /// The answers of the nodes that have done their share in publishing.
    publishing: Option<Answer>,
    /// While it is, nothing may be added to the log.
    is_sealed: bool,
    changes: VecDeque<Change>,
    effect: Option<Effect>,
    awaiting_outcome: bool,
    commands: Vec<Command>,
    health: Health,
    /// Of the last orders.
    sequence: u64,
    /// The orders that told the nodes to forget damaged files, until all have said what they lost.
    unseen_forget: Option<u64>,
    /// How many nodes do not answer.
    silent: u64,
    write_id: WriteId,
    /// When this epoch's last wave started.
    last_wave: Option<Duration>,
    repairs: u32,
    fullest: u8,
    loading: u32,
    ending: Option<Halt>,
    /// While the job ends, until when cancelled batches may hand in the tasks that they finished.
    drain_until: Option<Duration>,
}

/// Something to do on shared storage.
#[derive(Debug)]
pub enum Effect {
    /// Append a phase to the log, then delete the files that it supersedes.
    Commit {
        /// The phase.
        change: Change,
        /// Where the job stands before it.
        progress: Progress,
    },
    /// Make the folder that will become the output, and divide the work of filling it.
    PrepareOutput {
        /// Names the folder.
        write_id: WriteId,
    },
    /// Append the record that decides the output, and put it in place. This ends the job, unless
    /// the last check finds damage.
    Seal {
        /// What the nodes put in the folder.
        files: Vec<Content>,
        /// Where the job stands.
        progress: Progress,
    },
    /// Go on publishing the output, now that the nodes are through with their share.
    Publish {
        /// Whether they did all of it, and found nothing amiss.
        is_done: bool,
    },
    /// Append the record that ends the launch.
    Halt(Halt),
}

/// What came of an [`Effect`] after which the epoch goes on.
#[derive(Debug)]
pub enum Outcome {
    /// The phase is durable, and this is all that is saved with it.
    Committed(Box<Ledger>),
    /// The output cannot be prepared, since a manifest of its parts seems damaged.
    Damaged(Vec<Damage>),
    /// The folder is ready for these operations.
    Staged(Vec<AssemblyOp>),
    /// The output is sealed, and the nodes are to help publish it.
    Delegated(Vec<PublishOp>),
    /// The sealed folder of this name was damaged in this way, and is not to be the output.
    Withdrawn(String, String),
}

/// What the nodes' steps are for.
enum Activity {
    Nothing,
    Wave(Box<Wave>),
    /// A wave has reduced part of a group. The rest must see the same pairs, whatever fails, so it
    /// is not committed before these tasks are.
    AwaitingSave(Change, RangeSet),
    Staging(WriteId),
    Assembling(Box<Answer>),
    /// Other hosts are looking for reported damage.
    Verifying(Box<Answer>),
    /// A step has failed, and the next epoch will do it again.
    AwaitingEpoch,
    Over,
}

impl Coordinator {
    /// Starts an epoch from what the log holds. Times are counted from now.
    pub fn new(members: Members, ledger: Ledger, save_every: Duration) -> Self {
        let scheduler = Scheduler::new(ledger.saved_tasks(), &members);
        let mut coordinator = Self {
            planner: Planner::new(&ledger),
            members,
            save_every,
            ledger,
            announced: Progress::default(),
            scheduler,
            throttle: Throttle::new(0),
            pacing: Pacing::new(save_every),
            save: None,
            last_partial_save: None,
            work: Activity::Nothing,
            cells: CellWaves::default(),
            cells_wait: false,
            resumable: BTreeMap::new(),
            publishing: None,
            is_sealed: false,
            changes: VecDeque::new(),
            effect: None,
            awaiting_outcome: false,
            commands: Vec::new(),
            health: Health::default(),
            sequence: 0,
            unseen_forget: None,
            silent: 0,
            write_id: WriteId::default(),
            last_wave: None,
            repairs: 0,
            fullest: 0,
            loading: 0,
            ending: None,
            drain_until: None,
        };
        coordinator.settle();
        coordinator
    }

    /// Has the first stage done in these cells of the view.
    #[must_use]
    pub fn with_cells(self, cells: &Cells, view: &View) -> Self {
        Self { cells: CellWaves::new(cells, view, self.ledger.shape()), ..self }
    }

    /// Keeps waves short if hosts have been lost often. It is `now` by the clock of the losses.
    #[must_use]
    pub fn after(mut self, losses: &Losses, now: Duration) -> Self {
        self.pacing.handle_losses(losses, now);
        self
    }

    /// Starts gently, since each task reads about this much from storage.
    #[must_use]
    pub fn reading(self, task_bytes: u64) -> Self {
        Self { throttle: Throttle::new(task_bytes), ..self }
    }

    /// If `keep_going`, a bad task fails the job only once all other work is saved.
    #[must_use]
    pub fn keeping_going(mut self, keep_going: bool) -> Self {
        self.health.keep_going = keep_going;
        self
    }

    /// Takes the time that storage took over an empty request, or has taken so far.
    pub fn handle_storage_delay(&mut self, delay: Duration, now: Duration) {
        self.throttle.handle_delay(delay, now);
    }

    /// Takes the sum of the reports that have come in time.
    pub fn handle_report(&mut self, mut report: Report, now: Duration) {
        // What nodes have lost may be in a save that is still being committed, ahead of the repair.
        if self.changes.iter().any(|change| matches!(change, Change::Discarded(_))) {
            report.claims.demand = Demand::default();
        }
        self.silent = report.silent.len();
        self.unseen_forget.take_if(|sequence| report.silent.is_empty() && report.seen >= *sequence);
        if self.health.is_swamped(self.members.threads()) {
            report.claims.demand = Demand::default();
        }
        report.claims.demand = self.throttle.allow(report.claims.demand, report.claims.outstanding);
        (self.fullest, self.loading) = (report.fullest, report.loading);
        self.members.set_slow(&report.claims.slow);
        let at_work = report.claims.outstanding > 0;
        self.scheduler.handle_claims(mem::take(&mut report.claims), now);
        for result in mem::take(&mut report.listed) {
            if let Err(failure) = self.planner.handle_result(result, now) {
                self.ending.get_or_insert(Halt::Failed(failure));
            }
        }
        if report.stop {
            // Ctrl-C reaches the job's own commands too, so a stop outranks their failure.
            self.ending.get_or_insert(Halt::Stopped);
        }
        let health = mem::take(&mut report.health);
        self.health.handle_report(health, &mut self.scheduler, &mut self.members, now);
        if let Some(failure) =
            report.failure.take().or_else(|| self.health.fatal(&self.members, false))
        {
            self.ending.get_or_insert(Halt::Failed(failure));
        }
        self.handle_save(&mut report, now);
        self.handle_step(report.step, now);
        self.cells.handle_claims(&report.cells, &report.silent, self.ledger.shape());
        for (cell, report) in report.cells {
            self.handle_cell_step(cell, report.step, now);
        }
        add_resumable(&mut self.resumable, report.resumable);
        self.drain_until =
            (self.ending.is_some() && at_work).then(|| self.drain_until.unwrap_or(now + DRAIN));
    }

    /// Gives the orders that answer the last report.
    pub fn poll_orders(&mut self, now: Duration) -> Orders {
        self.sequence += 1;
        self.commands.extend(self.health.poll_orders().map(Command::Health));
        let is_worthwhile = self.ending.is_some() || !self.health.is_renewing();
        self.resume_waves(now);
        if self.is_settled() && self.unseen_forget.is_none() && is_worthwhile {
            self.start_work(now);
            self.start_save(now);
        }
        self.start_cell_waves(now);
        if self.ending.is_none() {
            self.plan(now);
        }
        let mut assignment = self.scheduler.poll_assignment(
            self.ledger.shape(),
            self.planner.sequences(),
            &mut self.cells,
            self.ending.is_some(),
        );
        assignment.pace.relief_due = self.is_relief_due();
        assignment.pace.slow_excused = self.members.has_slow();
        assignment.pace.throttled = self.throttle.is_below(self.members.threads());
        Orders { sequence: self.sequence, assignment, commands: mem::take(&mut self.commands) }
    }

    /// Gives the next thing to do on storage, unless the last one is still under way.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        if self.awaiting_outcome {
            return None;
        }
        let effect = match self.changes.pop_front_if(|_| !self.is_sealed) {
            Some(change) => Effect::Commit { change, progress: self.progress() },
            None => match self.effect.take()? {
                // A save that was under way may have been committed since the seal was decided.
                Effect::Seal { files, .. } => Effect::Seal { files, progress: self.progress() },
                effect => effect,
            },
        };
        self.awaiting_outcome = true;
        Some(effect)
    }

    /// The unsaved tasks that an effect will save, if it is a commit of any.
    pub fn tasks_saved_by(&self, effect: &Effect) -> Option<RangeSet> {
        let tasks = match effect {
            Effect::Commit { change: Change::Mapped { tasks, .. }, .. } => tasks.clone(),
            Effect::Commit { change: Change::Reduced(wave), .. } if wave.stage == Stage::FIRST => {
                self.ledger.shape().units_of(Stage::FIRST, &wave.groups)
            }
            _ => return None,
        };
        Some(tasks.within(self.scheduler.held())).filter(|tasks| !tasks.is_empty())
    }

    /// Gives the request for a new epoch, once a failure calls for one.
    pub fn poll_renewal(&mut self, now: Duration) -> Option<Renewal> {
        // A job that is ending has no use for one, unless its last save has stalled.
        let renewal = self.health.poll_renewal(now)?;
        if self.ending.is_some() && renewal.stalls.is_empty() {
            self.health.withdraw_renewal();
            return None;
        }
        Some(renewal)
    }

    /// Takes what came of the last effect.
    pub fn handle_outcome(&mut self, outcome: Outcome) {
        self.awaiting_outcome = false;
        match (outcome, &self.work) {
            (Outcome::Committed(ledger), _) => {
                let released = mem::replace(&mut self.ledger, *ledger).released_by(&self.ledger);
                self.commands.extend((!released.is_empty()).then_some(Command::Release(released)));
                self.settle();
            }
            (Outcome::Damaged(damage), Activity::Staging(_)) => {
                self.work = Activity::Nothing;
                self.handle_damage(&damage);
            }
            (Outcome::Staged(assembly), &Activity::Staging(write_id)) => {
                let assembly = self.members.assign(assembly);
                self.commands.push(Command::Step(Step::Assemble { write_id, assembly }));
                self.work = Activity::Assembling(Box::default());
            }
            (Outcome::Staged(_) | Outcome::Damaged(_), _) => {}
            (Outcome::Delegated(ops), _) => {
                self.commands.push(Command::Step(Step::Publish(self.members.spread(ops))));
                (self.publishing, self.is_sealed) = (Some(Answer::default()), true);
            }
            (Outcome::Withdrawn(folder, problem), _) => {
                self.is_sealed = false;
                self.work = Activity::Nothing;
                self.repairs += 1;
                if self.repairs > MAX_REPAIRS {
                    self.give_up_on_storage(&problem);
                } else {
                    self.discard(vec![folder]);
                }
            }
        }
    }

    /// Where the job stands. Only what is durable counts as saved.
    pub fn progress(&self) -> Progress {
        let activity = match &self.work {
            _ if self.ending.is_some() => "saving before it stops".to_owned(),
            _ if self.silent == 1 => "going on while 1 node does not answer".to_owned(),
            _ if self.silent > 0 => format!("going on while {} nodes do not answer", self.silent),
            _ if self.loading == 1 => "1 node waits for the shared files".to_owned(),
            _ if self.loading > 0 => format!("{} nodes wait for the shared files", self.loading),
            Activity::Wave(wave) => wave.activity(self.members.nodes()),
            Activity::Verifying(_) => "checking files that seem damaged".to_owned(),
            Activity::AwaitingEpoch => "recovering from a failure".to_owned(),
            Activity::Staging(_) | Activity::Assembling(_) | Activity::Over => {
                "writing the output".to_owned()
            }
            _ if self.cells.at_work() > 0 => {
                format!("mapping, and reducing in {} cells", self.cells.at_work())
            }
            _ if self.save.is_some() || self.awaiting_outcome => "saving".to_owned(),
            _ if self.planner.sources_left() > 0 => {
                format!("mapping, with {} sources still to list", self.planner.sources_left())
            }
            _ if self.throttle.is_below(self.members.threads()) => {
                "mapping, as fast as storage reads".to_owned()
            }
            _ => "mapping".to_owned(),
        };
        let done_tasks = self.announced.saved_tasks + self.scheduler.held().len();
        let longest_running = self.health.longest_running();
        Progress { done_tasks, activity, longest_running, ..self.announced.clone() }
    }

    /// Whether a new epoch would throw away more than a save.
    pub fn is_busy(&self) -> bool {
        match &self.work {
            Activity::Nothing => !self.is_settled() && self.cells.at_work() == 0,
            Activity::Wave(wave) => !wave.outlives_epoch(),
            _ => true,
        }
    }

    /// Whether the ledger is just what is durable.
    fn is_settled(&self) -> bool {
        !self.awaiting_outcome && self.changes.is_empty()
    }

    /// Whether a wave will soon free memory. One that has a silent member will not.
    fn is_relief_due(&self) -> bool {
        self.silent == 0 && matches!(&self.work, Activity::Wave(wave) if wave.frees_memory())
    }

    /// Tells everyone what has become durable.
    fn settle(&mut self) {
        let listed = self.planner.handle_ledger(&self.ledger);
        self.commands.extend((!listed.is_empty()).then_some(Command::Listed(listed)));
        let saved = self.ledger.saved_tasks();
        self.scheduler.handle_saved(self.planner.tasks(), &saved);
        self.cells.handle_saved(&self.ledger);
        self.health.handle_saved(&self.ledger);
        self.announced = self.ledger.progress(Progress::default());
        let lowest = |stage| {
            self.ledger.consumed(stage).ranges().iter().take(CONSUMED_STRETCHES).cloned().collect()
        };
        let consumed = self.ledger.shape().stages().map(lowest).collect();
        self.commands.push(Command::Settle { saved, consumed });
    }

    fn plan(&mut self, now: Duration) {
        let batches = self.planner.poll_batches(&self.ledger, &self.members, now);
        self.commands.extend((!batches.is_empty()).then_some(Command::List(batches)));
        self.changes.extend(self.planner.poll_commit(now).map(Change::Listed));
    }

    fn start_save(&mut self, now: Duration) {
        let draining = self.drain_until.is_some_and(|until| now < until);
        // The tasks of silent nodes stay overdue, and must not set off one save after another.
        let resting = self.silent > 0
            && self.last_partial_save.is_some_and(|end| now < end + self.save_every);
        if self.save.is_some() || draining || resting || matches!(self.work, Activity::Over) {
            return;
        }
        let held = self.scheduler.held();
        let needed = match &self.work {
            Activity::Wave(wave) => wave.is_partial() && held.meets(wave.unsaved()),
            Activity::AwaitingSave(..) => true,
            _ => false,
        };
        // A wave that has just started will save most of it at a fraction of the size.
        let spared = self.is_relief_due()
            && !self.ledger.shape().is_last(Stage::FIRST)
            && self.last_wave.is_some_and(|start| now - start < self.save_every / 2);
        let due =
            !spared && self.scheduler.longest_wait(now).is_some_and(|wait| wait >= self.save_every);
        if !held.is_empty()
            && (needed || due || self.ending.is_some() || self.health.expects_crash(now))
        {
            let write_id = self.write_id.advance();
            self.save = Some(Save::new(write_id, self.sequence, held.clone()));
            self.commands.push(Command::Save(write_id));
        } else if let Some(halt) = self.ending.clone() {
            self.halt(halt);
        }
    }

    fn handle_save(&mut self, report: &mut Report, now: Duration) {
        let Some(save) = &mut self.save else { return };
        let Some(saved) = save.handle_report(report, self.members.nodes()) else { return };
        let (write_id, is_void, ordered) = (save.id, save.is_void, mem::take(&mut save.tasks));
        self.save = None;
        self.last_partial_save = matches!(saved, Saved::Part(_)).then_some(now);
        match saved {
            Saved::All(Answer { tasks, saved_runs, .. })
            | Saved::Part(Answer { tasks, saved_runs, .. }) => {
                if !is_void && !tasks.is_empty() {
                    let left_out = ordered.minus(&tasks);
                    self.changes.push_back(Change::Mapped {
                        write_id,
                        tasks,
                        saved_runs,
                        left_out,
                    });
                }
            }
            // The next epoch will save again.
            Saved::Failed(_) if self.ending.is_none() && self.health.is_renewing() => {}
            Saved::Failed(failure) => {
                let first_cause = self.ending.take().filter(|halt| *halt != Halt::Stopped);
                self.halt(first_cause.unwrap_or(Halt::Failed(failure)));
            }
            Saved::AuditFailed => self.halt(audit_failed("the tasks of a save")),
        }
    }

    fn start_work(&mut self, now: Duration) {
        match mem::replace(&mut self.work, Activity::Nothing) {
            Activity::AwaitingSave(change, tasks) if self.ledger.saved_tasks().covers(&tasks) => {
                self.changes.push_back(change);
            }
            Activity::Nothing if self.health.is_judging(now) || self.must_save_first(now) => {}
            Activity::Nothing if self.cells.at_work() > 0 => {}
            Activity::Nothing if self.ledger.is_finished() && self.planner.sources_left() == 0 => {
                let write_id = self.write_id.advance();
                self.effect = Some(Effect::PrepareOutput { write_id });
                self.work = Activity::Staging(write_id);
            }
            Activity::Nothing if self.ending.is_none() && self.silent == 0 => {
                if let Some((stage, groups)) = self.ripe_groups(now) {
                    let (wave, step) = Wave::start(
                        stage,
                        groups,
                        &self.ledger,
                        self.scheduler.held(),
                        &self.members,
                        now,
                    );
                    let wave = wave.limited_to(self.pacing.limit(stage, now), self.ledger.shape());
                    self.commands.push(Command::Step(step));
                    (self.work, self.last_wave) = (Activity::Wave(Box::new(wave)), Some(now));
                } else if self.is_map_over() && self.complete_groups(Stage::FIRST).is_empty() {
                    self.ending = self.health.fatal(&self.members, true).map(Halt::Failed);
                }
            }
            unchanged => self.work = unchanged,
        }
    }

    /// Whether the last tasks are to be saved before a reducer gets another chance to crash.
    fn must_save_first(&self, now: Duration) -> bool {
        self.health.expects_crash(now) && self.is_map_over() && !self.scheduler.held().is_empty()
    }

    /// Whether every task is done, or has failed for good.
    fn is_map_over(&self) -> bool {
        self.planner.unfinished(&self.scheduler.done().plus(self.health.bad_tasks())).is_empty()
    }

    /// Takes over the waves of earlier epochs whose nodes are all here, and all still reducing.
    fn resume_waves(&mut self, now: Duration) {
        let whole: Vec<_> = self.resumable.extract_if(.., |_, it| it.present == it.nodes).collect();
        for (id, resumable) in whole {
            let taken = self.ledger.reduced(Stage::FIRST).plus(&self.cells.groups_at_work());
            let is_free = match resumable.cell {
                Some(_) => self.may_cells_start(),
                None => self.may_cells_start() && self.is_settled() && self.cells.at_work() == 0,
            };
            if !is_free || resumable.groups.meets(&taken) {
                continue;
            }
            let (cell, write_id) = (resumable.cell, self.write_id.advance());
            let tasks = self.ledger.shape().units_of(Stage::FIRST, &resumable.groups);
            let (wave, step) =
                Wave::resume((id, resumable), write_id, self.scheduler.held().within(&tasks), now);
            match cell {
                Some(cell) => self.commands.extend(self.cells.resume(cell, wave, step)),
                None => {
                    self.commands.push(Command::Step(step));
                    (self.work, self.last_wave) = (Activity::Wave(Box::new(wave)), Some(now));
                }
            }
        }
    }

    fn start_cell_waves(&mut self, now: Duration) {
        let is_idle = matches!(self.work, Activity::Nothing) && self.unseen_forget.is_none();
        self.cells_wait = !is_idle || (self.cells_wait && !self.is_settled());
        // If the whole cluster has a wave due, the cells finish theirs and wait for it.
        let is_cluster_due = || self.silent == 0 && self.ripe_groups(now).is_some();
        let is_held_back = self.health.is_judging(now) || self.must_save_first(now);
        if self.cells.is_on() && self.may_cells_start() && !is_held_back && !is_cluster_due() {
            let (is_over, pacing) = (self.is_map_over(), &self.pacing);
            let is_due =
                |last: Duration, fullest| is_over || pacing.is_wave_due(now - last, fullest, now);
            let (complete, held) = (self.complete_groups(Stage::FIRST), self.scheduler.held());
            let work = (&self.ledger, held, &self.members);
            self.commands.extend(self.cells.start_waves(&complete, is_due, work, now));
        }
    }

    fn may_cells_start(&self) -> bool {
        matches!(self.work, Activity::Nothing)
            && !self.cells_wait
            && self.ending.is_none()
            && !self.health.is_renewing()
            && self.ledger.open(Stage::FIRST).is_none()
    }

    /// The groups for the whole cluster to reduce now, if any.
    fn ripe_groups(&self, now: Duration) -> Option<(Stage, RangeSet)> {
        let since_a_wave = match self.last_wave {
            Some(start) => now - start,
            None => now.max(self.scheduler.longest_wait(now).unwrap_or_default()),
        };
        let is_due = self.is_map_over() || self.pacing.is_wave_due(since_a_wave, self.fullest, now);
        let shape = self.ledger.shape();
        shape.stages().find_map(|stage| {
            if let Some((group, _)) = self.ledger.open(stage) {
                return Some((stage, group.into()));
            }
            let groups = self.complete_groups(stage);
            let left_to_cells = stage == Stage::FIRST
                && self.cells.groups(self.scheduler.held(), shape).covers(&groups);
            (is_due && !groups.is_empty() && !left_to_cells).then_some((stage, groups))
        })
    }

    /// The groups of a stage that have all their pairs, and are not reduced.
    fn complete_groups(&self, stage: Stage) -> RangeSet {
        let ready = match stage {
            Stage::FIRST => {
                self.ledger.shape().tasks().minus(&self.planner.unfinished(&self.scheduler.done()))
            }
            _ => self.ledger.covered(stage),
        };
        self.ledger.shape().groups_within(stage, &ready).minus(&self.ledger.reduced(stage))
    }

    fn handle_step(&mut self, answer: Answer, now: Duration) {
        if let Some(answers) = &mut self.publishing {
            answers.add(answer, 0);
            // A node that never answers ends the epoch, and then any host can publish.
            if answers.nodes >= self.members.nodes() {
                let is_done = !answers.has_left_work;
                (self.publishing, self.effect) = (None, Some(Effect::Publish { is_done }));
            }
            return;
        }
        if answer.failure.is_some() && !matches!(self.work, Activity::Over) {
            self.work = Activity::AwaitingEpoch;
        }
        let answers = match &mut self.work {
            Activity::Wave(wave) => &mut wave.answers,
            Activity::Assembling(answers) | Activity::Verifying(answers) => &mut **answers,
            _ => return,
        };
        answers.add(answer, now.as_nanos() as u64);
        if answers.nodes < self.members.nodes() {
            return;
        }
        let answers = mem::take(answers);
        match mem::replace(&mut self.work, Activity::Nothing) {
            Activity::Verifying(_) => self.conclude_verification(&answers, now),
            _ if !answers.damaged.is_empty() => self.handle_damage(&answers.damaged),
            Activity::Wave(mut wave) => {
                match wave.advance(answers, &self.ledger, &self.members, &mut self.write_id, now) {
                    Next::Step(step) => {
                        self.commands.push(Command::Step(step));
                        self.work = Activity::Wave(wave);
                    }
                    Next::Commit(reduced) => {
                        let took = now - self.last_wave.unwrap_or_default();
                        self.pacing.handle_wave(reduced.stage, reduced.measures.bytes, took);
                        let change = Change::Reduced(reduced);
                        if wave.is_partial() {
                            self.work = Activity::AwaitingSave(change, wave.unsaved().clone());
                        } else {
                            self.changes.push_back(change);
                        }
                    }
                    Next::AuditFailed(what) => self.halt(audit_failed(what)),
                    Next::Abandon => self.commands.push(Command::Step(Step::Abandon)),
                }
            }
            _ => {
                self.effect =
                    Some(Effect::Seal { files: answers.assembled, progress: self.progress() });
                self.work = Activity::Over;
            }
        }
    }

    fn handle_cell_step(&mut self, cell: Cell, answer: Answer, now: Duration) {
        if answer.failure.is_some() {
            return self.handle_step(answer, now);
        }
        match self.cells.handle_step(cell, answer, &self.ledger, &mut self.write_id, now) {
            Some(Next::Step(step)) => self.commands.push(Command::CellStep(cell, step)),
            Some(Next::Commit(reduced)) => self.changes.push_back(Change::Reduced(reduced)),
            Some(Next::AuditFailed(what)) => self.halt(audit_failed(what)),
            Some(Next::Abandon) => self.commands.push(Command::CellStep(cell, Step::Abandon)),
            None => {}
        }
    }

    /// Asks other hosts for a second opinion, if there are any.
    fn handle_damage(&mut self, reported: &[Damage]) {
        self.repairs += 1;
        if self.repairs > MAX_REPAIRS {
            self.give_up_on_storage(&reported[0].to_string());
        } else if let Some(doubt) = damage::needs_witness(reported, &self.members) {
            self.health.await_witness(doubt);
        } else if self.members.hosts().len() == 1 {
            self.discard(reported.iter().map(|damage| damage.file.clone()).collect());
        } else {
            self.commands
                .push(Command::Step(Step::Verify(damage::witnesses(reported, &self.members))));
            self.work = Activity::Verifying(Box::default());
        }
    }

    fn conclude_verification(&mut self, answers: &Answer, now: Duration) {
        let damage::Findings { confirmed, unfit } = damage::weigh(answers, &self.members);
        self.health.exclude(unfit, now);
        if !confirmed.is_empty() {
            self.discard(confirmed.into_iter().map(|damage| damage.file).collect());
        }
    }

    fn give_up_on_storage(&mut self, problem: &str) {
        self.halt(Halt::Failed(format!(
            "{problem}; storage keeps damaging files, so have it checked, then run the same command again"
        )));
    }

    /// Has whatever lay in damaged files made again.
    fn discard(&mut self, mut files: Vec<String>) {
        files.sort();
        files.dedup();
        self.save.iter_mut().for_each(|save| save.is_void = true);
        self.unseen_forget = Some(self.sequence + 1);
        self.commands.push(Command::Forget(files.clone()));
        self.changes.push_back(Change::Discarded(files));
    }

    fn halt(&mut self, halt: Halt) {
        let halt = match (halt, self.health.bad_tasks()) {
            (Halt::Failed(cause), bad) if !bad.is_empty() => {
                Halt::BadTasks { cause, tasks: bad.clone() }
            }
            (halt, _) => halt,
        };
        if !matches!(self.work, Activity::Over) {
            self.ending = Some(halt.clone());
            (self.effect, self.work) = (Some(Effect::Halt(halt)), Activity::Over);
        }
    }
}

fn audit_failed(what: &str) -> Halt {
    Halt::Failed(format!(
        "the audit of {what} failed, so nothing of it was saved; run the same command again, and report this"
    ))
}
