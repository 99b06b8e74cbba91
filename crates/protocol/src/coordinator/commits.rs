//! The commit sequence: what waits to be done on storage, one effect at a time.
//!
//! One record takes all the changes that have become ready while the last was being written.

use std::collections::VecDeque;

use logstep_api::{Counters, Stage};
use logstep_store::ranges::RangeSet;

use super::{Effect, Litter};
use crate::{
    message::usage::{GroupCounters, add_counters},
    saved::{files::Change, ledger::Ledger, progress::Progress},
};

#[derive(Default)]
pub struct Commits {
    /// What the next records are to take, in order.
    changes: VecDeque<Change>,
    /// An effect that is not a commit, such as the seal. It starts once no change is waiting.
    request: Option<Effect>,
    /// Whether the latest request is for a delivery, which nothing else waits for.
    is_for_delivery: bool,
    /// Whether the committer is at work.
    is_under_way: bool,
    /// Whether its last effect had only teams' results.
    is_for_teams: bool,
    /// Or whether that was such a request.
    is_delivering: bool,
    /// What saves have recorded of each group's counters since its wave started. The wave's result has those too.
    recorded: GroupCounters,
}

impl Commits {
    pub fn push(&mut self, change: Change) {
        self.changes.push_back(change);
    }

    /// Asks for an effect that is not a commit. Only a halt may take the place of another.
    pub fn request(&mut self, effect: Effect) {
        assert!(
            self.request.is_none() || matches!(effect, Effect::Halt(_)),
            "two requests at once"
        );
        (self.request, self.is_for_delivery) = (Some(effect), false);
    }

    /// The same for a delivery. That leaves the ledger as it is, so other work may start meanwhile.
    pub fn request_for_delivery(&mut self, effect: Effect) {
        self.request(effect);
        self.is_for_delivery = true;
    }

    /// Takes a request back, unless the committer has it already.
    pub fn withdraw_request(&mut self) {
        self.request = None;
    }

    /// Whether no change is waiting to be committed, so that the ledger is up to date.
    pub fn is_settled(&self) -> bool {
        (!self.is_under_way || self.is_delivering) && self.changes.is_empty()
    }

    /// Whether the ledger is up to date for every group that no team has.
    pub fn is_settled_but_for_teams(&self) -> bool {
        (!self.is_under_way || self.is_delivering || self.is_for_teams)
            && self.changes.iter().all(Change::is_of_teams)
    }

    pub fn has_more(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Whether the committer is at work, or has been asked for more than a commit.
    pub fn is_taken(&self) -> bool {
        self.is_under_way || self.request.is_some()
    }

    pub fn has_discard(&self) -> bool {
        self.changes.iter().any(|change| matches!(change, Change::Discarded(_)))
    }

    /// Takes the groups of a wave that starts. No save may be waiting for its commit.
    pub fn handle_wave_start(&mut self, stage: Stage, groups: &RangeSet) {
        if stage == Stage::FIRST {
            self.recorded.remove(groups);
        }
    }

    /// Gives the next effect, unless one is under way. No change may follow a seal.
    pub fn poll_effect(&mut self, is_sealed: bool, ledger: &Ledger) -> Option<Effect> {
        if self.is_under_way {
            return None;
        }
        let effect = if is_sealed || self.changes.is_empty() {
            self.request.take()?
        } else {
            // What a discard costs is worked out from the ledger, so it has a record to itself.
            let together = self.changes.iter().take_while(|it| !it.gives_work_up()).count();
            let changes = Vec::from_iter(self.changes.drain(..together.max(1)));
            let counters = self.count(&changes, ledger);
            Effect::Commit {
                changes,
                counters,
                progress: Progress::default(),
                litter: Litter::default(),
            }
        };
        self.is_under_way = true;
        self.is_delivering = self.is_for_delivery && !matches!(effect, Effect::Commit { .. });
        self.is_for_teams = matches!(&effect, Effect::Commit { changes, .. } if changes.iter().all(Change::is_of_teams));
        Some(effect)
    }

    pub fn handle_outcome(&mut self) {
        assert!(self.is_under_way, "an outcome without an effect");
        self.is_under_way = false;
    }

    /// The job's counters for one record. A task may be in both a save and a wave, and counts with the first.
    fn count(&mut self, changes: &[Change], ledger: &Ledger) -> Counters {
        let (mut counters, mut reduced) = (Counters::new(), ledger.reduced(Stage::FIRST));
        for change in changes {
            match change {
                Change::Mapped { counted, .. } => {
                    let unreduced = ledger.shape().groups(Stage::FIRST).minus(&reduced);
                    add_counters(&mut counters, counted.total(&unreduced, &<_>::default()));
                    self.recorded.add(counted);
                }
                // Part of a group is committed only after all its tasks.
                Change::Reduced(wave) if wave.stage == Stage::FIRST && wave.until.is_none() => {
                    add_counters(&mut counters, wave.counted.total(&wave.groups, &self.recorded));
                    reduced.add(&wave.groups);
                }
                _ => {}
            }
        }
        self.recorded.remove(&reduced);
        counters
    }
}
