//! What is checked and planned once, before a launch's first epoch.

pub(crate) mod again;
mod copies;
pub(crate) mod count;
mod disputes;
mod edits;
pub(crate) mod overwrite;
pub(crate) mod panel;
mod rerun;
pub(crate) mod resume;
pub(crate) mod safeguards;
mod vanished;

use std::{
    collections::BTreeMap,
    io, mem,
    path::{self, Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Checksum, FileStamp, Input, Plan, Setting, Source};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_protocol::{
    coverage::Coverage,
    message::record::{FolderMark, Launch, OldOutput, Sealed, SharedFile, Sight},
    saved::{ledger::Ledger, listing::Totals},
    shape::Shape,
};
use logstep_store::{
    anchor::Anchor,
    ranges::RangeSet,
    run::Traffic,
    storage::{create_dir_durably, patiently, refresh, until_seen},
};
use xxhash_rust::xxh3::xxh3_64;

pub use self::rerun::Unchecked;
use self::{
    edits::Work,
    overwrite::{Discard, History, Unconfirmed},
    panel::{Finding, Panel, Question},
    rerun::{Errand, Look, Tick},
};
use crate::{
    JobSpec,
    date::unix_ms,
    errors::{outlast_trouble, system_errors},
    listing::{
        self,
        checks::{self, Preview, Size},
        repairs,
    },
    output::{self, Fate, Whereabouts},
    panics, report, shared,
    state::{
        cleanup,
        commit_log::CommitLog,
        excuses::Excuses,
        files::{self, Folders, out_beside},
        plans::{self, Dependencies, NodePlan},
        refusal::{Unfit, listed, refuse, with_inputs},
    },
};

/// Why no launch is needed, if `--overwrite` saw a change at its first look that planning does not.
/// Hosts vote on it as on any refusal.
const NOTHING_TO_OVERWRITE: &str = "the job is finished, and nothing has changed";

/// A job as one host has planned it.
pub(crate) struct Planned {
    /// The plan, without its inputs and settings, which are in `dependencies`.
    pub plan: Plan,
    pub dependencies: Dependencies,
    pub shared: Vec<SharedFile>,
    /// See [`Repairs`](repairs::Repairs).
    distrusts_cursors: bool,
    /// It goes on from some saved work.
    keeps_work: bool,
    /// It gives up parts of the output that are saved.
    drops_parts: bool,
}

impl Planned {
    /// What hosts compare: all that the answer depends on, where it goes, and what is given up for it.
    fn sight(&self, spec: &JobSpec, out: &Path, discard: Option<&Discard>) -> Result<Sight> {
        let Dependencies { shape, settings, inputs, .. } = &self.dependencies;
        // What comes of a host's environment, and not of storage, is for the job to check.
        let settings = Vec::from_iter(settings.iter().filter(|it| !spec.job.may_be_hidden(it)));
        let all = (shape, settings, inputs, &self.plan.sources, out, discard.map(|it| &it.tasks));
        let summary = format!(
            "{} inputs of {} bytes, for an output by way of {}{}",
            inputs.len(),
            self.dependencies.input_bytes(&[]),
            out.display(),
            discard.map(|it| format!(", discarding {}", it.account)).unwrap_or_default()
        );
        Ok(Sight { digest: xxh3_64(&postcard::to_stdvec(&all)?), inputs: self.coverage(), summary })
    }

    fn coverage(&self) -> Coverage {
        let inputs = &self.dependencies.inputs;
        let (count, bytes) = (inputs.len() as u64, self.dependencies.input_bytes(&[]));
        let mut coverage = Coverage { count, bytes, ..Coverage::default() };
        inputs.iter().for_each(|input| coverage.folders.add(Path::new(&input.name)));
        coverage
    }

    /// Gives the saved work that this plan can go on from once the tasks in `discards` are given
    /// up, or refuses the plan.
    pub fn resume(
        &mut self,
        spec @ JobSpec { job, state, .. }: &JobSpec,
        &History { commit_log, records, .. }: &History,
        discards: &RangeSet,
    ) -> Result<Option<Ledger>> {
        let (sources, bad) = (&self.plan.sources, commit_log.bad_tasks(records)?);
        let mut ledger = commit_log.ledger(records)?;
        ledger.iter_mut().for_each(|ledger| ledger.overwrite(discards));
        let repairs = repairs::find(&**job, sources, ledger.as_ref(), &bad, state)?;
        (self.dependencies.repaired, self.distrusts_cursors) =
            (repairs.tasks, repairs.distrusts_cursors);
        let Some(ledger) = ledger else { return Ok(None) };
        let parts = ledger.parts().len();
        let ledger = resume::check(state, ledger, &self.dependencies)?;
        self.drops_parts = ledger.parts().len() < parts;
        let (launch, tasks) = (ledger.launch(), ledger.settled_tasks());
        let edits = edits::find(spec, &Work { commit_log, records, launch, tasks }, self)?;
        refuse(state, edits.differences)?;
        self.keeps_work = ledger.has_work();
        Ok(Some(ledger))
    }
}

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

/// What a host would launch.
struct Survey {
    planned: Planned,
    discard: Option<Discard>,
    replaces: Option<OldOutput>,
    /// The state folder that the last launch ran in.
    last_mark: Option<FolderMark>,
    /// The epoch that has finished the job, if one has.
    sealed: Option<Epoch>,
    /// See [`out_folder`].
    out: PathBuf,
    preview: Preview,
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

    let Planned { plan, dependencies, mut shared, distrusts_cursors, keeps_work, .. } = planned;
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
    };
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

/// Whether an error of [`prepare`] says only that the job is complete as it is.
pub fn is_needless(refusal: &anyhow::Error) -> bool {
    refusal.to_string().ends_with(NOTHING_TO_OVERWRITE)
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

fn command_of(spec: &JobSpec) -> Result<u64> {
    let command = (settings(spec), spec.job.input_options(), spec.options.overwrite);
    Ok(xxh3_64(&postcard::to_stdvec(&command)?))
}

/// Plans the job, and checks the plan against the work that the first `records` have saved.
fn survey(
    spec: &JobSpec,
    anchor: &Anchor,
    records: u64,
    may_overwrite: bool,
) -> Result<(Survey, Sight)> {
    let JobSpec { output, state, .. } = spec;
    // In a folder that is not the shared one, the log would seem empty.
    anchor.find(state)?;
    let commit_log = CommitLog::anchored(anchor, "planner");
    commit_log.check_has_no_gap(records)?;
    let mut history = History::read(&commit_log, records)?;
    // Settle the fate of a sealed folder first, or a process that wakes later could still publish it.
    if let Some((_, sealed)) = &history.finished
        && matches!(output::locate(anchor, sealed)?, Whereabouts::Staged | Whereabouts::Lost)
    {
        output::check_is_no_copy(&commit_log, sealed, output)?;
        output::finish_for_leader(&commit_log, sealed, Arc::default())?;
        history = History::read(&commit_log, records)?;
    }
    // A wrong mount that hides the log would have this job's output taken for another's.
    overwrite::check_output(spec, history.old_output).or_else(|refusal| {
        anchor.find(&state.join("log"))?;
        Err(refusal)
    })?;
    let mut planned = plan(spec).map_err(|why| {
        // The census would come too late for work that hosts which lack a mount have discarded.
        match may_overwrite && system_errors(&why).next().is_none() {
            true => Unfit { why, inputs: count::take(&*spec.job).0 }.into(),
            false => why,
        }
    })?;
    let discard = may_overwrite.then(|| overwrite::assess(spec, &history, &planned));
    let mut discard = discard.transpose()?.flatten();
    if history.finished.is_some() && discard.is_none() {
        ensure!(!may_overwrite, NOTHING_TO_OVERWRITE);
        bail!(
            "the job in {} is finished, but could not be checked: run the same command again",
            state.display()
        );
    }
    safeguards::check_inputs_outlive(spec, history.old_output, &planned)?;
    let discards = discard.as_ref().map(|it| it.tasks.clone()).unwrap_or_default();
    let out = out_folder(output, anchor)?;
    let inputs = planned.coverage();
    let count_inputs = |refusal| with_inputs(refusal, &inputs);
    let saved = planned.resume(spec, &history, &discards).map_err(count_inputs)?;
    let drops_work = discard.is_some() || planned.drops_parts;
    safeguards::await_stillness(spec, &history, &planned, drops_work)?;
    saved.iter().try_for_each(|ledger| check_parts_are_in(&out, state, ledger))?;
    match vanished::find(spec, &history, &planned)? {
        gone if may_overwrite && !gone.is_empty() => {
            let account = format!("no saved task, but {}", listed(gone).join("; "));
            discard.get_or_insert(Discard { tasks: RangeSet::default(), account });
        }
        gone => refuse(state, gone)?,
    }
    let Planned { plan, dependencies, shared, .. } = &planned;
    let preview = match &plan.sources[..] {
        [] => Preview::All(Size { tasks: plan.tasks, bytes: dependencies.input_bytes(shared) }),
        sources => {
            checks::preview(&*spec.job, sources, saved.as_ref(), state).map_err(count_inputs)?
        }
    };
    disputes::check_claims(spec, anchor, &plan.sources, &commit_log.claims(records)?)?;
    let sight = planned.sight(spec, &out, discard.as_ref())?;
    let sealed = history.finished.as_ref().map(|(_, sealed)| cleanup::epoch_of_seal(sealed));
    let (replaces, last_mark) = (history.old_output, history.state_mark);
    Ok((Survey { planned, discard, replaces, last_mark, sealed, out, preview }, sight))
}

/// Refuses to take part in a running launch that was given other inputs.
pub fn check_input_options(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let ours = spec.job.input_options();
    let changed = resume::changed_settings(&launch.input_options, &ours, |_| true);
    ensure!(
        changed.is_empty(),
        "the job in {} is running with other inputs:\n  {}\nGive every host the same command. To \
         change it, first stop all of them.",
        spec.state.display(),
        changed.join("\n  ")
    );
    Ok(())
}

/// Refuses to call a finished `launch` this command's, if the inputs have changed since it was planned.
pub fn check_inputs(spec: &JobSpec, launch: &Launch) -> Result<()> {
    if launch.input_options.is_empty()
        && plan(spec).is_ok_and(|it| it.dependencies.inputs.is_empty())
    {
        return Ok(());
    }
    let (commit_log, excuses) =
        (CommitLog::open(&spec.state, "checker"), Excuses::OfLaunch(launch.id));
    let check = || check_is_unchanged(spec, launch, &commit_log, excuses);
    share_check(spec, launch, check_of_inputs(spec), excuses, check)
}

fn check_of_inputs(spec: &JobSpec) -> Errand {
    Errand::CheckInputs { run: logstep_launcher::unique_launch(&spec.options) }
}

/// One host has passed a finished job, and another finds it changed. Either may lack a mount, so that is
/// no reason to overwrite.
#[derive(Debug, thiserror::Error)]
#[error(
    "the hosts see different files, and the output stays as it is. Check their mounts, then run the \
     same command again. Another host has found this job unchanged, but here"
)]
pub struct Disputed;

/// Has one host make a `check` of a finished `launch` for all. If it passes the inputs, others look for
/// what it may have missed for want of a mount.
fn share_check(
    spec: &JobSpec,
    launch: &Launch,
    errand: Errand,
    excuses: Excuses,
    check: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let Some(host) = logstep_launcher::host_number(&spec.options) else { return check() };
    match (rerun::check_once(&spec.state, errand, host, check)?, errand) {
        (Some(pass), Errand::CheckInputs { .. }) => {
            let (spec, launch) = (spec.clone(), launch.clone());
            pass.look_again(move |look, tick| match look {
                Look::Full => outlast_trouble(|| {
                    let commit_log = CommitLog::open(&spec.state, "checker");
                    check_is_unchanged(&spec, &launch, &commit_log, excuses)
                }),
                Look::Visible => check_has_nothing_new(&spec, &launch, tick),
            })
        }
        _ => Ok(()),
    }
}

/// As [`check_inputs`], for a host that has been excluded. What it cannot find or read says nothing,
/// since it may lack a mount. But no missing mount adds an input, or changes one.
///
/// `tick` is called as it gets on.
pub fn check_visible_inputs(spec: &JobSpec, launch: &Launch, tick: Tick) -> Result<()> {
    let sources = check_visible_plan(spec, launch)?.unwrap_or_default();
    let check = |tick: Tick| check_visible_items(spec, &sources, tick).map(drop);
    match logstep_launcher::host_number(&spec.options) {
        Some(host) if !sources.is_empty() => {
            rerun::check_once_for_excluded(&spec.state, host, tick, check)
        }
        _ => check(tick),
    }
}

/// Refuses any input that is new or edited since a finished `launch`. What keeps this host from planning
/// or listing may be a new input too, so it then counts them.
fn check_has_nothing_new(spec: &JobSpec, launch: &Launch, tick: Tick) -> Result<()> {
    if let Some(sources) = check_visible_plan(spec, launch)?
        && check_visible_items(spec, &sources, tick)?
    {
        return Ok(());
    }
    let (state, commit_log) = (&spec.state, CommitLog::open(&spec.state, "checker"));
    // A host that cannot see the job's own files has nothing to compare.
    let (Ok(planned), Ok(Some(saved))) = (
        plans::read_dependencies(state, launch.id),
        commit_log.count().and_then(|records| commit_log.ledger(records)),
    ) else {
        return Ok(());
    };
    count::check_all_were_read(spec, &planned.inputs, &saved)
}

/// Refuses any input of this host's plan that is new or edited since `launch`. Gives the plan's sources,
/// unless it cannot plan.
fn check_visible_plan(spec: &JobSpec, launch: &Launch) -> Result<Option<Vec<Source>>> {
    let (state, Ok(new)) = (&spec.state, plan(spec)) else { return Ok(None) };
    if let Ok(old) = plans::read_dependencies(state, launch.id) {
        refuse(state, resume::new_or_edited(&old.inputs, &new.dependencies.inputs))?;
    }
    Ok(Some(new.plan.sources))
}

/// The same for the files of those sources. Says whether it could list them all.
fn check_visible_items(spec: &JobSpec, sources: &[Source], tick: Tick) -> Result<bool> {
    if sources.is_empty() {
        return Ok(true);
    }
    let (state, commit_log) = (&spec.state, CommitLog::open(&spec.state, "checker"));
    let Ok(Some(saved)) = (|| commit_log.ledger(commit_log.count()?))() else { return Ok(false) };
    let found = checks::new_or_edited(&*spec.job, sources, (&saved, state), tick);
    let is_whole = found.iter().all(Option::is_some);
    refuse(state, found.into_iter().flatten().flatten().collect()).map(|()| is_whole)
}

/// Refuses the word of other hosts that the job is complete, if this one finds no output. It takes
/// their word if its storage fails, or if it knows its own mount to be wrong.
pub fn check_output_shows(spec: &JobSpec, anchor: &Anchor, launch: &Launch) -> Result<()> {
    // Without the launch's plan, an output here would be an earlier one.
    let (plan, list) = (plans::basis_path(&spec.state, launch.id), output::checksums::LIST);
    let is_there = || anyhow::Ok(is_seen(&plan)? && is_seen(&spec.output.join(list))?);
    ensure!(
        is_there().unwrap_or(true) || files::check_state_mounts(anchor).is_err(),
        "other hosts have finished the job, but host {} finds no new output at {}. They or it lack a \
         mount: check that, then run the same command again",
        logstep_launcher::host_name(&spec.options),
        spec.output.display()
    );
    Ok(())
}

/// Refuses to join a launch that was started with another command.
pub fn check_settings(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let ours = settings(spec);
    check_build(spec, &launch.settings, |_| true)?;
    refuse(&spec.state, resume::changed_settings(&launch.settings, &ours, |_| true))
}

/// Refuses a command that could not resume the work saved by `launch`. Planning would refuse it
/// too, but that would end the launch on every host, when this host may be the only one with the
/// wrong command.
pub fn check_can_resume(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let ours = settings(spec);
    let changed = resume::changed_settings(&launch.settings, &ours, |it| !it.last_reduce_only);
    let state = &spec.state;
    if changed.is_empty() || CommitLog::open(state, "checker").last_progress()?.saved_tasks == 0 {
        return Ok(());
    }
    check_build(spec, &launch.settings, |it| !it.last_reduce_only)?;
    refuse(state, changed)
}

/// Refuses this host if it runs other code than `theirs` name, going by the `relevant` digests.
fn check_build(spec: &JobSpec, theirs: &[Setting], relevant: fn(&Setting) -> bool) -> Result<()> {
    // Whether a job has a digest at all can depend on an option, which is then the one to name.
    let ours = settings(spec);
    let is_in_both = |it: &Setting| {
        [&ours, theirs].iter().all(|all| all.iter().any(|other| other.name == it.name))
    };
    let counts = |it: &Setting| it.is_build && relevant(it) && is_in_both(it);
    let changed = resume::changed_settings(theirs, &ours, counts);
    ensure!(
        changed.is_empty(),
        "host {} runs another build of logstep than the job in {}:\n  {}\n\
         Run the job's build, whose `logstep --version` shows its digests, or start again with \
         another --output and --state.",
        logstep_launcher::host_name(&spec.options),
        spec.state.display(),
        changed.join("\n  ")
    );
    Ok(())
}

/// A sealed output has stayed in staging. That says nothing of whether the job has changed.
#[derive(Debug, thiserror::Error)]
#[error("cannot put the output in place")]
pub struct Unpublished;

/// Makes sure that a sealed job is the one asked for, and puts its output in place. Gives false if
/// that has been withdrawn. The last check counts its reading in `traffic`.
///
/// A host that `has_taken_part` in the launch does not check the inputs again. It may have been
/// excluded for not seeing them, and should still end as the others do.
pub fn finish(
    spec: &JobSpec,
    launch: &Launch,
    sealed: &Sealed,
    has_taken_part: bool,
    traffic: Arc<Traffic>,
) -> Result<bool> {
    let (state, anchor) = (&spec.state, &Anchor::new(&spec.state));
    if output::is_withdrawn(anchor, sealed)? {
        return Ok(false);
    }
    let commit_log = CommitLog::anchored(anchor, "finisher").expecting(launch.log);
    let publish = || output::finish_for_leader(&commit_log, sealed, traffic.clone());
    // Keep the result of publishing out of the check's result. That is shared with other hosts as a
    // verdict on the inputs, and a failure to publish may be temporary.
    let mut fate = None;
    let check_and_publish = || {
        if !has_taken_part {
            check_is_unchanged(spec, launch, &commit_log, Excuses::AfterLaunch(launch.id))?;
        }
        output::check_is_whole(anchor, sealed)?;
        // Publishing would wait for a removed output to show, for up to a minute.
        if spec.options.overwrite && output::locate(anchor, sealed)? == Whereabouts::Removed {
            bail!("{} has been removed", sealed.output.display());
        }
        if let Ok(Fate::Published) = fate.insert(publish()) {
            shared::sweep(state, &commit_log, &[]);
        }
        Ok(())
    };
    check_settings(spec, launch)?;
    // Hosts take turns even if they only publish, since the last check may read the whole output.
    let errand = if has_taken_part { Errand::Publish(launch.id) } else { check_of_inputs(spec) };
    share_check(spec, launch, errand, Excuses::AfterLaunch(launch.id), check_and_publish)?;
    // If another host did the check, publish here too. It has little left to do, but every host
    // must see the output before it exits.
    let fate = fate.unwrap_or_else(publish).map_err(|error| match output::locate(anchor, sealed) {
        Ok(Whereabouts::Staged) => error.context(Unpublished),
        _ => error,
    });
    Ok(fate? == Fate::Published)
}

/// Each shared file by the name that the job will find it under.
pub fn name_shared_files(plan: &Plan) -> Result<BTreeMap<&str, &Path>> {
    let mut named = BTreeMap::new();
    for file in &plan.shared {
        let name = file
            .file_name()
            .and_then(|name| name.to_str())
            .filter(|&name| name != plans::SHARED_NAME);
        let name = name.with_context(|| format!("{} cannot be a shared file", file.display()))?;
        match named.insert(name, file.as_path()) {
            Some(twin) if twin != file => bail!(
                "the shared files {} and {} have the same name: rename one",
                twin.display(),
                file.display()
            ),
            _ => {}
        }
    }
    Ok(named)
}

/// The job's plan, with what saved work would depend on, and its shared files.
pub(crate) fn plan(spec: &JobSpec) -> Result<Planned> {
    complete(spec, panics::catch("plan", || spec.job.plan())?)
}

/// Numbers a plan's sources, and stamps its shared files.
pub(crate) fn complete(spec: &JobSpec, mut plan: Plan) -> Result<Planned> {
    listing::set_numbers_aside(&mut plan)?;
    let mut inputs = mem::take(&mut plan.inputs);
    let mut identities = mem::take(&mut plan.identities);
    let settings = [settings(spec), mem::take(&mut plan.settings)].concat();
    let mut shared = Vec::new();
    for (name, file) in name_shared_files(&plan)? {
        let (path, stamp) = (path::absolute(file)?, FileStamp::of(file)?);
        let mut input = Input::file(&path, stamp, 0..plan.tasks);
        let checksum = plan.checksums.get(file).cloned();
        if let Some(Checksum { crc32, .. }) = checksum {
            input.version = format!("{} bytes with checksum {crc32:08x}", stamp.bytes);
        } else {
            input.version += &format!(", with excerpts {:08x}", Checksum::of_excerpts(file)?);
            identities.extend(stamp.identity.map(|identity| (input.name.clone(), identity)));
        }
        if !inputs.iter().any(|listed| listed.name == input.name && listed.tasks == input.tasks) {
            inputs.push(input);
        }
        let changed_ns = checksum.is_none().then_some(stamp.changed_ns());
        shared.push(SharedFile { name: name.to_owned(), path, stamp, changed_ns, checksum });
    }
    let (shape, repaired) = (Shape::of(&plan)?, RangeSet::default());
    let dependencies = Dependencies { shape, settings, inputs, identities, repaired };
    Ok(Planned {
        plan,
        dependencies,
        shared,
        distrusts_cursors: false,
        keeps_work: false,
        drops_parts: false,
    })
}

/// As [`check_finished`], with a new plan. If the inputs are gone, the job may go by its output.
fn check_is_unchanged(
    spec: &JobSpec,
    launch: &Launch,
    commit_log: &CommitLog,
    excuses: Excuses,
) -> Result<()> {
    match plan(spec) {
        Ok(planned) if planned.dependencies.digest()? == launch.basis => {
            check_sources(spec, commit_log, &planned.plan, excuses)
        }
        Ok(planned) => check_finished(spec, launch.id, commit_log, &planned, excuses),
        Err(error) => {
            let by_output = panics::catch("plan", || spec.job.plan_by_output(&spec.output))?;
            let planned = complete(spec, by_output.ok_or(error)?)?;
            resume::check_finished_but_for_tasks(&spec.state, launch.id, &planned.dependencies)
        }
    }
}

/// Refuses any change to a job that `launch` has finished.
fn check_finished(
    spec: &JobSpec,
    launch: u64,
    commit_log: &CommitLog,
    planned: &Planned,
    excuses: Excuses,
) -> Result<()> {
    resume::check_finished(&spec.state, launch, &planned.dependencies, excuses)?;
    if !planned.dependencies.identities.is_empty() {
        let work =
            Work { commit_log, records: commit_log.count()?, launch, tasks: (0..u64::MAX).into() };
        refuse(&spec.state, edits::find(spec, &work, planned)?.differences)?;
    }
    check_sources(spec, commit_log, &planned.plan, excuses)
}

/// Refuses any change to the files of a finished job's sources.
fn check_sources(
    spec: &JobSpec,
    commit_log: &CommitLog,
    plan: &Plan,
    excuses: Excuses,
) -> Result<()> {
    if !plan.sources.is_empty() {
        let records = commit_log.count()?;
        commit_log.check_has_no_gap(records)?;
        // A finished job has listed its sources, so a log that says otherwise is not the job's.
        let hidden = || commit_log.anchor().refuse(&spec.state.join("log"));
        let ledger = commit_log.ledger(records)?.ok_or_else(hidden)?;
        checks::all_of_finished(&*spec.job, &plan.sources, Some(&ledger), &spec.state, excuses)?;
    }
    Ok(())
}

fn settings(spec: &JobSpec) -> Vec<Setting> {
    let output = Setting::new("--output", spec.output.display());
    spec.job.settings().into_iter().chain([output]).collect()
}

/// Refuses to make `out` afresh if parts are saved on another file system than the state folder's.
/// Nothing there tells a host whether their folder was deleted, or its own mount is missing.
fn check_parts_are_in(out: &Path, state: &Path, ledger: &Ledger) -> Result<()> {
    if ledger.parts().is_empty() || fs::try_exists(out)? {
        return Ok(());
    }
    let saved_in = plans::read_node_plan(state, ledger.launch())?.out;
    if out.starts_with(state) && saved_in == out {
        return Ok(());
    }
    Err(io::Error::from(io::ErrorKind::NotFound)).with_context(|| {
        format!(
            "this host cannot find the output's saved parts in {}. Check its mounts, or, if they \
             were deleted, make the folder {} to have them written again",
            saved_in.display(),
            out.display()
        )
    })
}

/// A rename keeps a file's group and ACL, and those are not to come from where the state folder lies.
fn inherit_from_outputs_folder(JobSpec { output, state, .. }: &JobSpec, out: &Path) {
    if let Some(beside) = output.parent().filter(|&it| Some(it) != state.parent())
        && out.starts_with(state)
        && let Err(error) = patiently(|| fs::copy_inheritance(beside, out))
    {
        let beside = beside.display();
        report::warn(&[format!("the output may not get the group and ACL of {beside}: {error}")]);
    }
}

/// The folder in which the output is assembled. It is in the state folder if that is on the
/// output's file system, so that a rename works, and otherwise it is a hidden folder beside the
/// output.
fn out_folder(output: &Path, anchor: &Anchor) -> Result<PathBuf> {
    let (parent, state) = (output.parent().unwrap_or(output), anchor.home());
    let volume = |dir: &Path| {
        let volume = create_dir_durably(dir).and_then(|()| fs::volume(dir));
        volume.with_context(|| format!("cannot create {}", dir.display()))
    };
    if volume(parent)? == volume(state)? {
        return Ok(state.join("out"));
    }
    // A wrong mount over the state folder looks like another file system too.
    anchor.find(state)?;
    Ok(out_beside(output, state))
}
