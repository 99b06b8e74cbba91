//! The folder in which the output is assembled.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_api::shell_word;
use logstep_io::fs;
use logstep_state::{
    files::{self, Folders, out_beside, probe_beside},
    ownership, plans, relocation, warn,
};
use logstep_store::{
    anchor::Anchor,
    retry::Outlast,
    storage::{self, create_dir_durably, is_trouble, patiently},
};

/// Refuses to make `out` afresh, for a `launch` that has saved files in another folder, or on another file system than
/// the state folder's. Nothing there tells a host whether they were deleted, or its own mount is missing.
pub(super) fn check_saved_files_are_in(out: &Path, state: &Path, launch: u64) -> Result<()> {
    let saved_in = plans::read_node_plan(state, launch)?.out;
    if out.starts_with(state) && saved_in.file_name() == out.file_name() {
        return Ok(());
    }
    // A finished job leaves its trash folders.
    let has = |is_trash| {
        files::list(out, |it| it.ends_with(".replaced") == is_trash).map(|it| !it.is_empty())
    };
    let is_left_over = || io::Result::Ok(saved_in != out && has(true)? && !has(false)?);
    if fs::try_exists(out)? && !is_left_over()? {
        return Ok(());
    }
    let (was, is) = (shell_word(&saved_in), shell_word(out));
    Err(io::Error::from(io::ErrorKind::NotFound)).context(match saved_in == out {
        true => format!(
            "this host cannot find the output's saved parts in {was}. Check its mounts, or, if they \
             were deleted, make the folder {is} to have them written again"
        ),
        false => format!(
            "this host cannot find the output's saved parts in {is}, since the job has had them in {was}. \
             Check its mounts, --state and --output, or move that folder's contents there (copy them, if the \
             state folder is a copy). To have them written again, make the folder {is} anew"
        ),
    })
}

/// Fails if an old output could not be renamed into `out`, which would show only after all the work.
pub(super) fn check_can_be_set_aside(output: &Path, out: &Path) -> Result<()> {
    let found = files::describe(output).with_context(|| fs::unreadable(output))?;
    ensure!(
        found.is_none_or(|it| it.mode & 0o222 != 0) || fs::user() == 0,
        "{0} is write-protected, and cannot be replaced: run `chmod -R u+w {0}`, or choose another --output",
        shell_word(output)
    );
    let is_shut_out = patiently(|| fs::is_shut_out_by_project(output, out));
    ensure!(
        fs::unless_absent(is_shut_out).with_context(|| fs::unreadable(output))? != Some(true),
        "{} cannot be replaced, since it has another project quota than the folder that holds it: give it \
         that one's project, or choose another --output",
        output.display()
    );
    Ok(())
}

/// Stripes the folders of large files. A rename keeps a file's layout too, so the output's is to come
/// from the folder that it will replace, or else lie in.
pub(super) fn stripe(output: &Path, Folders { runs, out, .. }: &Folders) {
    let striped = patiently(|| {
        let beside = output.parent().unwrap_or(output);
        let destination = if fs::try_is_dir(output)? { output } else { beside };
        fs::stripe(runs.path(), runs.path()).and(fs::stripe(out.path(), destination))
    });
    if let Err(error) = striped {
        warn(&[cannot_stripe(&error)]);
    }
}

pub fn cannot_stripe(error: &io::Error) -> String {
    format!(
        "cannot stripe on this Lustre ({error}): use `lfs setstripe` on the folder that holds the output"
    )
}

/// The folder in which the output is assembled. It is in the state folder if a folder can be renamed from
/// there to the output, and otherwise it is a hidden folder beside the output.
pub(super) fn out_folder(output: &Path, anchor: &Anchor) -> Result<PathBuf> {
    let (parent, state) = (output.parent().unwrap_or(output), anchor.home());
    let volume = |dir: &Path| {
        let volume = create_dir_durably(dir).and_then(|()| fs::volume(dir));
        volume.with_context(|| format!("cannot create {}", dir.display()))
    };
    let is_one_mount = volume(parent)? == volume(state)?;
    // A wrong mount over the state folder looks like another file system too.
    anchor.find(state)?;
    let (hidden, probe) = (out_beside(output, state), ownership::draft_in(state));
    patiently(|| fs::create_dir_all(&probe))
        .with_context(|| format!("cannot write in {}", state.display()))?;
    let is_within_reach = ownership::check_is_outside(output, &probe)
        .and_then(|()| Ok(is_one_mount && can_rename(&probe, &probe_beside(output, state))?));
    let _ = patiently(|| fs::remove_dir(&probe));
    if is_within_reach? {
        return Ok(state.join("out"));
    }
    // So does one that has come since.
    anchor.find(state)?;
    match fs::try_exists(&hidden).with_context(|| fs::unreadable(&hidden))? {
        true => Ok(hidden),
        false => Ok(out_beside(output, &relocation::first_spelling(state)?)),
    }
}

/// Tries it with an empty folder. One mount may refuse too, as between project quotas or filesets.
///
/// Every host uses the same name `to`, so that the next try removes whatever a killed one has left.
pub(super) fn can_rename(from: &Path, to: &Path) -> Result<bool> {
    // After an error it may have been renamed all the same, and a cache may still show it.
    let may_pass = |it: &io::Error| is_trouble(it) || it.kind() == io::ErrorKind::NotFound;
    let rename = || fs::create_dir_all(from).and_then(|()| storage::rename(from, to));
    let renamed = Outlast::Moment.errors(may_pass, rename);
    let _ = patiently(|| fs::remove_dir(to));
    match renamed {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => Ok(false),
        renamed => {
            renamed.map(|()| true).with_context(|| format!("cannot create {}", to.display()))
        }
    }
}
