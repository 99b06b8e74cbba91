//! Teams for *strays*: complete groups that are small enough for one node, and have no home.
//!
//! Their tasks were spread, as the last few always are, or they were left between two stages. A wave of all nodes is the
//! quickest way to reduce them, but any loss ends that. So while hosts keep being lost, their tasks are saved, and each is
//! given to a [team](super::teams) that reads its pairs from storage.

use std::time::Duration;

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use super::{Coordinator, activity::Activity, wave::Wave};

/// After so many epochs that have saved nothing, a group of a later stage is a stray whatever its size. It may be one
/// long call, for which no wave can be made short enough.
const FUTILE_EPOCHS: u32 = 2;

impl Coordinator {
    /// Starts a team for each stray whose pairs are saved, as far as nodes are free. Gives all strays.
    pub(super) fn start_strays(&mut self, now: Duration) -> RangeSet {
        let strays =
            Vec::from_iter(self.ledger.shape().stages().map(|it| (it, self.strays(it, now))));
        let all: RangeSet = strays.iter().map(|(_, groups)| groups).collect();
        if all.is_empty() {
            return all;
        }
        let busy = self.teams.ranks_at_work().plus(&self.teams.silent);
        // The leader's node has other work, so it comes last.
        let ranks = self.members.reducers().into_iter().rev().map(|(rank, _)| rank);
        let mut free = ranks.filter(|rank| !busy.contains(rank.0.into()));
        let unsaved = self.ledger.shape().groups_fed_by(Stage::FIRST, self.map.scheduler.held());
        for (stage, groups) in strays.into_iter().rev() {
            for (group, rank) in groups.minus(&unsaved).iter().zip(&mut free) {
                let Some(members) = self.members.only(rank) else { continue };
                let pairs = (&RangeSet::default(), self.ledger.manifests(stage));
                let wave = Wave::start(
                    stage,
                    group.into(),
                    &self.ledger,
                    pairs,
                    &members.among_others(),
                    now,
                );
                self.commits.handle_wave_start(stage, &group.into());
                self.teams.start((rank, members), wave, now);
                self.activity = Activity::Teams;
            }
        }
        all
    }

    /// Whether some are waiting for their tasks to be saved.
    pub(super) fn do_strays_need_a_save(&self, now: Duration) -> bool {
        let tasks = || self.ledger.shape().units_of(Stage::FIRST, &self.strays(Stage::FIRST, now));
        matches!(self.activity, Activity::Idle | Activity::Teams)
            && self.map.scheduler.held().meets(&tasks())
    }

    /// Those of one stage that have no team yet.
    fn strays(&self, stage: Stage, now: Duration) -> RangeSet {
        let shape = self.ledger.shape();
        let is_for_teams =
            shape.has_groups(stage) && !shape.is_last(stage) && self.pacing.is_chain_quick();
        if !is_for_teams || !self.pacing.are_teams_safer(now) {
            return RangeSet::default();
        }
        let complete = self
            .complete_groups(stage)
            .minus(&self.teams.groups())
            .minus(&self.teams.left_to_all());
        let homeless =
            complete.minus(&self.map.scheduler.homes.by_rank(&complete).values().collect());
        match stage != Stage::FIRST && self.futile_epochs() >= FUTILE_EPOCHS {
            true => homeless,
            false => self.map.small_among(&homeless, &self.ledger, &self.members),
        }
    }
}
