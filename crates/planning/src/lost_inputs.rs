//! Saved work whose inputs may be gone.
//!
//! A source's files may be archived once its tasks are saved. So `--overwrite` must neither take what is left of
//! them for the whole, nor delete unseen what was made of them.

use std::{collections::HashMap, path::Path};

use anyhow::{Result, ensure};
use logstep_api::{Job, Setting, Source, Stage, parallel};
use logstep_inputs::listing::changes::{digest_of, lists_earlier_work, look_for_files};
use logstep_output::{discarded, replaced::Tag};
use logstep_protocol::saved::{ledger::Ledger, listing::Listing};
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    files::Folders,
    manifests, panics, plans,
};
use logstep_store::{ranges::RangeSet, run::Error};

use super::Planned;

/// Where the work lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// The job cannot see it there.
    State,
    /// The job weighs it by itself, and has another source then, unless the output is damaged.
    Output,
}

/// Refuses to give up the `discarded` tasks of a source that is wholly `saved`, and has lost files since.
pub fn check(
    JobSpec { job, state, output, .. }: &JobSpec,
    planned: &Planned,
    saved: &Ledger,
    discarded: &RangeSet,
    holder: Holder,
) -> Result<()> {
    // Other jobs' files are taken off their folders on purpose.
    if !saved.shape().has_named_groups() || discarded.is_empty() {
        return Ok(());
    }
    let (job, saved_tasks, sources) = (&**job, saved.saved_tasks(), &planned.plan.sources);
    let (_, old_sources) = plans::read_sections(state, saved.launch())?;
    let old_slots = plans::read_dependencies(state, saved.launch())?.slots;
    let old_names = HashMap::<_, _>::from_iter(old_slots.names());
    let slots: HashMap<_, _> =
        planned.dependencies.slots.names().into_iter().map(|(slot, name)| (name, slot)).collect();
    let check = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        let is_at_stake = saved_tasks.covers(&tasks) && discarded.meets(&tasks);
        let Some(old) = old_sources.get(listing.source as usize).filter(|_| is_at_stake) else {
            return Ok(());
        };
        // State format 9 has no names, and its groups keep their numbers.
        let slot = old_names.get(&old.group).map_or(Some(&old.group), |name| slots.get(name));
        let Some(&slot) = slot else { return Ok(()) };
        let [first, end] =
            [slot, slot + 1].map(|slot| sources.partition_point(|it| it.group < slot));
        let new = &sources[first..end];
        let Some(source) = new.first().filter(|it| !it.is_vacant()) else { return Ok(()) };
        let is_as_before =
            |it: &Source| digest_of(job, it).is_ok_and(|it| it == listing.source_digest);
        if holder == Holder::Output && !new.iter().any(is_as_before) {
            return Ok(());
        }
        let gone = look_for_files(job, listing, state).find(|it| !matches!(it, Ok((_, false))));
        let Some((gone, _)) = gone.transpose()? else { return Ok(()) };
        let way_on = match holder {
            Holder::State => {
                "To keep that work, take the source's other files away too, and finish the job with the \
                 options that it had. To give it up, leave the source out, or name its files in another way"
                    .to_owned()
            }
            Holder::Output => format!("To do without them, move {} elsewhere", output.display()),
        };
        ensure!(
            !job.asks_for_all_of(new, old)
                && !lists_earlier_work(job, (first.try_into()?, source))?,
            "--overwrite would do the work on {} again, but files that it has read are gone, such as {}. \
             Restore them. {way_on}",
            old.name,
            gone.display()
        );
        Ok(())
    };
    parallel::map(&Vec::from_iter(saved.listings()), check).into_iter().collect()
}

/// Whether the launch with these `settings` was of this `job`'s kind, as far as the digests of its code tell.
pub fn is_its_kind(job: &dyn Job, settings: &[Setting]) -> bool {
    let (ours, mut theirs) = (job.settings(), settings.iter().filter(|it| it.is_build).peekable());
    theirs.peek().is_none() || theirs.any(|it| ours.iter().any(|own| own.name == it.name))
}

/// [Keeps](discarded) the files of the groups that lose these `tasks` of the `saved` work, and that have not been
/// delivered. Their folder's name starts with `kept`. Says whether there were any.
pub fn keep_files(
    job: &dyn Job,
    folders: &Folders,
    saved: &Ledger,
    tasks: &RangeSet,
    kept: &Path,
) -> Result<bool> {
    if !saved.shape().has_named_groups() {
        return Ok(false);
    }
    let groups =
        saved.shape().groups_fed_by(Stage::FIRST, &tasks.within(&saved.consumed(Stage::FIRST)));
    let groups = groups.minus(saved.delivered());
    let files = match manifests::appended_by(&groups, saved, folders) {
        // One lost manifest must not cost the files that others name.
        Err(Error::Damaged { .. }) => {
            let each =
                groups.iter().map(|group| manifests::appended_by(&group.into(), saved, folders));
            each.filter(|it| !matches!(it, Err(Error::Damaged { .. })))
                .collect::<Result<Vec<_>, _>>()?
                .concat()
        }
        files => files?,
    };
    if files.is_empty() {
        return Ok(false);
    }

    let state = folders.runs.anchor().home();
    let places = plans::read_dependencies(state, saved.launch())?.slots.places();
    let noted = files.iter().filter(|it| !it.note.is_empty());
    let notes = Vec::from_iter(
        noted.filter_map(|it| Some(((*places.get(it.group as usize)?)?, it.note.clone()))),
    );
    let (data, _) = plans::read_sections(state, saved.launch())?;
    let more = panics::catch("describe_discarded", || job.describe_discarded(&data, &notes))?;
    if more.is_empty() {
        return Ok(false);
    }
    discarded::keep(&files, more, folders, kept).map(|()| true)
}

/// The same for a launch that discards these `tasks` of the first `records`.
pub fn keep_discarded(
    spec: &JobSpec,
    folders: &Folders,
    records: u64,
    tasks: &RangeSet,
) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    let Some((saved, last)) = log.ledger(records)?.zip(first_epoch(log.backwards(records))?) else {
        return Ok(());
    };
    let kept = Tag { log: last.launch.log, epoch: last.view.epoch }.beside(&spec.output);
    keep_files(&*spec.job, folders, &saved, tasks, &kept).map(drop)
}
