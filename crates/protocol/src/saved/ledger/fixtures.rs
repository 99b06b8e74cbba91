//! Small jobs and phases, for the tests of this crate and of the engine.
#![allow(missing_docs, clippy::unwrap_used)]

use logstep_api::Plan;
use logstep_collective::view::{Epoch, HostId, NodeId};
use logstep_store::run::{Extent, StoredRun};

use super::*;
use crate::{
    message::orders::WriteId,
    saved::{
        files::{Change, SavedPiece, SavedRuns},
        manifest::ManifestId,
    },
};

/// Thirty tasks, in three groups if there are two stages.
pub fn shape(stages: u8) -> Shape {
    Shape::of(&Plan { groups: vec![0, 10, 20], stages, ..Plan::new(30) }).unwrap()
}

pub fn saved_runs(file: &str, units: Range<u64>) -> SavedRuns {
    let run = StoredRun { file: file.into(), index: Extent::of(&[], 0), bytes: 1 };
    let writer = NodeId { host: HostId(1), serial: 0 };
    SavedRuns { pieces: vec![SavedPiece { run, units: units.into(), writer }], large: vec![] }
}

/// The manifest of one piece, which the first epoch wrote for the command with this number.
pub fn manifest(number: u32, units: Range<u64>) -> Manifest {
    let id = ManifestId { epoch: Epoch(1), write_id: WriteId(number) };
    Manifest::encode(id, &saved_runs(&format!("{id}-host.pack"), units), &[], &[]).unwrap().0
}

/// The entry for a change of the first epoch, if any damage lay in all tasks that are saved.
pub fn entry_for(change: &Change) -> Entry {
    match change {
        Change::Discarded(_) => discarded(Stage::FIRST, 0..30),
        _ => Entry::of(change, Epoch(1)).0,
    }
}

pub fn mapped(number: u32, tasks: Range<u64>) -> Entry {
    Entry::Mapped { tasks: tasks.clone().into(), manifest: Some(manifest(number, tasks)) }
}

/// The manifest stands for the wave's pairs or for its parts, whichever its stage makes.
pub fn reduced(stage: Stage, groups: Range<u64>, until: Option<&str>, number: u32) -> Entry {
    Entry::Reduced(Box::new(SavedWave {
        warnings: Default::default(),
        stage,
        groups: groups.clone().into(),
        until: until.map(Into::into),
        manifest: Some(manifest(number, groups)),
        measures: <_>::default(),
    }))
}

pub fn discarded(stage: Stage, units: Range<u64>) -> Entry {
    let mut lost = vec![RangeSet::default(); stage.0.into()];
    lost.push(units.into());
    Entry::Discarded(Loss { units: lost, ..Loss::default() })
}

pub fn ledger(shape: Shape, entries: impl IntoIterator<Item = Entry>) -> Ledger {
    let mut ledger = Ledger::new(1, shape);
    entries.into_iter().for_each(|entry| drop(ledger.apply(entry)));
    ledger
}
