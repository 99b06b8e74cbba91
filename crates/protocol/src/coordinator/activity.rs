//! What the whole cluster does together, besides mapping and saving: waves, repairs and the output.
//!
//! ```text
//!          +--> Wave --(part of a group)--> AwaitingSave --+
//!   Idle --+      \--------------------> commit <----------+--> Idle
//!          +--> Teams --> Idle
//!          +--> (Wave -->) Ranges --> Idle
//!          +--> Assembling --> Sealing --> Publishing --> Concluding
//! ```
//!
//! A step that finds damage leads to `Verifying`, and one that fails to `AwaitingEpoch`.

use std::{collections::BTreeSet, mem, time::Duration};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use super::{
    Coordinator, audit_failed,
    damage::{self, Findings},
    pacing::caution,
    wave::{Next, Wave},
};
use crate::{
    members::Members,
    message::{
        answer::{Answer, Answers, Damage},
        orders::{Command, Step},
    },
    saved::files::{Change, Reduced},
};

pub enum Activity {
    Idle,
    Wave(Box<Wave>),
    /// Some [teams](super::teams) are at work, or their results are being committed. More may start meanwhile.
    Teams,
    /// The last stage's [ranges](super::ranges) are being dealt.
    Ranges,
    /// A wave has reduced part of a group. Later waves must reduce the rest from the same map
    /// output, even after a failure, so this change is committed only once these tasks are saved.
    AwaitingSave(Option<Change>, RangeSet),
    /// Other hosts are looking for reported damage.
    Verifying(Option<Answers>),
    /// A step has failed, and the next epoch will do it again.
    AwaitingEpoch,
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

    /// Whether it goes only as fast as the slowest host.
    pub fn needs_everyone(&self) -> bool {
        matches!(self, Self::Wave(wave) if wave.needs_everyone())
    }

    /// Whether it cannot be committed before some of the `held` tasks are saved.
    pub fn needs_saved(&self, held: &RangeSet, now: Duration) -> bool {
        match self {
            Self::Wave(wave) => {
                (wave.is_partial() || wave.has_parts_due(now)) && held.meets(wave.unsaved())
            }
            Self::AwaitingSave(..) => true,
            _ => false,
        }
    }

    /// In a few words, unless it is only mapping and saving.
    pub fn describe(&self, members: &Members) -> Option<String> {
        Some(match self {
            Self::Idle | Self::Teams | Self::AwaitingSave(..) => return None,
            Self::Ranges | Self::Assembling | Self::Halted => return None,
            Self::Wave(wave) => wave.describe(members.nodes()),
            Self::Verifying(_) => "checking files that seem damaged".to_owned(),
            Self::AwaitingEpoch => "recovering from a failure".to_owned(),
            _ => "writing the output".to_owned(),
        })
    }

    /// The answers so far, if the nodes are at a step.
    fn answers(&mut self) -> Option<&mut Option<Answers>> {
        match self {
            Self::Wave(wave) => Some(&mut wave.answers),
            Self::Verifying(answers) => Some(answers),
            _ => None,
        }
    }
}

impl Coordinator {
    /// Starts whatever is due. The ledger must be up to date.
    pub(super) fn start_activity(&mut self, now: Duration) {
        assert!(self.commits.is_settled(), "an activity would start from an old ledger");
        match mem::replace(&mut self.activity, Activity::Idle) {
            Activity::AwaitingSave(change, tasks) if self.ledger.saved_tasks().covers(&tasks) => {
                change.into_iter().for_each(|change| self.commits.push(change));
            }
            Activity::Wave(wave) => self.keep_wave_saved(wave, now),
            Activity::Idle if self.assembly.has_damage() => self.verify_assembly(),
            Activity::Idle if self.health.is_judging(now) || self.must_save_first(now) => {}
            Activity::Idle if self.is_output_held() => {}
            Activity::Idle if self.health.host_status.objection.is_some() => {}
            Activity::Idle if self.ledger.is_finished() && self.map.is_listed() => self.finish(now),
            Activity::Idle if self.is_stopping() || self.is_epoch_near() => {}
            Activity::Idle if self.start_teams(now) => {}
            Activity::Idle if self.start_ranges_from_storage(now) => {}
            // A wave that cuts a group must read the very attempts that are saved.
            Activity::Idle if self.saves.is_resumed() => {}
            Activity::Idle if self.levels.silent == 0 && !self.levels.has_unheard => {
                self.start_wave(now)
            }
            unchanged => self.activity = unchanged,
        }
    }

    /// Keeps what the reducers of a wave have finished within `--save-every`.
    fn keep_wave_saved(&mut self, mut wave: Box<Wave>, now: Duration) {
        // As in `AwaitingSave`, the other keys must be reduced from the same map output.
        if wave.has_parts_due(now) && self.ledger.saved_tasks().covers(wave.unsaved()) {
            let change = wave.take_parts(&mut self.next.write_id, now);
            change.into_iter().for_each(|change| self.commits.push(change));
        }
        if let Some((load, time)) = wave.load().zip(wave.needless_time(now))
            && !self.ledger.shape().is_last(load.stage)
            && self.levels.silent == 0
            && !self.is_stopping()
            && self.pacing.give_up_if_late(load, time)
        {
            self.health.renew_for_a_smaller_wave(now);
        }
        self.activity = Activity::Wave(wave);
    }

    /// Takes answers to the step under way, and goes on once every node has answered.
    pub(super) fn handle_answers(&mut self, more: Answers, now: Duration) {
        if matches!(more.sum, Answer::Failed(_)) && !self.activity.is_final() {
            self.activity = Activity::AwaitingEpoch;
        }
        let Some(answers) = self.activity.answers() else { return };
        Answers::add(answers, Some(more), now.as_nanos() as u64);
        let Some(Answers { sum, .. }) = answers.take_if(|it| it.nodes >= self.members.nodes())
        else {
            return;
        };
        match (mem::replace(&mut self.activity, Activity::Idle), sum) {
            (_, Answer::Damaged(damage)) => self.handle_damage(&damage, false),
            (_, Answer::BadGroups(groups)) => self.handle_bad_groups(groups),
            (Activity::Wave(wave), answer) => self.advance_wave(wave, answer, now),
            (Activity::Verifying(_), Answer::Verified(opinions)) => {
                let Findings { confirmed, faults } = damage::weigh(&opinions, &self.members);
                self.health.convict(faults);
                let confirmed = BTreeSet::from_iter(confirmed);
                self.repair(opinions.damaged.iter().filter(|it| confirmed.contains(&it.file)));
            }
            _ => self.halt(audit_failed("the nodes' answers")),
        }
    }

    fn start_step(&mut self, step: Step, activity: Activity) {
        self.teams.handle_turn_of_all();
        self.next.commands.push(Command::Step(step));
        self.activity = activity;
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

    fn start_wave(&mut self, now: Duration) {
        let (is_due, map_left) = (self.is_wave_due(now), self.map.time_left(&self.members));
        if let Some((stage, group)) = self.bad_group_in_the_way() {
            self.commits.push(Change::Abandoned { stage, group });
        } else if let Some((stage, mut groups)) = self.ripe_groups(is_due) {
            if self.ledger.shape().is_last(stage) && self.is_delivering() {
                return;
            }
            // A loss costs ranges nothing once they have been shuffled, and they can do without that.
            let limit = self.pacing.limit(stage, &self.ledger, self.futile_epochs(), now);
            let limit = limit.filter(|_| !self.ledger.shape().has_ranges(stage));
            if let Some(limit) = limit {
                groups = limit.groups_to_survey(stage, groups, &self.ledger);
            }
            self.commits.handle_wave_start(stage, &groups);
            let pairs = (self.map.scheduler.held(), self.ledger.manifests(stage));
            let (wave, step) = Wave::start(stage, groups, &self.ledger, pairs, &self.members, now);
            let each = self.pacing.bytes_a_thread(stage, map_left, now);
            let mut wave = wave.sized_by(limit, each);
            wave.limit_for_saving =
                self.pacing.limit_for_saving(stage, self.members.threads(), &self.ledger);
            wave.stint = self.pacing.stint(now);
            if self.ledger.shape().is_last(stage) {
                // Their parts are saved one by one. If nothing is, the keys may be too large to shuffle.
                wave.least_keys = self.members.threads() / caution(self.futile_epochs());
            }
            wave.group_overhead = self.group_overhead;
            self.pacing.handle_wave_start(stage, now);
            self.start_step(step, Activity::Wave(Box::new(wave)));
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

    fn advance_wave(&mut self, mut wave: Box<Wave>, answer: Answer, now: Duration) {
        match wave.advance(answer, &self.ledger, &self.members, &mut self.next.write_id, now) {
            // It is cut short so as to end between two losses, and the save would outlast those.
            Next::Step(_)
                if wave.is_partial()
                    && wave.load().is_some_and(|it| it.is_limited)
                    && !wave.unsaved().is_empty() =>
            {
                self.activity = Activity::AwaitingSave(None, wave.unsaved().clone());
            }
            Next::Step(step) => self.start_step(step, Activity::Wave(wave)),
            Next::Commit(reduced) => {
                if reduced.until.is_none() {
                    self.health.suspicion = Default::default();
                }
                if let Some(load) = wave.load() {
                    self.pacing.handle_wave_end(load, reduced.measures.planning, now);
                }
                self.handle_wave_result(&reduced, now);
                let change = Change::Reduced(reduced);
                match wave.is_partial() {
                    true => {
                        self.activity = Activity::AwaitingSave(Some(change), wave.unsaved().clone())
                    }
                    false => self.commits.push(change),
                }
            }
            Next::Ranges(plan, starts) => self.start_held_ranges(*plan, starts, now),
            Next::Stopped(change) => {
                self.activity = Activity::AwaitingSave(change, wave.unsaved().clone());
            }
            Next::AuditFailed(what) => self.halt(audit_failed(what)),
        }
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

    /// Whether the remaining tasks must be saved before the next wave, whose reducer may crash a
    /// node again.
    pub(super) fn must_save_first(&self, now: Duration) -> bool {
        self.health.expects_crash(now)
            && self.is_map_over()
            && !self.map.scheduler.held().is_empty()
    }

    /// Whether short waves have fallen behind the map. That then waits, or it would make more than they
    /// can reduce before it must be saved, which costs storage several times as much. Tasks whose
    /// group still lacks a straggler wait for that, and not for a wave.
    pub(super) fn are_waves_behind(&self, now: Duration) -> bool {
        let is_overdue = |tasks: &RangeSet| {
            self.pacing.is_overdue(self.map.scheduler.longest_wait(tasks, now), now)
        };
        let held = self.map.scheduler.held();
        if !is_overdue(held) {
            return false;
        }
        let held = match self.pacing.are_teams_short_lived(now) {
            true => held.clone(),
            false => held.minus(&self.map.scheduler.homes.tasks(self.ledger.shape())),
        };
        let complete = self.complete_groups(Stage::FIRST);
        let ripe = held.within(&self.ledger.shape().units_of(Stage::FIRST, &complete));
        complete.len() > 1 && is_overdue(&ripe)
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
                self.start_step(Step::Verify { reported, is_costly }, Activity::Verifying(None));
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
