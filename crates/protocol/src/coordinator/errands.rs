//! Dealing [errands](Errand): one at a time to each node that is free, as fast as storage allows.
//!
//! Each report lists the attempts that are at work. One that is missing from it has met a lost or a silent node, or
//! lost orders, and its errand is dealt again. The first answer counts, and any other attempt is recalled. So an
//! errand must do no harm if it runs twice at once, or long after it was done.
//!
//! An attempt that is stuck, or takes far longer than its like, *lags*. It goes on, and races a second on another host.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use logstep_collective::view::{HostId, NodeId, Rank};
use logstep_store::ranges::RangeSet;
use logstep_timing::{FALTERING, SILENCE};

use super::throttle::Throttle;
use crate::{
    members::Members,
    message::{
        answer::Answer,
        errand::{Dealt, Errand, ErrandOrders, ErrandReport},
        orders::{AssemblyOp, Twins},
        report::Demand,
    },
    saved::intake::Reading,
};

/// An errand has about so many bytes for each thread: enough to outlast a tick, and little to lose.
const BYTES_A_THREAD: u64 = 64 << 20;

/// The round trips for one file count for so many bytes.
const BYTES_A_FILE: u64 = 256 << 10;

/// About what a thread has asked of storage at any moment. It decides how many start before storage has been probed.
const BYTES_IN_FLIGHT: u64 = 2 << 20;

/// An attempt lags once it has taken so many times as long as those that have ended.
const LAGGING: f64 = 3.0;

/// If over one in so many lag, it is storage that is slow, and more attempts would only add to that.
const FEW_LAGGARDS: usize = 4;

/// Each has its own tickets and its own share of storage, so that long errands of one do not hold up another's.
#[derive(Clone, Copy)]
pub enum Purpose {
    Assembly,
    ReadingBack,
    Ranges,
}

/// The unfinished errands of one purpose.
pub struct Errands {
    /// How long an attempt is waited for while its node is silent.
    pub patience: Duration,
    /// By their places in the queue.
    open: BTreeMap<u64, Open>,
    next_place: u64,
    /// By their tickets.
    attempts: BTreeMap<u64, Attempt>,
    /// All that it may use. It has used those before the next.
    tickets: Range<u64>,
    next_ticket: u64,
    /// For the next orders.
    recalled: RangeSet,
    throttle: Throttle,
    /// The attempts that have counted since there was last no errand.
    ended: Ended,
    /// The hosts whose attempts have lost to another's. They get errands last.
    overtaken: BTreeSet<HostId>,
}

/// Sums over some attempts.
#[derive(Default)]
struct Ended {
    count: usize,
    time: Duration,
    bytes: u64,
}

struct Open {
    errand: Errand,
    /// The node that would do it best.
    favourite: Option<NodeId>,
    /// Whether that has its input in memory. Storage then need not be spared, and no other node gets it at first.
    is_held: bool,
    /// Whether it has been dealt before.
    is_tried: bool,
    race: Race,
}

/// Whether an errand has a second attempt beside one that lags.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Race {
    None,
    /// It is to get one, on any host but this.
    Due(HostId),
    Begun,
}

struct Attempt {
    /// That of its errand, which may be done by now.
    place: u64,
    node: NodeId,
    /// Of the orders that dealt it.
    sequence: u64,
    began: Duration,
    /// See [`ErrandReport::stuck`].
    is_stuck: bool,
    /// Since when no report has listed it, while its node is silent.
    missing_since: Option<Duration>,
    /// Whether it is no longer waited for.
    is_lost: bool,
}

/// What the last report has said of the nodes.
#[derive(Default)]
pub struct Presence {
    /// See [`Report::seen`](crate::message::report::Report::seen).
    pub seen: u64,
    pub silent: RangeSet,
    /// The ranks that lack the shared files.
    pub loading: RangeSet,
}

impl Errands {
    /// Only a file server that `is_probed` is spared.
    pub fn new(purpose: Purpose, is_probed: bool) -> Self {
        let first = (purpose as u64) << 40;
        Self {
            patience: FALTERING,
            open: BTreeMap::new(),
            next_place: 0,
            attempts: BTreeMap::new(),
            tickets: first..first + (1 << 40),
            next_ticket: first,
            recalled: RangeSet::default(),
            throttle: Throttle::new(if is_probed { BYTES_IN_FLIGHT } else { 0 }, None),
            ended: Ended::default(),
            overtaken: BTreeSet::new(),
        }
    }

    pub fn add(&mut self, errand: Errand, favourite: Option<NodeId>) {
        self.insert(Open { errand, favourite, is_held: false, is_tried: false, race: Race::None });
    }

    /// The same for an errand whose input this node holds.
    pub fn add_for(&mut self, errand: Errand, holder: Option<NodeId>) {
        self.insert(Open {
            errand,
            favourite: holder,
            is_held: true,
            is_tried: false,
            race: Race::None,
        });
    }

    fn insert(&mut self, open: Open) {
        if self.open.is_empty() {
            self.ended = Ended::default();
        }
        self.open.insert(self.next_place, open);
        self.next_place += 1;
    }

    /// Each attempt that may soon answer, by its errand and its node.
    pub fn at_work(&self) -> impl Iterator<Item = (&Errand, NodeId)> {
        let attempts = self.attempts.values().filter(|it| !it.is_lost);
        attempts.filter_map(|it| Some((&self.open.get(&it.place)?.errand, it.node)))
    }

    /// Whether the errand of the attempt with this ticket is still open, and is in no race.
    pub fn counts(&self, ticket: u64) -> bool {
        let open = self.attempts.get(&ticket).and_then(|it| self.open.get(&it.place));
        open.is_some_and(|it| it.race == Race::None)
    }

    /// Has a second attempt dealt for each that lags, once all errands have been. `second` gives the errand for that, if
    /// it may have one.
    pub fn race_laggards(
        &mut self,
        second: impl Fn(&Errand) -> Option<Errand>,
        members: &Members,
        now: Duration,
    ) {
        if members.hosts().len() < 2 || self.open.values().any(|it| !it.is_tried) {
            return;
        }
        let lags = |it: &&Attempt| {
            let is_slow = |open: &Open| self.ended.is_far_less_than(now - it.began, &open.errand);
            !it.is_lost && self.open.get(&it.place).is_some_and(|open| it.is_stuck || is_slow(open))
        };
        let laggards = Vec::from_iter(self.attempts.values().filter(lags));
        let hosts = BTreeSet::from_iter(laggards.iter().map(|it| it.node.host));
        if hosts.len() > 1 && laggards.len() * FEW_LAGGARDS > self.ended.count + self.open.len() {
            return;
        }
        for Attempt { place, node, .. } in laggards {
            if let Some(open) = self.open.get_mut(place).filter(|it| it.race == Race::None)
                && let Some(errand) = second(&open.errand)
            {
                (open.errand, open.race) = (errand, Race::Due(node.host));
                (open.favourite, open.is_held) = (None, false);
            }
        }
    }

    /// Whether a `node` is stuck in an errand that another is getting on with. That is no reason to end the epoch.
    pub fn is_relieved(&self, node: NodeId) -> bool {
        let at_work = || self.attempts.values().filter(|it| !it.is_lost);
        let mut stuck = at_work().filter(|it| it.node == node && it.is_stuck);
        stuck.any(|stuck| at_work().any(|it| it.place == stuck.place && !it.is_stuck))
    }

    /// Gives up each errand that has been tried and has no attempt worth waiting for, and gives those.
    pub fn take_lost(&mut self) -> Vec<Errand> {
        let awaited = self.awaited();
        let lost = self.open.extract_if(.., |place, it| it.is_tried && !awaited.contains(place));
        lost.map(|(_, it)| it.errand).collect()
    }

    /// Whether every errand has been answered, or given up.
    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether no node that answers is still at work, not even on an attempt that has been recalled.
    pub fn is_at_rest(&self) -> bool {
        self.attempts.values().all(|it| it.is_lost || it.missing_since.is_some())
    }

    /// Gives up all errands.
    pub fn recall(&mut self) {
        self.open.clear();
        self.recalled.add(&self.attempts.keys().map(|&it| it..it + 1).collect());
    }

    /// Gives up all errands if each has been tried, and no attempt is worth waiting for. Says whether there were any.
    pub fn recall_if_all_are_lost(&mut self) -> bool {
        let are_lost = !self.is_done()
            && self.open.values().all(|it| it.is_tried)
            && self.awaited().is_empty();
        if are_lost {
            self.recall();
        }
        are_lost
    }

    /// See [`Throttle::handle_delay`].
    pub fn handle_storage_delay(&mut self, delay: Duration, now: Duration) {
        if !self.is_done() {
            self.throttle.handle_delay(delay, false, now);
        }
    }

    /// Gives the errands that are done, each with the answer that counts and its node.
    pub fn handle_report(
        &mut self,
        report: &mut ErrandReport,
        (members, presence): (&Members, &Presence),
        now: Duration,
    ) -> Vec<(Errand, Answer, NodeId)> {
        let mut done = Vec::new();
        for (ticket, answer) in report.answers.extract_if(.., |it| self.tickets.contains(&it.0)) {
            if let Some(Attempt { place, node, began, .. }) = self.attempts.remove(&ticket)
                && let Some(Open { errand, race, .. }) = self.open.remove(&place)
            {
                self.ended.add(now - began, &errand);
                if race == Race::Begun {
                    let earlier = self.attempts.range(..ticket).filter(|(_, it)| it.place == place);
                    self.overtaken.extend(earlier.map(|(_, it)| it.node.host));
                }
                done.push((errand, answer, node));
            }
        }
        let mut unwanted = report.at_work.within(&self.tickets.clone().into());
        let mut wanted = Vec::new();
        self.attempts.retain(|&ticket, attempt| {
            let is_at_work = report.at_work.contains(ticket);
            attempt.is_stuck = report.stuck.contains(ticket);
            let rank = members.rank_of(attempt.node);
            attempt.update(is_at_work, rank, (presence, self.patience), now);
            let is_wanted = self.open.contains_key(&attempt.place);
            wanted.extend(is_wanted.then_some(ticket..ticket + 1));
            is_wanted || !attempt.is_lost
        });
        unwanted.remove(&wanted.into_iter().collect());
        self.recalled.add(&unwanted);
        done
    }

    /// Adds to the `orders` of this `sequence` number. An errand is dealt again only if it `may_repeat`.
    pub fn poll(
        &mut self,
        (orders, sequence): (&mut ErrandOrders, u64),
        (members, presence): (&Members, &Presence),
        may_repeat: bool,
        now: Duration,
    ) {
        self.poll_recalls(orders);
        let held = self.open.iter().filter(|(_, it)| it.is_held && !it.is_tried);
        let held =
            held.map(|(&place, it)| (place, it.favourite.and_then(|node| members.rank_of(node))));
        for (place, rank) in Vec::from_iter(held) {
            self.deal((place, rank), (orders, sequence), members, now);
        }
        let awaited = self.awaited();
        let reading = awaited.iter().filter(|place| !self.open[place].is_held).count() as u64;
        let is_due = |(place, it): &(&u64, &Open)| match awaited.contains(place) {
            true => matches!(it.race, Race::Due(_)),
            false => may_repeat || !it.is_tried,
        };
        let mut due = Vec::from_iter(self.open.iter().filter(is_due));
        if due.is_empty() {
            return;
        }
        // A lost attempt may yet answer.
        due.sort_by_key(|(_, it)| it.is_tried);
        let mut free = self.free_ranks(members, presence);
        let each = members.threads_a_node().max(1);
        let asked = Demand { now: due.len().min(free.len()) as u64 * each, ahead: 0 };
        let allowed = self.throttle.allow(asked, reading * each, 0).now;
        let room = allowed.div_ceil(each) as usize;

        let mut deals = Vec::new();
        due.retain(|&(&place, open)| {
            let favourite = open.favourite.filter(|node| !self.overtaken.contains(&node.host));
            let favourite = favourite.and_then(|node| members.rank_of(node));
            let rank = favourite.filter(|rank| deals.len() < room && free.remove(rank));
            deals.extend(rank.map(|rank| (place, rank)));
            rank.is_none()
        });
        let host_of = |rank: &Rank| members.node_at(*rank).map(|node| node.host);
        let busy = self.attempts.values().filter_map(|it| members.rank_of(it.node));
        let mut free = members.across_hosts(free, busy.chain(deals.iter().map(|&(_, rank)| rank)));
        free.sort_by_key(|rank| host_of(rank).is_some_and(|it| self.overtaken.contains(&it)));
        let mut free = VecDeque::from(free);
        for (&place, open) in due.into_iter().take(room - deals.len()) {
            let is_apart = |rank: &Rank| host_of(rank).is_some_and(|it| open.race != Race::Due(it));
            let at = free.iter().position(is_apart).or((!awaited.contains(&place)).then_some(0));
            deals.extend(at.and_then(|at| free.remove(at)).map(|rank| (place, rank)));
        }
        for (place, rank) in deals {
            self.deal((place, Some(rank)), (orders, sequence), members, now);
        }
    }

    /// The same without dealing any.
    pub fn poll_recalls(&mut self, orders: &mut ErrandOrders) {
        orders.recalled.add(&mem::take(&mut self.recalled));
    }

    /// An errand that has no rank to go to counts as lost.
    fn deal(
        &mut self,
        (place, rank): (u64, Option<Rank>),
        (orders, sequence): (&mut ErrandOrders, u64),
        members: &Members,
        now: Duration,
    ) {
        let Some(open) = self.open.get_mut(&place) else { return };
        open.is_tried = true;
        if open.race != Race::None {
            open.race = Race::Begun;
        }
        let Some((rank, node)) = rank.and_then(|it| Some((it, members.node_at(it)?))) else {
            return;
        };
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        let (is_stuck, missing_since, is_lost) = Default::default();
        let attempt =
            Attempt { place, node, sequence, began: now, is_stuck, missing_since, is_lost };
        self.attempts.insert(ticket, attempt);
        orders.dealt.push((rank, Dealt { ticket, at: now, errand: open.errand.clone() }));
    }

    /// The places of the errands that some attempt may soon answer.
    fn awaited(&self) -> BTreeSet<u64> {
        let places = self.attempts.values().filter(|it| !it.is_lost).map(|it| it.place);
        places.filter(|place| self.open.contains_key(place)).collect()
    }

    /// Nodes that are slow, or on which work has failed, get an errand only while no other can.
    fn free_ranks(&self, members: &Members, presence: &Presence) -> BTreeSet<Rank> {
        let mut free =
            BTreeSet::from_iter(members.able_but(presence.silent.plus(&presence.loading)));
        for attempt in self.attempts.values().filter(|it| !it.is_lost) {
            members.rank_of(attempt.node).inspect(|rank| _ = free.remove(rank));
        }
        free
    }
}

impl Ended {
    fn add(&mut self, time: Duration, errand: &Errand) {
        (self.count, self.time) = (self.count + 1, self.time + time);
        self.bytes = self.bytes.saturating_add(weight_of(errand));
    }

    /// Whether they have each taken far less than this `time`, even allowing for the size of an `errand`.
    fn is_far_less_than(&self, time: Duration, errand: &Errand) -> bool {
        if time <= SILENCE || self.count == 0 {
            return false;
        }
        let share = (weight_of(errand) as f64 / self.bytes as f64).max(1.0 / self.count as f64);
        time.as_secs_f64() > LAGGING * share * self.time.as_secs_f64()
    }
}

/// The bytes that it moves, where those are known. Otherwise all count alike.
fn weight_of(errand: &Errand) -> u64 {
    let add = |sum: u64, bytes: u64| sum.saturating_add(bytes).saturating_add(BYTES_A_FILE);
    match errand {
        Errand::Assemble { ops, .. } => ops.iter().map(AssemblyOp::bytes).fold(1, add),
        Errand::Audit(readings) => readings.iter().map(Reading::bytes).fold(1, add),
        Errand::Share(twins) => twins.iter().map(Twins::bytes).fold(1, add),
        _ => 1,
    }
}

impl Attempt {
    /// Its node has this `rank`, unless it is gone. A silence is mostly over in a moment.
    fn update(
        &mut self,
        is_at_work: bool,
        rank: Option<Rank>,
        (presence, patience): (&Presence, Duration),
        now: Duration,
    ) {
        let is_silent = rank.is_some_and(|Rank(it)| presence.silent.contains(it.into()));
        self.missing_since = self.missing_since.or(Some(now)).filter(|_| is_silent && !is_at_work);
        self.is_lost = match self.missing_since {
            Some(since) => self.is_lost || now >= since + patience,
            None => {
                !is_at_work && (self.is_lost || rank.is_none() || presence.seen >= self.sequence)
            }
        };
    }
}

/// Cuts some `items` into the shares of errands, by the `bytes` that each moves. A short list gives every node one.
pub fn shares<T>(items: Vec<T>, bytes: impl Fn(&T) -> u64, members: &Members) -> Vec<Vec<T>> {
    shares_of_a_list(items.len(), items, bytes, members)
}

/// The same for `items` that are part of a list of this `length`.
pub fn shares_of_a_list<T>(
    length: usize,
    items: Vec<T>,
    bytes: impl Fn(&T) -> u64,
    members: &Members,
) -> Vec<Vec<T>> {
    let (threads, most) = (members.threads_a_node(), length.div_ceil(members.nodes() as usize));
    let (mut shares, mut share, mut size) = (Vec::new(), Vec::new(), 0u64);
    for item in items {
        size = size.saturating_add(bytes(&item)).saturating_add(BYTES_A_FILE);
        share.push(item);
        if share.len() >= most || share.len() as u64 >= threads && size >= threads * BYTES_A_THREAD
        {
            shares.push(mem::take(&mut share));
            size = 0;
        }
    }
    shares.extend((!share.is_empty()).then_some(share));
    shares
}
