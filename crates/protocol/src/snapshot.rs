//! Snapshots of the ledger in the commit log, so that a new leader reads only the log's end.
//!
//! A snapshot is a field of a phase record: the whole ledger, with that phase applied. So it is
//! committed and fenced like any other record, and needs no file or protocol of its own.
//!
//! The records before a snapshot are never deleted. If a record's name became free again, a writer
//! that had been paused for long enough could create it, and believe that it had committed.
//!
//! Every epoch's first phase has a snapshot. So the phases that follow one all belong to the same
//! launch, and are numbered by the same plan. Each names its launch, since a restore from a backup can
//! put a phase after the snapshot of another.

use logstep_store::ranges::RangeSet;

use crate::{
    message::{
        record::{Record, SavedPhase},
        usage::Usage,
    },
    saved::{entry::Entry, intake::Intake, ledger::Ledger, manifest::Manifest, progress::Progress},
};

/// The most records that a new leader applies on top of a snapshot.
pub const SNAPSHOT_EVERY: u64 = 32;

/// Makes the phase records of one epoch.
#[derive(Clone, Debug, PartialEq)]
pub struct PhaseWriter {
    ledger: Ledger,
    written: u64,
}

/// Rebuilds the ledger from the log, read backwards.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Recovery {
    /// The entries after the snapshot, latest first, each with its launch.
    entries: Vec<(u64, Entry)>,
    snapshot: Option<Ledger>,
    /// What launches have discarded. They follow all the entries, or there would be a later snapshot.
    discards: RangeSet,
}

/// Why a log's last phases do not add up to a ledger.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unrecoverable {
    /// They do not start with a usable snapshot.
    #[error("the commit log has no snapshot before its last phases")]
    NoSnapshot,
    /// They do not go on from that snapshot.
    #[error(
        "the commit log has records of two histories of the job, as if a backup had been copied over \
         later work: restore the state folder into an empty one, or start again with another --state"
    )]
    Spliced,
}

impl PhaseWriter {
    /// Goes on from the work that was saved when the epoch opened.
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, written: 0 }
    }

    /// The ledger, with every record made so far.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Makes the next record, and gives the manifests whose files may be deleted once it is durable.
    /// If it is not appended, the writer must not be used again.
    pub fn record(
        &mut self,
        entries: Vec<Entry>,
        receipts: Intake,
        progress: Progress,
        usage: Usage,
        unix_ms: u64,
    ) -> (Record, Vec<Manifest>) {
        let released = entries.iter().flat_map(|entry| self.ledger.apply(entry.clone())).collect();
        let is_due = self.written.is_multiple_of(SNAPSHOT_EVERY);
        let snapshot = is_due.then(|| Box::new(self.ledger.clone()));
        self.written += 1;
        let progress = self.ledger.progress(progress);
        (
            Record::Phase(SavedPhase {
                entries,
                launch: self.ledger.launch(),
                snapshot,
                receipts,
                use_census: None,
                usage,
                progress,
                unix_ms,
            }),
            released,
        )
    }
}

impl Recovery {
    /// Whether it needs no earlier record.
    pub fn is_complete(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Takes the record before the last one that it was given.
    pub fn handle_earlier(&mut self, record: Record) {
        match record {
            _ if self.is_complete() => {}
            Record::Phase(SavedPhase { snapshot: Some(ledger), .. }) => {
                self.snapshot = Some(*ledger)
            }
            Record::Phase(SavedPhase { entries, launch, .. }) => {
                self.entries.extend(entries.into_iter().rev().map(|entry| (launch, entry)))
            }
            Record::Epoch(opening) => self.discards.add(&opening.launch.discards),
            Record::Halt(_) | Record::Sealed(_) => {}
        }
    }

    /// Gives the ledger, or nothing if the log has no phase. Call it once the recovery is complete,
    /// or has been given the log's first record.
    pub fn finish(self) -> Result<Option<Ledger>, Unrecoverable> {
        match self.snapshot {
            None if self.entries.is_empty() => Ok(None),
            Some(ledger) if self.entries.iter().any(|(launch, _)| *launch != ledger.launch()) => {
                Err(Unrecoverable::Spliced)
            }
            Some(mut ledger) if ledger.is_well_formed() => {
                self.entries.into_iter().rev().for_each(|(_, entry)| drop(ledger.apply(entry)));
                ledger.overwrite(&self.discards);
                Ok(Some(ledger))
            }
            _ => Err(Unrecoverable::NoSnapshot),
        }
    }
}

#[cfg(test)]
mod tests {
    use logstep_api::Stage;

    use super::*;
    use crate::{
        message::record::Halt,
        saved::ledger::fixtures::{discarded, mapped, reduced, shape},
    };

    /// Gives the ledger, and how many records were read for it.
    fn recover(log: &[Record]) -> (Option<Ledger>, u64) {
        let (mut recovery, mut records, mut read) = (Recovery::default(), log.iter(), 0);
        while let Some(record) = records.next_back().filter(|_| !recovery.is_complete()) {
            recovery.handle_earlier(record.clone());
            read += 1;
        }
        (recovery.finish().unwrap(), read)
    }

    #[test]
    fn every_prefix_of_the_log_gives_the_writers_ledger_from_a_bounded_tail() {
        let (mut log, mut dice) = (vec![Record::Halt(Halt::Stopped)], fastrand::Rng::with_seed(1));
        assert_eq!(recover(&log), (None, 1));
        let mut writer = PhaseWriter::new(Ledger::new(1, shape(2)));
        for record in 0..1000 {
            let numbers = (3 * record..).take(dice.usize(1..=3));
            let entry = |number| {
                let (task, group) = (dice.u64(0..30), dice.u64(0..3));
                match dice.u8(0..4) {
                    0 => {
                        reduced(Stage::FIRST, group..group + 1, dice.bool().then_some("k"), number)
                    }
                    1 => discarded(Stage(1), group..group + 1),
                    _ => mapped(number, task..task + 1),
                }
            };
            let entries = numbers.map(entry).collect();
            log.push(
                writer.record(entries, <_>::default(), Progress::default(), Usage::default(), 0).0,
            );
            let (recovered, read) = recover(&log);
            assert_eq!(recovered.as_ref(), Some(writer.ledger()));
            assert!(read <= SNAPSHOT_EVERY);
            if dice.u8(0..100) == 0 {
                writer = PhaseWriter::new(recovered.unwrap());
            }
        }
    }
}
