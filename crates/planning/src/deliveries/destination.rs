//! Where deliveries go, and whether by links or by copies.

use std::{
    io,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Delivery, parallel};
use logstep_io::{access::Access, fs};
use logstep_output::{
    access::{legacy_at, legacy_of},
    replaced::SHELF,
};
use logstep_state::{JobSpec, errors::is_not_found, files, ownership, warn};
use logstep_store::{retry::Outlast, storage::patiently};

use crate::out_folder::{can_rename, cannot_stripe};

/// How the name of the hidden folder starts in which copies are made ready.
pub const HIDDEN: &str = ".deliver.logstep-";

/// Makes the destination, and a hidden folder in it that `check_is_shared` may write in. That stays, and is
/// given, if the files in `out` cannot be linked into the destination. Copies are then made ready there.
pub fn make_destination(
    spec: &JobSpec,
    out: &Path,
    mut check_is_shared: impl FnMut(&Path) -> Result<()>,
) -> Result<Option<PathBuf>> {
    let Some(destination) = spec.job.delivery().map(absolute).transpose()? else { return Ok(None) };
    let hidden = files::hidden_in(&destination, &spec.state);
    // A host that has overtaken this one in planning removes the folder when it is done.
    let can_link = Outlast::Moment.errors(is_not_found, || {
        ownership::claim(&hidden)?;
        // They are named as an old epoch's files, so a sweep deletes them too.
        let probes =
            [out, &hidden].map(|it| it.join(format!("0-{:016x}.probe", fastrand::u64(..))));
        let can_link = check_is_shared(&hidden).and_then(|()| can_link(&probes, &destination));
        files::delete_all(
            &[files::leftovers(&hidden, |it| it.ends_with(".probe")), probes.into()].concat(),
        );
        can_link
    });
    // After an error the folder stays, since another host may have launched with it meanwhile.
    if !can_link? {
        if let Err(error) = patiently(|| fs::stripe(&hidden, &destination)) {
            warn(&[cannot_stripe(&error)]);
        }
        return Ok(Some(hidden));
    }
    let _ = patiently(|| fs::remove_dir(&hidden));
    Ok(None)
}

/// Tries, under two new names, whether a link from the first's folder to the second's would do for a copy.
fn can_link([from, to]: &[PathBuf; 2], destination: &Path) -> Result<bool> {
    let is_as_good = || {
        fs::write(from, "").and_then(|()| fs::write(to, ""))?;
        match fs::access(from)?.zip(fs::access(to)?) {
            Some((link, copy)) => {
                Ok(link.grants_as(&copy) && !has_folder_apart(destination, &copy)?)
            }
            None => Ok(true),
        }
    };
    let destination = destination.display();
    if !can_rename(from, to)? {
        return Ok(false);
    }
    let is_as_good =
        patiently(is_as_good).with_context(|| format!("cannot write in {destination}"))?;
    if !is_as_good {
        warn(&[format!(
            "--deliver copies each file, since {destination} or a folder in it may give its files another group or ACL than the output's"
        )]);
    }
    Ok(is_as_good)
}

/// Whether any empty folder in the `destination` would give its files other access than is `usual` there.
fn has_folder_apart(destination: &Path, usual: &Access) -> io::Result<bool> {
    let from = &legacy_of(destination)?;
    let is_apart = |place: &PathBuf| {
        let is_apart = !usual.as_if_made_under(from, &legacy_at(place)?).grants_as(usual);
        Ok(is_apart && fs::read_dir(place).is_ok_and(|mut entries| entries.next().is_none()))
    };
    let places = files::list(destination, |name| !name.starts_with(HIDDEN))?;
    let are_apart: io::Result<Vec<_>> = parallel::map(&places, is_apart).into_iter().collect();
    Ok(are_apart?.contains(&true))
}

/// Refuses a destination, or a group's folder in it, that overlaps the output or the state folder, and
/// a name that no folder can have.
pub fn check_places(spec: &JobSpec, destination: &Path, groups: &[(u64, &str)]) -> Result<()> {
    let real = |path: &Path| {
        patiently(|| fs::resolve(path)).with_context(|| format!("cannot use {}", path.display()))
    };
    let (own, shown) = (real(destination)?, destination.display());
    for (what, other) in [("output", real(&spec.output)?), ("state folder", real(&spec.state)?)] {
        ensure!(
            !own.starts_with(&other),
            "--deliver {shown} lies in the {what}: put them side by side"
        );
        let entry = other.strip_prefix(&own).ok().and_then(|it| it.iter().next());
        if let Some((_, name)) = groups.iter().find(|(_, name)| entry.is_some_and(|it| it == *name))
        {
            bail!(
                "--deliver {shown} would put {name} where the {what} lies: put them side by side"
            );
        }
    }
    let is_odd = |name: &str| {
        matches!(name, "" | "." | ".." | SHELF)
            || name.len() > 255
            || name.contains(['/', '\0'])
            || name.starts_with(HIDDEN)
    };
    match groups.iter().find(|(_, name)| is_odd(name)) {
        Some((_, name)) => {
            bail!("--deliver cannot name a folder {name:?}: choose another name for that")
        }
        None => Ok(()),
    }
}

pub fn absolute(delivery: &dyn Delivery) -> Result<PathBuf> {
    let path = delivery.destination();
    let absolute = path::absolute(path).with_context(|| format!("cannot use the path {path:?}"))?;
    ensure!(absolute.to_str().is_some(), "the path {absolute:?} is not UTF-8: choose another");
    Ok(absolute.components().collect())
}
