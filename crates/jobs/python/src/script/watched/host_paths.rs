//! What the script does to the [files that tasks have left in host paths](crate::script::host_files).

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::Change;
use logstep_watch::is_database;

use super::Script;
use crate::script::{
    deeds::{Deed, Doer},
    guard::as_errno,
    job::Job,
};

/// Those of one launch, on any path: nothing tells above a job's block what its host paths will be.
#[derive(Default)]
pub struct Deeds {
    since_step: Doer,
    all: Vec<(PathBuf, Deed)>,
    /// The files that it may still have open for writing, and how.
    opened: BTreeSet<(PathBuf, Change)>,
}

impl Script {
    /// Before the script makes it.
    pub(super) fn note_change(&self, path: &Path, change: Change) -> io::Result<()> {
        let Deeds { since_step, all, opened } = &mut *self.deeds.lock();
        match change {
            Change::Remove => {}
            Change::Append => _ = opened.insert((path.to_owned(), change)),
            _ => _ = opened.insert((path.to_owned(), Change::Update)),
        }
        since_step.before(path, change, |deed| {
            let is_to_be_noted = match deed {
                Deed::Adds | Deed::Leaves { .. } | Deed::TakesAway => return Ok(()),
                Deed::Opens(_) => true,
                // A follower gets to clear only what is on its own disk.
                Deed::Clears => self.term().is_some(),
            };
            for job in self.latest_jobs().iter().filter(|_| is_to_be_noted) {
                job.note_deed(path, &deed).map_err(as_errno)?;
            }
            all.push((path.to_owned(), deed));
            Ok(())
        })
    }

    /// As the script returns to its own code, since tasks may have written in them meanwhile.
    pub fn note_files_still_open(&self) -> Result<()> {
        let watcher = self.watcher.get().filter(|_| !self.deeds.lock().opened.is_empty());
        let held = watcher.map(|it| it.0.held_files()).transpose()?.unwrap_or_default();
        let mut deeds = self.deeds.lock();
        deeds.since_step = Doer::default();
        deeds.opened.retain(|it| held.contains(&it.0));
        let opened = deeds.opened.clone();
        drop(deeds);
        for (path, change) in opened {
            for job in self.latest_jobs() {
                if !job.steps_that_wrote(&path)?.is_empty() {
                    self.note_change(&path, change)?;
                }
            }
        }
        Ok(())
    }

    /// As it comes to lead a job, before the first step.
    pub(super) fn note_earlier_deeds(&self, job: &Job) -> Result<()> {
        self.deeds.lock().all.iter().try_for_each(|(path, deed)| job.note_deed(path, deed))
    }

    /// Whether a change to a path that is not shared by its name may take away what this launch's tasks have left for
    /// all hosts.
    pub fn endangers_tasks_files(&self, path: &Path, change: Change) -> Result<bool> {
        for job in self.latest_jobs().iter().filter(|it| it.progress().step > 0) {
            if !job.steps_that_wrote(path)?.is_empty() && job.is_on_shared_storage(path)? {
                return Ok(match change {
                    Change::Remove => true,
                    Change::Append => false,
                    Change::Update if is_database(path) => false,
                    _ => path.symlink_metadata().is_ok_and(|it| it.len() > 0),
                });
            }
        }
        Ok(false)
    }
}
