//! Finding a task that takes down its whole host.
//!
//! A host counts the crashes of its nodes, but one that is dead can say nothing, and the leader
//! does not know which host has which task. It does see which tasks are *orphaned*, and have to be
//! dealt again. A task that is orphaned twice is a suspect. The leader sends it to a host of its own
//! choosing, as it does a failed task, and counts a crash if that host is lost too.
//!
//! Where hosts are lost whatever they run, a long task is bound to be on some of them. So a loss
//! counts only if it was unlikely, at the rate at which the other hosts have been lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    time::Duration,
};

use logstep_collective::view::{HostId, NodeId};
use logstep_store::ranges::RangeSet;
use logstep_timing::ROUND;

use crate::{
    members::{MemberHost, Members},
    message::health::{Attempt, Cause, Failure, Milestone, Origin, Work},
};

/// Tasks are dealt in order, so the orphans are the lowest pending ones. This many are remembered.
const REMEMBERED: u64 = 1 << 16;

/// The most suspects that one loss adds.
const SUSPECTS: u64 = 256;

/// A task is a suspect once it has been orphaned by this many losses, which it may have caused.
const FIRST_LOSSES: u64 = 2;

/// A loss that had this chance of happening anyway is not held against a task.
const LIKELY: f64 = 0.1;

/// It outlives epochs, in the leader's [`Memory`](crate::coordinator::Memory).
#[derive(Default)]
pub struct Orphans {
    /// The hosts whose loss has yet to be looked into.
    lost: BTreeSet<HostId>,
    /// The orphans of the loss before.
    earlier: RangeSet,
    suspects: RangeSet,
    /// Where each suspect was last sent.
    sent: BTreeMap<u64, Sent>,
    /// How many of the hosts that each was sent to have been lost.
    victims: BTreeMap<u64, u64>,
    /// How many hosts have been lost in all.
    losses: u64,
    /// When this node's first epoch began, and its latest, by its own clock.
    first_epoch: Option<Duration>,
    epoch: Duration,
}

#[derive(Clone, Copy)]
struct Sent {
    host: HostId,
    address: SocketAddr,
    /// When the epoch began in which it was sent.
    epoch: Duration,
}

impl Orphans {
    pub fn handle_epoch(&mut self, lost: BTreeSet<HostId>, has_lost_leader: bool, now: Duration) {
        self.first_epoch.get_or_insert(now);
        (self.epoch, self.losses) = (now, self.losses + lost.len() as u64);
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

        let orphaned = self.sent.extract_if(.., |_, sent| lost.contains(&sent.host));
        let orphaned: Vec<_> = orphaned.filter(|(task, _)| pending.contains(*task)).collect();
        let mut on_host = BTreeMap::<HostId, usize>::new();
        for (task, sent) in &orphaned {
            *self.victims.entry(*task).or_default() += 1;
            *on_host.entry(sent.host).or_default() += 1;
        }
        let crash = |&(task, Sent { host, address, .. }): &(u64, Sent)| Failure {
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
            cause: Cause::Crash { alone: on_host[&host] == 1 },
            message: "its whole host was lost".to_owned(),
            origin: Origin::Unknown,
            has_worked: true,
            has_recovered: false,
            age: Duration::ZERO,
        };
        let is_telling = |(task, sent): &&(u64, Sent)| self.chance(*task, sent, members) < LIKELY;
        orphaned.iter().filter(is_telling).map(crash).collect()
    }

    pub fn handle_done(&mut self, done: &RangeSet) {
        self.suspects = self.suspects.minus(done);
        self.sent.retain(|&task, _| !done.contains(task));
        self.victims.retain(|&task, _| !done.contains(task));
    }

    pub fn handle_retry(&mut self, task: u64, host: &MemberHost) {
        if self.suspects.contains(task) {
            self.sent
                .insert(task, Sent { host: host.id, address: host.address, epoch: self.epoch });
        }
    }

    pub fn suspects(&self) -> &RangeSet {
        &self.suspects
    }

    /// About the chance that any one host would have been lost since a task was sent.
    fn chance(&self, task: u64, sent: &Sent, members: &Members) -> f64 {
        let others = self.losses.saturating_sub(FIRST_LOSSES + self.victims[&task]);
        let watched = (self.epoch - self.first_epoch.unwrap_or_default()).max(ROUND);
        let share = (self.epoch - sent.epoch).div_duration_f64(watched);
        share * others as f64 / members.hosts().len() as f64
    }
}
