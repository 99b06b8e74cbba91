//! Turns what has been noted of an attempt's calls into the versions that it has used.

use std::{
    collections::HashSet,
    fs,
    io::ErrorKind,
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Aspect, Question, Use, Version};
use rustix::io::Errno;

use super::{Heed, Paths, sums::portable_use};

impl Paths {
    /// Ends one record, and starts the next with the files that some `threads` still have open.
    pub fn take(&mut self, threads: &[i32]) -> Result<Vec<Use>> {
        for (path, stamp) in mem::take(&mut self.listed) {
            if self.stamp_of_folder(&path) != stamp {
                self.list(path)?;
            }
        }
        let has_files = !self.open.is_empty() || self.has_updatable();
        let held = if has_files { files_held_by(threads)? } else { HashSet::new() };
        let views =
            Vec::from_iter(self.uses.extract_if(.., |it| matches!(it.version, Version::Former(_))));
        let mut uses = self.take_answers_and_listings();
        for (path, first) in mem::take(&mut self.seen) {
            let versions = self.versions_seen(&path, first)?;
            uses.extend(versions.into_iter().map(|version| Use { path: path.clone(), version }));
        }
        self.changed.clear();
        self.listed.clear();
        self.links.clear();
        self.asked.clear();
        self.carry_over_open_files(&held, &uses);
        let mut uses = self.without_local_looks(uses);
        uses.extend(views);
        let version = Version::Answer(Question::MayRun, "executable".into()).into_former();
        uses.extend(
            self.uncompared_code.drain().map(|path| Use { path, version: version.clone() }),
        );
        Ok(uses)
    }

    /// What the record so far has found in shared folders.
    pub fn first_looks(&self) -> Vec<Use> {
        let seen =
            self.seen.iter().map(|(path, it)| Use { path: path.clone(), version: it.clone() });
        let all = seen.chain(self.uses.iter().cloned());
        all.filter(|it| !self.is_local(&it.path) && !matches!(it.version, Version::Former(_)))
            .collect()
    }

    fn take_answers_and_listings(&mut self) -> Vec<Use> {
        let (mut uses, is_full) = (Vec::new(), mem::take(&mut self.full_listings) > 0);
        for Use { path, version } in mem::take(&mut self.uses) {
            let is_changed = self.is_changed(&path);
            let version = match version {
                // A script runs again in each launch, and may then find more in a folder that it has made.
                Version::Listing(_) if self.is_script => version,
                Version::Listing(_) if self.is_local(&path) => version.into_former(),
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
    fn versions_seen(&self, path: &Path, first: Version) -> Result<Vec<Version>> {
        if self.is_changed(path) {
            return Ok(Vec::new());
        }
        let is_read = first.is_read();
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
        // Most writes to a file that is open for an update are not seen.
        let may_be_own = self.is_changed(&real) || self.updatable.contains(&real);
        Ok(match has_same_content {
            // An edit may have been read, and then undone.
            true if is_read && has_new_date && !may_be_own => vec![first, Version::Updated],
            false if may_be_own => Vec::new(),
            _ => vec![first, now],
        })
    }

    /// A worker may read on from such a file in its next call, and name it no more.
    fn carry_over_open_files(&mut self, held: &HashSet<PathBuf>, uses: &[Use]) {
        self.open.retain(|real, _| held.contains(real));
        self.updatable.retain(|real| held.contains(real));
        let names: HashSet<_> = self.open.values().collect();
        for Use { path, version } in uses {
            if matches!(version, Version::File { .. } | Version::Absent) && names.contains(path) {
                self.seen.insert(path.clone(), version.clone());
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
