//! Reading files of the output back beside the last waves, when no input is left to keep storage busy.
//!
//! It starts no sooner, since it would slow the last tasks, for which those waves wait. A later launch would
//! also read them again, and the point of reading back is to find what has happened to a file while it lay there.

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use logstep_timing::DATE_LAG;

use super::Coordinator;
use crate::{
    file_names::is_part,
    members::Members,
    message::orders::{Command, EarlyReading},
    saved::files::AppendedFile,
};

/// An index must get a later date than its data, so it is left for the assembly. A file is taken for none if it
/// has so many bytes, or one in so many of those of the largest that its group has made with it.
const LARGE_BYTES: u64 = 8 << 20;
const LARGE_SHARE: u64 = 8;

/// A smaller file gets no bookmark, so it would be read again.
const LEAST_BYTES: u64 = (1 << 20) + 1;

/// The large files that this epoch's waves have completed.
#[derive(Default)]
pub struct Unread {
    /// Those that no node has been told to read, each with the time by which it was written.
    files: Vec<(AppendedFile, Duration)>,
    /// Who reads each of the others, by its saved name.
    pub readers: BTreeMap<String, Rank>,
}

impl Unread {
    /// Takes the files of a wave, in the order of their groups.
    pub fn add(&mut self, files: &[AppendedFile], now: Duration) {
        let size = |file: &AppendedFile| file.content.sum.bytes;
        for group in files.chunk_by(|a, b| a.group == b.group) {
            let largest = group.iter().map(size).max().unwrap_or(0);
            let least = (largest / LARGE_SHARE).clamp(LEAST_BYTES, LARGE_BYTES);
            let large = group.iter().filter(|it| is_part(&it.content.file) && size(it) >= least);
            self.files.extend(large.map(|file| (file.clone(), now)));
        }
    }

    /// Deals the files to all nodes. Their writers would not do, since one node starts the first file of every wave.
    fn deal(&mut self, members: &Members, now: Duration) -> Vec<(Rank, EarlyReading)> {
        // In this order each node gets files of every kind.
        self.files.sort_by_key(|(file, _)| file.group);
        let reading = |(AppendedFile { name, content, .. }, written): (_, Duration)| EarlyReading {
            name,
            part: content,
            wait: (written + DATE_LAG).saturating_sub(now),
        };
        let dealt = members.spread(mem::take(&mut self.files).into_iter().map(reading).collect());
        self.readers.extend(dealt.iter().map(|(rank, it)| (it.part.file.clone(), *rank)));
        dealt
    }
}

impl Coordinator {
    /// A delivery reads its files by itself, and a job with a bad task will have no output.
    pub(super) fn poll_read_back(&mut self, now: Duration) -> Option<Command> {
        let is_wanted = !self.deliveries.are_wanted() && !self.unread.files.is_empty();
        (is_wanted && self.map.is_over(&RangeSet::default()))
            .then(|| Command::ReadBack(self.unread.deal(&self.members, now)))
    }
}

#[cfg(test)]
mod tests {
    use logstep_store::sum::Sum;

    use super::*;
    use crate::saved::files::Content;

    #[test]
    fn no_index_is_read_early_and_no_tiny_file() {
        let file = |(group, name, mebibytes): (u64, &str, u64)| {
            let sum = Sum { bytes: mebibytes << 20, crc: 0 };
            let content = Content { file: "1-0-0.part".into(), offset: 0, sum };
            AppendedFile { group, name: name.into(), content, note: Vec::new() }
        };
        let files = [
            (0, "genome", 1500),
            (0, "index", 3),
            (0, "notes", 9),
            (1, "panel", 3),
            (2, "blank", 1),
        ];
        let mut unread = Unread::default();
        unread.add(&files.map(file), Duration::ZERO);
        let names = Vec::from_iter(unread.files.iter().map(|(file, _)| &file.name));
        assert_eq!(names, ["genome", "notes", "panel"]);
    }
}
