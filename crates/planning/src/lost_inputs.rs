//! Saved work whose inputs may be gone.
//!
//! A source's files may be archived once its tasks are saved. So `--overwrite` must neither take what is left of
//! them for the whole, nor delete unseen what was made of them.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Job, Setting, Source, Stage, Trust, parallel, shell_word};
use logstep_inputs::listing::{
    changes::{are_all_gone, digest_of, earlier_work, first_gone},
    pages,
};
use logstep_io::fs;
use logstep_output::{
    checksums::LIST,
    discarded, has_receipt,
    replaced::{self, Tag},
};
use logstep_protocol::{
    message::record::Record,
    saved::{ledger::Ledger, listing::Listing},
};
use logstep_state::{
    JobSpec, cleanup,
    commit_log::{CommitLog, first_epoch},
    files::Folders,
    plans,
};
use logstep_store::ranges::RangeSet;

use super::Planned;

/// Where the work lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// The job cannot see it there.
    State,
    /// The job weighs it by itself, and has another source then, unless the output is damaged.
    Output,
    /// It was in an output that has been moved or removed.
    Nobody,
}

/// Refuses to give up the `discarded` tasks of a source of the `saved` work that has lost files since, if less would take
/// their place.
pub fn check(
    JobSpec { job, state, output, options, .. }: &JobSpec,
    planned: &Planned,
    saved: &Ledger,
    discarded: &RangeSet,
    holder: Holder,
) -> Result<()> {
    if discarded.is_empty() {
        return Ok(());
    }
    let saved = &upgraded(saved.clone(), state)?;
    // Other jobs' files are taken off their folders on purpose.
    if !saved.shape().has_named_groups() {
        return Ok(());
    }
    let (job, saved_tasks, sources) = (&**job, saved.saved_tasks(), &planned.plan.sources);
    let trust = options.trust();
    let (_, old_sources) = plans::read_sections(state, saved.launch())?;
    let old_slots = plans::read_dependencies(state, saved.launch())?.slots;
    let old_names = HashMap::<_, _>::from_iter(old_slots.names());
    let slots: HashMap<_, _> =
        planned.dependencies.slots.names().into_iter().map(|(slot, name)| (name, slot)).collect();
    let group_in = |slot: u64| {
        let [first, end] =
            [slot, slot + 1].map(|slot| sources.partition_point(|it| it.group < slot));
        let new = &sources[first..end];
        new.first().is_some_and(|it| !it.is_vacant()).then_some((first as u32, new))
    };
    // The groups that may have taken over another's files, by a new name or a swap of names.
    let is_changed = |(name, slot): &(&&str, &u64)| {
        old_names.get(slot) != Some(name)
            || discarded.meets(&saved.shape().tasks_of(**slot..**slot + 1).into())
    };
    let changed = Vec::from_iter(slots.iter().filter(is_changed).filter_map(|it| group_in(*it.1)));
    let check = |listing: &&Listing| {
        let tasks = listing.task_range().into();
        let Some(old) =
            old_sources.get(listing.source as usize).filter(|_| discarded.meets(&tasks))
        else {
            return Ok(());
        };
        // State format 9 has no names, and its groups keep their numbers.
        let slot = old_names.get(&old.group).map_or(Some(&old.group), |name| slots.get(name));
        let namesake = slot.and_then(|&slot| group_in(slot));
        let is_as_before =
            |it: &Source| digest_of(job, it).is_ok_and(|it| it == listing.source_digest);
        if holder == Holder::Output && !namesake.is_some_and(|it| it.1.iter().any(is_as_before)) {
            return Ok(());
        }
        // Where there is no work to lose, a bad file may have been taken away on purpose.
        let is_held = holder != Holder::Nobody && saved_tasks.covers(&tasks);
        let gone = match is_held || are_all_gone(job, listing, state)? {
            true => first_gone(job, listing, state)?,
            // The output was its own input.
            false => {
                (holder == Holder::Nobody && has_no_file(listing, state)).then(|| output.clone())
            }
        };
        let Some(gone) = gone else { return Ok(()) };
        let asks_for_all = |(_, new): &(u32, &[Source])| job.asks_for_all_of(new, old);
        let heir = namesake.iter().chain(&changed).copied().find(asks_for_all);
        let Some((first, new)) = heir.or(namesake.filter(|_| is_held)) else { return Ok(()) };
        let mut earlier = output.clone();
        let is_less = match earlier_work(job, (first, &new[0])) {
            Ok(Some(item)) => {
                item.files.iter().for_each(|(file, _)| earlier = output_with(&job.path_of(file)));
                let items = pages::items(listing, state).map(|it| Ok(it?.1));
                !job.is_made_from(&item, &items.collect::<Result<Vec<_>>>()?)?
            }
            Err(error) if heir.is_none() || !is_held => return Err(error),
            _ => heir.is_some() && is_held,
        };
        if !is_less || !is_held && vouches_for(&trust, &earlier, &gone)? {
            return Ok(());
        }
        let way_on = match holder {
            _ if !is_held => format!(
                "Earlier work on other files would take their place. If a folder has work on these, as \
                 {}.replaced-* may, add that to --reuse. If the earlier work is right, give --assume-unchanged {}",
                output.display(),
                shell_word(Path::new(".").join(earlier))
            ),
            Holder::Output => format!("To do without them, move {} elsewhere", output.display()),
            _ => "To keep that work, take the source's other files away too, and finish the job with the \
                  names and options that it had. To give it up, leave the source out, or name its files in \
                  another way"
                .to_owned(),
        };
        bail!(
            "--overwrite would do the work on {} again, but files that it has read are gone, such as {}. \
             Restore them. {way_on}",
            old.name,
            gone.display()
        )
    };
    parallel::map(&Vec::from_iter(saved.listings()), check).into_iter().collect()
}

fn has_no_file(listing: &Listing, state: &Path) -> bool {
    matches!(pages::items(listing, state).next(), Some(Ok((_, item))) if item.files.is_empty())
}

/// The output that a `file` is of.
fn output_with(file: &Path) -> PathBuf {
    let has_list = |folder: &&Path| matches!(fs::try_exists(folder.join(LIST)), Ok(true));
    file.ancestors().find(has_list).unwrap_or(file).to_owned()
}

/// Whether the user vouches for some `earlier` work. A folder that also holds the input that is `gone` says nothing of
/// it, since that vouches for a new name.
fn vouches_for(trust: &Trust, earlier: &Path, gone: &Path) -> Result<bool> {
    let (earlier, gone) = (fs::resolve(earlier)?, fs::resolve(gone)?);
    Ok(earlier.ancestors().any(|it| trust.assumes(it) && !gone.starts_with(it)))
}

/// Refuses to make a group from less than a folder has that is kept beside the output, unless the first `records` have `saved` it.
pub fn check_against_kept(
    spec: &JobSpec,
    planned: &Planned,
    saved: Option<&Ledger>,
    records: u64,
) -> Result<()> {
    if planned.plan.group_names.is_empty() || replaced::kept_beside(&spec.output)?.is_empty() {
        return Ok(());
    }
    let made = last_sealing(&CommitLog::open(&spec.state, "planner"), records)?;
    let reduced = saved.map(|it| it.reduced(Stage::FIRST)).unwrap_or_default();
    let due = &|group| !reduced.contains(group);
    replaced::check_plan_against_kept((&*spec.job, &planned.plan), due, &spec.output, made)
}

/// The epoch that has made the output of the first `records`, if any has. An `undo` gives that output a later one.
fn last_sealing(log: &CommitLog, records: u64) -> Result<Option<Tag>> {
    let Some(last) = first_epoch(log.backwards(records))? else { return Ok(None) };
    for end in [records].into_iter().chain(last.launch.superseded.first().copied()) {
        if let Some(Record::Sealed(sealed)) = log.backwards(end).next().transpose()?
            && has_receipt(log.anchor(), &sealed)?
        {
            return Ok(Some(Tag { log: last.launch.log, epoch: cleanup::epoch_of_seal(&sealed) }));
        }
    }
    Ok(None)
}

/// Whether the launch with these `settings` was of this `job`'s kind, as far as the digests of its code tell.
pub fn is_its_kind(job: &dyn Job, settings: &[Setting]) -> bool {
    let (ours, mut theirs) = (job.settings(), settings.iter().filter(|it| it.is_build).peekable());
    theirs.peek().is_none() || theirs.any(|it| ours.iter().any(|own| own.name == it.name))
}

/// [Keeps](discarded) the files of the groups that lose these `tasks` of the first `records`. Says whether there were any.
pub fn keep_discarded(
    spec: &JobSpec,
    folders: &Folders,
    records: u64,
    tasks: &RangeSet,
) -> Result<bool> {
    let log = CommitLog::open(&spec.state, "planner");
    let Some((saved, last)) = log.ledger(records)?.zip(first_epoch(log.backwards(records))?) else {
        return Ok(false);
    };
    let kept = Tag { log: last.launch.log, epoch: last.view.epoch }.beside(&spec.output);
    discarded::keep_files(&*spec.job, folders, &upgraded(saved, &spec.state)?, tasks, &kept)
}

/// Keeps the files that the launch after so many `records` would delete, though it has not discarded them: those of a
/// job whose state folder is gone, and those that an `--overwrite` of release 0.2.0 has set aside. Says whether there were any.
pub fn keep_inherited(spec: &JobSpec, folders: &Folders, records: u64) -> Result<bool> {
    let log = CommitLog::open(&spec.state, "planner");
    let Some(last) = first_epoch(log.backwards(records))? else {
        let kept = Tag { log: <_>::default(), epoch: <_>::default() }.beside(&spec.output);
        return discarded::keep_leftovers(&*spec.job, folders, &kept);
    };
    let mut has_kept = false;
    // Those releases did not record it.
    for &position in last.launch.superseded.iter().filter(|_| last.launch.machine.is_empty()) {
        if let Record::Epoch(opening) = log.read(position)?
            && !matches!(log.backwards(position).next().transpose()?, Some(Record::Sealed(_)))
        {
            has_kept |= keep_discarded(spec, folders, position, &opening.launch.discards)?;
        }
    }
    Ok(has_kept)
}

/// A campaign of release 0.1.0 has named groups only by its plan.
fn upgraded(mut saved: Ledger, state: &Path) -> Result<Ledger> {
    if !saved.shape().has_named_groups() && saved.shape().stages().count() > 1 {
        saved.upgrade_to(&plans::read_dependencies(state, saved.launch())?.shape);
    }
    Ok(saved)
}
