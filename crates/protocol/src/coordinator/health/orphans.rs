//! Finding a task that takes down its whole host.
//!
//! A host counts the crashes of its nodes, but one that is dead can say nothing, and the leader
//! does not know which host has which task. It does see which tasks are *orphaned*, and have to be
//! dealt again. A task that is orphaned twice is a suspect. The leader sends it to a host of its own
//! choosing, as it does a failed task, and counts a crash if that host is lost too.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    time::Duration,
};

use logstep_collective::view::{HostId, NodeId};
use logstep_store::ranges::RangeSet;

use crate::{
    members::{MemberHost, Members},
    message::health::{Attempt, Cause, Failure, Milestone, Origin, Work},
};

/// Tasks are dealt in order, so the orphans are the lowest pending ones. This many are remembered.
const REMEMBERED: u64 = 1 << 16;

/// The most suspects that one loss adds.
const SUSPECTS: u64 = 256;

/// It outlives epochs, in the leader's [`Memory`](crate::coordinator::Memory).
#[derive(Default)]
pub struct Orphans {
    /// The hosts whose loss has yet to be looked into.
    lost: BTreeSet<HostId>,
    /// The orphans of the loss before.
    earlier: RangeSet,
    suspects: RangeSet,
    /// The host that each suspect was last sent to.
    sent: BTreeMap<u64, (HostId, SocketAddr)>,
}

impl Orphans {
    pub fn handle_epoch(&mut self, lost: BTreeSet<HostId>, has_lost_leader: bool) {
        self.lost.extend(lost);
        // What the old leader knew is gone with it, and the next may be the task's next victim.
        if has_lost_leader {
            self.earlier = (0..u64::MAX).into();
        }
    }

    /// Takes the tasks that are `pending` once an epoch's first claims are in. Gives a crash for
    /// each suspect whose host has been lost.
    pub fn review(&mut self, pending: &RangeSet, members: &Members) -> Vec<Failure> {
        let lost = mem::take(&mut self.lost);
        if lost.is_empty() {
            return Vec::new();
        }
        let orphans = pending.clone().take(REMEMBERED);
        let twice = orphans.within(&mem::replace(&mut self.earlier, orphans.clone()));
        // Suspects skip the queues, so leave most threads to the ordinary deal.
        self.suspects.add(&twice.clone().take(SUSPECTS.min(members.threads().div_ceil(2))));

        let victims = self.sent.extract_if(.., |_, (host, _)| lost.contains(host));
        let victims: Vec<_> = victims.filter(|(task, _)| pending.contains(*task)).collect();
        let crash = |&(task, (host, address)): &(u64, (HostId, SocketAddr))| Failure {
            attempt: Attempt {
                // Count down from the top, so as not to collide with the serials that nodes give out.
                serial: u64::MAX - task,
                work: Work::Map(task.into()),
                input: None,
                is_trial: false,
                milestone: Milestone::default(),
            },
            node: NodeId { host, serial: u32::MAX },
            host_name: address.ip().to_string(),
            epoch: members.epoch(),
            cause: Cause::Crash {
                alone: victims.iter().filter(|(_, it)| it.0 == host).count() == 1,
            },
            message: "its whole host was lost".to_owned(),
            origin: Origin::Unknown,
            has_worked: true,
            has_recovered: false,
            age: Duration::ZERO,
        };
        victims.iter().map(crash).collect()
    }

    pub fn handle_done(&mut self, done: &RangeSet) {
        self.suspects = self.suspects.minus(done);
        self.sent.retain(|&task, _| !done.contains(task));
    }

    pub fn handle_retry(&mut self, task: u64, host: &MemberHost) {
        if self.suspects.contains(task) {
            self.sent.insert(task, (host.id, host.address));
        }
    }

    pub fn suspects(&self) -> &RangeSet {
        &self.suspects
    }
}
