//! The versions that `--assume-unchanged` has accepted.
//!
//! A resume starts from the table of the launch that has last saved work. So a later launch leaves them beside that
//! table, and they stay accepted though it saves nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use logstep_api::{Trust, portable};
use logstep_io::fs;
use logstep_state::files;
use logstep_store::anchor::Anchor;

use super::{Entry, hash_of, journal};

const EXTENSION: &str = ".accepted";

/// Leaves some `entries` in a launch's `folder`.
pub fn keep(anchor: &Anchor, folder: &Path, entries: &[Entry]) -> Result<()> {
    let bytes = journal::frame(entries)?;
    journal::create(anchor, &folder.join(format!("{:016x}{EXTENSION}", hash_of(&bytes))), &bytes)
}

/// The paths that are still as some launch has accepted them.
pub fn standing(folder: &Path, trust: &Trust) -> Result<Vec<PathBuf>> {
    let files = files::list(folder, |it| it.ends_with(EXTENSION))
        .with_context(|| fs::unreadable(folder))?;
    let mut paths = Vec::new();
    let read = journal::read_all(&files, |entries: Vec<Entry>| {
        let mut edited = Vec::new();
        for Entry { used, .. } in &entries {
            edited.extend(
                used.difference(&used.now(trust)?, trust, &mut |_| true).map(|_| &used.path),
            );
        }
        paths.extend(
            entries
                .iter()
                .map(|it| &it.used.path)
                .filter(|it| !edited.contains(it))
                .map(|it| portable::path_of(it).into_owned()),
        );
        Ok(())
    });
    match read {
        // The user is then asked again.
        Err(error) if error.is::<journal::Damaged>() => Ok(paths),
        read => read.map(|()| paths),
    }
}
