//! Finding the receipts that still count, by reading the log from its end.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    mem,
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result};
use logstep_api::{Input, parallel};
use logstep_io::fs;
use logstep_protocol::{
    message::record::{Halt, Record},
    saved::{
        intake::{Intake, Reading, Review},
        ledger::Ledger,
    },
};
use logstep_state::{
    commit_log::{CommitLog, unless_lost},
    relocation::Relocation,
};
use logstep_store::{ranges::RangeSet, storage::patiently, sum::Sum};
use serde::{Deserialize, Serialize};

use super::{audit::hash_of, store};

/// How many records are read at once, and how many for one batch.
const RECORDS_AT_ONCE: u64 = 32;
const RECORDS_A_BATCH: usize = 126;

/// How many files of receipts are read for one batch. It takes no further one once they have so many
/// bytes, since 0.2.0 put any number of readings in a file.
const FILES_A_BATCH: usize = 16;
const BYTES_A_BATCH: u64 = 256 << 10;

/// The receipts of some saved tasks. It gives a few megabytes at a time, the latest first.
#[derive(Clone)]
pub struct Trail {
    log: CommitLog,
    /// The names of the inputs, which may have moved with the project.
    inputs: Arc<HashSet<String>>,
    pub place: Place,
}

/// How far a trail has been followed. Another process of the same launch can go on from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Place {
    /// How many records are left to read.
    records: u64,
    /// Those from this one on were written where the project lies now.
    first_recent: u64,
    /// The tasks whose records have yet to come.
    sought: RangeSet,
    /// The tasks of records that name a lost file.
    lost: RangeSet,
    /// That of the last opening that has been passed.
    relocation: Relocation,
    /// From each place where the project has lain, once the plans have been read for that.
    moves: Option<Vec<Relocation>>,
    /// The reviews that have been passed, and how many records the last launch's has settled.
    reviews: Vec<(Review, Relocation)>,
    settled: Option<u64>,
    /// These wait for their epoch's opening, which says where the project lay.
    unplaced: VecDeque<Source>,
    unread: VecDeque<Source>,
    /// Hashes of the files whose earlier readings a [`Review`] has replaced, and will once it is read to its end.
    renewed: BTreeSet<u64>,
    renewing: BTreeSet<u64>,
}

/// Some readings. There may be none, if the trail has only come further in the log.
pub struct Batch {
    pub readings: Vec<Reading>,
    /// Whether the last launch has made them, or has settled them as it was planned.
    pub is_current: bool,
}

/// What is left of one record's receipts.
#[derive(Clone, Serialize, Deserialize)]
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
        sought: RangeSet,
        inputs: &[Input],
    ) -> Result<Self> {
        Ok(Self {
            log: log.clone(),
            inputs: Arc::new(inputs.iter().map(|it| it.name.clone()).collect()),
            place: Place {
                records: recent.end,
                first_recent: recent.start,
                sought,
                ..Place::default()
            },
        })
    }

    /// The tasks whose receipts are lost, or were never taken. It is for after the last batch.
    pub fn unexplained(&self) -> RangeSet {
        self.place.sought.plus(&self.place.lost)
    }

    pub fn next_batch(&mut self) -> Result<Option<Batch>> {
        let Some(&Source { is_current, .. }) = self.place.unread.front() else {
            if self.place.is_through_the_log() {
                return Ok(None);
            }
            self.read_records()?;
            return Ok(Some(Batch { readings: Vec::new(), is_current: true }));
        };
        let (mut sources, files) = self.place.take_sources();
        let loaded = parallel::map(&files, |&(_, file)| store::load(file, self.log.anchor()));
        for ((at, _), loaded) in files.into_iter().zip(loaded) {
            let source = &mut sources[at];
            if let Some(Intake { readings, files, .. }) = loaded? {
                source.intake.readings.extend(readings);
                source.intake.files.extend(files);
            } else {
                self.place.lost.add(&source.intake.tasks.within(&source.tasks));
                // What is left of a review replaces nothing.
                source.is_review = false;
                self.place.renewing.clear();
            }
        }
        let mut readings = Vec::new();
        for source in &mut sources {
            readings.extend(self.take_readings(source)?);
        }
        sources.retain(|source| !source.intake.files.is_empty());
        sources.into_iter().rev().for_each(|source| self.place.unread.push_front(source));
        Ok(Some(Batch { readings, is_current }))
    }

    fn read_records(&mut self) -> Result<()> {
        let Self { log, place, .. } = self;
        if place.moves.is_none() {
            place.moves = Some(Relocation::all(log.anchor().home())?);
        }
        let mut records = log.read_back(place.records, RECORDS_AT_ONCE).take(RECORDS_A_BATCH);
        while !place.is_through_the_log()
            && let Some((position, record)) = records.next()
        {
            place.pass(position, unless_lost(record)?, log);
        }
        Ok(())
    }

    /// Those of a source's loaded readings that count, under the names that their files have now.
    fn take_readings(&mut self, source: &mut Source) -> Result<Vec<Reading>> {
        let Source { intake, tasks, is_review, relocation, .. } = source;
        let mut readings = mem::take(&mut intake.readings);
        for reading in readings.iter_mut().filter(|it| relocation.of(&it.file).is_some()) {
            let mut name = reading.file.display().to_string();
            relocation.follow(&mut name, &self.inputs);
            reading.file = name.into();
        }
        if self.place.moves.as_ref().is_some_and(|moves| !moves.is_empty()) {
            let followed = parallel::map(&readings, |it| self.at_each_place(it));
            readings = followed.into_iter().collect::<Result<Vec<_>>>()?.concat();
        }
        let Place { renewed, renewing, .. } = &mut self.place;
        readings.retain_mut(|reading| {
            reading.tasks = reading.tasks.within(tasks);
            !reading.tasks.is_empty()
                && (renewed.is_empty() || !renewed.contains(&hash_of(&reading.file)))
        });
        if *is_review {
            renewing.extend(readings.iter().map(|reading| hash_of(&reading.file)));
            if intake.files.is_empty() {
                renewed.append(renewing);
            }
        }
        Ok(readings)
    }

    /// A source's file may be listed at its old path, or where it has moved with the project. So its reading
    /// holds for each of those that exists.
    fn at_each_place(&self, reading: &Reading) -> Result<Vec<Reading>> {
        let file = &reading.file;
        let mut found = Vec::new();
        if file.is_absolute() && !self.inputs.contains(&*file.to_string_lossy()) {
            let moves = self.place.moves.iter().flatten();
            for file in moves.filter_map(|it| it.of(file)).chain([file.clone()]) {
                if patiently(|| fs::try_exists(&file)).with_context(|| fs::unreadable(&file))? {
                    found.push(Reading { file, ..reading.clone() });
                }
            }
        }
        Ok(if found.is_empty() { vec![reading.clone()] } else { found })
    }
}

impl Place {
    fn is_through_the_log(&self) -> bool {
        self.records == 0 || self.sought.is_empty() && self.unplaced.is_empty()
    }

    /// Takes the record at `position`, unless that is lost.
    fn pass(&mut self, position: u64, record: Option<Record>, log: &CommitLog) {
        let is_current = self.settled.is_none_or(|records| position < records);
        // The launch before may have saved more while a review was made, which that does not cover.
        for (review, relocation) in self.reviews.extract_if(.., |(it, _)| position < it.records) {
            let (intake, tasks) = (review.renewed, self.sought.clone());
            self.sought.remove(&intake.tasks);
            self.unplaced.push_back(Source {
                intake,
                tasks,
                is_review: true,
                is_current,
                relocation,
            });
        }
        let is_placed = position >= self.first_recent || matches!(record, Some(Record::Epoch(_)));
        self.records = position;
        match record {
            Some(Record::Epoch(opening)) => {
                self.sought.remove(&opening.launch.discards);
                self.relocation = Relocation::since_record(&opening.launch, log.anchor().home());
                let phases = self.unplaced.iter_mut().filter(|it| !it.is_review);
                phases.for_each(|it| it.relocation.clone_from(&self.relocation));
                if let Some(review) = opening.launch.review {
                    self.settled.get_or_insert(if review.is_complete { review.records } else { 0 });
                    self.reviews.push((review, self.relocation.clone()));
                }
            }
            Some(Record::Phase(phase)) if phase.receipts.tasks.meets(&self.sought) => {
                let (intake, relocation) = (phase.receipts, self.relocation.clone());
                let tasks = intake.tasks.within(&self.sought);
                self.sought.remove(&tasks);
                self.unplaced.push_back(Source {
                    intake,
                    tasks,
                    is_review: false,
                    is_current,
                    relocation,
                });
            }
            Some(Record::Halt(Halt::Undone { records })) => self.records = records.min(position),
            Some(_) => {}
            // It may have done any earlier task again, from other bytes, so no earlier receipt is sure.
            None => self.records = 0,
        }
        if is_placed || self.records == 0 {
            self.unread.append(&mut self.unplaced);
        }
    }

    /// The sources of the next batch, and the files to load, each with its source's place among those. A review
    /// comes alone, since all of it bears on what follows.
    fn take_sources(&mut self) -> (Vec<Source>, Vec<(usize, Sum)>) {
        let (mut sources, mut files) = (Vec::<Source>::new(), Vec::<(_, Sum)>::new());
        let has_room = |files: &[(_, Sum)]| {
            files.len() < FILES_A_BATCH
                && files.iter().map(|(_, it)| it.bytes).sum::<u64>() < BYTES_A_BATCH
        };
        let go_together =
            |a: &Source, b: &Source| !a.is_review && !b.is_review && a.is_current == b.is_current;
        while has_room(&files)
            && let Some(mut source) = self
                .unread
                .pop_front_if(|next| sources.last().is_none_or(|it| go_together(it, next)))
        {
            while has_room(&files)
                && let Some(file) = source.intake.files.pop()
            {
                files.push((sources.len(), file));
            }
            sources.push(source);
        }
        (sources, files)
    }
}
