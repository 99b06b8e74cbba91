//! From a sealed folder to the output, or back to work if it has been damaged.
//!
//! A sealed folder is renamed exactly once: to the output or, if it is damaged or no longer wanted, to a
//! name that marks it as *withdrawn*. The file system lets only one rename succeed, so any number of
//! processes may try at once.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_api::Job;
use logstep_io::{
    fs::{self, File, unreadable},
    process, thread,
    time::{self, Instant},
};
use logstep_protocol::message::record::{Record, Sealed};
use logstep_report as report;
use logstep_state::{
    cleanup,
    commit_log::CommitLog,
    errors::is_trouble,
    files::{self, Folders},
    pinned::Pinned,
    relocation::first_spelling,
    warn,
};
use logstep_store::{
    anchor::Anchor,
    log::LogId,
    run::{Error, Folder, Traffic},
    storage::{
        ensure_dir, is_listed, is_local, patiently, replace_within, sync_dir, sync_metadata,
    },
    sum::Sum,
};
use logstep_timing::{CACHE_LIFE, DATE_LAG, FALTERING, OVERDUE, POLL};

use super::{
    checksums::{LIST, List},
    inspection::{self, FirstPass},
    read_back::Bookmarks,
    replaced::{self, Tag, Term},
    replacement::{self, check_output_is_free},
    whereabouts::{self, Whereabouts, locate, parent, withdrawn},
};

/// What has become of a sealed folder.
#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is the output.
    Published,
    /// It was found damaged, and will never be the output. Its seal is void, and the job goes on.
    Withdrawn {
        /// What was found.
        problem: String,
        /// This host could not read a file, which another might.
        was_unreadable: bool,
    },
}

/// What a publisher finds, once caches have had their time.
enum Finding {
    InPlace,
    Staged,
    /// The folder has been withdrawn, or the log has gone on without it.
    Void,
    /// It has been deleted from staging.
    Deleted,
}

/// Does whatever is left to do after a seal: for the leader that has just made it, for a host that
/// outlives that leader, and for a rerun. If it gives [`Fate::Published`], go on with [`remove_work`].
pub fn publish(
    job: &dyn Job,
    commit_log: &CommitLog,
    sealed: &Sealed,
    traffic: Arc<Traffic>,
) -> Result<Fate> {
    publish_after(None, job, commit_log, sealed, traffic)
}

/// The same for a leader whose nodes may have deleted the [`first_names`], and made a `first_pass` over the
/// [`files_to_check`].
pub fn publish_after(
    first_pass: Option<&FirstPass>,
    job: &dyn Job,
    commit_log: &CommitLog,
    sealed: &Sealed,
    traffic: Arc<Traffic>,
) -> Result<Fate> {
    let state = commit_log.anchor();
    if locate(state, sealed)? == Whereabouts::InPlace {
        report::write_if_missing(commit_log, sealed);
    } else if let withdrawn @ Fate::Withdrawn { .. } =
        settle(job, commit_log, (sealed, first_pass), traffic)?
    {
        return Ok(withdrawn);
    }
    sync_name(state, sealed).map(|()| Fate::Published)
}

/// Writes the report, checks a sealed folder, and puts it in place, or withdraws it if the check
/// finds damage.
fn settle(
    job: &dyn Job,
    commit_log: &CommitLog,
    (sealed, mut first_pass): (&Sealed, Option<&FirstPass>),
    traffic: Arc<Traffic>,
) -> Result<Fate> {
    let folders = Folders::new(commit_log.anchor(), parent(&sealed.staging), traffic);
    let mut has_restaged = false;
    loop {
        let error = put_in_place(job, commit_log, (sealed, first_pass.take()), &folders).err();
        let error = error.map(|error| withdraw_if_damaged(commit_log.anchor(), sealed, error));
        // Another process may have been quicker, and NFS may fail a rename that it has carried out.
        match (find(commit_log, sealed)?, error) {
            (Finding::InPlace, _) => return Ok(Fate::Published),
            (Finding::Void, error) => {
                // While this process was paused, a later epoch may have finished and cleared up.
                folders.sync_staging().or_else(|error| match has_gone_on(commit_log, sealed)? {
                    true => Ok(()),
                    false => Err(error),
                })?;
                let was_unreadable = matches!(
                    error.as_ref().and_then(anyhow::Error::downcast_ref),
                    Some(Error::Damaged { flaw, .. }) if flaw.may_pass()
                );
                let problem = error.map(|it| it.to_string()).unwrap_or_default();
                return Ok(Fate::Withdrawn { problem, was_unreadable });
            }
            (Finding::Deleted, _) if !has_restaged => restage(commit_log, sealed, &folders)?,
            (_, Some(error)) => return Err(error),
            (_, None) => bail!("{} has not become the output", sealed.staging.display()),
        }
        has_restaged = true;
    }
}

/// Deletes the work behind an output that is in place, and deletes or keeps any output that this has replaced.
/// Even if that has been done before, a node that woke later may have written there since.
///
/// It fails only if an old output that must be kept is still among the work, which users may delete after status 0.
pub fn remove_work(job: &dyn Job, commit_log: &CommitLog, sealed: &Sealed) -> Result<()> {
    let receipt = whereabouts::leave_receipt(commit_log.anchor(), sealed);
    replacement::empty_trash_folders(job, commit_log, sealed)?;
    if let Err(error) = receipt {
        tracing::info!(%error, "the work is left for a rerun to delete");
    } else if let Some(pinned) = pin(commit_log, sealed) {
        let _ = fs::remove_dir(files::probe_beside(&sealed.output, commit_log.anchor().home()));
        cleanup::remove_scratch(&pinned);
        cleanup::remove_all(&pinned, cleanup::epoch_of_seal(sealed));
    }
    Ok(())
}

/// Deletes the work in a `state` folder, if its log ends with a seal whose output lies whole beside it.
pub fn remove_work_if_published(job: &dyn Job, state: &Path) -> Result<()> {
    let commit_log = CommitLog::anchored(&Anchor::new(state), "clear-up");
    if let Some(sealed) = commit_log.last_seal()?
        && fs::resolve(parent(&sealed.output))? == fs::resolve(parent(state))?
        && whereabouts::locate(commit_log.anchor(), &sealed)? == Whereabouts::InPlace
    {
        whereabouts::check_is_whole(commit_log.anchor(), &sealed)?;
        remove_work(job, &commit_log, &sealed)?;
    }
    Ok(())
}

/// Publishes and removes the work, for a process that has no nodes to help it.
pub fn publish_and_clear_up(
    job: &dyn Job,
    commit_log: &CommitLog,
    sealed: &Sealed,
    traffic: Arc<Traffic>,
) -> Result<Fate> {
    let fate = publish(job, commit_log, sealed, traffic)?;
    if fate == Fate::Published {
        remove_work(job, commit_log, sealed)?;
    }
    Ok(fate)
}

/// [Reviews](replaced::review) what the job of this `log` has replaced. One process does that for all.
pub fn review_replaced(job: &dyn Job, log: LogId, sealed: &Sealed) {
    let since = sealed.replaces.map(|old| Tag { log: old.log, epoch: old.epoch });
    let last = Tag { log, epoch: cleanup::epoch_of_seal(sealed) };
    replaced::review(job, &sealed.output, &sealed.staging, Term { since, last });
}

/// The names under which a sealed folder's files were saved. They are deleted before the last check, so that nothing
/// can write to the output through them after it.
pub fn first_names(
    commit_log: &CommitLog,
    sealed: &Sealed,
    folders: &Folders,
) -> Result<Vec<PathBuf>> {
    let staging = &sealed.staging;
    // List the parts first, and then make sure that the folder is still there. Once it is withdrawn
    // new parts are written, and those must not be deleted. Nor must those of a later job.
    let mut parts = cleanup::parts_in(parent(staging), cleanup::epoch_of_seal(sealed));
    let for_undo = cleanup::files_for_undo(sealed, folders, commit_log)?;
    parts.retain(|it| !for_undo.contains(it));
    patiently(|| fs::read_dir(staging)).with_context(|| unreadable(staging))?;
    commit_log.check_id(1).map(|()| parts)
}

/// Writes the report, once the [`first_names`] are gone. Gives the folder's files when their dates can be trusted.
pub fn files_to_check(
    commit_log: &CommitLog,
    sealed: &Sealed,
    folders: &Folders,
) -> Result<Vec<(String, Sum)>> {
    let began = Instant::now();
    write_report(commit_log, sealed);
    let list = List::read_sealed(&folder_of(sealed, folders), sealed.list)?;
    inspection::await_dates(&sealed.staging, began);
    Ok(list.0.into_iter().collect())
}

fn write_report(commit_log: &CommitLog, sealed: &Sealed) {
    tracing::info!("the parts have lost their first names");
    report::write(commit_log, sealed);
    tracing::info!("the report is written");
}

fn folder_of(sealed: &Sealed, folders: &Folders) -> Folder {
    folders.out.child(&sealed.staging.file_name().unwrap_or_default().to_string_lossy())
}

/// Makes the last check of a sealed folder, or what a `first_pass` has left of it, and renames the folder.
fn put_in_place(
    job: &dyn Job,
    commit_log: &CommitLog,
    (sealed, first_pass): (&Sealed, Option<&FirstPass>),
    folders: &Folders,
) -> Result<()> {
    let Sealed { staging, output, list, .. } = sealed;
    let (state, folder) = (commit_log.anchor().home(), folder_of(sealed, folders));
    if first_pass.is_some() {
        commit_log.check_id(1)?;
    } else {
        files::delete_output_files(&first_names(commit_log, sealed, folders)?);
        write_report(commit_log, sealed);
    }
    if sealed.replaces.is_none() {
        check_output_is_free(output).map_err(|error| match is_trouble(&error) {
            true => error,
            false => error.context(format!("the output is finished, in {}", staging.display())),
        })?;
    }
    // As for any other file, an outage may end before a second reading.
    let list = List::read_sealed(&folder, *list).or_else(|error| match error {
        Error::Damaged { flaw, .. } if flaw.may_pass() => List::read_sealed(&folder, *list),
        error => Err(error),
    })?;
    let age = time::age(UNIX_EPOCH + Duration::from_millis(sealed.unix_ms));
    let bookmarks = Bookmarks::new(state);
    inspection::inspect_sealed((&list, &folder), (sealed.checked, age), bookmarks, first_pass)?;
    tracing::info!("the last check is passed");
    replacement::take_over_access(job, state, sealed)?;
    replacement::make_room(folder.anchor(), sealed)?;
    whereabouts::announce_rename(sealed)?;
    // This replaces an empty folder, and fails on anything else.
    let renamed = replacement::rename(folder.anchor(), staging, output);
    renamed.with_context(|| format!("cannot create {}", output.display()))?;
    // Only one process's rename succeeds, so the user is told once.
    warn(&sealed.warnings);
    sealed.summary.iter().for_each(|it| logstep_api::print_line(&format!("logstep: {it}")));
    Ok(())
}

/// Gives the error back, with any failure to withdraw the folder.
fn withdraw_if_damaged(state: &Anchor, sealed: &Sealed, error: anyhow::Error) -> anyhow::Error {
    if !matches!(error.downcast_ref(), Some(Error::Damaged { .. })) {
        return error;
    }
    match set_aside(state, sealed) {
        Ok(()) => error,
        Err(cause) => anyhow::Error::new(cause)
            .context(format!("{error}, and cannot rename {}", sealed.staging.display())),
    }
}

/// Voids a seal durably, for a user who no longer wants its output. Fails if that has been published first.
pub fn withdraw(state: &Anchor, sealed: &Sealed) -> Result<()> {
    let renamed = patiently(|| set_aside(state, sealed));
    match locate(state, sealed)? {
        Whereabouts::Withdrawn => patiently(|| sync_dir(parent(&sealed.staging))),
        Whereabouts::Staged if renamed.is_err() => renamed,
        _ => {
            bail!("another command has just changed {}: run this one again", state.home().display())
        }
    }
    .with_context(|| format!("cannot rename {}", sealed.staging.display()))
}

fn set_aside(state: &Anchor, sealed: &Sealed) -> io::Result<()> {
    // Without this note, the folder is found by a listing.
    let name = withdrawn(sealed).into_os_string().into_encoded_bytes();
    let _ = replace_within(state, &files::last_withdrawn(state.home()), name, |_| Ok(()));
    fs::rename(&sealed.staging, withdrawn(sealed))
}

/// Puts an empty folder in the place of a sealed one that has been deleted. The last check then finds
/// it damaged, and withdraws it. If the folder was only hidden from this host, it keeps its place.
fn restage(commit_log: &CommitLog, sealed: &Sealed, folders: &Folders) -> Result<()> {
    let Sealed { staging, output, replaces, .. } = sealed;
    commit_log.check_id(1)?;
    if !replaces.map_or(Ok(false), |old| replacement::is_output(output, old.list))? {
        check_output_is_free(output)?;
    }
    // On another file system than the state's, a missing folder may be this host's missing mount.
    let out = parent(staging);
    ensure!(
        out == own_out_folder(commit_log, sealed),
        "the finished output is not in {}. If the state folder has been moved, move it back",
        out.display()
    );
    ensure!(
        out.starts_with(commit_log.anchor().home()) || files::describe(out)?.is_some(),
        "this host cannot find the finished output in {}. Check its mounts, or, if that was deleted, \
         make the folder again to have the work done again",
        out.display()
    );
    folders.create()?;
    ensure_dir(staging).with_context(|| format!("cannot create {}", staging.display()))
}

/// Locates a sealed folder, and waits for one that has left staging but that this host's cache may be
/// hiding. An output that has been moved away is an error: the job must never make a second one.
fn find(commit_log: &CommitLog, sealed: &Sealed) -> Result<Finding> {
    let (state, Sealed { staging, output, .. }) = (commit_log.anchor(), sealed);
    let patience = if is_local(parent(output)) { DATE_LAG } else { CACHE_LIFE + OVERDUE };
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        let is_late = began.elapsed() > patience;
        match locate(state, sealed)? {
            Whereabouts::InPlace => return Ok(Finding::InPlace),
            Whereabouts::Withdrawn => return Ok(Finding::Void),
            // A cache may still open a folder that has been renamed, but does not list it.
            Whereabouts::Staged if is_late || patiently(|| is_listed(staging))? => {
                return Ok(Finding::Staged);
            }
            // A withdrawn folder is deleted once a later one is the output.
            Whereabouts::Lost if has_gone_on(commit_log, sealed)? => return Ok(Finding::Void),
            Whereabouts::Lost if is_late => return Ok(Finding::Deleted),
            // If only the listing shows the output, it is sure to appear.
            Whereabouts::Unclear if is_hidden(output)? => {}
            _ if is_late => return Err(missing_output(state, sealed)),
            _ => {}
        }
        if began.elapsed() > FALTERING && !std::mem::replace(&mut has_warned, true) {
            process::print_line(&format!(
                "logstep: waiting for {} to show on this host",
                output.display()
            ));
        }
        thread::sleep(POLL.having_waited(began.elapsed()));
    }
}

fn is_hidden(output: &Path) -> Result<bool> {
    let look = || match fs::symlink_metadata(output) {
        Err(error) if error.kind() == ErrorKind::NotFound => is_listed(output),
        found => found.map(|_| false),
    };
    patiently(look).with_context(|| unreadable(output))
}

fn missing_output(state: &Anchor, Sealed { staging, output, .. }: &Sealed) -> anyhow::Error {
    check_output_is_free(output).err().unwrap_or_else(|| {
        anyhow::anyhow!(
            "the job in {} is finished, but this host finds neither its output {} nor {}: check \
             the mount. If the output has been moved or removed, --overwrite runs the job again",
            state.home().display(),
            output.display(),
            staging.display()
        )
    })
}

/// Whether the log has a record after this seal.
fn has_gone_on(commit_log: &CommitLog, sealed: &Sealed) -> Result<bool> {
    for (later, record) in commit_log.backwards(commit_log.count()?).enumerate() {
        match record? {
            Record::Sealed(it) if it.staging.file_name() == sealed.staging.file_name() => {
                return Ok(later > 0);
            }
            Record::Epoch(it) if !it.view.is_revision => {
                return Ok(it.view.epoch > cleanup::epoch_of_seal(sealed));
            }
            _ => {}
        }
    }
    Ok(false)
}

fn pin<'a>(commit_log: &'a CommitLog, sealed: &Sealed) -> Option<Pinned<'a>> {
    let out = own_out_folder(commit_log, sealed);
    Pinned::new(&Folders::new(commit_log.anchor(), &out, Arc::default()), commit_log)
}

/// Refuses a command for another `output` that has a copy of the sealed job's state folder. To settle that
/// seal would publish the original's output.
pub fn check_is_no_copy(commit_log: &CommitLog, sealed: &Sealed, output: &Path) -> Result<()> {
    let real = |path: &Path| {
        patiently(|| fs::resolve(path)).with_context(|| format!("cannot read {}", path.display()))
    };
    let own = own_out_folder(commit_log, sealed);
    ensure!(
        real(&sealed.output)? == real(output)?
            || commit_log.last_seal()?.is_some_and(|as_written| parent(&as_written.staging) == own),
        "{} has been moved or is a copy, and its job has yet to publish {}. Run the job with that \
         --output first, or choose another --state",
        commit_log.anchor().home().display(),
        sealed.output.display()
    );
    Ok(())
}

/// The folder that the seal names, unless the state folder has been moved or copied since. That one
/// may then be another job's.
fn own_out_folder(commit_log: &CommitLog, sealed: &Sealed) -> PathBuf {
    let state = commit_log.anchor().home();
    let (named, within) = (parent(&sealed.staging), state.join("out"));
    let is_named_after = |state: &Path| named == files::out_beside(&sealed.output, state);
    let is_hidden = named != within
        && (is_named_after(state) || first_spelling(state).is_ok_and(|it| is_named_after(&it)));
    if is_hidden { named.to_owned() } else { within }
}

/// Makes the output's name durable. Its receipt shows that some process has done so, and the output is
/// then left untouched.
fn sync_name(state: &Anchor, sealed: &Sealed) -> Result<()> {
    let output = &sealed.output;
    let synced = match whereabouts::has_receipt(state, sealed)? {
        true => sync_dir(parent(output)),
        false => sync_rename(output),
    };
    synced.with_context(|| format!("cannot sync {}", parent(output).display()))
}

/// Makes the rename durable by which a folder has become the `output`.
pub fn sync_rename(output: &Path) -> io::Result<()> {
    match File::open(output.join(LIST)) {
        // The user has been quick to move it.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        list => sync_metadata(&list?)?,
    }
    sync_dir(parent(output))
}
