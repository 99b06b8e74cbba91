//! The stored records of a sample's files, which stay in the file of evidence and are read as they are needed.

use std::{
    fs::File,
    io::{BufReader, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use logstep_api::Receipt;
use logstep_io::fs::unreadable;
use xxhash_rust::xxh3::xxh3_64;

use super::{MARK, Record};
use crate::{
    archive::{Archived, pack},
    sheet::Inventory,
};

/// A lookup by each key gives at most so many.
const MOST_ALIKE: usize = 64;

const WORD: u64 = MARK.len() as u64;

/// Where a record starts, in words.
pub(super) type Place = u32;

/// It holds 24 bytes for each file.
pub(super) struct Records {
    path: PathBuf,
    file: File,
    bytes: Range<u64>,
    /// Sorted. Each record is here under all its [keys](keys_of).
    by_key: Vec<(u32, Place)>,
    /// A file that was touched while it was half read has had two versions. These are of those that the inventory lacks.
    strays: Vec<Record>,
    /// See [`Contents::old_hashes`](super::Contents::old_hashes).
    pub old_hashes: Vec<[u8; 8]>,
}

impl Records {
    /// Those of some evidence, which has this `inventory`.
    pub fn open(archived: &Archived, inventory: &Inventory) -> Result<Self> {
        let path = archived.path();
        let (file, bytes) = pack::open_contents(&path, &archived.receipt)?;
        let (mut by_key, mut strays) = (Vec::with_capacity(3 * inventory.files()), Vec::new());
        let mut old_hashes = Vec::new();
        let index = |place, record: Record| {
            match inventory.has(record.version) {
                true => by_key.extend(keys_of(&record).map(|key| (key, place))),
                false => strays.push(record),
            }
            Ok(())
        };
        scan(&file, &bytes, index, |hash| old_hashes.push(hash))
            .with_context(|| unreadable(&path))?;
        by_key.sort_unstable();
        old_hashes.sort_unstable();
        strays.sort_unstable_by(|a, b| a.file().cmp(&b.file()));
        Ok(Self { path, file, bytes, by_key, strays, old_hashes })
    }

    /// Those that have the path of a file's `own` record, and then those that have its name and size.
    pub fn like(&self, own: &Record) -> impl Iterator<Item = Result<(Place, Record)>> {
        let mut places = Vec::new();
        for key in keys_of(own) {
            let from = self.by_key.partition_point(|it| it.0 < key);
            for &(_, place) in
                self.by_key[from..].iter().take(MOST_ALIKE).take_while(|it| it.0 == key)
            {
                places.extend((!places.contains(&place)).then_some(place));
            }
        }
        let read = |place| Ok((place, self.at(place).with_context(|| unreadable(&self.path))?));
        let is_like = |it: &Record| it.path == own.path || it.outline == own.outline;
        places.into_iter().map(read).filter(move |it| it.as_ref().map_or(true, |it| is_like(&it.1)))
    }

    /// Gives `take` the one record of each file of the `inventory`.
    pub fn for_each(
        &self,
        inventory: &Inventory,
        mut take: impl FnMut(Place, Record) -> Result<()>,
    ) -> Result<()> {
        let take = |place, record: Record| match inventory.has(record.version) {
            true => take(place, self.with_strays(record)),
            false => Ok(()),
        };
        scan(&self.file, &self.bytes, take, |_| {})
    }

    /// Whether some file has several records.
    pub fn has_strays(&self) -> bool {
        !self.strays.is_empty()
    }

    fn at(&self, place: Place) -> Result<Record> {
        let (start, mut size) = (self.bytes.start + (u64::from(place) + 1) * WORD, [0; 8]);
        self.file.read_exact_at(&mut size, start)?;
        let mut bytes = buffer_for(size, self.bytes.end - start)?;
        self.file.read_exact_at(&mut bytes, start + WORD)?;
        Ok(self.with_strays(postcard::from_bytes(&bytes)?))
    }

    fn with_strays(&self, mut record: Record) -> Record {
        let from = self.strays.partition_point(|it| it.file() < record.file());
        for stray in &self.strays[from..] {
            if stray.file() != record.file() {
                break;
            }
            record.receipts = Receipt::joined([&record.receipts[..], &stray.receipts].concat());
        }
        record
    }
}

/// Hashes of its path, of its name, size and date, and of its name and size.
fn keys_of(record: &Record) -> [u32; 3] {
    let version = u64::from_le_bytes(record.version.bytes());
    [xxh3_64(record.path.as_bytes()), version, record.outline].map(|hash| hash as u32)
}

/// Goes through the records and the old hashes in some `bytes` of a `file`.
fn scan(
    mut file: &File,
    bytes: &Range<u64>,
    mut take: impl FnMut(Place, Record) -> Result<()>,
    mut take_hash: impl FnMut([u8; 8]),
) -> Result<()> {
    file.seek(SeekFrom::Start(bytes.start))?;
    let (mut reader, length) = (BufReader::new(file), bytes.end - bytes.start);
    let (mut done, mut word) = (0, [0; 8]);
    while done + WORD <= length {
        reader.read_exact(&mut word)?;
        if word != MARK {
            take_hash(word);
            done += WORD;
            continue;
        }
        reader.read_exact(&mut word)?;
        let mut record = buffer_for(word, length - done)?;
        reader.read_exact(&mut record)?;
        take((done / WORD).try_into()?, postcard::from_bytes(&record)?)?;
        done += 2 * WORD + record.len() as u64;
    }
    Ok(())
}

/// For a record of this stored `size`, where so many bytes are `left`.
fn buffer_for(size: [u8; 8], left: u64) -> Result<Vec<u8>> {
    let bytes = u64::from_le_bytes(size).saturating_mul(WORD);
    ensure!(bytes <= left, "a receipt is cut short");
    Ok(vec![0; bytes as usize])
}
