//! Who could enter a delivered folder that the user has been told to move away.
//!
//! The job sees that folder for the last time as it refuses to replace it. It then leaves an *imprint* in its state folder: an
//! empty folder with the same access. The next one that it delivers there is no more open than that.

use std::{
    io::{self, ErrorKind},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::InTheWay;
use logstep_io::fs::{self, unreadable};
use logstep_state::{files, warn};
use logstep_store::storage::{ensure_dir, patiently, sync_dir};
use xxhash_rust::xxh3::xxh3_128;

use crate::access::close_as;

/// Within the state folder.
const FOLDER: &str = "imprints";

/// Leaves that of the folder in a `place`.
pub fn take(state: &Path, place: &Path) -> Result<()> {
    let take = || {
        let old = fs::unless_absent(fs::access(place))?.flatten();
        // An imprint would shut out the readers whom a container hides.
        let Some(old) = old.filter(|it| it.is_folder() && !it.has_unknown_readers()) else {
            return Ok(());
        };
        let (folder, imprint) = (state.join(FOLDER), path_of(state, place)?);
        match fs::create_private_dir(&folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| sync_dir(state))?,
        }
        ensure_dir(&imprint)?;
        fs::access(&imprint)?.map_or(Ok(()), |it| fs::set_access(&imprint, &it.replacing(&old)))?;
        sync_dir(&imprint).and_then(|()| sync_dir(&folder))
    };
    patiently(take).with_context(|| format!("cannot note the permissions of {}", place.display()))
}

/// The same, on the way to a refusal, which matters more.
pub fn take_or_warn(state: &Path, place: &Path) {
    if let Err(error) = take(state, place) {
        warn(&[format!("{error:#}")]);
    }
}

/// The same for the folder that a reducer's `error` has found [in the way](InTheWay), if any.
pub fn take_for(error: &anyhow::Error, state: &Path) {
    if let Some(InTheWay(place)) = error.downcast_ref() {
        take_or_warn(state, place);
    }
}

/// Closes a `new` folder as the one was that has left a `place`. If the user has put an empty one there, that decides instead.
pub(super) fn apply(state: &Path, place: &Path, new: &Path) -> Result<()> {
    let is_there = |path: &Path| files::describe(path).with_context(|| unreadable(path));
    let imprint = path_of(state, place)?;
    if is_there(&imprint)?.is_some() && is_there(place)?.is_none() {
        close_as(&imprint, new)?;
    }
    Ok(())
}

/// For a `place` that has a folder again. One that stays behind can only close too much.
pub(super) fn discard(state: &Path, place: &Path) {
    let _ = path_of(state, place).and_then(fs::remove_dir);
}

fn path_of(state: &Path, place: &Path) -> io::Result<PathBuf> {
    let key = xxh3_128(path::absolute(place)?.as_os_str().as_encoded_bytes());
    Ok(state.join(format!("{FOLDER}/{key:032x}")))
}
