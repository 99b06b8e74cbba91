//! A node's side of the map: its queue, its running batches, and its claims. No I/O.
//!
//! The queue outlives epochs, which is how surviving nodes keep their work through a failure.

mod reserve;
mod stopwatch;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, mem, time::Duration};

use logstep_store::ranges::RangeSet;
use logstep_timing::{BATCH_TIME, CANCELLATION, HANGING, ROUND, SILENCE, STALL, STRAGGLING};

use self::{reserve::Reserve, stopwatch::Stopwatch};
use crate::{
    ages::Ages,
    message::{
        evidence::Timed,
        health::{Mode, Retry, StandingOrders, patience},
        orders::{Assignment, Pace, Supply},
        report::{Claims, Demand, Leavers},
    },
};

/// One node's map tasks.
pub struct TaskQueue {
    threads: u64,
    queue: RangeSet,
    reserve: Reserve,
    /// Failed tasks to try again. They run before those in the queue.
    retries: VecDeque<Retry>,
    /// Tasks that are not to be batched.
    watched: RangeSet,
    running: Vec<Running>,
    next_batch: u64,
    /// Finished, and not yet claimed.
    finished: RangeSet,
    /// Claimed in the last report.
    claimed: RangeSet,
    /// Accepted, and not yet saved.
    held: RangeSet,
    /// How long the finished, claimed and held tasks have waited to be saved.
    ages: Ages,
    /// For the next report.
    news: Claims,
    stopwatch: Stopwatch,
    standing: Standing,
    /// When the latest batch began.
    last_start: Duration,
    pace: Pace,
    last_assignment: Duration,
    tick: Duration,
    attempts: Attempts,
    /// When its host was told to leave the job.
    leaving_since: Option<Duration>,
}

/// How many attempts at a task may run at a time while no node is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Attempts {
    /// A task that is overdue is also started on an idle thread.
    #[default]
    Several,
    /// A second would spoil the files of the first, so it is started only once that has been given up.
    One,
}

/// Tasks for one thread to run in a row.
#[derive(Clone, Debug)]
pub struct Batch {
    /// Identifies the batch within its task queue.
    pub id: u64,
    /// The tasks.
    pub tasks: RangeSet,
    /// How to run them.
    pub mode: Mode,
    /// Whether this is a single task that has failed before, or was running when a node crashed.
    pub is_watched: bool,
}

struct Running {
    batch: Batch,
    since: Duration,
    /// See [`Retry::hangs`].
    hangs: u8,
    /// When it was taken for hung, and since when it had been idle. It is then to be cancelled.
    hung_since: Option<(Duration, Duration)>,
    /// Its tasks that can no longer count. If there are any, it is to be cancelled.
    revoked: RangeSet,
}

/// Which tasks a node may ask for, given what the judge thinks of it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Any.
    Sound,
    /// Its tasks seem slow, so it leaves the last ones to faster nodes.
    Slow,
    /// It is slow, but has waited in vain for the faster nodes, whose threads may all be hung.
    SlowButNeeded,
    /// None, since they keep failing on its host, or hang there.
    Drained,
}

impl Running {
    /// Whether its output may be used.
    fn counts(&self) -> bool {
        self.batch.mode != Mode::Trial
    }

    /// Whether it has been `idle` for too long, where tasks take the `usual` time. Its node `is_outrun`
    /// if that seems slow while others have nothing to do.
    fn seems_hung(
        &self,
        idle: Duration,
        usual: Option<Duration>,
        attempts: Attempts,
        is_outrun: bool,
        now: Duration,
    ) -> bool {
        // A command that is ended may leave its files half written, so the first ones get longer.
        let assumed = (attempts == Attempts::One).then_some(HANGING);
        let limit = patience(HANGING, usual.or(assumed), self.hangs.into());
        if self.batch.mode == Mode::Trial {
            // Its task has succeeded elsewhere, and may have taken all of the time until now.
            return idle > limit.max(self.since).saturating_mul(10);
        }
        // Where no second attempt may overtake it, it may not spin or crawl for ever either.
        let may_spin = attempts == Attempts::Several || usual.is_none();
        let longest = limit.saturating_mul(if is_outrun { 1 } else { 10 });
        idle > limit || !may_spin && now - self.since > longest
    }
}

impl TaskQueue {
    /// A task queue for `threads` workers, in a cluster that replaces a leader once it has been
    /// silent for `suspect_after`.
    pub fn new(threads: usize, suspect_after: Duration) -> Self {
        Self {
            threads: threads as u64,
            queue: RangeSet::default(),
            reserve: Reserve::new(threads as u64, suspect_after),
            retries: VecDeque::new(),
            watched: RangeSet::default(),
            running: Vec::new(),
            next_batch: 0,
            finished: RangeSet::default(),
            claimed: RangeSet::default(),
            held: RangeSet::default(),
            ages: Ages::default(),
            news: Claims::default(),
            stopwatch: Stopwatch::default(),
            standing: Standing::Sound,
            last_start: Duration::ZERO,
            pace: Pace::default(),
            last_assignment: Duration::ZERO,
            tick: Duration::ZERO,
            attempts: Attempts::default(),
            leaving_since: None,
        }
    }

    /// The same, for a job that allows so many attempts.
    #[must_use]
    pub fn with(self, attempts: Attempts) -> Self {
        Self { attempts, ..self }
    }

    /// Tasks that the leader has accepted from this node, and that are not yet saved.
    pub fn held(&self) -> &RangeSet {
        &self.held
    }

    /// Whether it has no task, running or queued.
    pub fn is_idle(&self) -> bool {
        !self.has_queue() && self.running.is_empty()
    }

    /// Whether a thread has finished a task since the last report, and has found no other.
    pub fn has_run_dry(&self) -> bool {
        !self.finished.is_empty() && !self.has_queue() && self.free_threads() > 0
    }

    /// Whether a task waits for a thread.
    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty() || !self.retries.is_empty() || self.may_use_reserve()
    }

    /// Whether a retry is kept from running only by hung batches, which are no longer wanted. A thread
    /// cannot be killed, so the node has to be replaced, once its finished tasks are saved. The retry
    /// may need this very host, to tell a bad task from a sick host, or there may be no other.
    pub fn is_wedged(&self, now: Duration) -> bool {
        let is_hung = |it: &Running| !it.revoked.is_empty() && now - it.since > STALL.first;
        let is_blocked = |retry: &Retry| match retry.mode {
            Mode::Alone => !self.running.is_empty(),
            Mode::Shared | Mode::Trial => self.free_threads() == 0,
        };
        self.retries.front().is_some_and(is_blocked)
            && self.running.iter().all(is_hung)
            && self.has_nothing_to_save()
    }

    /// How the map is going elsewhere.
    pub fn pace(&self) -> Pace {
        self.pace
    }

    /// Whether a running batch should stop.
    pub fn is_revoked(&self, batch: u64) -> bool {
        let revoked = |running: &Running| running.batch.id == batch && !running.revoked.is_empty();
        self.pace.supply == Supply::Closed || self.is_leaving() || self.running.iter().any(revoked)
    }

    /// Cancels the running tasks, and gives back all that are not finished, now and from now on.
    pub fn leave(&mut self, now: Duration) {
        self.leaving_since.get_or_insert(now);
    }

    /// Whether [`Self::leave`] has been called.
    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }

    /// For this node's next report.
    pub fn as_leaver(&self, is_leader: bool) -> Leavers {
        let is_leaving = self.is_leaving();
        Leavers {
            nodes: is_leaving.into(),
            hold_tasks: is_leaving && !self.held.is_empty(),
            include_leader: is_leaving && is_leader,
        }
    }

    /// Whether it is leaving, and has nothing left to save.
    ///
    /// That takes at least a round. A scheduler signals all hosts at about the same time, and they then
    /// stop together, with no new epoch for the first that would have left.
    pub fn is_ready_to_leave(&self, now: Duration) -> bool {
        let patience = if self.running.is_empty() { ROUND } else { CANCELLATION };
        self.leaving_since.is_some_and(|since| now >= since + patience)
            && self.has_nothing_to_save()
    }

    fn has_nothing_to_save(&self) -> bool {
        [&self.finished, &self.claimed, &self.held].iter().all(|tasks| tasks.is_empty())
    }

    /// Starts a new view. Its tree knows nothing of what was dealt or accepted, so the next
    /// report claims every unsaved task again.
    pub fn handle_view(&mut self) {
        self.finished.add(&mem::take(&mut self.claimed).plus(&mem::take(&mut self.held)));
        self.retries.clear();
        self.standing = Standing::Sound;
        self.news = Claims { inherited: self.unfinished(), ..Claims::default() };
    }

    /// Orders are overdue, so the reserve is to be used until the next come.
    pub fn handle_silence(&mut self) {
        self.reserve.handle_silence();
    }

    /// The claims for this node's next report. It asks for more tasks only if it is `hungry`.
    pub fn poll_claims(&mut self, hungry: bool, now: Duration) -> Claims {
        self.claimed = mem::take(&mut self.finished);
        if self.is_leaving() {
            self.news.returned.add(&mem::take(&mut self.queue));
            self.return_retries();
            self.retries.clear();
        }
        self.ages.prune(|tasks| tasks.meets(&self.claimed) || tasks.meets(&self.held));
        let waited = self.ages.longest_wait(&self.claimed, now).unwrap_or_default();
        let may_second = |it: &&Running| {
            self.attempts == Attempts::Several && it.counts() && it.hung_since.is_none()
        };
        let overdue = self.overdue(now).filter(may_second).map(|it| &it.batch.tasks).collect();
        // A retry must not wait behind an overdue task, which may never end. Return it to the
        // leader, which will find it another node.
        let needs_room = self.retries.front().is_some_and(|retry| retry.mode == Mode::Alone);
        if self.overdue(now).next().is_some() && (needs_room || self.free_threads() == 0) {
            self.return_retries();
        }
        let wanted = self.may_ask_for_tasks(now) && hungry && !self.is_leaving();
        let task_time = self.stopwatch.task_time().or(self.pace.task_time).unwrap_or(BATCH_TIME);
        Claims {
            finished: self.claimed.clone(),
            waited,
            overdue,
            outstanding: self.outstanding(),
            stuck: match self.overdue(now).count() as u64 {
                all if all >= self.threads => self.outstanding(),
                some => some,
            },
            demand: if wanted { self.demand() } else { Demand::default() },
            reserve: self.reserve.wanted(task_time),
            ..mem::take(&mut self.news)
        }
    }

    /// Takes for how long a running batch has made no progress.
    pub fn handle_idleness(&mut self, batch: u64, idle: Duration, now: Duration) {
        let Some(running) = self.running.iter_mut().find(|it| it.batch.id == batch) else { return };
        let idle = idle.min(now - running.since);
        let is_outrun = matches!(self.standing, Standing::Slow | Standing::SlowButNeeded)
            && self.pace.supply == Supply::Recall;
        if running.seems_hung(idle, self.pace.task_time, self.attempts, is_outrun, now) {
            running.hung_since.get_or_insert((now, now - idle));
        }
    }

    /// The same for the whole node. That says nothing of tasks that run in processes of their own.
    pub fn handle_idle_node(&mut self, idle: Duration, now: Duration) {
        if self.attempts == Attempts::Several {
            let batches: Vec<_> = self.running.iter().map(|running| running.batch.id).collect();
            batches.into_iter().for_each(|batch| self.handle_idleness(batch, idle, now));
        }
    }

    /// Gives back the tasks of a hung batch that was cancelled in vain, as in a read that never returns.
    /// The caller is to report its failure, with the time that it has been idle, since its thread cannot.
    pub fn poll_stuck(&mut self, now: Duration) -> Option<(RangeSet, Duration)> {
        let is_stuck = |it: &&mut Running| {
            let is_wanted = it.counts() && !it.revoked.covers(&it.batch.tasks);
            is_wanted && it.hung_since.is_some_and(|(since, _)| now > since + CANCELLATION)
        };
        let Running { batch, revoked, hung_since, .. } = self.running.iter_mut().find(is_stuck)?;
        self.news.returned.add(&batch.tasks.minus(revoked));
        revoked.add(&batch.tasks);
        hung_since.map(|(_, idle_since)| (batch.tasks.clone(), now - idle_since))
    }

    /// Whether a batch is to be cancelled, and its task to fail, since it seems to hang.
    pub fn is_hung(&self, batch: u64) -> bool {
        self.running.iter().any(|running| running.batch.id == batch && running.hung_since.is_some())
    }

    /// How long its tasks have taken lately, at most once a round.
    pub fn poll_sample(&mut self, now: Duration) -> Option<Timed> {
        self.stopwatch.has_sample(now).then(|| self.stopwatch.take_sample(self.unfinished(), now))
    }

    /// Takes the answer to the last claims, and gives the tasks whose pairs are to be dropped.
    pub fn handle_assignment(&mut self, assignment: &Assignment, now: Duration) -> RangeSet {
        if assignment.pace.supply == Supply::Unknown {
            self.handle_view();
            return RangeSet::default();
        }
        self.tick = (now - self.last_assignment).min(ROUND);
        (self.pace, self.last_assignment) = (assignment.pace.bounded(), now);
        let accepted = self.claimed.within(&assignment.accepted);
        self.held.add(&accepted);
        // Any other accepted task lost its pairs while its claim was on the way to the leader.
        self.news.lost.add(&assignment.accepted.minus(&accepted));
        self.revoke(&assignment.decided);
        match assignment.pace.supply {
            Supply::Unknown | Supply::Plenty | Supply::Short => {}
            Supply::Recall => {
                // Keep the tasks that free threads are about to take, and return the rest.
                let kept = self.queue.take(self.free_threads());
                self.news.returned.add(&mem::replace(&mut self.queue, kept));
            }
            // Running batches are cancelled, but what they have finished still counts.
            Supply::Closed => (self.queue, self.retries) = Default::default(),
        }
        // Skip tasks that were taken from the reserve since the last report. The leader has not
        // heard of that yet, and may have dealt them.
        self.queue.add(&assignment.now.plus(&assignment.ahead).minus(&self.news.inherited));
        let limit = if self.pace.throttled { self.outstanding() } else { u64::MAX };
        let reserve = assignment.reserve.minus(&self.news.inherited);
        self.reserve.handle_assignment(reserve, limit.min(self.threads));
        mem::take(&mut self.claimed).minus(&accepted)
    }

    /// Forgets tasks that are now saved, and returns those of them that this node held.
    pub fn handle_saved(&mut self, saved: &RangeSet) -> RangeSet {
        let released = self.held.within(saved);
        self.held.remove(saved);
        self.revoke(saved);
        released
    }

    /// Gives up finished tasks whose pairs are gone.
    pub fn handle_lost(&mut self, tasks: &RangeSet) {
        self.news.lost.add(&self.held.within(tasks));
        self.news.returned.add(&self.finished.within(tasks));
        self.held.remove(tasks);
        self.claimed.remove(tasks);
        self.finished.remove(tasks);
    }

    /// Takes the tasks that the node of this `rank` is to try again, and the orders that stand.
    pub fn handle_health(
        &mut self,
        rank: u64,
        retries: impl IntoIterator<Item = Retry>,
        standing: &StandingOrders,
    ) {
        self.retries.extend(retries);
        self.give_back(&standing.recalled);
        self.watched = standing.watched.clone();
        self.standing = match self.standing {
            _ if standing.drained.contains(rank) => Standing::Drained,
            _ if !standing.slow.contains(rank) => Standing::Sound,
            Standing::SlowButNeeded => Standing::SlowButNeeded,
            _ => Standing::Slow,
        };
        if self.standing == Standing::Drained {
            self.reserve.tasks = RangeSet::default();
            self.news.returned.add(&mem::take(&mut self.queue));
        }
    }

    /// Gives back the first task of a running batch, which has failed. The leader decides where it
    /// is tried next.
    pub fn handle_failure(&mut self, batch: u64) {
        let running = self.running.iter_mut().find(|running| running.batch.id == batch);
        if let Some(running) = running.filter(|running| running.counts()) {
            self.news.returned.add(&running.batch.tasks.take(1).minus(&running.revoked));
            // Drop the reserve. Otherwise a broken node that is out of touch would fail every task
            // in it.
            self.reserve.tasks = RangeSet::default();
        }
    }

    /// Work for a free thread.
    pub fn poll_batch(&mut self, now: Duration) -> Option<Batch> {
        // Threads are not kept idle until an overdue task ends. It may be hung, and need one of them
        // for its next attempt.
        let waits_for_room = self.retries.front().is_some_and(|retry| retry.mode == Mode::Alone)
            && self.overdue(now).next().is_none();
        let is_blocked = |running: &Running| waits_for_room || running.batch.mode == Mode::Alone;
        if self.is_leaving() || self.running.iter().any(is_blocked) {
            return None;
        }
        if self.queue.is_empty() && self.retries.is_empty() && self.may_use_reserve() {
            self.queue = self.reserve.tasks.take(self.stopwatch.tasks_in(BATCH_TIME));
            self.news.inherited.add(&self.queue);
        }
        let retry = self.next_retry();
        let (tasks, mode, is_watched) = match retry {
            Some(Retry { task, mode, .. }) => (task.into(), mode, true),
            None if self.watched.contains(self.queue.first()?) => {
                (self.queue.take(1), Mode::Shared, true)
            }
            None => {
                let share = self.queue.len().div_ceil(self.free_threads().max(1));
                let first_watched = self.queue.within(&self.watched).first().unwrap_or(u64::MAX);
                let unwatched = self.queue.within(&(0..first_watched).into()).len();
                let count = self.stopwatch.tasks_in(BATCH_TIME).min(share).min(unwatched);
                (self.queue.take(count), Mode::Shared, false)
            }
        };
        let batch = Batch { id: self.next_batch, tasks, mode, is_watched };
        self.next_batch += 1;
        self.last_start = now;
        self.running.push(Running {
            batch: batch.clone(),
            since: now,
            hangs: retry.map_or(0, |retry| retry.hangs),
            hung_since: None,
            revoked: RangeSet::default(),
        });
        Some(batch)
    }

    /// Ends a batch of which these tasks are done, and gives those whose pairs are to be kept. The
    /// rest are queued again.
    pub fn handle_batch_end(&mut self, batch: u64, done: &RangeSet, now: Duration) -> RangeSet {
        let at = self.running.iter().position(|running| running.batch.id == batch);
        let Some(Running { batch, since, revoked, .. }) = at.map(|at| self.running.swap_remove(at))
        else {
            return RangeSet::default();
        };
        if batch.mode == Mode::Trial {
            // One success clears the host, and makes further trials needless.
            self.retries.retain(|retry| retry.mode != Mode::Trial || done.is_empty());
            return RangeSet::default();
        }
        if !done.is_empty() {
            let (tasks, time) = (done.len(), now - since);
            self.news.timed = (self.news.timed.0 + tasks, self.news.timed.1 + time);
            self.stopwatch.handle_batch(done, time);
        }
        let rest = batch.tasks.minus(done).minus(&revoked);
        match self.pace.supply {
            // A new leader may have been told that they are running, and will go on with the job.
            Supply::Closed => self.news.returned.add(&rest),
            _ => self.queue.add(&rest),
        }
        // Two attempts at a task can meet on one node, and it must keep the pairs of only one.
        let known = self.finished.plus(&self.claimed).plus(&self.held);
        let kept = done.minus(&revoked).minus(&known);
        self.finished.add(&kept);
        self.ages.add(&kept, Duration::ZERO, now);
        kept
    }

    /// Gives back the retries that are not trials.
    fn return_retries(&mut self) {
        self.news.returned.add(&self.tasks_to_retry());
        self.retries.retain(|retry| retry.mode == Mode::Trial);
    }

    /// Gives back those of these tasks that it has yet to finish, and has any that run cancelled.
    fn give_back(&mut self, tasks: &RangeSet) {
        self.news.returned.add(&self.unfinished().plus(&self.tasks_to_retry()).within(tasks));
        self.revoke(tasks);
    }

    fn tasks_to_retry(&self) -> RangeSet {
        let counting = self.retries.iter().filter(|retry| retry.mode != Mode::Trial);
        counting.map(|retry| retry.task..retry.task.saturating_add(1)).collect()
    }

    /// The next retry to run. Trials run one at a time, since each is needed only if the one before
    /// has failed.
    fn next_retry(&mut self) -> Option<Retry> {
        let is_on_trial = self.running.iter().any(|running| !running.counts());
        let may_start = |retry: &Retry| match retry.mode {
            Mode::Shared => true,
            Mode::Alone => self.running.is_empty(),
            Mode::Trial => !is_on_trial,
        };
        let next = self.retries.iter().position(may_start)?;
        self.retries.remove(next)
    }

    fn overdue(&self, now: Duration) -> impl Iterator<Item = &Running> {
        let limit = self.pace.task_time.map_or(HANGING, |usual| match self.standing {
            Standing::Slow | Standing::SlowButNeeded => usual.max(BATCH_TIME),
            Standing::Sound | Standing::Drained => STRAGGLING.max(2 * usual),
        });
        self.running.iter().filter(move |running| now - running.since > limit)
    }

    fn revoke(&mut self, tasks: &RangeSet) {
        self.queue.remove(tasks);
        self.reserve.tasks.remove(tasks);
        self.retries.retain(|retry| retry.mode == Mode::Trial || !tasks.contains(retry.task));
        for running in self.running.iter_mut().filter(|running| running.counts()) {
            running.revoked.add(&running.batch.tasks.within(tasks));
        }
    }

    fn demand(&self) -> Demand {
        let (free, queued) = (self.free_threads(), self.queue.len() + self.retries.len() as u64);
        let ahead = self.threads * self.stopwatch.tasks_in(3 * self.tick.max(self.pace.pause));
        Demand {
            now: free.saturating_sub(queued),
            ahead: ahead.saturating_sub(queued.saturating_sub(free)),
        }
    }

    fn may_ask_for_tasks(&mut self, now: Duration) -> bool {
        let is_plenty = self.pace.supply == Supply::Plenty;
        let deference =
            SILENCE.max(self.stopwatch.task_time().unwrap_or_default().saturating_mul(2));
        self.standing = match self.standing {
            Standing::Slow | Standing::SlowButNeeded if is_plenty => Standing::Slow,
            Standing::Slow if now.saturating_sub(self.last_start) > deference => {
                Standing::SlowButNeeded
            }
            unchanged => unchanged,
        };
        match self.standing {
            Standing::Sound | Standing::SlowButNeeded => true,
            Standing::Slow => is_plenty,
            Standing::Drained => false,
        }
    }

    fn may_use_reserve(&self) -> bool {
        self.reserve.is_open(self.outstanding())
    }

    /// The tasks that are queued, or running and still wanted.
    fn unfinished(&self) -> RangeSet {
        let counting = self.running.iter().filter(|running| running.counts());
        let running = counting.map(|running| running.batch.tasks.minus(&running.revoked));
        running.fold(self.queue.clone(), |all, tasks| all.plus(&tasks))
    }

    fn outstanding(&self) -> u64 {
        self.queue.len().saturating_add(self.running.len() as u64)
    }

    fn free_threads(&self) -> u64 {
        self.threads.saturating_sub(self.running.len() as u64)
    }
}
