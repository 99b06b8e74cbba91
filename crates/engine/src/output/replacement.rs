//! Taking an old output out of the way of the one that `--overwrite` has made.
//!
//! Any number of processes may be publishing, and one may wake up long after the others have
//! finished. It must not then take the new output for the old. So all of them rename the old one to
//! the same name, the *grave*, and put a marker in that before they publish. The marker stays for
//! good, and no folder can be renamed onto one that is not empty.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_protocol::message::record::{OldOutput, Sealed};
use logstep_store::{
    run::Folder,
    storage::{refresh, sync_dir},
    sum::Sum,
};

use super::{
    check_output_is_free,
    checksums::{LIST, List},
    inspection, named,
    publish::parent,
};
use crate::state::{cleanup, files};

const GRAVE_SUFFIX: &str = ".replaced";
const MARKER: &str = ".replaced";

/// Whether `output` is a folder whose list of checksums has this sum.
pub fn is_output(output: &Path, list: Sum) -> bool {
    refresh(parent(output));
    fs::symlink_metadata(output).is_ok_and(|it| it.is_dir())
        && List::read_sealed(&Folder::new(output, Arc::default()), list).is_ok()
}

/// Refuses to replace an output in which the user keeps other files. Hidden ones, such as a workflow
/// manager's, do not count.
pub fn check_has_only_its_own(output: &Path) -> Result<()> {
    let (list, _) = List::read(&Folder::new(output, Arc::default()))?;
    let is_hidden = |path: &&PathBuf| {
        path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."))
    };
    match inspection::compare_names(&list, output)?.1.iter().find(|path| !is_hidden(path)) {
        Some(extra) => bail!(
            "--overwrite would replace {}, but the job did not write {}: move that elsewhere",
            output.display(),
            extra.display()
        ),
        None => Ok(()),
    }
}

/// Renames aside the output that a seal replaces, if there is one.
pub(super) fn make_room(sealed: &Sealed) -> Result<()> {
    let output = &sealed.output;
    let Some(old) = sealed.replaces else { return Ok(()) };
    let grave = grave(sealed, old);
    if is_output(output, old.list) {
        // Another process may have been quicker.
        fs::rename(output, &grave)
            .or_else(|error| if is_output(output, old.list) { Err(error) } else { Ok(()) })
            .with_context(|| {
                format!("cannot rename {} to {}", output.display(), grave.display())
            })?;
    }
    check_output_is_free(output)?;
    fs::create_dir_all(grave.join(MARKER))
        .and_then(|()| [&grave, parent(&grave)].into_iter().try_for_each(sync_dir))
        .with_context(|| format!("cannot write in {}", grave.display()))
}

/// Once the new output is in place, deletes the older ones. There may be several, since a run can
/// be killed before it gets here and then be replaced itself.
pub(super) fn remove_old(sealed: &Sealed) {
    let is_older = |name: &str| {
        let epoch = name.strip_suffix(GRAVE_SUFFIX).and_then(|it| it.parse().ok());
        epoch.is_some_and(|epoch| Epoch(epoch) < cleanup::epoch_of_seal(sealed))
    };
    files::list(parent(&sealed.staging), is_older).iter().for_each(|grave| empty(grave));
}

/// Deletes those files of an old output that its list names.
fn empty(grave: &Path) {
    let Ok((list, _)) = List::read(&Folder::new(grave, Arc::default())) else { return };
    files::delete_all(&list.0.keys().map(|name| grave.join(name)).collect::<Vec<_>>());
    for folder in named::subfolders(list.0.keys().map(String::as_str)).into_iter().rev() {
        let _ = fs::remove_dir(grave.join(folder));
    }
    let _ = fs::remove_file(grave.join(LIST));
}

fn grave(sealed: &Sealed, old: OldOutput) -> PathBuf {
    sealed.staging.with_file_name(format!("{}{GRAVE_SUFFIX}", old.epoch))
}
