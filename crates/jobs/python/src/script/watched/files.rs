//! The script's own files: what it may take up, and what it has changed.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Use, Version};
use logstep_watch::Act;

use super::Script;
use crate::script::{
    changes::{Extent, takes_up, version_before},
    job::{Job, real},
    written::How,
};

impl Script {
    /// Once this script leads, it reads what earlier launches have written. Returns such a file that it has taken up
    /// already, as above the block.
    pub fn set_out(&self) -> Result<Option<String>> {
        for (job, term) in self.recorded_jobs() {
            if self.watcher.get().is_none() || job.progress().has_set_out {
                continue;
            }
            let mut written = job.written.read(|it| it != term)?;
            written.excuse(&job.trust.assumed);
            let open = job.open_files()?;
            let in_place =
                written.paths().filter(|it| job.shares(it) && written.is_written_in_place(it));
            for path in BTreeSet::from_iter(in_place) {
                let changes = &self.state.lock().changes;
                // It is too late to refuse a change that is complete.
                let is_done = changes.has_changed(path) && !open.contains(path);
                let Some(act) = changes.taken_up_by(path).filter(|_| !is_done) else { continue };
                let before = changes.get(path).map(|it| Ok(it.before.clone()));
                if written.bars(path, act, &before.unwrap_or_else(|| version_before(path, true))?) {
                    return Ok(Some(job.name_of(path)));
                }
            }
            self.earlier.lock().extend(written);
            if job.progress().step == 0 {
                self.note_earlier_deeds(&job)?;
            }
            // What it has closed above its block is whole, and it does that in every launch.
            for path in open.iter().filter(|it| job.shares(it)) {
                let before = self.state.lock().changes.get(path).map(|it| it.before.clone());
                before.map_or(Ok(()), |it| job.written.add(term, path, How::Writes(Some(it))))?;
            }
            job.progress().has_set_out = true;
        }
        Ok(None)
    }

    /// Notes a call that this script may make, unless that takes up what an earlier launch has written. It then
    /// returns the file's name.
    pub fn admit(&self, path: &Path, act: Act) -> Result<Option<String>> {
        if !(takes_up(act) || act.is_change()) {
            return Ok(None);
        }
        let (known, is_anew, was_read) = {
            let changes = &self.state.lock().changes;
            let known = changes.get(path).map(|it| it.before.clone());
            (known, changes.is_anew(path), changes.taken_up_by(path).is_some())
        };
        let is_in_doubt =
            takes_up(act) && !is_anew && self.earlier.lock().is_written_in_place(path);
        let may_be_read =
            was_read || is_in_doubt || matches!(act, Act::Update | Act::Retouch | Act::Append);
        let before = match known {
            None if is_in_doubt || act.is_change() => Some(version_before(path, may_be_read)?),
            known => known,
        };
        if is_in_doubt && before.as_ref().is_some_and(|it| self.earlier.lock().bars(path, act, it))
        {
            return Ok(self.led_job().map(|job| job.name_of(path)));
        }
        if let Some(before) = before.as_ref().filter(|_| act.is_change()) {
            self.list(path, How::of(act, before))?;
            self.earlier.lock().part_from_holders(path, act)?;
        }
        let mut state = self.state.lock();
        state.changes.note(path, act, before);
        if act.is_change() {
            // Even for a new folder: a later host may find that there, and go on to clear it.
            state.may_be_alone = true;
            state.stretch.changed.insert(path.to_owned());
            state.newly_changed.extend((act != Act::Append).then(|| path.to_owned()));
        }
        Ok(None)
    }

    /// Adds a change to the lists of the latest jobs.
    fn list(&self, path: &Path, how: How) -> Result<()> {
        let writes = matches!(how, How::Writes(_));
        if writes && self.state.lock().listed.contains(path) {
            return Ok(());
        }
        for (job, term) in self.recorded_jobs() {
            job.written.add(term, path, how.clone())?;
        }
        let listed = &mut self.state.lock().listed;
        _ = if writes { listed.insert(path.to_owned()) } else { listed.remove(path) };
        Ok(())
    }

    /// The first of a job's shared paths that the script has changed at least this much.
    pub fn first_change(&self, job: &Job, least: Extent) -> Option<String> {
        let changes = &self.state.lock().changes;
        changes.paths(least).filter(|it| job.shares(it)).min().map(|it| job.name_of(it))
    }

    /// The first file that this script has cleared, of those that the scripts of a `series` have written. Neither
    /// `logs` count, nor what the user vouches for.
    pub fn cleared_file_of(
        &self,
        series: u64,
        job: &Job,
        logs: &[PathBuf],
    ) -> Result<Option<String>> {
        if self.first_change(job, Extent::Anew).is_none() {
            return Ok(None);
        }
        let mut written = job.written.read(|term| term >= series)?;
        written.excuse(&job.trust.assumed);
        written.excuse(&Vec::from_iter(logs.iter().map(|it| real(it))));
        let changes = &self.state.lock().changes;
        let was_there =
            |path: &Path| changes.get(path).is_some_and(|it| it.before != Version::Absent);
        let is_theirs = |path: &&PathBuf| was_there(path) && job.shares(path) && written.has(path);
        Ok(changes.paths(Extent::Anew).filter(is_theirs).min().map(|it| job.name_of(it)))
    }

    /// The job's shared files that the script has open and has changed, which its workers inherit.
    pub fn open_changed(&self, job: &Job) -> Result<Vec<PathBuf>> {
        let Some((watcher, _)) = self.watcher.get() else { return Ok(Vec::new()) };
        let (held, changes) = (watcher.held_files()?, &self.state.lock().changes);
        let is_such = |it: &PathBuf| changes.get(it).is_some() && job.shares(it);
        Ok(held.into_iter().filter(|it| is_such(it) && it.to_str().is_some()).collect())
    }

    /// Those of some `paths`, and of the entries of some `folders`, that this launch has changed.
    pub fn own_among(&self, mut paths: Vec<PathBuf>, folders: &[PathBuf]) -> Vec<PathBuf> {
        let state = self.state.lock();
        let mut own: HashSet<_> = state.changes.paths(Extent::Named).cloned().collect();
        let whole: HashSet<_> = state.jobs.iter().flat_map(|job| job.own_folders()).collect();
        drop(state);
        own.extend(self.guard.logs().into_iter().chain(whole.iter().cloned()));
        paths.retain(|path| {
            let path = real(path);
            own.contains(&path) || path.ancestors().any(|it| whole.contains(it))
        });
        let folders: HashMap<_, _> = folders.iter().map(|it| (real(it), it)).collect();
        let entry = |it: &PathBuf| Some(folders.get(it.parent()?)?.join(it.file_name()?));
        paths.extend(own.iter().filter_map(entry).filter(|it| it.to_str().is_some()));
        paths
    }

    /// The files that the script has changed since the lead's latest note, as they are now.
    pub fn newly_written(&self) -> Vec<Use> {
        let paths = self.state.lock().newly_changed.clone();
        let version = |path: PathBuf| Some(Use { version: Version::of(&path).ok()?, path });
        paths.into_iter().filter_map(version).filter(|it| it.version.stamp().is_some()).collect()
    }
}
