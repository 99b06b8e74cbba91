//! The log's protocol: how records are read, appended and made durable.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use logstep_io::thread;
use logstep_timing::LOG_RETRY;

use super::{
    Appended, LogError, LogId,
    envelope::{Envelope, Unreadable},
    folder::{Folder, Purpose},
};
use crate::{
    anchor::{Anchor, WrongMount},
    retry::Outlast,
    spare,
    storage::{is_full, is_io_error, until_seen},
};

pub(super) const RECORDS_A_FOLDER: u64 = 4096;

/// Gives the name of a position's file, or of its spare.
type Naming = fn(u64) -> String;

/// One writer's access to the log of a state folder. Every call blocks for as long as storage does.
#[derive(Debug)]
pub struct Log {
    folder: Folder,
    /// The log that this process knows: the one it was told of, or that of the first record it met.
    id: OnceLock<LogId>,
    writer: String,
    next_attempt: AtomicU64,
}

impl Log {
    /// For a process that only reports, and does so even from a read-only file system. Touches nothing
    /// until it is used.
    pub fn open(state: &Path, writer: &str) -> Self {
        Self::new(Folder::new(Anchor::new(state), Purpose::Report), writer)
    }

    /// For a process that takes part in the job. No two processes may give the same `writer`.
    pub fn anchored(state: &Anchor, writer: &str) -> Self {
        Self::new(Folder::new(state.clone(), Purpose::Act), writer)
    }

    fn new(folder: Folder, writer: &str) -> Self {
        // A random start keeps its drafts apart from those of an earlier writer with its name.
        let next_attempt = AtomicU64::new(fastrand::u64(..));
        Self { folder, id: OnceLock::new(), writer: writer.to_owned(), next_attempt }
    }

    /// The state folder that it lies in.
    pub fn anchor(&self) -> &Anchor {
        &self.folder.anchor
    }

    /// Says which log this is. Only the first call counts, and only before any record has been met.
    pub fn expect(&self, id: LogId) {
        let _ = self.id.set(id);
    }

    /// Fails unless storage still holds the log that this process knows to have `len` records.
    pub fn check_id(&self, len: u64) -> Result<(), LogError> {
        self.persevere(|| self.id_on_storage(len).map(drop))
    }

    /// The durable record at a position, counted from 0.
    ///
    /// `None` may be stale. Only [`Self::append`] can prove that a position was free.
    pub fn read(&self, position: u64) -> Result<Option<Vec<u8>>, LogError> {
        self.persevere(|| {
            // If the next record exists, its writer saw this one durable, so this one needs no
            // sync.
            let followed = self.has(position.saturating_add(1), name)?;
            let envelope = match self.fetch(position) {
                // Some file systems refuse even a sync while they are full.
                Ok(Some(seen)) if !followed => Some(
                    Outlast::Outage.errors(LogError::lacks_room, || self.settle(seen.clone()))?,
                ),
                fetched => self.or_spare(position, fetched)?,
            };
            if envelope.is_none() && followed {
                return Err(self.missing(position));
            }
            envelope.map(|envelope| self.admit(&envelope).map(|_| envelope.record)).transpose()
        })
    }

    /// Writes a record, unless its position is taken. The record before it must be known to be
    /// durable: this process, or a peer that told it, must have read or appended that one.
    pub fn append(&self, position: u64, record: &[u8]) -> Result<Appended, LogError> {
        self.append_or_begin(position, record, LogId::default())
    }

    /// As [`Self::append`]. If the record becomes the first, it gives the log the id `new`.
    pub fn append_or_begin(
        &self,
        position: u64,
        record: &[u8],
        new: LogId,
    ) -> Result<Appended, LogError> {
        let winner = self.persevere(|| self.claim(position, record, new))?;
        self.admit(&winner)?;
        // A loser does so too, since the winner may have died.
        let _ = self.folder.create_spare(&spare_name(position), &winner.encode());
        let ours = winner.writer == self.writer && winner.record == record;
        Ok(if ours { Appended::Won } else { Appended::Lost(winner.record) })
    }

    /// The number of records, found by a galloping search from `at_least`. It may be too low, since
    /// "not found" may be stale.
    pub fn len(&self, at_least: u64) -> Result<u64, LogError> {
        self.persevere(|| {
            let (mut low, mut stride) = (at_least, 1);
            while self.exists(low.saturating_add(stride - 1))? {
                low = low.saturating_add(stride);
                stride = stride.saturating_mul(2);
            }
            let mut high = low.saturating_add(stride - 1);
            while low < high {
                let middle = low + (high - low) / 2;
                if self.exists(middle)? { low = middle + 1 } else { high = middle }
            }
            Ok(low)
        })
    }

    /// The file of a record, for error messages.
    pub fn path(&self, position: u64) -> PathBuf {
        self.folder.path(&name(position))
    }

    /// Tries once to take a position, and returns whatever holds it. Each try writes a new draft,
    /// because a file whose fsync failed can never be trusted again.
    fn claim(&self, position: u64, record: &[u8], new: LogId) -> Result<Envelope, LogError> {
        let log = match (position, self.id.get()) {
            (0, _) => self.folder.make().map(|()| new).map_err(|cause| self.io(0, cause))?,
            (_, Some(&known)) => known,
            (_, None) => self.id_on_storage(position)?,
        };
        let attempt = self.next_attempt.fetch_add(1, Ordering::Relaxed);
        let writer = self.writer.clone();
        let draft = format!(".{}-{attempt:016x}", writer.replace('/', "_"));
        let ours = Envelope { log, position, writer, attempt, record: record.to_vec() };

        let created = self.folder.create(&draft, &ours.encode());
        // If the log is replaced before this check, the check fails. If it is replaced after it, the
        // draft goes with it, and the link fails.
        let is_checked = created.is_ok() && position > 0;
        let checked = if is_checked { self.id_on_storage(position) } else { Ok(log) };
        let linked = match created {
            Ok(()) if checked.is_ok() => self.folder.link(&draft, &name(position)),
            created => created,
        };
        // If this fails, the leftover draft is harmless.
        let _ = self.folder.remove(&draft);
        checked?;
        let Err(cause) = linked else {
            return match self.settle(ours.clone()) {
                // Its name is durable, and its spare will stand for it.
                Err(LogError::Damaged { .. }) => self.keep_spare(&ours).map(|()| ours),
                settled => settled,
            };
        };
        // Over NFS, "already exists" may answer a retransmission of this very link, which
        // succeeded. Only the file's content tells who won.
        match self.fetch(position) {
            Ok(Some(seen)) => self.settle(seen),
            fetched => self.or_spare(position, fetched)?.ok_or_else(|| self.io(position, cause)),
        }
    }

    /// Gives a damaged record a spare, which must then be as durable as the record would have been.
    fn keep_spare(&self, envelope: &Envelope) -> Result<(), LogError> {
        let spare = spare_name(envelope.position);
        let created = self.folder.create(&spare, &envelope.encode());
        created
            .and_then(|()| self.folder.sync_name(&spare))
            .map_err(|cause| self.io(envelope.position, cause))
    }

    /// Takes the spare of a record that was not `fetched`, or not whole. Only a durable record has one.
    fn or_spare(
        &self,
        position: u64,
        fetched: Result<Option<Envelope>, LogError>,
    ) -> Result<Option<Envelope>, LogError> {
        let spare = || Ok(self.fetch_as(position, spare_name).unwrap_or(None));
        let spare: Result<_, LogError> = match &fetched {
            Ok(None) => spare(),
            Err(LogError::Io { cause, .. }) if is_io_error(cause) => spare(),
            // If it was spoilt on its way to storage, its writer is about to make the spare.
            Err(LogError::Damaged { .. }) => until_seen(spare),
            _ => Ok(None),
        };
        spare?.map_or(fetched, |spare| Ok(Some(spare)))
    }

    /// Makes a record durable. It is read again afterwards, since the server may have crashed and
    /// forgotten it before the sync.
    fn settle(&self, seen: Envelope) -> Result<Envelope, LogError> {
        let position = seen.position;
        self.folder.sync_name(&name(position)).map_err(|cause| self.io(position, cause))?;
        let kept = self.fetch(position)?;
        kept.filter(|kept| *kept == seen).ok_or_else(|| self.missing(position))
    }

    /// The id in the last of `len` records. A cache may be hiding that one, and the first does as well.
    fn id_on_storage(&self, len: u64) -> Result<LogId, LogError> {
        let last = len.saturating_sub(1);
        let fetch = |position| self.or_spare(position, self.fetch(position));
        let envelope = match fetch(last)? {
            Some(envelope) => envelope,
            None => fetch(0)?.ok_or_else(|| self.missing(last))?,
        };
        self.admit(&envelope)
    }

    /// Refuses a durable record of another log than the one that this process knows.
    fn admit(&self, envelope: &Envelope) -> Result<LogId, LogError> {
        match *self.id.get_or_init(|| envelope.log) == envelope.log {
            true => Ok(envelope.log),
            false => Err(LogError::Foreign { path: self.path(envelope.position) }),
        }
    }

    fn fetch(&self, position: u64) -> Result<Option<Envelope>, LogError> {
        self.fetch_as(position, name)
    }

    fn fetch_as(&self, position: u64, name: Naming) -> Result<Option<Envelope>, LogError> {
        let read = self.folder.read(&name(position));
        let Some(bytes) = read.map_err(|cause| self.io(position, cause))? else { return Ok(None) };
        match Envelope::decode(&bytes) {
            Ok(envelope) if envelope.position == position => Ok(Some(envelope)),
            Err(Unreadable::Format(found)) => {
                Err(LogError::Format { path: self.path(position), found })
            }
            _ => Err(LogError::Damaged { path: self.path(position) }),
        }
    }

    fn exists(&self, position: u64) -> Result<bool, LogError> {
        Ok(self.has(position, name)? || self.has(position, spare_name)?)
    }

    fn has(&self, position: u64, name: Naming) -> Result<bool, LogError> {
        self.folder.exists(&name(position)).map_err(|cause| self.io(position, cause))
    }

    fn persevere<T>(&self, attempt: impl Fn() -> Result<T, LogError>) -> Result<T, LogError> {
        for pause in LOG_RETRY.pauses() {
            match attempt() {
                Err(error) if error.may_pass() => thread::sleep(pause),
                result => return result,
            }
        }
        attempt()
    }

    fn missing(&self, position: u64) -> LogError {
        self.io(position, io::Error::new(ErrorKind::NotFound, "it has gone missing"))
    }

    fn io(&self, position: u64, cause: io::Error) -> LogError {
        let path = self.path(position);
        match cause.get_ref().is_some_and(|it| it.is::<logstep_io::fs::Replaced>()) {
            true => LogError::Foreign { path },
            false => LogError::Io { path, cause },
        }
    }
}

impl LogError {
    fn lacks_room(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_full(cause))
    }

    /// Whether the error may be temporary, as opposed to one that the user has to fix.
    pub fn may_pass(&self) -> bool {
        use ErrorKind::*;
        match self {
            Self::Io { cause, .. } if WrongMount::of(cause).is_some() => false,
            Self::Io { cause, .. } => !matches!(
                cause.kind(),
                PermissionDenied
                    | ReadOnlyFilesystem
                    | NotADirectory
                    | IsADirectory
                    | InvalidFilename
                    | Unsupported
                    | StorageFull
                    | QuotaExceeded
            ),
            Self::Damaged { .. }
            | Self::Gap { .. }
            | Self::Foreign { .. }
            | Self::Format { .. } => false,
        }
    }
}

/// Where the log of a `state` folder begins.
pub fn path_of_first_record(state: &std::path::Path) -> PathBuf {
    state.join("log").join(name(0))
}

fn name(position: u64) -> String {
    format!("{}{position:010}", subfolder(position))
}

fn spare_name(position: u64) -> String {
    format!("{}.{position:010}{}", subfolder(position), spare::ENDING)
}

/// The first records lie in the log's own folder, and later ones in subfolders.
fn subfolder(position: u64) -> String {
    match position / RECORDS_A_FOLDER {
        0 => String::new(),
        folder => format!("part-{folder:06}/"),
    }
}
