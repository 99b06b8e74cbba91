//! The state that hosts gossip: one view's notices, and its latest roll call. Copies can be merged
//! in any order with the same result.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{
    Roster, Seat, Waiting,
    bits::Bits,
    config::Timing,
    message::{Gossip, Notice, Statement, Suspicion},
    seats::Seats,
};
use crate::view::{Host, View};

#[derive(Debug)]
pub(super) struct RollCall {
    view_size: usize,
    roster_size: usize,
    /// 0 until the view's first call.
    call: u32,
    /// Who has answered this call: members by their places in the view, applicants by seat.
    members: Bits,
    applicants: Bits,
    /// Whether the nodes need a new view, even one with the same members.
    renew: bool,
    stop: bool,
    /// How often the leader has asked for [haste](super::haste), and when this host last heard of that.
    hurries: (u32, Option<Duration>),
    member_notices: BTreeMap<usize, Arc<Notice>>,
    /// When each of those came.
    noticed: BTreeMap<usize, Duration>,
    /// The applicants' notices, by seat. It is a vector since at start-up every seat has one, and
    /// is empty until the first arrives.
    applications: Vec<Option<Arc<Notice>>>,
    /// Notices that have yet to be sent to peers.
    fresh: Vec<Arc<Notice>>,
    changed: bool,
    pub last: LastNews,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Author {
    /// By its place in the view.
    Member(usize),
    Applicant(Seat),
}

/// When each kind of news last came.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastNews {
    /// A call, or a member's answer or notice.
    pub of_members: Duration,
    /// A call, or an applicant's answer.
    pub of_applicants: Duration,
    /// The same in the call before this one.
    of_earlier_applicants: Duration,
    pub application: Duration,
    /// The view's first application of a host that is ready to join.
    pub first_ready: Option<Duration>,
    /// A member's notice that storage has stopped answering it.
    pub stall: Duration,
    /// The view's first accusation that a host is silent or gone, which is the first sign of a
    /// cut.
    pub first_sign: Duration,
}

impl RollCall {
    pub fn new(view: Option<&View>, roster: &Roster, now: Duration) -> Self {
        let view_size = view.map_or(0, |view| view.hosts.len());
        Self {
            view_size,
            roster_size: roster.size(),
            call: 0,
            members: Bits::new(view_size),
            applicants: Bits::new(roster.size()),
            renew: false,
            stop: false,
            hurries: (0, None),
            member_notices: BTreeMap::new(),
            noticed: BTreeMap::new(),
            applications: Vec::new(),
            fresh: Vec::new(),
            changed: false,
            last: LastNews {
                of_members: now,
                of_applicants: now,
                of_earlier_applicants: now,
                application: now,
                first_ready: None,
                stall: now,
                first_sign: now,
            },
        }
    }

    pub fn merge(
        &mut self,
        gossip: &Gossip,
        is_same_roster: bool,
        seats: &mut Seats,
        now: Duration,
    ) {
        for notice in &gossip.notices {
            let applicant = || Author::Applicant(seats.give(notice.says.host.address));
            let author = notice.member.map_or_else(applicant, Author::Member);
            if self.notice(author).is_none_or(|ours| ours.order() < notice.order()) {
                self.file(author, Arc::clone(notice), now);
            }
        }
        if gossip.call > self.call {
            self.begin(gossip.call, now);
        }
        if gossip.call == self.call {
            if self.members.insert_all(&gossip.members) {
                (self.last.of_members, self.changed) = (now, true);
            }
            if is_same_roster && self.applicants.insert_all(&gossip.applicants) {
                (self.last.of_applicants, self.changed) = (now, true);
            }
        }
        if gossip.renew {
            self.raise_renew();
        }
        if gossip.stop {
            self.raise_stop();
        }
        if gossip.hurries > self.hurries.0 {
            (self.hurries, self.changed) = ((gossip.hurries, Some(now)), true);
        }
    }

    /// Starts the next roll call. Hosts that do so at the same time pick the same number, so their
    /// calls merge.
    pub fn call_again(&mut self, now: Duration) {
        self.begin(self.call.saturating_add(1), now);
    }

    /// Posts this host's notice, unless it already stands.
    pub fn post(&mut self, author: Author, says: Statement, now: Duration) {
        let standing = self.notice(author);
        let (member, call) = match author {
            Author::Member(index) => (Some(index), None),
            Author::Applicant(_) if self.has_able_member() => (None, Some(self.call)),
            Author::Applicant(_) => (None, standing.and_then(|notice| notice.call)),
        };
        if standing.is_none_or(|notice| notice.says != says || notice.call != call) {
            // The standing notice may be that of an earlier host in this seat.
            let version = standing.map_or(0, |notice| notice.version.saturating_add(1));
            self.file(author, Arc::new(Notice { member, version, call, says }), now);
        }
    }

    /// Answers the call, if there is one.
    pub fn answer(&mut self, author: Author, now: Duration) {
        let (bits, index, last) = match author {
            Author::Member(index) => (&mut self.members, index, &mut self.last.of_members),
            Author::Applicant(seat) => {
                (&mut self.applicants, seat.index(), &mut self.last.of_applicants)
            }
        };
        if self.call > 0 && bits.insert(index) {
            (*last, self.changed) = (now, true);
        }
    }

    pub fn raise_renew(&mut self) {
        self.changed |= !std::mem::replace(&mut self.renew, true);
    }

    pub fn raise_stop(&mut self) {
        self.changed |= !std::mem::replace(&mut self.stop, true);
    }

    pub fn hurry(&mut self, now: Duration) {
        (self.hurries, self.changed) = ((self.hurries.0.saturating_add(1), Some(now)), true);
    }

    /// Whether the leader has asked for haste `within` some time.
    pub fn is_hurried(&self, now: Duration, within: Duration) -> bool {
        self.hurries.1.is_some_and(|then| now < then + within)
    }

    pub fn renew(&self) -> bool {
        self.renew
    }

    /// Whether some member has given a reason to end this view.
    pub fn calls_for_a_view(&self) -> bool {
        let complains = |says: &Statement| {
            says.stalled || !says.accused.is_empty() || !says.excludes.is_empty()
        };
        self.renew || self.member_statements().any(|(_, says)| complains(says))
    }

    /// The places of the members that leave the lead to another.
    pub fn stepping_down(&self) -> impl Iterator<Item = usize> {
        self.member_statements().filter(|(_, says)| says.yields_launch).map(|(index, _)| index)
    }

    /// Whether a member that has answered is still starting nodes.
    pub fn awaits_nodes(&self) -> bool {
        self.member_statements().any(|(index, says)| !says.ready && self.members.contains(index))
    }

    pub fn stop(&self) -> bool {
        self.stop
    }

    pub fn call(&self) -> u32 {
        self.call
    }

    /// Whether there is a call recent enough to act on.
    pub fn is_open(&self, now: Duration, timing: &Timing) -> bool {
        self.call > 0 && now < self.last.of_members.max(self.last.of_applicants) + timing.stale
    }

    pub fn members(&self) -> &Bits {
        &self.members
    }

    /// Whether a member has answered that could write the next view's record.
    pub fn has_able_member(&self) -> bool {
        let stalled = self.member_statements().filter(|(_, says)| says.stalled);
        self.members.count() > stalled.filter(|&(index, _)| self.members.contains(index)).count()
    }

    pub fn applicants(&self) -> &Bits {
        &self.applicants
    }

    pub fn statement(&self, author: Author) -> Option<&Statement> {
        self.notice(author).map(|notice| &notice.says)
    }

    /// What members have said, whether they have answered this call or not.
    pub fn member_statements(&self) -> impl Iterator<Item = (usize, &Statement)> {
        self.member_notices.iter().map(|(&index, notice)| (index, &notice.says))
    }

    /// Which member accuses which of what.
    pub fn accusations(&self) -> impl Iterator<Item = (usize, usize, Suspicion)> {
        self.member_statements().flat_map(|(by, says)| {
            says.accused.iter().map(move |&(accused, suspicion)| (by, accused, suspicion))
        })
    }

    /// When a member that has answered was last heard to accuse another that has.
    pub fn last_conflict(&self) -> Option<Duration> {
        let has_answered = |index| self.members.contains(index);
        let conflicts = self.accusations().filter(|it| has_answered(it.0) && has_answered(it.1));
        conflicts.map(|(by, ..)| self.noticed[&by]).max()
    }

    /// The applicants that have answered this call and could do work, in the order of their seats.
    pub fn able_applicants(&self) -> impl Iterator<Item = (Seat, &Statement)> {
        self.able_applicants_since(self.call)
    }

    /// The applicants that the next view can take. A loss starts a new call, and a view follows as soon as
    /// the members have answered that. So a fresh answer to the call before counts too.
    pub fn joiners(&self, now: Duration, timing: &Timing) -> impl Iterator<Item = &Host> {
        let is_fresh = now < self.last.of_earlier_applicants + timing.stale;
        let able = self.able_applicants_since(self.call.saturating_sub(is_fresh.into()));
        able.filter(|(_, says)| says.ready).map(|(_, says)| &says.host)
    }

    fn able_applicants_since(&self, call: u32) -> impl Iterator<Item = (Seat, &Statement)> {
        (self.applications.iter().zip(0..))
            .filter_map(|(notice, seat)| Some((Seat(seat), notice.as_ref()?)))
            .filter(move |(seat, it)| {
                self.applicants.contains(seat.index()) || it.call >= Some(call)
            })
            .map(|(seat, notice)| (seat, &notice.says))
            .filter(|(_, says)| !says.stalled && !says.host.nodes.is_empty() && !says.yields_launch)
    }

    /// The roster's applicants that leave the launch of the job to another.
    pub fn failed_launchers(&self) -> impl Iterator<Item = &Statement> {
        self.applications
            .iter()
            .take(self.roster_size)
            .flatten()
            .map(|notice| &notice.says)
            .filter(|says| says.yields_launch)
    }

    pub fn awaited_members(&self, now: Duration, timing: &Timing) -> Option<Waiting> {
        let missing = self.view_size.saturating_sub(self.members.count());
        (missing > 0 && self.is_open(now, timing)).then_some(Waiting::Members(missing))
    }

    /// The gossip that is new since this was last called.
    pub fn take_news(&mut self) -> Option<Gossip> {
        let notices = std::mem::take(&mut self.fresh);
        std::mem::take(&mut self.changed).then(|| self.gossip(notices))
    }

    /// The whole state, for a peer that is not up to date, or `None` if there is nothing to tell.
    pub fn all(&self) -> Option<Gossip> {
        let notices = self.member_notices.values().chain(self.applications.iter().flatten());
        (self.call > 0 || self.stop).then(|| self.gossip(notices.cloned().collect()))
    }

    fn gossip(&self, notices: Vec<Arc<Notice>>) -> Gossip {
        let (members, applicants) = (self.members.clone(), self.applicants.clone());
        let Self { call, renew, stop, hurries: (hurries, _), .. } = *self;
        Gossip { call, members, applicants, renew, stop, hurries, notices }
    }

    fn begin(&mut self, call: u32, now: Duration) {
        (self.call, self.last.of_earlier_applicants) = (call, self.last.of_applicants);
        self.members.clear();
        self.applicants.clear();
        (self.last.of_members, self.last.of_applicants, self.changed) = (now, now, true);
    }

    fn notice(&self, author: Author) -> Option<&Arc<Notice>> {
        match author {
            Author::Member(index) => self.member_notices.get(&index),
            Author::Applicant(seat) => self.applications.get(seat.index())?.as_ref(),
        }
    }

    fn file(&mut self, author: Author, notice: Arc<Notice>, now: Duration) {
        if notice.says.accused.iter().any(|&(index, _)| index >= self.view_size) {
            return;
        }
        match author {
            Author::Member(index) if index < self.view_size => {
                let is_early =
                    |says: &Statement| says.accused.iter().any(|a| a.1 >= Suspicion::Silent);
                if is_early(&notice.says) && !self.member_statements().any(|(_, s)| is_early(s)) {
                    self.last.first_sign = now;
                }
                let before = self.member_notices.insert(index, Arc::clone(&notice));
                if notice.says.stalled && before.is_none_or(|before| !before.says.stalled) {
                    self.last.stall = now;
                }
                self.noticed.insert(index, now);
                self.last.of_members = now;
            }
            Author::Applicant(seat) => {
                let size = self.applications.len().max(self.roster_size).max(seat.index() + 1);
                self.applications.resize(size, None);
                self.applications[seat.index()] = Some(Arc::clone(&notice));
                self.last.application = now;
                self.last.first_ready = self.last.first_ready.or(notice.says.ready.then_some(now));
            }
            _ => return,
        }
        self.fresh.push(notice);
        self.changed = true;
    }
}

impl Notice {
    /// Orders the notices of one author. The host's id breaks ties, since two hosts that followed
    /// each other in one seat may have used the same version.
    fn order(&self) -> impl Ord + use<> {
        (self.version, self.says.host.id)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::config, *};
    use crate::view::{Epoch, Node};

    #[test]
    fn a_new_call_keeps_an_application_only_if_that_is_fresh() {
        let [member, applicant] = [0, 1].map(|seat| config(Seat(seat)));
        let timing = Timing::new(&member, None);
        let view = View::new(Epoch(1), vec![member.host]);
        let says = Statement {
            host: Host { nodes: vec![Node { serial: 0, port: 1 }], ..applicant.host },
            ready: true,
            stalled: false,
            has_errors: false,
            is_overtaken: false,
            accused: Vec::new(),
            timeouts: 0,
            excludes: Vec::new(),
            yields_launch: false,
            was_paused: false,
            knows_another_version: false,
        };
        for (age, joiners) in [(timing.stale / 2, 1), (timing.stale, 0)] {
            let mut roll = RollCall::new(Some(&view), &member.roster, Duration::ZERO);
            roll.call_again(Duration::ZERO);
            roll.answer(Author::Member(0), Duration::ZERO);
            roll.post(Author::Applicant(applicant.seat), says.clone(), Duration::ZERO);
            roll.call_again(age);
            assert_eq!(roll.joiners(age, &timing).count(), joiners);
        }
    }
}
