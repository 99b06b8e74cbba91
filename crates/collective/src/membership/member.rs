//! A host in the view. It watches its neighbours, reports its suspicions, and may propose the next
//! view.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    time::Duration,
};

use logstep_timing::{FALTERING, OUTAGE, REDIAL};

use super::{
    HostState, Intent, Seat,
    config::overlay,
    message::{Statement, Suspicion},
    outsider::Past,
    roll::Author,
    verdict::{ViewPlanner, ring},
};
use crate::view::{Exclusion, HostId, View};

/// Each broken link between nodes earns the other host strikes. A host that has given out
/// [`FLAKY_STRIKES`] over several views accuses all that it has struck, so the one whose own link is
/// bad ends up in the most conflicts. A timeout counts for more than a close, which may only follow
/// from another failure.
const SILENT_STRIKES: u32 = 3;
const CLOSED_STRIKES: u32 = 2;
const FLAKY_STRIKES: u32 = 6;

#[derive(Debug)]
pub(super) struct Member {
    /// For how long a new view has been called for. Time in which nobody could be expected to open
    /// it is left out.
    called_for: Duration,
    /// The place of the most senior member that has never been accused while it was first in line.
    first_in_line: usize,
    last_step: Duration,
    /// Whether it is still at a proposal that it began as an outsider.
    is_overtaken: bool,
    index: usize,
    joined: Duration,
    view_start: Duration,
    neighbours: Vec<Watched>,
    /// The guests that it gossips with. The roster's own links join no two rosters.
    bridges: Vec<Seat>,
    /// Hosts to which a node's link has timed out. They are pinged until they answer.
    doubted: BTreeMap<HostId, Watched>,
    /// Strikes against other hosts: from this view's broken links, and from those of the views just
    /// before that were futile.
    strikes: BTreeMap<HostId, u32>,
    old_strikes: BTreeMap<HostId, u32>,
    /// How many views in a row have ended early with no node lost.
    futile_views: u32,
    broken_at: Option<Duration>,
    /// A cache of which member, if any, has each seat that refused a dial.
    occupants: BTreeMap<Seat, Option<usize>>,
    wants_renewal: bool,
    tenure: Tenure,
    excludes: Vec<Exclusion>,
    past: Past,
}

#[derive(Clone, Copy, Debug)]
struct Watched {
    index: usize,
    seat: Seat,
    id: HostId,
    since: Duration,
    /// When it had last been heard, as of the last step.
    heard: Option<Duration>,
}

/// Whether a member wants to be in the next view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Tenure {
    Stays,
    StepsDown,
    /// It has stepped down, and has had to propose the next view all the same.
    HasNoSuccessor,
}

impl Member {
    pub fn new(host_state: &mut HostState, view: &View, index: usize, past: Past) -> Self {
        let neighbours = ring(index, view.hosts.len());
        let neighbours: Vec<_> =
            neighbours.filter_map(|at| Watched::new(host_state, view, at)).collect();
        for neighbour in &neighbours {
            host_state.links.beat(neighbour.seat, host_state.now + host_state.timing.suspect_after);
        }
        let seats = &host_state.seats;
        let peers = overlay(index, view.hosts.len()).filter_map(|at| seats.of(&view.hosts[at]));
        Self {
            bridges: peers.filter(|&seat| seats.is_guest(seat)).collect(),
            called_for: Duration::ZERO,
            first_in_line: 0,
            last_step: host_state.now,
            is_overtaken: false,
            index,
            joined: host_state.now,
            view_start: host_state.now,
            neighbours,
            doubted: BTreeMap::new(),
            strikes: BTreeMap::new(),
            old_strikes: BTreeMap::new(),
            futile_views: 0,
            broken_at: None,
            occupants: BTreeMap::new(),
            wants_renewal: false,
            tenure: Tenure::Stays,
            excludes: Vec::new(),
            past,
        }
    }

    /// The same member in the next view.
    pub fn carry_on(
        &mut self,
        host_state: &mut HostState,
        before: &View,
        view: &View,
        index: usize,
    ) -> Self {
        let mut next = Self::new(host_state, view, index, take(&mut self.past));
        next.joined = self.joined;
        // A silence goes on counting, or frequent views would keep it from ever being too long.
        for neighbour in &mut next.neighbours {
            if let Some(&known) = self.neighbours.iter().find(|it| it.id == neighbour.id) {
                *neighbour = Watched { index: neighbour.index, ..known };
            }
        }
        for (id, doubt) in take(&mut self.doubted) {
            next.doubted.extend(place(view, id).map(|index| (id, Watched { index, ..doubt })));
        }
        if view.hosts == before.hosts && host_state.now < self.view_start + host_state.timing.brief
        {
            next.futile_views = self.futile_views + u32::from(self.broken_at.is_some());
            next.old_strikes = self.all_strikes();
        }
        next
    }

    /// What to remember after being left out of the view that follows this one.
    pub fn evict(&mut self, host_state: &HostState, view: &View) -> Past {
        let mut rivals = BTreeSet::new();
        for (by, accused, _) in host_state.roll.accusations() {
            if by == self.index || accused == self.index {
                rivals.insert(if by == self.index { accused } else { by });
            }
        }
        rivals.extend(self.doubted.values().map(|doubt| doubt.index));
        let rivals = rivals.into_iter().map(|index| view.hosts[index].id);
        take(&mut self.past).after_eviction(host_state, self.joined, rivals)
    }

    pub fn handle_broken_link(
        &mut self,
        host_state: &HostState,
        view: &View,
        id: HostId,
        timed_out: bool,
    ) {
        self.broken_at.get_or_insert(host_state.now);
        let Some(index) = place(view, id).filter(|&index| index != self.index) else { return };
        let strikes = self.strikes.entry(id).or_default();
        *strikes = if timed_out { SILENT_STRIKES } else { CLOSED_STRIKES.max(*strikes) };
        if let Some(doubt) = Watched::new(host_state, view, index).filter(|_| timed_out) {
            self.doubted.entry(id).or_insert(doubt);
        }
    }

    /// Takes when this host began the proposal that it is at, if any.
    pub fn handle_proposal(&mut self, began: Option<Duration>) {
        self.is_overtaken = began.is_some_and(|began| began < self.joined);
    }

    pub fn handle_renewal(&mut self) {
        self.wants_renewal = true;
    }

    pub fn tenure(&self) -> Tenure {
        self.tenure
    }

    /// Asks to be left out of the next view.
    pub fn step_down(&mut self) {
        (self.tenure, self.wants_renewal) = (Tenure::StepsDown, true);
    }

    pub fn handle_exclusion(&mut self, exclusion: Exclusion) {
        if self.excludes.iter().all(|known| known.address != exclusion.address) {
            self.excludes.push(exclusion);
        }
    }

    pub fn step(
        &mut self,
        host_state: &mut HostState,
        view: &View,
        beat: bool,
        may_propose: bool,
    ) -> Option<Intent> {
        let keep_until = host_state.now + host_state.timing.suspect_after;
        for neighbour in self.neighbours.iter().filter(|_| beat) {
            host_state.links.beat(neighbour.seat, keep_until);
        }
        for &seat in self.bridges.iter().filter(|_| beat) {
            host_state.links.ping(seat, keep_until);
        }
        for neighbour in &mut self.neighbours {
            let heard = Some(neighbour.last_heard(host_state)).filter(|&at| at > neighbour.since);
            if let Some((earlier, latest)) = replace(&mut neighbour.heard, heard).zip(heard) {
                host_state.haste.handle_return(
                    latest - earlier,
                    &host_state.timing,
                    host_state.now,
                );
            }
        }
        self.doubted.retain(|_, doubt| doubt.last_heard(host_state) == doubt.since);
        for doubt in self.doubted.values() {
            host_state.links.ping(doubt.seat, keep_until);
        }
        self.speak(host_state, view);
        let has_line_moved = self.move_the_line(host_state);
        if host_state.probe.handle_complaint(host_state.roll.last.stall) || has_line_moved {
            // The turn may pass to a member that has had none of that time.
            self.called_for = Duration::ZERO;
        }
        self.count_the_wait(host_state);
        let turn = self.turn(host_state);
        let is_overdue = self.called_for > host_state.timing.inquiry;
        let verdict = || ViewPlanner::new(host_state, view, is_overdue).verdict(self.index, turn);
        let proposal = may_propose.then(verdict).flatten();
        if proposal.is_some() && self.tenure == Tenure::StepsDown {
            self.tenure = Tenure::HasNoSuccessor;
        }
        proposal.map(Intent::Propose)
    }

    /// Whether a ping awaits its answer.
    pub fn is_in_doubt(&self) -> bool {
        !self.doubted.is_empty()
    }

    /// How often to read the log. The leader's host does so regularly, in case others took over
    /// while it was paused. Other members do only if a new view is long overdue: its proposer may
    /// be waiting for a sealed output that has been removed, and otherwise each member would make
    /// that wait in turn.
    pub fn look_every(&self) -> Option<Duration> {
        if self.index == 0 {
            return Some(FALTERING);
        }
        (self.called_for > OUTAGE).then_some(OUTAGE)
    }

    pub fn probe_every(&self, host_state: &HostState) -> Duration {
        if self.may_propose_soon(host_state) {
            host_state.timing.probe_often
        } else {
            host_state.timing.probe_rarely
        }
    }

    fn may_propose_soon(&self, host_state: &HostState) -> bool {
        self.index < 3 + self.turn(host_state)
    }

    /// How many of the most senior members have had their time to open the view that is called
    /// for. Such a member may be alive and yet unable to, as when its writes never return.
    fn turn(&self, host_state: &HostState) -> usize {
        self.called_for.div_duration_f64(host_state.timing.takeover) as usize
    }

    /// Says whether the senior that was first in line has been accused. The line never moves back, so
    /// accusations that come and go cannot put the next turn off for ever.
    fn move_the_line(&mut self, HostState { roll, .. }: &HostState) -> bool {
        let before = self.first_in_line;
        let is_accused = |index| roll.accusations().any(|(_, accused, _)| accused == index);
        self.first_in_line = (before..self.index).find(|&it| !is_accused(it)).unwrap_or(self.index);
        self.first_in_line > before
    }

    /// A pause of storage only stops the count. If it began again, a busy server would keep it from
    /// ever ending.
    fn count_the_wait(&mut self, HostState { roll, probe, now, .. }: &HostState) {
        let elapsed = *now - replace(&mut self.last_step, *now);
        if !roll.calls_for_a_view() {
            self.called_for = Duration::ZERO;
        } else if probe.has_been_sound(*now, Duration::ZERO) && !roll.awaits_nodes() {
            self.called_for += elapsed;
        }
    }

    /// Updates this member's notice, and starts or answers a roll call.
    fn speak(&mut self, host_state: &mut HostState, view: &View) {
        let (author, now) = (Author::Member(self.index), host_state.now);
        let (accused, stalled) = (self.accusations(host_state, view), host_state.is_stalled());
        let has_news = !accused.is_empty()
            || !self.excludes.is_empty()
            || self.tenure != Tenure::Stays
            || stalled
            || host_state.settling
            || host_state.entry.nodes != view.hosts[self.index].nodes;
        // Wait a little after a broken link. Another host is usually about to report the cause.
        let delay = REDIAL.after(self.futile_views);
        let in_doubt =
            self.doubted.values().any(|doubt| now <= doubt.since + host_state.timing.quiet);
        let renew =
            self.wants_renewal || !in_doubt && self.broken_at.is_some_and(|at| now >= at + delay);

        // It may be passed over, and must not be taken for a host whose storage is slow.
        let has_excuse = (self.is_overtaken || host_state.probe.has_errors(now))
            && self.may_propose_soon(host_state)
            && host_state.roll.calls_for_a_view();

        let roll = &mut host_state.roll;
        let timeouts = self.all_strikes().into_values().filter(|&it| it >= SILENT_STRIKES).count();
        let is_accused = || roll.accusations().any(|(_, accused, _)| accused == self.index);
        let must_answer_for_itself = timeouts > 0 && is_accused();
        let standing = roll.statement(author);
        // A new accusation of a host that has answered this call needs a new call, since it may
        // have answered just before it died.
        let outdates_call = accused.iter().any(|accusation| {
            roll.members().contains(accusation.0)
                && standing.is_none_or(|says| !says.accused.contains(accusation))
        });
        let has_spoken = standing.is_some();
        if outdates_call || ((has_news || renew) && !roll.is_open(now, &host_state.timing)) {
            roll.call_again(now);
        }
        if renew {
            roll.raise_renew();
        }
        if has_news || has_spoken || must_answer_for_itself || has_excuse {
            let (host, excludes) = (host_state.entry.clone(), self.excludes.clone());
            let says = Statement {
                host,
                ready: !host_state.settling,
                stalled,
                has_errors: host_state.probe.has_errors(now),
                is_overtaken: self.is_overtaken,
                accused,
                timeouts,
                excludes,
                yields_launch: self.tenure != Tenure::Stays,
                was_paused: false,
                knows_another_version: false,
            };
            roll.post(author, says, now);
        }
        roll.answer(author, now);
    }

    fn accusations(&mut self, host_state: &HostState, view: &View) -> Vec<(usize, Suspicion)> {
        // Stronger suspicions come later, and replace weaker ones.
        let mut suspicions = BTreeMap::new();
        let strikes = self.all_strikes();
        let is_recurring = !self.strikes.is_empty() && !self.old_strikes.is_empty();
        if is_recurring && strikes.values().sum::<u32>() >= FLAKY_STRIKES {
            let struck = strikes.into_keys().filter_map(|id| place(view, id));
            suspicions.extend(struck.map(|index| (index, Suspicion::Flaky)));
        }
        for doubt in self.doubted.values() {
            if host_state.now > doubt.since + host_state.timing.quiet {
                suspicions.insert(doubt.index, Suspicion::Unreachable);
            }
        }
        let HostState { haste, roll, timing, now, .. } = host_state;
        for neighbour in &self.neighbours {
            let is_accused = roll.accusations().any(|(by, whom, why)| {
                by != self.index && (whom, why) == (neighbour.index, Suspicion::Silent)
            });
            let patience = match is_accused {
                true => haste.least_patience(timing, *now),
                // The first packet between two machines can take seconds.
                false if neighbour.heard.is_none() => timing.suspect_after,
                false => haste.patience(roll, timing, *now),
            };
            if *now > neighbour.last_heard(host_state) + patience {
                suspicions.insert(neighbour.index, Suspicion::Silent);
            }
            let speaker = host_state.links.heard(neighbour.seat);
            if speaker.is_some_and(|(id, at)| id != neighbour.id && at > neighbour.since) {
                suspicions.insert(neighbour.index, Suspicion::Gone);
            }
        }
        for seat in host_state.links.refused() {
            let address = host_state.seats.address(seat);
            let find = || view.hosts.iter().position(|host| host.address == address);
            let occupant = self.occupants.entry(seat).or_insert_with(find);
            suspicions.extend(occupant.map(|index| (index, Suspicion::Gone)));
        }
        suspicions.into_iter().collect()
    }

    fn all_strikes(&self) -> BTreeMap<HostId, u32> {
        let mut all = self.old_strikes.clone();
        self.strikes.iter().for_each(|(&id, strikes)| *all.entry(id).or_default() += strikes);
        all
    }
}

impl Watched {
    fn new(host_state: &HostState, view: &View, index: usize) -> Option<Self> {
        let host = &view.hosts[index];
        Some(Self {
            index,
            seat: host_state.seats.of(host)?,
            id: host.id,
            since: host_state.now,
            heard: None,
        })
    }

    fn last_heard(&self, host_state: &HostState) -> Duration {
        let heard = host_state.links.heard(self.seat).filter(|&(id, _)| id == self.id);
        heard.map_or(self.since, |(_, at)| at.max(self.since))
    }
}

fn place(view: &View, id: HostId) -> Option<usize> {
    view.hosts.iter().position(|host| host.id == id)
}
