//! Who can use the folders of a job's work. They are the owner's alone, and yet what is made in `out` gets the group
//! and the ACL that it would in the output.
//!
//! None of this needs a `chmod`, which storage with NFS 4 ACLs may refuse, or answer by discarding the ACL.

use std::{
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result};
use logstep_io::fs;
use logstep_output::{
    TRASH_MARKER,
    access::{check_can_be_kept, legacy_at},
};
use logstep_state::{
    files::{self, Folders, SCRATCH},
    ownership,
};
use logstep_store::{
    retry::Outlast,
    run::MARKER as LEASES,
    storage::{create_dir_durably, is_local, is_trouble, patiently},
};

/// Makes those of the folders that hold the job's data which are still missing in its state folder.
pub(super) fn make_private(output: &Path, state: &Path, folders: &Folders) -> Result<()> {
    let (out, beside) = (folders.out.path(), output.parent().unwrap_or(output));
    let make = || {
        // This machine may have no other account.
        let Some(model) = fs::access(beside.join("."))? else { return Ok(()) };
        // A file server may have an ACL that it does not show.
        let is_unique = model.has_legacy_that_cannot_be_copied() || !is_local(beside);
        if !folders.has_hidden_out() && is_unique && !fs::try_exists(out)? {
            make_by_way_of(beside, out)?;
        } else if model.has_legacy_that_cannot_be_copied() && !fs::try_exists(output)? {
            renew_if_left_over(beside, out)?;
        }
        let own = [out, folders.runs.path(), &state.join(SCRATCH)];
        let mut own = own.into_iter().filter(|it| it.starts_with(state));
        own.try_for_each(|it| unless_taken(fs::create_private_dir(it)))
    };
    patiently(make).with_context(|| format!("cannot write in {}", state.display()))
}

/// Makes a private `folder` in a `model`, so that it inherits all that this passes on, and then moves it.
fn make_by_way_of(model: &Path, folder: &Path) -> io::Result<()> {
    let draft = ownership::draft_in(model);
    let made = unless_taken(fs::create_private_dir(&draft))
        .and_then(|()| unless_taken(files::rename(&draft, folder)));
    let _ = fs::remove_dir(&draft);
    made
}

/// The same for an `out` that has only an earlier job's empty trash folders. The `model` may have had another group then, and
/// no call tells. With no output in place, nothing can be renamed to those folders while they are away.
fn renew_if_left_over(model: &Path, out: &Path) -> io::Result<()> {
    let trash = files::list(out, |name| name != LEASES)?;
    for folder in &trash {
        if folder.extension().is_none_or(|it| it != "replaced")
            || !files::list(folder, |name| name != TRASH_MARKER)?.is_empty()
        {
            return Ok(());
        }
    }
    if trash.is_empty() {
        return Ok(());
    }
    let markers = Vec::from_iter(trash.iter().map(|it| it.join(TRASH_MARKER)));
    let leases = out.join(LEASES);
    let renew = || {
        for folder in markers.iter().chain(&trash) {
            fs::unless_absent(fs::remove_dir(folder))?;
        }
        fs::unless_absent(fs::remove_dir_all(&leases))?;
        // The rename replaces only an empty folder, so it costs no other host its work.
        make_by_way_of(model, out)
    };
    let renewed = renew();
    markers.iter().try_for_each(|it| create_dir_durably(it)).and(renewed)
}

/// Another host may have been quicker, or NFS may have repeated the call.
fn unless_taken(made: io::Result<()>) -> io::Result<()> {
    made.or_else(|error| match error.kind() {
        ErrorKind::AlreadyExists | ErrorKind::DirectoryNotEmpty => Ok(()),
        _ => Err(error),
    })
}

/// Has what is made in `out` get the group and the ACL that it would in the output. A file can then be
/// linked with an earlier output's or a delivered one, and counts against the right group's quota.
///
/// It refuses an old output whose access a new one could not take over, which would show only after all the work.
pub fn inherit_from_output(output: &Path, out: &Path) -> Result<()> {
    let inherit = || {
        let Some(present) = fs::access(out)? else { return Ok(false) };
        let due = present.passing_on(&legacy_at(output)?);
        if due == present { Ok(true) } else { fs::set_access(out, &due).map(|()| true) }
    };
    let has_accounts = patiently(inherit).with_context(|| {
        format!("cannot give {} the group and ACL of {}", out.display(), output.display())
    })?;
    if has_accounts {
        // It may have come from a folder that others can write in.
        ownership::check_is_own(out)?;
        check_can_be_kept(output, Some(out))?;
    }
    Ok(())
}

/// Closes those folders, if something else has made them. The owner may open the state folder, to show its status.
pub(super) fn close(state: &Path, Folders { runs, out, .. }: &Folders) -> Result<()> {
    let close_all = || {
        let Some(is_private) = fs::access(state.join("."))?.map(|it| it.is_closed()) else {
            return Ok(());
        };
        for folder in [runs.path(), &state.join(SCRATCH), out.path()] {
            fs::create_dir_all(folder)?;
            let Some(present) = fs::access(folder)?.filter(|it| !it.is_closed()) else { continue };
            let may_lose_acl =
                folder == out.path() && !is_local(folder) && !present.has_nfs4_entries();
            if !(is_private && may_lose_acl) {
                match fs::set_access(folder, &present.closed()) {
                    Err(error) if is_private && is_refusal(&error) => {}
                    closed => closed?,
                }
            }
        }
        Ok(())
    };
    // An earlier job's clean-up may still be removing empty folders.
    Outlast::Moment
        .errors(|it| is_trouble(it) || it.kind() == ErrorKind::NotFound, close_all)
        .with_context(|| format!("cannot make the work in {} private", state.display()))
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied | ErrorKind::Unsupported | ErrorKind::InvalidInput
    )
}
