//! Binds saved work to the entries that it depends on.
//!
//! Nodes write the table beside the log. A purge, or a copy of the state folder that was made as the job
//! ran, may leave the work and lose some of its entries, and an edit would then go unseen. So before each
//! commit the leader notes how long each file of the table is, and the phase's record names that list.

use std::{
    collections::BTreeMap,
    mem,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::parallel;
use logstep_io::fs::{self, File};
use logstep_protocol::{message::record::Record, stored};
use logstep_state::{commit_log::CommitLog, files};
use logstep_store::{
    anchor::Anchor,
    spare,
    storage::{patiently, refresh, until_seen},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    USES,
    journal::{self, Damaged},
    launch_folder,
};

/// The files of one launch's table, each with a size that is durable.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sizes(BTreeMap<String, u64>);

logstep_protocol::stored!("used::": Sizes);

#[test]
fn every_shape_of_a_released_type_is_read() {
    logstep_protocol::stored::examples::read::<Sizes>();
}

/// The lists that a leader knows of.
#[derive(Default)]
pub struct Census {
    /// With its digest.
    last: Option<(u64, Sizes)>,
    /// The digest of the one before, which the log names until the last is committed.
    replaced: Option<u64>,
}

impl Census {
    /// Makes a list of what the table of a `launch` has now, and gives its digest. A file that has been
    /// lost stays in it.
    pub fn take(&mut self, commit_log: &CommitLog, launch: u64) -> Result<u64> {
        let anchor = commit_log.anchor();
        let folder = launch_folder(anchor.home(), launch);
        if self.last.is_none() {
            self.last = last_of(commit_log, launch)?;
        }
        let mut sizes = self.last.clone().map(|(_, sizes)| sizes).unwrap_or_default();
        let grown = grown_files(anchor, &folder, &sizes);
        sizes.0.extend(grown.with_context(|| format!("cannot read {}", folder.display()))?);
        if let Some((digest, _)) = self.last.as_ref().filter(|(_, last)| *last == sizes) {
            return Ok(*digest);
        }
        let bytes = journal::frame(&sizes)?;
        let digest = xxh3_64(&bytes);
        journal::create_twice(anchor, &path_of(&folder, digest), &bytes)?;
        let replaced = self.last.replace((digest, sizes)).map(|(digest, _)| digest);
        if let Some(obsolete) = mem::replace(&mut self.replaced, replaced) {
            let path = path_of(&folder, obsolete);
            _ = [spare::path_of(&path), path].map(fs::remove_file);
        }
        Ok(digest)
    }
}

/// Fails with [`Damaged`] if the table of a `launch` has less than it had when its last work was saved.
pub fn check(state: &Path, launch: u64) -> Result<()> {
    let Some((_, Sizes(sizes))) = last_of(&CommitLog::open(state, "checker"), launch)? else {
        return Ok(());
    };
    let check = |&(name, &bytes): &(&String, &u64)| {
        let path = launch_folder(state, launch).join(name);
        let describe = || fs::unless_absent(File::open(&path))?.map(|it| it.metadata()).transpose();
        let found = until_seen(|| patiently(describe));
        let found = found.with_context(|| format!("cannot read {}", path.display()))?;
        let is_whole = found.is_some_and(|it| it.len() >= bytes);
        ensure!(is_whole || journal::restore(&path, bytes)?, Damaged(path));
        Ok(())
    };
    parallel::map(&Vec::from_iter(&sizes), check).into_iter().collect()
}

/// Those that are longer than is `known`, with their sizes.
fn grown_files(anchor: &Anchor, folder: &Path, known: &Sizes) -> Result<Vec<(String, u64)>> {
    // It raises the alarm under a wrong mount, and has an NFS client look at the folder afresh.
    patiently(|| anchor.find(folder))?;
    let look = |path: &PathBuf| {
        let Some(file) = fs::unless_absent(File::open(path))? else { return Ok(None) };
        let (name, bytes) =
            (path.file_name().unwrap_or_default().display(), file.metadata()?.len());
        let name = name.to_string();
        // A node may be in the middle of an append, which a crash could otherwise take back.
        let has_grown = known.0.get(&name).is_none_or(|&known| bytes > known);
        has_grown.then(|| file.sync_all().map(|()| (name, bytes))).transpose()
    };
    let paths = files::list(folder, |name| name.ends_with(USES))?;
    let found = parallel::map(&paths, |path| patiently(|| look(path)));
    Ok(found.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>()?)
}

/// The list that the last phase of a `launch` names, unless it has saved nothing.
fn last_of(commit_log: &CommitLog, launch: u64) -> Result<Option<(u64, Sizes)>> {
    let (mut is_within, mut digest) = (false, None);
    for record in commit_log.backwards(commit_log.count()?) {
        match record? {
            Record::Phase(phase) if phase.launch == launch => {
                digest = phase.use_census;
                break;
            }
            Record::Epoch(opening) if opening.launch.id == launch => is_within = true,
            Record::Epoch(_) | Record::Phase(_) if is_within => break,
            _ => {}
        }
    }
    let Some(digest) = digest else { return Ok(None) };
    let folder = launch_folder(commit_log.anchor().home(), launch);
    let path = path_of(&folder, digest);
    let read = || {
        refresh(&folder);
        journal::read(&path)
    };
    let frame = until_seen(read)?.and_then(|frames| frames.into_iter().next());
    Ok(Some((digest, stored::decode(&frame.ok_or(Damaged(path))?)?)))
}

fn path_of(folder: &Path, digest: u64) -> PathBuf {
    folder.join(format!("{digest:016x}.census"))
}
