//! Reading files of the output back beside the last waves, when no input is left to keep storage busy.
//!
//! It starts no sooner, since a later launch would read them again, and since the point of reading back is to
//! find what has happened to a file while it lay there.

use std::mem;

use super::Coordinator;
use crate::{file_names::is_part, message::orders::Command, saved::files::AppendedFile};

/// Only so large a file is worth it. No index is, so each still gets a later date than its data.
const LEAST_BYTES: u64 = 8 << 20;

/// The large files that this epoch's waves have completed, and that no node has been told to read.
#[derive(Default)]
pub struct Unread(Vec<AppendedFile>);

impl Unread {
    pub fn add(&mut self, files: &[AppendedFile]) {
        let is_due =
            |it: &&AppendedFile| is_part(&it.content.file) && it.content.sum.bytes >= LEAST_BYTES;
        self.0.extend(files.iter().filter(is_due).cloned());
    }
}

impl Coordinator {
    /// A delivery reads its files by itself, and a job with a bad task will have no output.
    pub(super) fn poll_read_back(&mut self) -> Option<Command> {
        let is_wanted = !self.deliveries.are_wanted() && self.health.bad_tasks().is_empty();
        (is_wanted && !self.unread.0.is_empty() && self.map.is_nearly_done()).then(|| {
            let files = mem::take(&mut self.unread.0);
            Command::ReadBack(self.members.to_writers(files, |it| Some(&it.content.file)))
        })
    }
}
