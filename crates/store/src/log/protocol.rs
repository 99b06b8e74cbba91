//! The log's protocol, over real or simulated storage.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering},
};

use logstep_timing::LOG_RETRY;

use super::{
    Appended, LogError,
    envelope::{Envelope, Unreadable},
};
use crate::{anchor::WrongMount, storage::Storage};

const RECORDS_A_FOLDER: u64 = 4096;

/// One writer's access to the log.
#[derive(Debug)]
pub struct Protocol<S> {
    storage: S,
    writer: String,
    next_attempt: AtomicU64,
}

impl<S: Storage> Protocol<S> {
    /// `salt` keeps this writer's drafts apart from those of an earlier one with its name.
    pub fn new(storage: S, writer: &str, salt: u64) -> Self {
        Self { storage, writer: writer.to_owned(), next_attempt: AtomicU64::new(salt) }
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
            Ok(envelope.map(|envelope| envelope.record))
        })
        .await
    }

    /// Writes a record, unless its position is taken. The record before it must be known to be
    /// durable: this process, or a peer that told it, must have read or appended that one.
    pub async fn append(&self, position: u64, record: &[u8]) -> Result<Appended, LogError> {
        let winner = self.persevere(async || self.claim(position, record).await).await?;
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
    async fn claim(&self, position: u64, record: &[u8]) -> Result<Envelope, LogError> {
        let attempt = self.next_attempt.fetch_add(1, Ordering::Relaxed);
        let writer = self.writer.clone();
        let draft = format!(".{}-{attempt:016x}", writer.replace('/', "_"));
        let ours = Envelope { position, writer, attempt, record: record.to_vec() };

        let linked = match self.storage.create(&draft, &ours.encode()).await {
            Ok(()) => self.storage.link(&draft, &name(position)).await,
            failed => failed,
        };
        // If this fails, the leftover draft is harmless.
        let _ = self.storage.remove(&draft).await;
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
        LogError::Io { path: self.path(position), cause }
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
            Self::Damaged { .. } | Self::Format { .. } => false,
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
