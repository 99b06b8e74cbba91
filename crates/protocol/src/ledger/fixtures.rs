//! Small jobs and phases, for the tests of this crate and of the engine.
#![allow(missing_docs, clippy::unwrap_used)]

use std::ops::Range;

use logstep_api::Plan;
use logstep_collective::view::{HostId, NodeId};
use logstep_store::run::{Extent, StoredRun};

use super::*;
use crate::message::saved::{Content, SavedPiece};

/// Thirty tasks, in three groups if there are two stages.
pub fn shape(stages: u8) -> Shape {
    Shape::of(&Plan { groups: vec![0, 10, 20], stages, ..Plan::new(30) }).unwrap()
}

pub fn saved_runs(file: &str, units: Range<u64>) -> SavedRuns {
    let run = StoredRun { file: file.into(), index: Extent::of(&[], 0), bytes: 1 };
    let writer = NodeId { host: HostId(1), serial: 0 };
    SavedRuns { pieces: vec![SavedPiece { run, units: units.into(), writer }], large: vec![] }
}

pub fn mapped(file: &str, tasks: Range<u64>) -> Change {
    Change::Mapped { tasks: tasks.clone().into(), saved_runs: saved_runs(file, tasks) }
}

/// The file stands for the wave's pairs or for its part, whichever its stage makes.
pub fn reduced(stage: Stage, groups: Range<u64>, until: Option<&str>, file: &str) -> Change {
    let content = Content { file: file.into(), extents: vec![] };
    Change::Reduced(Box::new(Reduced {
        stage,
        groups: groups.clone().into(),
        until: until.map(Into::into),
        saved_runs: saved_runs(file, groups),
        parts: vec![SavedPart { place: 0, name: None, content, note: vec![] }],
        measures: <_>::default(),
    }))
}

pub fn discarded(file: &str) -> Change {
    Change::Discarded(vec![file.into()])
}
