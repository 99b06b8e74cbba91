//! A host outside the view: it joins the members, or starts a launch once they are surely gone.

use std::{collections::BTreeSet, mem::take, time::Duration};

use logstep_timing::{Backoff, FALTERING, FOR_EVER, LOOK_OFTEN, OVERDUE, ROUND};

use super::{HostState, Intent, Seat, Waiting, message::Statement, roll::Author};
use crate::view::{Exclusion, Host, HostId, Trial, View};

/// How many members are tested for refused connections before all are taken for dead. A wrong guess
/// costs only unsaved work.
const KNOCKS: usize = 16;
const SPONSORS: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct Outsider {
    past: Past,
    /// Whether the latest view is known to have ended.
    halted: bool,
    heartbeat_watch: HeartbeatWatch,
    knock: Knock,
    shared_files: SharedFiles,
    launching: Launching,
    knows_another_version: bool,
    /// A few members to gossip with, in case none of this seat's usual peers is one, and the roll
    /// call that they were drawn for.
    sponsors: (u32, Vec<Seat>),
    /// Those of [`Past::rivals`] that are in the view. It is computed once.
    rivals: Option<Vec<(Seat, HostId)>>,
}

/// How far this host is with the shared files of the latest view, which it needs to join.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SharedFiles {
    /// It has yet to reach a member that could let it in.
    #[default]
    Unasked,
    Loading,
    Loaded,
}

#[derive(Debug, Default)]
enum Launching {
    /// It launches the job if it is the first applicant and no member is left.
    #[default]
    Willing,
    /// It leaves that to the next applicant, whose launch may be told to exclude it.
    Yielded(Option<Exclusion>),
}

/// What a host remembers of its evictions.
#[derive(Debug, Default)]
pub(super) struct Past {
    was_member: bool,
    /// The hosts that it accused or was accused by. It does not rejoin until it can reach them.
    rivals: BTreeSet<HostId>,
    evicted_at: Duration,
    /// Whether it had just woken from a pause then.
    was_paused: bool,
    brief_stays: u32,
}

/// Watches the heartbeat file on storage, to tell whether the members are alive.
#[derive(Debug, Default)]
struct HeartbeatWatch {
    heartbeat: Option<u64>,
    last_look: Duration,
    has_moved: bool,
    /// For how long it was seen to stand still. Time in which storage did not answer is left out.
    still_for: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
enum Knock {
    #[default]
    Due,
    UnderWay,
    AllGone,
    Unproven {
        at: Duration,
    },
}

impl Outsider {
    pub fn newcomer(halted: bool, heartbeat: u64) -> Self {
        Self {
            halted,
            heartbeat_watch: HeartbeatWatch {
                heartbeat: Some(heartbeat),
                ..HeartbeatWatch::default()
            },
            ..Self::default()
        }
    }

    /// An outsider to a view that has only just opened, and so is known to be alive.
    pub fn again(past: Past, now: Duration) -> Self {
        let heartbeat_watch =
            HeartbeatWatch { last_look: now, has_moved: true, ..HeartbeatWatch::default() };
        Self { past, heartbeat_watch, ..Self::default() }
    }

    pub fn take_past(&mut self) -> Past {
        take(&mut self.past)
    }

    /// Leaves the launch to the next applicant.
    pub fn yield_launch(&mut self, exclusion: Option<Exclusion>) {
        self.launching = Launching::Yielded(exclusion);
    }

    /// Lets the next applicant plan too, unless there is none or a second is at it already.
    pub fn handle_slow_planning(&mut self, host_state: &HostState) {
        if self.may_give_way(host_state) && host_state.roll.failed_launchers().next().is_none() {
            let reason =
                "its link is slow, or its storage: another host planned the job far sooner";
            let (address, trial) = (host_state.entry.address, Trial::Send { within: ROUND });
            // Calls that fail are tried again after pauses, which makes any planner slow.
            let is_own = !host_state.probe.has_errors(host_state.now);
            // If no other has its mounts, it may be slow because it alone finds some inputs.
            let alike = host_state
                .roll
                .able_applicants()
                .filter(|(_, says)| says.host.mounts == host_state.entry.mounts);
            let is_at_fault = is_own && alike.count() > 1;
            self.yield_launch(is_at_fault.then(|| Exclusion {
                address,
                mounts: host_state.entry.mounts,
                reason: reason.into(),
                trial,
            }));
        }
    }

    /// Gives way too if a call to the log, which has been `under_way` for so long, seems to hang. The
    /// server may just be slow, so each applicant waits twice as long as the one before.
    pub fn watch_request(&mut self, host_state: &HostState, under_way: Duration) {
        let patience = Backoff { first: host_state.timing.takeover, factor: 2, limit: FOR_EVER };
        if under_way > patience.first
            && self.is_first_applicant(host_state)
            && self.may_give_way(host_state)
            && under_way > patience.after(host_state.roll.failed_launchers().count() as u32)
        {
            self.launching = Launching::Yielded(None);
        }
    }

    fn may_give_way(&self, HostState { roll, .. }: &HostState) -> bool {
        matches!(self.launching, Launching::Willing) && roll.able_applicants().nth(1).is_some()
    }

    /// The error may be this host's alone, so the next gets its turn, until this one can use the log again.
    pub fn handle_unusable_log(&mut self, HostState { roll, config, .. }: &HostState) {
        let mut able = roll.able_applicants().map(|(seat, _)| seat);
        let is_its_turn = !roll.has_able_member()
            && roll.able_applicants().next().is_none_or(|(seat, _)| seat >= config.seat);
        self.launching = match is_its_turn && able.any(|seat| seat != config.seat) {
            true => Launching::Yielded(None),
            false => Launching::Willing,
        };
    }

    pub fn resume_launching(&mut self) {
        self.launching = Launching::Willing;
    }

    /// Takes that the latest view had ended before this host started, so that no member is waited for.
    pub fn handle_earlier_end(&mut self) {
        (self.halted, self.heartbeat_watch.has_moved, self.knock) = (true, false, Knock::Due);
    }

    pub fn handle_other_version(&mut self) {
        self.knows_another_version = true;
    }

    pub fn handle_loaded(&mut self) {
        if self.shared_files == SharedFiles::Loading {
            self.shared_files = SharedFiles::Loaded;
        }
    }

    pub fn handle_knock(&mut self, all_gone: bool, now: Duration) {
        if let Knock::UnderWay = self.knock {
            self.knock = if all_gone { Knock::AllGone } else { Knock::Unproven { at: now } };
        }
    }

    pub fn handle_heartbeat(&mut self, heartbeat: u64, now: Duration) {
        let heartbeat_watch = &mut self.heartbeat_watch;
        match heartbeat_watch.heartbeat.replace(heartbeat) {
            Some(before) if before == heartbeat => {
                heartbeat_watch.still_for += (now - heartbeat_watch.last_look).min(2 * LOOK_OFTEN);
            }
            Some(_) => {
                (heartbeat_watch.still_for, heartbeat_watch.has_moved) = (Duration::ZERO, true)
            }
            None => {}
        }
        heartbeat_watch.last_look = now;
    }

    pub fn step(
        &mut self,
        host_state: &mut HostState,
        view: Option<&View>,
        beat: bool,
        may_propose: bool,
    ) -> Option<Intent> {
        let live_view = view.filter(|_| !self.halted);
        if let Some(view) = live_view {
            self.reach_out(host_state, view, beat);
        }
        self.apply(host_state, live_view);
        if host_state.roll.has_able_member() {
            return (!self.halted && self.shared_files == SharedFiles::Unasked).then(|| {
                self.shared_files = SharedFiles::Loading;
                Intent::Approach
            });
        }
        if !self.is_first_applicant(host_state) {
            return None;
        }
        let (side, whole) = (host_state.roll.applicants().count(), host_state.config.roster.size());
        let handicap =
            if 2 * side > whole { Duration::ZERO } else { host_state.timing.handicap(side, whole) };
        if let Some(view) = live_view.filter(|_| !self.members_are_gone(host_state, handicap)) {
            return self.knock(host_state, view);
        }
        (may_propose && self.has_gathered(host_state, handicap)).then(|| {
            let hosts =
                host_state.roll.able_applicants().map(|(_, says)| says.host.clone()).collect();

            // A planner that this host overtakes is not slow if storage has held up all hosts.
            let is_calm = host_state.probe.has_been_sound(host_state.now, 4 * OVERDUE);
            let excluded = host_state.roll.failed_launchers().flat_map(|says| &says.excludes);
            let excluded = excluded.filter(|it| is_calm || !matches!(it.trial, Trial::Send { .. }));
            Intent::Propose(View::after(view, hosts, excluded.cloned().collect()))
        })
    }

    /// How often to read the log. While no member is within reach, the first applicant reads it
    /// often, and the others hear from that one.
    pub fn look_every(&self, host_state: &HostState) -> Duration {
        let alone = !host_state.roll.has_able_member();
        if alone && self.is_first_applicant(host_state) {
            LOOK_OFTEN
        } else {
            4 * host_state.timing.probe_rarely
        }
    }

    pub fn waiting_for(&self, host_state: &HostState) -> Option<Waiting> {
        let missing =
            host_state.config.roster.size().saturating_sub(host_state.roll.applicants().count());
        match self.knock {
            _ if host_state.is_on_probation => Some(Waiting::Recovery),
            _ if self.shared_files != SharedFiles::Unasked => Some(Waiting::Admission),
            Knock::Unproven { .. } => Some(Waiting::OtherSide),
            _ if self.heartbeat_watch.has_moved => Some(Waiting::OtherSide),
            _ => (missing > 0 && !host_state.settling).then_some(Waiting::Arrivals(missing)),
        }
    }

    fn reach_out(&mut self, host_state: &mut HostState, view: &View, beat: bool) {
        let HostState { config, seats, roll, links, timing, now, .. } = host_state;
        let seat_of = |host: &Host| seats.of(host).filter(|&seat| seat != config.seat);
        let lonely = roll.members().first().is_none() && *now > roll.last.of_members + timing.quiet;
        if lonely && self.sponsors.0 != roll.call() && !view.hosts.is_empty() {
            let draw = |n| config.host.id.0.wrapping_add(u64::from(roll.call()) * SPONSORS + n);
            let sponsor = |n| seat_of(&view.hosts[(draw(n) % view.hosts.len() as u64) as usize]);
            self.sponsors = (roll.call(), (0..SPONSORS).filter_map(sponsor).collect());
        }
        let rivals = self.rivals.get_or_insert_with(|| {
            let rivals = view.hosts.iter().filter(|host| self.past.rivals.contains(&host.id));
            rivals.filter_map(|host| Some((seat_of(host)?, host.id))).collect()
        });
        if beat {
            for &seat in self.sponsors.1.iter().chain(rivals.iter().map(|(seat, _)| seat)) {
                links.ping(seat, *now + timing.suspect_after);
            }
        }
    }

    fn apply(&self, host_state: &mut HostState, view: Option<&View>) {
        let author = Author::Applicant(host_state.config.seat);
        if host_state.settling && !host_state.has_applied() {
            return;
        }
        let is_listed = view.is_some_and(|view| {
            view.excluded.iter().any(|it| it.address == host_state.entry.address)
        });
        let is_fit = !host_state.is_on_probation;
        // An excluded host may fail its trials for days, and each application sets off a
        // roll call of all members. So it does not apply, unless it lacks the shared files or the
        // members seem to have died.
        let is_needed = self.heartbeat_watch.still_for >= FALTERING / 2
            || self.shared_files == SharedFiles::Unasked;
        if is_listed
            && !is_fit
            && !is_needed
            && !host_state.roll.is_open(host_state.now, &host_state.timing)
        {
            return;
        }
        let (yields_launch, exclusion) = match &self.launching {
            Launching::Willing => (false, None),
            Launching::Yielded(exclusion) => (true, exclusion.clone()),
        };
        let says = Statement {
            host: host_state.entry.clone(),
            ready: self.shared_files == SharedFiles::Loaded
                && is_fit
                && !host_state.settling
                && self.may_rejoin(host_state),
            stalled: host_state.is_stalled(),
            has_errors: false,
            is_overtaken: false,
            accused: Vec::new(),
            timeouts: 0,
            excludes: exclusion.into_iter().collect(),
            yields_launch,
            was_paused: self.past.was_paused,
            knows_another_version: self.knows_another_version,
        };
        if !host_state.roll.is_open(host_state.now, &host_state.timing) {
            host_state.roll.call_again(host_state.now);
        }
        host_state.roll.post(author, says, host_state.now);
        host_state.roll.answer(author, host_state.now);
    }

    /// Whether this host may rejoin: its back-off has passed, and it can reach its rivals. A failed
    /// return stalls the whole job, so each one doubles the back-off.
    fn may_rejoin(&self, host_state: &HostState) -> bool {
        let Past { evicted_at, brief_stays, .. } = self.past;
        let back_off = brief_stays.checked_sub(2).map_or(Duration::ZERO, |relapses| {
            let first = host_state.timing.suspect_after;
            Backoff { first, factor: 2, limit: 32 * first }.after(relapses)
        });
        let answers = |&(seat, rival): &(Seat, HostId)| {
            host_state.links.heard(seat).is_some_and(|(id, at)| {
                id == rival
                    && at > evicted_at + host_state.timing.beat
                    && host_state.now < at + host_state.timing.stale
            })
        };
        host_state.now >= evicted_at + back_off && self.rivals.iter().flatten().all(answers)
    }

    fn is_first_applicant(&self, host_state: &HostState) -> bool {
        host_state
            .roll
            .able_applicants()
            .next()
            .is_some_and(|(seat, _)| seat == host_state.config.seat)
    }

    /// Whether the members can be taken for dead. Refused connections may mislead: a firewall may
    /// reject them, or a loopback address may mean another machine. So they do not count while the
    /// heartbeat file keeps changing, or two sides of a partition could keep taking the job from
    /// each other.
    fn members_are_gone(&self, host_state: &HostState, handicap: Duration) -> bool {
        let HeartbeatWatch { has_moved, still_for, .. } = self.heartbeat_watch;
        let proven = matches!(self.knock, Knock::AllGone) && (!has_moved || still_for >= FALTERING);
        proven || still_for >= host_state.timing.takeover + handicap
    }

    fn knock(&mut self, host_state: &HostState, view: &View) -> Option<Intent> {
        match self.knock {
            Knock::Due => {}
            Knock::Unproven { at } if self.heartbeat_watch.still_for >= FALTERING / 2 => {
                (host_state.now >= at + LOOK_OFTEN).then_some(())?;
            }
            _ => return None,
        }
        self.knock = Knock::UnderWay;
        let stride = view.hosts.len().div_ceil(KNOCKS).max(1);
        Some(Intent::Knock(view.hosts.iter().step_by(stride).cloned().collect()))
    }

    fn has_gathered(&self, host_state: &HostState, handicap: Duration) -> bool {
        let HostState { config, roll, timing, now, .. } = host_state;
        let is_away = |seat: &&Seat| !roll.applicants().contains(seat.index());
        let everyone = config.roster.size() - config.absent.iter().filter(is_away).count();
        let decided = || roll.able_applicants().count() + roll.failed_launchers().count();
        if roll.applicants().count() == everyone && decided() == everyone {
            return true;
        }
        // Hosts of another version would launch by themselves once their own wait is over.
        let is_forestalling = 2 * roll.able_applicants().count() > everyone
            && roll.able_applicants().any(|(_, says)| says.knows_another_version);
        let patience = if self.past.was_member || is_forestalling {
            Some(timing.quiet)
        } else {
            config.start_wait
        };
        *now >= roll.last.of_applicants + timing.quiet
            && patience.is_some_and(|wait| *now >= roll.last.application + wait + handicap)
    }
}

impl Past {
    pub fn after_eviction(
        mut self,
        host_state: &HostState,
        joined: Duration,
        rivals: impl Iterator<Item = HostId>,
    ) -> Self {
        if host_state.now >= joined + host_state.timing.brief {
            self = Self::default();
        }
        self.rivals.extend(rivals);
        Self {
            was_member: true,
            evicted_at: host_state.now,
            was_paused: host_state
                .woke_at
                .is_some_and(|at| host_state.now < at + host_state.timing.takeover),
            brief_stays: self.brief_stays + 1,
            ..self
        }
    }
}
