//! Taking what a job emits, and sorting it within the budget.

use std::sync::Arc;

use anyhow::{Result, ensure};
use logstep_api::{Context, Emit, chained_sequence, size::format_size};
use logstep_io::{process::random_bytes, sync::mpsc::Sender};
use logstep_protocol::{file_names::Own, shape::GroupPrefix};
use logstep_store::{
    ranges::RangeSet,
    run::{
        Error, KeyRange, LargeWriter, OwnedFile, Piece, Record, Sorter, Ties, each_fragment,
        is_large,
    },
};

use super::{
    map_output::LocalRuns,
    pair_memory::Purpose,
    runtime::{Durability, JobRuntime},
};

/// Sorts the pairs that map tasks or [`Job::chain`](logstep_api::Job::chain) emit into runs, and
/// spills if memory is short.
pub struct Collector<'a> {
    runtime: &'a JobRuntime,
    cx: &'a Context,
    sorter: &'a mut Sorter,
    local_runs: LocalRuns,
    large: Option<(LargeWriter, Arc<OwnedFile>)>,
    /// See [`Self::largest_bytes`].
    largest_bytes: usize,
    unit: u64,
    /// A buffer that holds the group's prefix, if keys have one, followed by the current key.
    key: Vec<u8>,
    prefix_len: usize,
    /// Whether emitting a pair has failed.
    refused: bool,
    /// Is sent each run as it is made.
    pub saver: Option<Sender<Piece>>,
}

impl<'a> Collector<'a> {
    /// Borrows the thread's sorter, so that its memory is reused.
    pub fn new(runtime: &'a JobRuntime, cx: &'a Context, sorter: &'a mut Sorter) -> Self {
        sorter.clear();
        let (local_runs, key) = Default::default();
        Self {
            runtime,
            cx,
            sorter,
            local_runs,
            large: None,
            largest_bytes: 0,
            unit: 0,
            key,
            prefix_len: 0,
            refused: false,
            saver: None,
        }
    }

    /// Pairs from now on are this task's, or are chained from this group.
    pub fn begin_unit(&mut self, unit: u64, prefix: Option<GroupPrefix>) {
        self.unit = unit;
        self.key.clear();
        self.key.extend(prefix.iter().flatten());
        self.prefix_len = self.key.len();
    }

    /// Takes runs that lie on storage already.
    pub fn adopt(&mut self, runs: LocalRuns) {
        self.local_runs.append(runs);
    }

    /// The size of the largest pair that was too large for a block, or 0.
    pub fn largest_bytes(&self) -> usize {
        self.largest_bytes
    }

    /// Fails if the job ignored an error from emitting, since its output is then incomplete.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.refused, "the job ignored an error while it emitted");
        Ok(())
    }

    /// Returns the runs, labelled with the `units` that were completed. Pairs of a unit that failed
    /// may be in them too, but readers skip those.
    pub fn finish(mut self, units: &RangeSet) -> Result<LocalRuns, Error> {
        if units.is_empty() {
            return Ok(LocalRuns::default());
        }
        self.drain()?;
        if let Some((writer, file)) = self.large {
            writer.finish()?;
            self.local_runs.large.push((file, units.clone()));
        }
        self.local_runs.keep(units);
        Ok(self.local_runs)
    }

    fn drain(&mut self) -> Result<(), Error> {
        if self.sorter.is_empty() {
            return Ok(());
        }
        let (map_output, run) = (&self.runtime.node_state.map_output, self.sorter.drain());
        let bytes = run.footprint();
        let purpose = match self.sorter.ties() {
            Ties::ByArrival => Purpose::Mapped,
            Ties::ByContent => Purpose::Chained,
        };
        let mut room = map_output.make_room(bytes, purpose, || self.runtime.spill_map_output(0));
        let reservation = room.as_mut().ok().and_then(Option::take);
        let no_room = reservation.is_none();
        // Keep the run even after an error, since it may hold pairs of earlier tasks of the batch.
        let run =
            run.share(reservation.unwrap_or_else(|| map_output.memory.overdraw(bytes, purpose)));
        if let Some(saver) = &self.saver {
            _ = saver.send(Piece::whole(run.clone()));
        }
        self.local_runs.pieces.push(Piece::whole(run));
        room?;
        if no_room {
            let own = self.local_runs.take_memory();
            match self.runtime.spill(&own, &KeyRange::ALL, Durability::Synced) {
                Ok(spill) => self.local_runs.pieces.push(spill),
                Err(error) => {
                    // Put the pieces back, since they may hold the pairs of earlier tasks of the
                    // batch.
                    self.local_runs.pieces.extend(own);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    #[cold]
    fn push_large(&mut self, record: &Record) -> Result<()> {
        let (bytes, limit) = (record.key.len() + record.value.len(), self.cx.max_pair_bytes());
        ensure!(
            bytes <= limit,
            "a pair of {} is too large: the limit is {}, a quarter of a node's --memory",
            format_size(bytes as u64),
            format_size(limit as u64)
        );
        self.largest_bytes = self.largest_bytes.max(self.prefix_len + bytes);
        if !LargeWriter::is_needed(self.prefix_len + record.key.len()) {
            let key = &[&self.key[..self.prefix_len], record.key].concat();
            let id = u64::from_le_bytes(random_bytes()?);
            return each_fragment(&Record { key, ..*record }, id, |fragment| {
                self.cx.check_wanted()?;
                self.sorter.push(fragment);
                Ok(if self.sorter.is_full() { self.drain() } else { Ok(()) }?)
            });
        }
        let (writer, _) = match &mut self.large {
            Some(large) => large,
            none => {
                let (file, owner) = self
                    .runtime
                    .folders
                    .runs
                    .create(self.runtime.node_state.files.new_name(Own::Large))?;
                none.insert((LargeWriter::new(file), owner))
            }
        };
        self.sorter.push(&writer.write(&self.key[..self.prefix_len], record)?);
        Ok(())
    }

    #[inline]
    fn push(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        self.cx.check_wanted()?;
        let sequence = match self.sorter.ties() {
            Ties::ByArrival => 0,
            Ties::ByContent => chained_sequence(key, value),
        };
        let record = Record { key, order, unit: self.unit, sequence, large: false, value };
        if is_large(self.prefix_len + key.len(), value.len()) {
            self.push_large(&record)?;
        } else if self.prefix_len == 0 {
            self.sorter.push(&record);
        } else {
            self.key.truncate(self.prefix_len);
            self.key.extend_from_slice(key);
            self.sorter.push(&Record { key: &self.key, ..record });
        }
        if self.sorter.is_full() {
            self.drain()?;
        }
        Ok(())
    }
}

impl Emit for Collector<'_> {
    fn emit_ordered(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        self.push(key, order, value).inspect_err(|_| self.refused = true)
    }
}
