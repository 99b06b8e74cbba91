//! Cursors on shared storage, so that a job resumes from the middle of a sequence.
//!
//! Each sequence has one sparse file, with a checksummed slot for each position. All writers of a
//! slot write the same bytes, so they need no locks. Nothing is synced and no failure is reported:
//! a cursor that is missing or torn is found again from an earlier one.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use logstep_api::{Cursor, SequenceId};
use logstep_io::fs::{self, File};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SLOT_BYTES: u64 = 64 << 10;

/// A checksum, and the size of the state that follows.
type Header = [[u8; 8]; 2];

#[derive(Clone)]
pub struct Archive(Arc<Path>);

impl Archive {
    pub fn new(scratch: &Path) -> Self {
        Self(scratch.join("cursors").into())
    }

    pub fn write(&self, mut cursors: Vec<(SequenceId, Cursor)>) {
        cursors.sort_by_key(|(sequence, cursor)| (*sequence, cursor.position));
        for of_one in cursors.chunk_by(|a, b| a.0 == b.0) {
            let sequence = of_one[0].0;
            let written = self.create(sequence).and_then(|file| {
                of_one.iter().try_for_each(|(_, cursor)| write_slot(&file, sequence, cursor))
            });
            if let Err(error) = written {
                tracing::debug!(%error, "cursors were not archived");
            }
        }
    }

    /// The last of these positions whose cursor can be read.
    pub fn latest(&self, sequence: SequenceId, positions: Range<u64>) -> Option<Cursor> {
        if positions.is_empty() {
            return None;
        }
        let file = File::open(self.path(sequence)).ok()?;
        let end = positions.end.min(file.metadata().ok()?.len().div_ceil(SLOT_BYTES));
        (positions.start..end).rev().find_map(|position| read_slot(&file, sequence, position))
    }

    fn create(&self, sequence: SequenceId) -> io::Result<File> {
        let path = self.path(sequence);
        let open = || File::options().write(true).create(true).truncate(false).open(&path);
        open().or_else(|_| {
            // Not the state folder itself, which the user may have removed.
            let folders: Vec<_> = path.ancestors().skip(1).take(3).collect();
            folders.into_iter().rev().for_each(|folder| _ = fs::create_dir(folder));
            open()
        })
    }

    fn path(&self, SequenceId(id): SequenceId) -> PathBuf {
        self.0.join(format!("{:02x}/{id:032x}", id >> 122))
    }
}

fn write_slot(file: &File, sequence: SequenceId, cursor: &Cursor) -> io::Result<()> {
    let header: Header =
        [checksum(sequence, cursor), cursor.state.len() as u64].map(u64::to_le_bytes);
    let slot = [header.as_flattened(), &cursor.state].concat();
    file.write_all_at(&slot, cursor.position.saturating_mul(SLOT_BYTES))
}

fn read_slot(file: &File, sequence: SequenceId, position: u64) -> Option<Cursor> {
    let (mut header, start) = (Header::default(), position * SLOT_BYTES);
    file.read_exact_at(header.as_flattened_mut(), start).ok()?;
    let [stated, bytes] = header.map(u64::from_le_bytes);
    let mut cursor = Cursor { position, state: vec![0; bytes.min(SLOT_BYTES) as usize] };
    file.read_exact_at(&mut cursor.state, start + size_of::<Header>() as u64).ok()?;
    (checksum(sequence, &cursor) == stated).then_some(cursor)
}

fn checksum(sequence: SequenceId, cursor: &Cursor) -> u64 {
    xxh3_64_with_seed(&cursor.state, (sequence.0 as u64).wrapping_add(cursor.position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_and_damaged_slots_are_passed_over() {
        let state = tempfile::TempDir::new().unwrap();
        let (archive, sequence) = (Archive::new(state.path()), SequenceId(u128::MAX));
        let cursor = |position| Cursor::new(position, vec![7; Cursor::MAX_STATE_BYTES]).unwrap();
        archive.write([9, 2, 3].map(|position| (sequence, cursor(position))).into());
        assert_eq!(archive.latest(sequence, 1..100), Some(cursor(9)));
        assert_eq!(archive.latest(sequence, 1..9), Some(cursor(3)));
        assert_eq!(archive.latest(SequenceId(1), 1..9), None);
        archive.create(sequence).unwrap().write_all_at(b"x", 3 * SLOT_BYTES + 100).unwrap();
        assert_eq!(archive.latest(sequence, 1..9), Some(cursor(2)));
    }
}
