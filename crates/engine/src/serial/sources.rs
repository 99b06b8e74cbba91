//! Listing a job's sources for the reference run, with the task numbers that a cluster would give.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use logstep_api::{Job, NodeContext, Plan};
use logstep_protocol::shape::reserved_for;
use logstep_store::{ranges::RangeSet, run::Folder};

use crate::listing::{self, Expanded, ItemTable, pages::Writer};

/// Completes the plan, lets `node` find the item of each task, and gives the tasks.
pub fn list_all(job: &dyn Job, plan: &mut Plan, node: &NodeContext) -> Result<RangeSet> {
    let (pages, listings) = match listing::expand(job, plan)? {
        None => return Ok((0..plan.tasks).into()),
        Some(Expanded::Listed { pages, directory }) => (pages, vec![(0..plan.tasks, directory)]),
        Some(Expanded::Deferred { .. }) => {
            let (mut writer, mut listings) = (Writer::after(0), Vec::new());
            for (place, source) in (0..).zip(&plan.sources) {
                let first = reserved_for(place).start;
                let mut end = first;
                listing::list(job, source, first, |tasks, item| {
                    end = tasks.end;
                    writer.add(tasks, item)
                })?;
                listings.push((first..end, writer.end_listing()?));
            }
            (writer.take_bytes(0), listings)
        }
    };
    let tasks = listings.iter().map(|(tasks, _)| tasks.clone()).collect();
    let table = ItemTable::new(Folder::new(Path::new(""), Default::default()));
    table.insert_in_memory(pages, listings);
    node.set_items(Arc::new(table));
    Ok(tasks)
}
