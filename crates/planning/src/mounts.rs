//! Holding this host's mounts against those that the job has had.
//!
//! Inputs may be archived once they have been read. A host that lacks their mount sees just the same, though
//! they may have changed. Only the [tables on record](tables) tell the two apart.

use std::{
    ffi::OsString,
    io,
    path::{self, Path},
    slice,
};

use anyhow::{Context, Result};
use logstep_inputs::{
    names::tables::{self, Table},
    receipts::{Work, review},
};
use logstep_io::fs;
use logstep_protocol::message::record::Launch;
use logstep_state::JobSpec;
use logstep_store::anchor::Anchor;

use super::rerun::{Tick, Unchecked};

/// Whether a host with just this one's mounts has planned the `launch`.
pub fn are_those_of(launch: &Launch) -> bool {
    launch.mounts.contains(&Table::own().digest())
}

/// Whether a `folder` lies on another mount here than on each host that has planned the `launch`.
pub fn is_on_another(folder: &Path, anchor: &Anchor, launch: &Launch) -> Result<bool> {
    let (own, folder) = (Table::own(), [real(folder)?]);
    let theirs =
        if are_those_of(launch) { Vec::new() } else { tables::recall(anchor, &launch.mounts)? };
    let differs = |it: &Table| {
        own.points_unlike(it, &folder).iter().any(|it| Path::new(&folder[0]).starts_with(it))
    };
    Ok(!theirs.is_empty() && theirs.iter().all(differs))
}

/// Fails if an input of some `work` is gone just where this host has another mount than the `launch` had.
pub fn check_hide_no_input(spec: &JobSpec, launch: &Launch, work: Work, tick: Tick) -> Result<()> {
    if are_those_of(launch) {
        return Ok(());
    }
    let (own, theirs) = (Table::own(), tables::recall(work.commit_log.anchor(), &launch.mounts)?);
    let (trust, state) = (spec.options.trust(), real(&spec.state)?);
    let point_unlike = |path: &OsString| {
        // A mount that has the state folder is the right one, whatever it is called here.
        let counts =
            |point: &path::PathBuf| !Path::new(&state).starts_with(point) && !trust.assumes(point);
        let of_each = theirs
            .iter()
            .map(|it| own.points_unlike(it, slice::from_ref(path)).into_iter().find(counts));
        Option::<Vec<_>>::from_iter(of_each)?.pop()
    };
    if point_unlike(&"/".into()).is_none() {
        return Ok(());
    }
    let (gone, may_be_more) = review::gone(spec, work, tick)?;
    let mut paths = gone.iter().map(|it| real(it)).collect::<Result<Vec<_>>>()?;
    paths.extend(launch.roots.iter().filter(|_| may_be_more).cloned());
    match paths.iter().find_map(|path| Some((path, point_unlike(path)?))) {
        Some((path, point)) => {
            let miss = io::Error::new(io::ErrorKind::NotFound, path.display().to_string());
            Err(miss).context(Unchecked::LacksMount(point))
        }
        None => Ok(()),
    }
}

/// Where a `path` leads, also if it is a link whose file is gone.
fn real(path: &Path) -> Result<OsString> {
    const MOST_LINKS: usize = 8;
    let resolve = |path: &Path| fs::resolve(path).with_context(|| fs::unreadable(path));
    let mut path = resolve(path)?;
    for _ in 0..MOST_LINKS {
        let dead = path.ancestors().find_map(|link| Some((link, fs::read_link(link).ok()?)));
        let Some((link, target)) = dead else { break };
        let rest = path.strip_prefix(link)?;
        path = resolve(&path::PathBuf::from_iter(link.with_file_name(target).iter().chain(rest)))?;
    }
    Ok(path.into())
}
