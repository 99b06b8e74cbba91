//! The job's tasks as sources and items, for the seeds in which the engine has to find them.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, path::Path, sync::Arc};

use anyhow::Result;
use logstep_api::{Context, FileStamp, FrozenNames, Item, Source, TaskId};

use super::spec::Spec;
use crate::{
    cluster::MORE_INPUTS,
    executor::{self, Pid},
};

const TASKS_A_SOURCE: usize = 7;

thread_local! {
    /// What each node has been given.
    static NAMES: RefCell<BTreeMap<Pid, Arc<dyn FrozenNames>>> = RefCell::default();
}

/// See [`Job::use_names`](logstep_api::Job::use_names).
pub fn use_names(names: Arc<dyn FrozenNames>) {
    // What it replaces may close a file, which must not happen while the table is borrowed.
    drop(NAMES.with_borrow_mut(|all| all.insert(executor::current_pid(), names)));
}

/// Whether the last task's inputs are among the job's. A node goes by the frozen names, and fails if it
/// lacks one.
fn has_all_inputs(spec: &Spec) -> Result<bool> {
    let names = NAMES.with_borrow(|all| all.get(&executor::current_pid()).cloned());
    let Some(names) = names.filter(|_| spec.has_more_inputs) else {
        return Ok(spec.sees_all_inputs()?);
    };
    let files = names.of(MORE_INPUTS)?.unwrap_or_default();
    files
        .iter()
        .try_for_each(|file| FileStamp::of(&Path::new(MORE_INPUTS).join(file)).map(drop))?;
    Ok(!files.is_empty())
}

/// A few stretches of tasks for each group. An empty group has an empty one.
pub fn stretches(spec: &Spec) -> impl Iterator<Item = (u64, Range<u64>)> {
    let ends = spec.groups.iter().skip(1).chain([&spec.tasks]);
    (0..).zip(spec.groups.iter().zip(ends)).flat_map(|(group, (&start, &end))| {
        let firsts = (start..end.max(start + 1)).step_by(TASKS_A_SOURCE);
        firsts.map(move |first| (group, first..end.min(first + TASKS_A_SOURCE as u64)))
    })
}

/// A source for each stretch.
pub fn all(spec: &Spec) -> Result<Vec<Source>> {
    let source = |(group, tasks)| {
        Ok(Source {
            name: format!("{group}: {tasks:?}"),
            group,
            data: postcard::to_stdvec(&tasks)?,
        })
    };
    stretches(spec).map(source).collect()
}

/// An item for each task, or one for a whole sequence. It holds the number of its first task in the
/// job's own counting.
pub fn list(spec: &Spec, source: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
    let stretch: Range<u64> = postcard::from_bytes(&source.data)?;
    if stretch.end == spec.tasks && !has_all_inputs(spec)? {
        return Ok(());
    }
    let sequence = spec.sequence_width();
    let tasks = if sequence.is_some() { (stretch.end - stretch.start).max(1) } else { 1 };
    for task in stretch.step_by(tasks as usize) {
        let data = postcard::to_stdvec(&task)?;
        add(Item { data, tasks, sequence, ..Item::file(spec.input_of(task).0)? })?;
    }
    Ok(())
}

/// A task's number in the job's own counting.
pub fn number_of(spec: &Spec, task: TaskId, cx: &Context) -> Result<u64> {
    if !spec.has_sources {
        return Ok(task.0);
    }
    let (item, place) = cx.item_of(task)?;
    Ok(postcard::from_bytes::<u64>(&item.data)? + place)
}
