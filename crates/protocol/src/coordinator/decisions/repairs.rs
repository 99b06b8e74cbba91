//! What follows a report of damage: other hosts confirm it, and then the lost work is done again.

use std::time::Duration;

use crate::{
    coordinator::{Activity, Coordinator, MAX_REPAIRS, damage},
    message::{
        orders::{Command, Step},
        record::Halt,
        report::{Answer, Damage},
    },
    saved::files::Change,
};

impl Coordinator {
    /// Asks other hosts for a second opinion, if there are any.
    pub(in crate::coordinator) fn handle_damage(&mut self, reported: &[Damage]) {
        self.repairs += 1;
        if self.repairs > MAX_REPAIRS {
            self.give_up_on_storage(&reported[0].to_string());
        } else if self.members.hosts().len() == 1 {
            self.discard(reported.iter().map(|damage| damage.file.clone()).collect());
        } else {
            self.commands
                .push(Command::Step(Step::Verify(damage::witnesses(reported, &self.members))));
            self.work = Activity::Verifying(Box::default());
        }
    }

    pub(in crate::coordinator) fn conclude_verification(
        &mut self,
        answers: &Answer,
        now: Duration,
    ) {
        let damage::Findings { confirmed, unfit } = damage::weigh(answers, &self.members);
        self.health.exclude(unfit, now);
        if !confirmed.is_empty() {
            self.discard(confirmed.into_iter().map(|damage| damage.file).collect());
        }
    }

    pub(in crate::coordinator) fn give_up_on_storage(&mut self, problem: &str) {
        self.halt(Halt::Failed(format!(
            "{problem}; storage keeps damaging files, so have it checked, then run the same command again"
        )));
    }

    /// Gives up the work that lay in these damaged files, so that it is done again.
    pub(in crate::coordinator) fn discard(&mut self, mut files: Vec<String>) {
        files.sort();
        files.dedup();
        self.save.iter_mut().for_each(|save| save.is_void = true);
        self.unseen_forget = Some(self.sequence + 1);
        self.commands.push(Command::Forget(files.clone()));
        self.changes.push_back(Change::Discarded(files));
    }
}
