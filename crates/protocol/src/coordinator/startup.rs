//! The leader before it has the plan and the ledger.
//!
//! It can deal nothing yet. But if its own host is slow to get the shared files, every other host
//! waits for it. So it already judges hosts, and hands over if it finds its own at fault. It also
//! gives up a reading of the log that has stalled.

use std::{mem, time::Duration};

use logstep_collective::view::View;
use logstep_timing::LONGEST_TICK;

use super::{
    HostStatus, Memory, Renewal, health::Health, pacing::Timings, second_attempts::SecondAttempts,
    teams::History,
};
use crate::{
    judge::Holdup,
    losses::Gaps,
    members::Members,
    message::{
        health::Failure,
        orders::{Assignment, Orders, Pace, Supply},
        record::Halt,
        report::Report,
    },
};

/// Answers reports until a [`Coordinator`](super::Coordinator) takes over.
pub struct Startup {
    pub(super) members: Members,
    pub(super) health: Health,
    pub(super) gaps: Option<Gaps>,
    pub(super) timings: Timings,
    pub(super) second_attempts: SecondAttempts,
    pub(super) window: Option<f64>,
    pub(super) bad_groups: Vec<(u32, String)>,
    pub(super) teams: History,
    pub(super) has_lost_a_shuffle: bool,
    unsaved: Unsaved,
    requested_halt: Option<Halt>,
}

/// Whether any node has finished tasks that are not saved.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unsaved {
    Unknown,
    Nothing,
    Something,
}

impl Startup {
    /// For an epoch that `memory` has been told of. Hosts have lately been lost with these `gaps`.
    pub fn new(view: &View, memory: &mut Memory, gaps: Option<Gaps>) -> Self {
        let members = Members::of(view);
        let health = Health::from_memory(memory, &members);
        let second_attempts = mem::take(&mut memory.second_attempts);
        Self {
            members,
            health,
            gaps,
            timings: mem::take(&mut memory.timings),
            second_attempts,
            window: memory.window,
            bad_groups: memory.bad_groups.clone(),
            teams: memory.teams.clone(),
            has_lost_a_shuffle: memory.has_lost_a_shuffle,
            unsaved: Unsaved::Unknown,
            requested_halt: None,
        }
    }

    /// Goes on in a revised `view`, with these `gaps` between losses. The node has lived for its `age`.
    pub fn handle_revision(
        &mut self,
        (view, gaps): (&View, Option<Gaps>),
        (memory, age): (&mut Memory, Duration),
        now: Duration,
    ) {
        self.health.retire(memory);
        memory.second_attempts = mem::take(&mut self.second_attempts);
        memory.handle_view(view, age);
        (self.members, self.gaps, self.unsaved) = (Members::of(view), gaps, Unsaved::Unknown);
        self.health.start_again(memory, &self.members, now);
        self.second_attempts = mem::take(&mut memory.second_attempts);
    }

    /// Ends the epoch, and leaves what the next leader on this node is to know.
    pub fn retire(mut self, memory: &mut Memory) {
        self.health.retire(memory);
        (memory.timings, memory.second_attempts) = (self.timings, self.second_attempts);
    }

    /// Takes the status of the leader's host.
    pub fn handle_host_status(&mut self, status: HostStatus) {
        self.health.host_status = status;
    }

    /// Takes a sum of reports. Gives its answer, and perhaps a request for a new epoch.
    pub fn handle_report(&mut self, report: Report, now: Duration) -> (Orders, Option<Renewal>) {
        self.requested_halt = report.requested_halt(self.members.nodes());
        let may_leave = report.has_one_that_stays(self.members.nodes());
        let Report { claims, evidence, health, silent, unheard, .. } = report;
        if !claims.finished.is_empty() {
            self.unsaved = Unsaved::Something;
        } else if self.unsaved == Unsaved::Unknown && silent.is_empty() && unheard.is_empty() {
            self.unsaved = Unsaved::Nothing;
        }
        let late = health.delays.ranks.clone();
        let holdup = Holdup { needs_everyone: false, needs_leader: true, late, silent };
        self.health.handle_evidence(&evidence, &holdup, &self.members, now);
        let renewal = self.health.handle_early_report(health, &self.members, now);
        let pace =
            Pace { pause: LONGEST_TICK, supply: Supply::Unknown, may_leave, ..Pace::default() };
        let assignment = Assignment { pace, ..Assignment::default() };
        let commands = self.health.poll_copies(&self.members).into_iter().collect();
        (Orders { assignment, commands, ..Orders::default() }, renewal)
    }

    /// Gives failures that the leader has found itself. Its host keeps them for later leaders.
    pub fn poll_findings(&mut self) -> Vec<Failure> {
        self.health.poll_findings()
    }

    /// The halt that has been asked for, if every node has reported and none has a finished task.
    pub fn halt_with_nothing_to_save(&self) -> Option<Halt> {
        self.requested_halt.clone().filter(|_| self.unsaved == Unsaved::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, Host, HostId, Node};

    use super::*;
    use crate::message::report::Claims;

    /// Whether a leader that has been asked to stop halts after each of these reports of its two nodes.
    fn halts_after<const N: usize>(reports: [Report; N]) -> [bool; N] {
        let host = |number: u8| Host {
            id: HostId(number.into()),
            address: ([127, 0, 0, number], 1).into(),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 1 << 20,
            nodes: vec![Node { serial: 0, port: 2 }],
        };
        let view = View::new(Epoch(2), (1..=2).map(host).collect());
        let mut startup = Startup::new(&view, &mut Memory::default(), None);
        reports.map(|report| {
            startup.handle_report(Report { stop: true, ..report }, Duration::ZERO);
            startup.halt_with_nothing_to_save().is_some()
        })
    }

    #[test]
    fn a_leader_without_the_plan_stops_only_once_no_node_can_have_a_task_to_save() {
        let partial = || Report { silent: 1.into(), ..Report::default() };
        let claims = Claims { finished: 7.into(), ..Claims::default() };
        let holding = Report { claims, ..Report::default() };
        assert_eq!(halts_after([partial(), holding, Report::default()]), [false; 3]);
        assert_eq!(halts_after([partial(), Report::default()]), [false, true]);
    }
}
