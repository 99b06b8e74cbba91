//! Holding a plan against the folders that have been [delivered](logstep_api::Delivery), by this job or
//! another, so that whatever is in the way is refused before any work is done.

use std::{
    collections::{HashMap, HashSet},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Delivered, Delivery, Source, parallel};
use logstep_io::fs;
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::{entry::Entry, ledger::Ledger},
};
use logstep_store::{
    ranges::RangeSet,
    storage::{patiently, refresh},
};
use serde::{Deserialize, Serialize};

use super::{
    out_folder::can_rename,
    planned::{Planned, saved_by},
    safeguards,
    slots::Slots,
};
use crate::{
    JobSpec,
    output::{
        check_has_only_its_own,
        checksums::LIST,
        delivery::{
            outbox,
            parcel::{Occupant, REMEDY, describe_misfit, mark_of},
        },
    },
    panics, report,
    state::{
        commit_log::{CommitLog, unless_lost},
        files, ownership, plans,
        refusal::{listed, refuse},
    },
};

/// How the name of the hidden folder starts in which copies are made ready.
const HIDDEN: &str = ".deliver.logstep-";

const OTHERS_READ: u32 = 0o004;

const RECORDS_AT_ONCE: u64 = 32;

/// A warning names so many folders.
const MOST_NAMED: usize = 1000;

/// What a launch has made of its destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deliveries {
    /// As an absolute path.
    destination: PathBuf,
    /// The slots that had no folder there when this launch or an earlier one was planned, or one that
    /// is to be made afresh.
    own: RangeSet,
    /// Those that earlier launches have delivered, and that are not to be delivered again.
    pub standing: RangeSet,
}

/// The destination, as it is.
#[derive(Default)]
struct Inventory {
    /// The slots that have no folder.
    vacant: RangeSet,
    /// Each folder that only `--overwrite` may replace, with its slot and what is wrong with it.
    misfits: Vec<(u64, PathBuf, String)>,
    /// The names of the folders that are no group's.
    strays: Vec<String>,
}

/// Puts back any folder whose replacing was cut short, since the plan may need it.
pub fn restore(spec: &JobSpec) -> Result<()> {
    let Some(destination) = spec.job.delivery().map(absolute).transpose()? else { return Ok(()) };
    outbox::settle_graves(&spec.state.join("out"), &destination);
    let beside =
        [&spec.output, &destination.join("deliver")].map(|it| files::out_beside(it, &spec.state));
    for depot in beside {
        ownership::check(&depot)?;
        outbox::settle_graves(&depot, &destination);
    }
    Ok(())
}

/// See [`Delivery::note_own`].
pub fn note_own(spec: &JobSpec) -> Result<()> {
    let Some(delivery) = spec.job.delivery() else { return Ok(()) };
    let is_sealed = || CommitLog::open(&spec.state, "planner").last_seal().map(|it| it.is_some());
    let starts_afresh = spec.options.overwrite && is_sealed()?;
    let earlier = if starts_afresh { None } else { saved_by(&spec.state)? };
    let names = earlier.iter().flat_map(|earlier| {
        let is_own =
            |(slot, _): &(u64, _)| earlier.deliveries.iter().any(|it| it.own.contains(*slot));
        earlier.slots.names().into_iter().filter(is_own).map(|(_, name)| name.to_owned())
    });
    delivery.note_own(names.collect());
    Ok(())
}

/// Refuses a plan whose groups cannot all be delivered, and otherwise notes in it which of those that the
/// `saved` work has delivered stand. Gives warnings for the user.
pub fn admit(
    spec: &JobSpec,
    Planned { plan, dependencies, .. }: &mut Planned,
    saved: Option<&Ledger>,
    may_overwrite: bool,
) -> Result<Vec<String>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let shape = &dependencies.shape;
    ensure!(
        shape.stages().all(|stage| shape.has_groups(stage) || shape.is_last(stage)),
        "--deliver cannot tell whose files are whose in a job that release 0.1.0 has begun. Finish it without \
         that option, and then give it with --reuse and another --output"
    );
    let (slots, destination) = (&dependencies.slots, absolute(delivery)?);
    let delivered = &saved.map(|it| it.delivered().clone()).unwrap_or_default();
    let earlier = saved_by(&spec.state)?.and_then(|it| it.deliveries);
    let is_as_before = earlier.as_ref().is_some_and(|it| it.destination == destination);
    let found = Inventory::take(spec, delivery, slots, (delivered, is_as_before))?;
    let remade = found.check_can_replace(spec, &plan.sources)?;

    let taken_away = match is_as_before && !may_overwrite {
        true => delivered.within(&found.vacant),
        false => RangeSet::default(),
    };
    let misfits = found.misfits.iter().map(|&(slot, ..)| slot..slot + 1).collect();
    let standing = delivered.minus(&misfits).minus(&found.vacant).plus(&taken_away);
    let own = earlier
        .map(|it| it.own)
        .unwrap_or_default()
        .plus(&found.vacant)
        .plus(&remade.within(&misfits));
    let warnings = found.warnings(&destination, slots, &taken_away);
    dependencies.deliveries = Some(Deliveries { destination, own, standing });
    Ok(warnings)
}

/// The same for the reference run, which has no saved work.
pub fn admit_serial(spec: &JobSpec, slots: &Slots, sources: &[Source]) -> Result<Vec<String>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let found = Inventory::take(spec, delivery, slots, (&RangeSet::default(), false))?;
    found.check_can_replace(spec, sources)?;
    Ok(found.warnings(delivery.destination(), slots, &RangeSet::default()))
}

/// Refuses to call the job that `launch` has finished this command's, unless it has delivered what this one
/// would. Gives warnings for the user.
pub fn check_finished(spec: &JobSpec, launch: u64) -> Result<Vec<String>> {
    let Some(delivery) = spec.job.delivery() else { return Ok(Vec::new()) };
    let (planned, destination) =
        (plans::read_dependencies(&spec.state, launch)?, absolute(delivery)?);
    let is_as_before = planned.deliveries.is_some_and(|it| it.destination == destination);
    let found =
        Inventory::take(spec, delivery, &planned.slots, (&planned.slots.taken(), is_as_before))?;

    let mut differences = Vec::from_iter(found.misfits.iter().map(|(.., problem)| problem.clone()));
    if spec.options.overwrite || !is_as_before {
        let lacking =
            planned.slots.names().into_iter().filter(|(slot, _)| found.vacant.contains(*slot));
        differences.extend(
            lacking.map(|(_, name)| format!("{} is missing", destination.join(name).display())),
        );
    }
    refuse(&spec.state, differences)?;
    Ok(found.warnings(&destination, &planned.slots, &found.vacant))
}

/// Makes the destination, and a hidden folder in it that `check_is_shared` may write in. That stays, and is
/// given, if the files in `out` cannot be linked into the destination. Copies are then made ready there.
pub fn make_destination(
    spec: &JobSpec,
    out: &Path,
    check_is_shared: impl FnOnce(&Path) -> Result<()>,
) -> Result<Option<PathBuf>> {
    let Some(destination) = spec.job.delivery().map(absolute).transpose()? else { return Ok(None) };
    let hidden = files::out_beside(&destination.join("deliver"), &spec.state);
    ownership::claim(&hidden)?;
    // They are named as an old epoch's files, so a sweep deletes them too.
    let probes = [out, &hidden].map(|it| it.join(format!("0-{:016x}.probe", fastrand::u64(..))));
    let can_link = check_is_shared(&hidden).and_then(|()| can_link(&probes, &destination));
    files::delete_all(
        &[files::leftovers(&hidden, |it| it.ends_with(".probe")), probes.into()].concat(),
    );
    if matches!(can_link, Ok(false)) {
        return Ok(Some(hidden));
    }
    let _ = patiently(|| fs::remove_dir(&hidden));
    can_link.map(|_| None)
}

/// Tries, under two new names, whether a link from the first's folder to the second's would do for a copy.
fn can_link([from, to]: &[PathBuf; 2], destination: &Path) -> Result<bool> {
    let is_as_good = || {
        fs::write(from, "").and_then(|()| fs::write(to, ""))?;
        Ok(fs::metadata(from)?.mode & OTHERS_READ != 0 || fs::have_same_access(from, to)?)
    };
    let destination = destination.display();
    if !can_rename(from, to)? {
        return Ok(false);
    }
    let is_as_good =
        patiently(is_as_good).with_context(|| format!("cannot write in {destination}"))?;
    if !is_as_good {
        report::warn(&[format!(
            "--deliver copies each file, since {destination} gives its files another group or ACL than the output's"
        )]);
    }
    Ok(is_as_good)
}

impl Inventory {
    /// The user is free to spoil a folder that the saved work has `delivered`, so such a one is a misfit
    /// only under `--overwrite`, provided that the destination `is_as_before`.
    fn take(
        spec: &JobSpec,
        delivery: &dyn Delivery,
        slots: &Slots,
        (delivered, is_as_before): (&RangeSet, bool),
    ) -> Result<Self> {
        let (destination, groups) = (delivery.destination(), slots.names());
        check_places(spec, destination, &groups)?;
        refresh(destination);
        let entries = files::list(destination, |name| !name.starts_with(HIDDEN))
            .with_context(|| format!("cannot read {}", destination.display()))?;
        let mut entries = HashSet::<_>::from_iter(entries);
        let (present, absent): (Vec<_>, Vec<_>) =
            groups.into_iter().partition(|(_, name)| entries.remove(&destination.join(name)));

        let vacant = absent.into_iter().map(|(slot, _)| slot..slot + 1).collect();
        let (mut found, mut listed) = (Self { vacant, ..Self::default() }, Vec::new());
        let marks = marks_of(delivered, &spec.state)?;
        let occupant = |(slot, name): &(u64, &str)| {
            let place = destination.join(name);
            let is_as_delivered =
                marks.get(slot).is_some_and(|&mark| mark_of(&place) == Some(mark));
            let occupant = Occupant::of(&place, spec.options.overwrite || !is_as_delivered)?;
            anyhow::Ok((occupant, is_as_delivered))
        };
        for (&(slot, name), occupant) in present.iter().zip(parallel::map(&present, occupant)) {
            let (occupant, is_from_saved_work) = occupant?;
            match occupant {
                Occupant::None => found.vacant.add(&slot.into()),
                Occupant::Whole => {
                    listed.push(((slot, None), Delivered { name, is_from_saved_work }))
                }
                _ if is_as_before && delivered.contains(slot) && !spec.options.overwrite => {
                    found.vacant.add(&slot.into())
                }
                Occupant::Damaged(flaw) => {
                    listed.push(((slot, Some(flaw)), Delivered { name, is_from_saved_work }))
                }
                Occupant::Foreign(refusal) => bail!(refusal),
            }
        }
        let (slots, listed): (Vec<_>, Vec<_>) = listed.into_iter().unzip();
        let differences = panics::catch("check", || delivery.check(&listed))?;
        for (((slot, flaw), it), difference) in slots.into_iter().zip(listed).zip(differences) {
            let place = destination.join(it.name);
            match flaw.or(difference.map(|it| describe_misfit(&place, &it))) {
                Some(problem) if fs::exists(&place) => found.misfits.push((slot, place, problem)),
                // The user has taken it away just now.
                Some(_) => found.vacant.add(&slot.into()),
                None => {}
            }
        }

        let stray = |path: &PathBuf| {
            let is_delivered =
                fs::exists(path.join(LIST)) && path.file_name() != spec.output.file_name();
            is_delivered.then(|| path.file_name().unwrap_or_default().display().to_string())
        };
        found.strays.extend(parallel::map(&Vec::from_iter(entries), stray).into_iter().flatten());
        found.strays.sort();
        Ok(found)
    }

    /// If there is any misfit, this gives the groups that take in no earlier work.
    fn check_can_replace(&self, spec: &JobSpec, sources: &[Source]) -> Result<RangeSet> {
        let (places, problems): (Vec<_>, Vec<_>) =
            self.misfits.iter().map(|(_, place, problem)| (place.clone(), problem.clone())).unzip();
        ensure!(
            problems.is_empty() || spec.options.overwrite,
            "--deliver finds other folders in its way:\n  {}\n{REMEDY}.",
            listed(problems).join("\n  ")
        );
        parallel::map(&places, |it| check_has_only_its_own(it))
            .into_iter()
            .collect::<Result<()>>()?;
        safeguards::check_none_is_read(&places, &*spec.job, sources)
    }

    fn warnings(&self, destination: &Path, slots: &Slots, taken_away: &RangeSet) -> Vec<String> {
        let gone = slots.names().into_iter().filter(|(slot, _)| taken_away.contains(*slot));
        let destination = destination.display();
        let gone = enumerate(gone.map(|(_, name)| name)).map(|names| {
            format!(
                "these were delivered to {destination}, and are gone from there or no longer whole. Only \
                 --overwrite delivers them again: {names}"
            )
        });
        let strays = enumerate(self.strays.iter().map(String::as_str)).map(|names| {
            format!("these folders in {destination} are no part of the job, and are left as they are: {names}")
        });
        gone.into_iter().chain(strays).collect()
    }
}

/// The [mark](mark_of) that each of some `groups`' folders had when it was last delivered. Another job may
/// have replaced it since, or a launch that has been undone.
fn marks_of(groups: &RangeSet, state: &Path) -> Result<HashMap<u64, u64>> {
    let (log, mut marks) = (CommitLog::open(state, "planner"), HashMap::new());
    let mut records =
        log.read_back(if groups.is_empty() { 0 } else { log.count()? }, RECORDS_AT_ONCE);
    while (marks.len() as u64) < groups.len()
        && let Some((_, record)) = records.next()
    {
        if let Some(Record::Phase(SavedPhase { entry: Entry::Delivered(all), .. })) =
            unless_lost(record)?
        {
            for (slot, mark) in all.into_iter().filter(|&(slot, _)| groups.contains(slot.into())) {
                marks.entry(slot.into()).or_insert(mark);
            }
        }
    }
    Ok(marks)
}

/// Refuses a destination, or a group's folder in it, that overlaps the output or the state folder, and
/// a name that no folder can have.
fn check_places(spec: &JobSpec, destination: &Path, groups: &[(u64, &str)]) -> Result<()> {
    let real = |path: &Path| {
        patiently(|| fs::resolve(path)).with_context(|| format!("cannot use {}", path.display()))
    };
    let (own, shown) = (real(destination)?, destination.display());
    for (what, other) in [("output", real(&spec.output)?), ("state folder", real(&spec.state)?)] {
        ensure!(
            !own.starts_with(&other),
            "--deliver {shown} lies in the {what}: put them side by side"
        );
        let entry = other.strip_prefix(&own).ok().and_then(|it| it.iter().next());
        if let Some((_, name)) = groups.iter().find(|(_, name)| entry.is_some_and(|it| it == *name))
        {
            bail!(
                "--deliver {shown} would put {name} where the {what} lies: put them side by side"
            );
        }
    }
    let is_odd = |name: &str| {
        matches!(name, "" | "." | "..")
            || name.len() > 255
            || name.contains(['/', '\0'])
            || name.starts_with(HIDDEN)
    };
    match groups.iter().find(|(_, name)| is_odd(name)) {
        Some((_, name)) => {
            bail!("--deliver cannot name a folder {name:?}: choose another name for that")
        }
        None => Ok(()),
    }
}

fn absolute(delivery: &dyn Delivery) -> Result<PathBuf> {
    let path = delivery.destination();
    let absolute = path::absolute(path).with_context(|| format!("cannot use the path {path:?}"))?;
    ensure!(absolute.to_str().is_some(), "the path {absolute:?} is not UTF-8: choose another");
    Ok(absolute.components().collect())
}

/// The first of some names, if there are any.
fn enumerate<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<String> {
    let first = Vec::from_iter(names.by_ref().take(MOST_NAMED)).join(", ");
    match names.count() {
        0 => Some(first).filter(|it| !it.is_empty()),
        more => Some(format!("{first} and {more} more")),
    }
}
