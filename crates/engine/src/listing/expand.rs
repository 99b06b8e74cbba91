//! The planning host first tries to list all sources itself, so that a small job need not have its
//! nodes list them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use logstep_api::{Input, Item, Job, Plan, Source, parallel};
use logstep_protocol::shape::reserved_for;
use logstep_store::run::Extent;

use super::pages::Writer;

/// The most files that the planning host lists. Task numbers depend on who does the listing, so the
/// limit must be the same on every run: a count, and not a time.
const MOST_FILES: u64 = 1 << 15;

/// Sources that are listed at once, since on a network file system each mostly waits.
const THREADS: usize = 32;

/// What has become of a plan's sources.
pub enum Expanded {
    /// They are listed, and the plan is now like any other.
    Listed {
        /// Their items, as one listing.
        pages: Vec<u8>,
        directory: Extent,
    },
    /// They are for the nodes to list. The plan has task numbers set aside for each.
    Deferred {
        /// What a task reads, going by those that were seen.
        task_bytes: u64,
    },
}

/// Counts what the threads have found.
#[derive(Default)]
struct Tally {
    files: AtomicU64,
    tasks: AtomicU64,
    bytes: AtomicU64,
}

#[derive(Debug, thiserror::Error)]
#[error("there are too many files for one host to list")]
struct TooMany;

/// Fills in the tasks, groups and inputs of a plan that has sources.
pub fn expand(job: &dyn Job, plan: &mut Plan) -> Result<Option<Expanded>> {
    if plan.sources.is_empty() {
        return Ok(None);
    }
    ensure!(plan.tasks == 0 && plan.groups.is_empty(), "the job's plan has both tasks and sources");
    let tally = Tally::default();
    match list_all(job, &plan.sources, &tally) {
        Ok(listings) => number_items(plan, listings).map(Some),
        Err(error) if error.is::<TooMany>() => {
            set_numbers_aside(plan);
            let task_bytes = tally.bytes.into_inner() / tally.tasks.into_inner().max(1);
            Ok(Some(Expanded::Deferred { task_bytes }))
        }
        Err(error) => Err(error),
    }
}

/// Lists every source, or fails with [`TooMany`]. A job may hold all files of a source in memory
/// before it yields the first. So only as many sources are listed at once as would stay within the
/// limit if they were like the earlier ones.
fn list_all(job: &dyn Job, mut sources: &[Source], tally: &Tally) -> Result<Vec<Vec<Item>>> {
    let list = |source: &Source| {
        let mut items = Vec::new();
        super::list(job, source, 0, |_, item| {
            tally.add(&item)?;
            items.push(item);
            Ok(())
        })?;
        anyhow::Ok(items)
    };
    let (mut listings, mut count) = (Vec::new(), 1);
    while let Some(next) = sources.split_off(..count.min(sources.len())).filter(|it| !it.is_empty())
    {
        for items in parallel::map_on(THREADS, next, list) {
            listings.push(items?);
        }
        let files = tally.files.load(Relaxed);
        let would_fit = (MOST_FILES - files) * listings.len() as u64 / files.max(1);
        count = (would_fit as usize).clamp(1, 8 * count);
    }
    Ok(listings)
}

fn number_items(plan: &mut Plan, listings: Vec<Vec<Item>>) -> Result<Expanded> {
    let (sources, mut writer) = (std::mem::take(&mut plan.sources), Writer::after(0));
    for (place, items) in listings.into_iter().enumerate() {
        plan.groups.extend(starts_group(&sources, place).then_some(plan.tasks));
        for item in items {
            let tasks = plan.tasks..plan.tasks + item.tasks;
            let files = item.files.iter();
            plan.inputs.extend(files.map(|(path, stamp)| Input::file(path, *stamp, tasks.clone())));
            plan.sequences.extend(item.sequence.map(|width| (tasks.clone(), width)));
            plan.tasks = tasks.end;
            writer.add(tasks, item)?;
        }
    }
    let directory = writer.end_listing()?;
    Ok(Expanded::Listed { pages: writer.take_bytes(0), directory })
}

fn set_numbers_aside(plan: &mut Plan) {
    for (place, source) in plan.sources.iter().enumerate() {
        let tasks = reserved_for(place as u32);
        plan.groups.extend(starts_group(&plan.sources, place).then_some(tasks.start));
        plan.tasks = tasks.end;
        plan.inputs
            .push(Input { tasks, ..Input::of_all_tasks(&source.name, "listed by the nodes") });
    }
}

fn starts_group(sources: &[Source], place: usize) -> bool {
    place == 0 || sources[place - 1].group != sources[place].group
}

impl Tally {
    fn add(&self, item: &Item) -> Result<(), TooMany> {
        self.tasks.fetch_add(item.tasks, Relaxed);
        self.bytes.fetch_add(item.bytes(), Relaxed);
        let files = item.files.len().max(1) as u64;
        if self.files.fetch_add(files, Relaxed) + files > MOST_FILES {
            Err(TooMany)
        } else {
            Ok(())
        }
    }
}
