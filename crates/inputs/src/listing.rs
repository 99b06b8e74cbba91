//! Finding a job's tasks by listing its sources, and finding a task's item again.
//!
//! The nodes list the sources, and store their listings as [`pages`]. So no process holds a record
//! for every file: a node reads only the page that its task is on ([`ItemTable`]), and a new launch
//! compares the old listing with the new one as two streams ([`changes`]). Before a launch, the
//! planning host looks at the first files and keeps nothing ([`checks`]), so that most mistakes are
//! refused at once.

pub mod changes;
pub mod checks;
pub mod pages;
mod table;

use std::ops::Range;

use anyhow::{Result, ensure};
use logstep_api::{Input, Item, Job, Plan, Source};
use logstep_protocol::{saved::listing::Totals, shape::reserved_for};
use logstep_state::panics;
pub use table::ItemTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Fills in the tasks, groups and inputs of a plan that has sources. Each source gets task numbers
/// of its own, so that none has to wait for the count of another.
pub fn set_numbers_aside(plan: &mut Plan) -> Result<()> {
    ensure!(
        plan.sources.is_empty() || plan.tasks == 0 && plan.groups.is_empty(),
        "the job's plan has both tasks and sources"
    );
    let mut group = None;
    for (place, source) in (0..).zip(&plan.sources) {
        let tasks = reserved_for(place);
        if group.replace(source.group) != Some(source.group) {
            plan.groups.push(tasks.start);
        }
        plan.tasks = tasks.end;
        if !source.is_vacant() {
            plan.inputs.push(Input { tasks, ..Input::of_all_tasks(&source.name, "a source") });
        }
    }
    Ok(())
}

/// Lists a source, which comes with its number, and gives `add` each item with its tasks.
pub fn list(
    job: &dyn Job,
    source: (u32, &Source),
    add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<Totals> {
    list_again(job, source, std::iter::empty(), add)
}

/// The same, but items that are as they were `before` keep their numbers of tasks, if the job allows that.
fn list_again(
    job: &dyn Job,
    source: (u32, &Source),
    mut before: impl Iterator<Item = Item>,
    mut add: impl FnMut(Range<u64>, Item) -> Result<()>,
) -> Result<Totals> {
    let mut totals = Totals::default();
    let mut number = |mut item: Item| {
        if let Some(old) = job.takes_any_task_count().then(|| before.next()).flatten() {
            let kept = Item { tasks: old.tasks, sequence: old.sequence, ..item.clone() };
            item = if kept.is_like(&old) { kept } else { item };
        }
        count_in(&mut totals, source, &item)?.map_or(Ok(()), |tasks| add(tasks, item))
    };
    if !source.1.is_vacant() {
        panics::catch("list", || job.list(source.1, &mut number))?;
    }
    Ok(totals)
}

/// Adds the next item of a source to its totals, and gives the item's tasks if it has any.
fn count_in(
    totals: &mut Totals,
    (place, source): (u32, &Source),
    item: &Item,
) -> Result<Option<Range<u64>>> {
    let numbers = reserved_for(place);
    let start = numbers.start + totals.tasks;
    let tasks = start..start.saturating_add(item.tasks);
    let (name, limit) = (&source.name, Source::MAX_TASKS);
    ensure!(tasks.end <= numbers.end, "{name} has over {limit} tasks: split it in several");
    if tasks.is_empty() {
        return Ok(None);
    }
    // Hosts and launches compare the digest, and may differ in inodes and change times.
    let files =
        Vec::from_iter(item.files.iter().map(|(path, it)| (path, it.bytes, it.modified_ns)));
    let agreed = (files, item.tasks, item.sequence, &item.data);
    *totals = Totals {
        tasks: totals.tasks + item.tasks,
        bytes: totals.bytes.saturating_add(item.bytes()),
        digest: xxh3_64_with_seed(&postcard::to_stdvec(&agreed)?, totals.digest),
    };
    Ok(Some(tasks))
}

#[cfg(test)]
mod tests {
    use logstep_api::{Context, Emit, Pairs, Part, Setting, TaskId};

    use super::*;

    /// Has two items of five tasks, and may take any other count.
    struct Fives(bool);

    fn item(data: u8, tasks: u64) -> Item {
        Item { files: Vec::new(), tasks, sequence: None, data: vec![data] }
    }

    impl Job for Fives {
        fn settings(&self) -> Vec<Setting> {
            Vec::new()
        }

        fn plan(&self) -> Result<Plan> {
            Ok(Plan::new(0))
        }

        fn takes_any_task_count(&self) -> bool {
            self.0
        }

        fn list(&self, _: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
            [item(0, 5), item(1, 5)].into_iter().try_for_each(add)
        }

        fn map(&self, _: TaskId, _: &mut dyn Emit, _: &Context) -> Result<()> {
            Ok(())
        }

        fn reduce(&self, _: &mut Pairs, _: &mut Part, _: &Context) -> Result<()> {
            Ok(())
        }
    }

    #[test]
    fn only_an_unchanged_item_keeps_its_count_and_only_if_the_job_takes_any() {
        for (takes_any, tasks) in [(true, 3 + 5), (false, 5 + 5)] {
            let (source, before) = (&Source::default(), [item(0, 3), item(9, 2)].into_iter());
            let totals = list_again(&Fives(takes_any), (0, source), before, |_, _| Ok(()));
            assert_eq!(totals.unwrap().tasks, tasks);
        }
    }
}
