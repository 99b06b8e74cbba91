//! Who takes part in a job, and in which order.

use std::{net::SocketAddr, ops::Range, time::Duration};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// The members, from one change to the next. An epoch has one view, and then any number of *revisions* of it.
///
/// Hosts are listed by seniority, the longest-serving first, so that a newcomer never displaces the
/// leader. Ranks count the nodes in that order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The epoch whose record holds this view.
    pub epoch: Epoch,
    /// How many revisions the job has had in all its epochs, up to and including this view.
    #[serde(default)]
    pub revisions: u32,
    /// Whether it goes on with the epoch of the view before, and so with the same leader.
    #[serde(default)]
    pub is_revision: bool,
    /// Every host has at least one node.
    pub hosts: Vec<Host>,
    /// Hosts that are alive, and left out because something is wrong with them.
    pub excluded: Vec<Exclusion>,
}

/// Why a host is left out. It stays out until it has passed its trial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// Where it listens. This names it even after its command has been started again.
    pub address: SocketAddr,
    /// What it had mounted.
    pub mounts: Mounts,
    /// What is wrong, for people.
    pub reason: String,
    /// How it can show that it is mended.
    pub trial: Trial,
}

/// Work for an excluded host, of the kind that went badly there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trial {
    /// Run map tasks on every thread, and drop their pairs.
    Tasks {
        /// Tasks that have succeeded on other hosts.
        tasks: Range<u64>,
        /// How long each may take, if that matters.
        within: Option<Duration>,
    },
    /// Read the shared files, and make a file durable in the state folder.
    Write {
        /// How long that may take, if it matters.
        within: Option<Duration>,
    },
    /// Exchange some blocks with a member.
    Send {
        /// How long that may take.
        within: Duration,
    },
    /// Do as for a write, then find all that the launch has found.
    Plan,
}

/// One run of the command on one machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Drawn afresh each time the command starts.
    pub id: HostId,
    /// Where the command itself listens. Its nodes use the same IP address.
    pub address: SocketAddr,
    /// The code that it runs the job with.
    pub build: Build,
    /// What it had mounted as it started.
    pub mounts: Mounts,
    /// The one that it was started with.
    #[serde(default)]
    pub umask: Umask,
    /// Worker threads of each node.
    pub threads: u16,
    /// The memory budget of each node.
    pub memory_bytes: u64,
    /// Its live node processes.
    pub nodes: Vec<Node>,
}

/// Equal for hosts whose programs give the same answers. Their engines may differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build(pub u64);

/// Equal for hosts that have the same file systems mounted in the same places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mounts(pub u32);

/// The rights that new files are denied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Umask {
    /// As in a mode.
    pub bits: u16,
    /// Whether it is known to be that of the user's own shell, and not of a login on another machine.
    pub is_users: bool,
}

impl Umask {
    /// The one that hosts with these two share: the user's if that is known, or else one that denies what either does.
    pub fn and(self, other: Self) -> Self {
        match (self.is_users, other.is_users) {
            (true, false) => self,
            (false, true) => other,
            _ => Self { bits: self.bits | other.bits, ..self },
        }
    }
}

/// One node process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Counts the processes that its host has started, so a restarted node is a new one.
    pub serial: u32,
    /// Where it listens.
    pub port: u16,
}

/// Numbers the terms of a job's leaders. The first is 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Display,
)]
pub struct Epoch(pub u32);

/// Numbers the views of a job, whether they open an epoch or revise one. The first is 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Display,
)]
pub struct ViewId(pub u32);

/// A node's place in a view. It means nothing in any other.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
pub struct Rank(pub u32);

/// Names one run of the command on one machine, and is never used again.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[display("{_0:016x}")]
pub struct HostId(pub u64);

/// Names one node process, in every epoch, and is never used again.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[display("{host}.{serial}")]
pub struct NodeId {
    /// The command that started it.
    pub host: HostId,
    /// See [`Node::serial`].
    pub serial: u32,
}

impl View {
    /// A view with no exclusions.
    pub fn new(epoch: Epoch, hosts: Vec<Host>) -> Self {
        Self { epoch, revisions: 0, is_revision: false, hosts, excluded: Vec::new() }
    }

    /// The view that opens the epoch after that of the one `before`, if there was any.
    pub fn after(before: Option<&Self>, hosts: Vec<Host>, excluded: Vec<Exclusion>) -> Self {
        let (epoch, revisions) = before.map_or((Epoch(0), 0), |it| (it.epoch, it.revisions));
        Self { epoch: epoch.next(), revisions, is_revision: false, hosts, excluded }
    }

    /// Turns a view that would open the next epoch into a revision of the one `before`. Its id stays the same.
    pub fn revise(&mut self, before: &Self) {
        (self.epoch, self.revisions) = (before.epoch, before.revisions.saturating_add(1));
        self.is_revision = true;
    }

    /// Its number.
    pub fn id(&self) -> ViewId {
        ViewId(self.epoch.0.saturating_add(self.revisions))
    }

    /// The number of nodes.
    pub fn node_count(&self) -> usize {
        self.hosts.iter().map(|host| host.nodes.len()).sum()
    }

    /// Every node, in rank order.
    pub fn nodes(&self) -> impl Iterator<Item = (&Host, Node)> {
        self.hosts.iter().flat_map(|host| host.nodes.iter().map(move |&node| (host, node)))
    }

    /// Every node's name, in rank order.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().map(|(host, node)| NodeId { host: host.id, serial: node.serial })
    }

    /// Every host with the ranks of its nodes.
    pub fn host_ranks(&self) -> impl Iterator<Item = (&Host, Range<u32>)> {
        self.hosts.iter().scan(0, |next, host| {
            let first = *next;
            *next += host.nodes.len() as u32;
            Some((host, first..*next))
        })
    }

    /// The rank of a node, if it is a member.
    pub fn rank_of(&self, id: NodeId) -> Option<Rank> {
        self.node_ids().position(|member| member == id).map(|rank| Rank(rank as u32))
    }

    /// The name and address of the node at a rank.
    pub fn node_at(&self, rank: Rank) -> Option<(NodeId, SocketAddr)> {
        let (host, ranks) = self.host_ranks().find(|(_, ranks)| ranks.contains(&rank.0))?;
        let node = host.nodes[(rank.0 - ranks.start) as usize];
        let id = NodeId { host: host.id, serial: node.serial };
        Some((id, SocketAddr::new(host.address.ip(), node.port)))
    }
}

impl Trial {
    /// How long it may take, if that matters.
    pub fn limit(&self) -> Option<Duration> {
        match *self {
            Self::Tasks { within, .. } | Self::Write { within } => within,
            Self::Send { within } => Some(within),
            Self::Plan => None,
        }
    }
}

impl Exclusion {
    /// For a host that is set up differently from the others, such as one with a bad mount.
    pub fn for_setup(&Host { address, mounts, .. }: &Host, reason: String) -> Self {
        Self { address, mounts, reason, trial: Trial::Write { within: None } }
    }

    /// For a host that cannot plan the job as the others do, such as one that lacks an input.
    pub fn for_plan(&Host { address, mounts, .. }: &Host, reason: String) -> Self {
        Self { address, mounts, reason, trial: Trial::Plan }
    }
}

impl Epoch {
    /// The epoch after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl ViewId {
    /// That of the view after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Rank {
    /// The node that writes an epoch's commit records.
    pub const LEADER: Self = Self(0);

    /// For indexing a table with an entry for each node.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}
