//! Finding out what has become of a sealed folder.
//!
//! Whether work is deleted, discarded or done again rests on the answer. So a look that fails is an
//! error, and only a plain "not found" on the shared storage means that something is absent.
//!
//! A folder that is nowhere may have been deleted from staging, or published and then moved by the user.
//! Two empty files tell these apart. One is left beside the folder just before its rename. The other, the
//! *receipt*, takes over from that before the clean-up, and stays for good.

use std::{
    collections::HashSet,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, bail};
use logstep_io::fs::{self, File, unreadable};
use logstep_protocol::message::record::Sealed;
use logstep_state::files::{self, LEAVING, WITHDRAWN};
use logstep_store::{
    anchor::Anchor,
    run::{Error, Folder},
    storage::{is_listed, patiently, refresh, sync_dir},
    sum::Sum,
};

use super::{
    checksums::{LIST, List},
    inspection, named,
};

/// Where a sealed folder is, as far as this host can see. A cache may be behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// It waits for its rename.
    Staged,
    /// It was found damaged or is no longer wanted, and its seal is void.
    Withdrawn,
    /// It is the output, whose list of checksums is the sealed one.
    InPlace,
    /// It became the output, but what is there now lacks the sealed list.
    Altered,
    /// It became the output, and nothing is there now.
    Removed,
    /// It has left staging, and this host's caches disagree on whether there is an output.
    Unclear,
    /// It is nowhere, and there is no sign that it ever became the output.
    Lost,
}

/// What is at the output's path.
#[derive(PartialEq, Eq)]
enum Occupant {
    /// Nothing, or an empty folder.
    None,
    /// A folder with the sealed list.
    Listed,
    Other,
    Unclear,
}

/// Takes a fresh look.
pub fn locate(state: &Anchor, sealed: &Sealed) -> Result<Whereabouts> {
    // The looks follow the folder's own way, so that they cannot pass it by.
    let had_receipt = has_receipt(state, sealed)?;
    if !had_receipt && is_there(state, &sealed.staging)? {
        return Ok(Whereabouts::Staged);
    }
    if !had_receipt && is_there(state, &withdrawn(sealed))? {
        return Ok(Whereabouts::Withdrawn);
    }
    let was_renamed = || {
        let has_mark = had_receipt || is_there(state, &leaving(sealed))?;
        anyhow::Ok(has_mark || has_receipt(state, sealed)?)
    };
    let output = &sealed.output;
    let occupant =
        patiently(|| occupant(output, sealed.list)).with_context(|| unreadable(output))?;
    // The output that is to be replaced may have the same list, and have lost files.
    let may_be_the_old = sealed.replaces.is_some_and(|old| old.list == sealed.list);
    Ok(match occupant {
        Occupant::Unclear => Whereabouts::Unclear,
        Occupant::Listed if !may_be_the_old => Whereabouts::InPlace,
        _ if !was_renamed()? => Whereabouts::Lost,
        Occupant::Listed => Whereabouts::InPlace,
        Occupant::Other => Whereabouts::Altered,
        Occupant::None => Whereabouts::Removed,
    })
}

/// Whether a seal is void. The withdrawn folder is kept until the job is complete: it is the evidence.
/// Its sound files are used again, and it is emptied after the next seal.
pub fn is_withdrawn(state: &Anchor, sealed: &Sealed) -> Result<bool> {
    Ok(!has_receipt(state, sealed)? && is_there(state, &withdrawn(sealed))?)
}

/// Refuses an output that was put in place, and now has a file missing or of the wrong size.
pub fn check_is_whole(state: &Anchor, sealed: &Sealed) -> Result<()> {
    check_is_as_sealed(state, sealed, false)
}

/// The same, but it may also read the files that have been written to since, to find `edits`.
pub fn check_is_as_sealed(state: &Anchor, sealed: &Sealed, edits: bool) -> Result<()> {
    let Some(damage) = find_damage(state, sealed, edits)? else {
        return check_has_no_impostor(state, sealed);
    };
    // Without the sealed list, `--overwrite` cannot tell the folder from another job's.
    let first = match locate(state, sealed)? {
        Whereabouts::Altered => "move the folder away, and ",
        _ => "",
    };
    bail!(
        "{0} is not this job's output as it was committed: {damage}. `logstep verify {1}` names \
         every such file. Restore them, or {first}run the job again with --overwrite or another --output",
        sealed.output.display(),
        logstep_api::shell_word(&sealed.output)
    )
}

/// Refuses an output with an extra file that a pattern for its own would match, such as `part-*` or
/// `cohort/*.vcf.gz`. A restore may bring back those of an earlier output.
fn check_has_no_impostor(state: &Anchor, sealed: &Sealed) -> Result<()> {
    let output = &sealed.output;
    let pattern_of = |name: &str| match name.rsplit_once('/') {
        Some((folder, file)) => {
            format!("{folder}/*.{}", file.split_once('.').unwrap_or_default().1)
        }
        None => name.trim_end_matches(|it: char| it.is_ascii_digit()).to_owned(),
    };
    let find = || {
        let list = List::read_sealed(&Folder::new(output, Arc::default()), sealed.list)?;
        let patterns = HashSet::<_>::from_iter(list.0.keys().map(|it| pattern_of(it)));
        let subfolders = named::subfolders(list.0.keys().map(String::as_str));
        for folder in subfolders.iter().copied().chain([Path::new("")]) {
            let is_impostor = |name: &str| {
                let name = folder.join(name).display().to_string();
                let is_its_own =
                    list.0.contains_key(&name) || subfolders.contains(Path::new(&name));
                !is_its_own && patterns.contains(&pattern_of(&name))
            };
            let path = output.join(folder);
            if let Some(extra) =
                files::list(&path, is_impostor).with_context(|| unreadable(&path))?.pop()
            {
                return Ok(Some(extra));
            }
        }
        anyhow::Ok(None)
    };
    let is_in_place = || locate(state, sealed).map(|it| it == Whereabouts::InPlace);
    match is_in_place()?.then(find) {
        Some(Ok(Some(extra))) => bail!(
            "{} would pass for a file of the output, but this job did not write it: move it elsewhere. \
             `logstep verify {}` names every such file",
            extra.display(),
            output.display()
        ),
        // The user is free to move the output away meanwhile.
        Some(Err(error)) if is_in_place()? => Err(error),
        _ => Ok(()),
    }
}

/// What has happened to an output that was put in place, unless it [is as sealed](check_is_as_sealed).
pub fn what_is_lost(state: &Anchor, sealed: &Sealed, edits: bool) -> Result<Option<String>> {
    if locate(state, sealed)? == Whereabouts::Removed {
        return Ok(Some(format!("{} has been removed", sealed.output.display())));
    }
    Ok(find_damage(state, sealed, edits)?.map(|damage| damage.to_string()))
}

/// Says durably that the sealed folder is about to be renamed.
pub(super) fn announce_rename(sealed: &Sealed) -> Result<()> {
    let path = leaving(sealed);
    patiently(|| touch(&path).and_then(|()| sync_dir(parent(&path))))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Says durably that the sealed folder has become the output.
pub(super) fn leave_receipt(state: &Anchor, sealed: &Sealed) -> Result<()> {
    let path = receipt(state, sealed);
    if !is_there(state, &path)? {
        patiently(|| touch(&path))?;
    }
    Ok(patiently(|| state.sync_dir(parent(&path)))?)
}

/// Whether the state folder says that the sealed folder has become the output.
pub fn has_receipt(state: &Anchor, sealed: &Sealed) -> Result<bool> {
    is_there(state, &receipt(state, sealed))
}

pub(super) fn withdrawn(sealed: &Sealed) -> PathBuf {
    sealed.staging.with_extension(WITHDRAWN)
}

pub(super) fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

pub(super) fn is_empty(folder: &Path) -> io::Result<bool> {
    Ok(fs::read_dir(folder)?.next().transpose()?.is_none())
}

/// Whether the shared storage has a name in the state folder, or in the hidden folder beside the output.
fn is_there(state: &Anchor, path: &Path) -> Result<bool> {
    let anchor = match path.starts_with(state.home()) {
        true => state.clone(),
        false => state.elsewhere(parent(parent(path))),
    };
    refresh(parent(path));
    Ok(patiently(|| anchor.find(path)).with_context(|| unreadable(path))?.is_some())
}

/// A date before which no file of a sealed `folder` can have been edited. The list has one by the file server's clock,
/// unless it is a copy. The seal has one by that clock, if any, and one by its host's.
fn commit_date(folder: &Folder, sealed: &Sealed) -> Result<SystemTime, Error> {
    let by_host = UNIX_EPOCH + Duration::from_millis(sealed.unix_ms);
    let by_seal = sealed.checked.map_or(by_host, |it| by_host.max(inspection::Dates::after(it)));
    Ok(by_seal.min(folder.open(LIST)?.size_and_date()?.1))
}

fn find_damage(state: &Anchor, sealed: &Sealed, edits: bool) -> Result<Option<Error>> {
    let is_at_output = || {
        locate(state, sealed).map(|it| matches!(it, Whereabouts::InPlace | Whereabouts::Altered))
    };
    if !is_at_output()? {
        return Ok(None);
    }
    let folder = Folder::new(&sealed.output, Arc::default());
    let whole = List::read_sealed(&folder, sealed.list).and_then(|list| {
        let since = edits.then(|| commit_date(&folder, sealed)).transpose()?;
        inspection::check_written_since(&list, &folder, since)
    });
    match whole {
        // The user is free to move a finished output away, even while a late host is checking it.
        Err(_) if !is_at_output()? => Ok(None),
        Err(Error::Io { path, cause, .. } | Error::Outage { path, cause }) => {
            Err(cause).context(unreadable(&path))
        }
        whole => Ok(whole.err()),
    }
}

/// A client caches names and listings apart, so either may be the one that is behind.
fn occupant(output: &Path, list: Sum) -> io::Result<Occupant> {
    // Any folder on the way may have been moved.
    output.ancestors().for_each(fs::look_up_afresh);
    refresh(parent(output));
    let found = match has_list(output, list) {
        Ok(true) => Ok(Occupant::Listed),
        Ok(false) => is_empty(output).map(|it| if it { Occupant::None } else { Occupant::Other }),
        Err(error) => Err(error),
    };
    let found = match found {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Err(error) if error.kind() == ErrorKind::NotADirectory => Some(Occupant::Other),
        found => Some(found?),
    };
    let is_listed = match is_listed(output) {
        // A folder may let this user through, and not let them list it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => found.is_some(),
        is_listed => is_listed?,
    };
    Ok(match (found, is_listed) {
        (Some(found), true) => found,
        (None, false) => Occupant::None,
        _ => Occupant::Unclear,
    })
}

fn has_list(folder: &Path, sum: Sum) -> io::Result<bool> {
    let file = match File::open(folder.join(LIST)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        file => file?,
    };
    Ok(file.metadata()?.len() == sum.bytes && Sum::of(&file.read_all()?) == sum)
}

fn touch(path: &Path) -> io::Result<()> {
    match File::create_new(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        created => created.map(drop),
    }
}

fn leaving(sealed: &Sealed) -> PathBuf {
    sealed.staging.with_extension(LEAVING)
}

fn receipt(state: &Anchor, sealed: &Sealed) -> PathBuf {
    let name = sealed.staging.file_name().unwrap_or_default();
    state.home().join("plans").join(name).with_extension("published")
}
