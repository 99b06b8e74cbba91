//! What the whole cluster does together, besides mapping and saving: waves, repairs and the output.
//!
//! ```text
//!   Idle --+--> Teams --+--> Idle
//!          |            +--(part of a group)--> AwaitingSave --> Idle
//!          +--> (Teams -->) Ranges --> Idle
//!          +--> Assembling --> Sealing --> Publishing --> Concluding
//! ```
//!
//! A step that finds damage leads to `Verifying`.

use std::{collections::BTreeSet, mem, time::Duration};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use super::{
    Coordinator, audit_failed,
    damage::{self, Findings},
    wave::Wave,
};
use crate::{
    message::{
        answer::{Answer, Answers, Damage},
        orders::{Command, Step},
        team::TeamId,
    },
    saved::files::{Change, Reduced},
};

pub enum Activity {
    Idle,
    /// Some [teams](super::teams) are at work, or their results are being committed. More may start meanwhile.
    Teams,
    /// The last stage's [ranges](super::ranges) are being dealt.
    Ranges,
    /// A wave has reduced part of a group. Later waves must reduce the rest from the same map
    /// output, even after a failure, so this change is committed only once these tasks are saved.
    AwaitingSave(Option<Change>, RangeSet),
    /// Other hosts are looking for reported damage, as this team.
    Verifying(TeamId, Option<Answers>),
    /// The job's own output is being [made](super::assembly).
    Assembling,
    /// The committer appends the seal, and starts to publish.
    Sealing,
    /// The nodes do their share in publishing.
    Publishing,
    /// The committer goes on publishing.
    Concluding,
    /// The committer records that the launch has ended.
    Halted,
}

impl Activity {
    /// Whether the log ends with a seal, so that nothing may be added to it.
    pub fn is_sealed(&self) -> bool {
        matches!(self, Self::Publishing | Self::Concluding)
    }

    /// Whether the last record of the launch has been decided.
    pub fn is_final(&self) -> bool {
        self.is_sealed() || matches!(self, Self::Sealing | Self::Halted)
    }

    /// In a few words, unless another part of the coordinator has better ones.
    pub fn describe(&self) -> Option<&'static str> {
        match self {
            Self::Verifying(..) => Some("checking files that seem damaged"),
            Self::Sealing | Self::Publishing | Self::Concluding => Some("writing the output"),
            _ => None,
        }
    }
}

impl Coordinator {
    /// Starts whatever is due. The ledger must be up to date.
    pub(super) fn start_activity(&mut self, now: Duration) {
        assert!(self.commits.is_settled(), "an activity would start from an old ledger");
        match mem::replace(&mut self.activity, Activity::Idle) {
            Activity::AwaitingSave(change, tasks) if self.are_saved_as_read(&tasks) => {
                change.into_iter().for_each(|change| self.commits.push(change));
            }
            Activity::Idle if self.assembly.has_damage() => self.verify_assembly(),
            Activity::Idle if self.health.is_judging(now) || self.must_save_first(now) => {}
            Activity::Idle if self.is_output_held() => {}
            Activity::Idle if self.health.host_status.objection.is_some() => {}
            Activity::Idle if self.ledger.is_finished() && self.map.is_listed() => self.finish(now),
            Activity::Idle if self.is_stopping() => {}
            Activity::Idle if self.start_teams(now) => {}
            Activity::Idle if self.start_ranges_from_storage(now) => {}
            Activity::Idle if self.leaving_since.is_some() => {}
            // A wave that cuts a group must read the very attempts that are saved.
            Activity::Idle if self.saves.is_resumed() => {}
            Activity::Idle if self.levels.silent == 0 && !self.levels.has_unheard => {
                self.start_wave(now)
            }
            unchanged => self.activity = unchanged,
        }
    }

    /// The unsaved tasks whose pairs the team of all, or what follows its wave, has read.
    pub(super) fn tasks_in_use(&self) -> RangeSet {
        let tasks = match &self.activity {
            Activity::AwaitingSave(_, tasks) => Some(tasks),
            _ => self.ranges.unsaved().or(self.teams.wave_of_all().map(Wave::unsaved)),
        };
        tasks.cloned().unwrap_or_default()
    }

    /// Whether that work cannot be committed before they are saved.
    pub(super) fn needs_a_save(&self, now: Duration) -> bool {
        let is_cut = matches!(self.activity, Activity::AwaitingSave(..))
            || self.teams.wave_of_all().is_some_and(Wave::is_partial)
            || self.ranges.needs_a_save(self.pacing.stint(now), now);
        is_cut && self.map.scheduler.held().meets(&self.tasks_in_use())
    }

    /// Takes the answers of a `team` to [`Step::Verify`], and goes on once every node has answered.
    pub(super) fn handle_opinions(&mut self, team: TeamId, more: Answers, now: Duration) {
        let Activity::Verifying(witnesses, answers) = &mut self.activity else { return };
        Answers::add(answers, (team == *witnesses).then_some(more), 0);
        let Some(sum) = Answers::take_if_over(answers, self.members.nodes()) else { return };
        self.activity = Activity::Idle;
        match sum {
            Answer::Verified(opinions) => {
                let Findings { confirmed, faults } = damage::weigh(&opinions, &self.members);
                self.health.convict(faults);
                let confirmed = BTreeSet::from_iter(confirmed);
                self.repair(opinions.damaged.iter().filter(|it| confirmed.contains(&it.file)));
            }
            trouble => self.handle_trouble(trouble, now),
        }
    }

    /// Takes an answer of all nodes that is not what they were asked for.
    pub(super) fn handle_trouble(&mut self, trouble: Answer, now: Duration) {
        self.activity = Activity::Idle;
        match trouble {
            Answer::Failed(_) => self.health.renew_for_failed_work(now),
            Answer::Damaged(damage) => self.handle_damage(&damage, false),
            Answer::BadGroups(groups) => self.handle_bad_groups(groups),
            _ => self.halt(audit_failed("the nodes' answers")),
        }
    }

    /// Whether the groups that are complete are to be reduced now, and not wait for more.
    pub(super) fn is_wave_due(&self, now: Duration) -> bool {
        self.is_map_over()
            || self.teams.has_had_turn
            || self.deliveries.is_wave_due(now) && self.assembly.is_idle()
            || self.map.is_listed()
                && self.pacing.is_tapering(self.map.time_left(&self.members), now)
            || self.pacing.is_wave_due(self.longest_wait(now), self.levels.fullest, now)
    }

    /// Has the team of all take the groups that no smaller one will.
    fn start_wave(&mut self, now: Duration) {
        if let Some((stage, group)) = self.bad_group_in_the_way() {
            self.commits.push(Change::Abandoned { stage, group });
        } else if let Some((stage, groups)) = self.ripe_groups(self.is_wave_due(now)) {
            if self.ledger.shape().is_last(stage) && self.is_delivering() {
                return;
            }
            self.start_team_of_all(stage, groups, now);
        } else if self.is_map_over()
            && !self.is_delivering()
            && let Some(failure) = self.deliveries.failure(self.failure_of_the_map())
        {
            self.stop(failure, now);
        }
    }

    /// Why some sources could not be listed, or some tasks be done.
    fn failure_of_the_map(&self) -> Option<String> {
        let causes = [self.map.planner.failure(), self.health.fatal(&self.members, true)];
        causes.into_iter().flatten().reduce(|first, second| first + "\n" + &second)
    }

    /// Whether every task is done that can be.
    pub(super) fn is_map_over(&self) -> bool {
        self.map.is_over(&self.health.tasks_that_cannot_run())
    }

    /// How many epochs before this one have saved nothing, if only waves are left to save anything.
    pub(super) fn futile_epochs(&self) -> u32 {
        let last_saved = self.ledger.all_manifests().map(|it| it.id.epoch).max();
        let last_saved = last_saved.filter(|_| self.map.scheduler.held().is_empty());
        last_saved
            .map_or(0, |epoch| self.members.epoch().0.saturating_sub(epoch.0).saturating_sub(1))
    }

    /// Takes what any wave has made, before that is committed.
    pub(super) fn handle_wave_result(&mut self, result: &Reduced, now: Duration) {
        self.unread.add(&result.appended, now);
        if result.stage == Stage::FIRST
            && result.until.is_none()
            && self.ledger.open(Stage::FIRST).is_none()
        {
            let input = self.map.input_bytes(&result.groups, &self.ledger);
            self.pacing.handle_groups(result.measures.bytes, input);
        }
    }

    /// Whether the remaining tasks must be saved before the next wave. Its reducer may crash a node again. Or it is of
    /// the last stage, which outlives a loss only if its pairs do.
    pub(super) fn must_save_first(&self, now: Duration) -> bool {
        let is_last = self.ledger.shape().is_last(Stage::FIRST);
        (self.health.expects_crash(now) || is_last && self.pacing.are_losses_frequent(now))
            && self.is_map_over()
            && !self.map.scheduler.held().is_empty()
    }

    fn longest_wait(&self, now: Duration) -> Option<Duration> {
        self.map.scheduler.longest_wait(self.map.scheduler.held(), now)
    }

    /// The groups whose pairs have all been made, and are not all reduced.
    pub(super) fn complete_groups(&self, stage: Stage) -> RangeSet {
        let shape = self.ledger.shape();
        let made = match stage {
            Stage::FIRST => shape.tasks().minus(&self.map.unfinished()),
            _ => self.ledger.covered(stage),
        };
        shape
            .groups_within(stage, &made)
            .minus(&self.ledger.reduced(stage))
            .minus(&self.unusable_in(stage))
    }

    /// A group that was set aside when it was reduced in part, and that keeps others from their waves. A stage
    /// has only one such group at a time.
    pub(super) fn bad_group_in_the_way(&self) -> Option<(Stage, u64)> {
        self.ledger.shape().stages().find_map(|stage| {
            let (group, _) = self.ledger.open(stage)?;
            let is_bad = self.unusable_in(stage).contains(group);
            (is_bad && !self.complete_groups(stage).is_empty()).then_some((stage, group))
        })
    }

    /// The groups to reduce now: the rest of one that is begun, or else, if a wave `is_due`, those
    /// that are complete.
    pub(super) fn ripe_groups(&self, is_due: bool) -> Option<(Stage, RangeSet)> {
        let ripe = |stage| match self.ledger.open(stage) {
            Some((group, _)) if self.unusable_in(stage).contains(group) => None,
            Some((group, _)) => Some((stage, group.into())),
            // Only the first stage has anything to gain by waiting for more groups.
            None => (is_due || stage != Stage::FIRST)
                .then(|| (stage, self.complete_groups(stage)))
                .filter(|(_, it)| !it.is_empty()),
        };
        let mut stages = self.ledger.shape().stages();
        // The first stage may always have a wave due, and must not keep a group from its delivery.
        if self.deliveries.are_wanted() {
            stages.rev().find_map(ripe)
        } else {
            stages.find_map(ripe)
        }
    }

    /// Asks other hosts for a second opinion, if there are any. A host that is alone looks again
    /// at a flaw that may have passed. See [`Step::Verify`] for when that `is_costly`.
    pub(super) fn handle_damage(&mut self, reported: &[Damage], is_costly: bool) {
        let Some(first) = reported.first() else {
            return self.halt(audit_failed("a report of damage"));
        };
        let is_alone = self.members.hosts().len() == 1;
        let may_have_passed = reported.iter().any(|damage| damage.flaw.may_pass());
        match self.repairs.count(&first.to_string()) {
            Err(halt) => self.halt(halt),
            Ok(()) if is_alone && !may_have_passed => self.repair(reported.iter()),
            Ok(()) => {
                let reported = damage::witnesses(reported, &self.members);
                let team = self.teams.ask_all(Step::Verify { reported, is_costly }, &self.members);
                self.activity = Activity::Verifying(team, None);
            }
        }
    }

    /// Discards files whose damage is beyond doubt, unless it looks like an outage.
    fn repair<'a>(&mut self, damage: impl Iterator<Item = &'a Damage> + Clone) {
        self.health.convict(self.repairs.blame(damage.clone(), &self.members));
        match self.repairs.admit(damage.clone()) {
            Ok(()) => self.discard(damage.map(|it| it.file.clone()).collect()),
            Err(halt) => self.halt(halt),
        }
    }

    /// Has the work done again that lies in files whose reads never return. The hosts that have waited for them
    /// are the witnesses.
    pub(super) fn discard_hung_files(&mut self) {
        if matches!(self.activity, Activity::Idle) && !self.is_stopping() {
            let files = self.repairs.admit_hung(self.health.hung_files(&self.members));
            self.discard(files);
        }
    }

    /// Gives up the work that lay in these damaged files, so that it is done again.
    pub(super) fn discard(&mut self, mut files: Vec<String>) {
        if files.is_empty() {
            return;
        }
        files.sort();
        files.dedup();
        self.saves.void();
        self.abandon_assembly();
        self.repairs.start(self.next.sequence);
        self.next.commands.push(Command::Forget(files.clone()));
        self.commits.push(Change::Discarded(files));
    }
}
