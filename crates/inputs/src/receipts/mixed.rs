//! Finding the files that were read with more than one stamp, in a few megabytes of memory.
//!
//! Each reading gives a pair of hashes: of its file's name, and of its stamp. Pairs are written out in *sheets*,
//! which are all cut into the same *shares* of the names. One share of all sheets is then compared at a time.
//! A second pair, of its stretch and its checksum, finds the stretches that tasks have read differently.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, parallel};
use logstep_io::fs::{self, File};
use logstep_protocol::saved::intake::Reading;
use logstep_state::files;
use logstep_store::{note, run::Extent, storage::patiently};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::audit::hash_of;

/// So many pairs make a sheet of 8 MiB.
const MOST_HELD: usize = 1 << 19;

/// A share is for about so many files.
const FILES_A_SHARE: u64 = 1 << 15;

/// With more mixed files than these, every file counts as one.
const MOST_NAMED: usize = 1 << 16;

/// The hashes of a name and of a stamp, in the high and the low half.
type Pair = u128;

/// The stamps of all files. A stored copy has those that have been [written out](Self::write_out).
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamps {
    #[serde(skip)]
    held: Vec<Pair>,
    /// The name of each, and where its shares lie.
    sheets: Vec<(String, Vec<Extent>)>,
    shares: usize,
    compared: usize,
    mixed: BTreeSet<u64>,
}

impl Stamps {
    /// For about so many files.
    pub fn new(files: u64) -> Self {
        let (held, sheets, mixed) = Default::default();
        Self { held, sheets, shares: (files / FILES_A_SHARE) as usize + 1, compared: 0, mixed }
    }

    pub fn add(&mut self, file: &Path, stamp: FileStamp) {
        self.add_pair(hash_of(&file), hash_of(&stamp));
    }

    pub fn add_reading(&mut self, reading: &Reading) {
        self.add(&reading.file, reading.receipt.stamp);
        if let Some((stretch, crc)) = stretch_of(reading) {
            self.add_pair(stretch, crc);
        }
    }

    fn add_pair(&mut self, subject: u64, version: u64) {
        let pair = Pair::from(subject) << 64 | Pair::from(version);
        self.held.extend(Some(pair).filter(|pair| self.held.last() != Some(pair)));
    }

    pub fn is_full(&self) -> bool {
        self.held.len() >= MOST_HELD
    }

    /// Moves what it holds to a new sheet in the `scratch` folder, whose name starts with `prefix`. See
    /// [`note::open`] for the `work`.
    pub fn write_out(&mut self, scratch: &Path, prefix: &str, work: &Path) -> Result<()> {
        if self.held.is_empty() {
            return Ok(());
        }
        let name = format!("{prefix}-{}", self.sheets.len());
        let path = scratch.join(&name);
        self.held.sort_unstable();
        self.held.dedup();
        let write = || {
            let (mut file, mut rest) = (note::open(&path, work)?, &self.held[..]);
            let mut extents = Vec::<Extent>::new();
            for share in 0..self.shares {
                let pairs;
                (pairs, rest) =
                    rest.split_at(rest.partition_point(|it| self.share_of(*it) == share));
                let bytes = Vec::from_iter(pairs.iter().flat_map(|it| it.to_le_bytes()));
                file.write_all(&bytes)?;
                extents.push(Extent::of(&bytes, extents.last().map_or(0, Extent::end)));
            }
            file.sync_all().map(|()| extents)
        };
        let extents =
            patiently(write).with_context(|| format!("cannot write {}", path.display()))?;
        self.sheets.push((name, extents));
        self.held = Vec::new();
        Ok(())
    }

    pub fn has_sheets(&self) -> bool {
        !self.sheets.is_empty()
    }

    /// Compares the next share of the sheets, or all that it holds if it has none. Says whether that was all.
    pub fn compare_some(&mut self, scratch: &Path) -> Result<bool> {
        let read = |(name, extents): &(String, Vec<Extent>)| {
            let path = scratch.join(name);
            patiently(|| read_pairs(&path, extents[self.compared]))
                .with_context(|| fs::unreadable(&path))
        };
        let stored = parallel::map(&self.sheets, read);
        let mut pairs = std::mem::take(&mut self.held);
        for more in stored {
            pairs.extend(more?);
        }
        pairs.sort_unstable();
        pairs.dedup();
        let mixed = pairs.chunk_by(|a, b| a >> 64 == b >> 64).filter(|stamps| stamps.len() > 1);
        let room = MOST_NAMED - self.mixed.len();
        self.mixed.extend(mixed.map(|stamps| (stamps[0] >> 64) as u64).take(room));
        self.compared += 1;
        Ok(!self.has_sheets() || self.compared == self.shares)
    }

    /// Deletes the sheets.
    pub fn clear_up(&mut self, scratch: &Path) {
        files::delete_all(&Vec::from_iter(self.sheets.drain(..).map(|it| scratch.join(it.0))));
    }

    /// Whether any file has several stamps.
    pub fn are_mixed(&self) -> bool {
        !self.mixed.is_empty()
    }

    /// Whether this one may have.
    pub fn are_mixed_for(&self, file: &Path) -> bool {
        self.mixed.len() == MOST_NAMED || self.mixed.contains(&hash_of(&file))
    }

    /// Whether another reading has found other bytes in the same stretch, under the same stamp.
    pub fn dispute(&self, reading: &Reading) -> bool {
        stretch_of(reading).is_some_and(|(stretch, _)| self.mixed.contains(&stretch))
    }

    fn share_of(&self, pair: Pair) -> usize {
        (((pair >> 64) * self.shares as u128) >> 64) as usize
    }
}

/// A hash of its file, stamp and range, and its checksum, if it is of any bytes.
pub fn stretch_of(Reading { file, receipt, .. }: &Reading) -> Option<(u64, u64)> {
    let sum = receipt.sum.filter(|sum| sum.bytes > 0)?;
    Some((hash_of(&(file, receipt.stamp, receipt.range())), sum.crc))
}

fn read_pairs(sheet: &Path, extent: Extent) -> io::Result<Vec<Pair>> {
    let mut bytes = vec![0; extent.bytes as usize];
    File::open(sheet)?.read_exact_at(&mut bytes, extent.offset)?;
    if Extent::of(&bytes, extent.offset) != extent {
        return Err(Errno::IO.into());
    }
    Ok(bytes.as_chunks().0.iter().map(|&pair| Pair::from_le_bytes(pair)).collect())
}
