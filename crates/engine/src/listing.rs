//! Finding a job's tasks by listing its sources, and finding a task's item again.
//!
//! A small input is listed by the host that plans the launch ([`expand()`]), and its items travel
//! with the plan. A large one is listed by the nodes, which store their listings as [`pages`]. So
//! no process holds a record for every file: a node reads only the page that its task is on
//! ([`ItemTable`]), and a new launch compares the old listing with the new one as two streams
//! ([`changes`]).

pub mod changes;
mod expand;
pub mod pages;
mod table;

use std::ops::Range;

use anyhow::{Result, ensure};
pub use expand::{Expanded, expand};
use logstep_api::{Item, Job, Source};
pub use table::ItemTable;

use crate::panics;

/// Lists a source whose first task is `first`, and gives `add` each item with its tasks.
pub fn list(
    job: &dyn Job,
    source: &Source,
    first: u64,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<()> {
    let mut next = first;
    let mut number = |item: Item| {
        let tasks = next..next.saturating_add(item.tasks);
        let (name, limit) = (&source.name, Source::MAX_TASKS);
        ensure!(tasks.end - first <= limit, "{name} has over {limit} tasks: split it in several");
        next = tasks.end;
        if tasks.is_empty() { Ok(()) } else { add(tasks, item) }
    };
    panics::catch("list", || job.list(source, &mut number))
}
