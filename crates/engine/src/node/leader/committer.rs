//! The leader's calls to storage. Every one blocks, and any may find that the epoch is over.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_collective::view::View;
use logstep_protocol::{
    coordinator::{Effect, Outcome},
    ledger::Ledger,
    message::{
        local::{Ending, ToHost},
        orders::WriteId,
        progress::Progress,
        record::{EpochRecord, Halt, Record, SavedPhase, Sealed},
        saved::{Change, Content, SavedPart},
        usage::Usage,
    },
};

use crate::{
    host::unix_ms,
    launch::resume,
    node::{
        node_state::{NodeState, blocking, lock},
        runtime::JobRuntime,
    },
    output::{self, Fate, Staged, Staging},
    shared,
    state::{commit_log::CommitLog, files},
};

/// What the log added up to when this node last led, so that it need read only what is new.
pub struct LedgerCache {
    ledger: Ledger,
    records: u64,
}

/// Writes the records of one epoch.
pub struct Committer {
    node_state: Arc<NodeState>,
    opening: Arc<EpochRecord>,
    /// The position of the next record. If another takes it, that is a new epoch.
    next: u64,
    staged: Option<(WriteId, Staged)>,
    /// Since the last record.
    usage: Usage,
}

impl Committer {
    pub fn new(node_state: Arc<NodeState>, opening: Arc<EpochRecord>, next: u64) -> Self {
        Self { node_state, opening, next, staged: None, usage: Usage::default() }
    }

    pub fn view(&self) -> &View {
        &self.opening.view
    }

    pub fn log_len(&self) -> u64 {
        self.next
    }

    /// Reads the log up to this epoch, and starts sweeping up after the earlier ones.
    pub fn catch_up(mut self) -> (Self, Option<Ledger>) {
        let ledger = self.read_ledger_cache().map(Some);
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
            Effect::PrepareOutput { write_id, parts } => self.stage(write_id, parts).map(Some),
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
        let won =
            self.commit_log().and_then(|commit_log| commit_log.append_last(self.next, &record));
        self.node_state.tell_host(match won {
            Ok(false) => ToHost::Fenced,
            _ => ToHost::Ended(Ending::Halted(halt)),
        });
    }

    fn or_halt<T>(&mut self, result: Result<Option<T>>) -> Option<T> {
        result
            .map_err(|error| self.halt(Halt::Failed(self.node_state.describe(&error))))
            .ok()
            .flatten()
    }

    fn read_ledger_cache(&self) -> Result<Ledger> {
        let (runtime, commit_log, state) =
            (self.runtime()?, self.commit_log()?, &self.node_state.spec.state);
        // Taken out, so that a stalled read holds no lock against the next epoch.
        let ledger_cache = lock(&self.node_state.ledger_cache)
            .take()
            .filter(|ledger_cache| ledger_cache.records <= self.next);
        let mut ledger_cache = match ledger_cache {
            Some(ledger_cache) => ledger_cache,
            None => {
                // The launch was checked before its first epoch, but the last may have saved since.
                resume::check_launch(state, &commit_log, self.next, self.opening.launch.id)?;
                LedgerCache { ledger: Ledger::new(runtime.plan.shape.clone()), records: 0 }
            }
        };
        commit_log.replay(ledger_cache.records..self.next, |record| match record {
            Record::Epoch(opening) => ledger_cache.ledger.set_reducer(opening.launch.reducer),
            Record::Phase(phase) => drop(ledger_cache.ledger.apply(phase.change)),
            Record::Halt(_) | Record::Sealed(_) => {}
        })?;
        let ledger = ledger_cache.ledger.clone();
        *lock(&self.node_state.ledger_cache) =
            Some(LedgerCache { records: self.next, ..ledger_cache });

        let (folders, opening) = (runtime.folders.clone(), self.opening.clone());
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
        let folders = self.runtime()?.folders.clone();
        folders.sync()?;
        let usage = std::mem::take(&mut self.usage);
        let phase = SavedPhase { change: change.clone(), usage, progress, unix_ms: unix_ms() };
        if !self.append(&Record::Phase(phase))? {
            return Ok(None);
        }
        if let Some(ledger_cache) = lock(&self.node_state.ledger_cache)
            .as_mut()
            .filter(|ledger_cache| ledger_cache.records + 1 == self.next)
        {
            ledger_cache.ledger.apply(change);
            ledger_cache.records = self.next;
        }
        if !superseded.is_empty() {
            drop(blocking(move || folders.delete(&superseded)));
        }
        Ok(Some(Outcome::Committed))
    }

    fn stage(&mut self, write_id: WriteId, parts: Vec<SavedPart>) -> Result<Outcome> {
        let (runtime, epoch) = (self.runtime()?, self.view().epoch);
        let staging = Staging {
            job: runtime.job(),
            cx: &runtime.context(),
            layout: &runtime.plan.layout,
            folder: runtime.folders.out.child(&files::staging_name(epoch, write_id)),
            nodes: self.view().node_count(),
        };
        let (staged, assembly) =
            output::stage(staging, parts, || Ok(runtime.pack(epoch, write_id)))?;
        self.staged = Some((write_id, staged));
        Ok(Outcome::Staged(assembly))
    }

    fn seal(&mut self, mut files: Vec<Content>, progress: Progress) -> Result<Option<Outcome>> {
        let (write_id, staged) = self.staged.take().context("nothing has been staged")?;
        let (runtime, commit_log) = (self.runtime()?, self.commit_log()?);
        let checked = staged.checked();
        let name = files::staging_name(self.view().epoch, write_id);
        let folder = runtime.folders.out.child(&name);
        staged.date_the_rest(&folder);
        let staging = folder.path().to_owned();
        staged.sync()?;
        runtime.folders.sync()?;
        files.extend_from_slice(&staged.files);
        // Counted ahead, since the seal is the last record.
        self.usage.storage_read_bytes += staged.unchecked_bytes(&files);
        let (output, usage) =
            (self.node_state.spec.output.clone(), std::mem::take(&mut self.usage));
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
        let state = &self.node_state.spec.state;
        let ending = match output::publish(state, &commit_log, &sealed, checked) {
            Ok(Fate::Published) => Ending::Complete,
            Ok(Fate::Withdrawn(problem)) => return Ok(Some(Outcome::Withdrawn(name, problem))),
            // Nothing may follow a seal that stands, not even word of a failure.
            Err(error) => Ending::Halted(Halt::Failed(self.node_state.describe(&error))),
        };
        shared::sweep(state, &self.view().hosts);
        self.node_state.tell_host(ToHost::Ended(ending));
        Ok(None)
    }

    /// Says whether the record is durable. If not, a later epoch has fenced this one.
    fn append(&mut self, record: &Record) -> Result<bool> {
        let won = self.commit_log()?.append(self.next, record)?;
        if won {
            self.next += 1;
        } else {
            self.node_state.tell_host(ToHost::Fenced);
        }
        Ok(won)
    }

    fn commit_log(&self) -> Result<CommitLog> {
        CommitLog::open(
            &self.node_state.spec.state,
            &format!("{}-{}", self.node_state.id, self.view().epoch),
        )
    }

    fn runtime(&self) -> Result<Arc<JobRuntime>> {
        self.node_state.runtime.get().cloned().context("the plan has not been loaded")
    }
}
