//! The log's protocol, over real or simulated storage.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use logstep_timing::LOG_RETRY;

use super::{
    Appended, LogError, LogId,
    envelope::{Envelope, Unreadable},
};
use crate::{
    anchor::{Replaced, WrongMount},
    storage::Storage,
};

pub(super) const RECORDS_A_FOLDER: u64 = 4096;

/// One writer's access to the log.
#[derive(Debug)]
pub struct Protocol<S> {
    storage: S,
    /// The log that this process knows: the one it was told of, or that of the first record it met.
    id: OnceLock<LogId>,
    writer: String,
    next_attempt: AtomicU64,
}

impl<S: Storage> Protocol<S> {
    /// `salt` keeps this writer's drafts apart from those of an earlier one with its name.
    pub fn new(storage: S, writer: &str, salt: u64) -> Self {
        let (id, writer) = (OnceLock::new(), writer.to_owned());
        Self { storage, id, writer, next_attempt: AtomicU64::new(salt) }
    }

    /// Says which log this is. Only the first call counts, and only before any record has been met.
    pub fn expect(&self, id: LogId) {
        let _ = self.id.set(id);
    }

    /// Fails unless storage still holds the log that this process knows to have `len` records.
    pub async fn check_id(&self, len: u64) -> Result<(), LogError> {
        self.persevere(async || self.id_on_storage(len).await.map(drop)).await
    }

    /// The durable record at a position, counted from 0.
    ///
    /// `None` may be stale. Only [`Self::append`] can prove that a position was free.
    pub async fn read(&self, position: u64) -> Result<Option<Vec<u8>>, LogError> {
        self.persevere(async || {
            // If the next record exists, its writer saw this one durable, so this one needs no
            // sync.
            let followed = self.exists(position.saturating_add(1)).await?;
            let envelope = match self.fetch(position).await? {
                Some(seen) if !followed => Some(self.settle(seen).await?),
                None if followed => return Err(self.missing(position)),
                found => found,
            };
            envelope.map(|envelope| self.admit(&envelope).map(|_| envelope.record)).transpose()
        })
        .await
    }

    /// Writes a record, unless its position is taken. The record before it must be known to be
    /// durable: this process, or a peer that told it, must have read or appended that one.
    pub async fn append(&self, position: u64, record: &[u8]) -> Result<Appended, LogError> {
        self.append_or_begin(position, record, LogId::default()).await
    }

    /// As [`Self::append`]. If the record becomes the first, it gives the log the id `new`.
    pub async fn append_or_begin(
        &self,
        position: u64,
        record: &[u8],
        new: LogId,
    ) -> Result<Appended, LogError> {
        let winner = self.persevere(async || self.claim(position, record, new).await).await?;
        self.admit(&winner)?;
        let ours = winner.writer == self.writer && winner.record == record;
        Ok(if ours { Appended::Won } else { Appended::Lost(winner.record) })
    }

    /// The number of records, found by a galloping search from `at_least`. It may be too low, since
    /// "not found" may be stale.
    pub async fn len(&self, at_least: u64) -> Result<u64, LogError> {
        self.persevere(async || {
            let (mut low, mut stride) = (at_least, 1);
            while self.exists(low.saturating_add(stride - 1)).await? {
                low = low.saturating_add(stride);
                stride = stride.saturating_mul(2);
            }
            let mut high = low.saturating_add(stride - 1);
            while low < high {
                let middle = low + (high - low) / 2;
                if self.exists(middle).await? { low = middle + 1 } else { high = middle }
            }
            Ok(low)
        })
        .await
    }

    /// The file of a record, for error messages.
    pub fn path(&self, position: u64) -> PathBuf {
        self.storage.path(&name(position))
    }

    /// Tries once to take a position, and returns whatever holds it. Each try writes a new draft,
    /// because a file whose fsync failed can never be trusted again.
    async fn claim(&self, position: u64, record: &[u8], new: LogId) -> Result<Envelope, LogError> {
        let log = match (position, self.id.get()) {
            (0, _) => self.storage.make().await.map(|()| new).map_err(|cause| self.io(0, cause))?,
            (_, Some(&known)) => known,
            (_, None) => self.id_on_storage(position).await?,
        };
        let attempt = self.next_attempt.fetch_add(1, Ordering::Relaxed);
        let writer = self.writer.clone();
        let draft = format!(".{}-{attempt:016x}", writer.replace('/', "_"));
        let ours = Envelope { log, position, writer, attempt, record: record.to_vec() };

        let created = self.storage.create(&draft, &ours.encode()).await;
        // If the log is replaced before this check, the check fails. If it is replaced after it, the
        // draft goes with it, and the link fails.
        let is_checked = created.is_ok() && position > 0;
        let checked = if is_checked { self.id_on_storage(position).await } else { Ok(log) };
        let linked = match created {
            Ok(()) if checked.is_ok() => self.storage.link(&draft, &name(position)).await,
            created => created,
        };
        // If this fails, the leftover draft is harmless.
        let _ = self.storage.remove(&draft).await;
        checked?;
        let seen = match linked {
            Ok(()) => ours,
            // Over NFS, "already exists" may answer a retransmission of this very link, which
            // succeeded. Only the file's content tells who won.
            Err(cause) => self.fetch(position).await?.ok_or_else(|| self.io(position, cause))?,
        };
        self.settle(seen).await
    }

    /// Makes a record durable. It is read again afterwards, since the server may have crashed and
    /// forgotten it before the sync.
    async fn settle(&self, seen: Envelope) -> Result<Envelope, LogError> {
        let position = seen.position;
        self.storage.sync_name(&name(position)).await.map_err(|cause| self.io(position, cause))?;
        let kept = self.fetch(position).await?;
        kept.filter(|kept| *kept == seen).ok_or_else(|| self.missing(position))
    }

    /// The id in the last of `len` records. A cache may be hiding that one, and the first does as well.
    async fn id_on_storage(&self, len: u64) -> Result<LogId, LogError> {
        let last = len.saturating_sub(1);
        let envelope = match self.fetch(last).await? {
            Some(envelope) => envelope,
            None => self.fetch(0).await?.ok_or_else(|| self.missing(last))?,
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

    async fn fetch(&self, position: u64) -> Result<Option<Envelope>, LogError> {
        let read = self.storage.read(&name(position)).await;
        let Some(bytes) = read.map_err(|cause| self.io(position, cause))? else { return Ok(None) };
        match Envelope::decode(&bytes) {
            Ok(envelope) if envelope.position == position => Ok(Some(envelope)),
            Err(Unreadable::Format(found)) => {
                Err(LogError::Format { path: self.path(position), found })
            }
            _ => Err(LogError::Damaged { path: self.path(position) }),
        }
    }

    async fn exists(&self, position: u64) -> Result<bool, LogError> {
        self.storage.exists(&name(position)).await.map_err(|cause| self.io(position, cause))
    }

    async fn persevere<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, LogError>,
    ) -> Result<T, LogError> {
        for pause in LOG_RETRY.pauses() {
            match attempt().await {
                Err(error) if error.may_pass() => self.storage.pause(pause).await,
                result => return result,
            }
        }
        attempt().await
    }

    fn missing(&self, position: u64) -> LogError {
        self.io(position, io::Error::new(ErrorKind::NotFound, "it has gone missing"))
    }

    fn io(&self, position: u64, cause: io::Error) -> LogError {
        let path = self.path(position);
        match cause.get_ref().is_some_and(|it| it.is::<Replaced>()) {
            true => LogError::Foreign { path },
            false => LogError::Io { path, cause },
        }
    }
}

impl LogError {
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

/// The first records lie in the log's own folder, and later ones in subfolders.
fn name(position: u64) -> String {
    match position / RECORDS_A_FOLDER {
        0 => format!("{position:010}"),
        folder => format!("part-{folder:06}/{position:010}"),
    }
}
