//! Turns what has been noted of an attempt's calls into the versions that it has used.

use std::{
    collections::{HashMap, HashSet},
    fs,
    io::ErrorKind,
    mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Aspect, Change, FileStamp, Question, Use, Version, portable};
use rustix::io::Errno;

use super::{Heed, Paths, entry_at, sums::portable_use};

impl Paths {
    /// Ends one record, and starts the next with the files that some `threads` still have open.
    pub fn take(&mut self, threads: &[i32]) -> Result<Vec<Use>> {
        for (path, stamp) in mem::take(&mut self.listed) {
            if self.stamp_of_folder(&path) != stamp {
                self.list(path)?;
            }
        }
        let has_files = !self.open.is_empty() || !self.changing.is_empty();
        let held = if has_files { files_held_by(threads)? } else { HashSet::new() };
        let mut uses = self.take_answers_and_listings();
        for (path, (first, is_opened)) in mem::take(&mut self.seen) {
            let versions = self.versions_seen(&path, first, is_opened, &held)?;
            uses.extend(versions.into_iter().map(|version| Use { path: path.clone(), version }));
        }
        uses.extend(self.end_changes(&held)?);
        let changed = with_new_names(mem::take(&mut self.changed))?;
        for (real, &change) in &changed {
            let Some(left) = entry_at(real)? else { continue };
            // Other attempts may come upon it. Temporary files are gone by now, and cost shared storage nothing.
            if self.is_local(real) {
                for name in portable::name_of(real).iter().chain([real]) {
                    self.job.iter().try_for_each(|job| job.note_change(name, Change::Append))?;
                }
            } else if left.is_file() {
                let is_whole = change >= Change::Write && !held.contains(real);
                let content =
                    match is_whole.then(|| self.version_of(real, true, None)).transpose()? {
                        Some(Version::File { receipt, .. }) => Some(receipt),
                        _ => None,
                    };
                uses.push(Use {
                    path: self.name_of(real),
                    version: Version::Made { bytes: left.len(), content },
                });
            }
        }
        self.listed.clear();
        self.links.clear();
        self.asked.clear();
        self.presumed.clear();
        self.carry_over_open_files(&held, &uses);
        let mut uses = self.without_local_looks(uses);
        let version = Version::Answer(Question::MayRun, "executable".into()).into_former();
        uses.extend(
            self.uncompared_code.drain().map(|path| Use { path, version: version.clone() }),
        );
        Ok(uses)
    }

    /// What the record so far has found in shared folders, but for what the processes have changed.
    pub fn first_looks(&self) -> Vec<Use> {
        let seen =
            self.seen.iter().map(|(path, it)| Use { path: path.clone(), version: it.0.clone() });
        let all = seen.chain(self.uses.iter().cloned());
        all.filter(|it| !self.is_local(&it.path) && !self.is_changed(&it.path)).collect()
    }

    fn take_answers_and_listings(&mut self) -> Vec<Use> {
        let (mut uses, is_full) = (Vec::new(), mem::take(&mut self.has_full_listing));
        for Use { path, version } in mem::take(&mut self.uses) {
            let is_changed = self.is_changed(&path);
            let version = match version {
                // A script runs again in each launch, and may then find more in a folder that it has made.
                Version::Listing(_) if self.is_script => version,
                Version::Listing(_) if is_changed && self.stamp_of_folder(&path).is_none() => {
                    continue;
                }
                // Other attempts then have their temporary files there too.
                Version::Listing(_)
                    if self.is_local(&path) && self.has_changed_a_name_in(&path) =>
                {
                    continue;
                }
                Version::Listing(_) if is_changed || self.is_local(&path) => version.into_former(),
                Version::Listing(_)
                    if is_full && self.folders.working().join(&path) == self.folders.working() =>
                {
                    uses.push(Use { path: ".".into(), version: version.clone() });
                    version
                }
                Version::Answer(question, _) if !self.answer_counts(&path, &question) => continue,
                _ if is_changed => continue,
                _ => version,
            };
            uses.push(Use { path, version });
        }
        uses
    }

    fn has_changed_a_name_in(&self, folder: &Path) -> bool {
        let real = self.real_path(folder, true);
        self.changed.keys().any(|it| it.parent() == Some(&real))
    }

    /// What `stat` has said does not if the processes have touched the file, or have only looked for a program.
    fn answer_counts(&self, path: &Path, question: &Question) -> bool {
        let heed_of = |question: &Question| self.asked.get(&(path.to_owned(), question.clone()));
        !question.is_of_stat() || {
            let real = self.real_path(path, true);
            !self.updatable.contains(&real)
                && heed_of(&Question::MayRun).is_none()
                && (heed_of(question) == Some(&Heed::Always) || !self.open.contains_key(&real))
        }
    }

    /// What the processes may have seen of a path that was at `first`.
    fn versions_seen(
        &self,
        path: &Path,
        first: Version,
        is_opened: bool,
        held: &HashSet<PathBuf>,
    ) -> Result<Vec<Version>> {
        let is_read = first.is_read();
        if self.is_changed(path) && (self.is_script || !is_read) {
            // No job is told of a script's change, so only this shows what it began from.
            let counts = self.is_script && is_opened && !self.is_a_scripts_log(path, held);
            return Ok(Vec::from_iter(counts.then_some(first)));
        }
        let now = self.version_of(path, is_read, Some(&first))?;
        if first == now {
            return Ok(vec![now]);
        }
        let (has_same_content, has_new_date) = match (&first, &now) {
            (Version::File { receipt: old, .. }, Version::File { receipt: new, .. }) => {
                (old.sum.is_some() && old.sum == new.sum, !old.stamp.is_like(new.stamp))
            }
            _ => (false, false),
        };
        let real = self.real_path(path, true);
        let is_changed = self.is_changed(path) || self.is_changed(&real);
        let is_updatable = self.updatable.contains(&real);
        Ok(if has_same_content {
            // An edit may have been read, and then undone.
            let is_undone = is_read && has_new_date && !is_changed && !is_updatable;
            vec![first, if is_undone { Version::Updated } else { now }]
        } else if is_changed {
            self.tell_job(&real, Change::Update)?;
            Vec::from_iter(is_read.then(|| first.into_former()))
        } else if is_updatable && !Version::is_of_database_log(&real) {
            // Most writes are not seen.
            self.tell_job(&real, Change::Write)?;
            self.tell_job(&real, Change::Update)?;
            Vec::from_iter(is_read.then_some(Version::Updated))
        } else {
            vec![first, now]
        })
    }

    fn tell_job(&self, real: &Path, change: Change) -> Result<()> {
        self.job
            .iter()
            .filter(|_| !self.is_local(real))
            .try_for_each(|job| job.note_change(real, change))
    }

    /// Whether a script has it open for appending. Its workers may then add to it, by no call that names it.
    fn is_a_scripts_log(&self, path: &Path, held: &HashSet<PathBuf>) -> bool {
        self.is_script && {
            let real = self.real_path(path, true);
            held.contains(&real) && self.changed.get(&real) == Some(&Change::Append)
        }
    }

    /// Forgets each changed file that is not `held` open. Gives the uses of those that were read afterwards.
    fn end_changes(&mut self, held: &HashSet<PathBuf>) -> Result<Vec<Use>> {
        let mut uses = Vec::new();
        for (real, mut it) in mem::take(&mut self.changing) {
            let (Some(left), is_held) = (entry_at(&real)?, held.contains(&real)) else { continue };
            let is_only_read = it.may_be_read && it.before == Some(FileStamp::from(&left));
            let is_read = it.is_read || is_only_read || self.renamed.contains(&left.ino());
            let is_plain_use = self.is_script || is_only_read;
            let counts = match is_plain_use {
                true => !(is_held && it.is_recorded || self.is_a_scripts_log(&real, held)),
                false => it.is_own && !is_held && !self.open.contains_key(&real),
            };
            if it.is_own && self.is_local(&real) {
                self.scratch.insert(real.clone());
            } else if is_read && counts && left.is_file() {
                let version = match self.version_of(&real, true, None)? {
                    Version::File { receipt, .. } if !is_plain_use => Version::ReadBack(receipt),
                    version => version,
                };
                uses.extend(version.is_read().then(|| Use { path: self.name_of(&real), version }));
            }
            it.is_recorded |= is_read;
            // For one that was read before, its content has decided.
            let is_rewritten = it.before.is_some_and(|before| !before.is_like((&left).into()));
            if is_rewritten && left.is_file() && !self.open.contains_key(&real) {
                self.tell_job(&real, Change::Update)?;
            }
            if is_held {
                self.changing.insert(real, it);
            }
        }
        self.renamed.clear();
        Ok(uses)
    }

    /// A worker may read on from such a file in its next call, and name it no more.
    fn carry_over_open_files(&mut self, held: &HashSet<PathBuf>, uses: &[Use]) {
        self.open.retain(|real, _| held.contains(real));
        self.updatable.retain(|real| held.contains(real));
        let names: HashSet<_> = self.open.values().collect();
        for Use { path, version } in uses {
            if matches!(version, Version::File { .. } | Version::Absent) && names.contains(path) {
                self.seen.insert(path.clone(), (version.clone(), true));
            }
        }
    }

    /// Each host's copy of a file has its own date, and may be gone at a resume. So of what has not been read in
    /// a host's own folders, it only counts whether it was there, and only against other attempts.
    fn without_local_looks(&self, uses: Vec<Use>) -> Vec<Use> {
        let (local, mut uses): (Vec<_>, _) =
            uses.into_iter().partition(|it| self.is_local(&it.path));
        let paths_where = |is_absent| {
            let some = local.iter().filter(|it| (it.version == Version::Absent) == is_absent);
            some.map(|it| it.path.clone())
                .filter(|it| !Version::is_of_database_log(it))
                .collect::<HashSet<_>>()
        };
        // Tasks wait for a file that one of them makes for the host, or for a lock to go.
        let awaited = &paths_where(true) & &paths_where(false);
        let shared = uses.len();
        for Use { path, version } in local {
            if awaited.contains(&path) && !version.is_read() {
                continue;
            }
            let presence = Question::presence(version != Version::Absent);
            let answer = Version::Answer(Question::Presence, presence).into_former();
            let is_look = version.aspect() == Aspect::Target && !version.is_read();
            let is_flag = is_look && !Version::is_of_database_log(&path);
            uses.extend(is_flag.then(|| Use { path: path.clone(), version: answer }));
            if version.is_read() {
                uses.push(Use { path, version });
            } else if version == Version::Absent || version.aspect() == Aspect::Listing {
                uses.push(Use { path, version: version.into_former() });
            }
        }
        uses.extend(Vec::from_iter(uses[shared..].iter().filter_map(portable_use)));
        uses
    }
}

/// Adds where files may lie now that were `changed` in a folder which has then been renamed.
fn with_new_names(mut changed: HashMap<PathBuf, Change>) -> Result<HashMap<PathBuf, Change>> {
    let mut moved = Vec::new();
    for (path, &change) in changed.iter().filter(|it| *it.1 != Change::Remove) {
        let folders = path.ancestors().filter(|it| changed.get(*it) == Some(&Change::Remove));
        moved
            .extend(folders.flat_map(|it| path.strip_prefix(it)).map(|it| (it.to_owned(), change)));
    }
    let mut new = Vec::new();
    for (folder, _) in changed.iter().filter(|it| *it.1 == Change::Write && !moved.is_empty()) {
        if entry_at(folder)?.is_some_and(|it| it.is_dir()) {
            new.extend(moved.iter().map(|(within, change)| (folder.join(within), *change)));
        }
    }
    new.into_iter().for_each(|(path, change)| _ = changed.entry(path).or_insert(change));
    Ok(changed)
}

/// The real paths of what some threads have open.
pub fn files_held_by(threads: &[i32]) -> Result<HashSet<PathBuf>> {
    let mut held = HashSet::new();
    for thread in threads {
        match fs::read_dir(format!("/proc/{thread}/fd")) {
            // Files come and go meanwhile.
            Ok(links) => held.extend(links.flatten().flat_map(|it| fs::read_link(it.path()))),
            // So do threads.
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied)
                    || Errno::from_io_error(&error) == Some(Errno::SRCH) => {}
            Err(error) => return Err(error).context("cannot list a process's open files"),
        }
    }
    Ok(held)
}
