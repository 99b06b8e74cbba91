//! Edits that leave an input's version as it was.
//!
//! Each phase records checksums of the bytes that were really read for it: those of the shared files, and
//! the [`Intake`] of its tasks. No edit keeps a file's [identity](logstep_api::Plan::identities), so only
//! where that has changed are they compared. A `chmod` or a copy costs that reading, and no saved work.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Checksum, Context, Input, NodeContext, TaskId, parallel};
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::intake::Intake,
};
use logstep_store::ranges::RangeSet;

use super::{Planned, resume};
use crate::{
    JobSpec, panics,
    state::{commit_log::CommitLog, plans},
};

/// How many tasks are read in one go, and the memory that the job is told it has for them.
const BATCH: u64 = 4096;
const MEMORY_BYTES: u64 = 16 << 20;

/// Saved work that is to be held against a new plan.
pub struct Work<'a> {
    pub commit_log: &'a CommitLog,
    pub records: u64,
    /// The launch that it is numbered by. That has made this check in its turn.
    pub launch: u64,
    /// The tasks that it depends on.
    pub tasks: RangeSet,
}

/// The edits that have been found.
#[derive(Default)]
pub struct Edits {
    /// The tasks that may have read the old bytes.
    pub tasks: RangeSet,
    /// For the user.
    pub differences: Vec<String>,
}

/// What the log says has been read.
#[derive(Default)]
struct Readings {
    /// Each with its launch, the latest first. Those of tasks that have been given up or done again are left out.
    intakes: Vec<(u64, Intake)>,
    /// The CRC of each shared file, as of the last phase.
    shared: BTreeMap<PathBuf, u32>,
}

/// Finds the edits of inputs whose versions the caller has compared already.
pub fn find(spec: &JobSpec, work: &Work, planned: &Planned) -> Result<Edits> {
    let (mut edits, new) = (Edits::default(), &planned.dependencies);
    if new.identities.is_empty() || work.tasks.is_empty() {
        return Ok(edits);
    }
    let old = plans::read_dependencies(&spec.state, work.launch)?;
    let is_touched = |it: &&Input| {
        new.identities.get(&it.name).is_some_and(|now| old.identities.get(&it.name) != Some(now))
            && work.tasks.meets(&it.tasks.clone().into())
    };
    let touched = Vec::from_iter(new.inputs.iter().filter(is_touched));
    if touched.is_empty() {
        return Ok(edits);
    }
    let Readings { intakes, shared } = Readings::of(work)?;
    let (shared_files, own_files): (Vec<_>, Vec<_>) =
        touched.into_iter().partition(|it| shared.contains_key(Path::new(&it.name)));
    for file in shared_files {
        let path = Path::new(&file.name);
        if Checksum::crc32_of(path)? != shared[path] {
            edits.add(&(0..u64::MAX).into(), &[file]);
        }
    }

    let in_doubt: RangeSet = own_files.iter().map(|it| it.tasks.clone()).collect();
    let cx =
        Context::new(NodeContext::new(planned.plan.data.clone(), PathBuf::new(), 1, MEMORY_BYTES));
    let mut changed_since = BTreeMap::new();
    for (launch, intake) in intakes.iter().filter(|(_, it)| it.tasks.meets(&in_doubt)) {
        let changed = match changed_since.entry(launch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let then = plans::read_dependencies(&spec.state, *launch)?;
                place.insert(resume::tasks_of_changed_inputs(&then, new))
            }
        };
        // If some of its tasks have rightly been given another input, the sum says nothing of the rest.
        if !intake.tasks.meets(changed) && read_again(spec, &intake.tasks, &cx)? != *intake {
            let is_read = |it: &&Input| intake.tasks.meets(&it.tasks.clone().into());
            edits.add(&intake.tasks, &Vec::from_iter(own_files.iter().copied().filter(is_read)));
        }
    }
    Ok(edits)
}

fn read_again(spec: &JobSpec, tasks: &RangeSet, cx: &Context) -> Result<Intake> {
    let (mut left, mut intake) = (tasks.clone(), Intake::default());
    let read = |&task: &u64| {
        let checksum = panics::catch("plan", || spec.job.read_input(TaskId(task), &cx.fork()));
        Ok((task, checksum.with_context(|| format!("cannot check the input of task {task}"))?))
    };
    while !left.is_empty() {
        let batch = parallel::map(&Vec::from_iter(left.take(BATCH).iter()), read);
        intake = intake.plus(&Intake::of(&batch.into_iter().collect::<Result<Vec<_>>>()?));
    }
    Ok(intake)
}

impl Edits {
    /// One of `suspects` is no longer what `tasks` have read.
    fn add(&mut self, tasks: &RangeSet, suspects: &[&Input]) {
        let name = match suspects {
            [only] => only.name.clone(),
            [first, .., last] => format!("one of the inputs from {} to {}", first.name, last.name),
            [] => unreachable!("no task is read again without a suspect"),
        };
        let difference = format!("{name} was edited, though it has its old size and date");
        if !self.differences.contains(&difference) {
            self.differences.push(difference);
        }
        self.tasks.add(tasks);
    }
}

impl Readings {
    fn of(work: &Work) -> Result<Self> {
        enum Event {
            Read(u64, Intake),
            Discarded(RangeSet),
        }
        let (mut readings, mut events, mut latest) = (Self::default(), Vec::new(), None);
        work.commit_log.replay(0..work.records, |record| match (record, &latest) {
            (Record::Epoch(opening), _) => {
                events.push(Event::Discarded(opening.launch.discards.clone()));
                latest = Some(opening.launch);
            }
            (Record::Phase(SavedPhase { intake, shared_crcs, .. }), Some(launch)) => {
                events.push(Event::Read(launch.id, intake));
                let paths = launch.shared.iter().map(|file| file.path.clone());
                readings.shared = paths.zip(shared_crcs).collect();
            }
            _ => {}
        })?;
        let mut unexplained = work.tasks.clone();
        for event in events.into_iter().rev() {
            match event {
                Event::Discarded(tasks) => unexplained.remove(&tasks),
                Event::Read(launch, intake) if intake.tasks.meets(&unexplained) => {
                    unexplained.remove(&intake.tasks);
                    readings.intakes.push((launch, intake));
                }
                Event::Read(..) => {}
            }
        }
        Ok(readings)
    }
}
