//! The job's tasks as sources and items, for the seeds in which the engine has to find them.

use std::ops::Range;

use anyhow::Result;
use logstep_api::{Context, FileStamp, Item, Source, TaskId};

use super::spec::{Lister, Spec};

const TASKS_A_SOURCE: usize = 7;

/// More files than the planning host lists itself.
const BALLAST_FILES: usize = 1 << 15;

/// A few sources for each group. An empty group has an empty one.
pub fn all(spec: &Spec) -> Result<Vec<Source>> {
    let (ends, mut sources) = (spec.groups.iter().skip(1).chain([&spec.tasks]), Vec::new());
    for (group, (&start, &end)) in (0..).zip(spec.groups.iter().zip(ends)) {
        for first in (start..end.max(start + 1)).step_by(TASKS_A_SOURCE) {
            let tasks = first..end.min(first + TASKS_A_SOURCE as u64);
            let (name, data) = (format!("{group}: {tasks:?}"), postcard::to_stdvec(&tasks)?);
            sources.push(Source { name, group, data });
        }
    }
    Ok(sources)
}

/// An item for each task, which holds the task's number in the job's own counting.
pub fn list(spec: &Spec, source: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
    for task in postcard::from_bytes::<Range<u64>>(&source.data)? {
        let mut item =
            Item { data: postcard::to_stdvec(&task)?, ..Item::file(spec.input_of(task).0)? };
        if task == 0 && spec.lister == Some(Lister::Nodes) {
            let ballast = (<_>::default(), FileStamp { bytes: 0, modified_ns: 0 });
            item.files.resize(1 + BALLAST_FILES, ballast);
        }
        add(item)?;
    }
    Ok(())
}

/// A task's number in the job's own counting.
pub fn number_of(spec: &Spec, task: TaskId, cx: &Context) -> Result<u64> {
    match spec.lister {
        None => Ok(task.0),
        Some(_) => Ok(postcard::from_bytes(&cx.item_of(task)?.0.data)?),
    }
}
