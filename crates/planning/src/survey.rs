//! What one host would launch: its plan, held against the log and the output.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, bail, ensure};
use logstep_collective::view::Epoch;
use logstep_inputs::{
    listing::checks::{self, Preview, Size},
    receipts::Work,
};
use logstep_output::{self as output, Whereabouts};
use logstep_protocol::{
    message::record::{EpochRecord, FolderMark, OldOutput, Sealed, Sight},
    saved::ledger::Ledger,
    shape::reserved_for,
};
use logstep_state::{
    JobSpec, cleanup,
    commit_log::{CommitLog, first_epoch},
    refusal::{listed, refuse},
};
use logstep_store::{anchor::Anchor, ranges::RangeSet};

use super::{
    Discard, deliveries, earlier_run,
    history::History,
    lost_inputs, mounts,
    out_folder::{check_saved_files_are_in, out_folder},
    overwrite,
    planned::{Planned, plan},
    rerun::lacks_mount,
    safeguards, upgrade, vanished,
};

/// Why no launch is needed, if `--overwrite` saw a change at its first look that planning does not.
const NOTHING_TO_OVERWRITE: &str = "the job is finished, and nothing has changed";

/// What a host would launch.
pub(super) struct Survey {
    pub planned: Planned,
    pub discard: Option<Discard>,
    /// The last epoch of the launch that it would undo, if that has not ended.
    pub undoes: Option<EpochRecord>,
    pub replaces: Option<OldOutput>,
    /// See [`History::superseded`]. It has this launch too, if `undo` is to take that back.
    pub superseded: Vec<u64>,
    /// The state folder that the last launch ran in.
    pub last_mark: Option<FolderMark>,
    /// The epoch that has finished the job, if one has.
    pub sealed: Option<Epoch>,
    /// See [`History::reopen`].
    pub withdraws: Option<Sealed>,
    /// See [`out_folder`].
    pub out: PathBuf,
    pub preview: Preview,
    /// What the user should know of the folders that have been delivered.
    pub warnings: Vec<String>,
    /// What hosts compare of all this.
    pub sight: Sight,
}

/// Whether an error of [`prepare`](super::prepare) says only that the job is complete as it is.
pub fn is_needless(refusal: &anyhow::Error) -> bool {
    refusal.to_string().ends_with(NOTHING_TO_OVERWRITE)
}

/// Holds a plan against the job's `history`, and writes nothing. Gives what a launch would discard, and the
/// saved work that it would go on from.
pub fn examine(
    spec: &JobSpec,
    history: &History,
    planned: &mut Planned,
    may_overwrite: bool,
) -> Result<(Option<Discard>, Option<Ledger>)> {
    upgrade::check_keeps_work(spec, history, planned)?;
    let discard = may_overwrite.then(|| overwrite::assess(spec, history, planned));
    let mut discard = discard.transpose()?.flatten();
    if history.finished.is_some() && discard.is_none() {
        ensure!(!may_overwrite, NOTHING_TO_OVERWRITE);
        bail!(
            "the job in {} is finished, but could not be checked: run the same command again",
            spec.state.display()
        );
    }
    safeguards::check_inputs_outlive(spec, history.old_output, planned)?;
    let discards = discard.as_ref().map(|it| it.tasks.clone()).unwrap_or_default();
    earlier_run::check_is_not_superseded(spec, history, &discards)?;
    let saved = planned.resume(spec, history, &discards)?;
    match vanished::find(spec, history, planned)? {
        gone if may_overwrite && !gone.is_empty() => {
            let account = format!("no saved task, but {}", listed(gone).join("; "));
            discard.get_or_insert(Discard { tasks: RangeSet::default(), account });
        }
        gone => refuse(&spec.state, gone)?,
    }
    if planned.dependencies.shape.has_named_groups() {
        output::replaced::check_none_is_forgotten(&spec.output)?;
    }
    if let Some(saved) = saved.as_ref().filter(|it| it.shape().has_named_groups()) {
        lost_inputs::check_nothing_is_new(spec, history, &planned.plan, saved)?;
    }
    Ok((discard, saved))
}

/// Refuses to take a saved group's inputs for archived, where this host may lack their mount.
fn check_mounts(
    spec: &JobSpec,
    &History { commit_log, records, .. }: &History,
    planned: &Planned,
) -> Result<()> {
    let last = first_epoch(commit_log.backwards(records))?.map(|it| it.launch);
    let Some(last) = last.filter(mounts::may_hide_inputs_of) else { return Ok(()) };
    let Some(ledger) = &commit_log.ledger(records)?.filter(|it| it.shape().has_named_groups())
    else {
        return Ok(());
    };
    let work = Work { commit_log, records, ledger, planned: &planned.dependencies };
    match mounts::check_hide_no_input(spec, &last, work, &|| {}) {
        // It is no miss that other hosts should wait out, since an automounter's table is the same beforehand.
        Err(error) if lacks_mount(&error) => bail!("{error:#}"),
        checked => checked,
    }
}

/// The launch whose files for the output are needed: by the `saved` work, or in order to be kept if a launch `discards` them.
fn launch_with_saved_files(
    history: &History,
    saved: Option<&Ledger>,
    discards: bool,
) -> Result<Option<u64>> {
    let has_appended = |it: &Ledger| it.appended().any(|it| it.loose_files > 0);
    if let Some(saved) = saved.filter(|it| has_appended(it) || !it.parts().is_empty()) {
        return Ok(Some(saved.launch()));
    } else if !discards || history.finished.is_some() {
        return Ok(None);
    }
    let logged = history.commit_log.ledger(history.records)?;
    let has_files_to_keep = |it: &Ledger| {
        it.shape().has_named_groups() && it.best_files().iter().any(|it| it.loose_files > 0)
    };
    Ok(logged.filter(has_files_to_keep).map(|it| it.launch()))
}

/// The tasks whose work a launch would replace, so that a slip in their inputs must refuse it. An old output has nothing
/// of a source that has never been listed.
fn tasks_at_stake(history: &History, discard: Option<&Discard>) -> Result<RangeSet> {
    if history.old_output.is_none() {
        return Ok(discard.map(|it| it.tasks.clone()).unwrap_or_default());
    }
    Ok(match history.commit_log.ledger(history.records)? {
        Some(ledger) => ledger.listings().map(|it| reserved_for(it.source)).collect(),
        None => (0..u64::MAX).into(),
    })
}

/// Plans the job, and checks the plan against the work that the first `records` have saved.
pub(super) fn survey(
    spec: &JobSpec,
    anchor: &Anchor,
    records: u64,
    may_overwrite: bool,
) -> Result<Survey> {
    let JobSpec { output, state, .. } = spec;
    // In a folder that is not the shared one, the log would seem empty.
    anchor.find(state)?;
    let commit_log = CommitLog::anchored(anchor, "planner");
    commit_log.check_has_no_gap(records)?;
    let mut history = History::read(&commit_log, records, output)?;
    history.adopt_output(spec)?;
    let withdraws = if may_overwrite { None } else { history.reopen(spec)? };
    // Settle the fate of a sealed folder first, or a process that wakes later could still publish it. The same goes for
    // the output that it has replaced, since this command may find nothing else to do.
    if let Some((_, sealed)) = &history.finished
        && match output::locate(anchor, sealed)? {
            Whereabouts::Staged | Whereabouts::Lost => true,
            Whereabouts::InPlace => output::unjudged_output(sealed)?.is_some(),
            _ => false,
        }
    {
        output::check_is_no_copy(&commit_log, sealed, output)?;
        output::publish_and_clear_up(&*spec.job, &commit_log, sealed, Arc::default())?;
        history = History::read(&commit_log, records, output)?;
    }
    // A wrong mount that hides the log would have this job's output taken for another's.
    overwrite::check_output(spec, history.old_output).or_else(|refusal| {
        anchor.find(&state.join("log"))?;
        super::undo::check_none_was_cut_short(&commit_log)?;
        Err(refusal)
    })?;
    let mut planned = plan(spec)?;
    let (discard, saved) = examine(spec, &history, &mut planned, may_overwrite)?;
    let out = out_folder(output, anchor)?;
    if let Some(launch) = launch_with_saved_files(&history, saved.as_ref(), discard.is_some())? {
        check_saved_files_are_in(&out, state, launch)?;
    }
    let drops_work = discard.is_some() || planned.drops_parts;
    let undoes =
        earlier_run::at_stake(spec, &history, &planned, drops_work || withdraws.is_some())?;
    let Planned { plan, dependencies, shared, .. } = &planned;
    let keeps_going = spec.options.keep_going && spec.job.delivery().is_some();
    let at_stake = match keeps_going {
        true => tasks_at_stake(&history, discard.as_ref())?,
        false => (0..u64::MAX).into(),
    };
    let may_do_without = |source: &logstep_api::Source| {
        !at_stake.meets(&dependencies.shape.tasks_of(source.group..source.group + 1).into())
    };
    let preview = match &plan.sources[..] {
        [] => Preview::All(Size { tasks: plan.tasks, bytes: dependencies.input_bytes(shared) }),
        sources => checks::preview(&*spec.job, sources, saved.as_ref(), state, &may_do_without)?,
    };
    if history.finished.is_none() {
        check_mounts(spec, &history, &planned)?;
    }
    let warnings = deliveries::admit(spec, &mut planned, saved.as_ref(), may_overwrite)?;
    let sight = planned.sight(&out, discard.as_ref())?;
    let sealed = history.finished.as_ref().map(|(_, sealed)| cleanup::epoch_of_seal(sealed));
    let mut superseded = history.superseded.clone();
    // An `undo` must not reach past this launch to an older one, though this may discard nothing.
    let shields_older = may_overwrite
        && !superseded.is_empty()
        && (drops_work || earlier_run::differs_from_last(spec, &history, &planned)?);
    let discards_tasks = discard.as_ref().is_some_and(|it| !it.tasks.is_empty());
    superseded.extend((shields_older || discards_tasks).then_some(records));
    let (replaces, last_mark) = (history.old_output, history.state_mark);
    Ok(Survey {
        planned,
        discard,
        undoes,
        replaces,
        superseded,
        last_mark,
        sealed,
        withdraws,
        out,
        preview,
        warnings,
        sight,
    })
}
