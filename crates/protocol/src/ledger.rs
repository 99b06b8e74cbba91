//! What the commit log adds up to: the work that is saved, and where it lies.
//!
//! For each stage the ledger knows which units have their pairs on storage. Everything else
//! follows from that: a group is reduced if the next stage has its pairs or is past needing them.
//! So when a damaged file takes some pairs away, exactly the work that made them is due again.

#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;

use crate::{
    message::saved::{Change, Reduced, SavedPart, SavedRuns},
    shape::Shape,
};

/// The saved work of a job.
#[derive(Clone, Debug)]
pub struct Ledger {
    shape: Shape,
    stages: Vec<StageLedger>,
    parts: Vec<SavedPart>,
    /// Whether the parts cover the whole last stage.
    finished: bool,
    /// Identifies the settings that the parts were reduced with.
    reducer: u64,
    phases: u64,
}

#[derive(Clone, Debug, Default)]
struct StageLedger {
    /// Units all of whose pairs are in the run set.
    stored: RangeSet,
    /// Their pairs, and those so far of the group that is open in the stage before.
    saved_runs: SavedRuns,
    /// A group that is reduced up to a key.
    open: Option<(u64, Vec<u8>)>,
}

impl Ledger {
    /// A job with nothing saved.
    pub fn new(shape: Shape) -> Self {
        let stages = shape.stages().map(|_| StageLedger::default()).collect();
        Self { shape, stages, parts: Vec::new(), finished: false, reducer: 0, phases: 0 }
    }

    /// The job's numbering.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The changes applied so far.
    pub fn phases(&self) -> u64 {
        self.phases
    }

    /// Tasks that need not run again.
    pub fn saved_tasks(&self) -> RangeSet {
        self.covered(Stage::FIRST)
    }

    /// The units of a stage that need not be made again.
    pub fn covered(&self, stage: Stage) -> RangeSet {
        self.stage(stage).stored.plus(&self.consumed(stage))
    }

    /// The units of a stage whose groups are reduced.
    pub fn consumed(&self, stage: Stage) -> RangeSet {
        self.shape.units_of(stage, &self.reduced(stage))
    }

    /// The groups of a stage that need not be reduced again.
    pub fn reduced(&self, stage: Stage) -> RangeSet {
        match self.shape.is_last(stage) {
            false => self.covered(stage.next()),
            true if self.finished => self.shape.groups(stage),
            true => RangeSet::default(),
        }
    }

    /// The group of a stage that is reduced in part, and the key at which it goes on.
    pub fn open(&self, stage: Stage) -> Option<(u64, &[u8])> {
        self.stage(stage).open.as_ref().map(|(group, key)| (*group, key.as_slice()))
    }

    /// The pairs of a stage that are on storage.
    pub fn saved_runs(&self, stage: Stage) -> &SavedRuns {
        &self.stage(stage).saved_runs
    }

    /// The parts of the output so far, in key order.
    pub fn parts(&self) -> &[SavedPart] {
        &self.parts
    }

    /// Whether only the output remains to be assembled.
    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// Every file that saved work lies in.
    pub fn files(&self) -> BTreeSet<&String> {
        let runs =
            self.stages.iter().flat_map(|stage| stage.saved_runs.files()).map(|(file, _)| file);
        runs.chain(self.parts.iter().map(|part| &part.content.file)).collect()
    }

    /// Takes the reducer of a launch. If it is a new one, the parts of the old one are dropped.
    pub fn set_reducer(&mut self, reducer: u64) {
        if std::mem::replace(&mut self.reducer, reducer) != reducer
            && let Some(last) = self.shape.stages().next_back()
        {
            self.restart_last_stage(last);
        }
    }

    /// Applies a change, and gives the files of pairs that nothing needs once it is durable.
    pub fn apply(&mut self, change: Change) -> Vec<String> {
        self.phases += 1;
        match change {
            Change::Mapped { tasks, saved_runs } => {
                let first = self.stage_mut(Stage::FIRST);
                first.stored.add(&tasks);
                first.saved_runs.append(saved_runs);
                // A wave may have reduced some of these tasks while they were being written.
                self.release(Stage::FIRST)
            }
            Change::Reduced(wave) => self.advance(*wave),
            Change::Discarded(files) => {
                self.discard(&files);
                Vec::new()
            }
        }
    }

    fn advance(&mut self, wave: Reduced) -> Vec<String> {
        let Reduced { stage, groups, until, saved_runs, parts, .. } = wave;
        if usize::from(stage.0) >= self.stages.len() {
            return Vec::new();
        }
        let whole = until.is_none();
        self.stage_mut(stage).open = groups.first().zip(until);
        if self.shape.is_last(stage) {
            self.parts.extend(parts);
            self.finished = whole;
        } else {
            let next = self.stage_mut(stage.next());
            next.saved_runs.append(saved_runs);
            if whole {
                next.stored.add(&groups);
            }
        }
        self.release(stage)
    }

    /// Lets go of the pairs of reduced groups. Those of the last stage are kept to the end, in
    /// case a part has to be made again.
    fn release(&mut self, stage: Stage) -> Vec<String> {
        if self.shape.is_last(stage) {
            return Vec::new();
        }
        let consumed = self.consumed(stage);
        let StageLedger { stored, saved_runs, .. } = self.stage_mut(stage);
        let mut files: BTreeSet<_> = saved_runs.files().map(|(file, _)| file.clone()).collect();
        stored.remove(&consumed);
        saved_runs.remove(&consumed);
        saved_runs.files().for_each(|(file, _)| _ = files.remove(file));
        files.into_iter().collect()
    }

    fn discard(&mut self, files: &[String]) {
        let files: BTreeSet<_> = files.iter().collect();
        for stage in self.shape.stages() {
            let damaged = self.saved_runs(stage).files().filter(|(file, _)| files.contains(file));
            let lost: RangeSet = damaged.map(|(_, units)| units).collect();
            self.forget(stage, &lost);
            if self.shape.is_last(stage)
                && self.parts.iter().any(|part| files.contains(&part.content.file))
            {
                self.restart_last_stage(stage);
            }
        }
    }

    /// Takes away all pairs of some units, with any half-done work on either side of them.
    fn forget(&mut self, stage: Stage, units: &RangeSet) {
        let own = self.stage_mut(stage);
        own.stored.remove(units);
        own.saved_runs.remove(units);
        if let Some(previous) = stage.previous() {
            self.stage_mut(previous).open.take_if(|(group, _)| units.contains(*group));
        }
        // A job need not emit the same pairs twice, and a group's keys must all see one attempt.
        let fed = self.shape.groups_fed_by(stage, units);
        match self.stage_mut(stage).open.take_if(|(group, _)| fed.contains(*group)) {
            Some(_) if self.shape.is_last(stage) => self.restart_last_stage(stage),
            Some((group, _)) => self.forget(stage.next(), &group.into()),
            None => {}
        }
    }

    fn restart_last_stage(&mut self, last: Stage) {
        self.stage_mut(last).open = None;
        self.parts.clear();
        self.finished = false;
    }

    fn stage(&self, stage: Stage) -> &StageLedger {
        &self.stages[usize::from(stage.0)]
    }

    fn stage_mut(&mut self, stage: Stage) -> &mut StageLedger {
        &mut self.stages[usize::from(stage.0)]
    }
}
