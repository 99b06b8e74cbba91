//! What lies in the destination as a launch is planned, group by group.

use std::{
    collections::{HashMap, HashSet},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Delivered, Delivery, EVIDENCE_MANIFEST, parallel};
use logstep_io::fs::{File, unreadable};
use logstep_output::{
    access,
    checksums::LIST,
    delivery::{
        imprints,
        parcel::{Occupant, REMEDY, describe_misfit, mark_of},
    },
};
use logstep_protocol::message::record::Record;
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, unless_lost},
    files, panics, refusal,
    slots::Slots,
    warn,
};
use logstep_store::{ranges::RangeSet, storage::refresh};

use super::destination::{HIDDEN, check_places};

const RECORDS_AT_ONCE: u64 = 32;

/// A warning names so many folders.
const MOST_NAMED: usize = 1000;

/// The destination, as it is.
#[derive(Default)]
pub struct Inventory {
    /// The slots that have no folder.
    pub vacant: RangeSet,
    /// The slots whose folders seem to fit, but are not those that the job has delivered. Only a delivery
    /// can tell for sure.
    pub unfamiliar: RangeSet,
    /// The names of the folders that are no group's.
    pub strays: Vec<String>,
}

/// What the saved work has of the groups, by their slots.
#[derive(Default)]
pub struct Saved {
    /// Those whose inputs it no longer needs.
    pub reduced: RangeSet,
    pub delivered: RangeSet,
    /// Whether those went to the destination that is given now.
    pub is_as_before: bool,
}

impl Inventory {
    /// Refuses any folder that is in a group's way. The user is free to spoil one that the job has delivered,
    /// and only `--overwrite` then asks for another.
    pub fn take(
        spec: &JobSpec,
        delivery: &dyn Delivery,
        slots: &Slots,
        Saved { reduced, delivered, is_as_before }: &Saved,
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
            let occupant =
                Occupant::of(&place, delivery, spec.options.overwrite || !is_as_delivered)?;
            anyhow::Ok((occupant, is_as_delivered))
        };
        for (&(slot, name), occupant) in present.iter().zip(parallel::map(&present, occupant)) {
            let ((occupant, is_as_delivered), is_saved) = (occupant?, reduced.contains(slot));
            // Once its work is lost, nothing holds a group to the inputs that its folder was made from.
            let folder =
                Delivered { name, is_from_saved_work: is_as_delivered && is_saved, is_saved };
            match occupant {
                Occupant::None => {
                    if !delivered.contains(slot) {
                        access::check_can_be_kept(&destination.join(name), None)?;
                    }
                    found.vacant.add(&slot.into());
                }
                Occupant::Whole => listed.push(((slot, None, is_as_delivered), folder)),
                _ if *is_as_before && delivered.contains(slot) && !spec.options.overwrite => {
                    found.vacant.add(&slot.into())
                }
                Occupant::Damaged(flaw) => listed.push(((slot, Some(flaw), false), folder)),
                Occupant::Foreign(refusal) => bail!(refusal),
            }
        }
        let (slots, listed): (Vec<_>, Vec<_>) = listed.into_iter().unzip();
        let differences = panics::catch("check", || delivery.check(&listed))?;
        let (mut problems, mut in_the_way) = (Vec::new(), Vec::new());
        for (((slot, flaw, is_as_delivered), it), difference) in
            slots.into_iter().zip(listed).zip(differences)
        {
            let place = destination.join(it.name);
            match flaw.or(difference.map(|it| describe_misfit(&place, &it))) {
                Some(problem) if is_there(&place)? => {
                    problems.push(problem);
                    in_the_way.push(place);
                }
                // The user has taken it away just now.
                Some(_) => found.vacant.add(&slot.into()),
                None if is_as_delivered => {}
                None => found.unfamiliar.add(&slot.into()),
            }
        }
        if *is_as_before && !spec.options.dry_run {
            let taken = parallel::map(&in_the_way, |it| imprints::take(&spec.state, it));
            // The refusal matters more, and says how to keep them by hand.
            taken.into_iter().find_map(Result::err).inspect(|it| warn(&[format!("{it:#}")]));
        }
        ensure!(
            problems.is_empty(),
            "--deliver finds other folders in its way:\n  {}\n{REMEDY}.",
            refusal::listed(problems).join("\n  ")
        );

        let stray = |path: &PathBuf| {
            // Another account's folder may be closed, and is then no stray of this job's either.
            let is_delivered = matches!(is_there(&path.join(LIST)), Ok(true))
                && path.file_name() != spec.output.file_name();
            is_delivered.then(|| path.file_name().unwrap_or_default().display().to_string())
        };
        found.strays.extend(parallel::map(&Vec::from_iter(entries), stray).into_iter().flatten());
        found.strays.sort();
        Ok(found)
    }

    /// See [`Delivery::former_names`]. A group that was never delivered is only in the old `output`.
    pub fn former_names(&self, delivery: &dyn Delivery, output: &Path) -> Result<Vec<[String; 2]>> {
        let destination = delivery.destination();
        let mut folders = Vec::from_iter(self.strays.iter().map(|it| destination.join(it)));
        folders.push(output.to_owned());
        // Another account's may be closed, and are then none of this job's.
        let is_closed = |it: &PathBuf| {
            File::open(it.join(EVIDENCE_MANIFEST))
                .is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
        };
        let mut closed = parallel::map(&folders, is_closed).into_iter();
        folders.retain(|_| closed.next() == Some(false));
        panics::catch("former_names", || delivery.former_names(&folders))
    }

    pub fn warnings(
        &self,
        destination: &Path,
        slots: &Slots,
        taken_away: &RangeSet,
    ) -> Vec<String> {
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

fn is_there(path: &Path) -> Result<bool> {
    Ok(files::describe(path).with_context(|| unreadable(path))?.is_some())
}

/// The [mark](mark_of) that each of some `groups`' folders had when it was last delivered. The user may
/// have put another in its place since.
fn marks_of(groups: &RangeSet, state: &Path) -> Result<HashMap<u64, u64>> {
    let (log, mut marks) = (CommitLog::open(state, "planner"), HashMap::new());
    let mut records =
        log.read_back(if groups.is_empty() { 0 } else { log.count()? }, RECORDS_AT_ONCE);
    while (marks.len() as u64) < groups.len()
        && let Some((_, record)) = records.next()
    {
        if let Some(Record::Phase(phase)) = unless_lost(record)? {
            for (slot, mark) in phase.delivered().filter(|&(slot, _)| groups.contains(slot.into()))
            {
                marks.entry(slot.into()).or_insert(mark);
            }
        }
    }
    Ok(marks)
}

/// The first of some names, if there are any.
fn enumerate<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<String> {
    let first = Vec::from_iter(names.by_ref().take(MOST_NAMED)).join(", ");
    match names.count() {
        0 => Some(first).filter(|it| !it.is_empty()),
        more => Some(format!("{first} and {more} more")),
    }
}
