//! What the leader decides, as a state machine without I/O.
//!
//! Once a tick, the caller passes in the sum of the nodes' reports ([`handle_report`]) and sends
//! the resulting orders down the tree ([`poll_orders`]). The coordinator asks for one storage
//! operation at a time ([`poll_effect`]), and relies on it only after hearing that it is durable
//! ([`handle_outcome`]). It lives for one epoch. All that it knows comes from the commit log and
//! the reports, so any node can take over.
//!
//! [`handle_report`]: Coordinator::handle_report
//! [`poll_orders`]: Coordinator::poll_orders
//! [`poll_effect`]: Coordinator::poll_effect
//! [`handle_outcome`]: Coordinator::handle_outcome

mod ages;
mod damage;
mod decisions;
mod effect;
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

use std::{collections::VecDeque, mem, time::Duration};

pub use effect::{Effect, Outcome};
use health::Health;
pub use health::Renewal;
use logstep_api::Stage;
use logstep_store::ranges::RangeSet;
pub use members::Members;
pub use pacing::Losses;
use pacing::Pacing;
use planner::Planner;
use save::Save;
use scheduler::Scheduler;
pub use throttle::CONGESTED;
use throttle::Throttle;
use wave::Wave;

use crate::{
    message::{
        orders::{Command, Orders, Step, WriteId},
        record::Halt,
        report::{Answer, Demand, Report},
    },
    saved::{files::Change, ledger::Ledger, progress::Progress},
};

/// The job fails once damaged files have been reported more often than this in one epoch.
const MAX_REPAIRS: u32 = 20;

/// When the job stops, how long to wait for a running task that ignores its cancellation.
const DRAIN: Duration = Duration::from_secs(2);

/// [`Command::Settle`] names at most this many ranges of consumed units, to keep orders small.
/// Nodes keep their cached copies of the others a little longer, but evict them if they need the
/// room.
const CONSUMED_STRETCHES: usize = 16;

/// The leader of one epoch.
pub struct Coordinator {
    members: Members,
    save_every: Duration,
    /// The work that is durable. A change that is being committed is not in it yet, so no save or
    ///  wave starts during a commit.
    ledger: Ledger,
    /// The ledger's counts of saved work, as shown to the user.
    announced: Progress,
    planner: Planner,
    scheduler: Scheduler,
    throttle: Throttle,
    pacing: Pacing,
    save: Option<Save>,
    /// When a save last ended without the silent nodes.
    last_partial_save: Option<Duration>,
    /// What the whole cluster is doing.
    work: Activity,
    /// The answers of the nodes that have done their share in publishing.
    publishing: Option<Answer>,
    /// Whether the output is sealed. While it is, nothing may be added to the log.
    is_sealed: bool,
    changes: VecDeque<Change>,
    effect: Option<Effect>,
    awaiting_outcome: bool,
    commands: Vec<Command>,
    health: Health,
    /// The sequence number of the last orders.
    sequence: u64,
    /// The sequence number of orders that told the nodes to forget damaged files. It is cleared
    /// once every node has obeyed them, and so has reported the tasks that it lost.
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
    /// While the job is ending: the deadline for cancelled batches to report the tasks they
    /// finished.
    drain_until: Option<Duration>,
}

/// What the whole cluster is working on, besides mapping and saving.
enum Activity {
    Nothing,
    Wave(Box<Wave>),
    /// A wave has reduced part of a group. Later waves must reduce the rest from the same map
    /// output, even after a failure, so this change is committed only once these tasks are saved.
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

    /// Takes the history of lost hosts, to keep waves short if losses are frequent. `now` is on the
    /// same clock as `losses`.
    #[must_use]
    pub fn after(mut self, losses: &Losses, now: Duration) -> Self {
        self.pacing.handle_losses(losses, now);
        self
    }

    /// Sets about how much each task reads from storage, which limits how many tasks start at
    /// first.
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

    /// Takes the latency of a probe of storage, or how long an unanswered probe has waited so far.
    pub fn handle_storage_delay(&mut self, delay: Duration, now: Duration) {
        self.throttle.handle_delay(delay, now);
    }

    /// Takes the sum of the reports that have come in time.
    pub fn handle_report(&mut self, mut report: Report, now: Duration) {
        // Deal nothing until the discard is committed. The tasks that nodes lost may be part of a
        // save that is being committed ahead of it.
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
            // Ctrl-C also kills the job's own commands. Check for it first, so that the job ends as
            // stopped and not as failed.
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
        self.drain_until =
            (self.ending.is_some() && at_work).then(|| self.drain_until.unwrap_or(now + DRAIN));
    }

    /// Gives the orders that answer the last report.
    pub fn poll_orders(&mut self, now: Duration) -> Orders {
        self.sequence += 1;
        self.commands.extend(self.health.poll_orders().map(Command::Health));
        let is_worthwhile = self.ending.is_some() || !self.health.is_renewing();
        if self.is_settled() && self.unseen_forget.is_none() && is_worthwhile {
            self.start_work(now);
            self.start_save(now);
        }
        if self.ending.is_none() {
            self.plan(now);
        }
        let mut assignment = self.scheduler.poll_assignment(
            self.ledger.shape(),
            self.planner.sequences(),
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

    /// The held tasks that this effect will make durable, if there are any.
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
        // A job that is ending needs no new epoch, unless its last save has stalled.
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

    /// Whether a new epoch now would throw away costly work, such as a shuffle. Joining hosts then
    /// wait.
    pub fn is_busy(&self) -> bool {
        match &self.work {
            Activity::Nothing => !self.is_settled(),
            _ => true,
        }
    }

    /// Whether no change is waiting to be committed, so that the ledger is up to date.
    fn is_settled(&self) -> bool {
        !self.awaiting_outcome && self.changes.is_empty()
    }

    /// Passes the current ledger on to the coordinator's parts, and tells the nodes what is
    /// durable.
    fn settle(&mut self) {
        let listed = self.planner.handle_ledger(&self.ledger);
        self.commands.extend((!listed.is_empty()).then_some(Command::Listed(listed)));
        let saved = self.ledger.saved_tasks();
        self.scheduler.handle_saved(self.planner.tasks(), &saved);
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
