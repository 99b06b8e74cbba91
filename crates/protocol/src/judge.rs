//! The leader's table of suspicion. Evidence from real work goes in, and a verdict comes out. No I/O.
//!
//! The table has a column for each gauge, and a row for each host. Every gauge is judged by
//! the same three questions:
//!
//! 1. Is a measurement bad? It is held against the median host's, so a cause that is everywhere is
//!    blamed on nobody.
//! 2. Is that chance? Only a long streak of bad marks opens a *case*.
//! 3. Does it matter? A slow host is still of use, so it runs up a *debt*: the time for which it holds
//!    the others up, less what its own work saves them. It goes once that is more than an epoch costs.
//!
//! A host on which work *fails* needs no such weighing, and is convicted once the same
//! work has succeeded elsewhere. A verdict names all hosts at once, the leader's included, each with the
//! [`Trial`] by which it can [return](crate::probation). Membership deals with hosts that die or stay silent.

mod gauges;
mod marks;
mod silences;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    time::Duration,
};

use gauges::{Gauge, Mark, Symptom};
use logstep_collective::view::{Exclusion, HostId, Rank, Trial};
use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, OUTAGE, OVERDUE, ROUND};
use marks::{Finding, Marks};
use silences::Silences;

use crate::{
    members::{Members, Party},
    message::{
        evidence::{Direction, Evidence},
        health::TestWrite,
    },
};

/// The rate in bytes a second below which the link between the only two hosts is looked into.
const CRAWL: f32 = 2e6;

/// The size of a write that is overdue at that rate.
const TELLING_MEBIBYTES: u8 = 16;

/// What the hosts' work has shown of them. The leader's node keeps it from epoch to epoch.
#[derive(Debug, Default)]
pub struct Judge {
    /// How long it has been judging, over all epochs.
    now: Duration,
    /// By the caller's clock, which starts again in each epoch.
    last_report: Duration,
    next_round: Duration,
    table: BTreeMap<Gauge, Marks>,
    cases: BTreeMap<Party, Case>,
    convicted: BTreeMap<HostId, Fault>,
    /// Those whose write has held the job up once, and was only made again in a new epoch.
    warned: BTreeSet<HostId>,
    silences: Silences,
    /// The percentage of the shared files that each party which is loading had when it was last heard.
    loaded: BTreeMap<Party, u8>,
    /// Since when neither a lost host nor storage can have held up their loading.
    calm_since: Duration,
    test_write: Option<TestWrite>,
    held_up: Duration,
}

/// What the job is waiting for at the moment.
#[derive(Default)]
pub struct Holdup {
    /// Whether it is at work that goes only as fast as its slowest host, such as a shuffle.
    pub needs_everyone: bool,
    /// Whether the leader's host sets the pace: it has yet to load the plan, or it holds tasks back
    /// since storage is slow to answer it.
    pub needs_leader: bool,
    /// The ranks that have been at a step, a save or a commit for over a round.
    pub late: RangeSet,
    /// The ranks that do not answer. No wave starts without them.
    pub silent: RangeSet,
}

/// What is wrong with a host, and how it can show that it is mended.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub reason: String,
    pub trial: Trial,
}

/// A party that seems slow.
#[derive(Debug)]
struct Case {
    finding: Finding,
    gauge: Gauge,
    symptom: Symptom,
    /// In seconds of the whole job's time.
    debt: f64,
}

impl Case {
    fn is_sick_and_owes_over(&self, limit: Duration) -> bool {
        self.finding == Finding::Sick && self.debt > limit.as_secs_f64()
    }
}

impl Judge {
    /// Starts an epoch, and forgets the parties that have left.
    pub fn handle_epoch(&mut self, members: &Members) {
        let still_counts = |gauge, party| match gauge {
            // A host that was dropped for its silence may come back.
            Gauge::Reports => true,
            // Such work starts again, and what held it up may have left.
            Gauge::Writes | Gauge::Loading => false,
            Gauge::Tasks | Gauge::Links(_) => members.ranks_of(party).is_some(),
        };
        for (&gauge, marks) in &mut self.table {
            marks.retain(|party| still_counts(gauge, party));
        }
        self.convicted.clear();
        self.loaded.clear();
        self.silences = Silences::new(members);
        (self.calm_since, self.test_write) = (self.now, None);
        self.review(members);
    }

    /// Takes that storage fails calls, or has not answered for some seconds. That must not count
    /// against the hosts that it has caught loading.
    pub fn handle_outage(&mut self) {
        self.calm_since = self.now;
        self.table.remove(&Gauge::Loading);
        self.cases.retain(|_, case| case.gauge != Gauge::Loading);
    }

    /// Takes the measurements in a sum of reports.
    pub fn handle_evidence(
        &mut self,
        evidence: &Evidence,
        holdup: &Holdup,
        members: &Members,
        now: Duration,
    ) {
        // A long gap means that the leader itself was paused. That is no other host's fault, and it may
        // have slept through an outage.
        let gap = now.saturating_sub(mem::replace(&mut self.last_report, now));
        if gap > OVERDUE {
            self.handle_outage();
        }
        let elapsed = gap.min(ROUND);
        self.now += elapsed;
        self.charge(holdup, members, elapsed);

        self.marks(Gauge::Tasks).add(members.by_party(&evidence.tasks));
        self.marks(Gauge::Writes).add(members.by_party(&evidence.writes));
        self.follow_loading(evidence, &holdup.silent, members);
        let paused = self.silences.watch(holdup, members, self.now);
        self.mark(Gauge::Reports, paused.into_iter().map(|party| (party, gauges::mark_pause())));
        if self.now >= self.next_round {
            self.next_round = self.now + ROUND;
            self.mark_a_round(evidence, &holdup.silent, members);
            self.call_for_a_test_write(evidence, members);
            self.review(members);
        }
    }

    /// Takes a fault that needs no more evidence.
    pub(crate) fn convict(&mut self, faults: impl IntoIterator<Item = (HostId, Fault)>) {
        self.convicted.extend(faults);
    }

    /// The ranks whose tasks seem slow. They are spared a share of waves, and the last tasks.
    pub fn slow(&self, members: &Members) -> RangeSet {
        let cases = self.cases.iter().filter(|(_, case)| case.gauge == Gauge::Tasks);
        members.ranks_of_all(cases.map(|(&party, _)| party))
    }

    /// For how long in all the job has waited for hosts that seem slow.
    pub fn held_up(&self) -> Duration {
        self.held_up
    }

    /// Its latest call for a test write, in this epoch.
    pub fn test_write(&self) -> Option<TestWrite> {
        self.test_write
    }

    /// Whether a host is convicted, or a sick one owes more than a new epoch costs.
    ///
    /// While other cases are still in doubt the limit is four times that, so that one epoch may do
    /// for all. The leader never gets the higher limit, since it slows the evidence too.
    pub fn wants_an_epoch(&self, members: &Members) -> bool {
        // A roll call of thousands of hosts takes seconds.
        let cost = EPOCH_COST * (1 + members.hosts().len() as u32 / 4000);
        let are_others_in_doubt = self.cases.values().any(|case| case.finding != Finding::Sick);
        let leader = members.party_at(Rank::LEADER);
        let is_due = |(&party, case): (_, &Case)| {
            let may_wait = are_others_in_doubt && Some(party) != leader;
            case.is_sick_and_owes_over(if may_wait { 4 * cost } else { cost })
        };
        !self.convicted.is_empty() || self.cases.iter().any(is_due)
    }

    /// The hosts to exclude from the next epoch, whatever it is opened for. `done` are some tasks that
    /// have succeeded.
    pub fn verdict(&mut self, members: &Members, done: &Range<u64>) -> Vec<Exclusion> {
        let is_debtor = |_: &Party, case: &mut Case| case.is_sick_and_owes_over(Duration::ZERO);
        for (party, Case { gauge, symptom, .. }) in self.cases.extract_if(.., is_debtor) {
            // The nodes of a host that is alone are only ever spared some work.
            let Party::Host(host) = party else { continue };
            self.table.values_mut().for_each(|marks| marks.retain(|other| other != party));
            // One stuck write can happen on any host. But a link that crawls is a second sign already.
            let is_first_stuck_write = gauge == Gauge::Writes && self.warned.insert(host);
            let has_crawled = self.test_write.is_some_and(|it| it.mebibytes == TELLING_MEBIBYTES);
            if !is_first_stuck_write || has_crawled {
                let trial = gauge.trial(symptom.usual_pace, done);
                self.convicted.entry(host).or_insert(Fault { reason: symptom.reason, trial });
            }
        }
        let exclusion = |(host, Fault { reason, trial })| {
            let host = members.host(host).filter(|_| members.hosts().len() > 1)?;
            Some(Exclusion { address: host.address, mounts: host.mounts, reason, trial })
        };
        mem::take(&mut self.convicted).into_iter().filter_map(exclusion).collect()
    }

    fn marks(&mut self, gauge: Gauge) -> &mut Marks {
        self.table.entry(gauge).or_default()
    }

    fn mark(&mut self, gauge: Gauge, marks: impl IntoIterator<Item = (Party, Mark)>) {
        let now = self.now;
        marks.into_iter().for_each(|(party, mark)| self.marks(gauge).handle_mark(party, mark, now));
    }

    /// The files fill a slow link, so its host's reports are late, and it is held to what it last said.
    /// That is not so for the ranks that its silence hides, nor once it has all of the files.
    fn follow_loading(&mut self, evidence: &Evidence, silent: &RangeSet, members: &Members) {
        let heads = silent.ranges().iter().filter_map(|it| members.party_at(Rank(it.start as u32)));
        let heads: BTreeSet<_> = heads.collect();
        self.loaded.retain(|party, percent| heads.contains(party) && *percent < 100);
        // A host that gives no percentage has the files, but some of its nodes have yet to open them.
        self.loaded.extend(members.parties_at(&evidence.loading).map(|party| (party, 100)));
        self.loaded.extend(members.by_party(&evidence.loaded_percent));
    }

    fn mark_a_round(&mut self, evidence: &Evidence, silent: &RangeSet, members: &Members) {
        let now = self.now;
        self.marks(Gauge::Tasks).mark_measurements(gauges::mark_tasks, now);
        // Storage is shared, and its speed changes.
        self.marks(Gauge::Writes).forget_outdated_measurements(now);
        self.marks(Gauge::Writes).mark_measurements(gauges::mark_writes, now);

        // The only two hosts share their only link, so it cannot tell them apart.
        let links = evidence.links.iter().filter(|_| members.hosts().len() > 2);
        for direction in [Direction::Out, Direction::In] {
            let ends = links.clone().filter(|((_, it), _)| *it == direction);
            let hosts = ends.filter_map(|(&(rank, _), &it)| Some((members.party_at(rank)?, it)));
            self.mark(Gauge::Links(direction), gauges::mark_links(&hosts.collect(), members));
        }

        let have_most_loaded =
            evidence.loading.plus(silent).len() <= u64::from(members.nodes() / 2);
        let usual = have_most_loaded.then_some(evidence.loaded_in);
        self.mark(Gauge::Loading, gauges::mark_loading(&self.loaded, now - self.calm_since, usual));
        self.table.entry(Gauge::Loading).or_default().retain(|it| self.loaded.contains_key(&it));

        // Only work that is slow is measured by these, so no good mark may ever come.
        for gauge in [Gauge::Reports, Gauge::Links(Direction::Out), Gauge::Links(Direction::In)] {
            self.marks(gauge).end_streaks_before(now.saturating_sub(OUTAGE));
        }
    }

    /// Only hosts that hold tasks write in a save, and no other save starts until it has ended. So
    /// saves alone may never show whose storage is slow.
    fn call_for_a_test_write(&mut self, evidence: &Evidence, members: &Members) {
        let (now, hosts) = (self.now, members.hosts().len());
        let writes = self.marks(Gauge::Writes).latest();
        let writers = writes.len();
        let overdue = writes.filter(|(it, at)| it.took >= OVERDUE && now < *at + OVERDUE).count();
        // A few slow writes that are most of the known ones are held only against each other.
        let lacks_a_standard = 2 * overdue > writers && writers < hosts.min(TestWrite::HOSTS);
        // Either end of a link may be the cause. Only the bad one is also slow to reach storage.
        let is_crawling = hosts == 2
            && evidence.links.values().any(|it| it.total_rate < CRAWL && it.busy > ROUND);
        let is_due = self.test_write.is_none_or(|last| now >= last.called_at + OUTAGE);
        if is_due && (is_crawling || lacks_a_standard) {
            let mebibytes = if is_crawling { TELLING_MEBIBYTES } else { 1 };
            self.test_write = Some(TestWrite { called_at: now, mebibytes });
        }
    }

    /// Adds `elapsed` to every open case's debt if the job was waiting for a suspect, and takes off
    /// the share of the job's work that the suspect did meanwhile.
    fn charge(&mut self, holdup: &Holdup, members: &Members, elapsed: Duration) {
        if self.cases.is_empty() {
            return;
        }
        let suspects = members.ranks_of_all(self.cases.keys().copied());
        // No wave starts until all have the shared files, and no save until the last has ended.
        let blocks = |(&party, case): (_, &Case)| match case.gauge {
            Gauge::Loading => true,
            Gauge::Writes => holdup.late.meets(&members.ranks_of_all([party])),
            _ => false,
        };
        let waits = holdup.needs_everyone
            || self.cases.iter().any(blocks)
            || holdup.needs_leader && suspects.contains(Rank::LEADER.0.into())
            || !holdup.late.is_empty() && suspects.covers(&holdup.late)
            || holdup.silent.meets(&suspects);
        let cost = if waits { elapsed } else { Duration::ZERO };
        self.held_up += cost;
        for (&party, case) in &mut self.cases {
            let gives =
                elapsed.as_secs_f64() * members.share_of(party) / case.symptom.task_slowdown;
            case.debt = (case.debt + cost.as_secs_f64() - gives).max(0.0);
        }
    }

    /// Opens and closes cases, by what the streaks show now.
    fn review(&mut self, members: &Members) {
        let before = mem::take(&mut self.cases);
        for (&gauge, marks) in &self.table {
            for (party, finding, symptom) in marks.findings(members.parties()) {
                let is_worst = self.cases.get(&party).is_none_or(|case| case.finding < finding);
                if is_worst && members.ranks_of(party).is_some() {
                    let debt = before.get(&party).map_or(0.0, |case| case.debt);
                    self.cases
                        .insert(party, Case { finding, gauge, symptom: symptom.clone(), debt });
                }
            }
        }
    }
}
