//! Taking what a job emits, and sorting it within the budget.

use std::sync::Arc;

use anyhow::{Result, ensure};
use logstep_store::{
    ranges::RangeSet,
    run::{Error, KeyRange, LargeWriter, OwnedFile, Piece, Record, Sorter},
};

use super::{
    parcel::Parcel,
    workshop::{Durability, Workshop},
};
use crate::{
    files::Own,
    job::{Context, Emit, chained_sequence},
    options::format_size,
    shape::GroupPrefix,
};

/// Turns the pairs of some units into a parcel.
pub struct Collector<'a> {
    workshop: &'a Workshop,
    cx: &'a Context,
    sorter: &'a mut Sorter,
    parcel: Parcel,
    large: Option<(LargeWriter, Arc<OwnedFile>)>,
    unit: u64,
    /// The next pair's place in its task. Chained pairs have none.
    sequence: Option<u64>,
    /// The group's prefix, if keys have one, and then room for a key.
    key: Vec<u8>,
    prefix_len: usize,
    /// Whether a pair has been refused.
    refused: bool,
}

impl<'a> Collector<'a> {
    /// Borrows a thread's sorter, whose memory serves again and again.
    pub fn new(workshop: &'a Workshop, cx: &'a Context, sorter: &'a mut Sorter) -> Self {
        sorter.clear();
        let (parcel, key) = Default::default();
        Self {
            workshop,
            cx,
            sorter,
            parcel,
            large: None,
            unit: 0,
            sequence: None,
            key,
            prefix_len: 0,
            refused: false,
        }
    }

    /// Pairs from now on are this task's.
    pub fn begin_task(&mut self, task: u64, prefix: Option<GroupPrefix>) {
        (self.unit, self.sequence) = (task, Some(0));
        self.key.clear();
        self.key.extend(prefix.iter().flatten());
        self.prefix_len = self.key.len();
    }

    /// Pairs from now on are chained from this group.
    pub fn begin_group(&mut self, group: u64) {
        (self.unit, self.sequence, self.prefix_len) = (group, None, 0);
    }

    /// Fails if the job went on after a pair was refused, since its unit is then incomplete.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.refused, "the job ignored an error while it emitted");
        Ok(())
    }

    /// Gives the pairs of the units that were completed. Any other's are skipped by every reader.
    pub fn finish(mut self, units: &RangeSet) -> Result<Parcel, Error> {
        if units.is_empty() {
            return Ok(Parcel::default());
        }
        self.drain()?;
        if let Some((writer, file)) = self.large {
            writer.finish()?;
            self.parcel.large.push((file, units.clone()));
        }
        self.parcel.keep(units);
        Ok(self.parcel)
    }

    fn drain(&mut self) -> Result<(), Error> {
        if self.sorter.is_empty() {
            return Ok(());
        }
        let (holdings, bytes) = (&self.workshop.site.holdings, self.sorter.run_bytes());
        let lease = holdings.make_room(bytes, self.workshop)?;
        let no_room = lease.is_none();
        let run = self.sorter.drain(lease.unwrap_or_else(|| holdings.overdraw(bytes)));
        self.parcel.pieces.push(Piece::whole(run));
        if no_room {
            let own = self.parcel.take_memory();
            match self.workshop.spill(&own, &KeyRange::ALL, Durability::Synced) {
                Ok(spill) => self.parcel.pieces.push(spill),
                Err(error) => {
                    // They may hold earlier tasks of the batch.
                    self.parcel.pieces.extend(own);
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
        let (writer, _) = match &mut self.large {
            Some(large) => large,
            none => {
                let (file, owner) =
                    self.workshop.folders.runs.create(self.workshop.site.file_name(Own::Large))?;
                none.insert((LargeWriter::new(file), owner))
            }
        };
        self.sorter.push(&writer.write(&self.key[..self.prefix_len], record)?);
        Ok(())
    }

    #[inline]
    fn push(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        self.cx.check_wanted()?;
        let sequence = match &mut self.sequence {
            Some(next) => std::mem::replace(next, *next + 1),
            None => chained_sequence(key, value),
        };
        let record = Record { key, order, unit: self.unit, sequence, large: false, value };
        if LargeWriter::is_needed(self.prefix_len + key.len(), value.len()) {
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
