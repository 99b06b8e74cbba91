//! Shows that a log has been set back, as by the restore of a backup, while the files that it had saved are still there.
//!
//! Those lie beside the output, maybe on another file system. Once no record names them, they look just like the files of
//! attempts that were killed, which a sweep deletes. So each record that saves or seals some leaves an empty file among them, a
//! *milestone*, whose name tells that record.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs::{self, File};
use logstep_protocol::message::record::Record;
use logstep_store::{run::MARKER, storage::patiently};

use crate::{
    commit_log::{CommitLog, unless_lost},
    files::{self, Folders},
};

/// Names a record that has been appended. It is deleted with its epoch's leases.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Milestone {
    pub epoch: Epoch,
    pub launch: u64,
    pub position: u64,
}

impl Milestone {
    /// The record stands whether or not this succeeds, and a later milestone does for this one.
    pub fn leave(self, folders: &Folders) {
        if let Err(error) = patiently(|| File::create(self.path(folders))) {
            tracing::debug!(%error, "cannot leave a milestone");
        }
    }

    fn path(self, folders: &Folders) -> PathBuf {
        let Self { epoch, launch, position } = self;
        folders.out.path().join(MARKER).join(format!("{epoch}-saved-{launch:016x}-{position}"))
    }

    fn parse(name: &str) -> Option<Self> {
        let (epoch, rest) = name.split_once("-saved-")?;
        let (launch, position) = rest.split_once('-')?;
        Some(Self {
            epoch: Epoch(epoch.parse().ok()?),
            launch: u64::from_str_radix(launch, 16).ok()?,
            position: position.parse().ok()?,
        })
    }

    fn is_in(self, log: &CommitLog) -> Result<bool> {
        if self.position >= log.count()? {
            return Ok(false);
        }
        Ok(match unless_lost(log.read(self.position))? {
            Some(Record::Phase(phase)) => phase.launch == self.launch,
            Some(Record::Sealed(it)) => files::turn_of_staging(&it.staging, self.launch).is_some(),
            Some(_) => false,
            // The ledger has done without it.
            None => true,
        })
    }
}

/// The milestones whose records the `log` lacks, in the order of their epochs.
pub fn forgotten(folders: &Folders, log: &CommitLog) -> Result<Vec<Milestone>> {
    let marker = folders.out.path().join(MARKER);
    let paths = files::list(&marker, |_| true).with_context(|| fs::unreadable(&marker))?;
    let mut launches = BTreeMap::<_, Vec<_>>::new();
    for it in paths.iter().filter_map(|it| Milestone::parse(it.file_name()?.to_str()?)) {
        launches.entry(it.launch).or_default().push(it);
    }
    let mut forgotten = Vec::new();
    for mut own in launches.into_values() {
        own.sort();
        // A log loses only its end.
        while let Some(last) = own.pop()
            && !last.is_in(log)?
        {
            forgotten.push(last);
        }
    }
    forgotten.sort();
    Ok(forgotten)
}

/// For when the files that they stand for have been kept.
pub fn remove(milestones: &[Milestone], folders: &Folders) {
    files::delete_all(&Vec::from_iter(milestones.iter().map(|it| it.path(folders))));
}
