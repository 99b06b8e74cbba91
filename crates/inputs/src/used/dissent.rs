//! What the hosts have found whose attempts did not count.
//!
//! The first attempt to succeed sets the job's version of a path, and a host that lacks a mount may well be
//! the quickest. The sound hosts are then the ones that fail. So each leaves word, and they are not outvoted.
//! That word lasts as long as the saved work does.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    path::{self, Path},
};

use anyhow::{Context, Result};
use logstep_api::{Use, Version};
use logstep_io::fs;
use logstep_state::files;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh},
};
use serde::{Deserialize, Serialize};

use super::{Comparer, hash_of, journal};
use crate::names::roots::signature;

const EXTENSION: &str = ".dissent";

/// A host that looks over the whole table leaves word of so many paths.
pub const MOST_OF_A_HOST: usize = 16;

#[derive(Serialize, Deserialize)]
struct Dissent {
    /// The path, with and without its links.
    roots: Vec<OsString>,
    /// That of the host's mounts there.
    signature: u64,
    /// Its number, if the job has several.
    host: Option<u64>,
    /// Whether the host has found something where the job's version has nothing, or half the hosts have differed.
    is_binding: bool,
    difference: String,
}

logstep_protocol::stored!(Dissent);

#[test]
fn every_shape_of_a_released_type_is_read() {
    logstep_protocol::stored::examples::read::<Dissent>();
}

/// Notes in the work's `folder` that this host has `found` another version than the `jobs`.
pub fn note(
    anchor: &Anchor,
    folder: &Path,
    host: Option<u64>,
    jobs: &Use,
    found: &Version,
    difference: &str,
) -> Result<()> {
    let finds_more = is_more(found, &jobs.version);
    let path = path::absolute(Path::new(".").join(&jobs.path))?;
    let roots = Vec::from_iter(fs::resolve(&path).into_iter().chain([path]).map(OsString::from));
    let signature = signature(&roots);
    let file =
        folder.join(format!("{:016x}{EXTENSION}", hash_of(&(&roots, signature, host, finds_more))));
    if patiently(|| fs::try_exists(&file)).with_context(|| fs::unreadable(&file))? {
        return Ok(());
    }
    let dissent = Dissent {
        roots,
        signature,
        host,
        is_binding: finds_more,
        difference: difference.to_owned(),
    };
    journal::create(anchor, &file, &journal::frame(&[dissent][..])?)
}

/// Whether a host has `found` something where the `jobs` version has nothing.
pub fn is_more(found: &Version, jobs: &Version) -> bool {
    let is_nothing = |it: &Version| matches!(it, Version::Absent | Version::Forbidden);
    match (jobs.as_found(), found.as_found()) {
        (Version::Listing(jobs), Version::Listing(own)) => {
            own.keys().any(|it| !jobs.contains_key(it))
        }
        (jobs, own) => is_nothing(jobs) && !is_nothing(own),
    }
}

/// What a host with other mounts than this one has found, if that is more. Another content is enough if several
/// have found one, and they are half of so many `hosts`. With the same mounts, a host has only met a change that
/// was undone.
pub fn find(
    anchor: &Anchor,
    folder: &Path,
    comparer: &Comparer,
    hosts: Option<usize>,
) -> Result<Option<String>> {
    refresh(folder);
    let paths = files::list(folder, |it| it.ends_with(EXTENSION))
        .with_context(|| fs::unreadable(folder))?;
    let counts = |it: &Dissent| {
        signature(&it.roots) != it.signature
            && !it.roots.iter().any(|root| comparer.may_differ(root.as_ref()))
    };
    let (mut found, mut dissenters) = (None::<Dissent>, BTreeSet::new());
    journal::read_all(&paths, |all: Vec<Dissent>| {
        for dissent in all.into_iter().filter(counts) {
            dissenters.insert(dissent.host);
            found = found.take().filter(|it| it.is_binding).or(Some(dissent));
        }
        Ok(())
    })?;
    let are_many = hosts.is_some_and(|hosts| dissenters.len() >= hosts.div_ceil(2).max(2));
    let Some(found) = found.filter(|it| it.is_binding || are_many) else { return Ok(None) };
    let words = format!("the hosts see different files: {}", found.difference);
    if !found.is_binding {
        let upheld = journal::frame(&[Dissent { is_binding: true, ..found }][..])?;
        journal::create(
            anchor,
            &folder.join(format!("{:016x}{EXTENSION}", hash_of(&upheld))),
            &upheld,
        )?;
    }
    Ok(Some(words))
}
