//! Making sure that a folder of the job's work is the user's own.
//!
//! Scratch folders are shared, and the names of ours follow from the command line. Whoever can write
//! in one can read the output, change it, or have the job run their code. So it is made private, and
//! nothing in it is read before it has passed this check.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_io::fs::{self, File, FileKind, Metadata, Place};
use logstep_store::{
    log::Log,
    storage::{create_dir_durably, patiently, refresh, until_seen},
};

use super::files::{self, list};

/// How the names start of the files that hosts make for a moment in a new state folder.
pub const DRAFT: &str = ".logstep-draft-";

const OTHERS: u32 = 0o077;
const OTHERS_READ: u32 = 0o044;
const OTHERS_WRITE: u32 = 0o022;
const OTHERS_ENTER: u32 = 0o011;

/// Makes a private folder, or takes over an empty one, or else [`check`]s the one that is there.
pub fn claim(path: &Path) -> Result<()> {
    let (folder, found) = open_or_create(path)?;
    close(path, &folder, &found)
}

/// [`claim`]s a state folder for a host, and keeps this process's writes in the very folder that has passed.
pub fn claim_state(path: &Path) -> Result<Place> {
    let (folder, found) = open_or_create(path)?;
    close(path, &folder, &found).and_then(|()| guard(path, &folder))
}

fn guard(path: &Path, folder: &File) -> Result<Place> {
    let guarded = folder.place().and_then(|place| fs::guard(path, place).map(|()| place));
    guarded.with_context(|| unusable(path))
}

fn open_or_create(path: &Path) -> Result<(File, Metadata)> {
    open_own(path)?.map_or_else(|| create(path), Ok)
}

fn close(path: &Path, folder: &File, found: &Metadata) -> Result<()> {
    if found.mode & OTHERS == 0 || !contents(path)?.is_empty() {
        return check_is_closed(path, folder);
    }
    shut_others_out(path, folder, found)?;
    // Other hosts may have begun to use it by now, but another account may have been quicker too.
    for entry in contents(path)? {
        let is_planted = |it: Metadata| it.kind == FileKind::Other || it.owner.0 != found.owner.0;
        if describe(&entry)?.is_some_and(is_planted) {
            set_mode(path, folder, found.mode)?;
        }
    }
    check_is_closed(path, folder)
}

/// Closes a job's state folder again, if the owner has let others in, and the umask or a default ACL would
/// let them write in new files.
pub fn keep_others_from_writing(state: &Path) -> Result<()> {
    let opened = open_own(state)?.filter(|(_, found)| writers_below(found) != 0);
    let Some((folder, found)) = opened else { return Ok(()) };
    match patiently(|| new_file_in(state)) {
        Ok(new) if new.mode & writers_below(&found) == 0 => Ok(()),
        _ => shut_others_out(state, &folder, &found),
    }
}

/// Opens a state folder that lies in another to those who may read new files, but not write them. The outer
/// folder alone then decides whether they can see the job's status.
pub fn leave_closing_to_outer(state: &Path) -> Result<()> {
    let Some((folder, found)) = open_own(state)? else { return Ok(()) };
    let new = patiently(|| new_file_in(state)).with_context(|| unusable(state))?;
    let readers = new.mode & OTHERS_READ & !((new.mode & OTHERS_WRITE) << 1);
    let mode = found.mode & !OTHERS | readers | readers >> 2;
    match (mode != found.mode).then(|| set_mode(state, &folder, mode)) {
        // Storage may refuse every `chmod`, and that only keeps others from the status.
        Some(Err(error)) if found.mode & !mode != 0 => Err(error),
        _ => Ok(()),
    }
}

/// Refuses a folder that is a link, or another account's.
pub fn check_is_own(path: &Path) -> Result<()> {
    open_own(path).map(drop)
}

/// Refuses a state folder that lies in another account's, and keeps this process's writes in the outer one.
pub fn guard_outer(state: &Path) -> Result<()> {
    let outer = state.parent().unwrap_or(state);
    guard(outer, &open_or_create(outer)?.0).map(drop)
}

/// Refuses a folder that is a link, or another account's, or that others may have put files in. It may
/// be absent. The owner is free to let others read it.
pub fn check(path: &Path) -> Result<()> {
    match open_own(path)? {
        Some((folder, _)) if !contents(path)?.is_empty() => check_is_closed(path, &folder),
        _ => Ok(()),
    }
}

/// Opens a folder if it is there, and refuses one that is not the user's alone to write in.
pub(super) fn open_closed(path: &Path) -> io::Result<Option<File>> {
    let open = || match open_own(path)? {
        Some((folder, _)) => check_is_closed(path, &folder).map(|()| Some(folder)),
        None => Ok(None),
    };
    // An error of storage stays one, so that it is retried or the host is left out.
    open().map_err(|error| match error.downcast::<io::Error>() {
        Ok(cause) => cause,
        Err(refusal) => io::Error::other(format!("{refusal:#}")),
    })
}

/// Refuses to make a state folder of one that holds anything but a job. The job deletes in it.
pub fn check_is_free(state: &Path) -> Result<()> {
    let Some(entry) = contents(state)?.into_iter().min() else { return Ok(()) };
    ensure!(
        describe(&Log::open(state, "").path(0))?.is_some(),
        "{} is not a job's state folder, and holds {}: choose a new folder for --state",
        state.display(),
        entry.display()
    );
    Ok(())
}

/// Refuses a state folder and an output that lie one inside the other, by whatever links. It only reads.
pub fn check_are_apart(state: &Path, output: &Path) -> Result<()> {
    let (real_state, real_output) = (resolve(state)?, resolve(output)?);
    ensure!(
        !real_state.starts_with(&real_output),
        "the state folder {} lies inside the output, which must be absent or empty until the job is done",
        state.display()
    );
    ensure!(!real_output.starts_with(&real_state), inside_state(state, output));
    Ok(())
}

/// Refuses an output that lies in another mount of the state folder. The `probe` is a name that has just
/// been made in that, and so is in no other folder.
pub fn check_is_outside(output: &Path, probe: &Path) -> Result<()> {
    let (state, name) = (probe.parent().unwrap_or(probe), probe.file_name().unwrap_or_default());
    for folder in resolve(output)?.ancestors() {
        ensure!(describe(&folder.join(name))?.is_none(), inside_state(state, output));
    }
    Ok(())
}

fn inside_state(state: &Path, output: &Path) -> String {
    format!(
        "the output {} lies inside the state folder {}, which the job clears up: put them side by side",
        output.display(),
        state.display()
    )
}

/// A new name in a `folder` of the job's, which the last clean-up removes.
pub fn draft_in(folder: &Path) -> PathBuf {
    folder.join(format!("{DRAFT}{:016x}", fastrand::u64(..)))
}

fn resolve(path: &Path) -> Result<PathBuf> {
    patiently(|| fs::resolve(path)).with_context(|| unusable(path))
}

fn create(path: &Path) -> Result<(File, Metadata)> {
    let parent = path.parent().unwrap_or(path);
    let create = || {
        create_dir_durably(parent).map_err(|error| match error.kind() {
            // So it says of a folder that is there, if its look at that has failed.
            ErrorKind::AlreadyExists => match fs::metadata(parent) {
                Ok(found) if found.is_dir() => ErrorKind::Interrupted.into(),
                found => found.err().unwrap_or(error),
            },
            _ => error,
        })?;
        match fs::create_private_dir(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            created => created,
        }
    };
    patiently(create).with_context(|| format!("cannot create {}", path.display()))?;
    let look = || {
        refresh(parent);
        open_own(path)
    };
    until_seen(look)?
        .with_context(|| format!("{} was created, but cannot be found", path.display()))
}

/// Opens a folder if it is there, and refuses a link or one of another account's.
pub(super) fn open_own(path: &Path) -> Result<Option<(File, Metadata)>> {
    let Some(named) = describe(path)? else { return Ok(None) };
    let name = path.display();
    ensure!(
        named.is_dir(),
        "{name} is a link or a file, where the job needs a folder of its own: remove it, or choose \
         another --state"
    );
    let foreign =
        || format!("{name} belongs to another account: have it removed, or choose another --state");
    let open = || {
        let folder = File::options().read(true).no_follow().open(path)?;
        folder.metadata().map(|found| (folder, found))
    };
    let (folder, found) = match patiently(open) {
        // A cache may still show a folder that has been removed.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(_) if named.owner.0 != fs::user() => bail!(foreign()),
        opened => opened.with_context(|| unusable(path))?,
    };
    // A mount may show this user's files under another account's name, as NFS can.
    let is_own = found.owner.0 == fs::user()
        || patiently(|| new_file_in(path)).with_context(foreign)?.owner.0 == found.owner.0;
    ensure!(is_own, foreign());
    Ok(Some((folder, found)))
}

/// What a file looks like that this process makes in `folder`.
fn new_file_in(folder: &Path) -> io::Result<Metadata> {
    let path = draft_in(folder);
    let found = File::create_new(&path)?.metadata();
    let _ = fs::remove_file(&path);
    found
}

/// The permissions by which those who may enter a folder could write in one of its entries.
fn writers_below(folder: &Metadata) -> u32 {
    (folder.mode & OTHERS_ENTER) << 1
}

fn check_is_closed(path: &Path, folder: &File) -> Result<()> {
    // Another host may have closed it just now.
    refresh(path);
    let found = patiently(|| folder.metadata()).with_context(|| unusable(path))?;
    let (mut is_open, writers) = (found.mode & OTHERS_WRITE != 0, writers_below(&found));
    for entry in if writers == 0 { Vec::new() } else { contents(path)? } {
        let is_writable = |it: Metadata| it.kind != FileKind::Other && it.mode & writers != 0;
        is_open |= describe(&entry)?.is_some_and(is_writable);
    }
    ensure!(
        !is_open,
        "other accounts can write in {}, and it is not empty: choose a new folder for --state, or, \
         if all in it is the job's, run `chmod -R go-w` on it",
        path.display()
    );
    Ok(())
}

/// A `chmod` is the last resort, since it may discard the NFS 4 entries that an output is to inherit.
fn shut_others_out(path: &Path, folder: &File, found: &Metadata) -> Result<()> {
    if let Ok(Some(access)) = fs::access(path)
        && access.has_nfs4_entries()
        && fs::set_access(path, &access.closed()).is_ok()
        && folder.metadata().is_ok_and(|it| it.mode & OTHERS == 0)
    {
        return Ok(());
    }
    set_mode(path, folder, found.mode & !OTHERS)
}

fn set_mode(path: &Path, folder: &File, mode: u32) -> Result<()> {
    patiently(|| folder.set_mode(mode))
        .with_context(|| format!("cannot make {} private", path.display()))
}

fn contents(folder: &Path) -> Result<Vec<PathBuf>> {
    list(folder, |name| !name.starts_with(DRAFT)).with_context(|| unusable(folder))
}

fn describe(path: &Path) -> Result<Option<Metadata>> {
    files::describe(path).with_context(|| unusable(path))
}

fn unusable(path: &Path) -> String {
    format!("cannot use {}", path.display())
}
