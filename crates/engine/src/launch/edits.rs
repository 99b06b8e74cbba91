//! Edits that leave an input's version as it was.
//!
//! Each phase records checksums of the bytes that were really read for it: those of the shared files, and
//! the [`Intake`] of its tasks. No edit keeps a file's [identity](logstep_api::Plan::identities), so only
//! where that has changed are they compared. A `chmod` or a copy costs that reading, and no saved work.
//! What can no longer be compared counts as edited.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Context as _, Result};
use logstep_api::{Checksum, Context, Input, NodeContext, TaskId, parallel};
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::intake::Intake,
};
use logstep_store::ranges::RangeSet;

use super::Planned;
use crate::{
    JobSpec,
    errors::outlast_trouble,
    panics,
    state::{commit_log::CommitLog, plans},
};

/// How many tasks are read in one go, and the memory that the job is told it has for them.
const BATCH: u64 = 4096;
const MEMORY_BYTES: u64 = 16 << 20;

/// How many records are read in one go.
const RECORDS: usize = 32;

const EDITED: &str = "was edited, though it has its old size and date";
const UNCHECKABLE: &str =
    "may have been edited, and shares its checksum with an input that has changed";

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
    /// The latest first, each with those of its tasks that have not been given up or done again since.
    intakes: Vec<(Intake, RangeSet)>,
    /// The latest record that is damaged or missing, and the tasks that no later one tells of.
    loss: Option<(u64, RangeSet)>,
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
    let Readings { intakes, loss, shared } = Readings::of(work)?;
    let (shared_files, own_files): (Vec<_>, Vec<_>) =
        touched.into_iter().partition(|it| shared.contains_key(Path::new(&it.name)));
    for file in shared_files {
        let path = Path::new(&file.name);
        if outlast_trouble(|| Checksum::crc32_of(path))? != shared[path] {
            edits.add(&(0..u64::MAX).into(), &[file], EDITED);
        }
    }

    let in_doubt: RangeSet = own_files.iter().map(|it| it.tasks.clone()).collect();
    if let Some((position, mut unknown)) = loss {
        let is_shared =
            |it: &&Input| planned.shared.iter().any(|file| file.path == Path::new(&it.name));
        if own_files.iter().any(is_shared) {
            unknown = (0..u64::MAX).into();
        }
        let why = format!("may have been edited: record {position} of the log is damaged or gone");
        edits.add(&unknown.within(&in_doubt), &own_files, &why);
    }
    let cx =
        Context::new(NodeContext::new(planned.plan.data.clone(), PathBuf::new(), 1, MEMORY_BYTES));
    let unplanned = RangeSet::from(planned.plan.tasks..u64::MAX);
    for (intake, standing) in intakes.iter().filter(|(_, it)| it.meets(&in_doubt)) {
        if intake.tasks.meets(&unplanned) || read_again(spec, &intake.tasks, &cx)? != *intake {
            // Tasks that have been given up may rightly have another input, and the sum is theirs too.
            let why = if *standing == intake.tasks { EDITED } else { UNCHECKABLE };
            edits.add(standing, &own_files, why);
        }
    }
    Ok(edits)
}

fn read_again(spec: &JobSpec, tasks: &RangeSet, cx: &Context) -> Result<Intake> {
    let (mut left, mut intake) = (tasks.clone(), Intake::default());
    // So that an outage is waited for once, and not for each task.
    let has_failed = AtomicBool::new(false);
    let read = |&task: &u64| {
        let attempt = || panics::catch("plan", || spec.job.read_input(TaskId(task), &cx.fork()));
        (!has_failed.load(Relaxed)).then(|| {
            let checksum =
                outlast_trouble(attempt).inspect_err(|_| has_failed.store(true, Relaxed));
            Ok((task, checksum.with_context(|| format!("cannot check the input of task {task}"))?))
        })
    };
    while !left.is_empty() {
        let batch = parallel::map(&Vec::from_iter(left.take(BATCH).iter()), read);
        let checksums: Vec<_> = batch.into_iter().flatten().collect::<Result<_>>()?;
        intake = intake.plus(&Intake::of(&checksums));
    }
    Ok(intake)
}

impl Edits {
    /// Those of `files` that `tasks` have read are not known to be the same, for the reason `why`.
    fn add(&mut self, tasks: &RangeSet, files: &[&Input], why: &str) {
        let suspects =
            Vec::from_iter(files.iter().filter(|it| tasks.meets(&it.tasks.clone().into())));
        let name = match suspects[..] {
            [only] => only.name.clone(),
            [first, .., last] => format!("one of the inputs from {} to {}", first.name, last.name),
            [] => return,
        };
        let difference = format!("{name} {why}");
        if !self.differences.contains(&difference) {
            self.differences.push(difference);
        }
        self.tasks.add(tasks);
    }
}

impl Readings {
    fn of(work: &Work) -> Result<Self> {
        let (mut readings, mut unexplained) = (Self::default(), work.tasks.clone());
        let mut last_crcs = None;
        let positions = Vec::from_iter((0..work.records).rev());
        let read = |&position: &u64| (position, work.commit_log.read_unless_lost(position));
        for (position, record) in positions.chunks(RECORDS).flat_map(|it| parallel::map(it, read)) {
            match record? {
                Some(Record::Epoch(opening)) => {
                    unexplained.remove(&opening.launch.discards);
                    if let Some(crcs) = last_crcs.take() {
                        let paths = opening.launch.shared.iter().map(|file| file.path.clone());
                        readings.shared = paths.zip(crcs).collect();
                    }
                }
                Some(Record::Phase(SavedPhase { intake, shared_crcs, .. })) => {
                    if readings.intakes.is_empty() {
                        last_crcs = Some(shared_crcs);
                    }
                    let standing = intake.tasks.within(&unexplained);
                    unexplained.remove(&standing);
                    readings.intakes.push((intake, standing));
                }
                Some(_) => {}
                // It may have done any earlier task again, from other bytes, so no earlier sum is sure.
                None => return Ok(Self { loss: Some((position, unexplained)), ..readings }),
            }
        }
        Ok(readings)
    }
}
