//! What an error comes of, told by the types in its chain and never by its text.

use std::io::{self, ErrorKind::ReadOnlyFilesystem};

use anyhow::{Error, Result};
use logstep_api::{Damage, FullDisk, Killed, Unwritable, print_line};
use logstep_protocol::message::health::Origin;
use logstep_store::{
    anchor::WrongMount,
    log::LogError,
    retry::Outlast,
    run,
    storage::{self, is_cut_off, is_full, is_io_error},
};

/// What the system said, however the store or the job has passed that on.
pub fn system_errors(error: &Error) -> impl Iterator<Item = &io::Error> {
    error.chain().filter_map(|link| match (store_error(link), link.downcast_ref()) {
        (Some(run::Error::Io { cause, .. } | run::Error::Outage { cause, .. }), _)
        | (_, Some(LogError::Io { cause, .. })) => Some(cause),
        _ => link.downcast_ref(),
    })
}

/// The wrong mount that an error comes of, if any.
pub fn wrong_mount_in(error: &Error) -> Option<&WrongMount> {
    let bare = || error.chain().find_map(|link| link.downcast_ref());
    system_errors(error).find_map(WrongMount::of).or_else(bare)
}

/// Whether it comes of a file that is not there.
pub fn is_not_found(error: &Error) -> bool {
    system_errors(error).any(|it| it.kind() == io::ErrorKind::NotFound)
}

/// Whether it comes of a file server in trouble.
pub fn is_trouble(error: &Error) -> bool {
    system_errors(error).any(storage::is_trouble)
}

/// Whether it comes of that, or of a full disk, on which there may be room again in a moment.
pub fn may_be_an_outage(error: &Error) -> bool {
    is_trouble(error) || lacks_room(error)
}

/// Whether a disk or a quota is full.
pub fn lacks_room(error: &Error) -> bool {
    system_errors(error).any(is_full)
}

/// Tells the user that a job waits for room, as it does after this error.
pub fn full_disk_warning(cause: &str) -> String {
    format!(
        "warning: storage is full: {cause}. The job tries again for a while, and then stops. Make room, and if it has \
         stopped, run the same command again. Saved work is kept"
    )
}

/// Passes on what each try at something gives, and tells the user of the first that finds storage full.
pub fn telling_of_full_disk<T>(
    mut attempt: impl FnMut() -> Result<T>,
) -> impl FnMut() -> Result<T> {
    let mut has_told = false;
    move || {
        attempt().inspect_err(|error| {
            if lacks_room(error) && !std::mem::replace(&mut has_told, true) {
                print_line(&format!("logstep: {}", full_disk_warning(&format!("{error:#}"))));
            }
        })
    }
}

/// Repeats a `look` while storage gives errors that may pass, for as long as a starting host would wait.
pub fn outlast_trouble<T>(look: impl FnMut() -> Result<T>) -> Result<T> {
    Outlast::Outage.errors(is_trouble, look)
}

/// Whether a file system has refused to be written in.
pub fn is_read_only(error: &Error) -> bool {
    system_errors(error).any(|it| it.kind() == ReadOnlyFilesystem)
}

/// Repeats an `attempt` at what a launch must write, for as long as storage fails in a way that `may_pass`. Storage that is
/// read-only gets only a moment, since that is more often a wrong path than a file server that is being switched over.
pub fn outlast_at_launch<T>(
    may_pass: impl Fn(&Error) -> bool,
    attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut attempt = telling_of_full_disk(attempt);
    Outlast::Outage.errors(may_pass, || Outlast::Moment.errors(is_read_only, &mut attempt))
}

/// Whether one host's mount may give it, while the same call works on another.
pub fn may_come_of_a_mount(error: &Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let kinds = [NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem];
    may_be_an_outage(error) || system_errors(error).any(|it| kinds.contains(&it.kind()))
}

/// Whether it was the engine's own reading or writing that failed, or a job's in the scratch folder.
pub fn is_storage_error(error: &Error) -> bool {
    error.is::<Unwritable>() || error.chain().any(|link| store_error(link).is_some())
}

/// The error of a task that the engine has ended, though it may only have been long.
#[derive(Debug, thiserror::Error)]
#[error("it seemed to hang, and was ended so as to be tried again")]
pub struct SeemedToHang;

/// Tells apart the errors that may strike any host. A full disk that only the job writes to may be
/// the host's own.
pub fn origin_of(error: &Error) -> Origin {
    match system_errors(error).next() {
        _ if wrong_mount_in(error).is_some() => Origin::WrongMount,
        _ if error.is::<Killed>() => Origin::Killed,
        Some(it) if is_full(it) && is_storage_error(error) => Origin::FullDisk,
        Some(it) if is_io_error(it) || is_cut_off(it) => Origin::Io,
        // A client may turn read-only after an I/O error, and come back.
        Some(it) if it.kind() == ReadOnlyFilesystem && is_storage_error(error) => Origin::Io,
        _ if error.chain().any(|link| link.is::<FullDisk>()) => Origin::FullDisk,
        _ if error.chain().any(|link| link.is::<Damage>()) => Origin::Damage,
        _ if error.is::<SeemedToHang>() => Origin::Idle,
        Some(it) if it.kind() == io::ErrorKind::PermissionDenied => Origin::Denied,
        _ => Origin::Unknown,
    }
}

/// A job that writes through [`io::Write`] gets the store's error inside an [`io::Error`].
fn store_error<'a>(link: &'a (dyn std::error::Error + 'static)) -> Option<&'a run::Error> {
    link.downcast_ref().or_else(|| link.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
}
