//! Hosts that are dropped again and again.
//!
//! A dropped host rejoins with the next view, and each loss costs the wave that is under way. So one
//! that keeps being dropped is excluded instead, and then stays out for ever longer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_timing::{FORGIVEN, OVERDUE};

use super::message::Statement;
use crate::view::{Exclusion, Host, HostId, Trial, View};

/// A host is excluded if it has been dropped so often before.
const TOLERATED: usize = 2;

/// The recent evictions that a host has seen. Any member may come to propose a view, so each keeps them.
#[derive(Debug, Default)]
pub(super) struct Evictions(Vec<Eviction>);

#[derive(Debug)]
struct Eviction {
    host: HostId,
    at: Duration,
    /// Whether the host has since said that it was paused.
    is_owned: bool,
}

impl Evictions {
    pub fn handle_view(&mut self, before: &View, view: &View, now: Duration) {
        self.0.retain(|it| now < it.at + FORGIVEN);
        let members: BTreeSet<_> = view.hosts.iter().map(|host| host.id).collect();
        let dropped = before.hosts.iter().filter(|host| !members.contains(&host.id));
        self.0.extend(dropped.map(|host| Eviction { host: host.id, at: now, is_owned: false }));
    }

    /// Takes what the hosts that ask to come back say.
    pub fn handle_applicants<'a>(&mut self, applicants: impl Iterator<Item = &'a Statement>) {
        for says in applicants.filter(|says| says.was_paused) {
            let latest = self.0.iter_mut().rfind(|it| it.host == says.host.id);
            latest.into_iter().for_each(|it| it.is_owned = true);
        }
    }

    /// How often a host has been dropped lately.
    pub fn count(&self, host: &Host, now: Duration) -> usize {
        self.recent(now).filter(|it| it.host == host.id).count()
    }

    /// Whether a host has been dropped too often for what it knows to have been its own pauses.
    pub fn keeps_being_paused(&self, host: &Host, now: Duration) -> bool {
        self.recent(now).filter(|it| it.host == host.id && it.is_owned).count() >= TOLERATED
    }

    /// Whether another host, which is outside the `view`, has been dropped again and again in turn with
    /// this one. One that was gone before this one's first loss says nothing of it.
    pub fn takes_turns_with_another(&self, host: &Host, view: &View, now: Duration) -> bool {
        let is_outside = |id| view.hosts.iter().all(|host| host.id != id);
        let mut seen = BTreeSet::new();
        self.recent(now)
            .any(|it| !seen.insert(it.host) && is_outside(it.host) && seen.contains(&host.id))
    }

    /// The exclusion of a host that is about to be dropped, if that has happened too often. Where
    /// most hosts of the `view` keep being dropped, it must stand out among them.
    pub fn exclusion(&self, host: &Host, view: &View, now: Duration) -> Option<Exclusion> {
        let usual = || {
            let mut counts = BTreeMap::<_, usize>::new();
            self.recent(now).for_each(|it| *counts.entry(it.host).or_default() += 1);
            let others = view.hosts.iter().filter(|other| other.id != host.id);
            let mut counts: Vec<_> =
                others.map(|it| counts.get(&it.id).copied().unwrap_or(0)).collect();
            counts.sort_unstable();
            counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        let count = self.count(host, now);
        (count >= TOLERATED && count >= TOLERATED + 2 * usual()).then(|| Exclusion {
            address: host.address,
            mounts: host.mounts,
            reason: "its link keeps failing, or it keeps being paused".into(),
            trial: Trial::Send { within: OVERDUE },
        })
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Eviction> {
        self.0.iter().filter(move |it| now < it.at + FORGIVEN)
    }
}
