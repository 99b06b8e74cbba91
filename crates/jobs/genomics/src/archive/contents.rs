//! What the files of a sample held, so that `--reuse` can tell an edit from a `chmod` or a restore.

mod format_4;
mod stored;

use std::{
    collections::{HashMap, HashSet},
    io, mem,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Context, FileStamp, Receipt, Settled, Trust, Verdict, parallel};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::{format_4::excerpts_vouch_for, stored::StoredContents};
use super::{Archived, pack, provenance::Input};
use crate::sheet::{Folders, Inventory, LaneFile, RowSet, Version};

/// Starts each stored [`Record`]. It is followed by the record's size, and the record in whole words.
const MARK: [u8; 8] = *b"receipts";

/// The files of a sample of this size are read as soon as they are in doubt, which takes a second or two.
const QUICK_BYTES: u64 = 1 << 30;

/// A file is held against so many records of files with its name and size. Each takes a reading.
const MOST_NAMESAKES: usize = 8;

/// Files that are looked at together. On a network file system each mostly waits.
const THREADS: usize = 8;

/// The receipts of some files.
#[derive(Default)]
pub struct Contents {
    records: Vec<Record>,
    /// Sorted. Evidence that release 0.1.0 has made has these instead.
    old_hashes: Vec<[u8; 8]>,
}

/// Some receipts of one file. All of them together are for each of its bytes once.
#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// As the sheet had it.
    path: String,
    /// A hash of its name and size, which survive a move.
    outline: u64,
    version: Version,
    receipts: Vec<Receipt>,
}

/// Holds files against those that some evidence was made from.
pub struct Recogniser<'a> {
    contents: Contents,
    inventory: Inventory,
    /// See [`Inventory::shared_versions`].
    shared: HashSet<Version>,
    /// The places of the records, by their paths and by their outlines.
    by_hash: HashMap<u64, Vec<usize>>,
    root: &'a Path,
    trust: &'a Trust,
    /// The task that its reading is counted for, if any.
    task: Option<&'a Context>,
}

/// What a file is to some evidence.
enum Recognition {
    /// It holds what the file of this version did. Any receipts are for the file as it is now.
    Same(Version, Vec<Receipt>),
    /// It has the name, the size and the date of one that the evidence was made from, and other content.
    Edited,
    Other,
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
        StoredContents::new(bytes)?.whole()
    }

    /// That of some `stored` records, each with its path.
    fn joined(stored: &[(&str, &[u8])], old_hashes: Vec<[u8; 8]>) -> Result<Self> {
        let records = stored.iter().map(|(_, bytes)| postcard::from_bytes(bytes));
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

    /// Gives each file one record. One that was touched while it was half read has had two versions, of
    /// which the `inventory` has that of its first slice.
    fn named_as_in(self, inventory: &Inventory) -> Self {
        let (mut records, strays): (Vec<_>, _) =
            self.records.into_iter().partition(|it| inventory.has(it.version));
        for stray in strays {
            if let Ok(at) = records.binary_search_by_key(&stray.file(), Record::file) {
                let receipts = &mut records[at].receipts;
                *receipts = Receipt::joined([&receipts[..], &stray.receipts].concat());
            }
        }
        Self { records, ..self }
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

    /// It is found by either of these.
    fn hashes(&self) -> [u64; 2] {
        [xxh3_64(self.path.as_bytes()), self.outline]
    }
}

impl<'a> Recogniser<'a> {
    /// For files whose paths start from `root`.
    pub fn new(archived: &Archived, root: &'a Path, trust: &'a Trust) -> Result<Self> {
        let inventory = archived.inventory()?;
        let contents = pack::read_contents(&archived.path(), &archived.receipt)?;
        let contents = contents.named_as_in(&inventory);
        let mut by_hash = HashMap::<_, Vec<_>>::new();
        for (at, record) in contents.records.iter().enumerate() {
            record.hashes().into_iter().for_each(|hash| by_hash.entry(hash).or_default().push(at));
        }
        let shared = inventory.shared_versions();
        Ok(Self { contents, inventory, shared, by_hash, root, trust, task: None })
    }

    /// The files that the evidence was made from.
    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// A hash of the name, size and checksum of each of those, with its path, if all have one. Unlike a version, it outlasts a
    /// new date, and tells apart files of one date.
    pub fn fingerprints(&self) -> Option<HashMap<u64, String>> {
        let (records, sums) = (&self.contents.records, self.contents.sums()?);
        let files = records.chunk_by(|a, b| a.file() == b.file()).zip(sums);
        let hash = |(records, (_, crc)): (&[Record], (u64, String))| {
            (xxh3_64_with_seed(crc.as_bytes(), records[0].outline), records[0].path.clone())
        };
        Some(files.map(hash).collect()).filter(|_| !records.is_empty())
    }

    /// Whether each of those has a version of its own, so that a digest of versions shows how they were used.
    pub fn tells_files_apart(&self) -> bool {
        self.shared.is_empty()
    }

    /// The version of each of a sample's files, which is one of the inventory's only if the file holds what
    /// that did. A large sample's files that have their old dates are left to [`Archived::checked_contents`].
    pub fn versions(&self, files: &[LaneFile]) -> Result<Vec<Version>> {
        let found = self.recognise_all(files, is_quick(files))?;
        let version = |(recognition, found): (_, &LaneFile)| match recognition {
            Recognition::Same(version, _) => version,
            Recognition::Edited | Recognition::Other => Version::of(&found.file).edited(),
        };
        Ok(found.into_iter().zip(files).map(version).collect())
    }

    /// Counts some bytes as read, and fails if the task is no longer wanted.
    fn count(&self, bytes: u64) -> io::Result<()> {
        let Some(cx) = self.task else { return Ok(()) };
        cx.count_read(bytes);
        cx.restart_timeout();
        cx.check_wanted().map_err(io::Error::other)
    }

    fn recognise_all(&self, files: &[LaneFile], is_thorough: bool) -> Result<Vec<Recognition>> {
        // A thread takes longer to start than a small pair of files takes to read.
        let is_tiny = files.len() <= 2 && files.iter().all(|it| it.file.1.bytes < 4 << 20);
        let threads = if is_tiny { 1 } else { THREADS };
        parallel::map_on(threads, files, |it| self.recognise(it, is_thorough)).into_iter().collect()
    }

    fn recognise(&self, found: &LaneFile, is_thorough: bool) -> Result<Recognition> {
        let ((name, now), own) =
            (&found.file, Record::new(&found.file, Version::of(&found.file), vec![]));
        let places = own.hashes().into_iter().filter_map(|it| self.by_hash.get(&it));
        let may_be_its_own = |record: &&Record| {
            !self.shared.contains(&record.version) || found.is_at(record.path.as_ref(), self.root)
        };
        let records = places.flatten().map(|&at| &self.contents.records[at]).filter(may_be_its_own);
        let path = self.root.join(name);
        let is_sure = |it: &Receipt| self.trust.verdict(&path, it.stamp, *now) == Verdict::Stands;
        let has_its_date = |record: &&Record| {
            record.receipts.iter().all(|it| it.stamp.check_same(*now, &path).is_ok())
        };

        let sure = records.clone().find(|record| record.receipts.iter().all(is_sure));
        let unread = sure.or_else(|| records.clone().find(has_its_date).filter(|_| !is_thorough));
        if let Some(Record { version, receipts, .. }) = unread
            && !(is_thorough && self.trust.assumes(&path))
        {
            return Ok(Recognition::Same(*version, receipts.clone()));
        }
        let mut tried = Vec::new();
        for record in records.clone().filter(|it| it.receipts.iter().all(|it| it.sum.is_some())) {
            if tried.len() == MOST_NAMESAKES || tried.contains(&&record.receipts) {
                continue;
            }
            tried.push(&record.receipts);
            match self.trust.settle_with(&path, &record.receipts, &|bytes| self.count(bytes))? {
                Settled::Stands(receipts) => {
                    return Ok(Recognition::Same(record.version, receipts));
                }
                // It is not recalled from tape.
                Settled::Gone => {
                    return Ok(Recognition::Same(record.version, record.receipts.clone()));
                }
                Settled::Changed(_) => {}
            }
        }
        Ok(match &self.contents.old_hashes[..] {
            _ if !tried.is_empty() && records.clone().any(|it| has_its_date(&it)) => {
                Recognition::Edited
            }
            hashes if hashes.is_empty() || !tried.is_empty() => Recognition::Other,
            _ => format_4::recognise(self, found, is_thorough)?,
        })
    }
}

impl Archived {
    /// What its files held. It is refused if any that the `sets` of rows still find has been edited. A `task`
    /// hands in their receipts, so that the engine can notice a later edit too.
    pub fn checked_contents(
        &self,
        sets: &[RowSet],
        folders: &Folders,
        trust: &Trust,
        task: Option<&Context>,
    ) -> Result<Contents> {
        let recogniser = Recogniser { task, ..Recogniser::new(self, folders.root(), trust)? };
        let files = RowSet::files_left(sets, folders)?;
        let recognitions = recogniser.recognise_all(&files, true)?;
        let mut records = Vec::new();
        for (LaneFile { file, .. }, recognition) in files.iter().zip(recognitions) {
            match recognition {
                Recognition::Same(_, receipts) if receipts.is_empty() => {}
                Recognition::Same(version, receipts) => {
                    // Without a checksum, the engine would take a chmod for an edit. A small sample
                    // can do without, since each listing reads it.
                    if receipts.iter().all(|it| it.sum.is_some()) || !is_quick(&files) {
                        task.inspect(|cx| cx.note_receipts(&file.0, &receipts));
                    }
                    records.push(Record::new(file, version, receipts));
                }
                Recognition::Edited => bail!(
                    "{} has other content than when {} was made, though the same size and date. If it \
                     was edited, `touch` it, and give --overwrite. If it is damaged, move it away",
                    folders.root().join(&file.0).display(),
                    self.output.display()
                ),
                // It has changed since the listing, which a rerun will notice.
                Recognition::Other => {}
            }
        }
        let Contents { records: mut others, old_hashes } = recogniser.contents;
        let name_of = |it: &Record| {
            (it.version, recogniser.shared.contains(&it.version).then(|| it.path.clone()))
        };
        let renewed = HashSet::<_>::from_iter(records.iter().map(name_of));
        others.retain(|old| !renewed.contains(&name_of(old)));
        Ok(Contents { records: [records, others].concat(), old_hashes })
    }
}

fn is_quick(files: &[LaneFile]) -> bool {
    files.iter().map(|it| it.file.1.bytes).sum::<u64>() <= QUICK_BYTES
}
