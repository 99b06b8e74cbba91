//! When waves start, and what follows each of their steps.

use std::{mem, time::Duration};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use crate::{
    coordinator::{
        Activity, Coordinator, Effect, audit_failed,
        wave::{Next, Wave},
    },
    message::{orders::Command, record::Halt, report::Answer},
    saved::files::Change,
};

impl Coordinator {
    pub(in crate::coordinator) fn start_work(&mut self, now: Duration) {
        match mem::replace(&mut self.work, Activity::Nothing) {
            Activity::AwaitingSave(change, tasks) if self.ledger.saved_tasks().covers(&tasks) => {
                self.changes.push_back(change);
            }
            Activity::Nothing if self.health.is_judging(now) || self.must_save_first(now) => {}
            Activity::Nothing if self.ledger.is_finished() && self.planner.sources_left() == 0 => {
                let write_id = self.write_id.advance();
                self.effect = Some(Effect::PrepareOutput { write_id });
                self.work = Activity::Staging(write_id);
            }
            Activity::Nothing if self.ending.is_none() && self.silent == 0 => {
                if let Some((stage, groups)) = self.ripe_groups(now) {
                    let (wave, step) = Wave::start(
                        stage,
                        groups,
                        &self.ledger,
                        self.scheduler.held(),
                        &self.members,
                        now,
                    );
                    let wave = wave.limited_to(self.pacing.limit(stage, now), self.ledger.shape());
                    self.commands.push(Command::Step(step));
                    (self.work, self.last_wave) = (Activity::Wave(Box::new(wave)), Some(now));
                } else if self.is_map_over() && self.complete_groups(Stage::FIRST).is_empty() {
                    self.ending = self.health.fatal(&self.members, true).map(Halt::Failed);
                }
            }
            unchanged => self.work = unchanged,
        }
    }

    /// Whether the remaining tasks must be saved before the next wave, whose reducer may crash a
    /// node again.
    fn must_save_first(&self, now: Duration) -> bool {
        self.health.expects_crash(now) && self.is_map_over() && !self.scheduler.held().is_empty()
    }

    /// Whether every task is done, or has failed for good.
    fn is_map_over(&self) -> bool {
        self.planner.unfinished(&self.scheduler.done().plus(self.health.bad_tasks())).is_empty()
    }

    /// The groups to reduce now, if any.
    fn ripe_groups(&self, now: Duration) -> Option<(Stage, RangeSet)> {
        let since_a_wave = match self.last_wave {
            Some(start) => now - start,
            None => now.max(self.scheduler.longest_wait(now).unwrap_or_default()),
        };
        let is_due = self.is_map_over() || self.pacing.is_wave_due(since_a_wave, self.fullest, now);
        let shape = self.ledger.shape();
        shape.stages().find_map(|stage| {
            if let Some((group, _)) = self.ledger.open(stage) {
                return Some((stage, group.into()));
            }
            let groups = self.complete_groups(stage);
            (is_due && !groups.is_empty()).then_some((stage, groups))
        })
    }

    /// The groups of a stage whose pairs have all been made, and which are not yet reduced.
    fn complete_groups(&self, stage: Stage) -> RangeSet {
        let ready = match stage {
            Stage::FIRST => {
                self.ledger.shape().tasks().minus(&self.planner.unfinished(&self.scheduler.done()))
            }
            _ => self.ledger.covered(stage),
        };
        self.ledger.shape().groups_within(stage, &ready).minus(&self.ledger.reduced(stage))
    }

    /// Whether a wave will soon free memory. One that has a silent member will not.
    pub(in crate::coordinator) fn is_relief_due(&self) -> bool {
        self.silent == 0 && matches!(&self.work, Activity::Wave(wave) if wave.frees_memory())
    }

    pub(in crate::coordinator) fn handle_step(&mut self, answer: Answer, now: Duration) {
        if let Some(answers) = &mut self.publishing {
            answers.add(answer, 0);
            // This cannot wait for ever: a node that never answers ends the epoch, and then any
            // host can finish publishing.
            if answers.nodes >= self.members.nodes() {
                let is_done = !answers.has_left_work;
                (self.publishing, self.effect) = (None, Some(Effect::Publish { is_done }));
            }
            return;
        }
        if answer.failure.is_some() && !matches!(self.work, Activity::Over) {
            self.work = Activity::AwaitingEpoch;
        }
        let answers = match &mut self.work {
            Activity::Wave(wave) => &mut wave.answers,
            Activity::Assembling(answers) | Activity::Verifying(answers) => &mut **answers,
            _ => return,
        };
        answers.add(answer, now.as_nanos() as u64);
        if answers.nodes < self.members.nodes() {
            return;
        }
        let answers = mem::take(answers);
        match mem::replace(&mut self.work, Activity::Nothing) {
            Activity::Verifying(_) => self.conclude_verification(&answers, now),
            _ if !answers.damaged.is_empty() => self.handle_damage(&answers.damaged),
            Activity::Wave(mut wave) => {
                match wave.advance(answers, &self.ledger, &self.members, &mut self.write_id, now) {
                    Next::Step(step) => {
                        self.commands.push(Command::Step(step));
                        self.work = Activity::Wave(wave);
                    }
                    Next::Commit(reduced) => {
                        let took = now - self.last_wave.unwrap_or_default();
                        self.pacing.handle_wave(reduced.stage, reduced.measures.bytes, took);
                        let change = Change::Reduced(reduced);
                        if wave.is_partial() {
                            self.work = Activity::AwaitingSave(change, wave.unsaved().clone());
                        } else {
                            self.changes.push_back(change);
                        }
                    }
                    Next::AuditFailed(what) => self.halt(audit_failed(what)),
                }
            }
            _ => {
                self.effect =
                    Some(Effect::Seal { files: answers.assembled, progress: self.progress() });
                self.work = Activity::Over;
            }
        }
    }
}
