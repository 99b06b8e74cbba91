//! Making the destination what it was before the launches that have been [undone](crate::undo).

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_output::{
    delivery::{outbox, parcel::mark_of},
    replaced::{self, Tag},
    sync_rename,
};
use logstep_protocol::message::record::{Halt, Record};
use logstep_state::{
    commit_log::CommitLog,
    files,
    plans::{self, Deliveries},
    slots::Slots,
};

use super::inventory::{is_there, marks_of};

/// Does nothing unless the log ends with an undo. It deletes nothing, and may be repeated, also by several
/// processes at once.
pub fn bring_back(state: &Path) -> Result<()> {
    let log = CommitLog::open(state, "planner");
    let Some(last) = log.count()?.checked_sub(1) else { return Ok(()) };
    let Record::Halt(Halt::Undone { records }) = log.read(last)? else { return Ok(()) };
    for (_, record) in log.read_back(last, 1).take_while(|&(position, _)| position >= records) {
        let Record::Epoch(opening) = record? else { continue };
        let planned = plans::read_dependencies(state, opening.launch.id)?;
        let Some(deliveries @ Deliveries { destination, .. }) = &planned.deliveries else {
            continue;
        };
        let tag = Tag { log: opening.launch.log, epoch: opening.view.epoch };
        // The launch may still be running, and this stops its nodes from delivering.
        let plan = plans::read_node_plan(state, opening.launch.id)?;
        for depot in [plan.out].into_iter().chain(plan.copies) {
            let next = (tag.log, Epoch(tag.epoch.0 + 1));
            outbox::close_before(next, &depot, Some(destination), || log.check_id(1))?;
        }

        let shelf = tag.shelf_in(destination);
        let undone = shelf.with_extension("undone");
        for name in added_in_the_way(&log, records, &planned.slots, deliveries)? {
            if !is_there(&undone.join(&name))? {
                replaced::shelve(&destination.join(name), &undone)?;
            }
        }
        for old in replaced::entries_in(&shelf)? {
            put_back(&old, &destination.join(old.file_name().unwrap_or_default()), &undone)?;
        }
        let _ = shelf.ancestors().take(2).try_for_each(fs::remove_dir);
    }
    Ok(())
}

/// Moves an `old` folder to its `place`, and any that is there to the shelf `undone`.
fn put_back(old: &Path, place: &Path, undone: &Path) -> Result<()> {
    let swap = || {
        // In this order, or the folder in the place could be the old one.
        if is_there(place)? && is_there(old)? {
            replaced::shelve(place, undone)?;
        }
        files::rename(old, place)
            .and_then(|()| sync_rename(place))
            .with_context(|| format!("cannot move {} to {}", old.display(), place.display()))
    };
    // Another process may have been quicker.
    swap().or_else(|error| if is_there(old)? { Err(error) } else { Ok(()) })
}

/// The folders that an undone launch, with these `slots` and `deliveries`, has delivered where there was
/// none, and that the work of the first `records` is to deliver too.
fn added_in_the_way(
    log: &CommitLog,
    records: u64,
    slots: &Slots,
    Deliveries { destination, own, standing }: &Deliveries,
) -> Result<Vec<String>> {
    let state = log.anchor().home();
    let Some(saved) = log.ledger(records)? else { return Ok(Vec::new()) };
    let earlier = plans::read_dependencies(state, saved.launch())?;
    let Some(theirs) = earlier.deliveries.filter(|it| it.destination == *destination) else {
        return Ok(Vec::new());
    };
    let (delivering, marks) = (own.minus(standing), marks_of(saved.delivered(), state)?);
    let delivering = slots.names().into_iter().filter(|(slot, _)| delivering.contains(*slot));
    let delivering = HashSet::<_>::from_iter(delivering.map(|(_, name)| name));
    let is_in_the_way = |(slot, name): &(u64, &str)| {
        theirs.own.contains(*slot)
            && delivering.contains(name)
            && mark_of(&destination.join(name)).is_some_and(|it| marks.get(slot) != Some(&it))
    };
    let names = earlier.slots.names().into_iter().filter(is_in_the_way);
    Ok(names.map(|(_, name)| name.to_owned()).collect())
}
