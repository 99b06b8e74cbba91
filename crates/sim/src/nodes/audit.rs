//! The checkers of a job. They follow the durable log, and hold it against the files themselves.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use logstep_collective::view::Epoch;
use logstep_protocol::{
    ledger::Ledger,
    message::{
        progress::Progress,
        record::{Halt, Record, Sealed},
        saved::Change,
    },
};
use logstep_store::ranges::RangeSet;

use super::{Nodes, Plant};
use crate::{Job, World, job::Pair, shelf::Shelf};

/// What the durable log adds up to.
pub(super) struct Auditor {
    pub log: Vec<Record>,
    ledger: Ledger,
    saved: RangeSet,
    /// The files that it names.
    needed: HashSet<String>,
}

impl Auditor {
    pub fn new(job: &Job) -> Self {
        let (log, saved, needed) = Default::default();
        Self { ledger: Ledger::new(job.shape.clone()), log, saved, needed }
    }

    fn check(&mut self, record: &Record, job: &Job, shelf: &Shelf) -> Result<()> {
        match record {
            Record::Epoch(_) => {}
            Record::Phase(phase) => {
                self.ledger.apply(phase.change.clone());
                let saved = self.ledger.saved_tasks();
                if let Change::Discarded(files) = &phase.change {
                    let sound = files.iter().find(|&file| !shelf.damaged.contains(file));
                    ensure!(sound.is_none(), "{sound:?} was lost, though no fault had damaged it");
                } else {
                    ensure!(saved.covers(&self.saved), "saved tasks were lost without damage");
                }
                (self.saved, self.needed) =
                    (saved, self.ledger.files().into_iter().cloned().collect());
                self.check_saved_pairs(job, shelf)?;
            }
            Record::Halt(Halt::Failed(why)) => {
                ensure!(!why.contains("audit"), "the engine's own alarm went off: {why}");
            }
            Record::Halt(Halt::Stopped) => {}
            Record::Sealed(sealed) => self.check_output(sealed, job, shelf)?,
        }
        Ok(())
    }

    /// Every pair of every saved task must be durable, at one stage or another.
    fn check_saved_pairs(&self, job: &Job, shelf: &Shelf) -> Result<()> {
        let durable = |file: &str, extent| {
            shelf
                .durable(file, extent)
                .with_context(|| format!("it names {file}, which is not durable"))
        };
        let mut found = HashSet::new();
        for piece in job.shape.stages().flat_map(|stage| &self.ledger.saved_runs(stage).pieces) {
            let pairs = durable(&piece.run.file, piece.run.index)?.iter();
            let counted = pairs.filter(|pair| piece.units.contains(pair.unit));
            found.extend(counted.map(|pair| (pair.task, pair.index)));
        }
        for content in self.ledger.parts().iter().map(|part| &part.content) {
            let pairs = durable(&content.file, content.extents[0])?;
            found.extend(pairs.iter().map(|pair| (pair.task, pair.index)));
        }
        let is_whole = |&task: &u64| (0..job.pairs_of(task)).all(|at| found.contains(&(task, at)));
        let broken = self.saved.iter().find(|task| !is_whole(task));
        ensure!(broken.is_none(), "task {broken:?} counts as saved without all its pairs");
        Ok(())
    }

    fn check_output(&mut self, sealed: &Sealed, job: &Job, shelf: &Shelf) -> Result<()> {
        let mut files: Vec<_> = sealed.files.iter().collect();
        files.sort_by_key(|content| &content.file);
        ensure!(!files.is_empty(), "the output has no file");
        let (mut output, mut attempts) = (Vec::new(), HashMap::new());
        for content in files {
            let name = format!("{}/{}", sealed.staging.display(), content.file);
            let pairs = shelf.durable(&name, content.extents[0]);
            for pair in pairs.with_context(|| format!("it names {name}, which is not durable"))? {
                let first = *attempts.entry(pair.task).or_insert(pair.attempt);
                ensure!(first == pair.attempt, "the output mixes attempts at task {}", pair.task);
                output.push(Pair { attempt: 0, ..*pair });
            }
            self.needed.insert(name);
        }
        let reference = job.reference();
        ensure!(
            output == reference,
            "the output's {} pairs are not the reference's {}",
            output.len(),
            reference.len()
        );
        Ok(())
    }
}

impl World<Nodes> {
    /// Checks the records that have become durable since it was last called.
    pub fn audit(&mut self) {
        while let position = self.nodes.auditor.log.len() as u64
            && let Some(record) = self.durable_record(position)
        {
            let Nodes { auditor, job, .. } = &mut self.nodes;
            let checked = auditor.check(&record, job, &self.server.borrow().shelf);
            if let Err(error) = checked {
                self.violate(format!("record {position}: {error:#}"));
            }
            self.nodes.mark(kind_of(&record));
            self.trace(format_args!("record {position} is durable: {}", kind_of(&record)));
            self.nodes.auditor.log.push(record);
        }
    }

    /// Damages one of the job's files.
    pub fn damage_file(&mut self) {
        self.server.borrow_mut().shelf.damage(&mut self.rng);
        self.trace(format_args!("fault: damaged are {:?}", self.server.borrow().shelf.damaged));
    }

    /// Plants a bug.
    pub fn plant(&mut self, plant: Plant) {
        self.server.borrow_mut().shelf.skips_syncs = plant == Plant::NoFsync;
        self.nodes.plant = Some(plant);
    }

    pub(super) fn delete_file(&mut self, name: &str) {
        self.audit();
        if self.nodes.auditor.needed.contains(name) {
            self.violate(format!("{name} was deleted while the log named it"));
        }
        self.nodes.mark("files deleted");
        self.server.borrow_mut().shelf.remove(name);
    }

    /// A leader that has been replaced cannot know what was saved since, and can commit nothing.
    pub(super) fn see_dealt(&mut self, epoch: Epoch, tasks: &RangeSet, records_known: u64) {
        self.audit();
        let is_current = self.nodes.auditor.log.len() as u64 <= records_known;
        if let Some(task) = tasks.within(&self.nodes.auditor.saved).first().filter(|_| is_current) {
            self.violate(format!("epoch {epoch} dealt task {task} again after it was saved"));
        }
    }

    pub(super) fn see_announced(&mut self, progress: &Progress) {
        self.audit();
        if progress.saved_phases > self.nodes.auditor.ledger.phases() {
            self.violate(format!("phase {} was announced too soon", progress.saved_phases));
        }
    }
}

fn kind_of(record: &Record) -> &'static str {
    match record {
        Record::Epoch(_) => "epochs",
        Record::Phase(phase) => match &phase.change {
            Change::Mapped { .. } => "saves",
            Change::Reduced(wave) if wave.until.is_some() => "partial waves",
            Change::Reduced(_) => "waves",
            Change::Discarded(_) => "repairs",
        },
        Record::Halt(Halt::Stopped) => "stops",
        Record::Halt(Halt::Failed(_)) => "failures",
        Record::Sealed(_) => "outputs",
    }
}
