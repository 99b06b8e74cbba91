//! Taking an old output out of the way of the one that `--overwrite` has made.
//!
//! Any number of processes may be publishing, and one may wake up long after the others have
//! finished. It must not then take the new output for the old. So all of them rename the old one to
//! the same name, the *trash*, and put a marker in that before they publish. The marker stays for
//! good, and no folder can be renamed onto one that is not empty.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Job, parallel};
use logstep_collective::view::Epoch;
use logstep_io::fs::{self, FileKind, Metadata, unreadable};
use logstep_protocol::message::record::{EpochRecord, Launch, OldOutput, Record, Sealed};
use logstep_state::{
    cleanup::epoch_of_seal, commit_log::CommitLog, errors::is_trouble, files,
    resume::changed_settings,
};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    log::{LogError, LogId},
    run::{Error, Folder},
    storage::{ensure_dir, is_listed, patiently, refresh, sync_dir},
    sum::Sum,
};

use super::{
    access::{Destination, Links},
    checksums::{LIST, List},
    inspection, named,
    replaced::{self, Tag},
    whereabouts::{is_empty, parent},
};

/// The empty folder that stays in a trash folder.
pub const MARKER: &str = ".replaced";

/// In a folder with this bit, an entry is replaced only by its owner, the folder's, or root.
const STICKY: u32 = 0o1000;

/// Snakemake leaves this empty file in a `directory` output, and makes it again.
pub(super) const TIMESTAMP: &str = ".snakemake_timestamp";

/// Whether `output` is a folder whose list of checksums has this sum.
pub fn is_output(output: &Path, list: Sum) -> Result<bool> {
    refresh(parent(output));
    let is_folder = || anyhow::Ok(describe(output)?.is_some_and(|it| it.is_dir()));
    if !is_folder()? {
        return Ok(false);
    }
    match List::read_sealed(&Folder::new(output, Arc::default()), list) {
        Ok(_) => Ok(true),
        Err(Error::Damaged { .. }) => Ok(false),
        // Another process may have renamed it just now.
        Err(_) if !is_folder()? => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Refuses an output that is there already, unless it is an empty folder that a rename can replace.
pub fn check_output_is_free(output: &Path) -> Result<()> {
    let Some(found) = describe(output)? else { return Ok(()) };
    let holds_nothing = || match patiently(|| is_empty(output)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
        listed => listed.with_context(|| unreadable(output)),
    };
    ensure!(
        found.is_dir() && holds_nothing()?,
        "{} exists and is not this job's output: choose another --output",
        output.display()
    );
    // These only spare the user the work. The rename would fail in any case.
    let may_replace = |above: &Metadata| {
        above.mode & STICKY == 0 || [0, found.owner.0, above.owner.0].contains(&fs::user())
    };
    ensure!(
        fs::metadata(parent(output)).ok().as_ref().is_none_or(may_replace),
        "{} belongs to another account, and cannot be replaced: choose another --output",
        output.display()
    );
    let volumes = fs::volume(output).ok().zip(fs::volume(parent(output)).ok());
    ensure!(
        volumes.is_none_or(|(own, parents)| own == parents),
        "{} is a mount point, which the output cannot replace: give --output a new folder in it",
        output.display()
    );
    Ok(())
}

/// Refuses to replace an output in which the user keeps other files, or links.
pub fn check_has_only_its_own(output: &Path) -> Result<()> {
    let (list, _) = List::read(&Folder::new(output, Arc::default()))?;
    let (_, mut extra) = inspection::compare_names(&list, output)?;
    extra.remove(&output.join(TIMESTAMP));
    let names = entries_of(&list);
    let kinds = parallel::map(&names, |(name, _)| describe(&output.join(name)));
    for ((name, kind), found) in names.iter().zip(kinds) {
        extra.extend(found?.is_some_and(|it| it.kind != *kind).then(|| output.join(name)));
    }
    match extra.first() {
        Some(extra) => bail!(
            "--overwrite would replace {}, but the job did not write {}: move that elsewhere",
            output.display(),
            extra.display()
        ),
        None => Ok(()),
    }
}

/// Gives a sealed folder the access that is due to the output.
pub(super) fn take_over_access(job: &dyn Job, state: &Path, sealed: &Sealed) -> Result<()> {
    let destination = Destination::open(&sealed.output)?;
    // Whoever has renamed the old output aside has done this first, and knew more. So this look comes second.
    match sealed.replaces.map(|old| describe(&trash(sealed, old))).transpose()?.flatten() {
        Some(_) if destination.is_vacant() => Ok(()),
        _ => destination.admit(
            &sealed.staging,
            Links::MayBePublished,
            Some((job, &state.join(logstep_state::files::SCRATCH))),
        ),
    }
}

/// Renames a folder to the output's name, or from it. The other name was chosen to lie on the same mount.
pub(super) fn rename(state: &Anchor, from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).map_err(|error| match error.kind() {
        ErrorKind::CrossesDevices => {
            let over_the_target = state.open(to.parent().unwrap_or(to)).err();
            let is_wrong = |it: &io::Error| WrongMount::of(it).is_some();
            over_the_target.filter(is_wrong).unwrap_or_else(|| state.refuse(from))
        }
        _ => error,
    })
}

/// Renames aside the output that a seal replaces, if there is one.
pub(super) fn make_room(state: &Anchor, sealed: &Sealed) -> Result<()> {
    let output = &sealed.output;
    let Some(old) = sealed.replaces else { return Ok(()) };
    let trash = trash(sealed, old);
    if is_output(output, old.list)? {
        // The job may have run for days since its launch checked this.
        let buried = check_has_only_its_own(output).and_then(|()| {
            rename(state, output, &trash).map_err(|error| {
                let output = output.display();
                let failure = match error.kind() {
                    ErrorKind::DirectoryNotEmpty => format!(
                        "{output} has been put back since it was replaced: move it elsewhere, and \
                         run the same command again. The new output is saved"
                    ),
                    _ => format!("cannot rename {output} to {}", trash.display()),
                };
                anyhow::Error::new(error).context(failure)
            })
        });
        // Another process may have been quicker.
        buried.or_else(|error| if is_output(output, old.list)? { Err(error) } else { Ok(()) })?;
    }
    put_back_if_another(&trash, old, output)?;
    check_output_is_free(output)?;
    // The folders are made one at a time, so that a process that wakes late makes no removed folder again.
    // The rename is made durable first, or a power cut could put the old output back with the marker in it.
    ensure_dir(&trash)
        .and_then(|()| [parent(&trash), parent(output)].into_iter().try_for_each(sync_dir))
        .and_then(|()| ensure_dir(trash.join(MARKER)))
        .and_then(|()| sync_dir(&trash))
        .with_context(|| format!("cannot write in {}", trash.display()))
}

/// Undoes `make_room`, for a seal that has been withdrawn.
pub fn put_back(sealed: &Sealed) -> Result<()> {
    let (Some(trash), output) = (unjudged_output(sealed)?, &sealed.output) else { return Ok(()) };
    fs::unless_absent(fs::remove_dir(trash.join(MARKER)))
        .and_then(|_| sync_dir(&trash))
        .and_then(|()| files::rename(&trash, output))
        .and_then(|()| super::sync_rename(output))
        .with_context(|| format!("cannot rename {} to {}", trash.display(), output.display()))
}

/// A process that was paused just before its rename buries whatever has the output's name by then. So
/// no trash folder gets its marker until it has been seen to hold the old output, or nothing.
fn put_back_if_another(trash: &Path, old: OldOutput, output: &Path) -> Result<()> {
    if describe(trash)?.is_none() || is_output(trash, old.list)? {
        return Ok(());
    }
    // It is emptied only once it has its marker, so this look must come second.
    let marker = trash.join(MARKER);
    let is_ours = || Ok(is_empty(trash)? || is_listed(&marker)?);
    match patiently(is_ours) {
        Ok(true) => Ok(()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) if error.kind() != ErrorKind::NotADirectory => {
            Err(error).with_context(|| unreadable(trash))
        }
        _ => check_output_is_free(output)
            .and_then(|()| Ok(fs::rename(trash, output)?))
            .with_context(|| {
                let (trash, output) = (trash.display(), output.display());
                format!("{trash} came from {output}, and is not this job's: move it elsewhere")
            }),
    }
}

/// Once the new output is in place, takes the older ones out of their trash folders. There may be several,
/// since a run can be killed before it gets here and then be replaced itself.
pub(super) fn empty_trash_folders(
    job: &dyn Job,
    commit_log: &CommitLog,
    sealed: &Sealed,
) -> Result<()> {
    let Some(old) = sealed.replaces else { return Ok(()) };
    let tag_of = |trash: &Path| {
        let name = trash.file_name()?.to_str()?.strip_suffix(".replaced")?;
        let (epoch, log) = name.split_once('-')?;
        let log = LogId(u64::from_str_radix(log, 16).ok()?);
        let epoch = Epoch(epoch.parse().ok()?);
        // An output whose log was deleted has the epoch 0, and an id of its own.
        (epoch == Epoch(0) || log == old.log && epoch <= old.epoch).then_some(Tag { log, epoch })
    };
    let out = parent(&sealed.staging);
    let all =
        files::list(out, |name| name.ends_with(".replaced")).with_context(|| unreadable(out))?;
    // They are listed first, so none is a later job's.
    if let Some(Err(error)) = (!all.is_empty()).then(|| commit_log.check_id(1)) {
        // A finished job does without its first records, unless an old output still waits for them.
        let holds_none = |trash: &PathBuf| matches!(describe(&trash.join(LIST)), Ok(None));
        let is_unread = matches!(error.downcast_ref(), Some(LogError::Io { .. }));
        return if is_unread && !all.iter().all(holds_none) { Err(error) } else { Ok(()) };
    }
    for trash in all {
        let Some(tag) = tag_of(&trash) else { continue };
        if describe(&trash.join(MARKER))?.is_some() {
            let is_newer = || has_gone_back(commit_log, epoch_of_seal(sealed), tag);
            replaced::empty_trash(job, (&trash, tag), &sealed.output, is_newer).with_context(|| {
                format!(
                    "{} is complete, but the output that it has replaced must be kept, and is still in {}. Run the \
                     same command again before you delete any folder",
                    sealed.output.display(),
                    trash.display()
                )
            })?;
        }
    }
    Ok(())
}

/// Whether the command that has made an output in the epoch `new` had run before that of the `old` output, which was
/// another. It may then be a copy that was queued before a mistake was corrected.
fn has_gone_back(commit_log: &CommitLog, new: Epoch, old: Tag) -> Result<bool> {
    let (mut own, mut has_passed_old) = (None, false);
    for (_, record) in commit_log.read_back(commit_log.count()?, 64) {
        let EpochRecord { view, launch, .. } = match record {
            Ok(Record::Epoch(opening)) => opening,
            Ok(_) => continue,
            Err(error) if is_trouble(&error) => return Err(error),
            // Nothing shows that it has not.
            Err(_) => return Ok(true),
        };
        if launch.log != old.log {
            break;
        } else if view.epoch > new {
            continue;
        }
        let own: &Launch = own.get_or_insert_with(|| launch.clone());
        let is_same_command = own.input_options == launch.input_options
            && changed_settings(&own.settings, &launch.settings, |it| !it.is_build).is_empty();
        if view.epoch <= old.epoch {
            if is_same_command {
                return Ok(has_passed_old);
            }
            has_passed_old = true;
        }
    }
    Ok(false)
}

/// The trash folder of a published output, for as long as the old output is still in it, and may be a last copy.
pub fn unjudged_output(sealed: &Sealed) -> Result<Option<PathBuf>> {
    let Some(trash) = sealed.replaces.map(|old| trash(sealed, old)) else { return Ok(None) };
    Ok(describe(&trash.join(LIST))?.map(|_| trash))
}

/// The files that a list names, and then their folders, the deepest first.
pub(super) fn entries_of(list: &List) -> Vec<(&Path, FileKind)> {
    let folders = named::subfolders(list.0.keys().map(String::as_str)).into_iter().rev();
    let files = list.0.keys().map(|name| (name.as_ref(), FileKind::File));
    files.chain(folders.map(|name| (name, FileKind::Folder))).collect()
}

fn describe(path: &Path) -> Result<Option<Metadata>> {
    files::describe(path).with_context(|| unreadable(path))
}

fn trash(sealed: &Sealed, old: OldOutput) -> PathBuf {
    sealed.staging.with_file_name(format!("{}{}", old.epoch, trash_suffix(old)))
}

/// A hidden folder beside the output outlives the log, and the next log's epochs start again.
fn trash_suffix(old: OldOutput) -> String {
    format!("-{:016x}.replaced", old.log.0)
}
