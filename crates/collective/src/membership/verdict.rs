//! From the answers to a roll call to the next view.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_timing::OVERDUE;

use super::{
    HostState,
    message::{Statement, Suspicion},
    roll::Author,
};
use crate::view::{Exclusion, Host, Trial, View};

/// Works out the next view from one member's copy of the roll call.
pub(super) struct ViewPlanner<'a> {
    host_state: &'a HostState,
    view: &'a View,
    /// The members that are to be excluded, or that step down, by their places in the view.
    unfit: BTreeMap<usize, Option<&'a Exclusion>>,
    /// Whether the next view has been called for so long that it waits for no more answers.
    is_overdue: bool,
}

/// What to do about the members that have not answered.
struct Absence {
    /// How long the roll call must bring no news first.
    wait: Duration,
    /// Those that may only be busy, and so stay. The next view goes on watching them.
    doubtful: BTreeSet<usize>,
}

/// The two members that watch the one at `index`, and that it watches.
pub(super) fn ring(index: usize, size: usize) -> impl Iterator<Item = usize> {
    let (next, previous) = ((index + 1) % size, (index + size - 1) % size);
    [next, previous].into_iter().take(size - 1)
}

/// Grants the exclusions that members have asked for, as long as one host stays that can
/// propose a view.
fn unfit_members<'a>(
    host_state: &'a HostState,
    view: &View,
) -> BTreeMap<usize, Option<&'a Exclusion>> {
    let mut unfit = BTreeMap::new();
    let can_propose = |index| {
        host_state.roll.members().contains(index)
            && !is_replaced(host_state, view, index)
            && host_state.roll.statement(Author::Member(index)).is_none_or(|says| !says.stalled)
    };
    let exclusions = host_state.roll.member_statements().flat_map(|(_, says)| &says.excludes);
    let place = |it: &Exclusion| view.hosts.iter().position(|host| host.address == it.address);
    let blameless = host_state.roll.stepping_down().map(|index| (Some(index), None));
    for (index, exclusion) in exclusions.map(|it| (place(it), Some(it))).chain(blameless) {
        // Some other member must be able to propose the next view. One that has died or lost its
        // storage cannot.
        let would_stay =
            |other| Some(other) != index && !unfit.contains_key(&other) && can_propose(other);
        let has_room = (0..view.hosts.len()).any(would_stay);
        if let Some(index) = index.filter(|index| has_room && !unfit.contains_key(index)) {
            unfit.insert(index, exclusion);
        }
    }
    unfit
}

/// Whether another host listens at a member's address, which proves the member dead.
fn is_replaced(host_state: &HostState, view: &View, index: usize) -> bool {
    let seat = host_state.seats.of(&view.hosts[index]);
    seat.is_some_and(|seat| host_state.roll.statement(Author::Applicant(seat)).is_some())
}

impl<'a> ViewPlanner<'a> {
    pub fn new(host_state: &'a HostState, view: &'a View, is_overdue: bool) -> Self {
        Self { host_state, view, unfit: unfit_members(host_state, view), is_overdue }
    }

    /// The next view, if it is time for one and the member at `me` is the one to propose it.
    ///
    /// That is the most senior member that stays. With each `turn` one more may go ahead, and then
    /// leaves out the seniors that have failed to propose.
    pub fn verdict(&self, me: usize, turn: usize) -> Option<View> {
        let HostState { roll, timing, now, probe, woke_at, .. } = self.host_state;
        let mut seniors = (0..me).filter(|&senior| self.is_sure_to_stay(senior));
        if !roll.is_open(*now, timing) || seniors.nth(turn).is_some() {
            return None;
        }
        let size = self.view.hosts.len();
        let mut stay: BTreeSet<usize> = (0..size).filter(|&index| self.is_here(index)).collect();
        let Absence { wait, doubtful } = self.absence(&stay);
        // A view is of no use if its leader is in doubt.
        if doubtful.first().is_some_and(|&first| !self.is_overdue || first < me) {
            return None;
        }

        for (index, says) in roll.member_statements().filter(|&(index, _)| self.is_here(index)) {
            let alone_in_stall = || probe.refutes_complaint(*now, timing.suspect_after, *woke_at);
            if !says.ready || (says.stalled && !alone_in_stall()) {
                return None;
            }
            if says.stalled || says.host.nodes.is_empty() {
                stay.remove(&index);
            }
        }
        let lost_nodes = stay.iter().any(|&index| self.has_lost_nodes(index));
        let before = stay.len();
        while self.evict_worst(&mut stay, |suspicion| suspicion != Suspicion::Flaky) {}
        // One broken link breaks others, so flaky links are weak evidence. Use them only if nothing
        // else explains the failure, and evict one host at a time.
        if stay.len() == size && !lost_nodes {
            self.evict_worst(&mut stay, |suspicion| suspicion == Suspicion::Flaky);
        }
        if stay.len() < before {
            // Wait before evicting a host that has answered. One that has just woken stays accused
            // until its neighbours hear from it, and the first accusations may show only part of a
            // cut, and point at the wrong host. But other losses may never let the roll call fall quiet.
            let news = roll.last_conflict().filter(|_| self.is_overdue);
            let is_quiet = *now >= news.unwrap_or(roll.last.of_members) + timing.quiet;
            if !is_quiet || *now < roll.last.first_sign + timing.inquiry {
                return None;
            }
        }
        let is_my_turn = stay.iter().take(turn + 1).any(|&index| index == me);
        if !is_my_turn || *now < roll.last.of_members + wait {
            return None;
        }
        stay.extend(doubtful.iter().filter(|&&index| !self.entry(index).nodes.is_empty()));
        let urgent = stay.len() < size || lost_nodes || roll.renew();
        let passed_over = stay.extract_if(..me, |_| urgent).collect();

        let hosts = stay.iter().map(|&index| self.entry(index));
        let hosts: Vec<&Host> = hosts.chain(roll.joiners(*now, timing)).collect();
        let grows =
            || me == 0 && doubtful.is_empty() && !hosts.iter().copied().eq(&self.view.hosts);
        // Hosts tend to come back together, and one view can take them all. But a long series of
        // them is not waited out.
        let gathered = hosts.len() == self.host_state.config.roster.size()
            || *now >= roll.last.application + timing.quiet
            || roll.last.first_ready.is_some_and(|first| *now >= first + timing.stale);
        (urgent || (gathered && grows())).then(|| {
            let excluded = self.exclusions(&stay, &passed_over, &hosts);
            View::after(Some(self.view), hosts.into_iter().cloned().collect(), excluded)
        })
    }

    /// The exclusions that stand in a view of these hosts, of which some are members that `stay`.
    /// Those that are `passed_over` have failed to propose it.
    fn exclusions(
        &self,
        stay: &BTreeSet<usize>,
        passed_over: &BTreeSet<usize>,
        hosts: &[&Host],
    ) -> Vec<Exclusion> {
        let HostState { probe, evictions, timing, now, .. } = self.host_state;
        let leaves = |index: &usize| !stay.contains(index) && !self.unfit.contains_key(index);
        let exclusion = |index: usize| {
            let host = &self.view.hosts[index];
            let says = self.statement(index);
            let is_stalled = self.is_here(index) && says.is_some_and(|says| says.stalled);
            let is_passed_over =
                passed_over.contains(&index) && !says.is_some_and(|says| says.is_overtaken);
            // A shorter stall may be a hiccup of the whole server, which this host has missed.
            let is_lasting = is_stalled && timing.suspect_after >= OVERDUE;
            let for_storage = |reason: &str| Exclusion {
                address: host.address,
                mounts: host.mounts,
                reason: format!("its storage {reason}"),
                trial: Trial::Write { within: Some(OVERDUE) },
            };
            let has_errors = probe.has_errors(*now) || says.is_some_and(|says| says.has_errors);
            if has_errors && (is_stalled || is_passed_over) {
                // A server in trouble fails calls at random, but not all of one host's and none of another's.
                let is_relapse = evictions.exclusion(host, self.view, *now).is_some();
                let is_its_own = !probe.has_errors(*now) && (is_lasting || is_relapse);
                return is_its_own
                    .then(|| for_storage("keeps failing, unlike that of other hosts"));
            }
            if is_passed_over || is_lasting {
                return Some(for_storage(
                    "is slow, or does not answer, while that of other hosts does",
                ));
            }
            // Of two hosts that keep losing each other, it cannot be told whose link is bad.
            // A third may be out just now, if two take turns to fall silent.
            let has_third = self.view.hosts.len() + self.view.excluded.len() > 2
                || evictions.takes_turns_with_another(host, self.view, *now);
            let is_its_own = has_third || evictions.keeps_being_paused(host, *now);
            evictions
                .exclusion(host, self.view, *now)
                .filter(|_| is_its_own && !self.is_dead(index))
        };
        let new = (0..self.view.hosts.len()).filter(leaves).filter_map(exclusion);
        let all = self
            .view
            .excluded
            .iter()
            .chain(self.unfit.values().flatten().copied())
            .cloned()
            .chain(new);
        all.filter(|it| hosts.iter().all(|host| host.address != it.address)).collect()
    }

    fn is_dead(&self, index: usize) -> bool {
        is_replaced(self.host_state, self.view, index)
            || self.accusations().any(|(_, whom, why)| (whom, why) == (index, Suspicion::Gone))
    }

    /// A member is in doubt while it has a neighbour that does not accuse it: a host that is merely
    /// busy gets its full time to answer. While one is, so are all that nobody has accused.
    fn absence(&self, here: &BTreeSet<usize>) -> Absence {
        let (size, timing) = (self.view.hosts.len(), &self.host_state.timing);
        let mut suspicions = BTreeMap::new();
        for (_, accused, suspicion) in self.accusations().filter(|(by, ..)| here.contains(by)) {
            let strongest = suspicions.entry(accused).or_insert(suspicion);
            *strongest = suspicion.max(*strongest);
        }
        let (mut doubtful, mut unaccused, mut gone) = (BTreeSet::new(), BTreeSet::new(), 0);
        for absent in (0..size).filter(|index| !here.contains(index)) {
            if is_replaced(self.host_state, self.view, absent) || self.unfit.contains_key(&absent) {
                gone += 1;
                continue;
            }
            let vouches = |by| !self.accuses(by, absent) && !self.accuses(absent, by);
            if ring(absent, size).any(|by| here.contains(&by) && vouches(by)) {
                doubtful.insert(absent);
                continue;
            }
            match suspicions.get(&absent) {
                Some(Suspicion::Gone) => gone += 1,
                Some(Suspicion::Silent | Suspicion::Unreachable) => {}
                Some(Suspicion::Flaky) | None => _ = unaccused.insert(absent),
            }
        }
        if !doubtful.is_empty() {
            doubtful.append(&mut unaccused);
        }
        let outnumbers = |whole| 2 * here.len() + usize::from(here.contains(&0)) > whole;
        let wait = if outnumbers(size) {
            if unaccused.is_empty() { Duration::ZERO } else { timing.quiet }
        } else if here.len() > size - gone - here.len() {
            // This side is a majority only of the hosts that do not seem dead. Wait a little, since
            // a firewall that rejects connections makes each side look dead to the other.
            timing.quiet * 3 / 2
        } else {
            timing.handicap(here.len(), size)
        };
        Absence { wait, doubtful }
    }

    /// Evicts the member that is party to the most accusations. Among equals that is the one with the
    /// most links that have timed out and earlier evictions, and then the later in the view. Returns whether
    /// there was one.
    fn evict_worst(&self, stay: &mut BTreeSet<usize>, counts: impl Fn(Suspicion) -> bool) -> bool {
        let conflicts: BTreeSet<_> = self
            .accusations()
            .filter(|(a, b, suspicion)| counts(*suspicion) && stay.contains(a) && stay.contains(b))
            .map(|(a, b, _)| (a.min(b), a.max(b)))
            .collect();
        let mut degrees = BTreeMap::<usize, usize>::new();
        for index in conflicts.into_iter().flat_map(<[usize; 2]>::from) {
            *degrees.entry(index).or_default() += 1;
        }
        let timeouts = |index| self.statement(index).map_or(0, |says| says.timeouts);
        let HostState { evictions, now, .. } = self.host_state;
        let record = |index| timeouts(index) + evictions.count(&self.view.hosts[index], *now);
        let worst = degrees.into_iter().max_by_key(|&(at, degree)| (degree, record(at), at));
        worst.is_some_and(|(index, _)| stay.remove(&index))
    }

    /// A quick test, which saves all but the first members of the view from working out the next.
    fn is_sure_to_stay(&self, index: usize) -> bool {
        self.is_here(index)
            && self.statement(index).is_none()
            && self.accusations().all(|(_, accused, _)| accused != index)
    }

    fn is_here(&self, index: usize) -> bool {
        self.host_state.roll.members().contains(index)
            && !is_replaced(self.host_state, self.view, index)
            && !self.unfit.contains_key(&index)
    }

    fn has_lost_nodes(&self, index: usize) -> bool {
        let had = &self.view.hosts[index].nodes;
        self.statement(index).is_some_and(|says| had.iter().any(|n| !says.host.nodes.contains(n)))
    }

    fn accuses(&self, by: usize, whom: usize) -> bool {
        let names = |&(accused, suspicion): &(usize, Suspicion)| {
            accused == whom && suspicion != Suspicion::Flaky
        };
        self.statement(by).is_some_and(|says| says.accused.iter().any(names))
    }

    fn accusations(&self) -> impl Iterator<Item = (usize, usize, Suspicion)> {
        self.host_state.roll.accusations()
    }

    fn entry(&self, index: usize) -> &'a Host {
        self.statement(index).map_or(&self.view.hosts[index], |says| &says.host)
    }

    fn statement(&self, index: usize) -> Option<&'a Statement> {
        self.host_state.roll.statement(Author::Member(index))
    }
}
