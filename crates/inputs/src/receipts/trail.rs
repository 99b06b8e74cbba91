//! Finding the receipts that still count, by reading the log from its end.

use std::{
    collections::{HashSet, VecDeque},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{Input, parallel};
use logstep_io::fs;
use logstep_protocol::{
    message::record::Record,
    saved::{
        intake::{Intake, Reading, Review},
        ledger::Ledger,
    },
};
use logstep_state::{
    commit_log::{CommitLog, unless_lost},
    relocation::Relocation,
};
use logstep_store::{anchor::Anchor, ranges::RangeSet, storage::patiently};

use super::store;

/// How many records are read at once, and how many files of receipts, which may be megabytes each.
const RECORDS_AT_ONCE: u64 = 32;
const FILES_AT_ONCE: usize = 8;
/// No more records are added once they have so many tasks, since a task's receipts take half a kilobyte.
const TASKS_AT_ONCE: u64 = 1 << 15;

/// The receipts of some saved tasks. It gives those of one record at a time, the latest first.
#[derive(Clone)]
pub struct Trail {
    state: Anchor,
    unread: VecDeque<Source>,
    loaded: VecDeque<(Source, Option<Vec<Reading>>)>,
    /// The names of the inputs, which may have moved with the project.
    inputs: Arc<HashSet<String>>,
    /// From each place where the project has lain.
    moves: Vec<Relocation>,
    /// The files whose earlier readings a [`Review`] has replaced.
    renewed: HashSet<PathBuf>,
    /// The tasks whose receipts have been lost so far, or were never taken.
    pub unexplained: RangeSet,
}

/// The readings of one record.
pub struct Batch {
    pub readings: Vec<Reading>,
    /// Whether the last launch has made them, or has settled them as it was planned.
    pub is_current: bool,
}

#[derive(Clone)]
struct Source {
    intake: Intake,
    /// The tasks for which it counts: those that have not been given up or done again since.
    tasks: RangeSet,
    is_review: bool,
    is_current: bool,
    relocation: Relocation,
}

impl Trail {
    /// That of the work in a `ledger`, by the first `records`. The `inputs` are those of the latest plan.
    pub fn of(log: &CommitLog, records: u64, ledger: &Ledger, inputs: &[Input]) -> Result<Self> {
        let tasks = ledger.saved_tasks().within(&ledger.known_tasks());
        Self::of_tasks(log, records..records, tasks, inputs)
    }

    /// That of some saved tasks. It reads only as far back as they go. The log ends with the `recent`
    /// records, which are known to have been written where the project lies now.
    pub fn of_tasks(
        log: &CommitLog,
        recent: Range<u64>,
        mut unexplained: RangeSet,
        inputs: &[Input],
    ) -> Result<Self> {
        let (state, mut unread) = (log.anchor().clone(), VecDeque::<Source>::new());
        // The last opening that has been passed, which says where the project lay, and the sources up to it.
        let (mut relocation, mut placed) = (Relocation::default(), 0);
        // The reviews that have been passed, and how many records the last launch's has settled.
        let (mut reviews, mut settled) = (Vec::<(Review, _)>::new(), None);
        for (position, record) in log.read_back(recent.end, RECORDS_AT_ONCE) {
            if unexplained.is_empty() && (recent.contains(&position) || placed == unread.len()) {
                break;
            }
            let is_current = settled.is_none_or(|records| position < records);
            // The launch before may have saved more while a review was made, which that does not cover.
            for (review, relocation) in reviews.extract_if(.., |(it, _)| position < it.records) {
                let (intake, tasks) = (review.renewed, unexplained.clone());
                unexplained.remove(&intake.tasks);
                unread.push_back(Source { intake, tasks, is_review: true, is_current, relocation });
            }
            match unless_lost(record)? {
                Some(Record::Epoch(opening)) => {
                    unexplained.remove(&opening.launch.discards);
                    relocation = Relocation::since_record(&opening.launch, state.home());
                    let phases = unread.range_mut(placed..).filter(|it| !it.is_review);
                    phases.for_each(|it| it.relocation.clone_from(&relocation));
                    placed = unread.len();
                    if let Some(review) = opening.launch.review {
                        settled.get_or_insert(if review.is_complete { review.records } else { 0 });
                        reviews.push((review, relocation.clone()));
                    }
                }
                Some(Record::Phase(phase)) => {
                    let tasks = phase.receipts.tasks.within(&unexplained);
                    unexplained.remove(&tasks);
                    let intake = phase.receipts;
                    unread.push_back(Source {
                        intake,
                        tasks,
                        is_review: false,
                        is_current,
                        relocation: relocation.clone(),
                    });
                }
                Some(_) => {}
                // It may have done any earlier task again, from other bytes, so no earlier receipt is sure.
                None => break,
            }
        }
        unread.retain(|source| !source.tasks.is_empty());
        let inputs = Arc::new(inputs.iter().map(|it| it.name.clone()).collect());
        Ok(Self {
            moves: Relocation::all(state.home())?,
            state,
            unread,
            loaded: VecDeque::new(),
            inputs,
            renewed: HashSet::new(),
            unexplained,
        })
    }

    pub fn next_batch(&mut self) -> Result<Option<Batch>> {
        if self.loaded.is_empty() {
            let (mut next, mut tasks) = (Vec::new(), 0);
            while next.len() < FILES_AT_ONCE
                && tasks < TASKS_AT_ONCE
                && let Some(source) = self.unread.pop_front()
            {
                tasks += source.intake.tasks.len();
                next.push(source);
            }
            let load = |source: &Source| store::load(&source.intake, &self.state);
            let loaded: Vec<_> = match next.iter().any(|source| !source.intake.files.is_empty()) {
                true => parallel::map(&next, load).into_iter().collect::<Result<_>>()?,
                false => next.iter().map(load).collect::<Result<_>>()?,
            };
            self.loaded.extend(next.into_iter().zip(loaded));
        }
        let Some((source, readings)) = self.loaded.pop_front() else { return Ok(None) };
        let Source { intake, tasks, is_review, is_current, relocation } = source;
        let mut readings = readings.unwrap_or_else(|| {
            self.unexplained.add(&intake.tasks.within(&tasks));
            Vec::new()
        });
        for reading in readings.iter_mut().filter(|it| relocation.of(&it.file).is_some()) {
            let mut name = reading.file.display().to_string();
            relocation.follow(&mut name, &self.inputs);
            reading.file = name.into();
        }
        if !self.moves.is_empty() {
            let followed = parallel::map(&readings, |it| self.at_each_place(it));
            readings = followed.into_iter().collect::<Result<Vec<_>>>()?.concat();
        }
        readings.retain_mut(|reading| {
            reading.tasks = reading.tasks.within(&tasks);
            !reading.tasks.is_empty() && !self.renewed.contains(&reading.file)
        });
        if is_review {
            self.renewed.extend(readings.iter().map(|reading| reading.file.clone()));
        }
        Ok(Some(Batch { readings, is_current }))
    }

    /// A source's file may be listed at its old path, or where it has moved with the project. So its reading
    /// holds for each of those that exists.
    fn at_each_place(&self, reading: &Reading) -> Result<Vec<Reading>> {
        let file = &reading.file;
        let mut found = Vec::new();
        if file.is_absolute() && !self.inputs.contains(&*file.to_string_lossy()) {
            for file in self.moves.iter().filter_map(|it| it.of(file)).chain([file.clone()]) {
                if patiently(|| fs::try_exists(&file)).with_context(|| fs::unreadable(&file))? {
                    found.push(Reading { file, ..reading.clone() });
                }
            }
        }
        Ok(if found.is_empty() { vec![reading.clone()] } else { found })
    }
}
