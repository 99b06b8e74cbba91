//! The one judge of hosts. Evidence from real work goes in, and a verdict comes out. No I/O.
//!
//! It runs on the leader, whose own host is judged like any other. A host is always held against
//! the others, so a cause that is everywhere is blamed on nobody. There are three ways to be found
//! at fault:
//!
//! - `speeds`: its tasks, writes or links are slow, and it costs the job more than it gives.
//! - `failing`: map tasks fail there that succeed elsewhere.
//! - `setbacks`: so do reducers, or work stalls there again and again.
//!
//! A verdict names all such hosts at once, each with the [`Trial`] by which it can
//! [return](crate::probation). A host that dies or stays silent is not judged here, since
//! membership goes on without it. One that falls silent again and again counts as slow.

mod failing;
mod gauges;
mod loading;
mod setbacks;
mod silences;
mod speeds;
mod streaks;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::Range, time::Duration};

pub(crate) use failing::FailingHosts;
use gauges::Gauge;
use logstep_collective::view::{Exclusion, HostId, Trial};
use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, HICCUP};
use setbacks::Setbacks;
use speeds::Case;
pub use speeds::Speeds;

use crate::{
    members::{Members, Party},
    message::{
        evidence::Evidence,
        health::{Failure, Milestone, TestWrite},
    },
    probation::TRIAL_BYTES,
};

/// The judge of one epoch.
pub struct Judge {
    speeds: Speeds,
    pub(crate) failing: FailingHosts,
    setbacks: Setbacks,
    /// Faults that are proven already, by a trial or by a second opinion.
    proven: BTreeMap<HostId, Fault>,
    last_report: Duration,
}

/// What the job is waiting for at the moment.
pub struct Holdup<'a> {
    /// Whether it is at work that goes only as fast as its slowest host, such as a shuffle.
    pub needs_everyone: bool,
    /// Whether the leader's host sets the pace: it has yet to load the plan, or it holds tasks back
    /// since storage is slow to answer it.
    pub needs_leader: bool,
    /// The ranks that have been at a step for over a round.
    pub at_step: &'a RangeSet,
    /// The same for a save.
    pub at_save: &'a RangeSet,
    /// The ranks that do not answer. No wave starts without them.
    pub silent: &'a RangeSet,
}

/// What is wrong with a host, and how it can show that it is mended.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub reason: String,
    pub trial: Trial,
}

impl Judge {
    /// Goes on from what earlier epochs have shown. Times are counted from now.
    pub fn new(mut speeds: Speeds, members: &Members) -> Self {
        speeds.handle_epoch(members);
        let (failing, setbacks, proven, last_report) = Default::default();
        Self { speeds, failing, setbacks, proven, last_report }
    }

    /// Returns the measurements and open cases, for the next epoch's judge on this node.
    pub fn into_speeds(self) -> Speeds {
        self.speeds
    }

    /// Takes the measurements in a sum of reports.
    pub fn handle_evidence(
        &mut self,
        evidence: Evidence,
        holdup: &Holdup,
        members: &Members,
        now: Duration,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_report, now));
        self.speeds.handle_evidence(evidence, holdup, members, elapsed);
    }

    /// Takes how long the leader's latest request to storage has taken, or has waited so far.
    pub fn handle_storage_delay(&mut self, delay: Duration) {
        self.speeds.handle_storage_delay(delay);
    }

    /// Takes that storage fails calls, or has not answered for some seconds. That has counted against
    /// the hosts that it caught loading.
    pub fn handle_outage(&mut self) {
        self.speeds.watch_loading_afresh();
    }

    /// Takes the end of a shuffle, and how long it took.
    pub fn handle_shuffle_end(&mut self, took: Duration) {
        self.speeds.handle_shuffle_end(took);
    }

    /// Takes a failed attempt of this launch. Each must be given once.
    pub fn handle_failure(&mut self, failure: &Failure, now: Duration) {
        if failure.attempt.work.is_map() {
            self.failing.handle_failure(failure, now);
        }
        self.setbacks.handle_failure(failure);
    }

    /// Takes the ranks on whose hosts calls to storage have failed lately.
    pub fn handle_erring(&mut self, ranks: RangeSet) {
        self.setbacks.erring = ranks;
    }

    /// Takes the keys at which the stages that are reduced in part go on.
    pub fn handle_next_keys(&mut self, keys: Vec<Vec<u8>>) {
        self.setbacks.next_keys = keys;
    }

    /// Takes a fault that needs no more evidence.
    pub(crate) fn handle_fault(&mut self, host: HostId, fault: Fault) {
        self.proven.insert(host, fault);
    }

    /// The ranks whose tasks seem slow. They are spared a share of waves, and the last tasks.
    pub fn slow(&self, members: &Members) -> RangeSet {
        self.speeds.slow_at_tasks(members)
    }

    /// For how long in all the job has waited for hosts that seem slow.
    pub fn held_up(&self) -> Duration {
        self.speeds.held_up()
    }

    /// Whether a save should start now. If the link between the only two hosts crawls, the wave will
    /// take long or be given up, and the save's writes help to tell which end is slow.
    pub fn wants_a_save(&self) -> bool {
        self.speeds.is_crawling()
    }

    /// Its latest call for a test write, in this epoch.
    pub fn test_write(&self) -> Option<TestWrite> {
        self.speeds.test_write()
    }

    /// Whether a new epoch is needed, to exclude hosts or just to do some work again.
    pub fn wants_an_epoch(&self, members: &Members, milestone: Milestone) -> bool {
        // A host that is alone has nobody to be compared with, or to leave the job to.
        members.hosts().len() > 1
            && (self.speeds.is_worth_an_epoch() || !self.faults(members, milestone).is_empty())
    }

    /// The hosts to exclude from the next epoch, whatever it is opened for. `sample` gives some tasks
    /// that have succeeded.
    pub fn verdict(
        &mut self,
        members: &Members,
        milestone: Milestone,
        sample: impl Fn() -> Range<u64>,
    ) -> Vec<Exclusion> {
        if members.hosts().len() == 1 {
            return Vec::new();
        }
        let mut faults = self.faults(members, milestone);
        for (party, case) in self.speeds.debtors() {
            if let Party::Host(host) = party
                && !self.speeds.deserves_another_chance(party, case)
            {
                let (reason, trial) = (case.symptom.reason.clone(), trial_for(case, &sample));
                faults.entry(host).or_insert(Fault { reason, trial });
            }
        }
        self.speeds.close_cases();
        let exclusion = |(host, Fault { reason, trial })| {
            let host = members.host(host)?;
            Some(Exclusion { address: host.address, mounts: host.mounts, reason, trial })
        };
        faults.into_iter().filter_map(exclusion).collect()
    }

    /// The hosts on which work fails or stalls.
    fn faults(&self, members: &Members, milestone: Milestone) -> BTreeMap<HostId, Fault> {
        self.proven.clone().into_iter().chain(self.setbacks.faults(milestone, members)).collect()
    }
}

/// A host passes at half the median's speed. That is well clear of the quarter at which it was
/// found slow, so that one on the borderline does not come and go.
fn trial_for(Case { gauge, symptom, .. }: &Case, sample: impl Fn() -> Range<u64>) -> Trial {
    let allowed = |amount: usize| {
        let seconds = 2.0 * symptom.usual_pace * amount as f64;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    };
    match gauge {
        Gauge::Tasks => Trial::Tasks { tasks: sample(), within: Some(allowed(1)) },
        Gauge::Writes => Trial::Write { within: Some(allowed(TRIAL_BYTES).saturating_add(HICCUP)) },
        Gauge::Links(_) => Trial::Send { within: allowed(2 * TRIAL_BYTES).saturating_add(HICCUP) },
        Gauge::Loading | Gauge::Reports => Trial::Send { within: EPOCH_COST / 4 },
    }
}
