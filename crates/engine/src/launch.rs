//! What is checked and planned once, before a launch's first epoch.

pub(crate) mod again;
mod command;
mod copies;
pub(crate) mod count;
mod disputes;
mod edits;
mod finished;
pub(crate) mod makers;
mod out_folder;
pub(crate) mod overwrite;
pub(crate) mod panel;
mod planned;
mod rerun;
pub(crate) mod resume;
pub(crate) mod safeguards;
pub(crate) mod slots;
mod survey;
mod vanished;

use std::{mem, path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use logstep_io::fs;
use logstep_protocol::{
    coverage::Coverage,
    message::record::{FolderMark, Launch, OldOutput, Sight},
    saved::listing::Totals,
};
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    storage::{patiently, refresh, until_seen},
};

pub use self::{
    command::{check_can_resume, check_input_options, check_settings},
    finished::{
        Disputed, Unpublished, check_inputs, check_output_shows, check_visible_inputs, finish,
    },
    planned::name_shared_files,
    rerun::Unchecked,
    survey::is_needless,
};
use self::{
    command::{command_of, settings},
    out_folder::{inherit_from_outputs_folder, out_folder},
    overwrite::Unconfirmed,
    panel::{Finding, Panel, Question},
    survey::{Survey, survey},
};
pub(crate) use self::{
    finished::check_by_output,
    planned::{Planned, complete, plan},
};
use crate::{
    JobSpec,
    date::unix_ms,
    listing::{self, checks::Preview},
    report,
    state::{
        cleanup,
        commit_log::CommitLog,
        files::{self, Folders},
        plans::{self, NodePlan},
    },
};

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
    panel: &mut Panel,
) -> Result<Launch> {
    let (Outset { records, overwrites, hosts: (started, named) }, unix_ms) = (outset, unix_ms());
    let question = Question::Launch { command: command_of(spec)?, records, overwrites };
    let (survey, votes) = panel
        .settle_patiently(&question, || survey(spec, anchor, records, overwrites.is_some()))
        .inspect_err(|_| disputes::remember(anchor, mem::take(&mut panel.demands)))?;
    disputes::check_plan(anchor, &survey.planned.coverage(), &panel.hosts)?;
    let Survey { planned, discard, replaces, last_mark, sealed, out, preview } = survey;
    let mounts = mem::take(&mut panel.heard);
    panel.asks_envoys = false;
    // One host may have a wrong mount, a stale cache, or the command of an earlier run.
    if let Some(discard) = discard.as_ref().filter(|_| named > 1) {
        ensure!(votes > 1 && 2 * started.max(votes) > named, Unconfirmed(discard.account.clone()));
    }
    let folders = Folders::new(anchor, &out, Arc::default());
    folders.create_after(sealed)?;
    inherit_from_outputs_folder(spec, &out);
    let state_mark = mark_of(anchor)?;
    let is_copy = last_mark.zip(state_mark).is_some_and(|(was, is)| was.differs_from(is));
    let has_company = logstep_launcher::host_number(&spec.options).is_some();
    let plans = spec.state.join("plans");
    // A copy of the state folder has the same secret and the same log.
    let shares_state = match is_copy && has_company {
        true => check_all_have_moved(anchor.home(), &plans, anchor, panel).map(|()| votes > 1)?,
        false => votes > 1 && is_shared(&plans, anchor, panel)?,
    };
    let is_seconded = match out.starts_with(&spec.state) {
        true => shares_state,
        false if has_company && copies::is_copy(&out)? => {
            check_all_have_moved(&out, &out, anchor, panel).map(|()| shares_state)?
        }
        false => shares_state && is_shared(&out, anchor, panel)?,
    };
    let sight = planned.sight(spec, &out, None)?;
    if let Some(discard) = &discard {
        report::warn(&[format!("--overwrite discards {}", discard.account)]);
    }

    let Planned { plan, dependencies, mut shared, distrusts_cursors, keeps_work, review, .. } =
        planned;
    if distrusts_cursors {
        cleanup::remove_cursors(&spec.state);
    }
    if !keeps_work {
        cleanup::remove_marks(&spec.state).with_context(|| {
            format!("cannot clear the scratch folder in {}", spec.state.display())
        })?;
    }
    let (tasks, seen) = match preview {
        Preview::All(size) => (size.tasks, size),
        Preview::Some(size) => (0, size),
    };
    let id = fastrand::u64(..);
    let witness = folders.leave_witness(sealed, id)?;
    witness.iter().for_each(|witness| copies::note(&out, witness));
    let node_plan = NodePlan {
        shape: dependencies.shape.clone(),
        combine: plan.combine,
        layout: plan.layout,
        task_bytes: seen.bytes / seen.tasks.max(1),
        out,
        witness,
        data_bytes: plan.data.len(),
        places: dependencies.slots.places(),
        launch: id,
    };
    review.map_or(Ok(()), |review| review.write(spec, anchor, id, records))?;
    let data = postcard::to_extend(&plan.sources, plan.data)?;
    shared.push(plans::write(anchor, id, &dependencies, &node_plan, &data)?);
    disputes::forget(anchor)?;
    Ok(Launch {
        id,
        log: <_>::default(),
        unix_ms,
        settings: settings(spec),
        input_options: spec.job.input_options(),
        sight,
        lone_planner: (!is_seconded).then_some(panel.me),
        mounts,
        state_mark,
        basis: dependencies.digest()?,
        input_bytes: dependencies.input_bytes(&shared),
        tasks,
        shared,
        discards: discard.map(|it| it.tasks).unwrap_or_default(),
        replaces,
    })
}

/// Plans the first launch of the only host.
pub fn prepare_alone(spec: &JobSpec, anchor: &Anchor) -> Result<Launch> {
    let outset = Outset { records: 0, overwrites: None, hosts: (1, 1) };
    let me = ([127, 0, 0, 1], 0).into();
    prepare(spec, anchor, outset, &mut Panel::new(me, Vec::new(), &|_, _, _| {}, <_>::default()))
}

/// What `--overwrite` gives up after so many `records`: the tasks, and the output. It does all that
/// `prepare` does on a lone host, but for writing the plan, which the model checker does beforehand.
pub fn prepare_to_overwrite(
    spec: &JobSpec,
    anchor: &Anchor,
    records: u64,
) -> Result<(RangeSet, Option<OldOutput>)> {
    let (Survey { discard, replaces, sealed, out, .. }, _) = survey(spec, anchor, records, true)?;
    Folders::new(anchor, &out, Arc::default()).create_after(sealed)?;
    Ok((discard.map(|it| it.tasks).unwrap_or_default(), replaces))
}

/// Gives this host's answer to another that plans.
pub fn answer(spec: &JobSpec, anchor: &Anchor, question: &Question) -> Option<Finding> {
    let sight = match question {
        Question::Launch { command, .. } if *command != command_of(spec).ok()? => return None,
        Question::Launch { records, overwrites, .. } => {
            survey(spec, anchor, *records, overwrites.is_some()).map(|(_, sight)| sight)
        }
        Question::Plan(launch) => plan_again(spec, anchor, *launch),
        Question::File(path) => look_for(path, anchor),
    };
    Finding::of(sight.as_ref().cloned())
}

/// Gives a running launch an opinion that it has lacked: a second one, or one from a host with these
/// mounts. The error is that of [`Panel::settle`].
pub fn second(spec: &JobSpec, anchor: &Anchor, launch: &Launch, panel: &mut Panel) -> Result<()> {
    compare_plans(spec, anchor, launch, panel)
        .inspect_err(|_| disputes::remember(anchor, mem::take(&mut panel.demands)))
}

fn compare_plans(
    spec: &JobSpec,
    anchor: &Anchor,
    launch: &Launch,
    panel: &mut Panel,
) -> Result<()> {
    let (planned, own) = (&launch.sight, plan_again(spec, anchor, launch.id));
    let is_content = |own: &Sight| match launch.lone_planner {
        Some(_) => own.digest == planned.digest,
        None => !own.inputs.exceeds(&planned.inputs),
    };
    if own.as_ref().is_ok_and(is_content) {
        return Ok(());
    }
    // The end of the job takes the output's folder away.
    ensure!(CommitLog::anchored(anchor, "checker").last_seal()?.is_none(), "the job has ended");
    let (question, planned) = (Question::Plan(launch.id), Finding::Sight(planned.clone()));
    let (own, planners) = match launch.lone_planner {
        Some(planner) => {
            let vote = Some((planner, planned.clone()));
            let (own, _) = panel.settle(&question, vote, || own.map(|it| (it.clone(), it)))?;
            (own, format!("host {} has planned the job alone", planner.ip()))
        }
        None => {
            let own = own?;
            panel.settle(&question, None, || Ok(((), own.clone())))?;
            // If all find the same now, an input has been added since.
            let Some((host, _)) = panel.dissenters.first() else { return Ok(()) };
            (own, format!("hosts such as {} have planned the job", host.ip()))
        }
    };
    bail!(panel::Objection::Final(format!(
        "{planners}, and found {planned}. Other hosts find {}. Check their mounts, then run the same \
         command again",
        Finding::Sight(own)
    )))
}

/// What this host sees of the state folder, the output's folder and the inputs, while `launch` runs.
fn plan_again(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<Sight> {
    // No copy of the state folder that was made before the launch has its plan.
    let basis = plans::basis_path(&spec.state, launch);
    if let Some(absence) = absence_of(&basis, anchor)? {
        return Ok(absence);
    }
    let out = out_folder(&spec.output, anchor)?;
    if !out.starts_with(&spec.state)
        && let Some(witness) = plans::read_node_plan(&spec.state, launch)?.witness
        && let Some(absence) = absence_of(&witness, anchor)?
    {
        return Ok(absence);
    }
    plan(spec)?.sight(spec, &out, None)
}

/// What this host sees in the place of a file, unless it finds that after all.
fn absence_of(path: &Path, anchor: &Anchor) -> Result<Option<Sight>> {
    if is_seen(path)? {
        return Ok(None);
    }
    Ok(Some(look_for(path, anchor)?).filter(|sight| sight.digest == u64::from(false)))
}

/// Whether this host finds the inputs and the output's folder as a running `launch` has them.
pub fn plans_alike(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<bool> {
    let NodePlan { out, witness, .. } = plans::read_node_plan(&spec.state, launch)?;
    if out_folder(&spec.output, anchor)? != out || !witness.map_or(Ok(true), |it| is_seen(&it))? {
        return Ok(false);
    }
    let (ours, theirs) = (plan(spec)?.dependencies, plans::read_dependencies(&spec.state, launch)?);
    Ok((ours.shape, ours.inputs) == (theirs.shape, theirs.inputs))
}

/// What this host finds in the source at that `place` of its plan.
pub fn list_source(spec: &JobSpec, place: u32) -> Result<Totals> {
    let sources = plan(spec)?.plan.sources;
    let source = sources.get(place as usize).context("this host's plan lacks the source")?;
    listing::list(&*spec.job, (place, source), |_, _| Ok(()))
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

/// For a `folder` that is a copy of the one that the job last ran in. That is right only if the user has
/// moved it, so another host must share it, and no host that is asked may have another. They look for a
/// file in `probed`.
fn check_all_have_moved(
    folder: &Path,
    probed: &Path,
    anchor: &Anchor,
    panel: &mut Panel,
) -> Result<()> {
    let outvoted = panel.dissenters.len();
    let copy = format!("{} is a copy of the folder that the job last ran in", folder.display());
    panel.asks_envoys = true;
    if !is_shared(probed, anchor, panel)? {
        return Err(anchor.refuse(folder)).context(format!(
            "{copy}, and no other host has been seen to share it. If you have moved it, start a \
             second host too, or run on one host only"
        ));
    }
    let Some((other, _)) = panel.dissenters.get(outvoted) else { return Ok(()) };
    bail!(panel::Objection::Final(format!(
        "on host {}, {copy}, and host {} sees another. Check their mounts, then run the same command \
         again",
        panel.me.ip(),
        other.ip()
    )))
}

/// Whether another host sees a file that this one makes in `folder`.
fn is_shared(folder: &Path, anchor: &Anchor, panel: &mut Panel) -> Result<bool> {
    // It is named as an old epoch's file, so a sweep of the output's folder deletes it too.
    let probe = folder.join(format!("0-{:016x}.probe", fastrand::u64(..)));
    let write = patiently(|| fs::create_dir_all(folder).and_then(|()| fs::write(&probe, "")));
    write.with_context(|| format!("cannot write in {}", folder.display()))?;
    let settled =
        panel.settle(&Question::File(probe.clone()), None, || Ok(((), look_for(&probe, anchor)?)));
    let _ = fs::remove_file(probe);
    Ok(settled?.1 > 1)
}

fn look_for(path: &Path, anchor: &Anchor) -> Result<Sight> {
    let (mut is_there, folder) = (is_seen(path)?, path.parent().unwrap_or(path).display());
    if path.starts_with(anchor.home()) {
        // A host that knows its own mount to be wrong has no opinion.
        let found = anchor.find(path).with_context(|| format!("cannot read {}", path.display()))?;
        is_there = found.is_some();
    }
    let summary = match is_there {
        true => format!("the folder {folder}"),
        false => format!("no folder {folder}, or another by that name"),
    };
    Ok(Sight { digest: is_there.into(), inputs: Coverage::default(), summary })
}

/// Whether a file that another host has just made shows here.
fn is_seen(path: &Path) -> Result<bool> {
    let look = || {
        path.ancestors().skip(1).take(3).for_each(refresh);
        fs::try_exists(path).map(|is_there| is_there.then_some(()))
    };
    Ok(until_seen(look).with_context(|| format!("cannot read {}", path.display()))?.is_some())
}
