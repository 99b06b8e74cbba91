//! Going on with a joined file that an earlier epoch has begun.
//!
//! One large file may take longer to join than an epoch lasts. So before a round the leader notes which
//! stretches get a writer, and gives the file a second name. Each writer leaves a *receipt* for what it has
//! synced, once it has closed the file, whether it has finished or was cancelled.
//!
//! A writer without a receipt may only be paused, and write whatever it reads when it wakes. So that file is
//! given up, and its successor is *guarded*: all its writers [check](super::vetting) each byte before they
//! write it. A late one then writes only what is there already, so they leave receipts as they go, and no
//! later epoch waits for them. Packed parts are always checked first, so their files are guarded from the start.
//!
//! Whoever takes it up renames it first, so only one leader can. A note or a receipt that is lost costs
//! only time, and so does a wrong one, since the file is checked against the sum of its parts.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use logstep_io::{fs, thread, time::Instant};
use logstep_state::files;
use logstep_store::{run::Folder, sum::Sum};
use logstep_timing::{OVERDUE, POLL};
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
    /// Whether every writer that the file has ever had is guarded.
    pub is_guarded: bool,
}

impl Begun {
    /// Notes that writers are about to fill the `open` stretches of a new file. `key` stands for its parts.
    pub fn start(
        (staging, name): (&Folder, &str),
        key: u128,
        open: Vec<Range<u64>>,
        is_guarded: bool,
        notes: &Bookmarks,
    ) -> Option<Self> {
        drop(staging.write_from(name.to_owned(), 0).ok()?);
        let begun = Self::note(
            (staging, name),
            key,
            Stretches { written: Vec::new(), open, is_guarded },
            notes,
        );
        fs::hard_link(staging.path_of(name), &begun.path).ok().map(|()| begun)
    }

    /// Takes over the file that an earlier round has left at `path`, if it is guarded, or all of its writers
    /// have closed it. Those that were only cancelled get a moment to, from one epoch.
    pub fn take_over(
        path: &Path,
        (staging, name): (&Folder, &str),
        notes: &Bookmarks,
    ) -> Option<Self> {
        let (key, round) = files::parse_begun(path.file_name()?.to_str()?)?;
        let Stretches { mut written, open, is_guarded } =
            notes.find_note(&format!("{round:x}/{name}"))?;
        let has_waited = notes.find_note(&missed_key(key)) == Some(round);
        let (mut rest, began) = (Vec::new(), Instant::now());
        for Range { start, end } in open {
            let sum: Sum = loop {
                match notes.find_note(&receipt_key(round, name, start)) {
                    Some(sum) => break sum,
                    None if is_guarded => break Sum::default(),
                    // Giving it up costs nothing, so its successor need not be guarded.
                    None if fs::fresh_metadata(path).is_ok_and(|it| it.bytes == 0) => return None,
                    None => notes.put_note(&missed_key(key), &round, path),
                }
                if has_waited || began.elapsed() > OVERDUE {
                    return None;
                }
                thread::sleep(POLL.having_waited(began.elapsed()));
                notes.refresh();
            };
            written.extend((sum.bytes > 0).then_some((start, sum)));
            rest.extend(Some(start + sum.bytes..end).filter(|rest| !rest.is_empty()));
        }
        let begun =
            Self::note((staging, name), key, Stretches { written, open: rest, is_guarded }, notes);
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

/// Whether some epoch has missed a receipt for a file of the parts that `key` stands for.
pub fn has_missed_a_writer(key: u128, notes: &Bookmarks) -> bool {
    notes.find_note::<u64>(&missed_key(key)).is_some()
}

/// Says what the writer of the stretch at `offset` has made durable. Unless it is guarded, it has closed the file.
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

fn missed_key(key: u128) -> String {
    format!("missed a writer of {key:x}")
}
