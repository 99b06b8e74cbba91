//! Files that saved work has read, and of which only the change time is new.
//!
//! Only reading all of one tells a `chmod` from an edit, and sources may hold a petabyte. So a few are
//! read, and of any more the user must say. That is no refusal of a change, for which `--overwrite`
//! would discard saved work.
//!
//! The user's word is for all sources at once, and for no later edit. A resume stores the new change times,
//! so its excuse is named by the launch that stored the old ones. Until then it covers only files that were
//! touched before it was given. A finished job stores nothing, but one
//! host sees all its sources, so its excuse is named by the new ones.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use logstep_api::{Excuse, Item, Job};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    errors::outlast_trouble,
    state::excuses::{Excuses, date_of, way_out},
};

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
    /// A digest of their items' new change times.
    times: u64,
    /// The latest of those.
    latest_ns: i64,
}

/// A file may have been edited, and the user has not said otherwise.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot resume from {}, because {} may have been edited, and so may other inputs. It has its old \
     size and date, but a new change time, as also after a chmod, a hard link or a copy. If any input has \
     other content, `touch` it and give --overwrite. If none has, {}. Then run the same command",
    state.display(),
    file.display(),
    way_out(Excuse::TOUCHED_INPUTS, difference)
)]
pub struct Doubt {
    state: PathBuf,
    file: PathBuf,
    /// See [`Touched::times`].
    times: u64,
    /// See [`Excuse::only_for`].
    difference: String,
}

impl Touched {
    /// Adds those of an item, given its `old` listing.
    pub fn add(&mut self, old: &Item, new: &Item) {
        for (path, stamp) in new.touched_since(old) {
            self.files.extend((self.bytes <= READ_BYTES).then(|| path.clone()));
            self.bytes = self.bytes.saturating_add(stamp.bytes);
            self.lacks_excerpts |= old.excerpts.is_empty();
            self.latest_ns = new.changed_ns.iter().copied().fold(self.latest_ns, i64::max);
            let seen = format!("{} {:?}", path.display(), new.changed_ns);
            self.times = xxh3_64_with_seed(seen.as_bytes(), self.times);
        }
    }

    /// Fails unless they are known to hold what they did when `launch` listed them. Their excerpts have been
    /// found the same.
    pub fn check(&self, job: &dyn Job, launch: u64, state: &Path) -> Result<()> {
        let subject = Excuse::TOUCHED_INPUTS;
        if self.files.is_empty() || date_of(state, subject)?.is_some() {
            return Ok(());
        }
        // An excuse that is too old cannot be given again, so each has a number.
        let mut number = 0;
        let difference = loop {
            let difference = format!("since launch {launch}, number {number}");
            match date_of(state, subject.only_for(&difference))? {
                Some(given_ns) if given_ns >= self.latest_ns => return Ok(()),
                Some(_) => number += 1,
                None => break difference,
            }
        };
        let is_worth_reading = self.bytes <= READ_BYTES && !self.lacks_excerpts;
        for file in &self.files {
            if !(is_worth_reading && outlast_trouble(|| job.excerpts_vouch_for(file))?) {
                let (state, file) = (state.to_owned(), file.clone());
                bail!(Doubt { state, file, times: self.times, difference });
            }
        }
        Ok(())
    }
}

/// Fails unless the `doubts` of all a finished job's sources, in their order, are excused.
pub fn check_finished(doubts: Vec<Doubt>, excuses: Excuses) -> Result<()> {
    let difference = format!("{:?}", Vec::from_iter(doubts.iter().map(|it| it.times)));
    match doubts.into_iter().next() {
        Some(first) if !excuses.cover(&first.state, Excuse::TOUCHED_INPUTS, &difference)? => {
            bail!(Doubt { difference, ..first })
        }
        _ => Ok(()),
    }
}
