//! What a node is working on, and for how long. Failures and delays are reported from here.
//!
//! Work has stalled once its own clock has stood still. A commit, a save, an errand on the output and a map task's
//! spill each go by their [`Pulse`]. A node is in one wave at a time, whose steps and reducers share a clock: it moves with
//! the pairs, and with the bytes of threads that have no pulse. Map tasks are given up only once the whole node is idle.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    mem, ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use logstep_api::Context;
use logstep_collective::view::{NodeId, Rank, ViewId};
use logstep_host::{
    HostLine,
    messages::{NodeConfig, ToHost},
};
use logstep_io::{
    pulse::Pulse,
    sync::Mutex,
    thread,
    time::{Instant, process_time, sleep, thread_time},
};
use logstep_protocol::message::health::{
    Attempt, Cause, Delays, Failure, HealthReport, Milestone, Origin, Running, Work,
};
use logstep_state::errors::origin_of;
use logstep_store::{ranges::RangeSet, run::KeyRange};
use logstep_timing::{
    BATCH_TIME, CANCELLATION, HICCUP, OVERDUE, ROUND, SHORTEST_TICK, SILENCE, STALL,
};

/// Watches over a node's work.
pub struct Monitor {
    node: NodeId,
    host_name: String,
    host: HostLine,
    timeout: Option<Duration>,
    /// Whether a wave has moved a pair since the last report.
    has_moved: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By serial, and so the oldest first.
    running: BTreeMap<u64, Entry>,
    next_serial: u64,
    view_id: ViewId,
    milestone: Milestone,
    has_worked: bool,
    last_report: Option<Instant>,
    last_move: Option<Instant>,
    /// When bytes last went to or from storage, for whatever work.
    last_traffic: Option<Instant>,
    /// When the wave's did.
    last_traffic_of_wave: Option<Instant>,
    /// When a map task last ended. Its bytes are noted only with the next report.
    last_map_end: Option<Instant>,
    /// When a map task's spill last got on.
    last_spill: Option<Instant>,
    /// When a map task was last seen to compute.
    last_computing: Option<Instant>,
    /// When the processor time of the threads beside the event loop was last read, and what it was.
    processor_time: Option<(Instant, Duration)>,
    harmless_silence: Duration,
    /// The longest silences of the last two saves, and of the last two commits.
    save_silences: [Duration; 2],
    commit_silences: [Duration; 2],
    /// How many threads wait for the router to take their pairs, and when one last stopped waiting.
    waiting_senders: usize,
    last_send: Option<Instant>,
    /// For the next report.
    failures: Vec<Failure>,
    /// Failures that the host has passed on, each for a report of the given view, which may not
    /// have begun yet. The flag says that the host has recovered since.
    history: Vec<(ViewId, Vec<Failure>, bool)>,
}

struct Entry {
    attempt: Attempt,
    since: Instant,
    /// The context, if this is a call into the job.
    cx: Option<Context>,
    has_timed_out: bool,
    /// How much of the time since does not count towards the timeout, as while the node was suspended.
    untimed: Duration,
    longest_silence: Duration,
    /// Map tasks and a wave's work have none.
    clock: Option<Clock>,
}

/// When some work last got on, as of the last report.
struct Clock {
    pulse: Pulse,
    beats: u64,
    moved: Instant,
}

/// Work that is under way, until this is dropped.
pub struct Watched {
    monitor: Arc<Monitor>,
    serial: u64,
    pulse: Option<Pulse>,
    is_known_to_host: bool,
    has_mapped: bool,
}

/// What sets a call into the job apart from other work.
pub struct Call<'a> {
    pub cx: &'a Context,
    pub input: Option<String>,
    pub is_trial: bool,
    pub is_watched: bool,
}

impl Monitor {
    pub fn new(config: &NodeConfig, host: HostLine, timeout: Option<Duration>) -> Arc<Self> {
        let (node, host_name) = (config.id, config.host_name.clone());
        let (has_moved, state) = Default::default();
        Arc::new(Self { node, host_name, host, timeout, has_moved, state })
    }

    /// Starts to track some of the engine's own work. A commit, a save and an errand on the output must be done
    /// [`during`](logstep_io::pulse::during) their [pulse](Watched::pulse).
    pub fn watch(self: &Arc<Self>, work: Work) -> Watched {
        self.start(work, None, false)
    }

    /// Starts to track a call into the job. It blocks until the host is sure to hear of it, since
    /// the call may crash the node at once.
    pub fn watch_call(self: &Arc<Self>, work: Work, call: Call) -> Watched {
        let watched = self.start(work, Some(call), true);
        watched.wait_for_host();
        watched
    }

    /// Starts to track a commit, which may crash the node too. This does not block, so follow it with
    /// [`Watched::wait_for_host`].
    pub fn watch_commit(self: &Arc<Self>, milestone: Milestone) -> Watched {
        self.handle_milestone(milestone);
        self.start(Work::Commit, None, true)
    }

    /// Hands pairs to the router. While that waits, it is other nodes that hold the shuffle up.
    pub fn wait_for_router<T>(&self, send: impl Future<Output = T>) -> T {
        self.state.lock().waiting_senders += 1;
        let sent = thread::block_on(send);
        let mut state = self.state.lock();
        state.waiting_senders -= 1;
        state.last_send = Some(Instant::now());
        sent
    }

    /// Notes that a wave has moved a pair.
    #[inline]
    pub fn note_progress(&self) {
        // Mostly a read, so that threads do not fight over the cache line.
        if !self.has_moved.load(Relaxed) {
            self.has_moved.store(true, Relaxed);
        }
    }

    /// Notes that bytes have gone to or from storage, for whatever work.
    pub fn note_traffic(&self) {
        self.state.lock().last_traffic = Some(Instant::now());
    }

    /// Notes that a thread without a pulse has moved some. A map task may have started such a thread, so beside
    /// those they do not show that a reducer is at work.
    pub fn note_traffic_of_wave(&self) {
        let state = &mut *self.state.lock();
        state.last_traffic_of_wave = Some(Instant::now());
        let is_mapping = state.running.values().any(|it| it.attempt.work.is_map())
            || state.last_map_end.is_some_and(|end| end.elapsed() < ROUND);
        if !is_mapping {
            state.end_silence();
        }
    }

    /// Map tasks outlive a view, and so does any work that `goes_on`. Whatever else is stuck is no longer waited for.
    pub fn handle_view(&self, view_id: ViewId, goes_on: impl Fn(&Work) -> bool) {
        let mut state = self.state.lock();
        state.view_id = view_id;
        let abandoned = state.running.extract_if(.., |_, entry| {
            !entry.attempt.work.is_map() && !goes_on(&entry.attempt.work)
        });
        let abandoned: Vec<_> = abandoned.collect();
        abandoned.iter().for_each(|(_, entry)| state.handle_end(entry));
    }

    pub fn handle_milestone(&self, milestone: Milestone) {
        self.state.lock().milestone = milestone;
    }

    pub fn handle_history(&self, view_id: ViewId, failures: Vec<Failure>, has_recovered: bool) {
        self.state.lock().history.push((view_id, failures, has_recovered));
    }

    /// For how long no map task here has computed, or moved a byte. Time in which storage has stalled is left out.
    pub fn idle_time_of_tasks(&self, is_storage_stalled: bool) -> Duration {
        let state = &mut *self.state.lock();
        // A limit that the user has set is the only one for a task.
        let is_excused = is_storage_stalled || self.timeout.is_some() || state.has_been_away();
        if state.are_tasks_computing(Instant::now()) || is_excused {
            state.last_computing = Some(Instant::now());
        }
        let oldest = state.running.values().find(|it| it.attempt.work.is_map());
        oldest.map_or(Duration::ZERO, |entry| state.silence_of(entry))
    }

    /// Reports that the first task of a batch has failed, since its thread hangs and cannot say so.
    pub fn give_up(&self, batch: RangeSet, idle: Duration) {
        let (first, batch) = (batch.first().unwrap_or_default(), Work::Map(batch));
        let state = &mut *self.state.lock();
        let oldest = state.running.extract_if(.., |_, entry| entry.attempt.work == batch).next();
        if let Some((_, entry)) = oldest {
            let message = Failure::stall_message(idle);
            let attempt = Attempt { work: Work::Map(first.into()), ..entry.attempt };
            self.record(state, attempt, Cause::Stall, Origin::Idle, message);
        }
    }

    /// Ends the calls of the last reducer whose time is up, or all if the job `is_stopping`.
    pub fn end_stints(&self, is_stopping: bool) {
        let state = self.state.lock();
        let stints = state.running.values().filter_map(|entry| entry.cx.as_ref()?.stint());
        stints.for_each(|stint| stint.handle_tick(is_stopping));
    }

    /// This node's part of a report.
    pub fn report(&self, me: Rank) -> HealthReport {
        let state = &mut *self.state.lock();
        let mut report =
            HealthReport { failures: mem::take(&mut state.failures), ..Default::default() };
        for (_, failures, has_recovered) in state.history.extract_if(.., |it| it.0 <= state.view_id)
        {
            report.failures.extend(failures);
            if has_recovered {
                report.recovered = u64::from(me.0).into();
            }
        }
        if state.has_been_away() {
            state.last_move = Some(Instant::now());
        }
        state.read_pulses();
        state.last_report = Some(Instant::now());
        let reducers =
            state.running.values().filter(|it| matches!(it.attempt.work, Work::Reduce(_)));
        let computing = reducers.flat_map(|it| &it.cx).filter(|cx| cx.take_progress()).count();
        if self.has_moved.swap(false, Relaxed) || computing > 0 {
            state.end_silence();
        }
        let silences: Vec<_> = state.running.values().map(|it| state.silence_of(it)).collect();
        for (entry, silence) in state.running.values_mut().zip(silences) {
            entry.longest_silence = entry.longest_silence.max(silence);
        }
        HealthReport { delays: self.delays(state, me), ..report }
    }

    /// Enforces `--task-timeout`, for ever.
    pub async fn enforce_timeout(&self) -> std::convert::Infallible {
        let Some(timeout) = self.timeout else { return std::future::pending().await };
        let period = (timeout / 16).clamp(SHORTEST_TICK, ROUND);
        let mut last_look = Instant::now();
        loop {
            sleep(period).await;
            let overslept =
                mem::replace(&mut last_look, Instant::now()).elapsed().saturating_sub(period);
            let state = &mut *self.state.lock();
            let mut failed = Vec::new();
            for entry in state.running.values_mut() {
                let Some(cx) = &entry.cx else { continue };
                // One that is cancelled has only a short while to return.
                if cx.take_restart_of_timeout() && !cx.is_cancelled() {
                    entry.untimed = entry.since.elapsed();
                } else if overslept > HICCUP {
                    entry.untimed += overslept.min(entry.since.elapsed());
                }
                let is_batch = entry.attempt.work.is_map() && entry.attempt.work.task().is_none();
                let limit = timeout + if is_batch { 2 * BATCH_TIME } else { Duration::ZERO };
                let Some(overrun) = entry.since.elapsed().checked_sub(limit + entry.untimed) else {
                    continue;
                };
                if !cx.is_cancelled() {
                    entry.has_timed_out = true;
                    cx.cancel();
                    // A map worker records its own, since it knows which task of the batch it was.
                    failed.extend(
                        (!entry.attempt.work.is_map()).then(|| (entry.attempt.clone(), false)),
                    );
                } else if overrun > CANCELLATION && entry.attempt.work.is_map() {
                    failed.push((entry.attempt.clone(), true));
                    entry.cx = None;
                }
            }
            for (attempt, is_stuck) in failed {
                self.record(
                    state,
                    attempt,
                    Cause::Timeout,
                    Origin::Unknown,
                    self.timeout_message(),
                );
                if is_stuck {
                    self.host.tell(ToHost::Stuck);
                }
            }
        }
    }

    fn start(self: &Arc<Self>, work: Work, call: Option<Call>, is_known_to_host: bool) -> Watched {
        let mut state = self.state.lock();
        let (serial, milestone) = (state.next_serial, state.milestone);
        let (cx, input, is_trial, is_watched) = call.map_or_else(Default::default, |it| {
            (Some(it.cx.clone()), it.input, it.is_trial, it.is_watched)
        });
        let attempt =
            Attempt { input, is_trial, is_watched, ..Attempt::new(serial, work, milestone) };
        if is_known_to_host {
            self.host.tell(ToHost::CallStarted(attempt.clone()));
        }
        state.next_serial += 1;
        let (since, (has_timed_out, untimed, longest_silence)) = (Instant::now(), <_>::default());
        let clock = Clock::of(&attempt.work);
        let pulse = clock.as_ref().map(|it| it.pulse.clone());
        let entry = Entry { attempt, since, cx, has_timed_out, untimed, longest_silence, clock };
        state.running.insert(serial, entry);
        Watched { monitor: self.clone(), serial, pulse, is_known_to_host, has_mapped: false }
    }

    fn delays(&self, state: &State, me: Rank) -> Delays {
        let describe = |entry: &Entry| Running {
            work: entry.attempt.work.clone(),
            node: self.node,
            host_name: self.host_name.clone(),
            age: entry.since.elapsed(),
            silence: state.silence_of(entry),
            usual_silence: state.usual_silence(&entry.attempt.work),
            awaited_file: None,
        };
        let awaited = state.running.values().filter(|it| !it.is_recalled());
        let is_reducing = awaited.clone().any(|it| matches!(it.attempt.work, Work::Reduce(_)));
        // While a reducer runs, report that and not the step around it, which says less.
        let notable = awaited.take_while(|it| it.since.elapsed() >= ROUND);
        let notable = notable.filter(|it| !(is_reducing && it.attempt.work == Work::Store));
        let of_kind =
            |wanted: fn(&Work) -> bool| notable.clone().filter(move |it| wanted(&it.attempt.work));
        let holder =
            of_kind(|work| !matches!(work, Work::Map(_) | Work::Shuffle | Work::Send)).next();
        let sender = of_kind(|work| *work == Work::Send).find(|_| state.waiting_senders == 0);
        let holder = holder.or(sender);
        // Older work that gets on, such as a command of hours, must not hide these.
        let beside = of_kind(|work| matches!(work, Work::Commit | Work::Save | Work::Assemble))
            .filter(|it| holder.is_none_or(|holder| !ptr::eq(holder, *it)))
            .filter(|it| state.silence_of(it) > SILENCE);
        let mut most_silent = Vec::from_iter(holder.into_iter().chain(beside).map(describe));
        most_silent.sort_by_key(|it| Reverse(it.silence));
        Delays {
            longest: notable.clone().next().map(describe),
            ranks: holder.map(|_| u64::from(me.0).into()).unwrap_or_default(),
            most_silent,
            shuffle: of_kind(|work| *work == Work::Shuffle).next().map(describe),
            harmless_silence: state.harmless_silence,
            // The rest is the host's to say.
            ..Delays::default()
        }
    }

    fn record(
        &self,
        state: &mut State,
        attempt: Attempt,
        cause: Cause,
        origin: Origin,
        message: String,
    ) {
        let failure = Failure {
            attempt,
            node: self.node,
            host_name: self.host_name.clone(),
            view_id: state.view_id,
            cause,
            origin,
            message: Failure::abridge(message),
            has_worked: state.has_worked,
            has_recovered: false,
            was_solitary: false,
            age: Duration::ZERO,
        };
        self.host.tell(ToHost::Failed(failure.clone()));
        state.failures.push(failure);
    }

    fn timeout_message(&self) -> String {
        let limit = humantime::format_duration(self.timeout.unwrap_or_default());
        format!("it timed out, after the --task-timeout of {limit}")
    }
}

impl Entry {
    /// Whether it is a reducer whose result is no longer wanted.
    fn is_recalled(&self) -> bool {
        let is_cancelled = self.cx.as_ref().is_some_and(Context::is_cancelled);
        matches!(self.attempt.work, Work::Reduce(_)) && is_cancelled && !self.has_timed_out
    }
}

impl Clock {
    /// That of some `work` that the calling thread starts to watch.
    fn of(work: &Work) -> Option<Self> {
        let pulse = match work {
            Work::Commit | Work::Save | Work::Assemble => Pulse::default(),
            // It is a part of whatever has needed the room.
            Work::Spill => Pulse::current()?,
            _ => return None,
        };
        Some(Self { beats: pulse.beats(), pulse, moved: Instant::now() })
    }

    fn has_beaten(&mut self) -> bool {
        mem::replace(&mut self.beats, self.pulse.beats()) != self.beats
    }
}

impl State {
    /// Whether this node has been paused, or out of touch. That time is no stall.
    fn has_been_away(&self) -> bool {
        self.last_report.is_some_and(|last| last.elapsed() > OVERDUE)
    }

    fn silence_of(&self, entry: &Entry) -> Duration {
        // A step may be waiting for the room that a map task's spill makes.
        let before_reducing = self.last_traffic_of_wave.max(self.last_spill);
        let moved = match (&entry.clock, &entry.attempt.work) {
            (Some(clock), _) => return clock.moved.elapsed(),
            (None, Work::Map(_)) => self.last_traffic.max(self.last_computing),
            (None, Work::Reduce(_)) => None,
            (None, Work::Store) => self.last_traffic_of_wave,
            (None, Work::Send) => before_reducing.max(self.last_send),
            (None, _) => before_reducing,
        };
        let moved = moved.max(self.last_move);
        moved.map_or(entry.since, |moved| moved.max(entry.since)).elapsed()
    }

    fn read_pulses(&mut self) {
        let has_been_away = self.has_been_away();
        for Entry { attempt, clock, .. } in self.running.values_mut() {
            if let Some(clock) = clock
                && (clock.has_beaten() || has_been_away)
            {
                clock.moved = Instant::now();
                if attempt.work == Work::Spill {
                    self.last_spill = Some(clock.moved);
                }
            }
        }
    }

    /// Whether a task has said so, or the threads beside the calling event loop have used a fiftieth
    /// of a processor since the last look.
    fn are_tasks_computing(&mut self, now: Instant) -> bool {
        if self.processor_time.is_some_and(|(looked, _)| now < looked + OVERDUE) {
            return false;
        }
        let used = process_time().saturating_sub(thread_time());
        let before = self.processor_time.replace((now, used));
        let tasks = self.running.values().filter(|it| it.attempt.work.is_map());
        tasks.flat_map(|it| &it.cx).filter(|cx| cx.take_progress()).count() > 0
            || before.is_some_and(|(_, before)| used > before + OVERDUE / 50)
    }

    /// One long silence may have been a stall of the file server, so it takes two.
    fn usual_silence(&self, work: &Work) -> Duration {
        match work {
            Work::Save => self.save_silences[0].min(self.save_silences[1]),
            Work::Commit => self.commit_silences[0].min(self.commit_silences[1]),
            _ => Duration::ZERO,
        }
    }

    fn handle_end(&mut self, entry: &Entry) {
        if entry.attempt.work.is_map() {
            self.last_map_end = Some(Instant::now());
        }
        let silences = match entry.attempt.work {
            Work::Save => &mut self.save_silences,
            Work::Commit => &mut self.commit_silences,
            _ => return,
        };
        *silences = [silences[1], entry.longest_silence];
    }

    fn end_silence(&mut self) {
        let reducers =
            self.running.values().filter(|it| matches!(it.attempt.work, Work::Reduce(_)));
        let longest = reducers.map(|entry| self.silence_of(entry)).max().unwrap_or_default();
        self.harmless_silence = self.harmless_silence.max(longest);
        self.last_move = Some(Instant::now());
    }
}

impl Watched {
    /// What moves its clock, if it has one of its own.
    pub fn pulse(&self) -> Option<Pulse> {
        self.pulse.clone()
    }

    /// Blocks until the host is sure to hear that the work has begun.
    pub fn wait_for_host(&self) {
        self.monitor.host.flush();
    }

    /// Notes that the call has finished a map task.
    pub fn succeed(mut self) {
        self.has_mapped = true;
    }

    /// Whether it has made no progress for half as long as a stall takes.
    pub fn is_stuck(&self) -> bool {
        let state = self.monitor.state.lock();
        let silence = state.running.get(&self.serial).map(|it| state.silence_of(it));
        !state.has_been_away() && silence.is_some_and(|it| it > STALL.first / 2)
    }

    /// Whether it was cancelled for taking too long.
    pub fn has_timed_out(&self) -> bool {
        self.monitor.state.lock().running.get(&self.serial).is_some_and(|it| it.has_timed_out)
    }

    /// Reports that the work has failed, unless it has ended with its view.
    pub fn fail(self, origin: Origin, message: String) {
        self.fail_as(|_| {}, origin, message);
    }

    /// Reports that a step has failed because one of its reducers did.
    pub fn fail_reducer(self, origin: Origin, message: String) {
        self.fail_as(|it| it.work = Work::Reduce(KeyRange::ALL), origin, message);
    }

    /// Reports that the first task of a batch has failed or timed out. See [`Attempt`] for its details.
    pub fn fail_task(
        self,
        task: u64,
        input: Option<String>,
        successors: u64,
        error: &anyhow::Error,
    ) {
        let amend = |it: &mut Attempt| {
            (it.work, it.input, it.successors) = (Work::Map(task.into()), input, successors)
        };
        self.fail_as(amend, origin_of(error), format!("{error:#}"));
    }

    fn fail_as(self, amend: impl FnOnce(&mut Attempt), origin: Origin, message: String) {
        let (monitor, state) = (&self.monitor, &mut *self.monitor.state.lock());
        if let Some(Entry { mut attempt, has_timed_out, cx, .. }) =
            state.running.remove(&self.serial)
        {
            amend(&mut attempt);
            let (cause, origin, message) = match has_timed_out {
                true => (Cause::Timeout, Origin::Unknown, monitor.timeout_message()),
                false if cx.is_some_and(|it| it.is_untried()) => {
                    (Cause::Error, Origin::Untried, message)
                }
                false => (Cause::Error, origin, message),
            };
            monitor.record(state, attempt, cause, origin, message);
        }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let mut state = self.monitor.state.lock();
        let is_of_wave = |it: &&Entry| it.attempt.work.is_step() && it.clock.is_none();
        match state.running.get(&self.serial).filter(is_of_wave) {
            Some(Entry { cx: Some(cx), .. }) if !cx.is_cancelled() => state.end_silence(),
            // No reducer has come back by itself. One may just have been given up for its silence.
            Some(_) => state.last_move = Some(Instant::now()),
            None => {}
        }
        state.running.remove(&self.serial).inspect(|entry| state.handle_end(entry));
        state.has_worked |= self.has_mapped;
        if self.is_known_to_host {
            let Self { serial, has_mapped, .. } = *self;
            self.monitor.host.tell(ToHost::CallEnded { serial, has_mapped });
        }
    }
}

#[cfg(test)]
mod tests {
    use logstep_api::NodeContext;
    use logstep_collective::view::HostId;
    use logstep_io::pulse;
    use logstep_net::Secret;

    use super::*;

    fn monitor() -> Arc<Monitor> {
        let config = NodeConfig {
            id: NodeId { host: HostId(0), serial: 0 },
            address: ([127, 0, 0, 1], 0).into(),
            host_name: String::new(),
            has_company: false,
            secret: Secret::new([0; 32]),
            state_place: None,
            threads: 1,
            memory_bytes: 1 << 20,
        };
        Monitor::new(&config, HostLine::tapped().0, None)
    }

    /// Whether the clock of some `work` moves while the node does something `meanwhile`.
    fn is_moved(work: &Work, meanwhile: impl Fn(&Arc<Monitor>, &Watched)) -> bool {
        let monitor = monitor();
        let watched = monitor.watch(work.clone());
        thread::sleep(SHORTEST_TICK);
        let before = Instant::now();
        meanwhile(&monitor, &watched);
        monitor.report(Rank(0));
        let state = monitor.state.lock();
        let silence = state.silence_of(&state.running[&watched.serial]);
        silence <= before.elapsed()
    }

    #[test]
    fn only_its_own_progress_moves_the_clock_of_some_work() {
        let beside_the_wave = [Work::Commit, Work::Save, Work::Assemble];
        let of_others = |monitor: &Arc<Monitor>, _: &Watched| {
            for other in &beside_the_wave {
                let other = monitor.watch(other.clone());
                pulse::during(other.pulse(), pulse::beat);
            }
            monitor.note_traffic();
        };
        let of_wave = |monitor: &Arc<Monitor>, _: &Watched| {
            monitor.note_progress();
            monitor.note_traffic_of_wave();
        };
        for work in &beside_the_wave {
            assert!(!is_moved(work, of_others) && !is_moved(work, of_wave), "{work}");
            assert!(is_moved(work, |_, own| _ = pulse::during(own.pulse(), pulse::beat)));
        }
        for work in [Work::Plan, Work::Send, Work::Store, Work::Reduce(KeyRange::ALL)] {
            assert!(!is_moved(&work, of_others) && is_moved(&work, of_wave), "{work}");
        }
    }

    #[test]
    fn older_work_hides_no_silent_commit() {
        let monitor = monitor();
        let _both = [Work::Reduce(KeyRange::ALL), Work::Commit].map(|it| monitor.watch(it));
        thread::sleep(SILENCE + ROUND);
        monitor.note_progress();
        let state = monitor.state.lock();
        let delays = monitor.delays(&state, Rank(0));
        assert!(
            delays.most_silent.iter().any(|it| it.work == Work::Commit && it.silence > SILENCE)
        );
    }

    #[test]
    fn the_bytes_of_a_task_that_has_just_ended_are_not_a_reducers() {
        let monitor = monitor();
        let _reducer = monitor.watch(Work::Reduce(KeyRange::ALL));
        thread::sleep(SHORTEST_TICK);
        let before = Instant::now();
        drop(monitor.watch(Work::Map(0.into())));
        monitor.note_traffic_of_wave();
        let was_held_up = before.elapsed() >= ROUND;
        assert!(was_held_up || monitor.report(Rank(0)).delays.harmless_silence.is_zero());
    }

    #[test]
    fn a_task_that_computes_is_not_silent() {
        let (mut state, now) = (State::default(), Instant::now());
        assert!(!state.are_tasks_computing(now));
        let (done, has_computed) = logstep_io::sync::mpsc::channel();
        let compute = move || {
            while thread_time() < OVERDUE / 25 {}
            done.send(()).unwrap();
        };
        thread::spawn("map", compute).unwrap();
        has_computed.recv().unwrap();
        assert!(state.are_tasks_computing(now + OVERDUE));
    }

    #[test]
    fn the_silence_of_a_reducer_that_was_given_up_was_not_harmless() {
        for is_given_up in [true, false] {
            let monitor = monitor();
            let cx = Context::new(NodeContext::new([], ".".into(), 1, 1 << 20));
            let step = monitor.watch(Work::Store);
            let call = Call { cx: &cx, input: None, is_trial: false, is_watched: false };
            let reducer = monitor.watch_call(Work::Reduce(KeyRange::ALL), call);
            thread::sleep(SHORTEST_TICK);
            if is_given_up {
                drop(step);
                cx.cancel();
            }
            drop(reducer);
            assert_eq!(monitor.report(Rank(0)).delays.harmless_silence.is_zero(), is_given_up);
        }
    }
}
