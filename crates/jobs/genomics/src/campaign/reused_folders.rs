//! The folders that `--reuse` stands for.

use std::{
    collections::{BTreeSet, HashSet},
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{EVIDENCE_MANIFEST, checksums::LIST, parallel};
use logstep_io::fs::{if_present, unreadable};

use super::reuse::unless_trouble;
use crate::{
    Options,
    archive::{self, Catalogue, Manifest},
    sheet::is_absence,
    study::Study,
};

/// The outputs that `--reuse` names. A destination of `--deliver` stands for the folders in it, apart from
/// those that this job delivers for the samples in `own`.
pub fn outputs_to_reuse(
    study: &Study,
    options: &Options,
    own: &BTreeSet<String>,
) -> Result<Vec<PathBuf>> {
    let samples = HashSet::<_>::from_iter(study.samples.iter().map(|it| it.name.as_str()));
    let mut outputs = Vec::new();
    for named in &options.reuse {
        let is_destination = is_destination(named, options);
        let names = match Manifest::is_in(named)? {
            true => Vec::new(),
            false => names_in(named)
                .with_context(|| format!("--reuse cannot read {}", named.display()))?,
        };
        let is_wanted = |name: &String| {
            let folder = [named.join(name)];
            // One that the sheet does not name may be of a sample that has been renamed.
            let may_serve = || {
                let fits = || unless_trouble(Catalogue::open(&folder, Some(study)));
                anyhow::Ok(samples.contains(&**name) || fits()?.is_ok())
            };
            let is_own = is_destination && own.contains(name);
            // A job that is delivering here has a hidden folder, which nobody else may read.
            let is_no_sample = name.starts_with('.') || name == "lost+found";
            if is_own || is_no_sample && !samples.contains(&**name) {
                return Ok(None);
            }
            let is_delivered = Manifest::is_in(&folder[0]).with_context(|| {
                format!(
                    "--reuse cannot tell whose evidence {} has. If it is nobody's in the sheet, give \
                     --reuse the other folders instead",
                    folder[0].display()
                )
            })?;
            if !is_delivered && samples.contains(&**name) {
                check_is_no_remnant(&folder[0])?;
            }
            anyhow::Ok((is_delivered && may_serve()?).then(|| named.join(name)))
        };
        let folders = parallel::map(&names, is_wanted).into_iter().filter_map(Result::transpose);
        match folders.collect::<Result<Vec<_>>>()? {
            folders if folders.is_empty() && !is_destination => outputs.push(named.clone()),
            folders => outputs.extend(folders),
        }
    }
    Ok(outputs)
}

/// Refuses a `folder` without a manifest, if it once had one. Lesser evidence would win in its place.
fn check_is_no_remnant(folder: &Path) -> Result<()> {
    for sign in [LIST, archive::FOLDER].map(|name| folder.join(name)) {
        ensure!(
            if_present(fs::metadata(&sign)).with_context(|| unreadable(&sign))?.is_none(),
            "--reuse: {} has lost {EVIDENCE_MANIFEST}. Restore that, or move the folder elsewhere to do without it",
            folder.display()
        );
    }
    Ok(())
}

/// Whether a `folder` is that of `--deliver`.
pub fn is_destination(folder: &Path, options: &Options) -> bool {
    let real = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
    options.deliver.as_deref().is_some_and(|it| real(it) == real(folder))
}

/// Those of a folder's entries, ascending. It has none if it is not there.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries: Vec<_> = match fs::read_dir(folder) {
        Err(error) if is_absence(&error) => Vec::new(),
        entries => entries?.collect::<io::Result<_>>()?,
    };
    let names = entries.into_iter().filter_map(|it| it.file_name().into_string().ok());
    Ok(BTreeSet::from_iter(names).into_iter().collect())
}
