//! Files that saved work has read, and of which only the change time is new.
//!
//! Only reading all of one tells a `chmod` from an edit, and sources may hold a petabyte. So a few are
//! read, and of any more the user must say. That is no refusal of a change, for which `--overwrite`
//! would discard saved work.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use logstep_api::{Excuse, Item, Job};

use crate::{errors::outlast_trouble, state::files::SCRATCH};

/// So much of a source is read: some seconds' worth, or a few lanes that have been restored.
const READ_BYTES: u64 = 512 << 20;

/// Those of one source.
#[derive(Default)]
pub struct Touched {
    /// The first of them, until they are too many to read.
    files: Vec<PathBuf>,
    bytes: u64,
    /// One of them had no excerpts to compare.
    lacks_excerpts: bool,
}

impl Touched {
    /// Adds those of an item, given its `old` listing.
    pub fn add(&mut self, old: &Item, new: &Item) {
        for (path, stamp) in new.touched_since(old) {
            self.files.extend((self.bytes <= READ_BYTES).then(|| path.clone()));
            self.bytes = self.bytes.saturating_add(stamp.bytes);
            self.lacks_excerpts |= old.excerpts.is_empty();
        }
    }

    /// Fails unless they are known to hold what they did. Their excerpts have been found the same.
    pub fn check(&self, job: &dyn Job, state: &Path) -> Result<()> {
        let excuse = Excuse::TOUCHED_INPUTS;
        if self.files.is_empty() || excuse.is_given(&state.join(SCRATCH))? {
            return Ok(());
        }
        let is_worth_reading = self.bytes <= READ_BYTES && !self.lacks_excerpts;
        for file in &self.files {
            ensure!(
                is_worth_reading && outlast_trouble(|| job.excerpts_vouch_for(file))?,
                "cannot resume from {}, because {} may have been edited, and so may other inputs. It has \
                 its old size and date, but a new change time, as also after a chmod, a hard link or a \
                 copy. If no input has other content, {excuse}, and then the same command. Otherwise \
                 `touch` those that have, and give --overwrite.",
                state.display(),
                file.display()
            );
        }
        Ok(())
    }
}
