//! Where a job's files lie, what they are called, and when they may be deleted.
//!
//! Every name starts with the epoch in which its file was made, and is never used twice. So a node
//! that wakes late can write only files that no record will name, and delete only those that were
//! past use when it fell asleep.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsStr,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use logstep_collective::view::{Epoch, HostId, View};
use logstep_protocol::{file_names::writer_of, message::orders::WriteId};
use logstep_store::{
    log::Log,
    run::{Folder, Traffic},
    storage::sync_dir,
};

use crate::parallel;

/// The extension of a staging folder that was found damaged after its seal.
pub(crate) const WITHDRAWN: &str = "withdrawn";

/// The two folders that a job writes in.
#[derive(Clone)]
pub(crate) struct Folders {
    /// Runs, spills, and the parts of a joined file.
    pub runs: Folder,
    /// Parts that will be linked into the output, and the folder that will become it. It is on the
    /// output's file system.
    pub out: Folder,
}

impl Folders {
    pub fn new(state: &Path, out: &Path, traffic: Arc<Traffic>) -> Self {
        Self {
            runs: Folder::new(&state.join("runs"), traffic.clone()),
            out: Folder::new(out, traffic),
        }
    }

    pub fn create(&self) -> Result<()> {
        self.paths().into_iter().try_for_each(|path| {
            let made =
                fs::create_dir_all(path).and_then(|()| path.parent().map_or(Ok(()), sync_dir));
            made.with_context(|| format!("cannot create {}", path.display()))
        })
    }

    /// Makes the names of new files durable. Their writers have done so for their bytes.
    pub fn sync(&self) -> Result<()> {
        let sync =
            |path: &Path| sync_dir(path).with_context(|| format!("cannot sync {}", path.display()));
        self.paths().into_iter().try_for_each(sync)
    }

    /// Deletes files of pairs that a durable record has superseded.
    pub fn delete(&self, runs: &[String]) {
        parallel::map(runs, |name| _ = fs::remove_file(self.runs.path().join(name)));
    }

    /// Deletes the [`litter`] of earlier epochs.
    pub fn sweep(&self, view: &View, saved: &BTreeSet<String>) {
        self.delete_if(litter(view, saved));
    }

    /// Deletes both folders, once the output is in place.
    pub fn remove(&self) {
        self.delete_if(|name| epoch_of(name).is_some());
        self.paths().into_iter().for_each(|path| _ = fs::remove_dir(path));
    }

    fn delete_if(&self, doomed: impl Fn(&str) -> bool) {
        delete_all(&self.paths().map(|folder| list(folder, &doomed)).concat());
    }

    fn paths(&self) -> [&Path; 2] {
        [self.runs.path(), self.out.path()]
    }
}

/// What a folder holds under some names. Nothing, if it cannot be read.
pub(crate) fn list(folder: &Path, wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_str().is_some_and(&wanted));
    entries.map(|entry| entry.path()).collect()
}

/// A failure here costs only space, and the next sweep tries again.
pub(crate) fn delete_all(paths: &[PathBuf]) {
    parallel::map(paths, |path| _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)));
}

/// Tells the names that earlier epochs left, that are not `saved` at the start of this one, and that
/// none of its members can still be holding. No record will ever name such a file.
pub fn litter(view: &View, saved: &BTreeSet<String>) -> impl Fn(&str) -> bool {
    let members: HashSet<_> = view.node_ids().map(|id| id.to_string()).collect();
    move |name| {
        let old = epoch_of(name).is_some_and(|epoch| epoch < view.epoch);
        let outlives_epochs = name.ends_with(".spill") || name.ends_with(".large");
        let held =
            outlives_epochs && writer_of(name).is_some_and(|writer| members.contains(writer));
        old && !held && !name.ends_with(WITHDRAWN) && !saved.contains(name)
    }
}

/// Refuses to make a state folder of one in which the job would overwrite or delete something.
pub fn check_state_is_free(state: &Path) -> Result<()> {
    const OURS: [&str; 11] = [
        "hosts",
        "log",
        "logstep_mqc.json",
        "out",
        "plans",
        "provenance.json",
        "heartbeat",
        "report.html",
        "report.json",
        "runs",
        "waiting",
    ];
    let is_there = |name: &str| state.join(name).symlink_metadata().is_ok();
    match OURS.into_iter().find(|name| is_there(name)) {
        Some(name) if !Log::open(state, "")?.path(0).exists() => bail!(
            "{} is not a job's state folder, and the job would need the name {name} in it: \
             choose a new folder for --state",
            state.display()
        ),
        _ => Ok(()),
    }
}

/// Removes a state folder that holds only what hosts need to find each other.
pub fn remove_unused_state(state: &Path) -> io::Result<()> {
    for entry in fs::read_dir(state)? {
        let name = entry?.file_name();
        if !["rendezvous", "secret", "waiting"].map(OsStr::new).contains(&&*name) {
            return Ok(());
        }
    }
    // At one stroke, since a part of it would be refused as somebody else's folder.
    let doomed = state.with_added_extension(format!("{:x}", fastrand::u64(..)));
    fs::rename(state, &doomed)?;
    fs::remove_dir_all(doomed)
}

/// The file that all nodes of a host write in one phase.
pub fn pack_name(epoch: Epoch, write_id: WriteId, host: HostId) -> String {
    format!("{epoch}-{write_id}-{host}.pack")
}

/// The folder that will become the output if this phase gets that far.
pub fn staging_name(epoch: Epoch, write_id: WriteId) -> String {
    format!("{epoch}-{write_id}.staging")
}

/// The epoch that made a file, unless its name is none of ours.
fn epoch_of(name: &str) -> Option<Epoch> {
    let (_, extension) = name.rsplit_once('.')?;
    let epoch = name.split('-').next()?.parse().ok()?;
    ["pack", "spill", "large", "part", "staging", WITHDRAWN]
        .contains(&extension)
        .then_some(Epoch(epoch))
}
