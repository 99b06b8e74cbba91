//! Reading and writing the commit log as records.

use std::{
    iter,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use logstep_api::parallel;
use logstep_collective::view::Epoch;
use logstep_protocol::{
    message::record::{EpochRecord, Halt, Record, Sealed},
    saved::{ledger::Ledger, progress::Progress},
    snapshot::Recovery,
    stored,
};
use logstep_store::{
    anchor::Anchor,
    log::{Appended, Log, LogError, LogId},
    note,
    storage::until_seen,
};

use crate::files::SCRATCH;

/// The commit log of one job.
#[derive(Clone)]
pub struct CommitLog(Arc<Log>);

#[derive(Debug, thiserror::Error)]
#[error(
    "{} is missing: check this host's mount, restore the file, or start again with another --state",
    .0.display()
)]
struct Missing(PathBuf);

impl CommitLog {
    /// For a process that only reports. Touches nothing until it is used.
    pub fn open(state: &Path, writer: &str) -> Self {
        Self(Log::open(state, writer).into())
    }

    /// For a process that takes part in the job. No two that append may give the same `writer`.
    pub fn anchored(state: &Anchor, writer: &str) -> Self {
        Self(Log::anchored(state, writer).into())
    }

    /// Has it refuse the records of any other log.
    #[must_use]
    pub fn expecting(self, id: LogId) -> Self {
        self.0.expect(id);
        self
    }

    /// Fails if the log, which had so many `records`, has been removed, or replaced by another job's.
    pub fn check_id(&self, records: u64) -> Result<()> {
        self.0.check_mount()?;
        Ok(self.0.check_id(records)?)
    }

    /// The state folder that it lies in.
    pub fn anchor(&self) -> &Anchor {
        self.0.anchor()
    }

    /// The number of records.
    pub fn count(&self) -> Result<u64> {
        Ok(self.0.len(0)?)
    }

    /// Refuses a log that goes on after a missing record, where a host has found so many `records`, or
    /// where [`Self::count`] stops.
    pub fn check_has_no_gap(&self, records: u64) -> Result<()> {
        Ok(self.0.check_has_no_gap_from(records.min(self.count()?))?)
    }

    /// Reads a record that is known to have been written.
    pub fn read(&self, position: u64) -> Result<Record> {
        let path = || self.0.path(position);
        let look = || match self.0.read(position)? {
            None => self.0.check_mount().map(|()| None),
            found => Ok(found),
        };
        let Some(bytes) = until_seen(look)? else { bail!(Missing(path())) };
        stored::decode(&bytes).with_context(|| {
            format!("{} was written by another version of logstep: use that one", path().display())
        })
    }

    /// Those of the first `records` that count, from the last to the first. Each is read only when it
    /// is asked for.
    pub fn backwards(&self, records: u64) -> impl Iterator<Item = Result<Record>> {
        self.read_back(records, 1).map(|(_, record)| record)
    }

    /// The same with their positions. It reads ahead in batches that grow to `most_at_once`, so that a
    /// short tail takes few reads and a long one few round trips.
    ///
    /// Records that have been [undone](Halt::Undone) do not count.
    pub fn read_back(
        &self,
        records: u64,
        most_at_once: u64,
    ) -> impl Iterator<Item = (u64, Result<Record>)> {
        let (mut unread, mut at_once, mut ahead) = (records, 1, Vec::new());
        iter::from_fn(move || {
            if ahead.is_empty() {
                at_once = most_at_once.min(2 * at_once);
                let batch = Vec::from_iter(unread.saturating_sub(at_once)..unread);
                ahead = parallel::map(&batch, |&position| self.read(position));
            }
            let record = ahead.pop()?;
            unread -= 1;
            let position = unread;
            if let Ok(Record::Halt(Halt::Undone { records })) = record {
                (unread, ahead) = (records.min(position), Vec::new());
            }
            Some((position, record))
        })
    }

    /// The seal that the log ends with, if it ends with one.
    pub fn last_seal(&self) -> Result<Option<Sealed>> {
        let last = self.backwards(self.count()?).next().transpose()?;
        Ok(if let Some(Record::Sealed(sealed)) = last { Some(sealed) } else { None })
    }

    /// What the last phase left saved. It is nothing if `--overwrite` has discarded work since: what
    /// is left of that shows with its launch's first phase.
    pub fn last_progress(&self) -> Result<Progress> {
        for record in self.backwards(self.count()?) {
            match record? {
                Record::Phase(phase) => return Ok(phase.progress),
                Record::Epoch(opening) if !opening.launch.discards.is_empty() => break,
                _ => {}
            }
        }
        Ok(Progress::default())
    }

    /// Hands over some records in order.
    pub fn replay(&self, positions: Range<u64>, mut each: impl FnMut(Record)) -> Result<()> {
        for first in positions.clone().step_by(32) {
            let batch: Vec<_> = (first..positions.end.min(first + 32)).collect();
            for record in parallel::map(&batch, |&position| self.read(position)) {
                each(record?);
            }
        }
        Ok(())
    }

    /// Whether an epoch has been opened since the log had so many `records`.
    pub fn has_epoch_after(&self, records: u64) -> Result<bool> {
        for position in records..self.count()? {
            if let Record::Epoch(_) = self.read(position)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the first `records` add up to, if they saved anything. Only those since the last
    /// snapshot are read.
    pub fn ledger(&self, records: u64) -> Result<Option<Ledger>> {
        self.ledger_while(records, || true)
    }

    /// The same, but it gives up with an error once the ledger is no longer wanted.
    pub fn ledger_while(
        &self,
        records: u64,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Ledger>> {
        let (mut recovery, mut earlier) = (Recovery::default(), self.read_back(records, 8));
        while !recovery.is_complete()
            && let Some((_, record)) = earlier.next()
        {
            anyhow::ensure!(is_wanted(), "the reading of the log was given up");
            recovery.handle_earlier(record?);
        }
        Ok(recovery.finish()?)
    }

    /// How many of the first `records` there are before the openings at their end, which change no ledger. Those
    /// add up while hosts are lost and nothing is saved, so each leader of a `launch` notes them for the next.
    pub fn before_last_openings(&self, records: u64, launch: u64) -> Result<u64> {
        let state = self.anchor().home();
        let path = state.join(SCRATCH).join("openings");
        let known = note::find::<(u64, Range<u64>)>(&path).filter(|(of, _)| *of == launch);
        let (known, mut first) = (known.unwrap_or_default().1, records);
        for (position, record) in self.read_back(records, 8) {
            if known.contains(&position) {
                first = known.start;
                break;
            }
            match record? {
                Record::Epoch(opening) if opening.launch.discards.is_empty() => first = position,
                _ => break,
            }
        }
        note::put(&path, &(launch, first..records), &state.join("runs"));
        Ok(first)
    }

    /// Makes a record durable, unless another has its position. Says whether it did.
    pub fn append(&self, position: u64, record: &Record) -> Result<bool> {
        Ok(matches!(self.0.append(position, &stored::encode(record)?)?, Appended::Won))
    }

    /// The same for the leader of an `epoch`, who moves the `position` past any revisions of that. No other record is ever
    /// passed over, so a later epoch fences it.
    pub fn append_in(&self, epoch: Epoch, position: &mut u64, record: &Record) -> Result<bool> {
        let bytes = stored::encode(record)?;
        while let Appended::Lost(rival) = self.0.append(*position, &bytes)? {
            match stored::decode(&rival) {
                Ok(Record::Epoch(EpochRecord { view, .. }))
                    if view.is_revision && view.epoch == epoch =>
                {
                    *position += 1
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Appends a leader's last record. Its previous append at `position` may have reported an error
    /// and yet taken effect. Only the leader writes phases and seals, so one found there is its
    /// own: the record then goes after the phase, or is left out after a seal, which nothing may
    /// follow.
    pub fn append_last(&self, epoch: Epoch, mut position: u64, record: &Record) -> Result<bool> {
        if self.append_in(epoch, &mut position, record)? {
            return Ok(true);
        }
        match self.read(position)? {
            Record::Phase(_) => self.append_in(epoch, &mut (position + 1), record),
            Record::Sealed(_) => Ok(true),
            Record::Epoch(_) | Record::Halt(_) => Ok(false),
        }
    }
}

/// The first of some `records` that opens an epoch.
pub fn first_epoch(records: impl Iterator<Item = Result<Record>>) -> Result<Option<EpochRecord>> {
    for record in records {
        if let Record::Epoch(opening) = record? {
            return Ok(Some(opening));
        }
    }
    Ok(None)
}

/// Gives `None` in the place of the error for a record that is damaged or missing.
pub fn unless_lost(read: Result<Record>) -> Result<Option<Record>> {
    match read {
        Err(error) if error.is::<Missing>() => Ok(None),
        Err(error) if matches!(error.downcast_ref(), Some(LogError::Damaged { .. })) => Ok(None),
        read => read.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, View};
    use logstep_protocol::{
        message::record::{Halt, Launch, SavedPhase},
        saved::entry::Entry,
    };

    use super::*;

    #[test]
    fn a_reading_that_is_no_longer_wanted_ends() {
        let dir = tempfile::tempdir().unwrap();
        let commit_log = CommitLog::open(dir.path(), "leader");
        (0..20)
            .for_each(|at| assert!(commit_log.append(at, &Record::Halt(Halt::Stopped)).unwrap()));
        assert!(commit_log.ledger_while(20, || true).is_ok());
        let is_wanted = std::cell::Cell::new(true);
        assert!(commit_log.ledger_while(20, || is_wanted.take()).is_err());
    }

    #[test]
    fn a_leader_does_not_read_the_openings_that_the_last_one_has() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("runs")).unwrap();
        let log = CommitLog::open(dir.path(), "leader");
        for at in 0..100 {
            let opening = EpochRecord {
                view: View::new(Epoch(at as u32), Vec::new()),
                launch: Launch { discards: (0..u64::from(at == 9)).into(), ..Launch::default() },
                missing: String::new(),
                excluded: Vec::new(),
                unix_ms: 0,
                losses: Default::default(),
            };
            assert!(log.append(at, &Record::Epoch(opening)).unwrap());
        }
        assert_eq!(log.before_last_openings(90, 1).unwrap(), 10);
        std::fs::remove_file(log.0.path(50)).unwrap();
        assert!(log.append(50, &Record::Halt(Halt::Stopped)).unwrap());
        assert_eq!([1, 2].map(|launch| log.before_last_openings(100, launch).unwrap()), [10, 51]);
    }

    #[test]
    fn a_halt_goes_past_the_leaders_own_phase_and_past_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let commit_log = CommitLog::open(dir.path(), "leader");
        let (entry, (usage, progress, unix_ms)) =
            (Entry::Discarded(Default::default()), Default::default());
        commit_log
            .append(
                0,
                &Record::Phase(SavedPhase {
                    entries: vec![entry],
                    snapshot: None,
                    launch: 0,
                    receipts: <_>::default(),
                    use_census: None,
                    usage,
                    progress,
                    unix_ms,
                }),
            )
            .unwrap();
        assert!(commit_log.append_last(Epoch(1), 0, &Record::Halt(Halt::Stopped)).unwrap());
        assert!(
            !commit_log
                .append_last(Epoch(1), 1, &Record::Halt(Halt::Failed(String::new())))
                .unwrap()
        );
        assert_eq!(commit_log.count().unwrap(), 2);
    }
}
