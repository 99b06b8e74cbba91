//! Saving a node's local runs to storage.

use std::sync::Arc;

use logstep_api::Stage;
use logstep_collective::view::Epoch;
use logstep_io::sync::mpsc::Receiver;
use logstep_protocol::{
    file_names::Own,
    message::orders::{Slice, WriteId},
    saved::{
        files::{SavedPiece, SavedRuns},
        manifest::ManifestId,
    },
};
use logstep_store::{
    ranges::RangeSet,
    run::{Appender, Error, KeyRange, OwnedFile, Piece, Run, StoredRun},
};

use super::{map_output::LocalRuns, node_state::NodeState, runtime::JobRuntime};

/// A slice has at least one in so many of the unsaved bytes, however slow a sync is.
const MOST_SLICES: u64 = 64;

/// A run that is written ahead has at least half a sorter's bytes, and one in so many of those written
/// before it. So their number grows only with the logarithm of the bytes.
const AHEAD_SHARE: u64 = 8;

/// The held tasks that this node is to save now, and whether it holds more. None is spared that
/// has pairs in a file, since only one phase may name that.
pub(super) fn tasks_of(slice: Slice, node_state: &NodeState) -> (RangeSet, bool) {
    let (held, is_leaving) =
        node_state.mapper.with_task_queue(|queue, _| (queue.held().clone(), queue.is_leaving()));
    if slice.is_for_leavers && !is_leaving {
        return (RangeSet::default(), !held.is_empty());
    }
    let mut runs = node_state.map_output.select(&held);
    let spared = slice.spared.minus(&runs.units_in(|_| true));
    runs.remove(&spared);
    let later = runs.units_beyond(slice.bytes.max(runs.memory_bytes() / MOST_SLICES));
    (held.minus(&spared).minus(&later), !later.is_empty())
}

/// Makes some pairs of a stage durable, in the host's pack for a phase, or in a file of the node's own.
pub(super) struct Saver<'a> {
    runtime: &'a JobRuntime,
    stage: Stage,
    id: ManifestId,
    pack: Appender,
    /// If that is no pack after all. It is deleted unless something is saved in it.
    own_file: Option<Arc<OwnedFile>>,
    /// Each run that it has written, with the pieces that it was merged from.
    written: Vec<(StoredRun, Vec<Piece>)>,
}

impl<'a> Saver<'a> {
    pub fn new(stage: Stage, epoch: Epoch, write_id: WriteId, runtime: &'a JobRuntime) -> Self {
        let (id, pack) = (ManifestId { epoch, write_id }, runtime.pack(epoch, write_id));
        Self { runtime, stage, id, pack, own_file: None, written: Vec::new() }
    }

    /// For a member of a team. Its result shares a manifest with those of other teams, so it can have no pack.
    pub fn alone(
        stage: Stage,
        epoch: Epoch,
        write_id: WriteId,
        runtime: &'a JobRuntime,
    ) -> Result<Self, Error> {
        let (pack, owner) =
            runtime.folders.runs.create(runtime.node_state.files.new_name(Own::Run))?;
        let id = ManifestId { epoch, write_id };
        Ok(Self { runtime, stage, id, pack, own_file: Some(owner), written: Vec::new() })
    }

    /// Writes runs while more are being `made`, so that little is left to [finish](Self::finish).
    pub fn write_ahead(&mut self, made: Receiver<Piece>) -> Result<(), Error> {
        let least = self.runtime.node_state.budget.sorter as u64 / 2;
        let mut waiting = LocalRuns::default();
        while let Ok(first) = made.recv() {
            waiting.pieces.extend([first].into_iter().chain(made.try_iter()));
            let written: u64 = self.written.iter().map(|(run, _)| run.bytes).sum();
            // A spill could not free the runs that it holds.
            if written + waiting.memory_bytes()
                > self.runtime.node_state.map_output.memory.free() as u64
            {
                break;
            } else if waiting.memory_bytes() >= least.max(written / AHEAD_SHARE) {
                let pieces = waiting.take_memory();
                self.written.push((self.write(&pieces)?, pieces));
            }
        }
        Ok(())
    }

    /// The pairs in memory are merged into one run, and a copy stays in memory while there is room.
    /// Spills are durable already, and are not written again.
    pub fn finish(mut self, mut runs: LocalRuns) -> Result<SavedRuns, Error> {
        let (node_state, mut memory) = (&self.runtime.node_state, runs.take_memory());
        // What was written ahead counts only if it has no run of a failed attempt, nor one that was spilled.
        self.written.retain_mut(|(_, sources)| {
            let is_source = |it: &Piece| sources.iter().any(|s| s.run.shares_memory_with(&it.run));
            let counts = memory.iter().filter(|it| is_source(it)).count() == sources.len();
            *sources = memory.extract_if(.., |it| counts && is_source(it)).collect();
            counts
        });
        if !memory.is_empty() {
            self.written.push((self.write(&memory)?, memory));
        }
        let (mut saved_runs, writer) = (SavedRuns::default(), node_state.uplink.id);
        self.own_file.filter(|_| !self.written.is_empty()).inspect(|file| file.keep());
        for (run, sources) in self.written {
            let units = sources.iter().map(|piece| &piece.units).collect();
            let saved = SavedPiece { run, units, writer };
            node_state.map_output.keep_copy(self.stage, &saved, sources);
            saved_runs.pieces.push(saved);
        }
        for Piece { run, units } in runs.pieces {
            if let Run::Stored { run, owner, .. } = run {
                owner.inspect(|file| file.keep());
                saved_runs.pieces.push(SavedPiece { run, units, writer });
            }
        }
        for (file, units) in runs.large {
            file.keep();
            saved_runs.large.push((file.name().to_owned(), units));
        }
        node_state.files.own_pieces.remember(self.id, &saved_runs.pieces);
        Ok(saved_runs)
    }

    fn write(&self, pieces: &[Piece]) -> Result<StoredRun, Error> {
        let slices = self.runtime.slices(pieces, &KeyRange::ALL)?;
        let bytes = pieces.iter().map(|piece| piece.run.bytes()).sum();
        self.runtime.node_state.meter.time_write(bytes, || {
            let run = StoredRun::write(&slices, &KeyRange::ALL, &self.pack)?;
            self.pack.sync().map(|()| run)
        })
    }
}
