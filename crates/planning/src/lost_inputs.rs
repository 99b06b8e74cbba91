//! Saved work whose inputs may be gone.
//!
//! A source's files may be archived once its tasks are saved. So `--overwrite` must neither take what is left of
//! them for the whole, nor delete unseen what was made of them.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Item, Job, Kept, Plan, Setting, Source, Stage, Trust, parallel, shell_word};
use logstep_collective::view::Epoch;
use logstep_inputs::listing::{
    changes::{are_all_gone, digest_of, earlier_work, first_gone},
    pages,
};
use logstep_io::fs;
use logstep_output::{
    checksums::LIST,
    discarded, has_receipt,
    replaced::{self, FORGOTTEN, Tag},
};
use logstep_protocol::{
    message::record::{Launch, Record, Sealed},
    saved::{ledger::Ledger, listing::Listing},
};
use logstep_state::{
    JobSpec, cleanup,
    commit_log::{CommitLog, first_epoch},
    files::{self, Folders},
    milestones, panics, plans, relocation,
    slots::Slots,
};
use logstep_store::{ranges::RangeSet, sum::Sum};

use super::history::History;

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
    (plan, slots): (&Plan, &Slots),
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
    let (job, saved_tasks, sources) = (&**job, saved.saved_tasks(), &plan.sources);
    let trust = options.trust();
    let (_, old_sources) = plans::read_sections(state, saved.launch())?;
    let old_slots = plans::read_dependencies(state, saved.launch())?.slots;
    let old_names = HashMap::<_, _>::from_iter(old_slots.names());
    let slots: HashMap<_, _> = slots.names().into_iter().map(|(slot, name)| (name, slot)).collect();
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
        let is_moved = holder == Holder::Nobody;
        let is_held = !is_moved && saved_tasks.covers(&tasks);
        if !(is_held || is_moved || are_all_gone(job, listing, state)?) {
            return Ok(());
        }
        let reused = is_moved.then(|| reused_by(job, listing, state)).flatten();
        let gone = match (first_gone(job, listing, state)?, &reused, namesake) {
            // The output was its own input.
            (None, Some(old), _) if old.files.is_empty() => Some(output.clone()),
            (None, Some(old), Some((_, new))) if job.lacks_inputs_of(new, old)? => {
                Some(output.clone())
            }
            (gone, ..) => gone,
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
                !job.is_made_from((&item, new), &items.collect::<Result<Vec<_>>>()?)?
            }
            Err(error) if heir.is_none() || !is_held => return Err(error),
            _ if is_moved => reused.map_or(Ok(true), |old| job.lacks_inputs_of(new, &old))?,
            _ => heir.is_some() && is_held,
        };
        if !is_less || !is_held && vouches_for(&trust, &earlier, &gone)? {
            return Ok(());
        }
        let way_on = match holder {
            Holder::Nobody if earlier == *output => format!(
                "If {} has been moved, add it to --reuse. To do without them, move {} elsewhere",
                output.display(),
                state.display()
            ),
            _ if !is_held => format!(
                "Earlier work on other files would take their place. If a folder has work on these, as \
                 {}.replaced-* may, add that to --reuse. If the earlier work is right, give --assume-unchanged {}",
                output.display(),
                shell_word(Path::new(".").join(earlier))
            ),
            Holder::Output => format!("To do without them, move {} and {} elsewhere", output.display(), state.display()),
            _ => "To keep that work, take the source's other files away too, and finish the job with the \
                  names and options that it had. To give it up, leave the source out, or name its files in \
                  another way"
                .to_owned(),
        };
        let which = match gone == *output {
            true => format!("or only {} could show that none is", output.display()),
            false => format!("such as {}", gone.display()),
        };
        bail!(
            "{} would do the work on {} again, but files that it has read are gone, {which}. \
             Restore them. {way_on}",
            if options.overwrite { "--overwrite" } else { "--serial" },
            old.name,
        )
    };
    parallel::map(&Vec::from_iter(saved.listings()), check).into_iter().collect()
}

/// The same for the reference run, if its output has been made before, and has been moved or removed.
pub fn check_after_moved_output(spec: &JobSpec, plan: &Plan, slots: &Slots) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    let finished = || {
        let History { records, finished, .. } = History::read(&log, log.count()?, &spec.output)?;
        let Some((launch, sealed)) = finished else { return Ok(None) };
        let is_its_own = fs::resolve(&sealed.output)? == fs::resolve(&spec.output)?
            && is_its_kind(&*spec.job, &plans::read_dependencies(&spec.state, launch)?.settings);
        if is_its_own { log.ledger(records) } else { Ok(None) }
    };
    if !slots.names().is_empty()
        && let Some(saved) = finished().with_context(|| {
            let (output, state) = (spec.output.display(), spec.state.display());
            format!("cannot tell what an earlier {output} was made from. To do without that, move {state} elsewhere")
        })?
    {
        check(spec, (plan, slots), &saved, &(0..u64::MAX).into(), Holder::Nobody)?;
    }
    Ok(())
}

/// And for the work of an unfinished job with this output, which the reference run cannot take.
pub fn check_beside_unfinished_job(spec: &JobSpec, plan: &Plan, slots: &Slots) -> Result<()> {
    let JobSpec { job, state, output, .. } = spec;
    if slots.names().is_empty() {
        return Ok(());
    }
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
    saved.map_or(Ok(()), |it| check(spec, (plan, slots), &it, &(0..u64::MAX).into(), Holder::State))
}

/// The earlier work that a `listing` has in place of inputs, if any.
fn reused_by(job: &dyn Job, listing: &Listing, state: &Path) -> Option<Item> {
    let (_, item) = pages::items(listing, state).next()?.ok()?;
    job.checksum_of(&item).map(|_| item)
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

/// Refuses to make a group from less than a folder has that is kept beside the output, or beside or in one that the job reuses,
/// unless the first `records` have `saved` it.
pub fn check_against_kept(
    JobSpec { job, state, output, .. }: &JobSpec,
    plan: &Plan,
    saved: Option<&Ledger>,
    records: u64,
) -> Result<()> {
    if plan.group_names.is_empty() {
        return Ok(());
    }
    let mut kept = Vec::new();
    if !replaced::kept_beside(output)?.is_empty() {
        replaced::check_none_is_forgotten(output)?;
        let made = last_sealing(&CommitLog::open(state, "planner"), records)?;
        kept = replaced::describe_kept(output, None, made)?;
    }
    for more in parallel::map(job.reused_outputs(), |it| kept_beside_reused(it, output)) {
        kept.extend(more?);
    }
    for more in parallel::map(job.reused_outputs(), |it| replaced::describe_shelves(it)) {
        kept.extend(more?);
    }
    let reduced = saved.map(|it| it.reduced(Stage::FIRST)).unwrap_or_default();
    let due = &|group| !reduced.contains(group);
    let beside =
        |it: &PathBuf| Some((it.clone(), fs::resolve(it).ok()?.with_added_extension("state")));
    // A run that has a log holds its plan against that.
    let own = (records == 0).then(|| (output.clone(), state.clone()));
    for (named, state) in job.reused_outputs().iter().filter_map(beside).chain(own) {
        // An output may be reused without its state folder.
        if let Ok(Some(data)) = plan_of_earlier_release(&named, &state) {
            panics::catch("check_against_reused", || {
                job.check_against_reused(plan, due, (&named, &data))
            })?;
        }
    }
    if kept.is_empty() {
        return Ok(());
    }
    panics::catch("check_against_kept", || job.check_against_kept(plan, due, &kept))
}

/// The data of the plan under which a release up to 0.2.0 has made an `output`, if one has.
fn plan_of_earlier_release(output: &Path, state: &Path) -> Result<Option<Vec<u8>>> {
    if !fs::try_is_dir(state)? {
        return Ok(None);
    }
    match seal_of(output, &CommitLog::open(state, "planner"))? {
        Some((launch, _)) if launch.machine.is_empty() => {
            Ok(Some(plans::read_sections(state, launch.id)?.0))
        }
        _ => Ok(None),
    }
}

/// There are none if the output that is so `named` is the job's `own`.
fn kept_beside_reused(named: &Path, own: &Path) -> Result<Vec<Kept>> {
    let resolve = |path| fs::resolve(path).with_context(|| fs::unreadable(path));
    let output = resolve(named)?;
    if replaced::kept_beside(&output)?.is_empty() || output == resolve(own)? {
        return Ok(Vec::new());
    }
    let log = CommitLog::open(&output.with_added_extension("state"), "planner");
    // Without its log, dates tell what is later than the output.
    let made = seal_of(&output, &log).unwrap_or(None);
    let made = made
        .map(|(launch, sealed)| Tag { log: launch.log, epoch: cleanup::epoch_of_seal(&sealed) });
    replaced::describe_kept(&output, Some(named), made)
}

/// The last seal in a `log` of this very `output`, which may have been restored from a backup, with its launch.
fn seal_of(output: &Path, log: &CommitLog) -> Result<Option<(Launch, Sealed)>> {
    let (list, records) = (Sum::of(&fs::read(output.join(LIST))?), log.count()?);
    for (position, record) in log.read_back(records, 1) {
        if let Record::Sealed(sealed) = record?
            && sealed.list == list
            && has_receipt(log.anchor(), &sealed)?
        {
            return Ok(first_epoch(log.backwards(position))?.map(|it| (it.launch, sealed)));
        }
    }
    Ok(None)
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
/// job whose state folder is gone or set back, and those that an `--overwrite` of release 0.2.0 has set aside. Says whether there were any.
pub fn keep_inherited(spec: &JobSpec, folders: &Folders, records: u64) -> Result<bool> {
    let log = CommitLog::open(&spec.state, "planner");
    let mut has_kept = keep_forgotten(&*spec.job, &spec.output, folders, &log, records)?;
    let Some(last) = first_epoch(log.backwards(records))? else { return Ok(has_kept) };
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

/// Keeps the files of launches that the first `records` do not know of, or not to their end. Says whether there were any.
pub fn keep_forgotten(
    job: &dyn Job,
    output: &Path,
    folders: &Folders,
    log: &CommitLog,
    records: u64,
) -> Result<bool> {
    let forgotten = milestones::forgotten(folders, log)?;
    let last = first_epoch(log.backwards(records))?;
    let since = match &last {
        None => Epoch::default(),
        // Releases up to 0.2.0 left no milestones. Only a hidden folder can have outlived their records.
        Some(last) if last.launch.machine.is_empty() && folders.has_hidden_out() => {
            match log.backwards(records).next().transpose()? {
                Some(Record::Halt(_) | Record::Sealed(_)) => last.view.epoch.next(),
                _ => last.view.epoch,
            }
        }
        Some(_) => match forgotten.first() {
            Some(earliest) => earliest.epoch,
            None => return Ok(false),
        },
    };
    let log_id = last.map(|it| it.launch.log).unwrap_or_default();
    let kept = match forgotten.last() {
        Some(latest) => {
            Tag { log: log_id, epoch: latest.epoch }.beside(output).with_added_extension(FORGOTTEN)
        }
        None => Tag { log: log_id, epoch: since }.beside(output),
    };
    let saved = log.ledger(records)?;
    let has_kept = discarded::keep_leftovers(job, folders, (since, saved.as_ref()), &kept)?;
    milestones::remove(&forgotten, folders);
    Ok(has_kept)
}

/// A campaign of release 0.1.0 has named groups only by its plan.
fn upgraded(mut saved: Ledger, state: &Path) -> Result<Ledger> {
    if !saved.shape().has_named_groups() && saved.shape().stages().count() > 1 {
        saved.upgrade_to(&plans::read_dependencies(state, saved.launch())?.shape);
    }
    Ok(saved)
}
