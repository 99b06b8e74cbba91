//! Holding files against those that some evidence was made from, a page of them at a time.

use std::{collections::HashSet, io, path::Path};

use anyhow::{Result, bail};
use logstep_api::{Context, Receipt, Settled, Trust, Verdict, parallel};

use super::{
    Contents, Record, format_4,
    records::{Place, Records},
};
use crate::{
    archive::Archived,
    sheet::{Digest, Files, Inventory, Lane, LaneFile, Version},
};

/// The files of a sample of this size are read as soon as they are in doubt, which takes a second or two.
const QUICK_BYTES: u64 = 1 << 30;

/// A file is held against so many records of files with its name and size. Each takes a reading.
pub(super) const MOST_NAMESAKES: usize = 8;

/// Files that are looked at together. On a network file system each mostly waits.
const THREADS: usize = 8;

const LANES_A_PAGE: usize = 1024;

/// Knows the files of one sample's evidence.
pub struct Recogniser<'a> {
    archived: &'a Archived,
    pub(super) records: Records,
    pub(super) inventory: Inventory,
    /// See [`Inventory::shared_versions`].
    shared: HashSet<Version>,
    pub(super) root: &'a Path,
    pub(super) trust: &'a Trust,
    /// The task that its reading is counted for, if any.
    task: Option<&'a Context>,
}

/// What a file is to some evidence.
pub(super) enum Recognition {
    /// It holds what the file of this version did. Any receipts are for the file as it is now. Evidence of release
    /// 0.1.0 has no `old` record of it.
    Same {
        version: Version,
        receipts: Vec<Receipt>,
        old: Option<(Place, Record)>,
    },
    /// It has the name, the size and the date of one that the evidence was made from, and other content.
    Edited,
    Other,
}

impl Recognition {
    pub fn same(version: Version, receipts: Vec<Receipt>) -> Self {
        Self::Same { version, receipts, old: None }
    }

    fn of(old: (Place, Record), receipts: Vec<Receipt>) -> Self {
        Self::Same { version: old.1.version, receipts, old: Some(old) }
    }

    /// That of a `file`. It is one of the evidence's only if the file holds what that did.
    fn version(&self, file: &LaneFile) -> Version {
        match self {
            Self::Same { version, .. } => *version,
            Self::Edited | Self::Other => Version::of(&file.file).edited(),
        }
    }
}

impl<'a> Recogniser<'a> {
    /// For files whose paths start from `root`. A `task` hands in their receipts, so that the engine can notice a
    /// later edit too.
    pub fn new(
        archived: &'a Archived,
        root: &'a Path,
        trust: &'a Trust,
        task: Option<&'a Context>,
    ) -> Result<Self> {
        let inventory = archived.inventory()?;
        let (records, shared) = (Records::open(archived, &inventory)?, inventory.shared_versions());
        Ok(Self { archived, records, inventory, shared, root, trust, task })
    }

    /// The files that the evidence was made from.
    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// The paths of the first so many.
    pub fn paths(&self, most: usize) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        self.records.for_each(&self.inventory, |_, record| {
            paths.extend((paths.len() < most).then_some(record.path));
            Ok(())
        })?;
        Ok(paths)
    }

    /// Whether each of those has a version of its own, so that a digest of versions shows how they were used.
    pub fn tells_files_apart(&self) -> bool {
        self.shared.is_empty()
    }

    /// The inventory and the digest of a sample's `files`, in which each has the version that it has in the evidence, if
    /// it holds what that did. Unless it `is_thorough`, a large sample's files that have their old dates are left to
    /// [`renew`](Self::renew).
    pub fn survey(&self, files: &Files, is_thorough: bool) -> Result<(Inventory, Digest)> {
        let (mut digest, is_thorough) = (Digest::default(), is_thorough || is_quick(files.bytes()));
        let inventory = Inventory::collect(files.count(), |add| {
            self.for_each_lane(files, is_thorough, |lane, found| {
                let versions = Vec::from_iter(found.iter().map(|(file, it)| it.version(file)));
                found.iter().zip(&versions).for_each(|((file, _), &version)| add(file, version));
                digest += Digest::of(lane, &versions);
                Ok(())
            })
        })?;
        Ok((inventory, digest))
    }

    /// The first of some `files` that is none of the evidence's. That of format 1 cannot tell.
    pub fn first_stranger<'f>(&self, files: &'f [LaneFile]) -> Result<Option<&'f LaneFile>> {
        let is_thorough = is_quick(files.iter().map(|it| it.file.1.bytes).sum());
        for page in files.chunks(LANES_A_PAGE).filter(|_| self.inventory.files() > 0) {
            let mut found = page.iter().zip(self.recognise_all(page, is_thorough)?);
            if let Some((file, _)) = found.find(|(_, it)| !matches!(it, Recognition::Same { .. })) {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    /// Gives `take` what the evidence's files held, with the paths and the stamps that those among some `files` have
    /// now. It fails if one has been edited. Gives the inventory as the sheet now spells it, and says whether all
    /// that is just as it is stored.
    pub fn renew(
        self,
        files: &Files,
        mut take: impl FnMut(Contents) -> Result<()>,
    ) -> Result<(Inventory, bool)> {
        let (mut renewed, mut is_as_stored) = (Vec::new(), !self.records.has_strays());
        let one = |record| Contents { records: vec![record], ..Contents::default() };
        let is_quick = is_quick(files.bytes());
        let mut renew = |LaneFile { file, .. }: &LaneFile, recognition: &Recognition| {
            match recognition {
                Recognition::Same { version, receipts, old } if !receipts.is_empty() => {
                    // Without a checksum, the engine would take a chmod for an edit. A small sample
                    // can do without, since each listing reads it.
                    if receipts.iter().all(|it| it.sum.is_some()) || !is_quick {
                        self.task.inspect(|cx| cx.note_receipts(&file.0, receipts));
                    }
                    let record = Record::new(file, *version, receipts.clone());
                    is_as_stored &= old.as_ref().is_some_and(|(_, old)| *old == record);
                    renewed.extend(old.as_ref().map(|(place, _)| *place));
                    take(one(record))
                }
                Recognition::Edited => bail!(
                    "{} has other content than when {} was made, though the same size and date. If it \
                 was edited, `touch` it, and give --overwrite. If it is damaged, restore it",
                    self.root.join(&file.0).display(),
                    self.archived.output.display()
                ),
                // Another has changed since the listing, which a rerun will notice.
                Recognition::Same { .. } | Recognition::Other => Ok(()),
            }
        };
        let (mut versions, mut is_spelt_alike) = (Vec::with_capacity(files.count()), true);
        self.for_each_lane(files, true, |_, found| {
            for (file, recognition) in found {
                let version = recognition.version(file);
                is_spelt_alike &= self.inventory.has_just_so(file, version);
                versions.push(version);
                renew(file, recognition)?;
            }
            Ok(())
        })?;
        renewed.sort_unstable();
        self.records.for_each(&self.inventory, |place, record| {
            renewed.binary_search(&place).map_or_else(|_| take(one(record)), |_| Ok(()))
        })?;
        let Self { mut records, inventory, .. } = self;
        take(Contents {
            old_hashes: std::mem::take(&mut records.old_hashes),
            ..Contents::default()
        })?;
        if is_spelt_alike {
            return Ok((inventory, is_as_stored));
        }
        drop(records);
        // The next reuse must know the patterns as they are spelt now, to see if they lose files.
        let now = Inventory::collect(files.count(), |add| {
            let files = files.lanes().flat_map(|lane| lane.found());
            files.zip(versions).for_each(|(file, version)| add(&file, version));
            Ok(())
        })?;
        let is_respelt = now.includes(&inventory) && inventory.includes(&now);
        Ok(if is_respelt { (now, false) } else { (inventory, is_as_stored) })
    }

    /// Counts some bytes as read, and fails if the task is no longer wanted.
    pub(super) fn count(&self, bytes: u64) -> io::Result<()> {
        let Some(cx) = self.task else { return Ok(()) };
        cx.count_read(bytes);
        cx.restart_timeout();
        cx.check_wanted().map_err(io::Error::other)
    }

    fn for_each_lane(
        &self,
        files: &Files,
        is_thorough: bool,
        mut take: impl FnMut(&Lane, &[(LaneFile, Recognition)]) -> Result<()>,
    ) -> Result<()> {
        let mut lanes = files.lanes().peekable();
        while lanes.peek().is_some() {
            let page = Vec::from_iter(lanes.by_ref().take(LANES_A_PAGE));
            let files = Vec::from_iter(page.iter().flat_map(Lane::found));
            let recognitions = self.recognise_all(&files, is_thorough)?;
            let mut found = files.into_iter().zip(recognitions);
            for lane in &page {
                take(lane, &Vec::from_iter(found.by_ref().take(lane.files.len())))?;
            }
        }
        Ok(())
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
        let path = self.root.join(name);
        let is_sure = |it: &Receipt| self.trust.verdict(&path, it.stamp, *now) == Verdict::Stands;
        let has_its_date = |(_, record): &&(_, Record)| {
            record.receipts.iter().all(|it| it.stamp.check_same(*now, &path).is_ok())
        };
        let unread = |old: &(_, Record)| Recognition::of(old.clone(), old.1.receipts.clone());
        let may_go_unread = !(is_thorough && self.trust.assumes(&path));

        let mut records = Vec::new();
        for old in self.records.like(&own) {
            let old @ (_, Record { version, path, receipts, .. }) = &old?;
            if self.shared.contains(version) && !found.is_at(path.as_ref(), self.root) {
                continue;
            } else if may_go_unread && receipts.iter().all(is_sure) {
                return Ok(unread(old));
            }
            records.push(old.clone());
        }
        if let Some(old) = records.iter().find(has_its_date).filter(|_| !is_thorough) {
            return Ok(unread(old));
        }
        let mut tried = Vec::new();
        for old @ (_, Record { receipts, .. }) in &records {
            let has_sums = receipts.iter().all(|it| it.sum.is_some());
            if !has_sums || tried.len() == MOST_NAMESAKES || tried.contains(&receipts) {
                continue;
            }
            tried.push(receipts);
            match self.trust.settle_with(&path, receipts, &|bytes| self.count(bytes))? {
                Settled::Stands(receipts) => return Ok(Recognition::of(old.clone(), receipts)),
                // It is not recalled from tape.
                Settled::Gone => return Ok(unread(old)),
                Settled::Changed(_) => {}
            }
        }
        if tried.is_empty() && !self.records.old_hashes.is_empty() {
            let mut recognition = format_4::recognise(self, found, is_thorough)?;
            // An earlier reuse may have left a record without a checksum, which the new one replaces.
            if let Recognition::Same { version, old, .. } = &mut recognition {
                *old = records.into_iter().find(|(_, it)| it.version == *version);
            }
            return Ok(recognition);
        }
        let is_edited = !tried.is_empty() && records.iter().any(|it| has_its_date(&it));
        Ok(if is_edited { Recognition::Edited } else { Recognition::Other })
    }
}

fn is_quick(bytes: u64) -> bool {
    bytes <= QUICK_BYTES
}
