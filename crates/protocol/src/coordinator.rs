//! What the leader decides, as a state machine without I/O.
//!
//! Once a tick, the caller passes in the sum of the nodes' reports ([`handle_report`]) and sends
//! the resulting orders down the tree ([`poll_orders`]). The coordinator asks for one storage
//! operation at a time ([`poll_effect`]), and relies on it only after hearing that it is durable
//! ([`handle_outcome`]). It lives for one epoch, through each `revision` of its view. All that decides the answer comes from the commit
//! log and the reports, so any node can take over.
//!
//! Four things go on side by side. The `map` deals tasks. The `activity` is the waves of some `teams`, one
//! step after another. The `assembly` makes a delivery or the output, and deals that as `errands`. And
//! `saves` write map output that has waited too long for a wave. Whatever they make durable goes through `commits`.
//!
//! [`handle_report`]: Coordinator::handle_report
//! [`poll_orders`]: Coordinator::poll_orders
//! [`poll_effect`]: Coordinator::poll_effect
//! [`handle_outcome`]: Coordinator::handle_outcome

mod activity;
mod assembly;
mod commits;
mod damage;
mod deliveries;
mod effect;
mod errands;
mod forming;
mod health;
mod homes;
mod host_status;
mod lost_reducers;
mod map;
mod memory;
mod pacing;
mod placement;
mod planner;
mod ranges;
mod revision;
mod saves;
mod scheduler;
mod second_attempts;
mod splitters;
mod startup;
mod strays;
mod teams;
#[cfg(test)]
mod tests;
mod throttle;
#[cfg(test)]
mod under_losses;
mod unread;
mod wave;

use std::{mem, time::Duration};

use activity::Activity;
use assembly::Assembly;
use commits::Commits;
use damage::Repairs;
use deliveries::Deliveries;
pub use effect::{Effect, Litter, Outcome, OutputOutcome};
use errands::Presence;
use health::Health;
pub use health::Renewal;
use homes::Nodes;
pub use host_status::HostStatus;
use logstep_api::Stage;
use logstep_store::ranges::RangeSet;
use logstep_timing::{CANCELLATION, CONGESTED, OVERDUE};

use map::Map;
pub use memory::Memory;
use pacing::Pacing;
pub use pacing::SaveLimits;
use ranges::Ranges;
use revision::Informed;
use saves::{Saved, Saves};
pub use startup::Startup;
use teams::Teams;
use throttle::Throttle;
use wave::Wave;

use crate::{
    judge::Holdup,
    members::Members,
    message::{
        errand::ErrandOrders,
        health::{Failure, Milestone, Work},
        orders::{Assignment, Command, Orders, Slice, WriteId},
        record::{BadTasks, Halt},
        report::{Leavers, Report},
    },
    saved::{files::Change, ledger::Ledger, progress::Progress},
};

/// [`Command::Settle`] names at most this many ranges of consumed units, to keep orders small.
/// Nodes keep their cached copies of the others a little longer, but evict them if they need the
/// room.
const CONSUMED_STRETCHES: usize = 16;

/// The leader of one epoch.
pub struct Coordinator {
    members: Members,
    /// The work that is durable. A change that is being committed is not in it yet, so nothing
    /// starts during a commit, unless that has only the groups of teams.
    ledger: Ledger,
    /// The ledger's counts of saved work, as shown to the user.
    announced: Progress,
    map: Map,
    activity: Activity,
    teams: Teams,
    pacing: Pacing,
    group_overhead: u64,
    saves: Saves,
    repairs: Repairs,
    deliveries: Deliveries,
    ranges: Ranges,
    assembly: Assembly,
    unread: unread::Unread,
    commits: Commits,
    /// What revisions of the view have left, and the committer has yet to hear of.
    litter: Litter,
    informed: Informed,
    /// The [tasks in use](Self::tasks_in_use) that are claimed anew in a revised view, which might accept other attempts.
    in_doubt: RangeSet,
    health: Health,
    course: Course,
    /// Since when nodes have waited to leave.
    leaving_since: Option<Duration>,

    levels: Levels,
    presence: Presence,
    next: NextOrders,
}

/// What the user and the job have said that the coordinator needs to know.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long finished work may stay unsaved.
    pub save_every: SaveLimits,
    /// Whether a bad task fails the job only once all other work is saved.
    pub keep_going: bool,
    /// About how much each task reads from storage, which limits how many tasks start at first.
    pub task_bytes: u64,
    /// See [`Job::group_overhead`](logstep_api::Job::group_overhead).
    pub group_overhead: u64,
}

/// Where the launch is heading.
enum Course {
    ToTheOutput,
    /// Tasks are cancelled, and what they have finished is saved. Until the deadline, the leader
    /// waits for those that are still running.
    Stopping {
        halt: Halt,
        deadline: Duration,
    },
}

/// What the last report said of the nodes' state.
#[derive(Clone, Copy, Default)]
struct Levels {
    /// How many nodes do not answer.
    silent: u64,
    /// Whether others have yet to report in a revised view.
    has_unheard: bool,
    /// How many lack the shared files.
    loading: u64,
    leavers: Leavers,
    /// Whether any is known not to be leaving.
    has_one_that_stays: bool,
    /// How many tasks they have, running or queued.
    outstanding: u64,
    /// How full of unsaved pairs the fullest is, in percent.
    fullest: u8,
    /// The sequence number of the last orders that all have obeyed, apart from the silent and the unheard.
    seen: u64,
}

/// The orders that will answer the current report.
struct NextOrders {
    sequence: u64,
    commands: Vec<Command>,
    /// The last that was given to a command.
    write_id: WriteId,
}

impl Coordinator {
    /// Starts to lead, from what the log holds. Times are counted from now.
    pub fn new(startup: Startup, ledger: Ledger, settings: Settings) -> Self {
        let Startup { members, mut health, gaps, timings, second_attempts, window, .. } = startup;
        health.handle_start(settings.keep_going);
        let throttle = Throttle::new(settings.task_bytes, window);
        let mut coordinator = Self {
            map: Map::new(&ledger, &members, second_attempts, throttle, settings.task_bytes),
            members,
            ledger,
            announced: Progress::default(),
            activity: Activity::Idle,
            teams: Teams::default(),
            group_overhead: settings.group_overhead,
            pacing: Pacing::new(settings.save_every, gaps, timings),
            saves: Saves::new(settings.save_every.groups),
            repairs: Repairs::default(),
            deliveries: Deliveries::default(),
            ranges: Ranges::new(settings.task_bytes > 0, startup.has_lost_a_shuffle),
            assembly: Assembly::new(settings.task_bytes > 0),
            unread: unread::Unread::new(settings.task_bytes > 0),
            commits: Commits::default(),
            litter: Litter::default(),
            informed: Informed::default(),
            in_doubt: RangeSet::default(),
            health,
            course: Course::ToTheOutput,
            leaving_since: None,

            levels: Levels::default(),
            presence: Presence::default(),
            next: NextOrders { sequence: 1, commands: Vec::new(), write_id: WriteId::default() },
        };
        // Only a wave of the team of all can be cut short to keep slow reducers within `--save-every`.
        coordinator.teams.are_possible = settings.save_every.is_chain_quick
            && map::has_room_for_teams(coordinator.ledger.shape(), &coordinator.members);
        coordinator.map.scheduler.homes.spread(startup.teams.given_up());
        coordinator.teams.history = startup.teams;
        if forming::have_teams_ended_lately(&coordinator.ledger, coordinator.members.epoch()) {
            coordinator.pacing.last_team_end = Some(Duration::ZERO);
        }
        // The tree of a revised view does not wait for first reports.
        if coordinator.members.is_revision() {
            coordinator.map.scheduler.spoken_for = coordinator.ledger.shape().tasks();
        }
        coordinator.handle_bad_groups(startup.bad_groups);
        coordinator.settle();
        coordinator
    }

    /// Ends the epoch, and leaves what the next leader on this node is to know.
    pub fn retire(mut self, memory: &mut Memory, now: Duration) {
        self.end_view(memory);
        memory.teams = self.retire_teams(now);
        memory.timings = self.pacing.retire(now);
        memory.has_lost_a_shuffle = self.ranges.has_lost_a_shuffle;
        memory.bad_groups = self.deliveries.bad_groups;
        memory.window = self.map.throttle.retire(now);
        memory.second_attempts = self.map.scheduler.second_attempts;
    }

    /// Takes the latency of a probe of storage, or how long an unanswered probe has waited so far.
    pub fn handle_storage_delay(&mut self, delay: Duration, now: Duration) {
        // If whole tasks take less than a congested request would, the queue is not at the file
        // server. It is on the leader's own link.
        let are_tasks_quick = self.map.scheduler.task_time().is_some_and(|it| it < CONGESTED);
        if delay < CONGESTED || !are_tasks_quick {
            self.map.throttle.handle_delay(delay, self.pacing.is_hurried(now), now);
            self.assembly.errands.handle_storage_delay(delay, now);
            self.ranges.errands.handle_storage_delay(delay, now);
            self.unread.errands.handle_storage_delay(delay, now);
        }
    }

    /// How many tasks may be running or queued at once, for storage's sake.
    pub fn window(&self) -> u64 {
        self.map.throttle.limit(u64::MAX)
    }

    /// Takes the status of the leader's host.
    pub fn handle_host_status(&mut self, status: HostStatus) {
        self.health.host_status = status;
    }

    /// Takes the sum of the reports that have come in time.
    pub fn handle_report(&mut self, mut report: Report, now: Duration) {
        self.teams.silent = report.silent.plus(&report.unheard).plus(&report.evidence.loading);
        let reducing = self.teams.ranks_at_work();
        report.evidence.tasks.retain(|(rank, _)| !reducing.contains(rank.0.into()));
        let requested_halt = report.requested_halt(self.members.nodes());
        let has_one_that_stays = report.has_one_that_stays(self.members.nodes());
        let Report {
            mut claims,
            seen,
            silent,
            save,
            saving,
            teams,
            mut errands,
            listed,
            fullest,
            leavers,
            ..
        } = report;
        self.leaving_since = self.leaving_since.or((leavers.nodes > 0).then_some(now));
        let (loading, outstanding) = (report.evidence.loading.len(), claims.outstanding);
        let has_unheard = !report.unheard.is_empty();
        self.health.awaits_claims = has_unheard;
        self.levels = Levels {
            silent: silent.len(),
            has_unheard,
            loading,
            leavers,
            has_one_that_stays,
            outstanding,
            fullest,
            seen,
        };
        self.presence = Presence {
            seen,
            silent: silent.plus(&report.unheard),
            loading: report.evidence.loading.clone(),
        };
        self.informed.handle_report(seen, &self.teams.silent, &self.members);
        self.settle_doubts(&claims, now);
        self.release_unclaimed_tasks();
        self.repairs.handle_levels(self.levels);
        self.repairs.handle_loss(Stage::FIRST, &claims.lost);

        // Deal nothing until a discard is committed. The tasks that nodes lost may be part of a save
        // that is being committed ahead of it.
        let may_deal = !self.commits.has_discard() && !self.health.is_swamped(&self.members);
        self.map.room_at_home = self.room_at_home(now);
        let nodes = (&self.members, self.pacing.are_losses_frequent(now));
        self.map.handle_holders(&mut claims, &self.ledger, nodes);
        self.map.handle_claims(claims, may_deal, now);
        let unlisted = self
            .map
            .handle_listings(listed, &self.members, now)
            .map(|faults| self.health.convict(faults));

        let holdup = Holdup {
            needs_everyone: self.teams.wave_of_all().is_some_and(Wave::needs_everyone),
            needs_leader: self.map.throttle.is_below(self.members.threads()),
            late: report.health.delays.ranks.clone(),
            silent,
        };
        let errands_at_work = [&self.ranges.errands, &self.assembly.errands];
        let most_silent = &mut report.health.delays.most_silent;
        most_silent.retain(|it| {
            it.work == Work::Commit || !errands_at_work.iter().any(|all| all.is_relieved(it.node))
        });
        self.health.handle_evidence(&report.evidence, &holdup, &self.members, now);
        self.health.handle_report(report.health, &mut self.map.scheduler, &mut self.members, now);

        if let Some(cause) = self.health.fatal_commit(&self.members) {
            self.halt(Halt::Failed(cause));
        }
        // Ctrl-C also kills the job's own commands. Check for it first, so that the job ends as
        // stopped and not as failed.
        let failure =
            || report.failure.map(Halt::Failed).or_else(|| self.health.halt(&self.members));
        if let Some(halt) = requested_halt
            .or(unlisted.err())
            .or_else(|| self.health.host_status.objection.clone())
            .or_else(failure)
            .or_else(|| self.urgent_refusal())
        {
            self.stop(halt, now);
        }
        if let Some(saved) =
            self.saves.handle_answers(save, saving, self.levels, &self.members, now)
        {
            self.handle_saved(saved, now);
        }
        self.handle_team_report(teams, now);
        self.handle_range_errands(&mut errands, now);
        self.handle_early_readings(&mut errands, now);
        self.handle_assembly_errands(&mut errands, now);
    }

    /// Gives the orders that answer the last report.
    pub fn poll_orders(&mut self, now: Duration) -> Orders {
        if self.is_stopping() {
            self.health.withdraw_needless_renewal();
        } else {
            // Teams may never all be between waves.
            let is_busy = self.is_busy()
                && (self.is_reducing_alone() || !matches!(self.activity, Activity::Teams));
            self.health.consult_judge(is_busy, &self.members, now);
            if self.assembly.has_failed() {
                self.health.renew_for_failed_work(now);
            }
        }
        self.next.commands.extend(self.health.poll_orders().map(Command::Health));
        self.next.commands.extend(self.health.poll_copies(&self.members));
        self.discard_hung_files();
        self.end_a_late_wave(now);
        self.commit_teams(now);
        let is_worthwhile = self.is_stopping() || !self.health.is_renewing();
        if self.commits.is_settled_but_for_teams() && !self.repairs.is_under_way() && is_worthwhile
        {
            self.start_delivery(now);
            match self.activity {
                Activity::Teams => _ = self.start_teams(now),
                _ if self.commits.is_settled() => self.start_activity(now),
                _ => {}
            }
            self.start_save(now);
        }
        let orders = self.teams.poll_orders();
        self.next.commands.extend((!orders.is_empty()).then_some(Command::Teams(orders)));
        if !self.is_stopping() {
            // On slow storage, listings that queued up would keep every wave and save from starting.
            let may_commit = self.commits.is_settled_but_for_teams();
            let (batches, listings) =
                self.map.poll_listing(&self.ledger, &self.members, may_commit, now);
            self.next.commands.extend((!batches.is_empty()).then_some(Command::List(batches)));
            listings.into_iter().for_each(|listings| self.commits.push(Change::Listed(listings)));
        }
        self.order_errands(now);

        let mut assignment = self.poll_assignment(now);
        assignment.pace.relief_due = self.is_relief_due() || self.is_catching_up();
        assignment.relieved = self.teams.relieved();
        // Commands may have run for hours, and would all be lost with the leader.
        assignment.pace.is_loss_cheap = self.is_loss_cheap(now) && !self.teams.expects_commands;
        assignment.pace.may_leave = self.may_leave(now);
        let sequence = self.next.sequence;
        self.next.sequence += 1;
        Orders { sequence, assignment, commands: mem::take(&mut self.next.commands) }
    }

    fn poll_assignment(&mut self, now: Duration) -> Assignment {
        let homes = &self.map.scheduler.homes;
        let mut reducing = RangeSet::default();
        if !homes.is_empty() {
            let waiting = self.complete_groups(Stage::FIRST).minus(&self.teams.groups());
            reducing = homes.among(&waiting).map(|(_, ranks)| ranks).collect();
        }
        let nodes = Nodes {
            members: &self.members,
            silent: &self.teams.silent,
            reducing: &reducing.plus(&self.teams.ranks_at_work()),
            are_short_lived: self.pacing.are_losses_frequent(now),
        };
        self.map.poll_assignment(&self.ledger, &nodes, self.is_stopping())
    }

    fn order_errands(&mut self, now: Duration) {
        let mut orders = ErrandOrders::default();
        self.poll_range_errands(&mut orders, now);
        self.poll_early_readings(&mut orders, now);
        self.poll_assembly_errands(&mut orders, now);
        if !(orders.dealt.is_empty() && orders.recalled.is_empty()) {
            self.next.commands.push(Command::Errands(orders));
        }
    }

    /// Gives the next thing to do on storage, if it is time.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        let mut effect = self.commits.poll_effect(self.activity.is_sealed(), &self.ledger)?;
        if let Effect::Commit { progress, .. } | Effect::Seal { progress, .. } = &mut effect {
            *progress = self.progress();
        }
        // A lost node's last results may still wait for a record, and name its files.
        if let Effect::Commit { litter, .. } = &mut effect
            && matches!(self.activity, Activity::Idle | Activity::Teams)
            && !self.commits.has_more()
            && !self.teams.has_results_of_the_lost()
        {
            *litter = mem::take(&mut self.litter);
        }
        Some(effect)
    }

    /// Takes what came of the last effect.
    pub fn handle_outcome(&mut self, outcome: Outcome) {
        self.commits.handle_outcome();
        match outcome {
            Outcome::Committed(ledger) => self.handle_commit(*ledger),
            Outcome::Unlocated(ledger, manifests) => {
                self.handle_commit(*ledger);
                if matches!(self.activity, Activity::Idle) {
                    self.handle_damage(&manifests, false);
                }
            }
            Outcome::Output(outcome) => self.handle_output(outcome),
        }
    }

    fn handle_commit(&mut self, ledger: Ledger) {
        self.teams.handle_commit();
        self.repairs.handle_commit(&self.ledger, &ledger);
        let released = mem::replace(&mut self.ledger, ledger).released_by(&self.ledger);
        self.next.commands.extend((!released.is_empty()).then_some(Command::Release(released)));
        self.settle();
    }

    /// Gives the request for a new epoch, once one is due.
    pub fn poll_renewal(&mut self, now: Duration) -> Option<Renewal> {
        self.health.poll_renewal(&self.map.scheduler, &self.members, now)
    }

    /// Gives failures that the leader has found itself. Its host keeps them for later leaders.
    pub fn poll_findings(&mut self) -> Vec<Failure> {
        self.health.poll_findings()
    }

    /// The tasks that have failed for good, or have found their input damaged.
    pub fn tasks_with_bad_input(&self) -> BadTasks {
        self.health.tasks_with_bad_input()
    }

    /// How far the job has come, which tells a commit that is made again from the next.
    pub fn milestone(&self) -> Milestone {
        self.health.milestone()
    }

    /// Where the job stands. Only what is durable counts as saved.
    pub fn progress(&self) -> Progress {
        let Levels { silent, loading, .. } = self.levels;
        let nodes = self.members.nodes();
        let (teams, assembly) = (self.teams.describe(nodes), self.describe_assembly());
        let activity = self.activity.describe().map(str::to_owned);
        let activity = activity.or_else(|| self.ranges.describe(nodes));
        let activity = match activity.or(teams).or(assembly.map(str::to_owned)) {
            _ if self.is_stopping() => "saving before it stops".to_owned(),
            _ if silent == 1 => "going on while 1 node does not answer".to_owned(),
            _ if silent > 0 => format!("going on while {silent} nodes do not answer"),
            _ if loading == 1 => "1 node waits for the shared files".to_owned(),
            _ if loading > 0 => format!("{loading} nodes wait for the shared files"),
            Some(activity) => activity,
            None if self.health.needs_an_epoch() => "recovering from a failure".to_owned(),
            None if self.saves.is_under_way() || !self.commits.is_settled() => "saving".to_owned(),
            None if self.is_output_held() => "waiting for a host to check the plan".to_owned(),
            None => self.map.describe(&self.members),
        };
        let done_tasks = self.announced.saved_tasks + self.map.scheduler.held().len();
        let longest_running = self.health.longest_running();
        let mut groups = self.announced.groups.clone();
        if let Some(groups) = &mut groups {
            let of = |tasks: &RangeSet| self.ledger.shape().groups_fed_by(Stage::FIRST, tasks);
            groups.begun = of(self.map.scheduler.done()).plus(&of(&self.map.scheduler.dealt()));
            groups.failed = of(self.health.bad_tasks()).plus(self.deliveries.set_aside());
        }
        Progress { done_tasks, activity, longest_running, groups, ..self.announced.clone() }
    }

    /// Whether the output, or the last delivery, waits only for a host that may yet find inputs which the job has missed.
    pub fn is_output_held(&self) -> bool {
        self.health.host_status.awaits_a_look
            && matches!(self.activity, Activity::Idle)
            && (self.ledger.is_finished() && self.map.is_listed() || self.is_last_delivery_held())
    }

    /// Whether a new epoch now would throw away costly work, such as a shuffle.
    fn is_busy(&self) -> bool {
        !matches!(self.activity, Activity::Idle)
            || self.assembly.is_under_way()
            || !self.commits.is_settled()
    }

    /// Whether nodes that are leaving may go. They wait a little for the work that they would destroy.
    fn may_leave(&self, now: Duration) -> bool {
        let has_waited = self.leaving_since.is_some_and(|since| now > since + OVERDUE);
        let is_harmless = !(self.teams.wave_of_all().is_some()
            || !self.tasks_in_use().is_empty()
            || !self.can_be_revised()
            || self.assembly.has_parcels_out()
            || self.levels.leavers.include_leader && self.is_busy());
        self.levels.has_one_that_stays && !self.is_stopping() && (is_harmless || has_waited)
    }

    fn is_stopping(&self) -> bool {
        matches!(self.course, Course::Stopping { .. })
    }

    /// Whether a wave will soon free memory. One that has a silent member will not.
    fn is_relief_due(&self) -> bool {
        self.levels.silent == 0 && self.teams.wave_of_all().is_some_and(Wave::frees_memory)
    }

    /// Whether a wave is reducing whole groups that had to be saved, because the map ran ahead. Later
    /// waves will free memory. If full nodes mapped on instead, all that follows would be spilled.
    fn is_catching_up(&self) -> bool {
        self.levels.silent == 0
            && self.teams.wave_of_all().is_some_and(Wave::takes_whole_groups_of_tasks)
    }

    /// Passes the current ledger on to the coordinator's parts, and tells the nodes what is
    /// durable.
    fn settle(&mut self) {
        let saved = self.ledger.saved_tasks();
        let listed = self.map.handle_ledger(&self.ledger, &saved);
        if !listed.is_empty() {
            self.announce(listed, self.members.rank_set());
        }
        self.health.handle_saved(&self.ledger);
        self.announced = self.ledger.progress(Progress::default());
        let lowest = |stage| {
            self.ledger.consumed(stage).ranges().iter().take(CONSUMED_STRETCHES).cloned().collect()
        };
        let consumed = self.ledger.shape().stages().map(lowest).collect();
        self.next.commands.push(Command::Settle { saved, consumed });
    }

    /// Saves a slice of the map output that is held, if it is time. A launch that is stopping halts once there
    /// is none.
    fn start_save(&mut self, now: Duration) {
        let is_draining = matches!(self.course, Course::Stopping { deadline, .. }
            if self.levels.has_unheard || self.levels.outstanding > 0 && now < deadline);
        if is_draining || self.activity.is_final() || !self.saves.is_free(self.levels, now) {
            return;
        }
        let (scheduler, held) = (&self.map.scheduler, self.map.scheduler.held());
        let hosts = self.members.hosts().len();
        // A team's result is far smaller than its pairs, so those are not saved along with others that are overdue.
        let mut may_wait = held.within(&scheduler.homes.tasks(self.ledger.shape()));
        if self.pacing.is_save_due_at_home(scheduler.longest_wait(&may_wait, now), hosts, now) {
            may_wait = RangeSet::default();
        }
        may_wait.add(&self.tasks_left_to_the_wave(now));
        let others = held.minus(&may_wait);
        let is_due = (self.saves.has_more() || self.do_strays_need_a_save(now))
            && !others.is_empty()
            || self.pacing.is_save_due(scheduler.longest_wait(&others, now), hosts, now);
        let is_needed =
            self.needs_a_save(now) || self.health.expects_crash(now) || self.must_save_first(now);
        let is_for_leavers = self.levels.leavers.hold_tasks && !self.is_stopping();
        if !held.is_empty() && (is_due || is_needed || is_for_leavers || self.is_stopping()) {
            let write_id = self.next.write_id.advance();
            let is_hurried = is_for_leavers || self.is_stopping();
            let bytes = self.pacing.start_slice(is_hurried, self.members.pair_bytes(), now);
            let spared = if is_hurried || is_needed { RangeSet::default() } else { may_wait };
            let slice = Slice { bytes, is_for_leavers, spared };
            self.saves.start(write_id, self.next.sequence, held.clone(), slice.clone());
            self.next.commands.push(Command::Save(write_id, slice));
        } else if let Course::Stopping { halt, deadline } = &self.course
            && !(halt.cause().is_none() && now < *deadline + OVERDUE && self.may_work_end())
        {
            self.halt(halt.clone());
        }
    }

    /// Whether reducers or parcels are under way, and a moment's wait should save all that they have done.
    fn may_work_end(&self) -> bool {
        let are_at_work = matches!(self.activity, Activity::Teams | Activity::Ranges)
            && self.teams.wave_of_all().is_none_or(Wave::has_reducers_work);
        are_at_work && self.levels.silent == 0 || self.assembly.has_parcels_out()
    }

    /// The tasks that the wave under way will soon make durable, in far fewer bytes than a save would.
    fn tasks_left_to_the_wave(&self, now: Duration) -> RangeSet {
        let shape = self.ledger.shape();
        let is_soon = !shape.is_last(Stage::FIRST) && self.pacing.has_just_started_a_wave(now);
        match (&self.activity, self.teams.wave_of_all()) {
            (_, Some(wave)) if is_soon && self.is_catching_up() => wave.unsaved().clone(),
            (Activity::Teams, None) => {
                let groups = self.teams.groups_begun_since(self.pacing.a_while_ago(now));
                self.map.scheduler.held().within(&shape.units_of(Stage::FIRST, &groups))
            }
            _ => RangeSet::default(),
        }
    }

    fn handle_saved(&mut self, saved: Saved, now: Duration) {
        self.pacing.handle_slice_end(saved.most_written(), self.saves.has_more(), now);
        match (saved, &self.course) {
            (Saved::Durable(change), _) => self.commits.push(change),
            (Saved::Nothing, _) => {}
            (Saved::Lost(write_id), _) => self.litter.packs.push(write_id),
            // The next epoch will save again.
            (Saved::Failed(_), Course::ToTheOutput) if self.health.is_renewing() => {}
            (Saved::Failed(_), Course::Stopping { halt, .. }) if halt.cause().is_some() => {
                self.halt(halt.clone());
            }
            (Saved::Failed(_), Course::Stopping { .. })
                if self.health.may_save_again(&self.members) =>
            {
                self.saves.close();
                self.health.renew_to_save(now);
            }
            (Saved::Failed(failure), _) => self.halt(Halt::Failed(failure)),
            (Saved::AuditFailed, _) => self.halt(audit_failed("the tasks of a save")),
        }
    }

    /// Has the launch end once its finished work is saved. The first cause stands, unless it would
    /// let other hosts go on with a job that the user has stopped since.
    fn stop(&mut self, halt: Halt, now: Duration) {
        match &mut self.course {
            Course::ToTheOutput => {
                self.course = Course::Stopping { halt, deadline: now + CANCELLATION }
            }
            Course::Stopping { halt: first @ Halt::Deserted, .. } if halt == Halt::Stopped => {
                *first = halt
            }
            Course::Stopping { .. } => {}
        }
    }

    /// Ends the launch at once, unless its output is being sealed.
    fn halt(&mut self, halt: Halt) {
        if self.activity.is_final() {
            return;
        }
        let halt = match (halt, self.health.bad_tasks()) {
            (Halt::Failed(cause) | Halt::BadReducer(cause), bad) if !bad.is_empty() => {
                let tasks = BadTasks { all: bad.clone(), damaged: self.health.damaged_tasks() };
                Halt::BadTasks { cause, tasks }
            }
            (Halt::BadTasks { cause, tasks }, bad) => {
                let tasks =
                    BadTasks { all: tasks.all.plus(bad), damaged: self.health.damaged_tasks() };
                Halt::BadTasks { cause, tasks }
            }
            (halt, _) => halt,
        };
        self.course = Course::Stopping { halt: halt.clone(), deadline: Duration::ZERO };
        self.abandon_assembly();
        self.activity = Activity::Halted;
        self.commits.request(Effect::Halt(halt));
    }
}

fn audit_failed(what: &str) -> Halt {
    Halt::Failed(format!(
        "the audit of {what} failed, so nothing of it was saved; run the same command again, and report this"
    ))
}
