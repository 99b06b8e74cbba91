//! The folders that a campaign's `--reuse` stands for.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
};

use anyhow::Result;

use super::key::Keys;
use crate::{
    Options,
    archive::folders::delivered_in,
    study::{Sample, Study},
};

/// The outputs that `--reuse` names. A destination of `--deliver` stands for the folders in it, apart from
/// those that this job delivers for the samples in `own`.
pub fn outputs_to_reuse(
    study: &Study,
    options: &Options,
    own: &BTreeSet<String>,
) -> Result<Vec<PathBuf>> {
    let samples = HashSet::<_>::from_iter(study.samples.iter().map(|it| it.name.as_str()));
    // The sheet may name the evidence in such a folder, though.
    let is_read = |it: &&Sample| it.pin.is_none() && own.contains(&it.name);
    let own =
        HashSet::<_>::from_iter(study.samples.iter().filter(is_read).map(|it| it.name.as_str()));
    let (mut outputs, keys) = (Vec::new(), Keys::new(study, options));
    for named in &options.reuse {
        let is_destination = is_destination(named, options);
        let is_own = |name: &str| is_destination && own.contains(name);
        match delivered_in(named, &samples, &|it| keys.may_fit(it), &is_own)? {
            folders if folders.is_empty() && !is_destination => outputs.push(named.clone()),
            folders => outputs.extend(folders),
        }
    }
    Ok(outputs)
}

/// Whether a `folder` is that of `--deliver`.
pub fn is_destination(folder: &Path, options: &Options) -> bool {
    let real = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
    options.deliver.as_deref().is_some_and(|it| real(it) == real(folder))
}
