//! One save: every node writes the pairs of the tasks that it holds, and answers.

use logstep_store::ranges::RangeSet;

use crate::message::{
    orders::WriteId,
    report::{Answer, Report},
};

/// A save that is under way.
pub struct Save {
    pub id: WriteId,
    /// The sequence number of the orders that asked for it.
    sequence: u64,
    /// The tasks that nodes held when it was ordered.
    pub tasks: RangeSet,
    answers: Answer,
    /// Whether it must not be committed, because damage was found while it ran. Some of its tasks
    /// may have been run again since, and a wave may have read the new pairs, so the old pairs must
    /// never count.
    pub is_void: bool,
}

/// How a save ended.
pub enum Saved {
    /// Every node has answered.
    All(Answer),
    /// Some nodes are silent, and the others have answered.
    Part(Answer),
    /// A node could not write.
    Failed(String),
    /// The tasks that the nodes saved differ from those that they were known to hold.
    AuditFailed,
}

impl Save {
    pub fn new(id: WriteId, sequence: u64, tasks: RangeSet) -> Self {
        Self { id, sequence, tasks, answers: Answer::default(), is_void: false }
    }

    /// Takes the answers out of a report, and says how the save ended if it has.
    pub fn handle_report(&mut self, report: &mut Report, nodes: u32) -> Option<Saved> {
        if report.save_id == self.id {
            self.answers.add(std::mem::take(&mut report.save), 0);
        }
        let is_whole = self.answers.nodes >= nodes;
        let only_the_silent_are_missing =
            !report.silent.is_empty() && report.seen >= self.sequence && report.saving == 0;
        if !is_whole && !only_the_silent_are_missing {
            return None;
        }
        let mut answers = std::mem::take(&mut self.answers);
        let due = if is_whole { self.tasks.clone() } else { self.tasks.within(&answers.tasks) };
        Some(match answers.failure.take() {
            Some(failure) => Saved::Failed(failure),
            None if !answers.used_exactly(&due) => Saved::AuditFailed,
            None if is_whole => Saved::All(answers),
            None => Saved::Part(answers),
        })
    }
}
