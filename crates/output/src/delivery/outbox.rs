//! The folder from which one epoch's nodes publish their parcels, and by which a later epoch fences them.
//!
//! A node may be paused just before a rename, and wake when other inputs or settings are in force. So every
//! rename to the destination starts from the epoch's *outbox*, which no node can make.
//!
//! 1. A leader makes its outbox, and lets no node use it before it has appended a record. So no later
//!    epoch had begun when the outbox was made, and any later leader finds it.
//! 2. Before it delivers anything, a leader *closes* each earlier outbox by renaming it. The late rename
//!    then fails.
//! 3. Nothing in an outbox is deleted before it has been renamed too, or a node could publish a parcel
//!    that is half deleted. For that reason the usual sweep leaves outboxes alone.
//!
//! A leader that has given up on a node's parcels closes its own outbox in the same way, and makes one of the next number.
//!
//! A node may be lost between its rename and the record of that, and the user may take the folder away meanwhile. So it
//! first puts a *stub* beside the parcel. A stub without its parcel tells whoever closes the outbox that this one has left.
//! A closed outbox stays as it is until a record has all such parcels, and is renamed once more before it is emptied.
//! Nobody deletes a parcel before its stub. A later launch may have other inputs or another destination, so a
//! stub has a *label*, which is a hash of its parcel's content and place. Only a parcel with that label is held back.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_collective::view::Epoch;
use logstep_io::fs::{self, unreadable};
use logstep_state::{files, warn};
use logstep_store::{
    log::LogId,
    ranges::RangeSet,
    storage::{ensure_dir, patiently, refresh, sync_dir},
};

use crate::replaced::Tag;

const OPEN: &str = "outbox";
const CLOSED: &str = "closed";
const SPENT: &str = "spent";
const STUB: &str = "stub";

/// The extension of a folder in which an earlier release had a delivered one for the moment of replacing it.
const TRASH: &str = "grave";

/// The slots of parcels that have been put in place, each with its label.
pub type Departures = BTreeMap<u32, u64>;

/// The name of an epoch's outbox in the depot. The epoch alone comes again in a copy of the state folder.
pub fn name(log: LogId, launch: u64, epoch: Epoch, number: u32) -> String {
    format!("{}-{launch:016x}-{number}.{OPEN}", Tag { log, epoch })
}

/// Makes an outbox.
pub fn open(outbox: &Path) -> Result<()> {
    patiently(|| ensure_dir(outbox)).with_context(|| format!("cannot create {}", outbox.display()))
}

/// Leaves the stub of the `parcel` at some path, which has this `label`, and gives its path.
pub(super) fn leave_stub(parcel: &Path, label: u64) -> Result<PathBuf> {
    let stub = parcel.with_extension(format!("{label:016x}.{STUB}"));
    // A crash of the server must not leave the stub alone.
    let leave = || sync_dir(&stub.with_file_name("")).and_then(|()| fs::write(&stub, ""));
    patiently(leave).with_context(|| format!("cannot create {}", stub.display()))?;
    Ok(stub)
}

/// Durably removes some `stubs` of one outbox, so that their parcels may be deleted.
pub(super) fn remove_stubs(stubs: &[PathBuf]) -> Result<()> {
    let Some(outbox) = stubs.first().and_then(|it| it.parent()) else { return Ok(()) };
    let remove = |stub: &PathBuf| fs::if_present(patiently(|| fs::remove_file(stub))).map(drop);
    let removed: io::Result<()> = parallel::map(stubs, remove).into_iter().collect();
    removed
        .and_then(|()| fs::if_present(patiently(|| sync_dir(outbox))).map(drop))
        .with_context(|| format!("cannot write in {}", outbox.display()))
}

/// Removes the stubs in an open `outbox` of the groups that a record has as `delivered`.
pub fn forget_departures(outbox: &Path, delivered: &RangeSet) {
    let is_recorded =
        |name: &str| parse_stub(name).is_some_and(|it| delivered.contains(it.1.into()));
    files::delete_all(&files::leftovers(outbox, is_recorded));
}

/// The name of its parcel, the slot and the label.
fn parse_stub(name: &str) -> Option<(&str, u32, u64)> {
    let (parcel, label) = name.strip_suffix(STUB)?.strip_suffix('.')?.split_once('.')?;
    Some((parcel, parcel.split_once('-')?.1.parse().ok()?, u64::from_str_radix(label, 16).ok()?))
}

/// Those from a closed `outbox`.
fn departures_from(outbox: &Path, destination: &Path) -> io::Result<Departures> {
    // A rename that a crash of the server undoes must not count.
    for folder in [destination, outbox] {
        fs::if_present(patiently(|| sync_dir(folder)))?;
    }
    let entries = files::list(outbox, |_| true)?;
    let names = BTreeSet::from_iter(entries.iter().filter_map(|it| it.file_name()?.to_str()));
    let departure = |name: &&str| {
        let lone_stub = parse_stub(name).filter(|(parcel, ..)| !names.contains(parcel));
        let Some((_, slot, label)) = lone_stub else { return Ok(None) };
        // A later leader may be deleting both.
        let stub = fs::if_present(patiently(|| fs::fresh_metadata(outbox.join(name))))?;
        Ok(stub.map(|_| (slot, label)))
    };
    let found = parallel::map(&Vec::from_iter(names.clone()), departure);
    found.into_iter().filter_map(Result::transpose).collect()
}

/// Closes and deletes the outboxes of all epochs before this `epoch`, and any that a job with an earlier log has
/// left. Gives the parcels that have left them for the `destination`, of the groups that are still `due`. An outbox that
/// tells of any is only closed. If there is an `only_launch`, the parcels of others do not count.
///
/// `check_log` is called once they are listed, since those of another log may also be a later job's.
pub fn close_before(
    (log, only_launch, epoch): (LogId, Option<u64>, Epoch),
    (depot, destination): (&Path, Option<&Path>),
    due: &RangeSet,
    check_log: impl FnOnce() -> Result<()>,
) -> Result<Departures> {
    let is_earlier = |name: &str| match name.rsplit_once('.') {
        Some((stem, OPEN | CLOSED | SPENT)) => {
            Tag::parse(stem, log).is_none_or(|(its, _)| its < epoch)
        }
        _ => false,
    };
    refresh(depot);
    let mut earlier = files::list(depot, is_earlier).with_context(|| unreadable(depot))?;
    let epoch_of = |it: &PathBuf| Some(Tag::parse(it.file_name()?.to_str()?, log)?.0);
    // A group's latest departure counts.
    earlier.sort_by_key(epoch_of);
    if !earlier.is_empty() {
        check_log()?;
    }
    let mut departures = Departures::new();
    for outbox in earlier {
        let is_spent = outbox.extension().is_some_and(|it| it == SPENT);
        let mut closed = if is_spent { outbox } else { rename(&outbox, CLOSED)? };
        let name = closed.file_name().unwrap_or_default().to_string_lossy();
        let counts = epoch_of(&closed).is_some()
            && only_launch.is_none_or(|launch| name.contains(&format!("-{launch:016x}-")));
        if !is_spent && counts {
            let left = destination.map(|it| departures_from(&closed, it)).transpose();
            let mut left = left
                .with_context(|| {
                    format!("cannot tell which folders have left {}", closed.display())
                })?
                .unwrap_or_default();
            left.retain(|&slot, _| due.contains(slot.into()));
            if !left.is_empty() {
                departures.append(&mut left);
                continue;
            }
            closed = rename(&closed, SPENT)?;
        }
        let stubs = files::list(&closed, |it| it.ends_with(STUB));
        remove_stubs(&stubs.with_context(|| unreadable(&closed))?)?;
        for entry in files::leftovers(&closed, |_| true) {
            if entry.extension().is_none_or(|it| it != TRASH) {
                files::delete_all(&[rename(&entry, CLOSED)?]);
            } else if fs::remove_dir(&entry).is_err() {
                warn(&[format!(
                    "{} has a delivered folder that an earlier release was replacing, and which may be a \
                     sample's last copy: move it elsewhere, or remove it",
                    entry.display()
                )]);
            }
        }
        let _ = fs::remove_dir(closed);
    }
    Ok(departures)
}

/// Gives the folder's new name. Another leader may have been quicker.
fn rename(folder: &Path, extension: &str) -> Result<PathBuf> {
    let closed = folder.with_extension(extension);
    match patiently(|| if folder == closed { Ok(()) } else { fs::rename(folder, &closed) }) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot rename {}", folder.display()))
        }
        _ => Ok(closed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stub_without_its_parcel_counts_as_a_departure() {
        let (dir, log) = (tempfile::tempdir().unwrap(), LogId(5));
        for (launch, slot) in [(8, 0), (9, 10)] {
            let outbox = dir.path().join(name(log, launch, Epoch(1), 0));
            open(&outbox).unwrap();
            let [left, stays] = [1, 2].map(|it| outbox.join(format!("4-{}", slot + it)));
            fs::create_dir(&stays).unwrap();
            [left, stays].iter().for_each(|parcel| drop(leave_stub(parcel, 7).unwrap()));
        }
        let close = |only_launch, delivered: RangeSet| {
            let (places, due) =
                ((dir.path(), Some(dir.path())), RangeSet::from(0..20).minus(&delivered));
            close_before((log, only_launch, Epoch(2)), places, &due, || Ok(())).unwrap()
        };
        assert_eq!(close(None, RangeSet::default()), [(1, 7), (11, 7)].into());
        // The first leader to find it may be lost before it is recorded.
        for _ in 0..2 {
            assert_eq!(close(Some(9), RangeSet::default()), [(11, 7)].into());
        }
        assert!(close(Some(9), 11.into()).is_empty());
        assert!(files::leftovers(dir.path(), |_| true).is_empty());
    }
}
