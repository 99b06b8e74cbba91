//! The hosts that pull from this one, and what they have been told.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use logstep_timing::BATCH_TIME;

use super::{Action, Chunk, Notice, chunks::Inventory};
use crate::view::HostId;

/// Bounds a frame, however much a late subscriber has to be told.
const MOST_IN_A_NOTICE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Subscribers(BTreeMap<HostId, Subscriber>);

#[derive(Debug, Default)]
struct Subscriber {
    /// How many of this host's chunks, in order of arrival, it has been told of.
    told: usize,
    next_notice: Duration,
    /// The size of the lease that it has asked for. Every host keeps this, since a subscriber may
    /// learn that this host is the read planner before this host does.
    wanted_lease: Option<u32>,
}

impl Subscribers {
    pub fn reset(&mut self, host: HostId, open: bool) {
        match open {
            true => self.0.insert(host, Subscriber::default()),
            false => self.0.remove(&host),
        };
    }

    pub fn want_lease(&mut self, host: HostId, chunks: u32) {
        if let Some(subscriber) = self.0.get_mut(&host) {
            subscriber.wanted_lease = Some(chunks);
        }
    }

    pub fn grant_leases(
        &mut self,
        actions: &mut VecDeque<Action>,
        mut deal: impl FnMut(HostId, u32) -> Option<Vec<Chunk>>,
    ) {
        for (&host, subscriber) in &mut self.0 {
            if let Some(lease) = subscriber.wanted_lease.and_then(|chunks| deal(host, chunks)) {
                subscriber.wanted_lease = None;
                actions.push_back(Action::Notify(host, Notice::Lease(lease)));
            }
        }
    }

    pub fn notify(&mut self, inventory: &Inventory, now: Duration, actions: &mut VecDeque<Action>) {
        for (&host, subscriber) in &mut self.0 {
            let news = &inventory.arrivals()[subscriber.told..];
            if !news.is_empty() && (now >= subscriber.next_notice || inventory.is_complete()) {
                let notices = news.chunks(MOST_IN_A_NOTICE).map(|news| Notice::Have(news.to_vec()));
                actions.extend(notices.map(|notice| Action::Notify(host, notice)));
                subscriber.told += news.len();
                // A notice for each chunk would make most packets notices.
                subscriber.next_notice = now + BATCH_TIME / 2;
            }
        }
    }

    pub fn next_notice(&self, inventory: &Inventory) -> Option<Duration> {
        let behind =
            self.0.values().filter(|subscriber| subscriber.told < inventory.arrivals().len());
        behind.map(|subscriber| subscriber.next_notice).min()
    }
}
