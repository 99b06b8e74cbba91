//! What the files of a sample held, so that `--reuse` can tell an edit from a `chmod` or a restore.

mod format_4;
mod recogniser;
mod records;
mod stored;

use std::{collections::HashSet, mem, os::unix::ffi::OsStrExt, path::PathBuf};

use anyhow::Result;
use logstep_api::{FileStamp, Receipt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::{
    format_4::excerpts_vouch_for,
    recogniser::Recogniser,
    stored::{Sorter, StoredContents},
};
use super::provenance::Input;
use crate::sheet::Version;

/// Starts each stored [`Record`]. It is followed by the record's size, and the record in whole words.
const MARK: [u8; 8] = *b"receipts";

/// The receipts of some files.
#[derive(Default)]
pub struct Contents {
    records: Vec<Record>,
    /// Sorted. Evidence that release 0.1.0 has made has these instead.
    old_hashes: Vec<[u8; 8]>,
}

/// Some receipts of one file. All of them together are for each of its bytes once.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    /// As the sheet had it.
    path: String,
    /// A hash of its name and size, which survive a move.
    outline: u64,
    version: Version,
    receipts: Vec<Receipt>,
}

impl Contents {
    /// That of one stretch of a `file`, as it was listed.
    pub fn of(file: &(PathBuf, FileStamp), receipt: Receipt) -> Self {
        Self {
            records: vec![Record::new(file, Version::of(file), vec![receipt])],
            ..Self::default()
        }
    }

    /// That of any number of others' [bytes](Self::bytes), or [pieces](Self::pieces), joined.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (records, old_hashes) = stored::split(bytes)?;
        Self::joined(&records, old_hashes)
    }

    /// That of some `stored` records, each with its path.
    fn joined(stored: &[(&str, &[u8])], old_hashes: Vec<[u8; 8]>) -> Result<Self> {
        let records =
            stored.iter().map(|(_, bytes)| postcard::from_bytes(&bytes[2 * MARK.len()..]));
        let mut records = records.collect::<Result<Vec<Record>, _>>()?;
        records.sort_unstable_by(|a, b| (a.file(), a.version).cmp(&(b.file(), b.version)));
        records.dedup_by(|next, last| {
            let is_same = (next.file(), next.version) == (last.file(), last.version);
            if is_same {
                last.receipts.append(&mut next.receipts);
            }
            is_same
        });
        records
            .iter_mut()
            .for_each(|it| it.receipts = Receipt::joined(mem::take(&mut it.receipts)));
        Ok(Self { records, old_hashes })
    }

    /// The size and the checksum of each file, in the order of their paths, if all are known.
    pub fn sums(&self) -> Option<Vec<(u64, String)>> {
        let sums = self.inputs().into_iter().map(|it| Some((it.bytes, it.crc64nvme?)));
        sums.collect::<Option<_>>().filter(|_| self.old_hashes.is_empty())
    }

    /// Whether it has the bytes of each file of `other`, under any name. There is no answer without checksums.
    pub fn includes(&self, other: &Self) -> Option<bool> {
        let (ours, theirs) = (HashSet::<_>::from_iter(self.sums()?), other.sums()?);
        (!ours.is_empty() && !theirs.is_empty()).then(|| theirs.iter().all(|it| ours.contains(it)))
    }

    /// As it is stored.
    pub fn bytes(&self) -> Result<Vec<u8>> {
        let mut bytes = self.old_hashes.concat();
        for record in &self.records {
            bytes.extend(record.bytes()?);
        }
        Ok(bytes)
    }

    /// Its bytes, in pieces that are small enough for a pair, and may be joined in any order.
    pub fn pieces(&self) -> Result<Vec<Vec<u8>>> {
        let old = self.old_hashes.chunks(512).map(|hashes| Ok(hashes.concat()));
        old.chain(self.records.iter().map(Record::bytes)).collect()
    }

    /// Its files, by path.
    pub fn inputs(&self) -> Vec<Input> {
        let input = |(crc, path, stamp): (Option<u64>, _, FileStamp)| Input {
            path,
            bytes: stamp.bytes,
            crc64nvme: crc.map(|crc| format!("{crc:016x}")),
        };
        self.files().map(input).collect()
    }

    /// The checksum, the path and the stamp of each that was read from end to end.
    pub fn whole_files(&self) -> impl Iterator<Item = (u64, String, FileStamp)> {
        self.files().filter_map(|(crc, path, stamp)| Some((crc?, path, stamp)))
    }

    fn files(&self) -> impl Iterator<Item = (Option<u64>, String, FileStamp)> {
        self.records.chunk_by(|a, b| a.file() == b.file()).filter_map(|records| {
            let receipts = records.iter().flat_map(|record| &record.receipts);
            // A file that was touched while it was read has one content all the same.
            let stamp = receipts.clone().next()?.stamp;
            let joined = Receipt::joined(receipts.map(|&it| Receipt { stamp, ..it }).collect());
            let whole = joined.iter().find_map(|it| it.sum.filter(|sum| sum.bytes == stamp.bytes));
            Some((whole.map(|sum| sum.crc), records[0].path.clone(), stamp))
        })
    }
}

impl Record {
    fn new((path, stamp): &(PathBuf, FileStamp), version: Version, receipts: Vec<Receipt>) -> Self {
        let outline =
            xxh3_64_with_seed(path.file_name().unwrap_or_default().as_bytes(), stamp.bytes);
        Self { path: path.to_string_lossy().into_owned(), outline, version, receipts }
    }

    fn bytes(&self) -> Result<Vec<u8>> {
        let mut bytes = postcard::to_stdvec(self)?;
        let words = bytes.len().div_ceil(MARK.len());
        bytes.resize(words * MARK.len(), 0);
        Ok([&MARK[..], &(words as u64).to_le_bytes(), &bytes].concat())
    }

    fn file(&self) -> (&str, u64) {
        (&self.path, self.outline)
    }
}
