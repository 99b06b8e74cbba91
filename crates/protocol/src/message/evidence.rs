//! What real work shows of the hosts that do it. The [`judge`](crate::judge) weighs it.

use std::{collections::BTreeMap, time::Duration};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

/// What some nodes have measured. A node measures each thing at most once a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// New since the last report: map tasks that a node has finished.
    pub tasks: Vec<(Rank, Timed)>,
    /// New since the last report: bytes that a node has made durable, or is still writing.
    pub writes: Vec<(Rank, Timed)>,
    /// The links between hosts in the shuffle under way, once that has lasted a round. A host is
    /// named by its first rank.
    pub links: BTreeMap<(Rank, Direction), Links>,
    /// The ranks whose host is still loading the shared files.
    pub loading: RangeSet,
    /// How much of them each such host has. It is named by one of its ranks.
    pub loaded_percent: Vec<(Rank, u8)>,
    /// The longest that any other host took to load them.
    pub loaded_in: Duration,
}

/// An amount of work, and how long it took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timed {
    /// Tasks, or bytes.
    pub amount: u64,
    /// The time, added up over threads.
    pub took: Duration,
}

/// Which of a host's links are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    /// Those that it sends on.
    Out,
    /// Those that it receives on.
    In,
}

/// What the senders' kernels say of some links of one host. A link's rate is its bytes over the time
/// in which it had any on their way, so neither an idle sender nor a slow reader lowers it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Links {
    /// How many of them had bytes on their way for longer than a few round trips.
    pub strained: u32,
    /// The rate of the best, in bytes a second. The host can move at least this much.
    pub best_rate: f32,
    /// The sum of their rates. The host has moved at most this much.
    pub total_rate: f32,
    /// The share of segments that had to be sent again, on the link where that is lowest.
    pub least_loss: f32,
    /// The longest that any of them had bytes on their way.
    pub busy: Duration,
    /// The hosts at their other ends.
    pub peers: Peers,
}

/// Some hosts, each named by its first rank. Only so many are named that a few can be told from more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers([Option<Rank>; 4]);

impl Peers {
    /// Those that are named.
    pub fn iter(self) -> impl Iterator<Item = Rank> {
        self.0.into_iter().flatten()
    }
}

impl FromIterator<Rank> for Peers {
    fn from_iter<T: IntoIterator<Item = Rank>>(ranks: T) -> Self {
        let mut peers = Self::default();
        for rank in ranks {
            let place = peers.0.iter_mut().find(|place| place.is_none_or(|it| it == rank));
            place.into_iter().for_each(|place| *place = Some(rank));
        }
        peers
    }
}

impl Evidence {
    /// Takes in what other nodes have measured.
    pub fn add(&mut self, other: Self) {
        self.tasks.extend(other.tasks);
        self.writes.extend(other.writes);
        other.links.into_iter().for_each(|(end, links)| self.add_links(end, links));
        self.loading.add(&other.loading);
        self.loaded_percent.extend(other.loaded_percent);
        self.loaded_in = self.loaded_in.max(other.loaded_in);
    }

    /// Takes in more links of one host.
    pub fn add_links(&mut self, end: (Rank, Direction), more: Links) {
        self.links.entry(end).and_modify(|links| links.add(more)).or_insert(more);
    }

    /// The fields that describe a state rather than an event.
    #[must_use]
    pub fn levels(&self) -> Self {
        Self { tasks: Vec::new(), writes: Vec::new(), ..self.clone() }
    }
}

impl Timed {
    /// Takes in more work.
    pub fn add(&mut self, other: Self) {
        self.amount = self.amount.saturating_add(other.amount);
        self.took = self.took.saturating_add(other.took);
    }

    /// The seconds for each task or byte.
    pub fn pace(self) -> f64 {
        self.took.as_secs_f64() / self.amount.max(1) as f64
    }
}

impl Links {
    fn add(&mut self, other: Self) {
        self.strained = self.strained.saturating_add(other.strained);
        self.best_rate = self.best_rate.max(other.best_rate);
        self.total_rate += other.total_rate;
        self.least_loss = self.least_loss.min(other.least_loss);
        self.busy = self.busy.max(other.busy);
        self.peers = self.peers.iter().chain(other.peers.iter()).collect();
    }
}
