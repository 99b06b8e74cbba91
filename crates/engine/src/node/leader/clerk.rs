//! The leader's calls to storage. Every one blocks, and any may find that the epoch is over.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_collective::view::View;
use logstep_store::storage::sync_dir;

use crate::{
    director::{Effect, Outcome},
    files,
    history::History,
    host::unix_ms,
    launch::resume,
    ledger::Ledger,
    node::{
        site::{Site, blocking, lock},
        workshop::Workshop,
    },
    output::{self, Fate, Staged, Staging},
    protocol::{
        local::{Ending, ToHost},
        orders::Phase,
        progress::Progress,
        record::{Halt, Opening, Record, SavedPhase, Sealed},
        saved::{Change, Content, SavedPart},
        usage::Usage,
    },
    shared,
};

/// What the log added up to when this node last led, so that it need read only what is new.
pub struct Books {
    ledger: Ledger,
    records: u64,
}

/// Writes the records of one epoch.
pub struct Clerk {
    site: Arc<Site>,
    opening: Arc<Opening>,
    /// The position of the next record. If another takes it, that is a new epoch.
    next: u64,
    staged: Option<(Phase, Staged)>,
    /// Since the last record.
    usage: Usage,
}

impl Clerk {
    pub fn new(site: Arc<Site>, opening: Arc<Opening>, next: u64) -> Self {
        Self { site, opening, next, staged: None, usage: Usage::default() }
    }

    pub fn view(&self) -> &View {
        &self.opening.view
    }

    pub fn log_len(&self) -> u64 {
        self.next
    }

    /// Reads the log up to this epoch, and starts sweeping up after the earlier ones.
    pub fn catch_up(mut self) -> (Self, Option<Ledger>) {
        let ledger = self.read_books().map(Some);
        let ledger = self.or_halt(ledger);
        (self, ledger)
    }

    /// Gives nothing if the epoch is over, and has then told the host why.
    pub fn carry_out(&mut self, effect: Effect, usage: Usage) -> Option<Outcome> {
        self.usage.add(usage);
        let outcome = match effect {
            Effect::Commit { change, progress, superseded } => {
                self.commit(change, progress, superseded)
            }
            Effect::Stage { phase, parts } => self.stage(phase, parts).map(Some),
            Effect::Seal { files, progress } => self.seal(files, progress),
            Effect::Halt(halt) => {
                self.halt(halt);
                Ok(None)
            }
        };
        self.or_halt(outcome)
    }

    /// Ends the launch, even if storage will not take the record.
    pub fn halt(&mut self, halt: Halt) {
        let record = Record::Halt(halt.clone());
        let won = self.history().and_then(|history| history.append_last(self.next, &record));
        self.site.tell_host(match won {
            Ok(false) => ToHost::Fenced,
            _ => ToHost::Ended(Ending::Halted(halt)),
        });
    }

    fn or_halt<T>(&mut self, result: Result<Option<T>>) -> Option<T> {
        result.map_err(|error| self.halt(Halt::Failed(self.site.describe(&error)))).ok().flatten()
    }

    fn read_books(&self) -> Result<Ledger> {
        let (workshop, history, state) =
            (self.workshop()?, self.history()?, &self.site.assignment.state);
        // Taken out, so that a stalled read holds no lock against the next epoch.
        let books = lock(&self.site.books).take().filter(|books| books.records <= self.next);
        let mut books = match books {
            Some(books) => books,
            None => {
                // The launch was checked before its first epoch, but the last may have saved since.
                resume::check_launch(state, &history, self.next, self.opening.launch.id)?;
                Books { ledger: Ledger::new(workshop.plan.shape.clone()), records: 0 }
            }
        };
        history.replay(books.records..self.next, |record| match record {
            Record::Epoch(opening) => books.ledger.set_reducer(opening.launch.reducer),
            Record::Phase(phase) => drop(books.ledger.apply(phase.change)),
            Record::Halt(_) | Record::Sealed(_) => {}
        })?;
        let ledger = books.ledger.clone();
        *lock(&self.site.books) = Some(Books { records: self.next, ..books });

        let (folders, opening) = (workshop.folders.clone(), self.opening.clone());
        let saved = ledger.files().into_iter().cloned().collect();
        drop(blocking(move || folders.sweep(&opening.view, &saved)));
        Ok(ledger)
    }

    fn commit(
        &mut self,
        change: Change,
        progress: Progress,
        superseded: Vec<String>,
    ) -> Result<Option<Outcome>> {
        let folders = self.workshop()?.folders.clone();
        folders.sync()?;
        let usage = std::mem::take(&mut self.usage);
        let phase = SavedPhase { change: change.clone(), usage, progress, unix_ms: unix_ms() };
        if !self.append(&Record::Phase(phase))? {
            return Ok(None);
        }
        if let Some(books) =
            lock(&self.site.books).as_mut().filter(|books| books.records + 1 == self.next)
        {
            books.ledger.apply(change);
            books.records = self.next;
        }
        if !superseded.is_empty() {
            drop(blocking(move || folders.delete(&superseded)));
        }
        Ok(Some(Outcome::Committed))
    }

    fn stage(&mut self, phase: Phase, parts: Vec<SavedPart>) -> Result<Outcome> {
        let (workshop, epoch) = (self.workshop()?, self.view().epoch);
        let staging = Staging {
            job: workshop.job(),
            cx: &workshop.context(),
            layout: &workshop.plan.layout,
            folder: workshop.folders.out.child(&files::staging_name(epoch, phase)),
            nodes: self.view().node_count(),
        };
        let (staged, chores) = output::stage(staging, parts, || Ok(workshop.pack(epoch, phase)))?;
        self.staged = Some((phase, staged));
        Ok(Outcome::Staged(chores))
    }

    fn seal(&mut self, mut files: Vec<Content>, progress: Progress) -> Result<Option<Outcome>> {
        let (phase, staged) = self.staged.take().context("nothing has been staged")?;
        let (workshop, history) = (self.workshop()?, self.history()?);
        let checked = staged.checked();
        let name = files::staging_name(self.view().epoch, phase);
        let folder = workshop.folders.out.child(&name);
        staged.date_the_rest(&folder);
        let staging = folder.path().to_owned();
        sync_dir(&staging).with_context(|| format!("cannot sync {}", staging.display()))?;
        workshop.folders.sync()?;
        files.extend_from_slice(&staged.files);
        // Counted ahead, since the seal is the last record.
        self.usage.storage_read_bytes += staged.unchecked_bytes(&files);
        let (output, usage) =
            (self.site.assignment.output.clone(), std::mem::take(&mut self.usage));
        let sealed = Sealed {
            staging,
            output,
            files,
            progress,
            usage,
            tables: staged.tables,
            warnings: staged.warnings,
            unix_ms: unix_ms(),
        };
        if !self.append(&Record::Sealed(sealed.clone()))? {
            return Ok(None);
        }
        let state = &self.site.assignment.state;
        let ending = match output::publish(state, &history, &sealed, checked) {
            Ok(Fate::Published) => Ending::Complete,
            Ok(Fate::Withdrawn(problem)) => return Ok(Some(Outcome::Withdrawn(name, problem))),
            // Nothing may follow a seal that stands, not even word of a failure.
            Err(error) => Ending::Halted(Halt::Failed(self.site.describe(&error))),
        };
        shared::sweep(state, &self.view().hosts);
        self.site.tell_host(ToHost::Ended(ending));
        Ok(None)
    }

    /// Says whether the record is durable. If not, a later epoch has fenced this one.
    fn append(&mut self, record: &Record) -> Result<bool> {
        let won = self.history()?.append(self.next, record)?;
        if won {
            self.next += 1;
        } else {
            self.site.tell_host(ToHost::Fenced);
        }
        Ok(won)
    }

    fn history(&self) -> Result<History> {
        History::open(
            &self.site.assignment.state,
            &format!("{}-{}", self.site.id, self.view().epoch),
        )
    }

    fn workshop(&self) -> Result<Arc<Workshop>> {
        self.site.workshop.get().cloned().context("the plan has not been loaded")
    }
}
