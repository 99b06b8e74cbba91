//! `--overwrite`: which saved work and which output a new launch gives up.
//!
//! The launch goes into the job's own log, and its first record says what is discarded. So the old
//! launch is fenced like any other, and a kill leaves the work either kept or discarded. Its files stay
//! until the new output is in place, so the user can [`undo`](super::undo) a mistake.

use anyhow::{Result, ensure};
use logstep_inputs::{listing::checks, receipts::Work, used::Review};
use logstep_output as output;
use logstep_protocol::{
    message::record::OldOutput,
    saved::{ledger::Ledger, progress::Progress},
};
use logstep_state::{
    JobSpec, bad_tasks, makers,
    refusal::{differences_in, listed},
    relocation, resume,
};
use logstep_store::ranges::RangeSet;

use super::{
    Planned,
    command::check_build,
    edits,
    finished::{check_by_output, check_finished, looks_for_edits},
    lost_inputs, upgrade,
    {history::History, planned::Discard},
};

/// No other host has found that the same work must be discarded.
#[derive(Debug, thiserror::Error)]
#[error(
    "--overwrite would discard {0}. It does so only if most of the hosts have started, and two of \
     them find the same: check every host's command and mounts, and run it again"
)]
pub struct Unconfirmed(pub String);

/// The least that must be discarded for `planned` to go on from `history`, if anything.
pub fn assess(spec: &JobSpec, history: &History, planned: &Planned) -> Result<Option<Discard>> {
    let History { commit_log, records, finished, .. } = history;
    let Some((launch, sealed)) = finished else {
        let is_binding = |it: &Ledger| it.has_work() || it.listings().next().is_some();
        return match commit_log.ledger(*records)?.filter(is_binding) {
            Some(ledger) => assess_unfinished(spec, ledger, history, planned),
            None => Ok(None),
        };
    };
    let checked =
        check_by_output(spec, *launch, commit_log).and_then(|is_judged| match is_judged {
            true => Ok(()),
            false => check_finished(spec, *launch, commit_log, planned),
        });
    let mut reasons = differences_in(checked)?;
    if reasons.is_empty() {
        let old = relocation::dependencies_of(*launch, &spec.state, &planned.dependencies)?;
        reasons = makers::reasons_to_reduce_again(&*spec.job, &old.settings);
    }
    if reasons.is_empty() {
        reasons.extend(output::what_is_lost(commit_log.anchor(), sealed, looks_for_edits(spec))?);
    }
    if reasons.is_empty() {
        reasons = differences_in(super::deliveries::check_finished(spec, *launch))?;
    }
    if reasons.is_empty() {
        reasons.extend(spec.job.uncompared().map(|it| format!("logstep cannot compare {it}")));
    }
    if !reasons.is_empty() {
        let (saved, all) = (commit_log.ledger(*records)?, (0..u64::MAX).into());
        saved.iter().try_for_each(|it| lost_inputs::check(spec, &planned.plan, it, &all, true))?;
    }
    // A finished job has no saved work left but its output. It is for the job to take in what it can of that.
    let account = format!(
        "the finished job in {}, since {}",
        spec.state.display(),
        listed(reasons.clone()).join("; ")
    );
    Ok((!reasons.is_empty()).then(|| Discard { tasks: (0..u64::MAX).into(), account }))
}

fn assess_unfinished(
    spec: &JobSpec,
    mut saved: Ledger,
    &History { commit_log, records, .. }: &History,
    planned @ Planned { plan, dependencies: new, .. }: &Planned,
) -> Result<Option<Discard>> {
    let (state, bad) = (&spec.state, &bad_tasks::read(commit_log, records)?);
    let old = relocation::dependencies_of(saved.launch(), state, new)?;
    ensure!(
        !old.shape.has_named_groups() || lost_inputs::is_its_kind(&*spec.job, &old.settings),
        "the work in {} was saved by another kind of job, so --overwrite leaves it alone: choose another \
         --output and --state",
        state.display()
    );
    // A resume drops these in any case.
    saved.redo(&edits::repaired(spec, &plan.sources, &saved, bad)?);
    saved.redo(&upgrade::tasks_to_read_again(spec, &saved, planned)?);
    let without = |tasks: &RangeSet| {
        let mut ledger = saved.clone();
        ledger.overwrite(tasks);
        resume::check_against(state, ledger, &old, new)
    };
    let (mut tasks, mut reasons) =
        (RangeSet::default(), differences_in(without(&RangeSet::default()))?);
    if !reasons.is_empty() {
        check_build(spec, &old.settings, |it| !it.last_reduce_only && !it.is_maker)?;
        // Guess from the least to the most. It is the check of a resume that decides.
        let changed = resume::tasks_of_changed_inputs(&old, new);
        let group = changed.first().map_or(0, |first| old.shape.group_of(first));
        let later = (old.shape.tasks_of(group..group + 1).start..u64::MAX).into();
        let enough = [changed, later].into_iter().find(|tasks| without(tasks).is_ok());
        tasks = enough.unwrap_or_else(|| (0..u64::MAX).into());
    }
    let kept = without(&tasks)?;
    if let Some(review) = Review::of(spec, Some(&mut kept.clone()))? {
        let found = review.reasons_to_overwrite();
        tasks.add(&(0..if found.is_empty() { 0 } else { u64::MAX }).into());
        reasons.extend(found);
    }
    for (source_tasks, differences) in checks::changed(&*spec.job, &plan.sources, &kept, state)? {
        tasks.add(&source_tasks.into());
        reasons.extend(differences);
    }
    let edits = edits::find(
        spec,
        Work { commit_log, records, ledger: &without(&tasks)?, planned: new },
        bad,
    )?;
    tasks.add(&edits.stale);
    reasons.extend(edits.differences);
    lost_inputs::check(spec, plan, &saved, &tasks, false)?;
    lost_inputs::check_none_is_only_pairs(spec, plan, &saved, (&tasks, &bad.all))?;
    let count = |ledger: &Ledger| ledger.progress(Progress::default()).saved_tasks;
    let (all, left) = (count(&saved), count(&without(&tasks)?));
    let account = format!(
        "{} of the {all} tasks saved in {}, since {}",
        all - left,
        state.display(),
        listed(reasons.clone()).join("; ")
    );
    Ok((!reasons.is_empty()).then_some(Discard { tasks, account }))
}

/// Refuses an output folder that is neither free, nor the job's old one with leave to replace it.
pub fn check_output(spec: &JobSpec, old_output: Option<OldOutput>) -> Result<()> {
    let output = &spec.output;
    if !old_output.map_or(Ok(false), |old| output::is_output(output, old.list))? {
        return output::check_output_is_free(output);
    }
    output::replaced::check_is_its_kind(&*spec.job, output)?;
    ensure!(
        spec.options.overwrite,
        "{} is the output of an earlier run of this job: give --overwrite to replace it",
        output.display()
    );
    output::check_has_only_its_own(output)
}
