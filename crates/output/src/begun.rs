//! Going on with a joined file that an earlier epoch has begun.
//!
//! One large file may take longer to join than an epoch lasts. So before a round the leader notes which
//! stretches get a writer, and gives the file a second name. Each writer leaves *receipts* for what it has
//! synced, as it goes. A later leader goes on from those, if it can close the file's [register](super::register).
//!
//! Whoever takes it up renames it first, so only one leader can. A note or a receipt that is lost costs
//! only time, and so does a wrong one, since the file is checked against the sum of its parts.

use std::{ops::Range, path::Path};

use logstep_api::parallel;
use logstep_io::fs;
use logstep_store::{run::Folder, sum::Sum};
use serde::{Deserialize, Serialize};

use super::{read_back::Bookmarks, register::Register};

/// How far a file had come before its latest try.
#[derive(Default, Serialize, Deserialize)]
pub struct Stretches {
    /// Those that are durable, each with its offset.
    pub written: Vec<(u64, Sum)>,
    /// The rest. Each has one writer.
    pub open: Vec<Range<u64>>,
    /// How often the file has been begun again, since a writer might have woken in it.
    pub restarts: u32,
}

impl Stretches {
    /// Those of the try whose file has the second name `begun`, as they were when it began.
    pub fn find(begun: &Path, notes: &Bookmarks) -> Option<Self> {
        notes.find_note(&note_key(begun))
    }

    /// Notes that writers are about to fill a new file, and gives that the second name `begun`.
    pub fn start(
        &self,
        begun: &Path,
        (staging, name): (&Folder, &str),
        notes: &Bookmarks,
    ) -> Option<()> {
        drop(staging.write_from(name.to_owned(), 0).ok()?);
        notes.put_note(&note_key(begun), self, staging.path());
        fs::hard_link(staging.path_of(name), begun).ok()
    }

    /// Adds what their writers have done in the file at `earlier`, and moves that to `begun`.
    pub fn take_over(
        self,
        (earlier, begun): (&Path, &Path),
        staging: &Folder,
        notes: &Bookmarks,
    ) -> Option<Self> {
        let (Self { mut written, open, restarts }, register) = (self, Register::of(earlier));
        notes.refresh();
        let receipts =
            parallel::map(&open, |it| notes.find_note(&receipt_key(&register, it.start)));
        let mut rest = Vec::new();
        for (Range { start, end }, receipt) in open.into_iter().zip(receipts) {
            let sum: Sum = receipt.unwrap_or_default();
            written.extend((sum.bytes > 0).then_some((start, sum)));
            rest.extend(Some(start + sum.bytes..end).filter(|rest| !rest.is_empty()));
        }
        let stretches = Self { written, open: rest, restarts };
        notes.put_note(&note_key(begun), &stretches, staging.path());
        fs::rename(earlier, begun).ok().map(|()| stretches)
    }
}

/// Says what the writer of the stretch at `offset` has made durable.
pub fn leave_receipt(
    (staging, register): (&Folder, &Register),
    offset: u64,
    sum: Sum,
    notes: &Bookmarks,
) {
    notes.put_note(&receipt_key(register, offset), &sum, staging.path());
}

fn receipt_key(register: &Register, offset: u64) -> String {
    format!("try {:x}@{offset}", register.number)
}

fn note_key(begun: &Path) -> String {
    format!("try {:x}", Register::of(begun).number)
}
