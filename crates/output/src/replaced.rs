//! What becomes of an output that `--overwrite` has replaced, and of the saved work that it has discarded.
//!
//! Nothing else deletes such a folder. It is weighed once, when the job's new output is in place, and goes if the
//! job finds that this [lacks nothing](Job::losses) of it. Until then, or else until the user removes it, it lies
//! whole beside the output, as `OUTPUT.replaced-TAG.CHECKSUM`.
//!
//! See `journal/last-copy.md`.

use std::{
    fmt,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use logstep_api::{EVIDENCE_MANIFEST, Job, parallel};
use logstep_collective::view::Epoch;
use logstep_io::fs::{self, File, FileKind, unreadable};
use logstep_state::{files, panics, warn};
use logstep_store::{
    log::LogId,
    run::Folder,
    storage::{patiently, refresh, sync_dir},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    access,
    checksums::{LIST, List},
    discarded::unnamed,
    replacement::{MARKER, TIMESTAMP, entries_of},
    whereabouts::{is_empty, parent},
};

/// The folder of a destination in which earlier releases have kept the delivered folders that they replaced.
pub const SHELF: &str = "_replaced";

/// The extension of a tag for what an undone launch has made. No later `undo` needs that.
pub const UNDONE: &str = "undone";

/// The extension of a tag for what was saved by records that a restore or a purge of the state folder has lost.
pub const FORGOTTEN: &str = "forgotten";

/// The extension of a tag for an output that an earlier command has replaced. Only the user knows which is wanted.
const NEWER: &str = "newer";

/// The name that a folder's list gets before any of its files is deleted. What a kill leaves of it is
/// then not judged again.
const DOOMED_LIST: &str = ".doomed";

/// Names the epoch that a replaced folder is kept from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    pub log: LogId,
    pub epoch: Epoch,
}

impl Tag {
    /// One for a run that has no log.
    pub fn random() -> Self {
        Self { log: LogId(fastrand::u64(..)), epoch: Epoch::default() }
    }

    /// Where an old `output` is kept.
    pub fn beside(self, output: &Path) -> PathBuf {
        output.with_file_name(format!("{}{self}", prefix_of(output)))
    }

    /// If some `text` starts with a tag of this `log`, its epoch and the rest.
    pub(crate) fn parse(text: &str, log: LogId) -> Option<(Epoch, &str)> {
        let (epoch, rest) = text.split_once(&format!("-{:016x}", log.0))?;
        Some((Epoch(epoch.parse().ok()?), rest))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.epoch, self.log.0)
    }
}

/// The epochs whose kept folders one output weighs: those since the output before it was made.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// That of the output which it has replaced, if any.
    pub since: Option<Tag>,
    /// Its own.
    pub last: Tag,
}

impl Term {
    /// Whether some `text` starts with the tag of such an epoch. An undone one may be later than the output's.
    fn covers(self, text: &str) -> bool {
        let Self { since, last } = self;
        let first = since.filter(|it| it.log == last.log).map_or(Epoch(0), |it| it.epoch);
        since.is_some_and(|it| text.starts_with(&it.to_string()))
            || Tag::parse(text, last.log).is_some_and(|(epoch, rest)| {
                epoch >= first && (epoch <= last.epoch || rest.contains(UNDONE))
            })
    }
}

/// Refuses to replace an `output` that another kind of job has made.
pub fn check_is_its_kind(job: &dyn Job, output: &Path) -> Result<()> {
    ensure!(
        job.recognises(&list_of(output)?),
        "{} was made by another kind of job, so --overwrite leaves it alone: choose another \
         --output, or move it elsewhere",
        output.display()
    );
    Ok(())
}

/// Once the `output` is in place, deletes the folders of its `term` that it makes needless. It tells the user of
/// all that stay, and of hidden ones other than that with its `staging` folder.
pub fn review(job: &dyn Job, output: &Path, staging: &Path, term: Term) {
    if let Err(error) = review_folders(job, output, staging, term) {
        warn(&[format!("replaced folders may be left: {error:#}")]);
    }
}

/// The folders that are kept from earlier versions of an `output`.
pub fn kept_beside(output: &Path) -> Result<Vec<PathBuf>> {
    beside(output, &[&prefix_of(output)])
}

/// Refuses a launch while files that are [forgotten](FORGOTTEN) lie beside its `output` without their names. Some of
/// their inputs may have been archived, and nothing else would show that.
pub fn check_none_is_forgotten(output: &Path) -> Result<()> {
    let prefix = prefix_of(output);
    for folder in kept_beside(output)? {
        ensure!(
            !name_of(&folder).strip_prefix(&prefix).is_some_and(|tag| tag.contains(FORGOTTEN))
                || !is_there(&folder.join(unnamed::INDEX))?,
            "the state folder does not know of some finished samples, whose files are now in {}. They would be \
             made again from whatever reads are there. So restore any reads that you have archived, unless \
             `logstep status` shows their sample as done. Then move that folder elsewhere, or remove it",
            folder.display()
        );
    }
    Ok(())
}

/// How the names start of the folders in which reference runs make an `output`.
pub fn serial_prefix_of(output: &Path) -> String {
    format!(".{}.serial-", name_of(output))
}

/// What lies beside an `output` under a name with one of these `prefixes`.
fn beside(output: &Path, prefixes: &[&str]) -> Result<Vec<PathBuf>> {
    match files::list(parent(output), |name| prefixes.iter().any(|it| name.starts_with(it))) {
        // An output may lie in a folder that its user may only write in.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(Vec::new()),
        listed => listed.with_context(|| unreadable(parent(output))),
    }
}

fn review_folders(job: &dyn Job, output: &Path, staging: &Path, term: Term) -> Result<()> {
    const EARLIER: &str = "it may have the last copy of a sample, or one that has been withdrawn";
    let (prefix, serial) = (prefix_of(output), serial_prefix_of(output));
    let hidden = format!(".{}.logstep-", name_of(output));
    for folder in beside(output, &[&prefix, &serial, &hidden])? {
        if name_of(&folder).starts_with(&hidden) {
            let is_own = staging.iter().any(|it| Some(it) == folder.file_name());
            // The clean-up spares the epochs that this log has not had.
            let is_later = |it: &PathBuf| files::epoch_of(&name_of(it)) > Some(term.last.epoch);
            let job = match is_own {
                false => "with another --state",
                true if entries_in(&folder)?.iter().any(is_later) => {
                    "whose state folder was removed or replaced"
                }
                true => continue,
            };
            if is_there(&output.join(EVIDENCE_MANIFEST))? {
                warn(&[format!(
                    "{} is left of a job {job}, and may have samples' files. Unless you will \
                     resume that job, remove it: rm -r {}",
                    folder.display(),
                    logstep_api::shell_word(&folder)
                )]);
            }
            continue;
        }
        // Such a run has no log to show whether it has ended, and may have the only files of some inputs.
        if name_of(&folder).starts_with(&serial) {
            warn(&[format!(
                "{} is left of a --serial run, and has its results so far. Unless that is still running, remove it: rm -r {}",
                folder.display(),
                logstep_api::shell_word(&folder)
            )]);
            continue;
        }
        let name = name_of(&folder);
        let tag = name.strip_prefix(&prefix).unwrap_or_default();
        if tag.contains(NEWER) {
            tell(
                &folder,
                "the command that has replaced it had run before, so this may be the later one's output",
            );
        } else if term.covers(tag) {
            reason_to_keep(job, &folder, output)
                .map_or_else(|| delete(&folder), |it| tell(&folder, &it));
        } else {
            tell(&folder, EARLIER);
        }
    }
    if let Some(shelf) = job.delivery().map(|it| it.destination().join(SHELF))
        && is_there(&shelf)?
    {
        tell(&shelf, EARLIER);
    }
    Ok(())
}

fn remove_if_empty(folder: &Path) -> Result<()> {
    let remove =
        || match is_empty(folder).and_then(|it| it.then(|| fs::remove_dir(folder)).transpose()) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) =>
            {
                Ok(())
            }
            removed => removed.map(drop),
        };
    patiently(remove).with_context(|| format!("cannot remove {}", folder.display()))
}

/// Empties the `trash` in which the old output of some `tag` lies, and which must itself stay where it is. Its files move
/// to a folder beside the new `output`, unless that makes them needless. It never does if the old one `is_newer`.
pub(super) fn empty_trash(
    job: &dyn Job,
    (trash, tag): (&Path, Tag),
    output: &Path,
    is_newer: impl FnOnce() -> Result<bool>,
) -> Result<()> {
    let list = trash.join(LIST);
    let Some(list) =
        fs::if_present(patiently(|| fs::read(&list))).with_context(|| unreadable(&list))?
    else {
        delete(trash);
        return Ok(());
    };
    // Tags come again once a state folder has been restored, so the name has the list's checksum too.
    let mut kept =
        tag.beside(output).with_added_extension(format!("{:08x}", xxh3_64(&list) as u32));
    let is_newer = is_newer()?;
    if is_newer {
        kept.add_extension(NEWER);
    }
    while is_there(&kept.join(LIST))? {
        kept.add_extension("again");
    }
    // A move that was cut short has left too little to judge by.
    if is_newer || is_there(&kept)? || reason_to_keep(job, trash, output).is_some() {
        return move_contents(trash, &kept)
            .with_context(|| format!("cannot move it to {}", kept.display()));
    }
    delete(trash);
    Ok(())
}

/// Why an `old` folder may not be deleted, if it may not. A failure to find out is such a reason.
fn reason_to_keep(job: &dyn Job, old: &Path, new: &Path) -> Option<String> {
    let reason = || {
        if is_there(&old.join(DOOMED_LIST))? || entries_in(old)?.is_empty() {
            return Ok(None);
        }
        let list = list_of(old)?;
        if list.0.contains_key(unnamed::INDEX) {
            return Ok(Some(format!(
                "it has saved files whose names are lost: see its {}",
                unnamed::INDEX
            )));
        }
        ensure!(job.recognises(&list), "another kind of job has made it");
        Ok(panics::catch("losses", || job.losses(old, new))?.map(|loss| {
            format!("it has {loss}, which nothing in {} is known to replace", new.display())
        }))
    };
    reason().unwrap_or_else(|error| {
        Some(format!("it cannot be compared with {}: {error:#}", new.display()))
    })
}

fn tell(kept: &Path, reason: &str) {
    let path = kept.display();
    warn(&[format!(
        "{path} is kept from an --overwrite: {reason}. Once you need none of it, or if it may not \
         be kept, remove it: rm -r {}",
        logstep_api::shell_word(kept)
    )]);
}

/// Several processes may do this at once. The list goes last, so a rerun goes on after a kill.
fn move_contents(from: &Path, to: &Path) -> Result<()> {
    let mut entries = entries_in(from)?;
    entries.retain(|it| !it.ends_with(MARKER));
    entries.sort_by_key(|it| it.ends_with(LIST));
    // Another process has judged it meanwhile.
    if !entries.last().is_some_and(|it| it.ends_with(LIST)) {
        return Ok(());
    }
    match fs::create_private_dir(to) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made?,
    }
    access::copy(from, to)?;
    sync_dir(parent(to))?;
    for entry in entries {
        // Its owner needs to write in a folder in order to move it.
        if let Some(found) =
            files::describe(&entry)?.filter(|it| it.is_dir() && it.mode & 0o200 == 0)
        {
            let _ = File::open(&entry).and_then(|it| it.set_mode(found.mode | 0o200));
        }
        patiently(|| files::rename(&entry, &to.join(entry.file_name().unwrap_or_default())))?;
    }
    Ok([to, from]
        .into_iter()
        .try_for_each(|it| patiently(|| fs::if_present(sync_dir(it))).map(drop))?)
}

/// Deletes those files of a folder that its list names, and then the folder. It leaves anything else, and says so.
fn delete(folder: &Path) {
    let doomed = folder.join(DOOMED_LIST);
    let _ = patiently(|| fs::unless_absent(fs::rename(folder.join(LIST), &doomed)));
    let remove = |&(name, kind): &(&Path, FileKind)| {
        patiently(|| fs::unless_absent(fs::remove_below(folder, name, kind))).is_ok()
    };
    if let Some(list) = patiently(|| fs::read(&doomed)).ok().and_then(|it| List::decode(&it)) {
        let entries = entries_of(&list);
        let (files, folders) = entries.split_at(list.0.len());
        let are_gone = parallel::map(files, remove).into_iter().all(|is_gone| is_gone);
        folders.iter().for_each(|folder| _ = remove(folder));
        remove(&(TIMESTAMP.as_ref(), FileKind::File));
        // The list stays while any of its files does, so that a rerun tries again.
        if are_gone {
            remove(&(DOOMED_LIST.as_ref(), FileKind::File));
        }
    }
    match files::leftovers(folder, |name| name != MARKER && name != DOOMED_LIST).iter().min() {
        Some(left) => {
            warn(&[format!("{} is left of the old output, and is yours to remove", left.display())])
        }
        None => _ = remove_if_empty(folder),
    }
}

/// All that a folder holds, in order. It is nothing if there is no such folder.
pub fn entries_in(folder: &Path) -> Result<Vec<PathBuf>> {
    refresh(folder);
    let mut entries = files::list(folder, |_| true).with_context(|| unreadable(folder))?;
    entries.sort();
    Ok(entries)
}

fn list_of(folder: &Path) -> Result<List> {
    Ok(List::read(&Folder::new(folder, Arc::default()))?.0)
}

fn is_there(path: &Path) -> Result<bool> {
    Ok(files::describe(path).with_context(|| unreadable(path))?.is_some())
}

fn prefix_of(output: &Path) -> String {
    format!("{}.replaced-", name_of(output))
}

pub(super) fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
