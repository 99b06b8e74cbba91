//! Holding an input to one version while the job runs.
//!
//! An edit can keep a file's size and date, but not its change time. A `chmod` gives it a new one too,
//! so such a file is only *touched*, and what is known of its content is compared. Where that is too
//! little to tell, only the user can.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::{Checksum, Excuse, FileStamp};

/// An input file as it was planned or listed.
#[derive(Clone, Copy, Debug)]
pub struct KnownFile {
    /// Its size and its date.
    pub stamp: FileStamp,
    /// See [`FileStamp::changed_ns`].
    pub changed_ns: i64,
    /// What has been read of it.
    pub content: KnownContent,
}

/// A checksum of a file.
#[derive(Clone, Copy, Debug)]
pub enum KnownContent {
    /// [`Checksum::crc32_of`] it.
    Whole(u32),
    /// [`Checksum::of_excerpts`] of it.
    Excerpts(u32),
    /// It has not been read.
    Nothing,
}

impl KnownFile {
    /// Fails unless the file at `path`, whose stamp is `now`, is known to hold what it did, or the job's
    /// `scratch` folder has the excuse.
    pub fn check(&self, now: FileStamp, path: &Path, scratch: &Path) -> Result<()> {
        ensure!(
            self.compare(now, path)? || Excuse::TOUCHED_INPUTS.is_given(scratch)?,
            "{} may have changed while the job ran: it has a new change time, which an edit gives it, \
             but so does a chmod, a hard link or a copy. Run the same command again. If the job or a \
             chore keeps touching its inputs, or hosts have their own copies, first {}",
            path.display(),
            Excuse::TOUCHED_INPUTS
        );
        Ok(())
    }

    /// For a task that reads all of a file alone, and so cannot mix two versions of one that was touched
    /// before it began. Fails only if that is known to have changed.
    pub fn as_of(self, now: FileStamp, path: &Path) -> Result<Self> {
        self.compare(now, path)?;
        Ok(Self { changed_ns: now.changed_ns, ..self })
    }

    /// Fails if the file has changed, and says whether it is sure that it has not.
    fn compare(&self, now: FileStamp, path: &Path) -> Result<bool> {
        self.stamp.check_same(now, path)?;
        if now.changed_ns == self.changed_ns {
            return Ok(true);
        }
        let (was, is, is_sure) = match self.content {
            KnownContent::Whole(was) => (was, Checksum::crc32_of(path)?, true),
            KnownContent::Excerpts(was) => {
                (was, Checksum::of_excerpts(path)?, Checksum::excerpts_cover(now.bytes))
            }
            KnownContent::Nothing => return Ok(false),
        };
        ensure!(
            was == is,
            "{} changed while the job ran: it has other content, though the same size and date",
            path.display()
        );
        Ok(is_sure)
    }
}

impl From<FileStamp> for KnownFile {
    fn from(stamp: FileStamp) -> Self {
        Self { stamp, changed_ns: stamp.changed_ns, content: KnownContent::Nothing }
    }
}
