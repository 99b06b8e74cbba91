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
use logstep_io::{fs, mounts::Mount};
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

/// Whether this host may lack a mount that a `launch` had. No table shows whether an automount works.
pub fn may_hide_inputs_of(launch: &Launch) -> bool {
    !are_those_of(launch) || fs::mounts().iter().any(Mount::is_automounter)
}

/// Fails if an input of some `work` is gone just where this host has another mount than the `launch` had, or an
/// automount has failed.
pub fn check_hide_no_input(spec: &JobSpec, launch: &Launch, work: Work, tick: Tick) -> Result<()> {
    let (own, anchor) = (Table::own(), work.commit_log.anchor());
    let theirs =
        if are_those_of(launch) { Vec::new() } else { tables::recall(anchor, &launch.mounts)? };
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
    let differs = point_unlike(&"/".into()).is_some();
    if !differs && !fs::mounts().iter().any(Mount::is_automounter) {
        return Ok(());
    }
    let (gone, may_be_more) = review::gone(spec, work, differs, tick)?;
    let mut paths = gone.iter().map(|it| real(it)).collect::<Result<Vec<_>>>()?;
    paths.extend(launch.roots.iter().filter(|_| may_be_more).cloned());
    let all = fs::all_mounts();
    let unmounted =
        |path: &OsString| failed_automount(path.as_ref(), &all).filter(|it| !trust.assumes(it));
    match paths
        .iter()
        .find_map(|path| Some((path, point_unlike(path).or_else(|| unmounted(path))?)))
    {
        Some((path, point)) => {
            let miss = io::Error::new(io::ErrorKind::NotFound, path.display().to_string());
            Err(miss).context(Unchecked::LacksMount(point))
        }
        None => Ok(()),
    }
}

/// The point of the automounter that a `path` is absent from, if nothing is mounted on its way. These were `all` mounts a moment ago.
fn failed_automount(path: &Path, all: &[Mount]) -> Option<path::PathBuf> {
    let in_table = |all: &[Mount]| {
        let holders = all.iter().filter(|it| path.starts_with(&it.point));
        let holder = holders.max_by_key(|it| it.point.as_os_str().len())?;
        holder.is_automounter().then(|| holder.point.clone())
    };
    in_table(all)?;
    // It may only have expired, and this look mounts it again.
    let is_absent = !matches!(fs::try_exists(path), Ok(true));
    in_table(&fs::all_mounts()).filter(|_| is_absent)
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
