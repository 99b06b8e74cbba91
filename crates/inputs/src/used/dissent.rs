//! What the hosts have found whose attempts did not count.
//!
//! The first attempt to succeed sets the job's version of a path, and a host that lacks a mount may well be
//! the quickest. The sound hosts are then the ones that fail. So each leaves word, and they are not outvoted.

use std::{
    ffi::OsString,
    path::{self, Path},
};

use anyhow::{Context, Result, bail};
use logstep_api::{Use, Version};
use logstep_io::fs;
use logstep_state::files;
use logstep_store::{anchor::Anchor, storage::patiently};
use serde::{Deserialize, Serialize};

use super::{hash_of, journal};
use crate::names::roots::signature;

const EXTENSION: &str = ".dissent";

#[derive(Serialize, Deserialize)]
struct Dissent {
    /// The path, with and without its links.
    roots: Vec<OsString>,
    /// That of the host's mounts there.
    signature: u64,
    /// Whether the host has found something where the job's version has nothing.
    finds_more: bool,
    difference: String,
}

logstep_protocol::stored!(Dissent);

/// Notes in a launch's `folder` that this host has `found` another version than the `jobs`.
pub fn note(
    anchor: &Anchor,
    folder: &Path,
    jobs: &Use,
    found: &Version,
    difference: &str,
) -> Result<()> {
    let finds_more = match (&*jobs.version.as_found(), &*found.as_found()) {
        (Version::Listing(jobs), Version::Listing(own)) => {
            own.keys().any(|it| !jobs.contains_key(it))
        }
        (jobs, _) => matches!(jobs, Version::Absent | Version::Forbidden),
    };
    let path = path::absolute(Path::new(".").join(&jobs.path))?;
    let roots = Vec::from_iter(fs::resolve(&path).into_iter().chain([path]).map(OsString::from));
    let signature = signature(&roots);
    let file =
        folder.join(format!("{:016x}{EXTENSION}", hash_of(&(&roots, signature, finds_more))));
    if patiently(|| fs::try_exists(&file)).with_context(|| fs::unreadable(&file))? {
        return Ok(());
    }
    let dissent = Dissent { roots, signature, finds_more, difference: difference.to_owned() };
    journal::create(anchor, &file, &journal::frame(&[dissent][..])?)
}

/// Fails if a host with other mounts than this one has found more. Another content is enough if this host
/// `is_outnumbered`. With the same mounts, it has only met a change that was undone.
pub fn check(folder: &Path, is_outnumbered: bool) -> Result<()> {
    let paths = files::list(folder, |it| it.ends_with(EXTENSION))
        .with_context(|| fs::unreadable(folder))?;
    journal::read_all(&paths, |all: Vec<Dissent>| {
        for it in all {
            if (it.finds_more || is_outnumbered) && signature(&it.roots) != it.signature {
                bail!(
                    "the hosts see different files, and those whose work has counted may be the wrong ones: \
                     {}. Check their mounts, and give --overwrite to do the work again. If hosts may differ \
                     in it, give --host-path",
                    it.difference
                );
            }
        }
        Ok(())
    })
}
