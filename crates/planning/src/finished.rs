//! Making sure that a finished job is the one asked for, and that its output is in place.

use std::{io::ErrorKind, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use logstep_api::{Changed, NoFiles, Plan, Source};
use logstep_inputs::{
    listing::checks,
    names::{self, Comparison, file::Reader},
    receipts::{self, Work, review},
    shared, used,
};
use logstep_io::fs;
use logstep_output::{self as output, Fate, Whereabouts};
use logstep_protocol::message::record::{EpochRecord, Launch, Sealed};
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    errors::{is_not_found, outlast_trouble, system_errors, wrong_mount_in},
    files, makers, panics, plans,
    refusal::{differences_in, is_of_a_change, refusal, refuse},
    relocation, resume, warn,
};
use logstep_store::{
    anchor::Anchor,
    log::LogError,
    run::Traffic,
    storage::{is_listed, patiently, sync_dir, until_seen},
};
use logstep_timing::OUTAGE;

use super::{
    command::{check_can_resume, check_is_same_job},
    history::History,
    lost_inputs, mounts,
    planned::{Planned, complete, plan},
    rerun::{self, Look, Pass, Purpose, Tick, is_storage_failure, lacks_mount},
};

/// What a host has yet to make sure of, before it says that a job is complete.
#[derive(Clone, Copy)]
pub struct Doubts {
    /// Whether the launch may have had other inputs than this command names.
    pub of_inputs: bool,
    /// Whether the output may have been written to a wrong mount.
    pub of_output: bool,
    /// Whether this host cannot be expected to find all of the inputs.
    pub may_lack_inputs: bool,
}

/// Makes sure that a `launch` which other hosts have called complete is this command's.
pub fn check_completion(
    spec: &JobSpec,
    state: &Anchor,
    launch: &Launch,
    doubts: Doubts,
) -> Result<()> {
    if doubts.of_output {
        check_output_shows(spec, state, launch)?;
    }
    if !doubts.of_inputs {
        return Ok(());
    }
    if !doubts.may_lack_inputs {
        match check_inputs(spec, launch) {
            // It would have been excluded for that, had it met it sooner.
            Err(error) if wrong_mount_in(&error).is_some() => {}
            checked => return checked,
        }
    }
    // Only another mount where inputs are searched for can show it what the launch has missed.
    let is_alike = launch.roots.is_empty()
        || launch.signature == Some(names::roots::signature(&launch.roots))
        || mounts::are_those_of(launch);
    let (spec, launch) = (spec.clone(), launch.clone());
    let check = move |tick: Tick| check_visible_inputs(&spec, &launch, tick);
    match rerun::while_it_advances(OUTAGE, check)? {
        // It lacks the job's own folder, which is why it was excluded.
        Some(Err(error)) if wrong_mount_in(&error).is_some() || is_not_found(&error) => Ok(()),
        Some(Err(error)) if is_storage_failure(&error) => rerun::after_failed_look(error, is_alike),
        Some(checked) => checked,
        None => rerun::after_failed_look(anyhow!("its look does not get on"), is_alike),
    }
}

/// Refuses to call a finished `launch` this command's, if the inputs have changed since it was planned.
fn check_inputs(spec: &JobSpec, launch: &Launch) -> Result<()> {
    if launch.input_options.is_empty()
        && plan(spec).is_ok_and(|it| it.dependencies.inputs.is_empty())
    {
        return Ok(());
    }
    let commit_log = CommitLog::open(&spec.state, "checker");
    let check = || check_is_unchanged(spec, launch, &commit_log, &|| {});
    share_check(spec, launch, check_of_inputs(spec, launch), check)
}

fn check_of_inputs(spec: &JobSpec, launch: &Launch) -> Purpose {
    let options = &spec.options;
    let company = (logstep_launcher::share(options).all, options.start_wait);
    Purpose::CheckInputs {
        launch: launch.id,
        run: logstep_launcher::unique_launch(options),
        company,
    }
}

/// Has one host make a `check` of a finished `launch` for all. If it passes the inputs, others look for
/// what it may have missed for want of a mount.
fn share_check(
    spec: &JobSpec,
    launch: &Launch,
    purpose: Purpose,
    check: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let Some(host) = logstep_launcher::host_number(&spec.options) else { return check() };
    match (rerun::check_once(&spec.state, purpose, host, check)?, purpose) {
        (Some(pass), Purpose::CheckInputs { .. }) => look_again(spec, launch, pass),
        _ => Ok(()),
    }
}

fn look_again(spec: &JobSpec, launch: &Launch, pass: Pass) -> Result<()> {
    let (spec, launch) = (spec.clone(), launch.clone());
    pass.look_again(names::roots::signature(&launch.roots), move |look, tick| {
        let visible = || {
            check_has_nothing_new(&spec, &launch, tick)?;
            check_visible_receipts(&spec, &launch, tick)
        };
        let full =
            || check_is_unchanged(&spec, &launch, &CommitLog::open(&spec.state, "checker"), tick);
        match look {
            Look::Full => match outlast_trouble(full) {
                // The pass is then of the hosts that were started with this one.
                Err(error)
                    if lacks_mount(&error)
                        && logstep_launcher::unique_launch(&spec.options).is_some() =>
                {
                    visible()
                }
                checked => checked,
            },
            Look::Visible => visible(),
            Look::Names => check_has_no_new_name(&spec, &launch),
        }
    })
}

/// As [`check_inputs`], for a host that has been excluded. What it cannot find or read says nothing,
/// since it may lack a mount. But no missing mount adds an input, or changes one.
///
/// `tick` is called as it gets on.
fn check_visible_inputs(spec: &JobSpec, launch: &Launch, tick: Tick) -> Result<()> {
    let Some(sources) = check_visible_plan(spec, launch)? else {
        return check_has_no_new_name(spec, launch);
    };
    let check = |tick: Tick| match check_visible_items(spec, &sources, tick)? {
        true => Ok(()),
        false => check_has_no_new_name(spec, launch),
    };
    match logstep_launcher::host_number(&spec.options) {
        Some(host) if !sources.is_empty() => {
            rerun::check_once_for_mounts(&spec.state, "excluded", host, tick, check)
        }
        _ => check(tick),
    }
}

/// Refuses any input that is new or edited since a finished `launch`. What keeps this host from planning
/// or listing may be a new input too, so it then compares their names.
fn check_has_nothing_new(spec: &JobSpec, launch: &Launch, tick: Tick) -> Result<()> {
    if may_take_in_an_output(spec, launch) {
        match check_by_output(spec, launch.id, &CommitLog::open(&spec.state, "checker")) {
            Ok(true) => return Ok(()),
            Err(error) if is_of_a_change(&error) || is_storage_failure(&error) => {
                return Err(error);
            }
            // It may only lack some inputs.
            Ok(false) | Err(_) => {}
        }
    }
    if let Some(sources) = check_visible_plan(spec, launch)?
        && check_visible_items(spec, &sources, tick)?
    {
        return Ok(());
    }
    check_has_no_new_name(spec, launch)
}

fn check_has_no_new_name(spec: &JobSpec, launch: &Launch) -> Result<()> {
    let more = compare_names(spec, launch)?.more;
    ensure!(more.is_empty(), "there are inputs that the job has not read: {more}");
    Ok(())
}

/// A job may stand though inputs are gone. But they may be gone on this host alone, and have changed. So under
/// `--overwrite`, several hosts settle that as they would a launch.
fn check_can_pass_alone(spec: &JobSpec, launch: &Launch) -> Result<()> {
    if spec.options.overwrite && logstep_launcher::host_number(&spec.options).is_some() {
        let less = compare_names(spec, launch)?.less;
        ensure!(
            less.is_empty(),
            "this host does not find {less}, which the job has read: check its mounts"
        );
    }
    Ok(())
}

/// A host that cannot see the job's own files has nothing to compare.
fn compare_names(spec: &JobSpec, launch: &Launch) -> Result<Comparison> {
    let open = || Reader::open(&Anchor::new(&spec.state), launch.id);
    let Some(frozen) = (!launch.roots.is_empty()).then(open).transpose()?.flatten() else {
        return Ok(Comparison::default());
    };
    outlast_trouble(|| match names::compare(&*spec.job, launch.names, Some(&frozen)) {
        (found, Err(error))
            if found.more.is_empty() && !found.is_whole && !is_not_found(&error) =>
        {
            Err(error)
        }
        (found, _) => Ok(found),
    })
}

/// Refuses an edit of any file that this host sees. The host that has passed the job may have taken it for
/// one that has been archived.
fn check_visible_receipts(spec: &JobSpec, launch: &Launch, tick: Tick) -> Result<()> {
    let findings = with_saved_work(spec, launch, |work| review::of_finished(spec, work, tick))?;
    refuse(&spec.state, findings.as_ref().map(receipts::differences).unwrap_or_default())
}

/// Has `look` go through the work that a finished `launch` rests on, if there is any. A host that cannot plan
/// goes by the plan of that launch.
fn with_saved_work<T>(
    spec: &JobSpec,
    launch: &Launch,
    look: impl FnOnce(Work) -> Result<T>,
) -> Result<Option<T>> {
    let commit_log = &CommitLog::open(&spec.state, "checker");
    let records = commit_log.count()?;
    let Some(ledger) = &commit_log.ledger(records)? else { return Ok(None) };
    let planned = &match visible_plan(spec)? {
        Some(planned) => planned.dependencies,
        None => plans::read_dependencies(&spec.state, launch.id)?,
    };
    look(Work { commit_log, records, ledger, planned }).map(Some)
}

/// This host's plan, unless it lacks or refuses some input.
fn visible_plan(spec: &JobSpec) -> Result<Option<Planned>> {
    match plan(spec) {
        Err(error) if is_storage_failure(&error) => Err(error),
        planned => Ok(planned.ok()),
    }
}

/// Refuses any input of this host's plan that is new or edited since `launch`. Gives the plan's sources,
/// unless it cannot plan.
fn check_visible_plan(spec: &JobSpec, launch: &Launch) -> Result<Option<Vec<Source>>> {
    let Some(new) = visible_plan(spec)? else { return Ok(None) };
    let old = relocation::dependencies_of(launch.id, &spec.state, &new.dependencies)?;
    refuse(&spec.state, resume::new_or_edited(&old.inputs, &new.dependencies.inputs))?;
    Ok(Some(new.plan.sources))
}

/// The same for the files of those sources. Says whether it could list them all.
fn check_visible_items(spec: &JobSpec, sources: &[Source], tick: Tick) -> Result<bool> {
    if sources.is_empty() {
        return Ok(true);
    }
    let (state, commit_log) = (&spec.state, CommitLog::open(&spec.state, "checker"));
    let Some(saved) = commit_log.ledger(commit_log.count()?)? else { return Ok(false) };
    let found = checks::new_or_edited(&*spec.job, sources, (&saved, state), tick);
    let is_whole = found.iter().all(Option::is_some);
    refuse(state, found.into_iter().flatten().flatten().collect()).map(|()| is_whole)
}

/// Refuses the word of other hosts that the job is complete, if this one finds no output. It takes
/// their word if its storage fails, or if it knows its own mount to be wrong.
fn check_output_shows(spec: &JobSpec, anchor: &Anchor, launch: &Launch) -> Result<()> {
    // Without the launch's plan, an output here would be an earlier one.
    let (plan, list) = (plans::basis_path(&spec.state, launch.id), output::checksums::LIST);
    let is_there =
        || anyhow::Ok(files::is_seen(&plan)? && files::is_seen(&spec.output.join(list))?);
    ensure!(
        is_there().unwrap_or(true) || files::check_state_mounts(anchor).is_err(),
        "other hosts have finished the job, but host {} finds no new output at {}. They or it lack a \
         mount: check that, then run the same command again",
        logstep_launcher::host_name(&spec.options),
        spec.output.display()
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
    let sealed = &relocation::seal_of(sealed, state, Some(&spec.output));
    if output::is_withdrawn(anchor, sealed)? {
        // Whoever withdrew it may have failed to make that durable, and records are about to follow.
        let out = sealed.staging.parent().unwrap_or(state);
        let sync = || match sync_dir(out) {
            // Others have finished meanwhile, and have cleared it away.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            synced => synced,
        };
        patiently(sync).with_context(|| format!("cannot sync {}", out.display()))?;
        return Ok(false);
    }
    let commit_log = CommitLog::anchored(anchor, "finisher").expecting(launch.log);
    let publish = || output::publish_and_clear_up(&*spec.job, &commit_log, sealed, traffic.clone());
    // Keep the result of publishing out of the check's result. That is shared with other hosts as a
    // verdict on the inputs, and a failure to publish may be temporary.
    let mut fate = None;
    let check_and_publish = || {
        if !has_taken_part {
            check_is_unchanged(spec, launch, &commit_log, &|| {})?;
            check_can_pass_alone(spec, launch)?;
            warn(&super::deliveries::check_finished(spec, launch.id)?);
        }
        output::check_is_as_sealed(anchor, sealed, !has_taken_part && looks_for_edits(spec))?;
        // Publishing would wait for a removed output to show, for up to a minute.
        if spec.options.overwrite && output::locate(anchor, sealed)? == Whereabouts::Removed {
            bail!("{} has been removed", sealed.output.display());
        }
        if let Ok(Fate::Published) = fate.insert(publish()) {
            output::review_replaced(&*spec.job, launch.log, sealed);
            shared::sweep(state, &commit_log, &[]);
            used::sweep(spec, &commit_log, launch.id);
        }
        Ok(())
    };
    check_is_same_job(spec, launch)?;
    if spec.options.overwrite {
        refuse(state, makers::reasons_to_reduce_again(&*spec.job, &launch.settings))?;
    }
    // Hosts take turns even if they only publish, since the last check may read the whole output.
    let purpose =
        if has_taken_part { Purpose::Publish(launch.id) } else { check_of_inputs(spec, launch) };
    share_check(spec, launch, purpose, check_and_publish)?;
    if spec.options.overwrite
        && let Err(why) = spec.job.check_maker(&launch.settings)
    {
        warn(&[format!("--overwrite leaves the finished output as it is, since {why}")]);
    }
    // If another host did the check, publish here too. It has little left to do, but every host
    // must see the output before it exits.
    let fate = fate.unwrap_or_else(publish).map_err(|error| match output::locate(anchor, sealed) {
        Ok(Whereabouts::Staged) => error.context(Unpublished),
        _ => error,
    });
    Ok(fate? == Fate::Published)
}

/// Whether a rerun reads the output's files that have later dates. In a copy those are all.
pub fn looks_for_edits(JobSpec { job, output, options, .. }: &JobSpec) -> bool {
    let is_always_redone = options.overwrite && job.uncompared().is_some();
    !is_always_redone && !options.trust().assumes(output)
}

/// Whether [`finish`] has refused only an edit that has come between the seal and the rename. Until there is an
/// output the job is only stopped, so it is for planning to say whether the saved work allows that.
pub fn is_late_edit(
    spec: &JobSpec,
    launch: &Launch,
    sealed: &Sealed,
    refusal: &anyhow::Error,
) -> bool {
    let sealed = &relocation::seal_of(sealed, &spec.state, Some(&spec.output));
    !spec.options.overwrite
        && sealed.replaces.is_none()
        && is_of_a_change(refusal)
        && check_can_resume(spec, launch).is_ok()
        && matches!(output::locate(&Anchor::new(&spec.state), sealed), Ok(Whereabouts::Staged))
}

/// For `--dry-run`: whether the job is finished, and this command would leave it so. It refuses what
/// [`finish`] would, and writes nothing.
pub fn would_stand(spec: &JobSpec, history: &History) -> Result<bool> {
    let History { commit_log, records, finished: Some((_, sealed)), .. } = history else {
        return Ok(false);
    };
    let Some(EpochRecord { launch, .. }) = &first_epoch(commit_log.backwards(*records))? else {
        return Ok(false);
    };
    let check = || {
        check_is_same_job(spec, launch)?;
        check_is_unchanged(spec, launch, commit_log, &|| {})?;
        warn(&super::deliveries::check_finished(spec, launch.id)?);
        output::check_is_as_sealed(commit_log.anchor(), sealed, looks_for_edits(spec))?;
        let is_gone = matches!(
            output::locate(commit_log.anchor(), sealed)?,
            Whereabouts::Removed | Whereabouts::Lost
        );
        ensure!(
            !is_gone,
            "{} has been removed: restore it, or give --overwrite",
            sealed.output.display()
        );
        Ok(())
    };
    if !spec.options.overwrite {
        return match check() {
            Err(refusal) if is_late_edit(spec, launch, sealed, &refusal) => Ok(false),
            checked => checked.map(|()| true),
        };
    }
    // Planning finds the cause of a refusal again.
    Ok(spec.job.uncompared().is_none()
        && makers::reasons_to_reduce_again(&*spec.job, &launch.settings).is_empty()
        && check().is_ok())
}

/// As [`check_finished`], with a new plan, unless the job goes by its output.
fn check_is_unchanged(
    spec: &JobSpec,
    launch: &Launch,
    commit_log: &CommitLog,
    tick: Tick,
) -> Result<()> {
    if mounts::may_hide_inputs_of(launch) {
        let check = |work: Work| mounts::check_hide_no_input(spec, launch, work, tick);
        if let Err(error) = with_saved_work(spec, launch, check) {
            // The job may no longer name those inputs.
            return matches!(check_by_output(spec, launch.id, commit_log), Ok(true))
                .then_some(())
                .ok_or(error);
        }
    }
    if may_take_in_an_output(spec, launch) {
        match check_by_output(spec, launch.id, commit_log) {
            Ok(true) => return Ok(()),
            Err(error) if !error.is::<NoFiles>() || !awaits_rename(spec, commit_log)? => {
                return Err(error);
            }
            Ok(false) | Err(_) => {}
        }
    }
    let checked = match plan(spec).inspect(|_| tick()) {
        Ok(planned) if planned.dependencies.digest()? == launch.basis => {
            refuse(&spec.state, used::changes_since_finished(spec, launch.id)?)?;
            check_files(spec, launch.id, commit_log, &planned, tick)
        }
        Ok(planned) => check_finished(spec, launch.id, commit_log, &planned),
        Err(error) => {
            return check_by_output(spec, launch.id, commit_log)?.then_some(()).ok_or(error);
        }
    };
    // The job may name earlier work in the place of its inputs, or the other way round. Only its output can be held against that.
    match checked {
        Err(error) if is_of_the_inputs(&error) => {
            match check_by_output(spec, launch.id, commit_log) {
                Ok(true) => Ok(()),
                // `--overwrite` would be no way on.
                Err(gone) if gone.is::<NoFiles>() && !awaits_rename(spec, commit_log)? => Err(gone),
                _ => Err(error),
            }
        }
        checked => checked,
    }
}

/// Whether it comes of a changed job or of the job's own listing, and not of the state folder or of storage.
fn is_of_the_inputs(error: &anyhow::Error) -> bool {
    system_errors(error).next().is_none() && !error.is::<LogError>()
}

/// Until its output is in place a job is only stopped, and so may do without the inputs of its saved work.
fn awaits_rename(spec: &JobSpec, commit_log: &CommitLog) -> Result<bool> {
    let Some(sealed) = commit_log.last_seal()? else { return Ok(false) };
    let sealed = relocation::seal_of(&sealed, &spec.state, Some(&spec.output));
    Ok(output::locate(commit_log.anchor(), &sealed)? == Whereabouts::Staged)
}

fn may_take_in_an_output(spec: &JobSpec, launch: &Launch) -> bool {
    launch.replaces.is_some() || spec.options.overwrite
}

/// Has the job hold itself against the output that `launch` has made, and refuses any change. Gives false
/// if the job cannot do that.
pub fn check_by_output(spec: &JobSpec, launch: u64, commit_log: &CommitLog) -> Result<bool> {
    let JobSpec { job, output, state, .. } = spec;
    let plan_by = |folder: &Path| panics::catch("plan", || job.plan_by_output(folder));
    let plan = match commit_log.last_seal()? {
        Some(sealed) => with_sealed_folder(&sealed, output, plan_by)?,
        None => plan_by(output),
    };
    let plan = plan.map_err(|error| match error.downcast() {
        Ok(Changed(differences)) => refusal(state, differences),
        Err(other) => other,
    });
    let Some(plan) = plan? else { return Ok(false) };
    resume::check_finished_but_for_tasks(state, launch, &complete(spec, plan)?.dependencies)?;
    refuse(state, used::changes_since_finished(spec, launch)?)?;
    Ok(true)
}

/// Has `look` go through a sealed folder, which may become the `output` meanwhile. For a moment after that, a cache may
/// still show the first under its old name, and the output that it has replaced under the new.
fn with_sealed_folder<T>(sealed: &Sealed, output: &Path, look: impl Fn(&Path) -> T) -> Result<T> {
    let Sealed { staging, replaces, list, .. } = sealed;
    let found = look(staging);
    let is_staged = || Ok(fs::try_exists(staging)? && is_listed(staging)?);
    if patiently(is_staged).with_context(|| fs::unreadable(staging))? {
        return Ok(found);
    }
    if let Some(old) = replaces.filter(|old| old.list != *list) {
        until_seen(|| {
            fs::look_up_afresh(output);
            output::is_output(output, old.list).map(|is_old| (!is_old).then_some(()))
        })?;
    }
    Ok(look(output))
}

/// Refuses any change to a job that `launch` has finished.
pub fn check_finished(
    spec: &JobSpec,
    launch: u64,
    commit_log: &CommitLog,
    planned: &Planned,
) -> Result<()> {
    resume::check_finished(&spec.state, launch, &planned.dependencies)?;
    refuse(&spec.state, used::changes_since_finished(spec, launch)?)?;
    check_files(spec, launch, commit_log, planned, &|| {})
}

/// Refuses any change to the files of a finished job's sources, and to what its tasks have read.
fn check_files(
    spec: &JobSpec,
    launch: u64,
    commit_log: &CommitLog,
    planned: &Planned,
    tick: Tick,
) -> Result<()> {
    let Planned { plan: Plan { sources, .. }, dependencies, .. } = planned;
    if sources.is_empty() && dependencies.stamps.is_empty() {
        return Ok(());
    }
    let records = commit_log.count()?;
    commit_log.check_has_no_gap(records)?;
    // A finished job has saved work, so a log that says otherwise is not the job's.
    let hidden = || commit_log.anchor().refuse(&spec.state.join("log"));
    let ledger = &commit_log.ledger(records)?.ok_or_else(hidden)?;
    tick();
    // The output may not depend on what has changed. `--overwrite` would then do nothing, and so cure nothing.
    let output_stands = || check_by_output(spec, launch, commit_log).unwrap_or(false);
    if !sources.is_empty() && !awaits_rename(spec, commit_log)? {
        lost_inputs::check_are_there(&*spec.job, sources.iter())?;
    }
    let differences = match checks::all(&*spec.job, sources, Some(ledger), &spec.state) {
        Err(error) if error.is::<NoFiles>() && output_stands() => return Ok(()),
        checked => differences_in(checked)?,
    };
    let is_harmless =
        || differences.iter().all(|it| checks::is_of_tasks_alone(it)) && output_stands();
    ensure!(differences.is_empty() || is_harmless(), refusal(&spec.state, differences));
    tick();
    let findings = review::of_finished(
        spec,
        Work { commit_log, records, ledger, planned: dependencies },
        tick,
    )?;
    warn(receipts::warning_of(&findings.gone).as_slice());
    refuse(&spec.state, receipts::differences(&findings))
}
