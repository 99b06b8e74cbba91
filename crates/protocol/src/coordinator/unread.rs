//! Reading files of the output back beside the last waves, when no input is left to keep storage busy.
//!
//! It starts no sooner, since it would slow the last tasks, for which those waves wait. A later launch would
//! also read them again, and the point of reading back is to find what has happened to a file while it lay there.

use std::{collections::BTreeMap, mem, time::Duration};

use logstep_collective::view::NodeId;
use logstep_store::ranges::RangeSet;
use logstep_timing::DATE_LAG;

use super::{
    Coordinator,
    errands::{Errands, Purpose, shares},
};
use crate::{
    file_names::is_part,
    message::{
        errand::{Errand, ErrandOrders, ErrandReport},
        orders::EarlyReading,
    },
    saved::files::AppendedFile,
};

/// An index must get a later date than its data, so it is left for the assembly. A file is taken for none if it
/// has so many bytes, or one in so many of those of the largest that its group has made with it.
const LARGE_BYTES: u64 = 8 << 20;
const LARGE_SHARE: u64 = 8;

/// A smaller file gets no bookmark, so it would be read again.
const LEAST_BYTES: u64 = (1 << 20) + 1;

/// The large files that this epoch's waves have completed.
pub struct Unread {
    /// Those that are in no errand yet.
    files: Vec<EarlyReading>,
    pub errands: Errands,
    /// Who has read each of the others, by its saved name.
    pub readers: BTreeMap<String, NodeId>,
}

impl Unread {
    pub fn new(is_storage_probed: bool) -> Self {
        let errands = Errands::new(Purpose::ReadingBack, is_storage_probed);
        Self { files: Vec::new(), errands, readers: BTreeMap::new() }
    }

    /// Takes the files of a wave, in the order of their groups.
    pub fn add(&mut self, files: &[AppendedFile], now: Duration) {
        let size = |file: &AppendedFile| file.content.sum.bytes;
        for group in files.chunk_by(|a, b| a.group == b.group) {
            let largest = group.iter().map(size).max().unwrap_or(0);
            let least = (largest / LARGE_SHARE).clamp(LEAST_BYTES, LARGE_BYTES);
            let large = group.iter().filter(|it| is_part(&it.content.file) && size(it) >= least);
            self.files.extend(large.map(|AppendedFile { name, content, .. }| EarlyReading {
                name: name.clone(),
                part: content.clone(),
                settled: now + DATE_LAG,
            }));
        }
    }

    /// Leaves the rest to the assembly.
    pub fn recall(&mut self) {
        self.files.clear();
        self.errands.recall();
    }
}

impl Coordinator {
    pub(super) fn handle_early_readings(&mut self, report: &mut ErrandReport, now: Duration) {
        let Unread { errands, readers, .. } = &mut self.unread;
        for (errand, _, node) in errands.handle_report(report, (&self.members, &self.presence), now)
        {
            if let Errand::ReadBack(files) = errand {
                readers.extend(files.into_iter().map(|it| (it.part.file, node)));
            }
        }
    }

    /// A delivery reads its files by itself, and a job with a bad task will have no output.
    pub(super) fn poll_early_readings(&mut self, orders: &mut ErrandOrders, now: Duration) {
        if self.deliveries.are_wanted() || self.is_stopping() {
            self.unread.recall();
        }
        let Unread { files, errands, .. } = &mut self.unread;
        if !files.is_empty() && self.map.is_over(&RangeSet::default()) {
            let shares = shares(mem::take(files), |it| it.part.sum.bytes, &self.members);
            shares.into_iter().for_each(|files| errands.add(Errand::ReadBack(files), None));
        }
        errands.poll((orders, self.next.sequence), (&self.members, &self.presence), true, now);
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
        let mut unread = Unread::new(false);
        unread.add(&files.map(file), Duration::ZERO);
        let names = Vec::from_iter(unread.files.iter().map(|file| &file.name));
        assert_eq!(names, ["genome", "notes", "panel"]);
    }
}
