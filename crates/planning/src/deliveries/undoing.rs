//! Making the destination what it was before the launches that have been [undone](crate::undo).

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_io::fs;
use logstep_output::{
    access::close_as,
    delivery::{outbox, parcel::mark_of},
    replaced::{self, SHELF, Tag, UNDONE},
    sync_rename,
};
use logstep_protocol::{
    message::record::{EpochRecord, Halt, Record, SavedPhase},
    saved::entry::Entry,
};
use logstep_state::{commit_log::CommitLog, files, plans, warn};

use super::inventory::is_there;
use crate::undo::present_place;

/// Does nothing unless the log ends with an undo. It deletes nothing, and may be repeated, also by several
/// processes at once.
pub fn bring_back(state: &Path) -> Result<()> {
    let log = CommitLog::open(state, "planner");
    let Some(last) = log.count()?.checked_sub(1) else { return Ok(()) };
    let Record::Halt(Halt::Undone { records }) = log.read(last)? else { return Ok(()) };
    let (mut openings, mut marks) = (Vec::new(), Marks::new());
    for (_, record) in log.read_back(last, 1).take_while(|&(position, _)| position >= records) {
        match record? {
            Record::Epoch(opening) => openings.push(opening),
            Record::Phase(SavedPhase { entry: Entry::Delivered(all), .. }) => {
                all.into_iter()
                    .for_each(|(slot, mark)| marks.entry(slot.into()).or_default().push(mark));
            }
            _ => {}
        }
    }
    let earlier =
        log.ledger(records)?.map(|it| plans::read_dependencies(state, it.launch())).transpose()?;
    let earlier =
        earlier.iter().filter(|it| it.deliveries.is_some()).flat_map(|it| it.slots.names());
    let wanted = earlier.map(|(_, name)| name).collect();
    openings.iter().try_for_each(|opening| undo_epoch(&log, opening, &marks, &wanted))
}

/// Each [mark](mark_of) that the undone launches have recorded for a slot's folder.
type Marks = HashMap<u64, Vec<u64>>;

/// Puts back what one epoch has replaced. It also takes away what that has added under the names that are `wanted`
/// by the earlier command.
fn undo_epoch(
    log: &CommitLog,
    opening: &EpochRecord,
    marks: &Marks,
    wanted: &HashSet<&str>,
) -> Result<()> {
    let (state, launch) = (log.anchor().home(), &opening.launch);
    let planned = plans::read_dependencies(state, launch.id)?;
    let Some(deliveries) = &planned.deliveries else { return Ok(()) };
    let Some(destination) = &present_place(&deliveries.destination, launch, state)? else {
        let destination = deliveries.destination.display();
        warn(&[format!("this job is a copy, so {destination} stays as the original has left it")]);
        return Ok(());
    };
    let tag = Tag { log: launch.log, epoch: opening.view.epoch };
    // The launch may still be running, and this stops its nodes from delivering.
    let plan = plans::read_node_plan(state, launch.id)?;
    for depot in [plan.out].into_iter().chain(plan.copies) {
        let Some(depot) = present_place(&depot, launch, state)? else { continue };
        outbox::close_before((tag.log, tag.epoch.next()), &depot, Some(destination), || {
            log.check_id(1)
        })?;
    }

    let shelf = destination.join(SHELF).join(tag.shelf_name(launch.id));
    let (undone, replaced) = (shelf.with_extension(UNDONE), replaced::entries_in(&shelf)?);
    let replaced = HashSet::<PathBuf>::from_iter(replaced);
    for (slot, name) in planned.slots.names() {
        let (old, place) = (shelf.join(name), destination.join(name));
        let is_its_own =
            || marks.get(&slot).zip(mark_of(&place)).map(|(own, it)| own.contains(&it));
        if replaced.contains(&old) {
            // Another job may have delivered since. A kill may have come before the record.
            if is_its_own() != Some(false) {
                put_back(&old, &place, &undone)?;
            }
        } else if deliveries.vacant.contains(slot)
            && wanted.contains(name)
            && is_its_own() == Some(true)
        {
            replaced::shelve(&place, &undone)
                .or_else(|error| if is_there(&place)? { Err(error) } else { Ok(()) })?;
        }
    }
    if is_there(&undone)? {
        warn(&[format!("what the undone run had delivered is now in {}", undone.display())]);
    }
    let _ = shelf.ancestors().take(2).try_for_each(fs::remove_dir);
    Ok(())
}

/// Moves an `old` folder to its `place`, and any that is there to the shelf `undone`. The user may have closed that one.
fn put_back(old: &Path, place: &Path, undone: &Path) -> Result<()> {
    let swap = || {
        // In this order, or the folder in the place could be the old one.
        if is_there(place)? && is_there(old)? {
            close_as(place, old)?;
            replaced::shelve(place, undone)?;
        }
        files::rename(old, place)
            .and_then(|()| sync_rename(place))
            .with_context(|| format!("cannot move {} to {}", old.display(), place.display()))
    };
    // Another process may have been quicker.
    swap().or_else(|error| if is_there(old)? { Err(error) } else { Ok(()) })
}
