//! Listing a job's sources for the reference run, with the task numbers that a cluster would give.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use logstep_api::{Job, NodeContext, Plan};
use logstep_protocol::shape::reserved_for;
use logstep_store::{ranges::RangeSet, run::Folder};

use crate::listing::{self, ItemTable, pages::Writer};

/// Completes the plan, lets `node` find the item of each task, and gives the tasks.
pub fn list_all(job: &dyn Job, plan: &mut Plan, node: &NodeContext) -> Result<RangeSet> {
    listing::set_numbers_aside(plan)?;
    if plan.sources.is_empty() {
        return Ok((0..plan.tasks).into());
    }
    let (mut writer, mut listings) = (Writer::after(0), Vec::new());
    for (place, source) in (0..).zip(&plan.sources) {
        let totals = listing::list(job, (place, source), |tasks, item| writer.add(tasks, item))?;
        let first = reserved_for(place).start;
        listings.push((first..first + totals.tasks, writer.end_listing()?));
    }
    let tasks = listings.iter().map(|(tasks, _)| tasks.clone()).collect();
    let table = ItemTable::new(Folder::new(Path::new(""), Default::default()));
    table.insert_in_memory(writer.take_bytes(0), listings);
    node.set_items(Arc::new(table));
    Ok(tasks)
}
