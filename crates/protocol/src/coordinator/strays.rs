//! *Strays*: complete groups that a team could reduce, and that have no home.
//!
//! Their tasks were spread, or they were left between two stages. The team of all is the quickest way to reduce them,
//! but any loss ends that. So while hosts keep being lost, their tasks are saved, and each is given to a
//! [team](super::teams) that reads its pairs from storage. So is any group whose own team was lost between its stages.

use std::time::Duration;

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use super::{Coordinator, activity::Activity, forming::Candidate};

impl Coordinator {
    /// Says that the later stages of named groups run a user's commands, which may take hours and read what the first
    /// stage has saved. All groups then become strays after that, so a loss costs only the commands of one node.
    pub fn expect_commands(&mut self) {
        self.teams.expects_commands = self.ledger.shape().has_named_groups();
    }

    /// All strays that have no team yet, and those whose pairs are saved, the later stages first.
    pub(super) fn find_strays(&self, now: Duration) -> (RangeSet, Vec<Candidate>) {
        let strays = self.ledger.shape().stages().rev().flat_map(|it| self.strays(it, now));
        let mut strays = Vec::from_iter(strays);
        let all = strays.iter().map(|it| &it.groups).collect();
        if !strays.is_empty() {
            let held = self.map.scheduler.held();
            let unsaved = self.ledger.shape().groups_fed_by(Stage::FIRST, held);
            strays.retain(|it| !it.groups.meets(&unsaved));
        }
        (all, strays)
    }

    /// Whether some are waiting for their tasks to be saved.
    pub(super) fn do_strays_need_a_save(&self, now: Duration) -> bool {
        let is_unsaved = |it: &Candidate| {
            self.map.scheduler.held().meets(&self.ledger.shape().units_of(it.stage, &it.groups))
        };
        matches!(self.activity, Activity::Idle | Activity::Teams)
            && self.teams.wave_of_all().is_none()
            && self.strays(Stage::FIRST, now).iter().any(is_unsaved)
    }

    /// Those of one stage that have no team yet.
    fn strays(&self, stage: Stage, now: Duration) -> Vec<Candidate> {
        let Self { ledger, teams, pacing, .. } = self;
        let is_for_teams = ledger.shape().has_groups(stage)
            && !ledger.shape().is_last(stage)
            && pacing.is_chain_quick();
        let (are_safer, is_later) = (pacing.are_teams_safer(now), stage != Stage::FIRST);
        let has_had_team = teams.tried_in(stage);
        let has_commands = is_later && teams.expects_commands;
        if !is_for_teams || !are_safer && !has_commands && has_had_team.is_empty() {
            return Vec::new();
        }
        let complete =
            self.complete_groups(stage).minus(&teams.groups()).minus(&teams.left_to_all());
        if has_commands {
            return self.side_by_side(stage, &complete);
        }
        let homeless = complete.minus(&self.map.scheduler.homes.groups());
        let size_of = self.map.sizes(ledger, &self.members);
        let candidate = |group| {
            let size = size_of(group).filter(|_| are_safer);
            let size = size.or(has_had_team.contains(group).then_some(1))?;
            // A later stage has far fewer pairs, and may be one call.
            let size = teams.least_size(stage, group).max(if is_later { 1 } else { size });
            Some(Candidate { stage, groups: group.into(), home: RangeSet::default(), size })
        };
        homeless.iter().filter_map(candidate).collect()
    }

    /// Shares some `groups` out among the free nodes, and gives none more than its threads take at once.
    fn side_by_side(&self, stage: Stage, groups: &RangeSet) -> Vec<Candidate> {
        let Self { members, teams, .. } = self;
        let free = members.rank_set().minus(&teams.ranks_at_work()).minus(&teams.silent);
        let each =
            groups.len().div_ceil(free.len().max(1)).clamp(1, members.threads_a_node().max(1));
        let candidate = |some: &[u64]| Candidate {
            stage,
            groups: some.iter().map(|&it| it..it + 1).collect(),
            home: RangeSet::default(),
            size: teams.least_size(stage, some[0]).max(1),
        };
        Vec::from_iter(groups.iter()).chunks(each as usize).map(candidate).collect()
    }
}
