//! The commit sequence: what waits to be done on storage, one effect at a time.

use std::{collections::VecDeque, mem};

use logstep_store::ranges::RangeSet;

use super::Effect;
use crate::saved::{files::Change, progress::Progress};

#[derive(Default)]
pub struct Commits {
    /// Phases to append, in order.
    changes: VecDeque<Change>,
    /// An effect that is not a phase, such as the seal. It starts once no change is waiting.
    request: Option<Effect>,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// The effect starts once the nodes have obeyed the orders with this sequence number. Those ask
    /// for the job's counters of the tasks that it saves, which go into the same record.
    Next(Box<Effect>, u64),
    /// The committer is at work on it.
    UnderWay,
}

impl Commits {
    pub fn push(&mut self, change: Change) {
        self.changes.push_back(change);
    }

    /// Asks for an effect that is not a phase. Only a halt may take the place of another.
    pub fn request(&mut self, effect: Effect) {
        assert!(
            self.request.is_none() || matches!(effect, Effect::Halt(_)),
            "two requests at once"
        );
        self.request = Some(effect);
    }

    /// Whether no change is waiting to be committed, so that the ledger is up to date.
    pub fn is_settled(&self) -> bool {
        matches!(self.state, State::Idle) && self.changes.is_empty()
    }

    pub fn has_discard(&self) -> bool {
        self.changes.iter().any(|change| matches!(change, Change::Discarded(_)))
    }

    /// Takes up the next effect, unless one is under way. No phase may follow a seal.
    ///
    /// If it is a change, and `saved_by` finds that it saves tasks, returns those. It then waits
    /// until the nodes have obeyed the orders with this `sequence` number.
    pub fn start_next(
        &mut self,
        is_sealed: bool,
        saved_by: impl Fn(&Change) -> RangeSet,
        sequence: u64,
    ) -> Option<RangeSet> {
        if !matches!(self.state, State::Idle) {
            return None;
        }
        let Some(change) = self.changes.pop_front_if(|_| !is_sealed) else {
            self.state = State::Next(Box::new(self.request.take()?), 0);
            return None;
        };
        let tasks = Some(saved_by(&change)).filter(|tasks| !tasks.is_empty());
        let effect = Effect::Commit { change, progress: Progress::default() };
        self.state = State::Next(Box::new(effect), if tasks.is_some() { sequence } else { 0 });
        tasks
    }

    /// Hands over the effect that has been taken up, once the nodes have `seen` its orders.
    pub fn poll_effect(&mut self, seen: u64) -> Option<Effect> {
        match mem::replace(&mut self.state, State::UnderWay) {
            State::Next(effect, sequence) if seen >= sequence => Some(*effect),
            unchanged => {
                self.state = unchanged;
                None
            }
        }
    }

    pub fn handle_outcome(&mut self) {
        assert!(matches!(self.state, State::UnderWay), "an outcome without an effect");
        self.state = State::Idle;
    }
}
