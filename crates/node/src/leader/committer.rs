//! The leader's calls to storage. Every one blocks, and any may find that the epoch is over.

mod deliveries;
mod last_copies;
mod publishing;

use std::{
    collections::{BTreeSet, HashMap},
    io, mem,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Error, Result};
use logstep_api::{Input, Stage, parallel};
use logstep_host::messages::{Ending, ToHost};
use logstep_inputs::{
    names::{disputed, tables},
    receipts::{
        audit::{Audit, Scope},
        store,
    },
    shared, used,
};
use logstep_io::pulse;
use logstep_io::time::Instant;
use logstep_output::{self as output, FirstPass, Round, Staged, Staging, delivery::Batch};
use logstep_protocol::{
    coordinator::{Effect, Litter, Outcome, OutputOutcome},
    file_names::writer_and_serial,
    message::{
        orders::WriteId,
        record::{EpochRecord, Halt, Record, Sealed},
        usage::{Usage, add_counters},
    },
    saved::{
        entry::Entry,
        files::{Change, Content},
        intake::{Intake, Reading},
        ledger::Ledger,
        manifest::{Manifest, ManifestId},
        progress::Progress,
    },
    snapshot::PhaseWriter,
};
use logstep_state::{
    cleanup,
    date::unix_ms,
    errors::{may_come_of_a_mount, wrong_mount_in},
    files, groups, manifests,
    milestones::Milestone,
    plans, resume,
};
use logstep_store::{anchor::WrongMount, ranges::RangeSet};
use logstep_timing::Outages;

use super::epoch_writer::{EpochWriter, Stop};
use crate::{
    blocking::blocking, receipt_book::of_shared_files, runtime::JobRuntime, steps::damage_in,
};

/// The leader is quick to read the openings of so many epochs.
const FEW_EPOCHS: u32 = 32;

/// Each costs several round trips to storage.
const MANIFESTS_AT_ONCE: usize = 4;

/// Writes the records of one epoch.
pub struct Committer {
    writer: EpochWriter,
    runtime: Arc<JobRuntime>,
    phases: PhaseWriter,
    output: Output,
    /// Those for which the folder of the output, or of a delivery, has been begun again.
    outages: Outages,
    /// The links to shared files that earlier launches left, as of when the log was read.
    stale_links: Vec<PathBuf>,
    /// The manifests of work that `--overwrite` has superseded. They are not released.
    spared: BTreeSet<ManifestId>,
    /// The resources used since the last record.
    usage: Usage,
    /// The last folder that it sealed was withdrawn for a file that this host could not read.
    has_failed_to_read_a_seal: bool,
    /// What every task has read of the shared files, once that has been worked out.
    shared_readings: Option<Vec<Reading>>,
    /// The plan's, once an audit has needed them.
    inputs: Option<Vec<Input>>,
    /// What the audit of the inputs has to tell the user.
    warning: Option<String>,
    census: used::Census,
    /// For each node, the serial number of the last of its own files that a record of this epoch names.
    last_named: HashMap<String, u64>,
    /// Present if the job delivers.
    dispatch: Option<deliveries::Dispatch>,
}

/// How far the output has come.
#[derive(Default)]
enum Output {
    #[default]
    Unstaged,
    /// The groups are those of a delivery, if it is for one.
    Auditing(WriteId, Option<RangeSet>, Box<Audit>),
    Delivering(Box<Batch>),
    Staged(String, Box<Staged>),
    /// The nodes have been at their share of publishing it since then.
    Sealed(String, Box<Sealed>, Instant),
    Published(Box<Sealed>),
}

impl Committer {
    /// Rebuilds the ledger from the log, and starts deleting what earlier epochs left behind. Returns
    /// `None` if that failed, and has then told the host, or if it is no longer wanted.
    pub fn recover(
        writer: EpochWriter,
        runtime: Arc<JobRuntime>,
        is_wanted: impl Fn() -> bool,
    ) -> Option<(Self, Ledger)> {
        let recovered = writer.outlast(|| {
            let read = read_ledger(&writer, &runtime, &is_wanted)?;
            let dispatch = deliveries::Dispatch::open(&writer, &runtime, &read.0)?;
            Ok((read, dispatch))
        });
        if !is_wanted() {
            return None;
        }
        let ((ledger, stale_links, spared), dispatch) =
            recovered.map_err(|error| stop(&writer, &runtime, error.into())).ok()?;
        let (phases, output, usage) =
            (PhaseWriter::new(ledger.clone()), Output::Unstaged, Usage::default());
        let has_failed_to_read_a_seal = false;
        Some((
            Self {
                census: used::Census::default(),
                last_named: HashMap::new(),
                dispatch,
                writer,
                runtime,
                phases,
                output,
                outages: Outages::default(),
                stale_links,
                spared,
                usage,
                has_failed_to_read_a_seal,
                shared_readings: None,
                warning: None,
                inputs: None,
            },
            ledger,
        ))
    }

    pub fn log_len(&self) -> u64 {
        self.writer.log_len()
    }

    /// See [`EpochWriter::handle_revision`].
    pub fn handle_revision(&mut self, opening: Arc<EpochRecord>, position: u64) {
        self.writer.handle_revision(opening, position);
    }

    /// Carries out an effect. Returns `None` if the epoch is over, and has then told the host why.
    pub fn carry_out(&mut self, effect: Effect, usage: Usage) -> Option<Outcome> {
        self.usage.add(usage);
        let is_phase = matches!(effect, Effect::Commit { .. });
        let outcome = match (effect, mem::take(&mut self.output)) {
            (
                effect @ (Effect::Commit { .. } | Effect::Halt(_)),
                Output::Sealed(..) | Output::Published(_),
            ) => {
                unreachable!("{effect:?} would follow the seal")
            }
            (Effect::Halt(halt), _) => Err(Stop::Halt(halt)),
            (Effect::Commit { changes, counters, progress, litter }, output) => {
                self.output = output;
                add_counters(&mut self.usage.counters, counters);
                self.commit(&changes, progress).inspect(|_| {
                    self.sweep(&changes, litter);
                    self.dispatch.iter_mut().for_each(|it| it.handle_commit(self.phases.ledger()));
                })
            }
            (
                Effect::PrepareOutput { write_id },
                Output::Unstaged
                | Output::Auditing(..)
                | Output::Delivering(_)
                | Output::Staged(..),
            ) => self.start_audit(write_id, None),
            (Effect::PrepareDelivery { write_id, groups, outbox }, _) => {
                self.dispatch.iter_mut().for_each(|it| it.wanted_outbox = outbox);
                self.start_audit(write_id, Some(groups))
            }
            (Effect::Audited(findings), Output::Auditing(write_id, groups, mut audit)) => {
                audit.handle(findings);
                self.audit(write_id, groups, audit)
            }
            (Effect::Joined(stretches), Output::Delivering(batch)) => {
                self.advance_delivery(batch, stretches)
            }
            (Effect::Joined(stretches), Output::Staged(name, staged)) => {
                self.next_round(name, staged, stretches).map_err(Stop::from)
            }
            (Effect::Seal { progress }, Output::Staged(name, staged)) => {
                let is_shared = staged.has_many_files() && self.writer.opening.view.hosts.len() > 1;
                self.seal(&name, *staged, progress).and_then(|sealed| match is_shared {
                    true => self.start_unlinking(name, sealed),
                    false => self.publish(name, sealed, None),
                })
            }
            (Effect::Unlinked, Output::Sealed(name, sealed, _)) => {
                self.start_checking(name, *sealed)
            }
            (Effect::Checked(sound), Output::Sealed(name, sealed, since)) => {
                self.publish(name, *sealed, Some(FirstPass { sound, time: since.elapsed() }))
            }
            (Effect::Conclude, Output::Published(sealed)) => Err(self.conclude(&sealed)),
            (effect, _) => unreachable!("{effect:?} is out of order"),
        };
        match outcome {
            // A record that has met an error may be in the log all the same, so no other may take its place.
            Err(Stop::Error(error))
                if !is_phase
                    && !self.writer.is_in_doubt()
                    && self.writer.wait_out(&error, &mut self.outages) =>
            {
                Some(Outcome::Output(OutputOutcome::Abandoned))
            }
            outcome => outcome.map_err(|why| stop(&self.writer, &self.runtime, why)).ok(),
        }
    }

    fn commit(&mut self, changes: &[Change], progress: Progress) -> Result<Outcome, Stop> {
        let folders = self.runtime.folders.clone();
        let entries = self.entries_for(changes)?;
        let (host, mut damage) = (self.runtime.node_state.uplink.id.host, Vec::new());
        if let [discard @ Entry::Discarded(loss)] = &entries[..] {
            let errors = manifests::damage_behind(discard, self.phases.ledger(), &folders);
            damage =
                errors.into_iter().map(|it| damage_in(it.into(), host)).collect::<Result<_>>()?;
            self.keep_last_copies(loss)?;
        }
        let added = || entries.iter().filter_map(Entry::manifest);
        let new_manifests = Vec::from_iter(added().map(Manifest::file));
        let saves_files = added().any(|it| it.has_appended);
        let intake = changes.iter().fold(Intake::default(), |all, it| all.plus(&it.intake()));
        let receipts = self.save_receipts(intake)?;
        let (mut record, mut released) =
            self.phases.record(entries, receipts, progress, mem::take(&mut self.usage), unix_ms());
        if let (Record::Phase(phase), Some(_)) = (&mut record, &self.runtime.use_table) {
            phase.use_census =
                Some(self.writer.outlast(|| self.census.take(&self.writer.log(), phase.launch))?);
        }
        self.writer.append(&record).inspect_err(|why| {
            // If the job is complete by now, nobody else will sweep.
            for manifest in new_manifests.iter().filter(|_| matches!(why, Stop::Fenced)) {
                cleanup::remove_manifest(manifest, &folders, &self.writer.log());
            }
        })?;
        if saves_files {
            self.leave_milestone();
        }
        // These links were listed before this record was appended, so none belongs to a later
        // launch.
        let stale_links = mem::take(&mut self.stale_links);
        released.retain(|manifest| !self.spared.contains(&manifest.id));
        if !released.is_empty() || !stale_links.is_empty() {
            let log = self.writer.log();
            drop(blocking(move || {
                cleanup::release(&released, &folders, &log);
                files::delete_all(&stale_links);
            }));
        }
        let ledger = Box::new(self.phases.ledger().clone());
        Ok(if damage.is_empty() {
            Outcome::Committed(ledger)
        } else {
            Outcome::Unlocated(ledger, damage)
        })
    }

    /// Starts to delete the `litter`, now that these `changes` are durable.
    fn sweep(&mut self, changes: &[Change], Litter { files, nodes, packs }: Litter) {
        for (node, serial) in
            changes.iter().flat_map(Change::files).filter_map(|it| writer_and_serial(it))
        {
            let last = self.last_named.entry(node.to_owned()).or_default();
            *last = serial.max(*last);
        }
        let lost = Vec::from_iter(
            nodes.into_iter().map(|it| (it, self.last_named.remove(&it.to_string()))),
        );
        if !lost.is_empty() || !packs.is_empty() || !files.is_empty() {
            let (epoch, folders, log) =
                (self.writer.opening.view.epoch, self.runtime.folders.clone(), self.writer.log());
            drop(blocking(move || {
                cleanup::sweep_within(epoch, &lost, (&packs, &files), &folders, &log)
            }));
        }
    }

    /// The entries of one record. On return, their manifests are durable.
    fn entries_for(&self, changes: &[Change]) -> Result<Vec<Entry>> {
        let (writer, runtime, ledger) = (&self.writer, &self.runtime, self.phases.ledger());
        let (epoch, check_job) =
            (writer.opening.view.epoch, || writer.log().check_id(writer.log_len()));
        let write =
            |it: &Change| manifests::entry_for(it, epoch, ledger, &runtime.folders, check_job);
        let write_all =
            || parallel::map_on(MANIFESTS_AT_ONCE, changes, write).into_iter().collect();
        let mut entries: Vec<_> = writer.outlast(write_all)?;
        for (entry, change) in entries.iter_mut().zip(changes) {
            if let (Entry::Reduced(saved), Change::Reduced(wave)) = (entry, change)
                && runtime.plan.shape.has_groups(wave.stage)
            {
                saved.warnings =
                    groups::warnings_in(&wave.appended, runtime.job(), &runtime.context())?;
            }
        }
        Ok(entries)
    }

    /// For the last record. Only named groups' files may be the last copies of their inputs.
    fn leave_milestone(&self) {
        if self.runtime.plan.shape.has_named_groups() {
            let (opening, position) = (&self.writer.opening, self.writer.log_len() - 1);
            Milestone { epoch: opening.view.epoch, launch: opening.launch.id, position }
                .leave(&self.runtime.folders);
        }
    }

    fn save_receipts(&mut self, mut intake: Intake) -> Result<Intake> {
        if !intake.tasks.is_empty() {
            let (launch, cx) = (&self.writer.opening.launch, self.runtime.context());
            let shared = self.shared_readings.take();
            let shared = shared.map_or_else(|| of_shared_files(launch, cx.shared_dir()), Ok)?;
            intake.readings.extend_from_slice(self.shared_readings.insert(shared));
        }
        let anchor = &self.runtime.node_state.files.anchor;
        self.writer.outlast(|| store::save(intake.clone(), store::IN_A_RECORD, anchor))
    }

    fn start_audit(
        &mut self,
        write_id: WriteId,
        groups: Option<RangeSet>,
    ) -> Result<Outcome, Stop> {
        let (spec, launch) = (&self.runtime.node_state.spec, &self.writer.opening.launch);
        if !spec.job.takes_receipts() && launch.files_with_receipts().next().is_none() {
            return self.stage(write_id, groups);
        }
        let (ledger, records) = (self.phases.ledger(), self.writer.first..self.writer.log_len());
        let of_groups = |groups| ledger.shape().units_of(Stage::FIRST, groups);
        let tasks = groups.as_ref().map_or_else(|| ledger.saved_tasks(), of_groups);
        let tasks = tasks.within(&ledger.known_tasks());
        // They are needed only if the project has been moved, so the job does not fail for want of them.
        let inputs = self.inputs.get_or_insert_with(|| {
            plans::read_dependencies(&spec.state, launch.id).map(|it| it.inputs).unwrap_or_default()
        });
        let (log, work) = (&self.writer.log(), self.runtime.folders.runs.path());
        let scope = Scope { launch, log, records, tasks, inputs, work };
        let audit = Audit::new(scope, &while_leading(&self.writer, &self.runtime))?;
        self.audit(write_id, groups, Box::new(audit))
    }

    fn audit(
        &mut self,
        write_id: WriteId,
        groups: Option<RangeSet>,
        mut audit: Box<Audit>,
    ) -> Result<Outcome, Stop> {
        let (job, nodes) = (self.runtime.job(), self.writer.opening.view.node_count());
        let round = audit.next_round(job, nodes, &while_leading(&self.writer, &self.runtime))?;
        if round.is_empty() {
            self.warning = match audit.verdict() {
                Err(halt) if groups.is_some() => {
                    return Ok(Outcome::Output(OutputOutcome::Objection(halt)));
                }
                verdict => verdict.map_err(Stop::Halt)?,
            };
            return self.stage(write_id, groups);
        }
        self.output = Output::Auditing(write_id, groups, audit);
        Ok(Outcome::Output(OutputOutcome::Auditing(round)))
    }

    /// Makes the folder of a delivery of some `groups`, or else that of the job's output.
    fn stage(&mut self, write_id: WriteId, groups: Option<RangeSet>) -> Result<Outcome, Stop> {
        let (runtime, view) = (&self.runtime, &self.writer.opening.view);
        let node_state = &runtime.node_state;
        let tick = || _ = pulse::beat();
        used::check_agreement(
            &node_state.spec,
            &node_state.files.anchor,
            self.writer.opening.launch.id,
            view.hosts.len() + view.excluded.len(),
            &tick,
        )?;
        let name = files::staging_name(view.epoch, write_id, self.writer.opening.launch.id);
        if let Some(groups) = groups {
            disputed::check(&node_state.files.anchor, &self.writer.opening.launch)?;
            return self.stage_delivery(&name, &groups);
        }
        tables::check(
            &node_state.files.anchor,
            &node_state.spec.options,
            &self.writer.opening.launch,
            &tick,
        )?;
        disputed::settle(&node_state.files.anchor, &self.writer.opening.launch)?;
        if let Some(dispatch) = &mut self.dispatch {
            dispatch.close(self.phases.ledger(), &self.writer, runtime)?;
        }
        let staging = Staging {
            job: runtime.job(),
            cx: &runtime.context(),
            layout: &runtime.plan.layout,
            folders: &runtime.folders,
            name: &name,
            nodes: view.node_count(),
            launch: self.writer.opening.launch.id,
        };
        let parts =
            manifests::saved_output(self.phases.ledger(), &runtime.folders).map_err(Error::from);
        let twins = self
            .dispatch
            .as_ref()
            .zip(parts.as_ref().ok())
            .map(|(it, saved)| it.twins_of(&saved.appended));
        let staged =
            parts.and_then(|it| output::stage(staging, it, || runtime.pack(view.epoch, write_id)));
        match (staged.map(Box::new), twins.filter(|it| !it.is_empty())) {
            (Ok(staged), Some(twins)) if !staged.is_joined() => {
                self.output = Output::Staged(name, staged);
                Ok(Outcome::Output(OutputOutcome::Sharing(twins)))
            }
            (Ok(staged), _) => Ok(self.next_round(name, staged, Vec::new())?),
            (Err(error), _) => self.report_damage(error),
        }
    }

    /// Fails unless the error is about a damaged file.
    fn report_damage(&self, error: Error) -> Result<Outcome, Stop> {
        let damage = damage_in(error, self.runtime.node_state.uplink.id.host)?;
        Ok(Outcome::Output(OutputOutcome::Damaged(vec![damage])))
    }

    fn next_round(
        &mut self,
        name: String,
        mut staged: Box<Staged>,
        stretches: Vec<Content>,
    ) -> Result<Outcome> {
        let round = staged.advance(stretches)?;
        self.output = Output::Staged(name, staged);
        Ok(Outcome::Output(match round {
            Round::Joins(ops) => OutputOutcome::Joining(ops),
            Round::Links(ops) => OutputOutcome::Staged(ops),
        }))
    }
}

/// Notes that long work gets on, and fails once the node has heard of a later epoch.
fn while_leading(
    writer: &EpochWriter,
    JobRuntime { node_state, .. }: &JobRuntime,
) -> impl Fn(u64) -> io::Result<()> + Sync {
    let epoch = writer.opening.view.epoch;
    move |_| {
        pulse::beat();
        match node_state.files.epoch() > epoch {
            true => Err(io::Error::other("a later epoch has begun")),
            false => Ok(()),
        }
    }
}

/// Gives the ledger for this launch, the links that earlier launches have left, and the manifests to spare.
fn read_ledger(
    writer: &EpochWriter,
    runtime: &Arc<JobRuntime>,
    is_wanted: impl Fn() -> bool,
) -> Result<(Ledger, Vec<PathBuf>, BTreeSet<ManifestId>)> {
    let (state, log) = (&runtime.node_state.spec.state, writer.log());
    let (launch, shape) = (writer.opening.launch.id, &runtime.plan.shape);
    let records = match writer.opening.view.epoch.0 {
        ..FEW_EPOCHS => writer.log_len(),
        _ => log.before_last_openings(writer.log_len(), launch)?,
    };
    let logged =
        log.ledger_while(records, is_wanted)?.unwrap_or_else(|| Ledger::new(launch, shape.clone()));
    let (mut ledger, mut stale_links) = (logged.clone(), Vec::new());
    if ledger.launch() != launch {
        stale_links = shared::left_by_other_launches(state, launch);
        // The plan was checked against the saved work before this launch's first epoch. Check
        // again, since the previous launch may have saved more after that.
        let planned = plans::read_dependencies(state, launch)?;
        ledger = resume::check(state, ledger, &planned)?.resumed_by(launch, shape.clone());
    }
    // Sweep by the ledger as it is in the log. Work that this launch drops must keep its files
    // until a record says so.
    let (opening, runtime) = (writer.opening.clone(), runtime.clone());
    let superseded = opening.launch.superseded.iter().flat_map(|&at| log.ledger(at).transpose());
    let mut kept: Vec<_> = superseded.collect::<Result<_>>()?;
    let spared = kept.iter().flat_map(Ledger::all_manifests).map(|it| it.id).collect();
    kept.push(logged);
    drop(blocking(move || cleanup::sweep(&opening.view, launch, &kept, &runtime.folders, &log)));
    Ok((ledger, stale_links, spared))
}

/// Records why the epoch is over, where that is possible, and tells the host.
fn stop(writer: &EpochWriter, runtime: &JobRuntime, why: Stop) {
    let node_state = &runtime.node_state;
    let failed = |error| Halt::Failed(node_state.uplink.describe(error));
    match &why {
        Stop::Fenced => node_state.uplink.tell_host(ToHost::Fenced),
        Stop::Astray(error) => {
            node_state.uplink.tell_host(ToHost::Ended(Ending::Halted(failed(error))));
        }
        // The coordinator takes an error on the only member for one that every host would meet. If
        // it comes of that member's mount, a host outside the view may still finish the job.
        Stop::Halt(Halt::Failed(_) | Halt::BadReducer(_))
            if writer.opening.view.hosts.len() == 1 && hand_over(runtime, None) => {}
        Stop::Halt(halt) => writer.halt(halt.clone()),
        // A later epoch may have swept this one's files away, and will meet any error that is real.
        Stop::Error(_) | Stop::Sealed(Err(_))
            if node_state.files.epoch() > writer.opening.view.epoch => {}
        Stop::Error(error) | Stop::Sealed(Err(error)) if hand_over(runtime, Some(error)) => {}
        // With several hosts an error may be this one's alone, which its host finds out before it ends the launch.
        Stop::Error(error) | Stop::Sealed(Err(error))
            if writer.opening.view.hosts.len() > 1 && may_come_of_a_mount(error) =>
        {
            let cause = node_state.uplink.describe(error);
            node_state.uplink.tell_host(ToHost::CannotCommit { cause, may_pass: false });
        }
        Stop::Error(error) => writer.halt(failed(error)),
        // This launch may add no record after its seal, so a failure is only reported to the host.
        Stop::Sealed(published) => {
            shared::sweep(&node_state.spec.state, &writer.log(), &writer.opening.view.hosts);
            if published.is_ok() {
                used::sweep(&node_state.spec, &writer.log(), writer.opening.launch.id);
            }
            let failure = published.as_ref().err().map(failed);
            node_state
                .uplink
                .tell_host(ToHost::Ended(failure.map_or(Ending::Complete, Ending::Halted)));
        }
    }
}

/// Has this node's host resign if a failure comes of a wrong mount, and says whether that leaves the
/// job to another.
fn hand_over(runtime: &JobRuntime, error: Option<&Error>) -> bool {
    let wrong_now = || WrongMount::of(&runtime.folders.check_mounts().err()?).cloned();
    let hides_plans = || files::check_state_mounts(&runtime.node_state.files.anchor).err();
    let wrong = error.and_then(wrong_mount_in).cloned().or_else(wrong_now).or_else(hides_plans);
    let Some(wrong) = wrong else {
        return false;
    };
    runtime.node_state.uplink.tell_host(ToHost::WrongMount(wrong.0.clone()));
    runtime.node_state.uplink.has_company
}
