//! Hosts that are dropped again and again.
//!
//! A dropped host rejoins with the next epoch, and each loss costs the wave that is under way. So one
//! that keeps being dropped is excluded instead, and then stays out for ever longer.

use std::{collections::BTreeSet, time::Duration};

use logstep_timing::{FORGIVEN, OVERDUE};

use crate::view::{Exclusion, Host, HostId, Trial, View};

/// A host is excluded if it has been dropped so often before.
const TOLERATED: usize = 2;

/// The recent evictions that a host has seen. Any member may come to propose a view, so each keeps them.
#[derive(Debug, Default)]
pub(super) struct Evictions(Vec<(HostId, Duration)>);

impl Evictions {
    pub fn handle_view(&mut self, before: &View, view: &View, now: Duration) {
        self.0.retain(|&(_, at)| now < at + FORGIVEN);
        let members: BTreeSet<_> = view.hosts.iter().map(|host| host.id).collect();
        let dropped = before.hosts.iter().filter(|host| !members.contains(&host.id));
        self.0.extend(dropped.map(|host| (host.id, now)));
    }

    /// How often a host has been dropped lately.
    pub fn count(&self, host: &Host, now: Duration) -> usize {
        self.0.iter().filter(|&&(id, at)| id == host.id && now < at + FORGIVEN).count()
    }

    /// Whether a host outside the `view` has been dropped lately, has come back, and was dropped again.
    pub fn is_another_flapping(&self, view: &View, now: Duration) -> bool {
        let is_outside = |id| view.hosts.iter().all(|host| host.id != id);
        let mut seen = BTreeSet::new();
        self.0.iter().any(|&(id, at)| now < at + FORGIVEN && is_outside(id) && !seen.insert(id))
    }

    /// The exclusion of a host that is about to be dropped, if that has happened too often.
    pub fn exclusion(&self, host: &Host, now: Duration) -> Option<Exclusion> {
        (self.count(host, now) >= TOLERATED).then(|| Exclusion {
            address: host.address,
            reason: "its link keeps failing, or it keeps being paused".into(),
            trial: Trial::Send { within: OVERDUE },
        })
    }
}
