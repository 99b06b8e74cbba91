//! Going on with a joined file that an earlier epoch has begun.
//!
//! One large file may take longer to join than an epoch lasts. So before a round the leader notes which
//! stretches get a writer, and gives the file a second name. Each writer leaves *receipts* for what it has
//! synced, as it goes.
//!
//! A writer that is lost may only be paused. But all writers [check](super::vetting) each byte before they write
//! it, so one that wakes late writes only what is there already, and no later epoch waits for it.
//!
//! Whoever takes it up renames it first, so only one leader can. A note or a receipt that is lost costs
//! only time, and so does a wrong one, since the file is checked against the sum of its parts.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use logstep_api::parallel;
use logstep_io::fs;
use logstep_state::files;
use logstep_store::{run::Folder, sum::Sum};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::read_back::Bookmarks;

/// A file that is partly joined, in one staging folder.
pub struct Begun {
    /// The name by which a later epoch finds it.
    pub path: PathBuf,
    pub stretches: Stretches,
}

/// How far a file had come before its latest round.
#[derive(Default, Serialize, Deserialize)]
pub struct Stretches {
    /// Those that are durable, each with its offset.
    pub written: Vec<(u64, Sum)>,
    /// The rest. Each has one writer.
    pub open: Vec<Range<u64>>,
}

impl Begun {
    /// Notes that writers are about to fill the `open` stretches of a new file. `key` stands for its parts.
    pub fn start(
        (staging, name): (&Folder, &str),
        key: u128,
        open: Vec<Range<u64>>,
        notes: &Bookmarks,
    ) -> Option<Self> {
        drop(staging.write_from(name.to_owned(), 0).ok()?);
        let begun =
            Self::note((staging, name), key, Stretches { written: Vec::new(), open }, notes);
        fs::hard_link(staging.path_of(name), &begun.path).ok().map(|()| begun)
    }

    /// Takes over the file that an earlier round has left at `path`.
    pub fn take_over(
        path: &Path,
        (staging, name): (&Folder, &str),
        notes: &Bookmarks,
    ) -> Option<Self> {
        let (key, round) = files::parse_begun(path.file_name()?.to_str()?)?;
        let Stretches { mut written, open } = notes.find_note(&format!("{round:x}/{name}"))?;
        notes.refresh();
        let receipts =
            parallel::map(&open, |it| notes.find_note(&receipt_key(round, name, it.start)));
        let mut rest = Vec::new();
        for (Range { start, end }, receipt) in open.into_iter().zip(receipts) {
            let sum: Sum = receipt.unwrap_or_default();
            written.extend((sum.bytes > 0).then_some((start, sum)));
            rest.extend(Some(start + sum.bytes..end).filter(|rest| !rest.is_empty()));
        }
        let begun = Self::note((staging, name), key, Stretches { written, open: rest }, notes);
        fs::rename(path, &begun.path).ok().map(|()| begun)
    }

    fn note(
        (staging, name): (&Folder, &str),
        key: u128,
        stretches: Stretches,
        notes: &Bookmarks,
    ) -> Self {
        let round = round_in(staging);
        notes.put_note(&format!("{round:x}/{name}"), &stretches, staging.path());
        Self { path: files::begun_path(staging.path(), key, round), stretches }
    }
}

/// Says what the writer of the stretch at `offset` has made durable.
pub fn leave_receipt((staging, name): (&Folder, &str), offset: u64, sum: Sum, notes: &Bookmarks) {
    notes.put_note(&receipt_key(round_in(staging), name, offset), &sum, staging.path());
}

/// A file has one such round in a staging folder, and no two of those have one name.
fn round_in(staging: &Folder) -> u64 {
    xxh3_64(staging.path().file_name().unwrap_or_default().as_encoded_bytes())
}

fn receipt_key(round: u64, name: &str, offset: u64) -> String {
    format!("{round:x}/{name}@{offset}")
}
