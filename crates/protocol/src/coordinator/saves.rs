//! Saves: every node writes the pairs of tasks that it holds, and answers.
//!
//! A new epoch destroys the save that is under way. So each takes only a slice of the tasks, and is
//! committed before the next begins. In a revised view it is *resumed*, and keeps what the remaining nodes write.

use std::{mem, time::Duration};

use logstep_store::ranges::RangeSet;

use super::Levels;
use crate::{
    file_names::is_pack,
    members::Members,
    message::{
        answer::SaveAnswers,
        orders::{Slice, WriteId},
    },
    saved::files::Change,
};

/// An epoch's saves, one at a time.
pub struct Saves {
    every: Duration,
    state: State,
}

enum State {
    Idle,
    UnderWay(Box<Save>),
    /// The last one has left tasks for the next.
    HasMore,
    /// The last one ended at this time, without the silent nodes.
    EndedShort(Duration),
    /// The next is left to the next epoch.
    Closed,
}

struct Save {
    id: WriteId,
    /// The sequence number of the orders that asked for it.
    sequence: u64,
    /// The tasks that nodes held when it was ordered.
    tasks: RangeSet,
    slice: Slice,
    answers: Option<SaveAnswers>,
    is_void: bool,
    is_resumed: bool,
    /// Whether it has lacked only nodes that had yet to report in a revised view.
    has_waited: bool,
    /// It does so in one view only, or it might never end while hosts keep falling silent.
    may_wait: bool,
}

/// How a save ended.
pub enum Saved {
    /// The pairs are on storage, and this phase is to record that.
    Durable(Change),
    /// There is nothing to record.
    Nothing,
    /// Nor is there in a resumed one, since all that wrote for it are lost. Their packs have this id.
    Lost(WriteId),
    /// A node could not write.
    Failed(String),
    /// The tasks that the nodes saved differ from those that they were known to hold.
    AuditFailed,
}

impl Saved {
    /// The most that one node has written for it. Spills were on storage before.
    pub fn most_written(&self) -> u64 {
        let Self::Durable(Change::Mapped { saved_runs, .. }) = self else { return 0 };
        let written = saved_runs.pieces.iter().filter(|piece| is_pack(&piece.run.file));
        written.map(|piece| piece.run.bytes).max().unwrap_or(0)
    }
}

impl Saves {
    pub fn new(every: Duration) -> Self {
        Self { every, state: State::Idle }
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.state, State::UnderWay(_))
    }

    /// Whether the last one has left tasks for the next.
    pub fn has_more(&self) -> bool {
        matches!(self.state, State::HasMore)
    }

    /// Whether a save may start. Silent nodes cannot save, so their tasks stay overdue. A full
    /// interval must follow a save without them, or they would set off one save after another.
    pub fn is_free(&self, levels: Levels, now: Duration) -> bool {
        match self.state {
            State::Idle | State::HasMore => true,
            State::UnderWay(_) | State::Closed => false,
            State::EndedShort(end) => {
                levels.silent == 0 || levels.leavers.hold_tasks || now >= end + self.every
            }
        }
    }

    pub fn start(&mut self, id: WriteId, sequence: u64, tasks: RangeSet, slice: Slice) {
        assert!(!self.is_under_way(), "two saves at once");
        self.state = State::UnderWay(Box::new(Save {
            id,
            sequence,
            tasks,
            slice,
            answers: None,
            is_void: false,
            is_resumed: false,
            has_waited: false,
            may_wait: false,
        }));
    }

    /// Goes on in a revised view. Gives the id of any save that the orders with this `sequence` number are to resume. Its
    /// answers so far are dropped, since nobody knows whose they are.
    pub fn handle_revision(&mut self, sequence: u64) -> Option<WriteId> {
        let State::UnderWay(save) = &mut self.state else {
            self.state = State::Idle;
            return None;
        };
        (save.sequence, save.answers) = (sequence, None);
        (save.is_resumed, save.may_wait) = (true, !save.has_waited);
        Some(save.id)
    }

    /// Whether one of an earlier view is under way. It may have other attempts at its tasks than this view has accepted.
    pub fn is_resumed(&self) -> bool {
        matches!(&self.state, State::UnderWay(save) if save.is_resumed)
    }

    /// Lets no more start in this view.
    pub fn close(&mut self) {
        self.state = State::Closed;
    }

    /// Keeps the save under way from being committed, since damage has been found. Some of its
    /// tasks may be run again, and a wave may read the new pairs, so the old pairs must never count.
    pub fn void(&mut self) {
        if let State::UnderWay(save) = &mut self.state {
            save.is_void = true;
        }
    }

    /// Takes the answers in a report, and how many nodes are still `saving`. Says how the save
    /// ended, if it has.
    pub fn handle_answers(
        &mut self,
        answers: Option<SaveAnswers>,
        saving: u32,
        levels: Levels,
        members: &Members,
        now: Duration,
    ) -> Option<Saved> {
        let State::UnderWay(save) = &mut self.state else { return None };
        SaveAnswers::add(&mut save.answers, answers.filter(|answers| answers.id == save.id));
        let is_whole = save.answers.as_ref().is_some_and(|it| it.nodes >= members.nodes());
        let lacks_only_the_silent = (levels.silent > 0 || levels.has_unheard)
            && levels.seen >= save.sequence
            && saving == 0;
        let waits = lacks_only_the_silent && levels.has_unheard && save.may_wait;
        save.has_waited |= waits;
        if !is_whole && (waits || !lacks_only_the_silent) {
            return None;
        }
        let has_more = save.answers.as_ref().is_some_and(|it| it.has_more);
        let saved = save.conclude(is_whole && !save.is_resumed, has_more);
        self.state = match (has_more && !save.slice.is_for_leavers, is_whole) {
            (true, _) => State::HasMore,
            (false, true) => State::Idle,
            (false, false) => State::EndedShort(now),
        };
        Some(saved)
    }
}

impl Save {
    /// It `is_whole` if every node that it was ordered of has answered.
    fn conclude(&mut self, is_whole: bool, has_more: bool) -> Saved {
        let (used, saved_runs) = match self.answers.take().map(|answers| answers.saved) {
            Some(Ok(saved)) => saved,
            Some(Err(failure)) => return Saved::Failed(failure),
            None => return Saved::Nothing,
        };
        let ordered = mem::take(&mut self.tasks);
        let optional = if is_whole && !has_more { &self.slice.spared } else { &ordered };
        let due = ordered.minus(&optional.minus(&used.set));
        if !used.are_exactly(&due) {
            Saved::AuditFailed
        } else if self.is_resumed && due.is_empty() {
            Saved::Lost(self.id)
        } else if self.is_void || due.is_empty() {
            Saved::Nothing
        } else {
            let left_out = if is_whole { RangeSet::default() } else { ordered.minus(&due) };
            Saved::Durable(Change::Mapped {
                write_id: self.id,
                tasks: due,
                saved_runs,
                left_out,
                intake: used.intake(),
                counted: used.counted,
            })
        }
    }
}
