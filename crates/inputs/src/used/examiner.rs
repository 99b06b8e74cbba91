//! Holding one entry of the table against what is on storage now.
//!
//! A difference rules the work out at once, unless it is known to be one that tasks may never meet. The
//! entry then stays as it was, and stops the job if one does.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use glob::{MatchOptions, Pattern};
use logstep_api::{Aspect, EntryKind, Place, Receipt, Use, Version, portable};

use super::{Comparer, Head};

/// Some mounts make up their change times, or answer from a cache, and an edit then moves no stamp. So the
/// first files are read again in any case, up to this size in all. Those are the ones that most tasks use.
const REREAD_BYTES: u64 = 1 << 30;
/// Opening a file takes time too.
const LEAST_BYTES_A_FILE: u64 = 256 << 10;

/// Whether a use is of a file that would cost too much to [read again](REREAD_BYTES) for one task's sake.
pub fn is_of_bulk(used: &Use) -> bool {
    matches!(used.version, Version::File { receipt: Receipt { sum: Some(sum), .. }, is_read: true } if sum.bytes > 1 << 20)
}

pub struct Examiner<'a> {
    comparer: &'a Comparer,
    /// The folder that the job ran in.
    old_working: &'a Path,
    /// Those of its allocation's own folders that are gone.
    gone_folders: Vec<&'a Path>,
    /// See [`Watching::patterns`](logstep_api::Watching::patterns).
    patterns: Vec<Pattern>,
    is_excused: &'a (dyn Fn(&Path) -> bool + Sync),
    reread_bytes: AtomicU64,
    rereads_bulk: bool,
}

/// What is made of one entry.
pub enum Finding {
    /// With the entries that take its place in the next launch.
    Stands(Vec<Use>),
    Differs(String),
}

impl<'a> Examiner<'a> {
    /// For the table of the launch with this `head`. `is_excused` is asked about each path that differs.
    pub fn new(
        comparer: &'a Comparer,
        head: &'a Head,
        patterns: &[String],
        is_excused: &'a (dyn Fn(&Path) -> bool + Sync),
    ) -> Self {
        let is_gone = |folder: &&Path| matches!(logstep_io::fs::try_exists(folder), Ok(false));
        Self {
            gone_folders: head.allocations_folders.iter().map(Path::new).filter(is_gone).collect(),
            ..Self::since(comparer, head.working.as_ref(), patterns, is_excused)
        }
    }

    /// The same for any work that ran in the folder `old_working`.
    pub fn since(
        comparer: &'a Comparer,
        old_working: &'a Path,
        patterns: &[String],
        is_excused: &'a (dyn Fn(&Path) -> bool + Sync),
    ) -> Self {
        Self {
            comparer,
            gone_folders: Vec::new(),
            old_working,
            patterns: patterns.iter().flat_map(|it| Pattern::new(it)).collect(),
            is_excused,
            reread_bytes: 0.into(),
            rereads_bulk: true,
        }
    }

    /// The same, but it reads [bulk](is_of_bulk) only where a stamp leaves doubt.
    pub fn sparing_bulk(self) -> Self {
        Self { rereads_bulk: false, ..self }
    }

    pub fn examine(&self, used: &Use) -> Result<Finding> {
        let places = self.places_of(used)?;
        let mut standing = Vec::new();
        // Tasks may still look for it where it was before the job moved.
        if !places.contains(&used.path) && used.version.aspect() == Aspect::Target {
            standing.push(Use { version: used.version.clone().into_former(), ..used.clone() });
        }
        for path in places {
            match self.examine_in_place(Use { path, version: used.version.clone() })? {
                Finding::Stands(uses) => standing.extend(uses),
                differs => return Ok(differs),
            }
        }
        Ok(Finding::Stands(standing))
    }

    fn examine_in_place(&self, used: Use) -> Result<Finding> {
        let (comparer @ Comparer { meetings, trust, .. }, path) = (self.comparer, &used.path);
        let stands_as = |version| Ok(Finding::Stands(vec![Use { path: path.clone(), version }]));
        let is_former = matches!(used.version, Version::Former(_) | Version::Updated);
        let was_met = |found: &Version| meetings.include(path, found);
        // This spares a look at storage, which could not answer for a listing of 4d26361e's.
        if super::first_listings::has_no_names(&used)
            || is_former && !was_met(&Version::Absent)? && !was_met(&Version::Folder)?
        {
            return stands_as(used.version.clone());
        }
        let now = self.present_version(&used)?;
        if is_former && !was_met(&now)? {
            return stands_as(used.version.clone());
        }
        if used.difference(&now, trust, &mut |_| true).is_none() {
            return stands_as(now);
        }
        if let (Version::Listing(old), Version::Listing(new)) = (&used.version, &now)
            && comparer.is_listing_of_working_folder(&used)
        {
            return self.examine_working_folder(&used, old, new);
        }
        if used.version.is_read() && self.is_past_use(&used, &now) && !was_met(&now)? {
            return stands_as(used.version.clone().into_former());
        }
        match comparer.difference_but(&used, &now, self.is_excused) {
            Some(how) => Ok(Finding::Differs(how)),
            None => stands_as(now),
        }
    }

    fn present_version(&self, used: &Use) -> Result<Version> {
        let now = used.now(&self.comparer.trust)?;
        if let Version::File { receipt: Receipt { sum: Some(sum), .. }, is_read: true } = now
            && now == used.version
            && (self.rereads_bulk || !is_of_bulk(used))
            && portable::path_of(&used.path) == used.path
            && !self.comparer.trust.dates
            && self.reread_bytes.fetch_add(sum.bytes.max(LEAST_BYTES_A_FILE), Relaxed)
                < REREAD_BYTES
        {
            return Ok(Version::File { receipt: Receipt::of_file(&used.path)?, is_read: true });
        }
        Ok(now)
    }

    /// Each host's own folders are emptied between launches, and an allocation's go with it.
    fn is_past_use(&self, Use { path, .. }: &Use, now: &Version) -> bool {
        *now == Version::Absent
            && (self.comparer.place_of(path) == Place::Local
                || self.gone_folders.iter().any(|it| path.starts_with(it)))
            && !path.starts_with(self.old_working)
            && !self.comparer.trust.assumes(path)
    }

    /// A name that has come or gone counts only if a command's pattern fits it, or a task has used it.
    fn examine_working_folder(
        &self,
        used: &Use,
        old: &BTreeMap<OsString, EntryKind>,
        new: &BTreeMap<OsString, EntryKind>,
    ) -> Result<Finding> {
        let as_in_bash = MatchOptions { require_literal_leading_dot: true, ..MatchOptions::new() };
        let mut of_note = old.clone();
        for name in old.keys().chain(new.keys()).filter(|&it| old.get(it) != new.get(it)) {
            let path = Path::new(name);
            // A pattern that ends in a slash fits only what may be a folder.
            let may_be_folder =
                [old, new].iter().any(|it| it.get(name).is_some_and(|&it| it != EntryKind::File));
            let text = name.to_string_lossy();
            let fits = |it: &Pattern| match it.as_str().ends_with('/') {
                true => may_be_folder && it.matches_with(&format!("{text}/"), as_in_bash),
                false => it.matches_with(&text, as_in_bash),
            };
            if self.patterns.iter().any(fits)
                || self.comparer.trust.assumes(path)
                || !old.contains_key(name)
                    && self.comparer.meetings.include(path, &Version::Folder)?
            {
                of_note.remove(name);
                of_note.extend(new.get(name).map(|&kind| (name.clone(), kind)));
            }
        }
        let version = Version::Listing(of_note);
        Ok(match self.comparer.difference_but(used, &version, self.is_excused) {
            Some(how) => Finding::Differs(how),
            None => Finding::Stands(vec![Use { path: used.path.clone(), version }]),
        })
    }

    /// Where tasks will now find what they have used. If the job's folder has been moved or copied, a full
    /// path within it may come to be spelt in either way.
    fn places_of(&self, Use { path, version }: &Use) -> Result<Vec<PathBuf>> {
        let (working, old_working) = (&self.comparer.working, self.old_working);
        let Some(within) = path.strip_prefix(old_working).ok().filter(|_| working != old_working)
        else {
            return Ok(vec![path.clone()]);
        };
        let (old, new) = (path.clone(), working.join(within));
        let is_absent = |path: &Path| Version::of(path).map(|found| found == Version::Absent);
        Ok(match (is_absent(&old)?, is_absent(&new)?) {
            _ if *version == Version::Absent => vec![old, new],
            (_, true) => vec![old],
            (true, false) => vec![new],
            // Such a folder is as likely to be another's as a copy.
            (false, false)
                if version.aspect() == Aspect::Listing && within.as_os_str().is_empty() =>
            {
                vec![new]
            }
            (false, false) => vec![old, new],
        })
    }
}
