//! Preparing a launch: what is settled and written once, before its first epoch.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]
#![expect(missing_docs, reason = "public only to the engine's other crates")]

pub mod again;
pub mod agreement;
mod command;
mod copies;
pub mod deliveries;
mod discarded_work;
mod earlier_run;
mod edits;
mod finished;
mod freeze;
pub mod history;
pub mod look;
mod lost_inputs;
mod mounts;
pub mod out_folder;
pub mod overwrite;
pub mod peers;
mod planned;
mod rerun;
pub mod safeguards;
mod shared_folders;
mod survey;
pub mod undo;
mod upgrade;
mod vanished;
pub mod work_access;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use logstep_inputs::listing::checks::Preview;
use logstep_protocol::message::record::{FolderMark, Launch, OldOutput};
use logstep_state::{
    JobSpec, cleanup,
    date::unix_ms,
    files::{self, Folders},
    machine::Machine,
    ownership,
    plans::{self, NodePlan},
    warn,
};
use logstep_store::{anchor::Anchor, ranges::RangeSet};

use self::{
    command::settings,
    freeze::Settled,
    overwrite::Unconfirmed,
    peers::Peers,
    survey::{Survey, survey},
};
pub use self::{
    command::{check_can_resume, check_input_options, check_settings},
    earlier_run::{check_none_is_at_stake, is_still_running},
    finished::{Doubts, Unpublished, check_completion, finish, is_late_edit, would_stand},
    lost_inputs::{check_after_finished_job, check_beside_unfinished_job},
    planned::{
        Discard, Planned, complete, name_shared_files, note_own_deliveries, plan, plan_of_job,
    },
    rerun::{Disputed, Unchecked},
    survey::{examine, is_needless},
};

/// So many tables of mounts, the commonest, are heard before a launch. Any others are heard as it runs.
const TABLES: usize = 8;

/// Where the log stands, for a host that is about to launch.
#[derive(Clone, Copy)]
pub struct Outset {
    /// How many records it has.
    pub records: u64,
    /// The launch whose work `--overwrite` may discard, if any.
    pub overwrites: Option<u64>,
    /// How many hosts have started, of how many that the user has named.
    pub hosts: (usize, usize),
}

/// Plans the job, has other hosts confirm the plan, and writes it to storage for all.
/// An error is a refusal to show to the user, and leaves the log unchanged.
pub fn prepare(
    spec: &JobSpec,
    anchor: &Anchor,
    outset: Outset,
    peers: &mut Peers,
) -> Result<Launch> {
    let ((started, named), unix_ms) = (outset.hosts, unix_ms());
    let Settled { id, frozen, survey, witnesses, heard, stranger } =
        freeze::settle(spec, anchor, outset, peers)?;
    if let Some(opening) = &survey.undoes {
        let is_own = |address| peers.includes(address);
        earlier_run::check_has_ended(
            spec,
            anchor,
            (opening, outset.records),
            survey.discard.is_some(),
            is_own,
        )?;
    }
    warn(&survey.warnings);
    let withdraws = survey.withdraws;
    let Survey { planned, discard, replaces, superseded, last_mark, sealed, out, preview, .. } =
        survey;
    // One host may have a wrong mount, a stale cache, or the command of an earlier run.
    if let Some(discard) = discard.as_ref().filter(|_| named > 1) {
        ensure!(
            witnesses > 1 && 2 * started.max(witnesses) > named,
            Unconfirmed(discard.account.clone())
        );
    }
    ensure!(
        withdraws.is_none() || named == 1 || witnesses > 1,
        "the job in {} only awaits its rename, and no other host finds it changed: check every host's command",
        spec.state.display()
    );
    let folders = Folders::new(anchor, &out, Arc::default());
    if spec.options.series.is_some() {
        ownership::leave_closing_to_outer(anchor.home())?;
    }
    work_access::make_private(&spec.output, anchor.home(), &folders)?;
    folders.create_after(sealed)?;
    work_access::close(anchor.home(), &folders)?;
    if replaces.is_some() {
        out_folder::check_can_be_set_aside(&spec.output, &out)?;
    }
    work_access::inherit_from_output(&spec.output, &out)?;
    out_folder::stripe(&spec.output, &folders);
    let state_mark = mark_of(anchor)?;
    let is_copy = last_mark.zip(state_mark).is_some_and(|(was, is)| was.differs_from(is));
    if is_copy {
        shared_folders::check_all_have_moved(
            spec,
            anchor,
            anchor.home(),
            witnesses > 1,
            stranger,
            peers,
        )?;
    }
    let is_seconded = shared_folders::is_out_shared(spec, anchor, &out, witnesses > 1, peers)?;
    if !is_seconded {
        shared_folders::check_are_as_before(spec, anchor, &out, outset.records)?;
    }
    let copies = deliveries::make_destination(spec, &out, |hidden| {
        shared_folders::is_out_shared(spec, anchor, hidden, witnesses > 1, peers).map(drop)
    })?;
    let sight = planned.sight(&out, None)?;
    frozen.warn();
    // Each host of several has done that as it started.
    if logstep_launcher::host_number(&spec.options).is_none() {
        logstep_inputs::names::tables::Table::own().leave(anchor, &spec.options);
    }
    if planned.dependencies.shape.has_named_groups() {
        discarded_work::keep_inherited(spec, &folders, outset.records)?;
        logstep_output::replaced::check_none_is_forgotten(&spec.output)?;
    }
    if let Some(discard) = discard.as_ref().filter(|_| sealed.is_none()) {
        discarded_work::keep_discarded(spec, &folders, outset.records, &discard.tasks)?;
    }
    if let Some(discard) = &discard {
        let way_back = match superseded.last() == Some(&outset.records) {
            true => ". Until the new output is in place, `logstep undo` takes that back",
            false => "",
        };
        warn(&[format!("--overwrite discards {}{way_back}", discard.account)]);
    }

    let Planned { plan, dependencies, mut shared, distrusts_cursors, review, receipts, .. } =
        planned;
    peers.has_read_again = receipts.read_bytes > 0;
    if distrusts_cursors {
        cleanup::remove_cursors(&spec.state);
    }
    let (tasks, seen) = match preview {
        Preview::All(size) => (size.tasks, size),
        Preview::Some(size) => (0, size),
    };
    logstep_inputs::receipts::store::make_folders(anchor, named);
    let sentinel = folders.leave_sentinel(sealed, id)?;
    if let Some(sentinel) = &sentinel {
        peers
            .folders
            .insert(Folders::with_sentinel(anchor, &out, sentinel, Arc::default()))
            .settle();
        copies::note(&out, sentinel);
    }
    let node_plan = NodePlan {
        shape: dependencies.shape.clone(),
        combine: plan.combine,
        layout: plan.layout,
        task_bytes: seen.bytes / seen.tasks.max(1),
        out,
        sentinel,
        data_bytes: plan.data.len(),
        places: dependencies.slots.places(),
        launch: id,
        copies,
        former_names: planned.former_names,
    };
    if let Some(review) = review {
        review.write(spec, anchor, id, outset.records)?;
        logstep_inputs::shared::copies::make(anchor, id, &mut shared)
            .with_context(|| format!("on host {}", logstep_launcher::host_name(&spec.options)))?;
    }
    let data = postcard::to_extend(&plan.sources, plan.data)?;
    shared.push(plans::write(anchor, id, &dependencies, &node_plan, &data)?);
    // This comes last, so that a command which is refused leaves the output as it was.
    withdraws.iter().try_for_each(|sealed| logstep_output::withdraw(anchor, sealed))?;
    Ok(Launch {
        id,
        log: <_>::default(),
        unix_ms,
        machine: Machine::own().description(),
        umask: None,
        settings: settings(spec),
        input_options: spec.job.input_options(),
        sight,
        lone_planner: (!is_seconded).then_some(peers.me.address),
        mounts: heard,
        names: frozen.digest,
        signature: frozen.signature,
        roots: frozen.roots,
        barren_folder: frozen.barren.first().map(|it| it.display().to_string()),
        unstarted: if frozen.barren.is_empty() { Vec::new() } else { peers.unstarted.clone() },
        state_mark,
        basis: dependencies.digest()?,
        read_bytes: (plan.read_bytes + receipts.read_bytes) * witnesses as u64,
        input_bytes: dependencies.input_bytes(&shared),
        tasks,
        shared,
        discards: discard.map(|it| it.tasks).unwrap_or_default(),
        review: Some(receipts.save(outset.records, anchor)?),
        superseded,
        replaces,
    })
}

/// Plans the first launch of the only host.
pub fn prepare_alone(spec: &JobSpec, anchor: &Anchor) -> Result<Launch> {
    let outset = Outset { records: 0, overwrites: None, hosts: (1, 1) };
    let me = ([127, 0, 0, 1], 0).into();
    prepare(spec, anchor, outset, &mut Peers::none(me))
}

/// What `--overwrite` gives up after so many `records`: the tasks, and the output. It does all that
/// `prepare` does on a lone host, but for writing the plan, which the model checker does beforehand.
pub fn prepare_to_overwrite(
    spec: &JobSpec,
    anchor: &Anchor,
    records: u64,
) -> Result<(RangeSet, Option<OldOutput>)> {
    let Survey { discard, replaces, sealed, out, .. } = survey(spec, anchor, records, true)?;
    Folders::new(anchor, &out, Arc::default()).create_after(sealed)?;
    Ok((discard.map(|it| it.tasks).unwrap_or_default(), replaces))
}

fn mark_of(anchor: &Anchor) -> Result<Option<FolderMark>> {
    let path = anchor.home().join("secret");
    let secret =
        files::describe(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let both = anchor.place().zip(secret);
    Ok(both.map(|(place, secret)| FolderMark {
        inode: place.inode,
        secret_changed: secret.identity.1,
    }))
}
