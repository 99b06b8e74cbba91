//! A host outside the view: it joins the members, or starts a launch once they are surely gone.

use std::{collections::BTreeSet, mem::take, time::Duration};

use super::{
    Seat, Site, Waiting, Wish,
    message::{Author, Statement},
};
use crate::view::{Epoch, Host, HostId, View};

/// How often the host that would take over reads the pulse.
const LOOK_OFTEN: Duration = Duration::from_millis(500);
/// A pulse that stands still for this long has missed a few beats.
const FALTERING: Duration = Duration::from_secs(3);
/// How many members are asked before all are taken for dead. A wrong guess costs unsaved work.
const KNOCKS: usize = 16;
const SPONSORS: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct Outsider {
    past: Past,
    /// Whether the latest epoch is known to have ended.
    halted: bool,
    vigil: Vigil,
    knock: Knock,
    approached: bool,
    loaded: bool,
    /// Members to gossip with, should the roster's overlay lead to none, and the call that they
    /// were drawn for.
    sponsors: (u32, Vec<Seat>),
    /// The rivals that are in the view. Worked out once.
    rivals: Option<Vec<(Seat, HostId)>>,
}

/// What a host remembers of its evictions.
#[derive(Debug, Default)]
pub(super) struct Past {
    was_member: bool,
    /// The hosts that it was in conflict with. It stays away until it can reach them.
    rivals: BTreeSet<HostId>,
    evicted_at: Duration,
    brief_stays: u32,
}

/// Watches the pulse.
#[derive(Debug, Default)]
struct Vigil {
    pulse: Option<u64>,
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
    pub fn newcomer(halted: bool, pulse: u64) -> Self {
        Self { halted, vigil: Vigil { pulse: Some(pulse), ..Vigil::default() }, ..Self::default() }
    }

    /// Outside an epoch that has only just opened.
    pub fn again(past: Past, now: Duration) -> Self {
        let vigil = Vigil { last_look: now, has_moved: true, ..Vigil::default() };
        Self { past, vigil, ..Self::default() }
    }

    pub fn take_past(&mut self) -> Past {
        take(&mut self.past)
    }

    pub fn handle_loaded(&mut self) {
        self.loaded = self.approached;
    }

    pub fn handle_knock(&mut self, all_gone: bool, now: Duration) {
        if let Knock::UnderWay = self.knock {
            self.knock = if all_gone { Knock::AllGone } else { Knock::Unproven { at: now } };
        }
    }

    pub fn handle_pulse(&mut self, pulse: u64, now: Duration) {
        let vigil = &mut self.vigil;
        match vigil.pulse.replace(pulse) {
            Some(before) if before == pulse => {
                vigil.still_for += (now - vigil.last_look).min(2 * LOOK_OFTEN);
            }
            Some(_) => (vigil.still_for, vigil.has_moved) = (Duration::ZERO, true),
            None => {}
        }
        vigil.last_look = now;
    }

    pub fn step(
        &mut self,
        site: &mut Site,
        view: Option<&View>,
        beat: bool,
        may_propose: bool,
    ) -> Option<Wish> {
        let live_view = view.filter(|_| !self.halted);
        if let Some(view) = live_view {
            self.reach_out(site, view, beat);
        }
        self.apply(site, live_view);
        if site.roll.has_able_member() {
            return (!self.halted && !std::mem::replace(&mut self.approached, true))
                .then_some(Wish::Approach);
        }
        if !self.is_first_applicant(site) {
            return None;
        }
        let (side, whole) = (site.roll.applicants().count(), site.config.roster.size());
        let handicap =
            if 2 * side > whole { Duration::ZERO } else { site.timing.handicap(side, whole) };
        if let Some(view) = live_view.filter(|_| !self.members_are_gone(site, handicap)) {
            return self.knock(site, view);
        }
        (may_propose && self.has_gathered(site, handicap)).then(|| {
            let hosts = site.roll.able_applicants().map(|(_, says)| says.host.clone()).collect();
            Wish::Propose(View::new(view.map_or(Epoch(0), |view| view.epoch).next(), hosts))
        })
    }

    /// One host of a side keeps a close watch, and the rest hear from it.
    pub fn look_every(&self, site: &Site) -> Duration {
        let alone = !site.roll.has_able_member();
        if alone && self.is_first_applicant(site) {
            LOOK_OFTEN
        } else {
            4 * site.timing.probe_rarely
        }
    }

    pub fn waiting_for(&self, site: &Site) -> Option<Waiting> {
        let missing = site.config.roster.size().saturating_sub(site.roll.applicants().count());
        match self.knock {
            _ if self.approached => Some(Waiting::Admission),
            Knock::Unproven { .. } => Some(Waiting::OtherSide),
            _ if self.vigil.has_moved => Some(Waiting::OtherSide),
            _ => (missing > 0 && !site.settling).then_some(Waiting::Arrivals(missing)),
        }
    }

    fn reach_out(&mut self, site: &mut Site, view: &View, beat: bool) {
        let Site { config, roll, links, timing, now, .. } = site;
        let seat_of = |host: &Host| config.roster.seat_of(host).filter(|&seat| seat != config.seat);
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

    fn apply(&self, site: &mut Site, view: Option<&View>) {
        let author = Author::Applicant(site.config.seat);
        if site.settling && !site.has_applied() {
            return;
        }
        let is_excluded = view
            .is_some_and(|view| view.excluded.iter().any(|it| it.address == site.entry.address));
        let says = Statement {
            host: site.entry.clone(),
            ready: self.loaded && !is_excluded && !site.settling && self.has_made_peace(site),
            stalled: site.is_stalled(),
            accused: Vec::new(),
            excludes: Vec::new(),
        };
        if !site.roll.is_open(site.now, &site.timing) {
            site.roll.call_again(site.now);
        }
        site.roll.post(author, says, site.now);
        site.roll.answer(author, site.now);
    }

    /// A failed return stalls the whole job, so each one doubles the wait before the next.
    fn has_made_peace(&self, site: &Site) -> bool {
        let Past { evicted_at, brief_stays, .. } = self.past;
        let back_off = site.timing.suspect_after * ((1 << brief_stays.min(7)) / 4);
        let answers = |&(seat, rival): &(Seat, HostId)| {
            site.links.heard(seat).is_some_and(|(id, at)| {
                id == rival
                    && at > evicted_at + site.timing.beat
                    && site.now < at + site.timing.stale
            })
        };
        site.now >= evicted_at + back_off && self.rivals.iter().flatten().all(answers)
    }

    fn is_first_applicant(&self, site: &Site) -> bool {
        site.roll.able_applicants().next().is_some_and(|(seat, _)| seat == site.config.seat)
    }

    /// Refused connections can deceive: a firewall may reject, and a loopback address may be that
    /// of another machine. So they never count against a beating pulse, and sides cannot take turns.
    fn members_are_gone(&self, site: &Site, handicap: Duration) -> bool {
        let Vigil { has_moved, still_for, .. } = self.vigil;
        let proven = matches!(self.knock, Knock::AllGone) && (!has_moved || still_for >= FALTERING);
        proven || still_for >= site.timing.takeover + handicap
    }

    fn knock(&mut self, site: &Site, view: &View) -> Option<Wish> {
        match self.knock {
            Knock::Due => {}
            Knock::Unproven { at } if self.vigil.still_for >= FALTERING / 2 => {
                (site.now >= at + LOOK_OFTEN).then_some(())?;
            }
            _ => return None,
        }
        self.knock = Knock::UnderWay;
        let stride = view.hosts.len().div_ceil(KNOCKS).max(1);
        Some(Wish::Knock(view.hosts.iter().step_by(stride).cloned().collect()))
    }

    fn has_gathered(&self, site: &Site, handicap: Duration) -> bool {
        let Site { config, roll, timing, now, .. } = site;
        let everyone = config.roster.size();
        if roll.applicants().count() == everyone && roll.able_applicants().count() == everyone {
            return true;
        }
        let patience = if self.past.was_member { Some(timing.quiet) } else { config.start_wait };
        *now >= roll.last.of_applicants + timing.quiet
            && patience.is_some_and(|wait| *now >= roll.last.application + wait + handicap)
    }
}

impl Past {
    pub fn after_eviction(
        mut self,
        site: &Site,
        joined: Duration,
        rivals: impl Iterator<Item = HostId>,
    ) -> Self {
        if site.now >= joined + site.timing.brief {
            self = Self::default();
        }
        self.rivals.extend(rivals);
        Self { was_member: true, evicted_at: site.now, brief_stays: self.brief_stays + 1, ..self }
    }
}
