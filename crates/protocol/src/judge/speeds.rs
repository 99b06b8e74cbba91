//! Hosts that are slow, and what they cost.
//!
//! Each round, new measurements are [marked](super::gauges) good or bad against the median, and
//! the [streaks](super::streaks) of bad marks show who is slow. A slow host is still of use, so it
//! runs up a *debt*: the time for which it holds the others up, less what its own work saves them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, FLAPPING, OVERDUE, ROUND};

use super::{
    Holdup,
    gauges::{self, Gauge, Mark, Symptom},
    loading::Loading,
    silences::Silences,
    streaks::{Finding, Streaks},
};
use crate::{
    members::{Members, Party},
    message::{
        evidence::{Direction, Evidence, Links, Timed},
        health::TestWrite,
    },
};

/// The rate in bytes a second below which the link between the only two hosts is looked into.
const CRAWL: f32 = 2e6;

/// The size of a write that is overdue at that rate.
const TELLING_MEBIBYTES: u8 = 16;

/// What the hosts' work has shown of their speed. The leader's node keeps it from epoch to epoch.
#[derive(Debug, Default)]
pub struct Speeds {
    /// How long it has been judging, over all epochs.
    now: Duration,
    next_round: Duration,
    streaks: BTreeMap<Gauge, Streaks<Party>>,
    tasks: Measurements,
    writes: Measurements,
    silences: Silences,
    loading: Loading,
    /// Whether there are only two hosts, and their link crawls.
    is_crawling: bool,
    test_write: Option<TestWrite>,
    leader: Option<Party>,
    cases: BTreeMap<Party, Case>,
    /// Those whose write has held the job up once, and was done again in a new epoch.
    warned: BTreeSet<Party>,
    held_up: Duration,
    /// About what a new epoch costs a cluster of this size.
    epoch_cost: Duration,
}

/// A party that seems slow.
#[derive(Debug)]
pub struct Case {
    pub finding: Finding,
    pub gauge: Gauge,
    pub symptom: Symptom,
    /// In seconds of the whole job's time.
    debt: f64,
}

/// The measurements of one gauge.
#[derive(Debug, Default)]
struct Measurements {
    fresh: BTreeMap<Party, Fresh>,
    /// The last that was marked, and when.
    latest: BTreeMap<Party, (Timed, Duration)>,
}

/// A party's measurements that are not marked yet.
///
/// A host's nodes are dealt neighbouring tasks, which are alike, so the tasks of one deal count as one
/// measurement. A deal is over once there is a measurement for each node, or one of later work.
#[derive(Debug, Default)]
struct Fresh {
    sum: Timed,
    count: usize,
    /// Whether some of the work began after the party's last mark.
    has_later_work: bool,
}

impl Speeds {
    /// Takes for how long this node has been a member. That matters if others have led so far.
    pub(crate) fn handle_seniority(&mut self, member_for: Duration) {
        if self.leader.is_none() {
            self.loading.inherit(member_for);
        }
    }

    /// Forgets the parties that have left, and whatever is kept by rank, since ranks have changed.
    pub(super) fn handle_epoch(&mut self, members: &Members) {
        let is_here = |party: &Party| members.ranks_of(*party).is_some();
        // A host that was dropped for its silence may come back, and its silences then still count.
        let forgettable = self.streaks.iter_mut().filter(|(gauge, _)| **gauge != Gauge::Reports);
        forgettable.for_each(|(_, streaks)| streaks.retain(is_here));
        // A write that was stuck is made again in this epoch, and only that one counts.
        let stuck = self.streaks.entry(Gauge::Writes).or_default();
        self.warned.extend(stuck.findings(members.parties()).map(|(party, ..)| party));
        self.warned.retain(is_here);
        stuck.retain(|_| false);
        self.writes.fresh.clear();
        // Those that never ended are no standard for their second try.
        self.writes.latest.retain(|party, _| !self.warned.contains(party));
        self.test_write = None;
        self.cases.retain(|party, case| is_here(party) && case.gauge != Gauge::Writes);
        for measurements in [&mut self.tasks, &mut self.writes] {
            measurements.fresh.retain(|party, _| is_here(party));
            measurements.latest.retain(|party, _| is_here(party));
        }
        self.leader = members.party_at(Rank::LEADER);
        // A roll call of thousands of hosts takes seconds.
        self.epoch_cost = EPOCH_COST * (1 + members.hosts().len() as u32 / 4000);
        self.silences = Silences::new(members);
        self.watch_loading_afresh();
    }

    pub(super) fn handle_storage_delay(&mut self, delay: Duration) {
        self.silences.handle_storage_delay(delay, self.now);
    }

    /// Forgets who has been behind with the shared files.
    pub(super) fn watch_loading_afresh(&mut self) {
        self.streaks.remove(&Gauge::Loading);
        self.cases.retain(|_, case| case.gauge != Gauge::Loading);
        self.loading.restart(self.now);
    }

    /// Takes a sum of reports, which comes `elapsed` after the last.
    pub(super) fn handle_evidence(
        &mut self,
        evidence: Evidence,
        holdup: &Holdup,
        members: &Members,
        elapsed: Duration,
    ) {
        // A longer gap means that the leader itself was paused, which is no other host's fault.
        let elapsed = elapsed.min(ROUND);
        self.now += elapsed;
        self.charge(holdup, members, elapsed);
        self.tasks.add(&evidence.tasks, members, self.now);
        self.writes.add(&evidence.writes, members, self.now);
        self.loading.handle_report(&evidence, holdup.silent, members);
        for party in self.silences.watch(holdup, members, self.now) {
            let mut reason = "its link keeps failing, or it keeps being paused".to_owned();
            if members.hosts().len() == 2 && Some(party) != self.leader {
                reason += ", or else the link of the only other host is the bad one";
            }
            self.mark(Gauge::Reports, party, Mark::bad(reason));
        }
        if self.now >= self.next_round {
            self.next_round = self.now + ROUND;
            self.mark_tasks_and_writes(members);
            self.mark_links(&evidence.links, members);
            self.mark_loading(&evidence, holdup.silent, members);
            self.call_for_a_test_write(members);
            self.review(members);
        }
    }

    /// Whether any sick party owes more than a new epoch costs.
    ///
    /// While other cases are still in doubt the limit is four times that, so that one epoch may do
    /// for all. The leader never gets the higher limit, since it slows the evidence too.
    pub(super) fn is_worth_an_epoch(&self) -> bool {
        let others_are_in_doubt = self.cases.values().any(|case| case.finding != Finding::Sick);
        let patience = |party| match others_are_in_doubt && Some(party) != self.leader {
            true => 4 * self.epoch_cost,
            false => self.epoch_cost,
        };
        self.debtors().any(|(party, case)| case.debt > patience(party).as_secs_f64())
    }

    /// The sick parties that cost more than they give.
    pub(super) fn debtors(&self) -> impl Iterator<Item = (Party, &Case)> {
        let cases = self.cases.iter().map(|(&party, case)| (party, case));
        cases.filter(|(_, case)| case.finding == Finding::Sick && case.debt > 0.0)
    }

    /// Whether the party is to stay for now. One stuck write can happen on any host, so the first
    /// only has the write made again in a new epoch. But if the link between two hosts crawls too,
    /// that is a second sign already.
    pub(super) fn deserves_another_chance(&self, party: Party, case: &Case) -> bool {
        case.gauge == Gauge::Writes && !self.warned.contains(&party) && !self.is_crawling
    }

    /// Closes the cases of the [debtors](Self::debtors), since a new epoch has been asked for.
    pub(super) fn close_cases(&mut self) {
        let closed: BTreeSet<_> = self.debtors().map(|(party, _)| party).collect();
        self.cases.retain(|party, _| !closed.contains(party));
        for (_, streaks) in self.streaks.iter_mut().filter(|(gauge, _)| **gauge != Gauge::Writes) {
            streaks.retain(|party| !closed.contains(party));
        }
    }

    /// The ranks whose tasks seem slow.
    pub(super) fn slow_at_tasks(&self, members: &Members) -> RangeSet {
        let cases = self.cases.iter().filter(|(_, case)| case.gauge == Gauge::Tasks);
        members.ranks_of_all(cases.map(|(&party, _)| party))
    }

    /// For how long in all the job has waited for those that seem slow.
    pub(super) fn held_up(&self) -> Duration {
        self.held_up
    }

    pub(super) fn is_crawling(&self) -> bool {
        self.is_crawling
    }

    pub(super) fn test_write(&self) -> Option<TestWrite> {
        self.test_write
    }

    /// Only hosts that hold tasks write in a save, and no other save starts until it has ended. So
    /// saves alone may never show whose storage is slow.
    fn call_for_a_test_write(&mut self, members: &Members) {
        let writers = self.writes.latest.len();
        let is_overdue =
            |(timed, at): &&(Timed, Duration)| timed.took >= OVERDUE && *at + OVERDUE > self.now;
        let overdue = self.writes.latest.values().filter(is_overdue).count();
        // A few slow writes that are most of the known ones are held only against each other.
        let lacks_a_standard =
            2 * overdue > writers && writers < members.hosts().len().min(TestWrite::HOSTS);
        // Either end of a link may be the cause. Only the bad one is also slow to reach storage.
        let mebibytes = if self.is_crawling { TELLING_MEBIBYTES } else { 1 };
        let is_due = self.test_write.is_none_or(|last| self.now >= last.called_at + FLAPPING);
        if is_due && (self.is_crawling || lacks_a_standard) {
            self.test_write = Some(TestWrite { called_at: self.now, mebibytes });
        }
    }

    /// Adds `elapsed` to every open case's debt if the job was waiting for a suspect, and takes off
    /// the share of the job's work that the suspect did meanwhile.
    fn charge(&mut self, holdup: &Holdup, members: &Members, elapsed: Duration) {
        if self.cases.is_empty() {
            return;
        }
        let suspects = members.ranks_of_all(self.cases.keys().copied());
        let are_last = |ranks: &RangeSet| !ranks.is_empty() && suspects.covers(ranks);
        let waits = holdup.needs_everyone
            || self.cases.values().any(|case| case.gauge == Gauge::Loading)
            || holdup.needs_leader && suspects.contains(Rank::LEADER.0.into())
            || are_last(holdup.at_step)
            || are_last(holdup.at_save)
            || holdup.silent.meets(&suspects);
        let cost = if waits { elapsed } else { Duration::ZERO };
        self.held_up += cost;
        for (&party, case) in &mut self.cases {
            let slowdown = if case.gauge == Gauge::Tasks { case.symptom.slowdown } else { 1.0 };
            let gives = elapsed.as_secs_f64() * members.share_of(party) / slowdown.max(1.0);
            case.debt = (case.debt + cost.as_secs_f64() - gives).max(0.0);
        }
    }

    fn mark(&mut self, gauge: Gauge, party: Party, mark: Mark) {
        self.streaks.entry(gauge).or_default().handle_mark(party, mark, self.now);
    }

    fn mark_tasks_and_writes(&mut self, members: &Members) {
        let nodes = |party| members.ranks_of(party).map_or(1, |ranks| ranks.len());
        for (party, mark) in self.tasks.mark(nodes, gauges::mark_tasks, self.now) {
            self.mark(Gauge::Tasks, party, mark);
        }
        // Storage is shared, and its speed changes. Writes that ended long before another began are no
        // standard for it.
        let longest = self.writes.fresh.values().map(|fresh| fresh.sum.took).max();
        if let Some(began) = longest.map(|took| self.now.saturating_sub(took)) {
            self.writes.latest.retain(|_, (_, ended)| began < *ended + FLAPPING);
        }
        for (party, mark) in self.writes.mark(|_| 1, gauges::mark_writes, self.now) {
            // A write that is stuck may look good at first, but it is not measured before a round.
            if mark == Mark::Good && self.writes.latest[&party].0.took < ROUND {
                self.warned.remove(&party);
            }
            self.mark(Gauge::Writes, party, mark);
        }
    }

    fn mark_links(&mut self, links: &BTreeMap<(Rank, Direction), Links>, members: &Members) {
        let is_pair = members.hosts().len() == 2;
        self.is_crawling =
            is_pair && links.values().any(|it| it.total_rate < CRAWL && it.busy > ROUND);
        for direction in [Direction::Out, Direction::In] {
            let ends = links.iter().filter(|((_, it), _)| *it == direction && !is_pair);
            let hosts = ends.filter_map(|(&(rank, _), &it)| Some((members.party_at(rank)?, it)));
            for (party, mark) in gauges::mark_links(&hosts.collect()) {
                self.mark(Gauge::Links(direction), party, mark);
            }
        }
    }

    /// Takes the end of a shuffle that began `took` ago. If it was too short to be measured, then
    /// every link was quick enough.
    pub(super) fn handle_shuffle_end(&mut self, took: Duration) {
        for direction in [Direction::Out, Direction::In] {
            let streaks = self.streaks.entry(Gauge::Links(direction)).or_default();
            streaks.end_older_than(self.now.saturating_sub(took));
        }
    }

    fn mark_loading(&mut self, evidence: &Evidence, silent: &RangeSet, members: &Members) {
        let behind = self.loading.mark(evidence, silent, members, self.now);

        let streaks = self.streaks.entry(Gauge::Loading).or_default();
        streaks.retain(|party| behind.contains_key(party));
        behind.into_iter().for_each(|(party, mark)| streaks.handle_mark(party, mark, self.now));
    }

    /// Opens and closes cases, by what the streaks show now.
    fn review(&mut self, members: &Members) {
        let reports = self.streaks.entry(Gauge::Reports).or_default();
        reports.end_older_than(self.now.saturating_sub(FLAPPING));
        let mut cases = BTreeMap::<Party, Case>::new();
        for (&gauge, streaks) in &self.streaks {
            let findings = streaks.findings(members.parties());
            for (party, finding, streak) in findings.filter(|it| members.ranks_of(it.0).is_some()) {
                if cases.get(&party).is_none_or(|case| case.finding < finding) {
                    let debt = self.cases.get(&party).map_or(0.0, |case| case.debt);
                    cases.insert(
                        party,
                        Case { finding, gauge, symptom: streak.latest.clone(), debt },
                    );
                }
            }
        }
        self.cases = cases;
    }
}

impl Measurements {
    fn add(&mut self, measurements: &[(Rank, Timed)], members: &Members, now: Duration) {
        for &(rank, timed) in measurements {
            let Some(party) = members.party_at(rank) else { continue };
            let marked = self.latest.get(&party).map(|&(_, at)| at + ROUND);
            let fresh = self.fresh.entry(party).or_default();
            fresh.sum.add(timed);
            fresh.count += 1;
            fresh.has_later_work |=
                marked.is_none_or(|at| now.saturating_sub(at).as_secs_f64() > timed.pace());
        }
    }

    /// Marks the fresh measurements of each party that has as many as are `needed`, or has later work.
    fn mark(
        &mut self,
        needed: impl Fn(Party) -> usize,
        mark: fn(Timed, f64) -> Mark,
        now: Duration,
    ) -> Vec<(Party, Mark)> {
        let ripe =
            self.fresh.extract_if(.., |&party, it| it.has_later_work || it.count >= needed(party));
        let ripe: Vec<_> = ripe.map(|(party, fresh)| (party, fresh.sum)).collect();
        self.latest.extend(ripe.iter().map(|&(party, timed)| (party, (timed, now))));
        let paces = self.latest.values().map(|(timed, _)| timed.pace());
        let Some(usual) = gauges::usual(paces) else { return Vec::new() };
        ripe.into_iter().map(|(party, timed)| (party, mark(timed, usual))).collect()
    }
}
