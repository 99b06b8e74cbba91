//! Cursors on shared storage, so that a job resumes from the middle of a sequence.
//!
//! A job may have millions of sequences, so they share files. A *shard* holds those whose ids start
//! with the same bits, and there is about one shard for each host:
//!
//! ```text
//! cursors/BITS/SHARD.states    the cursors' states, one after another
//! cursors/BITS/SHARD.index     an entry of fixed size for each
//! ```
//!
//! Both are only appended to, and in any epoch by one host. On a network file system, two hosts that
//! append at once may block or overwrite each other, as a broker that has been replaced still can. So
//! nothing is trusted without its checksum, nothing is synced, and no failure is reported: a cursor
//! that is lost is found again from an earlier one.

use std::{
    cmp::Reverse,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use logstep_api::{Cursor, SequenceId};
use logstep_io::fs::{self, File};
use logstep_protocol::broker::{shard_bits, shard_of};
use logstep_state::files::{CURSORS, SCRATCH, list};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How many entries of an index are read at once.
const ENTRIES_A_READ: usize = 4096;

/// A cursor's sequence and position, and the offset, size and checksum of its state.
type Entry = [[u8; 8]; 5];

#[derive(Clone)]
pub struct Archive {
    folder: Arc<Path>,
    /// How many bits of an id choose the shard that is written.
    bits: Arc<AtomicU32>,
}

impl Archive {
    pub fn new(state: &Path) -> Self {
        Self { folder: state.join(SCRATCH).join(CURSORS).into(), bits: Arc::default() }
    }

    /// Sets the number of shards to write. Those of other cluster sizes are still read.
    pub fn set_hosts(&self, hosts: usize) {
        self.bits.store(shard_bits(hosts), Relaxed);
    }

    pub fn write(&self, mut cursors: Vec<(SequenceId, Cursor)>) {
        let folder = self.folder.join(self.bits.load(Relaxed).to_string());
        cursors.sort_by_key(|(sequence, cursor)| (shard_of(*sequence, u64::BITS), cursor.position));
        for of_one in cursors.chunk_by(|a, b| shard_in(&folder, a.0) == shard_in(&folder, b.0)) {
            let written = shard_in(&folder, of_one[0].0).map(|shard| append(&shard, of_one));
            if let Some(Err(error)) = written {
                tracing::debug!(%error, "cursors were not archived");
            }
        }
    }

    /// The last of these positions whose cursor can be read.
    pub fn latest(&self, sequence: SequenceId, positions: Range<u64>) -> Option<Cursor> {
        if positions.is_empty() {
            return None;
        }
        // A cursor that is not found is only made again.
        let folders = list(&self.folder, |_| true).ok()?;
        let shards = folders.iter().filter_map(|folder| shard_in(folder, sequence));
        let found = shards.filter_map(|shard| search(&shard, key_of(sequence), &positions));
        found.max_by_key(|cursor| cursor.position)
    }
}

fn key_of(SequenceId(id): SequenceId) -> u64 {
    xxh3_64(&id.to_le_bytes())
}

/// The path of a sequence's shard, without an extension, in a folder that is named for its bits.
fn shard_in(folder: &Path, sequence: SequenceId) -> Option<PathBuf> {
    let bits: u32 = folder.file_name()?.to_str()?.parse().ok()?;
    Some(folder.join(shard_of(sequence, bits)?.to_string()))
}

fn append(shard: &Path, cursors: &[(SequenceId, Cursor)]) -> io::Result<()> {
    let mut entries: Vec<Entry> = Vec::new();
    let path = shard.with_extension("states");
    let mut states = open_to_append(&path)?;
    for (sequence, Cursor { position, state }) in cursors {
        let (key, before) = (key_of(*sequence), states.metadata()?.len());
        states.write_all(state)?;
        // Another node may have appended meanwhile, before this one or after it.
        let last = states.metadata()?.len().saturating_sub(state.len() as u64);
        for offset in [before].into_iter().chain((last != before).then_some(last)) {
            let checksum = checksum(key, *position, state);
            entries
                .push([key, *position, offset, state.len() as u64, checksum].map(u64::to_le_bytes));
        }
    }
    // Closing sends the states to the server before any entry names them.
    drop(states);
    let mut index = open_to_append(&shard.with_extension("index"))?;
    // Fill up an entry that was cut short, or all later ones would be out of step.
    let bytes = index.metadata()?.len();
    let padding = vec![0; (bytes.next_multiple_of(size_of::<Entry>() as u64) - bytes) as usize];
    index.write_all(&[&padding, entries.as_flattened().as_flattened()].concat())
}

fn open_to_append(path: &Path) -> io::Result<File> {
    let open = || File::options().append(true).create(true).open(path);
    open().or_else(|_| {
        // Not the state folder itself, which the user may have removed.
        let folders: Vec<_> = path.ancestors().skip(1).take(3).collect();
        folders.into_iter().rev().for_each(|folder| _ = fs::create_dir(folder));
        open()
    })
}

/// Reads a shard's index from its end, since the wanted cursor is usually recent.
fn search(shard: &Path, key: u64, positions: &Range<u64>) -> Option<Cursor> {
    let [index, states] = ["index", "states"].map(|kind| File::open(shard.with_extension(kind)));
    let (index, states) = (index.ok()?, states.ok()?);
    let mut end = index.metadata().ok()?.len() as usize / size_of::<Entry>();
    let (mut wanted, mut best) = (positions.clone(), None);
    while end > 0 && !wanted.is_empty() {
        let mut entries = vec![Entry::default(); end.min(ENTRIES_A_READ)];
        end -= entries.len();
        let bytes = entries.as_flattened_mut().as_flattened_mut();
        if index.read_exact_at(bytes, (end * size_of::<Entry>()) as u64).is_err() {
            break;
        }
        let entries = entries.iter().map(|entry| entry.map(u64::from_le_bytes));
        let mut entries: Vec<_> =
            entries.filter(|[its_key, at, ..]| *its_key == key && wanted.contains(at)).collect();
        entries.sort_by_key(|&[_, position, ..]| Reverse(position));
        if let Some(cursor) = entries.into_iter().find_map(|entry| read(&states, entry)) {
            (wanted.start, best) = (cursor.position + 1, Some(cursor));
        }
    }
    best
}

fn read(states: &File, [key, position, offset, bytes, stated]: [u64; 5]) -> Option<Cursor> {
    let mut state = vec![0; bytes.min(Cursor::MAX_STATE_BYTES as u64) as usize];
    states.read_exact_at(&mut state, offset).ok()?;
    (checksum(key, position, &state) == stated).then_some(Cursor { position, state })
}

fn checksum(key: u64, position: u64, state: &[u8]) -> u64 {
    xxh3_64_with_seed(state, key.wrapping_add(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_and_damaged_cursors_are_passed_over() {
        let state = tempfile::TempDir::new().unwrap();
        let (archive, sequence) = (Archive::new(state.path()), SequenceId(u128::MAX));
        let cursor = |position| Cursor::new(position, vec![7; Cursor::MAX_STATE_BYTES]).unwrap();
        archive.write([2, 3].map(|position| (sequence, cursor(position))).into());
        let open =
            |name| File::options().write(true).open(state.path().join(SCRATCH).join(name)).unwrap();
        open("cursors/0/0.index").write_all_at(b"torn", 2 * size_of::<Entry>() as u64).unwrap();
        archive.write(vec![(sequence, cursor(9))]);
        assert_eq!(archive.latest(sequence, 1..100), Some(cursor(9)));
        assert_eq!(archive.latest(sequence, 1..9), Some(cursor(3)));
        assert_eq!(archive.latest(SequenceId(1), 1..9), None);
        open("cursors/0/0.states").write_all_at(b"x", 100_000).unwrap();
        assert_eq!(archive.latest(sequence, 1..9), Some(cursor(2)));
    }

    #[test]
    fn many_sequences_share_a_few_files_that_a_cluster_of_another_size_can_read() {
        let state = tempfile::TempDir::new().unwrap();
        let archive = Archive::new(state.path());
        let cursor = |id: u128| Cursor::new(1 + id as u64 % 5, id.to_le_bytes().into()).unwrap();
        archive.set_hosts(2);
        archive.write((0..10_000).map(|id| (SequenceId(id), cursor(id))).collect());
        assert_eq!(list(&state.path().join("scratch/cursors/1"), |_| true).unwrap().len(), 4);
        archive.set_hosts(100);
        for id in (0..10_000).step_by(97) {
            assert_eq!(archive.latest(SequenceId(id), 1..9), Some(cursor(id)));
        }
    }
}
