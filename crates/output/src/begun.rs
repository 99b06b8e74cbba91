//! Going on with a joined file that an earlier epoch has begun.
//!
//! One large file may take longer to join than an epoch lasts. But a later epoch may use it only if
//! nobody can write to it any more, and a lost writer may only be paused. So before a round the leader
//! notes which stretches get a writer, and gives the file a second name. Each writer leaves a *receipt*
//! once it has synced and closed the file, whether it has finished or was cancelled. A file is taken up
//! again only if every stretch has one, which it has unless a lost host was among its writers.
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

    /// Takes over the file that an earlier round has left at `path`, if all of its writers have closed it.
    /// Those that were only cancelled get a moment to.
    pub fn take_over(
        path: &Path,
        (staging, name): (&Folder, &str),
        notes: &Bookmarks,
    ) -> Option<Self> {
        let (key, round) = files::parse_begun(path.file_name()?.to_str()?)?;
        let Stretches { mut written, open } = notes.find_note(&format!("{round:x}/{name}"))?;
        let (mut rest, began) = (Vec::new(), Instant::now());
        for Range { start, end } in open {
            let sum: Sum = loop {
                match notes.find_note(&receipt_key(round, name, start)) {
                    Some(sum) => break sum,
                    None if began.elapsed() > OVERDUE => return None,
                    None => thread::sleep(POLL.having_waited(began.elapsed())),
                }
                notes.refresh();
            };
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

/// Says that the writer of the stretch at `offset` has closed the file, and what it has made durable.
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
