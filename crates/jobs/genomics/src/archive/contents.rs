//! What the files of a sample held, so that `--reuse` notices an edit that keeps a file's [`Version`].
//!
//! No edit keeps a file's change time. So only files that have a new one are read again.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, KnownFile, parallel};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::{Archived, pack};
use crate::{
    fastq::source,
    sheet::{Folders, RowSet, Version},
    slice::Slice,
};

/// Files are hashed in pieces of this size, whatever their tasks.
const PIECE_BYTES: u64 = 4 << 20;

/// Pieces that one task reads at once.
const THREADS: usize = 8;

/// A hash of each piece of some files, with its place and its file's version. There is also one of each
/// version with each change time at which its file has been read.
#[derive(Default)]
pub struct Contents(Vec<[u8; 8]>);

impl Contents {
    /// That of a slice's share of a file. It fails unless the file is still as `known` once that is read.
    pub fn of(
        path: &Path,
        known: KnownFile,
        version: Version,
        slice: Slice,
        cx: &Context,
    ) -> Result<Self> {
        let pieces = u128::from(known.stamp.bytes.div_ceil(PIECE_BYTES));
        let start = |index: u64| {
            let index = u128::from(index.min(slice.count));
            (pieces * index).div_ceil(slice.count.into()) as u64
        };
        let (pieces, mut hashes) = (start(slice.index)..start(slice.index + 1), Vec::new());
        if !pieces.is_empty() {
            let file;
            (hashes, file) = read_hashes(path, version, pieces)?;
            source::check(&file, path, known, cx)?;
        }
        hashes.extend((slice.index == 0).then(|| as_of(version, known.changed_ns)));
        Ok(Self(hashes))
    }

    /// That of any number of others' [bytes](Self::bytes), or [pieces](Self::pieces), joined.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut hashes = bytes.as_chunks().0.to_vec();
        hashes.sort_unstable();
        Self(hashes)
    }

    /// As it is stored.
    pub fn bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    /// Its bytes, in pieces that are small enough for a pair.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes().chunks(4096)
    }
}

impl Archived {
    /// What its files held. It is refused if any that the `sets` of rows still find holds something else.
    pub fn checked_contents(&self, sets: &[RowSet], folders: &Folders) -> Result<Contents> {
        const BATCH: u64 = 16;
        let (mut contents, files) =
            (pack::read_contents(&self.path(), &self.receipt)?, self.inventory()?);
        let is_known = |hash: &[u8; 8]| contents.0.binary_search(hash).is_ok();
        let (mut batches, mut times) = (Vec::new(), Vec::new());
        for set in sets {
            for ((path, stamp), version) in set.versions_left(folders)? {
                let time = as_of(version, stamp.changed_ns);
                // One of another version has been changed since the listing, which a rerun will notice.
                if is_known(&time) || !files.has(version) {
                    continue;
                }
                times.push(time);
                let pieces = stamp.bytes.div_ceil(PIECE_BYTES);
                let path = folders.root().join(path);
                let batch = |start| (path.clone(), version, start..pieces.min(start + BATCH));
                batches.extend((0..pieces).step_by(BATCH as usize).map(batch));
            }
        }
        for batches in batches.chunks(THREADS) {
            let found = parallel::map(batches, |(path, version, pieces)| {
                read_hashes(path, *version, pieces.clone()).map(|(hashes, _)| hashes)
            });
            for ((path, ..), found) in batches.iter().zip(found) {
                ensure!(
                    found?.iter().all(is_known),
                    "{} has other content than when {} was made, though the same size and date. If it \
                     was edited, `touch` it, and give --overwrite. If it is damaged, move it away",
                    path.display(),
                    self.output.display()
                );
            }
        }
        contents.0.extend(times);
        Ok(contents)
    }
}

fn as_of(version: Version, changed_ns: i64) -> [u8; 8] {
    xxh3_64_with_seed(&version.bytes(), changed_ns as u64).to_le_bytes()
}

/// Also gives the file, still open.
fn read_hashes(path: &Path, version: Version, pieces: Range<u64>) -> Result<(Vec<[u8; 8]>, File)> {
    let read = || {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(pieces.start * PIECE_BYTES))?;
        let mut file = io::BufReader::with_capacity(128 << 10, file);
        let hash = |piece: u64| {
            let mut hash = Xxh3::new();
            hash.update(&[version.bytes(), piece.to_le_bytes()].concat());
            io::copy(&mut file.by_ref().take(PIECE_BYTES), &mut hash)?;
            Ok(hash.digest().to_le_bytes())
        };
        io::Result::Ok((pieces.map(hash).collect::<io::Result<_>>()?, file.into_inner()))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
