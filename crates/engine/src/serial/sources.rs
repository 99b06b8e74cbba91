//! Listing a job's sources for the reference run, with the task numbers that a cluster would give.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Item, Items, Job, NodeContext, Plan, TaskId};
use logstep_inputs::listing;
use logstep_store::ranges::RangeSet;

/// Every item, by its first task.
struct AllItems(BTreeMap<u64, Item>);

/// Completes the plan, lets `node` find the item of each task, and gives the tasks.
pub fn list_all(job: &dyn Job, plan: &mut Plan, node: &NodeContext) -> Result<RangeSet> {
    listing::set_numbers_aside(plan)?;
    if plan.sources.is_empty() {
        return Ok((0..plan.tasks).into());
    }
    let mut items = BTreeMap::new();
    for source in (0..).zip(&plan.sources) {
        listing::list(job, source, |tasks, item| {
            items.insert(tasks.start, item);
            Ok(())
        })?;
    }
    let tasks = items.iter().map(|(&first, item)| first..first + item.tasks).collect();
    node.set_items(Arc::new(AllItems(items)));
    Ok(tasks)
}

impl Items for AllItems {
    fn item_of(&self, TaskId(task): TaskId, _: &Context) -> Result<(Item, u64)> {
        let nearest = self.0.range(..=task).next_back();
        let found = nearest.map(|(first, item)| (item.clone(), task - first));
        let found = found.filter(|(item, place)| *place < item.tasks);
        found.with_context(|| format!("task {task} is in no listing"))
    }
}
