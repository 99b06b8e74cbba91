//! The few file system calls that the commit log rests on.
//!
//! Any call may fail though it took effect, and "not found" may be stale.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
};

use logstep_io::fs::{self, File};

use crate::{
    anchor::Anchor,
    storage::{check_reads_back, create_dir_durably, ensure_dir, sync_metadata},
    stuck::Patience,
};

/// The log's folder. Nothing in it is read, written or made durable unless it lies on the shared storage.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    pub anchor: Anchor,
    purpose: Purpose,
    patience: Patience,
}

/// What a process does with the files that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It acts on them, so they must be durable.
    Act,
    /// It only tells the user, and does so even from a file system that has turned read-only.
    Report,
}

impl Folder {
    pub fn new(anchor: Anchor, purpose: Purpose) -> Self {
        Self { path: anchor.home().join("log"), anchor, purpose, patience: Patience::default() }
    }

    /// Makes the folder durably, unless it exists.
    pub fn make(&self) -> io::Result<()> {
        create_dir_durably(&self.path)
    }

    /// Creates a file that must not exist yet. Its content is durable on return, its name is not.
    pub fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(name, bytes, File::sync_all)?;
        check_reads_back(&self.path(name), bytes, 0).inspect_err(|error| self.anchor.note(error))
    }

    /// The same for a file that need not be durable, nor even sound.
    pub fn create_spare(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(name, bytes, |_| Ok(()))
    }

    fn write(&self, name: &str, bytes: &[u8], end: fn(&File) -> io::Result<()>) -> io::Result<()> {
        let (path, bytes, anchor) = (self.path(name), bytes.to_vec(), self.anchor.clone());
        let written = self.patience.wait_for(move || {
            let file = anchor.create_new(&path)?;
            file.write_all_at(&bytes, 0)?;
            end(&file)
        });
        let written = written.inspect_err(|error| self.anchor.note(error));
        written?.ok_or_else(|| io::Error::new(ErrorKind::TimedOut, "a write did not return"))
    }

    /// Gives a file a second name, unless that name is taken. It may lie in a new subfolder.
    pub fn link(&self, from: &str, to: &str) -> io::Result<()> {
        if let Some((subfolder, _)) = to.split_once('/') {
            // Not its parents too. If those have been removed, they must stay so.
            ensure_dir(self.path(subfolder))?;
        }
        fs::hard_link(self.path(from), self.path(to)).inspect_err(|error| self.anchor.note(error))
    }

    /// Makes a name durable, whoever created it.
    pub fn sync_name(&self, name: &str) -> io::Result<()> {
        self.sync_up_from(name).or_else(|error| match (error.kind(), self.purpose) {
            (ErrorKind::ReadOnlyFilesystem, Purpose::Report) => Ok(()),
            _ => Err(error).inspect_err(|error| self.anchor.note(error)),
        })
    }

    pub fn exists(&self, name: &str) -> io::Result<bool> {
        fs::try_exists(self.path(name)).inspect_err(|error| self.anchor.note(error))
    }

    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.anchor.open(&self.path(name)).and_then(File::read_all) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).inspect_err(|error| self.anchor.note(error)),
        }
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path(name))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn sync_up_from(&self, name: &str) -> io::Result<()> {
        sync_metadata(&self.anchor.open(&self.path(name))?)?;
        if let Some((subfolder, _)) = name.split_once('/') {
            self.anchor.sync_dir(&self.path(subfolder))?;
        }
        self.anchor.sync_dir(&self.path)
    }
}
