//! How long the output waits for hosts that may see inputs which the job has missed.
//!
//! Such a host has yet to be let in, to check the plan, to list the sources or to count the inputs. One that is only slow
//! cannot be told from one that hangs for good, so all those waits share one limit. The leader's host
//! keeps it, since a limit for each epoch would never be reached if epochs were short.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use logstep_collective::view::{Host, Mounts};
use logstep_protocol::message::record::EpochRecord;
use logstep_timing::{OVERDUE, ROUND, SECOND_OPINION};

pub(super) struct Latecomers {
    suspect_after: Duration,
    /// Hosts that have applied to join and could see other files than the members, each with its
    /// mounts and when it last applied.
    applicants: BTreeMap<SocketAddr, (Mounts, Duration)>,
    /// For how much longer the output may wait.
    patience: Duration,
    /// When the leader last spoke, if it said that the output waits.
    held_at: Option<Duration>,
}

impl Latecomers {
    pub fn new(suspect_after: Duration) -> Self {
        let patience = suspect_after.max(SECOND_OPINION);
        Self { suspect_after, applicants: BTreeMap::new(), patience, held_at: None }
    }

    /// Takes the hosts that are applying to join the `epoch` which this one leads. One that has stopped
    /// is remembered for as long as a silent member would be.
    pub fn handle_applicants<'a>(
        &mut self,
        applicants: impl Iterator<Item = &'a Host>,
        EpochRecord { view, launch, .. }: &EpochRecord,
        now: Duration,
    ) {
        self.applicants.extend(applicants.map(|host| (host.address, (host.mounts, now))));
        if self.applicants.is_empty() {
            return;
        }
        let is_alone = launch.lone_planner.is_some() && view.hosts.len() == 1;
        let present = BTreeSet::from_iter(view.hosts.iter().map(|host| host.mounts));
        let excluded = BTreeSet::from_iter(view.excluded.iter().map(|it| it.address));
        self.applicants.retain(|address, (mounts, applied)| {
            (is_alone || !present.contains(mounts))
                && !excluded.contains(address)
                && now < *applied + self.suspect_after.max(OVERDUE)
        });
    }

    /// Takes the leader's word on whether the output waits. Says whether that has just used up the limit.
    pub fn handle_leader(&mut self, is_output_held: bool, now: Duration) -> bool {
        let had_patience = !self.is_out_of_patience();
        if let Some(before) = self.held_at.filter(|_| is_output_held) {
            // A longer gap is a new epoch, or a pause of this host.
            self.patience = self.patience.saturating_sub((now - before).min(ROUND));
        }
        self.held_at = is_output_held.then_some(now);
        had_patience && self.is_out_of_patience()
    }

    /// The hosts that the output is waiting to see let in.
    pub fn awaited(&self) -> impl Iterator<Item = (SocketAddr, Mounts)> {
        let applicants = self.applicants.iter().filter(|_| self.held_at.is_some());
        applicants.map(|(&address, &(mounts, _))| (address, mounts))
    }

    pub fn has_applicant(&self) -> bool {
        !self.applicants.is_empty()
    }

    pub fn is_out_of_patience(&self) -> bool {
        self.patience.is_zero()
    }
}
