//! A host in the view: it watches its neighbours, says what it sees, and may propose.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use super::{
    Seat, Site, Wish,
    message::{Author, Charge, Statement},
    outsider::Past,
    verdict::{Tally, ring},
};
use crate::view::{Exclusion, HostId, View};

/// A link that falls silent counts for more than one that closes, which may be a mere echo.
const SILENT_STRIKES: u32 = 3;
const CLOSED_STRIKES: u32 = 2;
const FLAKY_STRIKES: u32 = 6;

/// A broken link usually has a cause that another host is about to report.
const FIRST_RENEWAL_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct Member {
    /// Since when the leader, if it is here, has had work that a new epoch would lose.
    busy_since: Option<Duration>,
    index: usize,
    joined: Duration,
    epoch_start: Duration,
    neighbours: Vec<Watched>,
    /// Hosts to which a node's link has timed out. They are asked for a sign of life.
    doubted: BTreeMap<HostId, Watched>,
    /// Strikes against other hosts, from this epoch's broken links and from earlier ones.
    strikes: BTreeMap<HostId, u32>,
    old_strikes: BTreeMap<HostId, u32>,
    /// How many epochs in a row have ended early with no node lost.
    futile_epochs: u32,
    broken_at: Option<Duration>,
    /// Remembers who, if anyone, is the member in a seat that has refused a dial.
    occupants: BTreeMap<Seat, Option<usize>>,
    excludes: Vec<Exclusion>,
    past: Past,
}

#[derive(Clone, Copy, Debug)]
struct Watched {
    index: usize,
    seat: Seat,
    id: HostId,
    since: Duration,
}

impl Member {
    pub fn new(site: &mut Site, view: &View, index: usize, past: Past) -> Self {
        let neighbours = ring(index, view.hosts.len());
        let neighbours: Vec<_> = neighbours.filter_map(|at| Watched::new(site, view, at)).collect();
        for neighbour in &neighbours {
            site.links.beat(neighbour.seat, site.now + site.timing.suspect_after);
        }
        Self {
            busy_since: None,
            index,
            joined: site.now,
            epoch_start: site.now,
            neighbours,
            doubted: BTreeMap::new(),
            strikes: BTreeMap::new(),
            old_strikes: BTreeMap::new(),
            futile_epochs: 0,
            broken_at: None,
            occupants: BTreeMap::new(),
            excludes: Vec::new(),
            past,
        }
    }

    /// The same member in the next epoch.
    pub fn carry_on(&mut self, site: &mut Site, before: &View, view: &View, index: usize) -> Self {
        let mut next = Self::new(site, view, index, take(&mut self.past));
        next.joined = self.joined;
        for (id, doubt) in take(&mut self.doubted) {
            next.doubted.extend(place(view, id).map(|index| (id, Watched { index, ..doubt })));
        }
        let futile = self.broken_at.is_some() && view.hosts == before.hosts;
        if futile && site.now < self.epoch_start + site.timing.brief {
            next.futile_epochs = self.futile_epochs + 1;
            next.old_strikes = self.strikes.keys().map(|&id| (id, self.strikes_of(id))).collect();
        }
        next
    }

    /// What to remember after being left out of the view that follows this one.
    pub fn evict(&mut self, site: &Site, view: &View) -> Past {
        let mut rivals = BTreeSet::new();
        for (by, says) in site.roll.member_statements() {
            for &(accused, _) in &says.accused {
                if by == self.index || accused == self.index {
                    rivals.insert(if by == self.index { accused } else { by });
                }
            }
        }
        rivals.extend(self.doubted.values().map(|doubt| doubt.index));
        let rivals = rivals.into_iter().map(|index| view.hosts[index].id);
        take(&mut self.past).after_eviction(site, self.joined, rivals)
    }

    pub fn handle_broken_link(&mut self, site: &Site, view: &View, id: HostId, timed_out: bool) {
        self.broken_at.get_or_insert(site.now);
        let Some(index) = place(view, id).filter(|&index| index != self.index) else { return };
        let strikes = self.strikes.entry(id).or_default();
        *strikes = if timed_out { SILENT_STRIKES } else { CLOSED_STRIKES.max(*strikes) };
        if let Some(doubt) = Watched::new(site, view, index).filter(|_| timed_out) {
            self.doubted.entry(id).or_insert(doubt);
        }
    }

    pub fn handle_exclusion(&mut self, exclusion: Exclusion) {
        if self.excludes.iter().all(|known| known.address != exclusion.address) {
            self.excludes.push(exclusion);
        }
    }

    pub fn step(
        &mut self,
        site: &mut Site,
        view: &View,
        beat: bool,
        may_propose: bool,
    ) -> Option<Wish> {
        let keep_until = site.now + site.timing.suspect_after;
        for neighbour in self.neighbours.iter().filter(|_| beat) {
            site.links.beat(neighbour.seat, keep_until);
        }
        self.doubted.retain(|_, doubt| doubt.last_heard(site) == doubt.since);
        for doubt in self.doubted.values() {
            site.links.ping(doubt.seat, keep_until);
        }
        self.speak(site, view);
        // One wave may follow another at once, so the start of each has to do for a gap.
        let busy = self.busy_since.is_some_and(|since| site.now > since + 3 * site.timing.idle);
        let verdict = || Tally::new(site, view).verdict(self.index, busy);
        may_propose.then(verdict).flatten().map(Wish::Propose)
    }

    pub fn handle_busy(&mut self, busy: bool, now: Duration) {
        self.busy_since = busy.then(|| self.busy_since.unwrap_or(now));
    }

    /// Whether a ping awaits its answer.
    pub fn is_in_doubt(&self) -> bool {
        !self.doubted.is_empty()
    }

    /// The leader's host looks out for a takeover that it slept through.
    pub fn look_every(&self) -> Option<Duration> {
        (self.index == 0).then_some(Duration::from_secs(3))
    }

    pub fn probe_every(&self, site: &Site) -> Duration {
        if self.index < 3 { site.timing.probe_often } else { site.timing.probe_rarely }
    }

    /// Brings this member's notice up to date, and calls or answers the roll.
    fn speak(&mut self, site: &mut Site, view: &View) {
        let (author, now) = (Author::Member(self.index), site.now);
        let (accused, stalled) = (self.accusations(site, view), site.is_stalled());
        let has_news = !accused.is_empty()
            || !self.excludes.is_empty()
            || stalled
            || site.settling
            || site.entry.nodes != view.hosts[self.index].nodes;
        let delay = FIRST_RENEWAL_DELAY * (1 << self.futile_epochs.min(7));
        let in_doubt = self.doubted.values().any(|doubt| now <= doubt.since + site.timing.quiet);
        let renew = !in_doubt && self.broken_at.is_some_and(|at| now >= at + delay);

        let roll = &mut site.roll;
        let standing = roll.statement(author);
        // The accused may have answered this call just before it died.
        let outdates_call = accused.iter().any(|accusation| {
            roll.members().contains(accusation.0)
                && standing.is_none_or(|says| !says.accused.contains(accusation))
        });
        let has_spoken = standing.is_some();
        if outdates_call || ((has_news || renew) && !roll.is_open(now, &site.timing)) {
            roll.call_again(now);
        }
        if renew {
            roll.raise_renew();
        }
        if has_news || has_spoken {
            let (host, excludes) = (site.entry.clone(), self.excludes.clone());
            let says = Statement { host, ready: !site.settling, stalled, accused, excludes };
            roll.post(author, says, now);
        }
        roll.answer(author, now);
    }

    fn accusations(&mut self, site: &Site, view: &View) -> Vec<(usize, Charge)> {
        // Stronger charges come later, and replace weaker ones.
        let mut charges = BTreeMap::new();
        for &id in self.strikes.keys().filter(|&&id| self.strikes_of(id) >= FLAKY_STRIKES) {
            charges.extend(place(view, id).map(|index| (index, Charge::Flaky)));
        }
        for doubt in self.doubted.values() {
            if site.now > doubt.since + site.timing.quiet {
                charges.insert(doubt.index, Charge::Unreachable);
            }
        }
        for neighbour in &self.neighbours {
            if site.now > neighbour.last_heard(site) + site.timing.suspect_after {
                charges.insert(neighbour.index, Charge::Silent);
            }
            let speaker = site.links.heard(neighbour.seat);
            if speaker.is_some_and(|(id, at)| id != neighbour.id && at > neighbour.since) {
                charges.insert(neighbour.index, Charge::Gone);
            }
        }
        for seat in site.links.refused() {
            let address = site.config.roster.address(seat);
            let find = || view.hosts.iter().position(|host| host.address == address);
            let occupant = self.occupants.entry(seat).or_insert_with(find);
            charges.extend(occupant.map(|index| (index, Charge::Gone)));
        }
        charges.into_iter().collect()
    }

    fn strikes_of(&self, id: HostId) -> u32 {
        [&self.strikes, &self.old_strikes].into_iter().filter_map(|strikes| strikes.get(&id)).sum()
    }
}

impl Watched {
    fn new(site: &Site, view: &View, index: usize) -> Option<Self> {
        let host = &view.hosts[index];
        Some(Self { index, seat: site.config.roster.seat_of(host)?, id: host.id, since: site.now })
    }

    fn last_heard(&self, site: &Site) -> Duration {
        let heard = site.links.heard(self.seat).filter(|&(id, _)| id == self.id);
        heard.map_or(self.since, |(_, at)| at.max(self.since))
    }
}

fn place(view: &View, id: HostId) -> Option<usize> {
    view.hosts.iter().position(|host| host.id == id)
}
