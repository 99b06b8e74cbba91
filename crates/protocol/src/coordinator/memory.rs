//! What a node remembers from epoch to epoch, for when it leads.
//!
//! No answer depends on any of it. A leader that lacks it is only slower to find a sick host.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use logstep_collective::view::{HostId, View};

use super::{
    health::Orphans, lost_reducers::LostReducers, pacing::Timings, second_attempts::SecondAttempts,
    teams::History,
};
use crate::judge::Judge;

/// One node's memory of earlier epochs.
#[derive(Default)]
pub struct Memory {
    /// The hosts of the latest view, by seniority.
    hosts: Vec<(HostId, SocketAddr)>,
    pub(super) timings: Timings,
    pub(super) judge: Judge,
    pub(super) orphans: Orphans,
    pub(super) lost_reducers: LostReducers,
    pub(super) second_attempts: SecondAttempts,
    /// The groups that reducers have found bad, each with its cause.
    pub(super) bad_groups: Vec<(u32, String)>,
    pub(super) teams: History,
    /// See [`Ranges::has_lost_a_shuffle`](super::ranges::Ranges::has_lost_a_shuffle).
    pub(super) has_lost_a_shuffle: bool,
    /// The throttle's.
    pub(super) window: Option<f64>,
}

impl Memory {
    /// Takes each view that the node is in, once or more. `now` is by the node's own clock.
    pub fn handle_view(&mut self, view: &View, now: Duration) {
        let members: BTreeSet<_> = view.hosts.iter().map(|host| host.id).collect();
        let excluded: BTreeSet<_> = view.excluded.iter().map(|it| it.address).collect();
        let is_lost =
            |(id, address): &&(_, _)| !members.contains(id) && !excluded.contains(address);
        let lost: BTreeSet<_> = self.hosts.iter().filter(is_lost).map(|&(id, _)| id).collect();
        self.orphans.machines.extend(self.hosts.iter().filter(is_lost).copied());
        let has_lost_leader = self.hosts.first().is_some_and(|(id, _)| lost.contains(id));
        self.lost_reducers.handle_epoch(&lost);
        self.orphans.handle_epoch(lost, has_lost_leader, now);
        self.second_attempts.handle_epoch(has_lost_leader);
        self.hosts = view.hosts.iter().map(|host| (host.id, host.address)).collect();
    }
}
