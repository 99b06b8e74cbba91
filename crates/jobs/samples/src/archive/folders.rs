//! The folders that `--reuse` stands for.

use std::{
    collections::{BTreeSet, HashSet},
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{EVIDENCE_MANIFEST, checksums::LIST, parallel};
use logstep_io::fs::{if_present, unreadable};

use super::{Catalogue, FOLDER, Manifest, unless_trouble};
use crate::sheet::is_absence;

/// Those for `logstep pin`, which looks for the `samples` of these names.
pub fn all_in(reuse: &[PathBuf], samples: &HashSet<&str>) -> Result<Vec<PathBuf>> {
    let mut outputs = Vec::new();
    for named in reuse {
        let folders = delivered_in(named, samples, &|_| true, &|_| false)?;
        // A job may have made its destination, and delivered nothing yet.
        let is_empty = matches!(named.try_exists(), Ok(true))
            && names_in(named).is_ok_and(|all| all.iter().all(|it| it.starts_with('.')));
        outputs.extend(
            (folders.is_empty() && !is_empty).then(|| named.clone()).into_iter().chain(folders),
        );
    }
    Ok(outputs)
}

/// The delivered folders in one that is `named`, unless that is an output. One that has the name of none of the `samples`
/// may be of one that has been renamed, and counts if it `fits`.
pub fn delivered_in(
    named: &Path,
    samples: &HashSet<&str>,
    fits: &(dyn Fn(&Catalogue) -> bool + Sync),
    is_own: &(dyn Fn(&str) -> bool + Sync),
) -> Result<Vec<PathBuf>> {
    if Manifest::is_in(named)? {
        return Ok(Vec::new());
    }
    let names =
        names_in(named).with_context(|| format!("--reuse cannot read {}", named.display()))?;
    let if_wanted = |name: &String| {
        let (folder, is_in_sheet) = (named.join(name), samples.contains(&**name));
        // A job that is delivering here has a hidden folder, which nobody else may read.
        let is_no_sample = name.starts_with('.') || name == "lost+found";
        if is_own(name) || is_no_sample && !is_in_sheet {
            return Ok(None);
        }
        let is_delivered = Manifest::is_in(&folder).with_context(|| {
            format!(
                "--reuse cannot tell whose evidence {} has. If it is nobody's in the sheet, give \
                 --reuse the other folders instead",
                folder.display()
            )
        })?;
        if !is_delivered && is_in_sheet {
            check_is_no_remnant(&folder)?;
        }
        let open = || unless_trouble(Catalogue::open(std::slice::from_ref(&folder)));
        let counts = is_delivered && (is_in_sheet || open()?.is_ok_and(|it| fits(&it)));
        anyhow::Ok(counts.then_some(folder))
    };
    parallel::map(&names, if_wanted).into_iter().filter_map(Result::transpose).collect()
}

/// Refuses a `folder` without a manifest, if it once had one. It may be all that shows a sample to have lost files.
fn check_is_no_remnant(folder: &Path) -> Result<()> {
    for sign in [LIST, FOLDER].map(|name| folder.join(name)) {
        ensure!(
            if_present(fs::metadata(&sign)).with_context(|| unreadable(&sign))?.is_none(),
            "--reuse: {} has lost {EVIDENCE_MANIFEST}. Restore that, or move the folder elsewhere to do without it",
            folder.display()
        );
    }
    Ok(())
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
