//! What a finished job may have gone by beside its table: each host's variables, and its own programs and files.
//!
//! Those rule out no saved work, but `--overwrite` does the job again unless they are known to be the same. So the
//! leader lists the paths among them, and each host leaves a digest of it all as the job ends.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use logstep_api::{Aspect, Place, Use, Version};
use logstep_io::fs;
use logstep_state::JobSpec;
use logstep_store::{anchor::Anchor, storage::refresh};

use super::{Comparer, Entry, Head, each_entry, finished, hash_of, journal, launch_folder};

const LIST: &str = "surroundings";

/// Each host looks at no more paths for this.
const MOST_PATHS: usize = 1 << 14;

/// Makes that list, unless the tasks of a `launch` have gone by something that no look can tell of.
pub(super) fn list(
    spec: &JobSpec,
    anchor: &Anchor,
    launch: u64,
    head: &Head,
    comparer: &Comparer,
    tick: &dyn Fn(),
) -> Result<()> {
    let watching = spec.job.watching().unwrap_or_default();
    let mut is_whole = head.has_planners_environment
        && watching.is_watched
        && !watching.has_host_paths
        && watching.variables.excused.is_empty();
    if !is_whole {
        return Ok(());
    }
    let (folder, mut own) = (launch_folder(&spec.state, launch), BTreeMap::new());
    each_entry(&folder, |entries| {
        tick();
        for entry in entries {
            let Use { path, version } = &entry.used;
            is_whole = is_whole
                && match version {
                    _ if entry.used == Use::of_network() => false,
                    _ if comparer.place_of(path) != Place::Shared => {
                        own.insert((path.clone(), version.aspect() == Aspect::Listing), entry);
                        own.len() <= MOST_PATHS
                    }
                    // The user may want it made again.
                    Version::Made { .. } => comparer.changes.is_log(path),
                    _ => !matches!(version, Version::Former(_)),
                };
        }
        Ok(())
    })?;
    if is_whole {
        journal::create(
            anchor,
            &folder.join(LIST),
            &journal::frame(&Vec::from_iter(own.values()))?,
        )?;
    }
    Ok(())
}

/// For a host that has taken part in a job, once that has finished.
pub fn leave_digest(spec: &JobSpec) -> Result<()> {
    if spec.job.watching().is_some_and(|it| it.environment.is_some())
        && let Some(launch) = finished::last_launch(&spec.state, true)?
        && let Some(sign) = sign_of(spec, launch)?
        && !fs::try_exists(&sign)?
    {
        journal::create(&Anchor::new(&spec.state), &sign, &[])?;
    }
    Ok(())
}

/// Whether this host's are known to be those of some host of a finished `launch`.
pub fn are_unchanged(spec: &JobSpec, launch: u64) -> bool {
    matches!(sign_of(spec, launch), Ok(Some(sign)) if matches!(fs::try_exists(&sign), Ok(true)))
}

/// The empty file that is named after the digest of this host's.
fn sign_of(spec: &JobSpec, launch: u64) -> Result<Option<PathBuf>> {
    let folder = launch_folder(&spec.state, launch);
    let watching = spec.job.watching().filter(|it| it.is_watched && !it.has_host_paths);
    let Some(environment) = watching.and_then(|it| it.environment) else { return Ok(None) };
    refresh(&folder);
    if !fs::try_exists(folder.join(LIST))? {
        return Ok(None);
    }
    // Without the job's secret, a short one among the variables could be guessed from the name.
    let mut digest = hash_of(&(fs::read(spec.state.join("secret"))?, environment));
    journal::read_all(&[folder.join(LIST)], |entries: Vec<Entry>| {
        for Entry { used: Use { path, version }, .. } in entries {
            let now = match version.aspect() {
                Aspect::Listing => Version::of_listing(&path)?,
                _ => Version::of(&path)?,
            };
            // A file's words are its size and date, which outlast a new image of the system.
            let words = if now.stamp().is_some() { now.to_string() } else { format!("{now:?}") };
            digest = hash_of(&(digest, words));
        }
        Ok(())
    })?;
    Ok(Some(folder.join(format!("{digest:016x}.{LIST}"))))
}
