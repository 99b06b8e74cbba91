//! The names that one host has found and another has not. No output is made without them, whichever hosts
//! take part, or else the hosts that lack a mount could simply go on without the one that has it.
//!
//! They are kept in a file, since a refusal adds nothing to the log. The user deletes that to say that they
//! are no inputs. `--overwrite` does not, since workflows give it every time.

use std::{collections::BTreeSet, io::ErrorKind::NotFound, path::PathBuf};

use anyhow::{Context, Result, bail};
use logstep_api::FrozenNames;
use logstep_io::fs;
use logstep_protocol::message::record::Launch;
use logstep_state::warn;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh, replace_within},
};

use super::{Examples, Name, file::OnDemand};

fn path_of(anchor: &Anchor) -> PathBuf {
    anchor.home().join("disputed-inputs")
}

/// Adds to them. The caller does not go on in any case, so a failure is only a warning.
pub fn remember(anchor: &Anchor, new: impl IntoIterator<Item = Name>) {
    let (path, mut names) = (path_of(anchor), BTreeSet::from_iter(new));
    if names.is_empty() {
        return;
    }
    let mut write = || {
        names.extend(recall(anchor)?);
        let bytes = postcard::to_stdvec(&names)?;
        patiently(|| replace_within(anchor, &path, bytes.clone(), |_| Ok(())))?;
        anyhow::Ok(patiently(|| anchor.sync_dir(anchor.home()))?)
    };
    if let Err(error) = write() {
        warn(&[format!("cannot write {}: {error:#}", path.display())]);
    }
}

/// Why the `frozen` names will not do, if they lack some of them. A pattern that is gone has been taken
/// off the job on purpose.
pub fn objection(anchor: &Anchor, frozen: &dyn FrozenNames) -> Result<Option<String>> {
    let disputed = Vec::from_iter(recall(anchor)?);
    let mut names = Vec::new();
    for alike in disputed.chunk_by(|a, b| a.pattern == b.pattern) {
        let Some(files) = frozen.of(&alike[0].pattern)? else { continue };
        let files = BTreeSet::from_iter(files.iter().map(|it| it.as_os_str()));
        names.extend(alike.iter().filter(|it| !files.contains(&*it.file)).cloned());
    }
    let lacking = Examples { count: names.len() as u64, names, is_cut_short: false };
    Ok((!lacking.is_empty()).then(|| {
        format!(
            "some host has found {lacking} before, and the hosts of this launch do not. Mend their \
             mounts. To go on without those files, first delete {}",
            path_of(anchor).display()
        )
    }))
}

/// Refuses to make the output of a `launch` that lacks some of them, and otherwise forgets them. The leader
/// whose host has heard of one may have been lost before it could stop the job.
pub fn settle(anchor: &Anchor, launch: &Launch) -> Result<()> {
    check(anchor, launch)?;
    if !launch.roots.is_empty() {
        // If they stay, they can do no more than refuse a later launch.
        let _ = fs::remove_file(path_of(anchor));
    }
    Ok(())
}

/// The same for a delivery, after which they still count.
pub fn check(anchor: &Anchor, launch: &Launch) -> Result<()> {
    if !launch.roots.is_empty()
        && let Some(why) = objection(anchor, &OnDemand::new(anchor.clone(), launch.id))?
    {
        bail!(why);
    }
    Ok(())
}

fn recall(anchor: &Anchor) -> Result<BTreeSet<Name>> {
    let path = path_of(anchor);
    refresh(anchor.home());
    match patiently(|| fs::read(&path)) {
        Ok(bytes) => postcard::from_bytes(&bytes)
            .with_context(|| format!("{} is damaged: delete it", path.display())),
        Err(error) if error.kind() == NotFound => Ok(BTreeSet::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}
