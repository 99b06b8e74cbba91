//! When to save map output unreduced, because it has waited too long for a wave.

use std::{mem, time::Duration};

use logstep_api::Stage;

use crate::{
    coordinator::{
        Activity, Coordinator, audit_failed,
        save::{Save, Saved},
    },
    message::{
        orders::Command,
        record::Halt,
        report::{Answer, Report},
    },
    saved::files::Change,
};

impl Coordinator {
    pub(in crate::coordinator) fn start_save(&mut self, now: Duration) {
        let draining = self.drain_until.is_some_and(|until| now < until);
        // Silent nodes cannot save, so their tasks stay overdue. Wait a full interval after a save
        // without them, or they would set off one save after another.
        let resting = self.silent > 0
            && self.last_partial_save.is_some_and(|end| now < end + self.save_every);
        if self.save.is_some() || draining || resting || matches!(self.work, Activity::Over) {
            return;
        }
        let held = self.scheduler.held();
        let needed = match &self.work {
            Activity::Wave(wave) => wave.is_partial() && held.meets(wave.unsaved()),
            Activity::AwaitingSave(..) => true,
            _ => false,
        };
        // Skip the save if a wave has just started. That wave will make most of these tasks
        // durable, and its result is much smaller than their map output.
        let spared = self.is_relief_due()
            && !self.ledger.shape().is_last(Stage::FIRST)
            && self.last_wave.is_some_and(|start| now - start < self.save_every / 2);
        let due =
            !spared && self.scheduler.longest_wait(now).is_some_and(|wait| wait >= self.save_every);
        if !held.is_empty()
            && (needed || due || self.ending.is_some() || self.health.expects_crash(now))
        {
            let write_id = self.write_id.advance();
            self.save = Some(Save::new(write_id, self.sequence, held.clone()));
            self.commands.push(Command::Save(write_id));
        } else if let Some(halt) = self.ending.clone() {
            self.halt(halt);
        }
    }

    pub(in crate::coordinator) fn handle_save(&mut self, report: &mut Report, now: Duration) {
        let Some(save) = &mut self.save else { return };
        let Some(saved) = save.handle_report(report, self.members.nodes()) else { return };
        let (write_id, is_void, ordered) = (save.id, save.is_void, mem::take(&mut save.tasks));
        self.save = None;
        self.last_partial_save = matches!(saved, Saved::Part(_)).then_some(now);
        match saved {
            Saved::All(Answer { tasks, saved_runs, .. })
            | Saved::Part(Answer { tasks, saved_runs, .. }) => {
                if !is_void && !tasks.is_empty() {
                    let left_out = ordered.minus(&tasks);
                    self.changes.push_back(Change::Mapped {
                        write_id,
                        tasks,
                        saved_runs,
                        left_out,
                    });
                }
            }
            // The next epoch will save again.
            Saved::Failed(_) if self.ending.is_none() && self.health.is_renewing() => {}
            Saved::Failed(failure) => {
                let first_cause = self.ending.take().filter(|halt| *halt != Halt::Stopped);
                self.halt(first_cause.unwrap_or(Halt::Failed(failure)));
            }
            Saved::AuditFailed => self.halt(audit_failed("the tasks of a save")),
        }
    }
}
