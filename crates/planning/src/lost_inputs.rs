//! Saved work whose inputs are gone.
//!
//! A named group's files may be archived once its tasks are saved, and an unfinished job then goes on to the answer of
//! the inputs that it was launched with. Nothing else rests on files that are gone, and what is left of them is never
//! taken for the whole.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Job, Listed, NoFiles, Plan, Setting, Source, Stage, parallel};
use logstep_inputs::listing::changes::{first_gone, first_new, items_left};
use logstep_io::fs;
use logstep_protocol::saved::{ledger::Ledger, listing::Listing};
use logstep_state::{
    JobSpec, bad_tasks,
    commit_log::{CommitLog, first_epoch},
    files::{self, Folders},
    milestones, panics, plans, relocation,
};
use logstep_store::ranges::RangeSet;

use super::{history::History, upgrade::would_read_again};

/// Sources that are listed at once. Each may take some megabytes.
const THREADS: usize = 8;

/// Refuses to give up the `discarded` tasks of the `saved` work, if a source has lost files since and less would take
/// their place. Unless the job `is_finished`, only whole sources count: where there is no work to lose, a bad file may
/// have been taken away on purpose.
pub fn check(
    JobSpec { job, state, .. }: &JobSpec,
    plan: &Plan,
    saved: &Ledger,
    discarded: &RangeSet,
    is_finished: bool,
) -> Result<()> {
    // Other jobs' files are taken off their folders on purpose.
    if discarded.is_empty() || plan.group_names.is_empty() {
        return Ok(());
    }
    let (saved_tasks, (_, old_sources)) =
        (saved.saved_tasks(), plans::read_sections(state, saved.launch())?);
    let is_at_stake = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        discarded.meets(&tasks) && (is_finished || saved_tasks.covers(&tasks))
    };
    let old = Vec::from_iter(saved.listings().filter(is_at_stake).filter_map(|listing| {
        let items = move || Box::new(items_left(listing, state).map(|it| Ok(it?.1))) as _;
        Some(Listed { source: old_sources.get(listing.source as usize)?, items: Box::new(items) })
    }));
    panics::catch("check_none_is_lost", || job.check_none_is_lost(&plan.sources, &old, state))
}

/// Refuses to drop a group of the `saved` work that is all there is of some inputs, and has no file yet that could be
/// [kept](logstep_output::discarded). One with `failed` tasks may never get so far.
pub fn check_none_is_only_pairs(
    JobSpec { job, state, .. }: &JobSpec,
    plan: &Plan,
    saved: &Ledger,
    (discarded, failed): (&RangeSet, &RangeSet),
) -> Result<()> {
    let shape = saved.shape();
    if discarded.is_empty() || !shape.has_named_groups() {
        return Ok(());
    }
    let (slots, saved_tasks) =
        (plans::read_dependencies(state, saved.launch())?.slots, saved.saved_tasks());
    let with_files = saved.appended().map(|it| &it.units).collect::<RangeSet>();
    let with_files =
        with_files.within(&saved.reduced(Stage::FIRST)).plus(&saved.groups_once_finished());
    let mut dropped = BTreeMap::from_iter(slots.names());
    let staying = HashSet::<&str>::from_iter(plan.group_names.iter().map(String::as_str));
    dropped.retain(|&slot, name| !staying.contains(name) && !with_files.contains(slot));
    let mut listings = BTreeMap::<_, Vec<_>>::new();
    for listing in saved.listings() {
        let slot = shape.group_of(listing.task_range().start);
        if let Some(&name) = dropped.get(&slot) {
            listings.entry(name).or_default().push(listing);
        }
    }
    let is_whole = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        saved_tasks.covers(&tasks) && !failed.meets(&tasks)
    };
    listings.retain(|_, own| own.iter().all(is_whole));
    let check = |(name, own): &(&str, Vec<&Listing>)| {
        for listing in own {
            if let Some(gone) = first_gone(&**job, listing, state)? {
                bail!(
                    "--overwrite would delete all that is left of {name}: {} is gone, and its saved work has no file yet \
                     that could be kept. Restore its inputs, or first run the job as it was until `logstep status {}` \
                     shows it as done",
                    gone.display(),
                    logstep_api::shell_word(state)
                );
            }
        }
        Ok(())
    };
    parallel::map_on(THREADS, &Vec::from_iter(listings), check).into_iter().collect()
}

/// Fails if one of some `sources` has no files.
pub fn check_are_there<'a>(job: &dyn Job, sources: impl Iterator<Item = &'a Source>) -> Result<()> {
    let check = |source: &&Source| {
        panics::catch("check_inputs_are_there", || job.check_inputs_are_there(source))
    };
    parallel::map(&Vec::from_iter(sources.filter(|it| !it.is_vacant())), check)
        .into_iter()
        .collect()
}

/// Refuses to go on from `saved` work whose files are gone, if any input is new. Those files may have been moved there.
pub fn check_nothing_is_new(
    JobSpec { job, state, .. }: &JobSpec,
    history: &History,
    plan: &Plan,
    saved: &Ledger,
) -> Result<()> {
    let (job, settled) = (&**job, saved.settled_tasks());
    let is_saved = |it: &&Listing| settled.covers(&it.task_range().into());
    let listings = saved.listings().filter(is_saved);
    let gone = match check_are_there(
        job,
        listings.filter_map(|it| plan.sources.get(it.source as usize)),
    ) {
        Err(error) if error.is::<NoFiles>() => error,
        checked => return checked,
    };
    let failed = bad_tasks::read(history.commit_log, history.records)?.all;
    let look = |&source @ (place, _): &(u32, &Source)| {
        let old = saved.expected_of(place, &settled).map(|it| it.listing);
        match (first_new(job, source, old.as_ref(), (&failed, state))?, &old) {
            // It is the file that the evidence of the old listing was made from.
            (Some(_), Some(old)) if would_read_again(job, source.1, old, state)? => Ok(None),
            (new, _) => anyhow::Ok(new),
        }
    };
    let found = parallel::map_on(THREADS, &Vec::from_iter((0..).zip(&plan.sources)), look);
    match found.into_iter().filter_map(Result::transpose).next().transpose()? {
        Some(new) => Err(gone.context(format!(
            "{new} is new or has changed, and saved work stands for files that are gone only while nothing is. First \
             finish the job without that, or see to those files"
        ))),
        None => Ok(()),
    }
}

/// Makes that `check` for the reference run, if its output has been made before. That may have been moved, removed or damaged.
pub fn check_after_finished_job(spec: &JobSpec, plan: &Plan) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    let finished = || {
        let History { records, finished, .. } = History::read(&log, log.count()?, &spec.output)?;
        let Some((launch, sealed)) = finished else { return Ok(None) };
        let is_its_own = fs::resolve(&sealed.output)? == fs::resolve(&spec.output)?
            && is_its_kind(&*spec.job, &plans::read_dependencies(&spec.state, launch)?.settings);
        if is_its_own { log.ledger(records) } else { Ok(None) }
    };
    if !plan.group_names.is_empty()
        && let Some(saved) = finished().with_context(|| {
            let (output, state) = (spec.output.display(), spec.state.display());
            format!("cannot tell what an earlier {output} was made from. To do without that, move {state} elsewhere")
        })?
    {
        check(spec, plan, &saved, &(0..u64::MAX).into(), true)?;
    }
    Ok(())
}

/// And for the work of an unfinished job with this output, which the reference run cannot take.
pub fn check_beside_unfinished_job(spec: &JobSpec, plan: &Plan) -> Result<()> {
    let JobSpec { job, state, output, .. } = spec;
    if plan.group_names.is_empty() {
        return Ok(());
    }
    logstep_output::replaced::check_none_is_forgotten(output)?;
    let log = CommitLog::open(state, "planner");
    for out in [state.join("out"), files::out_beside(output, state)] {
        ensure!(
            milestones::forgotten(&Folders::new(log.anchor(), &out, <_>::default()), &log)?
                .is_empty(),
            "{} has the files of finished samples that {} does not know of. Run this without --serial, which \
             keeps them, or choose another --output",
            out.display(),
            state.display()
        );
    }
    let unfinished = || {
        let records = log.count()?;
        let (None, Some(last)) = (log.last_seal()?, first_epoch(log.backwards(records))?) else {
            return Ok(None);
        };
        let settings = &last.launch.settings;
        let Some(its) = settings.iter().find(|it| it.name == relocation::OUTPUT) else {
            return Ok(None);
        };
        let is_its_own =
            fs::resolve(&its.value)? == fs::resolve(output)? && is_its_kind(&**job, settings);
        if is_its_own { log.ledger(records) } else { anyhow::Ok(None) }
    };
    let saved = unfinished().with_context(|| {
        format!(
            "cannot tell what work is saved in {0}. To do without that, move {0} elsewhere",
            state.display()
        )
    })?;
    saved.map_or(Ok(()), |it| check(spec, plan, &it, &(0..u64::MAX).into(), false))
}

/// Whether the launch with these `settings` was of this `job`'s kind, as far as the digests of its code tell.
pub fn is_its_kind(job: &dyn Job, settings: &[Setting]) -> bool {
    let (ours, mut theirs) = (job.settings(), settings.iter().filter(|it| it.is_build).peekable());
    theirs.peek().is_none() || theirs.any(|it| ours.iter().any(|own| own.name == it.name))
}
