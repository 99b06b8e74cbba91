//! Finding a task that takes down its whole host.
//!
//! A host counts the crashes of its nodes, but one that is dead can say nothing, and the leader
//! does not know which host has which task. It does see which tasks are *orphaned*, and have to be
//! dealt again. A task that is orphaned twice is a suspect. The leader sends it to a host of its own
//! choosing, as it does a failed task, and counts a crash if that host is lost too. A task with
//! [several attempts](SecondAttempts) may have been on any lost host, though it still runs elsewhere.
//!
//! Where hosts are lost whatever they run, a long task is bound to be on some of them. So a loss
//! counts only if it was unlikely, at the rate at which the other hosts have been lost. And a
//! machine counts only once, since one that keeps being lost has a cause of its own.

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
    coordinator::second_attempts::SecondAttempts,
    members::{MemberHost, Members},
    message::health::{Attempt, Cause, Failure, Milestone, Origin, Work},
};

/// Tasks are dealt in order, so the likeliest orphans are the lowest. This many are remembered.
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
    /// The tasks that nodes had when that loss ended the epoch, if this node led it.
    dealt: Option<RangeSet>,
    /// The orphans of the loss before.
    earlier: RangeSet,
    suspects: RangeSet,
    /// Where each suspect was last sent.
    sent: BTreeMap<u64, Sent>,
    /// Those of the hosts that each was sent to that have been lost.
    victims: BTreeMap<u64, Vec<Sent>>,
    /// The machines whose loss is held against each suspect, by this leader or an earlier one.
    counted: BTreeSet<(u64, SocketAddr)>,
    /// Where each host was that this node has seen lost.
    pub machines: BTreeMap<HostId, SocketAddr>,
    leaders_lost_in_a_row: u32,
    /// How many hosts have been lost under this leader.
    losses: u64,
    /// The most that there have been before a loss.
    most_hosts: usize,
    /// When this leader's first epoch began, and its latest, by this node's clock.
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
        if !lost.is_empty() {
            self.leaders_lost_in_a_row =
                if has_lost_leader { self.leaders_lost_in_a_row + 1 } else { 0 };
        }
        self.lost.extend(lost);
        // What the old leader knew is gone with it, and the next may be the task's next victim.
        if has_lost_leader {
            self.earlier = (0..u64::MAX).into();
            // Nor is it known any more which of the losses so far a task explains.
            (self.losses, self.first_epoch) = (0, Some(now));
        }
    }

    /// Takes the tasks that nodes have as an epoch ends.
    pub fn handle_epoch_end(&mut self, dealt: RangeSet) {
        // Otherwise it has ended before its first claims were in.
        if self.lost.is_empty() {
            self.dealt = Some(dealt);
        }
    }

    /// Takes the tasks that are `pending` once an epoch's first claims are in. Gives a crash for
    /// each suspect whose host has been lost.
    pub fn review(
        &mut self,
        pending: &RangeSet,
        attempts: &SecondAttempts,
        members: &Members,
    ) -> Vec<Failure> {
        let lost = mem::take(&mut self.lost);
        if lost.is_empty() {
            return Vec::new();
        }
        self.find_suspects(pending, &attempts.doubled(), members);

        let orphaned = self.sent.extract_if(.., |_, sent| lost.contains(&sent.host));
        let orphaned: Vec<_> = orphaned.filter(|(task, _)| pending.contains(*task)).collect();
        let mut on_host = BTreeMap::<HostId, usize>::new();
        orphaned.iter().for_each(|(_, sent)| *on_host.entry(sent.host).or_default() += 1);
        for &(task, sent) in &orphaned {
            self.victims.entry(task).or_default().push(sent);
        }
        self.most_hosts = self.most_hosts.max(members.hosts().len() + lost.len());
        // A few tasks may each take down hosts. If many seem to, something else does.
        let are_few = 4 * self.victims.len() <= self.most_hosts;
        let by_all = are_few.then(|| self.explained_by(self.victims.keys().copied(), attempts));
        let mut crashes = Vec::new();
        for (task, sent) in orphaned {
            let explained = by_all.unwrap_or_else(|| self.explained_by([task], attempts));
            if self.chance(explained, &sent) < LIKELY && self.counted.insert((task, sent.address)) {
                crashes.push(crash(task, sent, on_host[&sent.host] == 1, members));
            }
        }
        crashes
    }

    /// Takes a task that an earlier leader has suspected of taking down this `host`.
    pub fn handle_suspect(&mut self, task: u64, host: HostId) {
        self.counted.extend(self.machines.get(&host).map(|&address| (task, address)));
        self.suspects.add(&task.into());
    }

    pub fn handle_done(&mut self, done: &RangeSet) {
        self.suspects = self.suspects.minus(done);
        self.sent.retain(|&task, _| !done.contains(task));
        self.counted.retain(|&(task, _)| !done.contains(task));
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

    /// How often a machine has been lost while it had this suspect.
    pub fn losses_at(&self, task: u64, address: SocketAddr) -> usize {
        self.victims.get(&task).into_iter().flatten().filter(|it| it.address == address).count()
    }

    fn find_suspects(&mut self, pending: &RangeSet, doubled: &RangeSet, members: &Members) {
        let dealt = self.dealt.take();
        let mut orphans = dealt.map_or_else(|| pending.clone(), |dealt| pending.within(&dealt));
        let orphans = orphans.take(REMEMBERED);
        let earlier = mem::replace(&mut self.earlier, orphans.plus(doubled));
        // Suspects skip the queues, so leave most threads to the ordinary deal. But that deal may
        // be what gives each new leader the task, before it can tell which one it is.
        let share =
            if self.leaders_lost_in_a_row > 1 { SUSPECTS } else { members.threads().div_ceil(2) };
        let most = SUSPECTS.min(share);
        self.suspects.add(&orphans.within(&earlier).take(most));
        // A task that had several attempts, and has none left, has been orphaned twice too.
        self.suspects.add(&doubled.within(pending).take(most));
    }

    /// How many of all losses these suspects have caused, if they do take down hosts.
    fn explained_by(&self, tasks: impl IntoIterator<Item = u64>, attempts: &SecondAttempts) -> u64 {
        let (mut unseen, mut victims) = (0, BTreeSet::new());
        for task in tasks {
            unseen += FIRST_LOSSES + attempts.extra_attempts(task);
            victims.extend(self.victims[&task].iter().map(|it| it.host));
        }
        unseen + victims.len() as u64
    }

    /// About the chance that any one host would have been lost since a task was sent, going by the
    /// losses that are not `explained`.
    fn chance(&self, explained: u64, sent: &Sent) -> f64 {
        let others = self.losses.saturating_sub(explained);
        let watched = (self.epoch - self.first_epoch.unwrap_or_default()).max(ROUND);
        let share = (self.epoch - sent.epoch).div_duration_f64(watched);
        share * others as f64 / self.most_hosts as f64
    }
}

fn crash(task: u64, Sent { host, address, .. }: Sent, alone: bool, members: &Members) -> Failure {
    Failure {
        attempt: Attempt::unreported(task, Work::Map(task.into()), Milestone::default()),
        node: NodeId { host, serial: u32::MAX },
        host_name: address.ip().to_string(),
        view_id: members.view_id(),
        cause: Cause::Crash { alone },
        message: "its whole host was lost".to_owned(),
        origin: Origin::LostHost,
        has_worked: true,
        has_recovered: false,
        was_solitary: false,
        age: Duration::ZERO,
    }
}
