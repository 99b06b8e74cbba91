//! The leader's calls to storage. Every one blocks, and any may find that the epoch is over.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context as _, Result};
use logstep_collective::view::View;
use logstep_io::process;
use logstep_protocol::{
    coordinator::{Effect, Outcome},
    message::{
        local::{Ending, ToHost},
        orders::WriteId,
        record::{EpochRecord, Halt, Record, Sealed},
        usage::Usage,
    },
    saved::{
        files::{Change, Content},
        ledger::Ledger,
        progress::Progress,
    },
    snapshot::PhaseWriter,
};
use logstep_store::{anchor::WrongMount, run};

use super::publication::{Asked, Next, Publication};
use crate::{
    date::unix_ms,
    launch::resume,
    node::{
        blocking::blocking,
        node_state::NodeState,
        runtime::{JobRuntime, RuntimeSlot},
        steps,
    },
    output::{self, Fate, Filled, Staged, Staging},
    shared,
    state::{cleanup, commit_log::CommitLog, files, manifests, plans},
};

const NOT_RECOVERED: &str = "the commit log has not been read";

/// Writes the records of one epoch.
pub struct Committer {
    node_state: Arc<NodeState>,
    runtime: RuntimeSlot,
    opening: Arc<EpochRecord>,
    /// The position of the next record. If another writer takes it, a new epoch has fenced this
    /// one.
    next: u64,
    /// Missing until the log has been read.
    phases: Option<PhaseWriter>,
    staged: Option<(WriteId, Staged)>,
    publication: Option<Publication>,
    /// The links to shared files that earlier launches left, as of when the log was read.
    stale_links: Vec<PathBuf>,
    /// The resources used since the last record.
    usage: Usage,
}

impl Committer {
    pub fn new(
        node_state: Arc<NodeState>,
        runtime: RuntimeSlot,
        opening: Arc<EpochRecord>,
        next: u64,
    ) -> Self {
        Self {
            node_state,
            runtime,
            opening,
            next,
            phases: None,
            staged: None,
            publication: None,
            stale_links: Vec::new(),
            usage: Usage::default(),
        }
    }

    pub fn view(&self) -> &View {
        &self.opening.view
    }

    pub fn log_len(&self) -> u64 {
        self.next
    }

    /// Rebuilds the ledger from the log, and starts deleting what earlier epochs left behind.
    /// Returns no ledger if that failed, and has then halted the launch.
    pub fn catch_up(mut self) -> (Self, Option<Ledger>) {
        let ledger = self.recover().map(Some);
        let ledger = self.or_halt(ledger);
        (self, ledger)
    }

    /// Carries out an effect. Returns `None` if the epoch is over, and has then told the host why.
    pub fn carry_out(&mut self, effect: Effect, usage: Usage) -> Option<Outcome> {
        self.usage.add(usage);
        let outcome = match effect {
            Effect::Commit { change, progress } => self.commit(change, progress),
            Effect::PrepareOutput { write_id } => self.stage(write_id).map(Some),
            Effect::Seal { files, progress } => self.seal(files, progress),
            Effect::Publish { is_done } => self.publish(is_done),
            Effect::Halt(halt) => {
                self.halt(halt);
                Ok(None)
            }
        };
        self.or_halt(outcome)
    }

    /// Ends the launch, even if storage will not take the record.
    pub fn halt(&mut self, halt: Halt) {
        // If this node's host has been killed, the error probably comes from its shared files being
        // gone. That must not fail the whole job.
        if !process::shows_its_files(self.node_state.host_pid) {
            return;
        }
        let record = Record::Halt(halt.clone());
        let won = self.commit_log().append_last(self.next, &record);
        self.node_state.tell_host(match won {
            Ok(false) => ToHost::Fenced,
            Err(_) if self.opening.view.hosts.len() > 1 => ToHost::CannotRecord(halt),
            _ => ToHost::Ended(Ending::Halted(halt)),
        });
    }

    fn or_halt<T>(&mut self, result: Result<Option<T>>) -> Option<T> {
        result.unwrap_or_else(|error| {
            if !self.hand_over(&error) {
                self.halt(Halt::Failed(self.node_state.describe(&error)));
            }
            None
        })
    }

    /// Has this node's host resign if a failure comes of a wrong mount, and says whether that leaves
    /// the job to another.
    fn hand_over(&self, error: &anyhow::Error) -> bool {
        let wrong_now =
            || WrongMount::of(&self.runtime.get()?.folders.check_mounts().err()?).cloned();
        let Some(wrong) = files::wrong_mount_in(error).cloned().or_else(wrong_now) else {
            return false;
        };
        self.node_state.tell_host(ToHost::WrongMount(wrong.to_string()));
        self.view().hosts.len() > 1
    }

    fn recover(&mut self) -> Result<Ledger> {
        let (runtime, state) = (self.runtime()?, &self.node_state.spec.state);
        let (launch, shape) = (self.opening.launch.id, &runtime.plan.shape);
        let logged = self.commit_log().ledger(self.next)?;
        let logged = logged.unwrap_or_else(|| Ledger::new(launch, shape.clone()));
        let mut ledger = logged.clone();
        if ledger.launch() != launch {
            self.stale_links = shared::left_by_other_launches(state, launch);
            // The plan was checked against the saved work before this launch's first epoch. Check
            // again, since the previous launch may have saved more after that.
            let planned = plans::read_dependencies(state, launch)?;
            let bad = self.commit_log().bad_tasks(self.next)?;
            ledger =
                resume::check(state, ledger, &bad, &planned)?.resumed_by(launch, shape.clone());
        }
        self.phases = Some(PhaseWriter::new(ledger.clone()));

        // Sweep by the ledger as it is in the log. Work that this launch drops must keep its files
        // until a record says so.
        let opening = self.opening.clone();
        drop(blocking(move || cleanup::sweep(&opening.view, &logged, &runtime.folders)));
        Ok(ledger)
    }

    fn commit(&mut self, change: Change, progress: Progress) -> Result<Option<Outcome>> {
        let (folders, epoch) = (self.runtime()?.folders.clone(), self.view().epoch);
        let phases = self.phases.as_mut().context(NOT_RECOVERED)?;
        let entry = manifests::entry_for(&change, epoch, phases.ledger(), &folders)?;
        let (record, released) =
            phases.record(entry, progress, std::mem::take(&mut self.usage), unix_ms());
        let ledger = Box::new(phases.ledger().clone());
        if !self.append(&record)? {
            return Ok(None);
        }
        // These links were listed before this record was appended, so none belongs to a later
        // launch.
        let stale_links = std::mem::take(&mut self.stale_links);
        if !released.is_empty() || !stale_links.is_empty() {
            drop(blocking(move || {
                cleanup::release(&released, &folders);
                files::delete_all(&stale_links);
            }));
        }
        Ok(Some(Outcome::Committed(ledger)))
    }

    fn stage(&mut self, write_id: WriteId) -> Result<Outcome> {
        let (runtime, epoch) = (self.runtime()?, self.view().epoch);
        let ledger = self.phases.as_ref().context(NOT_RECOVERED)?.ledger();
        let staging = Staging {
            job: runtime.job(),
            cx: &runtime.context(),
            layout: &runtime.plan.layout,
            folders: &runtime.folders,
            name: &files::staging_name(epoch, write_id),
            nodes: self.view().node_count(),
        };
        let parts = manifests::parts(ledger, &runtime.folders).map_err(anyhow::Error::from);
        match parts.and_then(|it| output::stage(staging, it, || runtime.pack(epoch, write_id))) {
            Ok((staged, assembly)) => {
                self.staged = Some((write_id, staged));
                Ok(Outcome::Staged(assembly))
            }
            Err(error) if matches!(error.downcast_ref(), Some(run::Error::Damaged { .. })) => {
                Ok(Outcome::Damaged(steps::failed(&self.node_state, [error]).damaged))
            }
            Err(error) => Err(error),
        }
    }

    fn seal(&mut self, files: Vec<Content>, progress: Progress) -> Result<Option<Outcome>> {
        let (write_id, staged) = self.staged.take().context("nothing has been staged")?;
        let runtime = self.runtime()?;
        let name = files::staging_name(self.view().epoch, write_id);
        let staging = runtime.folders.out.path().join(&name);
        let Filled { list, bytes, unread, bytes_to_read } = staged.complete(files)?;
        runtime.folders.sync_staging()?;
        // Count the last check's reads in advance, since no record follows the seal.
        self.usage.storage_read_bytes += bytes_to_read;
        let (output, usage) =
            (self.node_state.spec.output.clone(), std::mem::take(&mut self.usage));
        let sealed = Sealed {
            staging,
            output,
            list,
            bytes,
            checked: Some(staged.dates.linked),
            progress,
            usage,
            tables: staged.tables,
            warnings: staged.warnings,
            unix_ms: unix_ms(),
        };
        if !self.append(&Record::Sealed(sealed.clone()))? {
            return Ok(None);
        }
        let manifests = self.phases.iter().flat_map(|phases| phases.ledger().all_manifests());
        let work_files = manifests.map(|manifest| manifest.pieces).sum();
        let (nodes, date, asked) = (self.view().node_count(), staged.dates.written, Asked::Nothing);
        self.publication =
            Some(Publication { name, sealed, unread, date, nodes, work_files, asked });
        self.publish(false)
    }

    fn publish(&mut self, is_done: bool) -> Result<Option<Outcome>> {
        let mut publication = self.publication.take().context("nothing has been sealed")?;
        let (runtime, commit_log) = (self.runtime()?, self.commit_log());
        let state = &self.node_state.spec.state;
        let ending = match publication.advance(is_done, state, &commit_log, &runtime.folders) {
            Ok(Next::Delegate(ops)) => {
                self.publication = Some(publication);
                return Ok(Some(Outcome::Delegated(ops)));
            }
            Ok(Next::Done(Fate::Published)) => Ending::Complete,
            Ok(Next::Done(Fate::Withdrawn(problem))) => {
                return Ok(Some(Outcome::Withdrawn(publication.name, problem)));
            }
            Err(error) if self.hand_over(&error) => return Ok(None),
            // No record may follow a valid seal, so this failure is reported to the host but not
            // logged.
            Err(error) => Ending::Halted(Halt::Failed(self.node_state.describe(&error))),
        };
        shared::sweep(state, &self.view().hosts);
        self.node_state.tell_host(ToHost::Ended(ending));
        Ok(None)
    }

    /// Says whether the record is durable. If not, a later epoch has fenced this one.
    fn append(&mut self, record: &Record) -> Result<bool> {
        let won = self.commit_log().append(self.next, record)?;
        if won {
            self.next += 1;
        } else {
            self.node_state.tell_host(ToHost::Fenced);
        }
        Ok(won)
    }

    fn commit_log(&self) -> CommitLog {
        let writer = format!("{}-{}", self.node_state.id, self.view().epoch);
        CommitLog::anchored(&self.node_state.anchor, &writer)
    }

    fn runtime(&self) -> Result<Arc<JobRuntime>> {
        self.runtime.get().cloned().context("the plan has not been loaded")
    }
}
