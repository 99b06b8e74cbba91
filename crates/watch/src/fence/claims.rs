//! The names that a task's processes have made in `/tmp` and its like, as `multiprocessing` must.
//!
//! Before one is made, a *note* is put beside it: a link to a temporary folder that lasts as long as its maker. The note
//! stays for as long as the name does, so that no other attempt of the job takes what may be half a file for the whole.

use std::{
    collections::HashSet,
    fs,
    io::ErrorKind,
    mem,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::{shell_word, temporary_folders};
use logstep_io::fs::{TempFolder, remove_tree, unreadable};

use crate::paths::entry_at;

#[derive(Default)]
pub struct Claims {
    /// Tells the job's notes from those of other jobs.
    job: PathBuf,
    /// What the notes lead to.
    maker: Option<TempFolder>,
    /// By their real paths.
    names: HashSet<PathBuf>,
    /// Those of them that may be gone again.
    removed: Vec<PathBuf>,
}

impl Claims {
    pub fn set_job(&mut self, job: &Path) {
        job.clone_into(&mut self.job);
    }

    /// Whether a real path is one of the names, or lies below one.
    pub fn hold(&self, real: &Path) -> bool {
        !self.names.is_empty() && real.ancestors().any(|it| self.names.contains(it))
    }

    /// Why a `name` may not be used, in a clause, if another attempt has made it.
    pub fn refusal_of(&self, name: &Path) -> Result<Option<String>> {
        let note = self.note_of(name);
        let is_anothers = entry_at(&note)?.is_some() && entry_at(name)?.is_some();
        Ok(is_anothers.then(|| {
            format!(
                "which another attempt has made (once the job has stopped, `rm -r {} {}`)",
                shell_word(name),
                shell_word(&note)
            )
        }))
    }

    /// For a `name` that is about to be made. Gives the same kind of clause if another attempt is about to make it too.
    pub fn claim(&mut self, name: &Path) -> Result<Option<String>> {
        for removed in mem::take(&mut self.removed) {
            self.release_if_gone(&removed);
        }
        let note = self.note_of(name);
        let maker = self.maker.take().map_or_else(TempFolder::new, Ok)?;
        let maker = self.maker.insert(maker).path();
        let is_stale = || matches!(fs::exists(&note), Ok(false));
        let noted = symlink(maker, &note).or_else(|error| match is_stale() {
            true => fs::remove_file(&note).and_then(|()| symlink(maker, &note)).or(Err(error)),
            false => Err(error),
        });
        match noted {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                return Ok(Some("which another attempt is using".into()));
            }
            // Where no note can be made, neither can the name.
            Err(error) if is_of_folder(&error) => {}
            noted => noted.with_context(|| format!("cannot create {}", note.display()))?,
        }
        self.names.insert(name.to_owned());
        Ok(None)
    }

    /// Notes that a call is about to remove a real path, or to rename it.
    pub fn note_removal(&mut self, real: &Path) {
        self.removed.extend(self.names.get(real).cloned());
    }

    /// For the end of an attempt. Frees the names that are gone, and fails if two attempts have taken one stale note.
    pub fn settle(&mut self) -> Result<()> {
        for name in self.names.clone() {
            let note = self.note_of(&name);
            let maker = logstep_io::fs::if_present(fs::read_link(&note));
            let maker = maker.with_context(|| unreadable(&note))?;
            ensure!(
                maker.is_none_or(|it| Some(&*it) == self.maker.as_ref().map(TempFolder::path)),
                "another attempt has used {} too: keep temporary files in $TMPDIR",
                name.display()
            );
            self.release_if_gone(&name);
        }
        Ok(())
    }

    /// Deletes all the names.
    pub fn throw_away(&mut self) {
        for name in self.names.clone() {
            remove_tree(&name);
            self.release_if_gone(&name);
        }
    }

    fn release_if_gone(&mut self, name: &Path) {
        if matches!(entry_at(name), Ok(None)) && self.names.remove(name) {
            _ = fs::remove_file(self.note_of(name));
        }
    }

    fn note_of(&self, name: &Path) -> PathBuf {
        temporary_folders::note_of(name, &self.job)
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        self.names.clone().iter().for_each(|name| self.release_if_gone(name));
    }
}

fn is_of_folder(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}
