//! Whether saved work is still good under a new plan.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

use anyhow::{Result, bail};
use logstep_api::{Input, Setting, Stage};
use logstep_protocol::{
    ledger::Ledger,
    message::{record::Record, saved::Change},
};
use logstep_store::ranges::RangeSet;

use super::plans::{self, Dependencies};
use crate::{output, state::commit_log::CommitLog};

/// Differences that a refusal spells out.
const SHOWN: usize = 5;

/// Refuses a plan under which anything saved in the log's first `records` would have come out
/// differently. Inputs that no saved task has read may change, which is how a bad file is mended.
pub fn check(state: &Path, commit_log: &CommitLog, records: u64, new: &Dependencies) -> Result<()> {
    let Some(launch) = last_launch_to_save(commit_log, records)? else { return Ok(()) };
    compare(state, commit_log, records, &plans::read_dependencies(state, launch)?, new)
}

/// The same for a launch that has been planned. Its plan, which names every input, is read only
/// until it has saved something of its own, and only if there is earlier work.
pub fn check_launch(state: &Path, commit_log: &CommitLog, records: u64, launch: u64) -> Result<()> {
    let earlier = last_launch_to_save(commit_log, records)?.filter(|&last| last != launch);
    let Some(earlier) = earlier else { return Ok(()) };
    let (old, new) =
        (plans::read_dependencies(state, earlier)?, plans::read_dependencies(state, launch)?);
    compare(state, commit_log, records, &old, &new)
}

/// Describes each difference between two lists of settings, among those that are `relevant`.
pub fn changed_settings(
    old: &[Setting],
    new: &[Setting],
    relevant: impl Fn(&Setting) -> bool,
) -> Vec<String> {
    let [was, is] = [old, new].map(|settings| {
        let mut named = BTreeMap::<&str, Vec<&str>>::new();
        for setting in settings.iter().filter(|setting| relevant(setting)) {
            named.entry(&setting.name).or_default().push(&setting.value);
        }
        named
    });
    let show = |values: Option<&Vec<&str>>| match values {
        Some(values) => format!("`{}`", values.join("`, `")),
        None => "not given".to_owned(),
    };
    let names: BTreeSet<_> = was.keys().chain(is.keys()).copied().collect();
    names
        .into_iter()
        .filter(|name| was.get(name) != is.get(name))
        .map(|name| {
            format!("{name} was {}, and is now {}", show(was.get(name)), show(is.get(name)))
        })
        .collect()
}

/// Whether the log's last phase left any task saved.
pub fn has_saved_tasks(commit_log: &CommitLog) -> Result<bool> {
    for position in (0..commit_log.count()?).rev() {
        if let Record::Phase(phase) = commit_log.read(position)? {
            return Ok(phase.progress.saved_tasks > 0);
        }
    }
    Ok(false)
}

/// Fails unless there are no differences.
pub fn refuse(state: &Path, mut differences: Vec<String>) -> Result<()> {
    if differences.is_empty() {
        return Ok(());
    }
    if differences.len() > SHOWN {
        let more = differences.split_off(SHOWN).len();
        differences.push(format!("and {more} more"));
    }
    bail!(
        "cannot resume from {}, because the job has changed:\n  {}\n\
         Undo that, or start again with another --output and --state, or with that folder removed.",
        state.display(),
        differences.join("\n  ")
    )
}

fn compare(
    state: &Path,
    commit_log: &CommitLog,
    records: u64,
    old: &Dependencies,
    new: &Dependencies,
) -> Result<()> {
    if old == new {
        return Ok(());
    }
    let mut ledger = Ledger::new(old.shape.clone());
    // Every record will be read under the new numbering, even those that damage has undone.
    let mut ever_saved = ledger.clone();
    let mut seal = None;
    commit_log.replay(0..records, |record| match record {
        Record::Epoch(opening) => {
            seal = None;
            ledger.set_reducer(opening.launch.reducer);
            ever_saved.set_reducer(opening.launch.reducer);
        }
        Record::Phase(phase) => {
            seal = None;
            if !matches!(phase.change, Change::Discarded(_)) {
                ever_saved.apply(phase.change.clone());
            }
            ledger.apply(phase.change);
        }
        Record::Sealed(sealed) => seal = Some(sealed),
        Record::Halt(_) => {}
    })?;
    let is_sealed = seal.is_some_and(|sealed| !output::is_withdrawn(&sealed));
    if !is_sealed {
        ledger.set_reducer(new.reducer());
        ever_saved.set_reducer(new.reducer());
    }
    let has_work = !ledger.saved_tasks().is_empty() || ledger.is_finished();
    let binds = |setting: &Setting| is_sealed || has_work && !setting.last_reduce_only;
    let mut differences = changed_settings(&old.settings, &new.settings, binds);
    differences.extend(changed_inputs(&old.inputs, &new.inputs, &ledger));
    if differences.is_empty() && !is_numbered_alike(&ever_saved, new) {
        differences.push("the input is cut into other tasks or groups than it was".to_owned());
    }
    refuse(state, differences)
}

/// Each launch was checked against the one before, so the last that saved anything speaks for all.
fn last_launch_to_save(commit_log: &CommitLog, records: u64) -> Result<Option<u64>> {
    let mut saved = false;
    for position in (0..records).rev() {
        match commit_log.read(position)? {
            Record::Phase(_) | Record::Sealed(_) => saved = true,
            Record::Epoch(opening) if saved => return Ok(Some(opening.launch.id)),
            Record::Epoch(_) | Record::Halt(_) => {}
        }
    }
    Ok(None)
}

fn changed_inputs(old: &[Input], new: &[Input], ledger: &Ledger) -> Vec<String> {
    fn by_name(inputs: &[Input]) -> HashMap<&str, (&str, RangeSet)> {
        inputs.iter().fold(HashMap::new(), |mut named, input| {
            let (_, tasks) =
                named.entry(&input.name).or_insert((&input.version, RangeSet::default()));
            tasks.add(&input.tasks.clone().into());
            named
        })
    }
    // Once keys of all groups have been reduced together, saved work depends on every input.
    let last_started = ledger.is_finished() || !ledger.parts().is_empty();
    let saved = if last_started { (0..u64::MAX).into() } else { ledger.saved_tasks() };
    // Which piece of its input a task reads depends on where the input's tasks begin.
    let up_to_saved = RangeSet::from(0..saved.last().map_or(0, |last| last + 1));
    let (was, is) = (by_name(old), by_name(new));
    let (mut changed, mut moved) = (Vec::new(), Vec::new());
    for (name, (version, tasks)) in was.iter().filter(|(_, (_, tasks))| tasks.meets(&saved)) {
        match is.get(name) {
            None => changed.push(format!("{name} is no longer an input")),
            Some((now, _)) if now != version => {
                changed.push(format!("{name} was {version}, and is now {now}"))
            }
            Some((_, now)) if now.within(&up_to_saved) != tasks.within(&up_to_saved) => {
                moved.push(format!("{name} has another place among the inputs"));
            }
            Some(_) => {}
        }
    }
    for (name, (version, _)) in is.iter().filter(|(_, (_, tasks))| tasks.meets(&saved)) {
        match was.get(name) {
            None => changed.push(format!("{name} is a new input")),
            Some((_, tasks)) if tasks.meets(&saved) => {}
            Some((then, _)) if then != version => {
                changed.push(format!("{name} was {then}, and is now {version}"))
            }
            Some(_) => moved.push(format!("{name} has another place among the inputs")),
        }
    }
    changed.sort();
    moved.sort();
    // Inputs usually move because another has changed.
    if changed.is_empty() { moved } else { changed }
}

/// Whether saved tasks are in the same groups, and groups that have been reduced have no others.
fn is_numbered_alike(ledger: &Ledger, new: &Dependencies) -> bool {
    let (old, new, first) = (ledger.shape(), &new.shape, Stage::FIRST);
    let started = |stage| ledger.open(stage).is_some() || !ledger.reduced(stage).is_empty();
    if old.stages().any(|stage| started(stage) && !old.has_prefix(stage)) {
        return old == new;
    }
    let (saved, mut reduced) = (ledger.saved_tasks(), ledger.reduced(first));
    reduced.add(&ledger.open(first).map(|(group, _)| group.into()).unwrap_or_default());
    let alike = |group: u64| {
        let (was, is) = (old.units_of(first, &group.into()), new.units_of(first, &group.into()));
        if reduced.contains(group) { was == is } else { was.within(&saved) == is.within(&saved) }
    };
    old.stages().eq(new.stages())
        && (saved.is_empty() && reduced.is_empty()
            || old.has_prefix(first) == new.has_prefix(first))
        && old.groups_fed_by(first, &saved).plus(&reduced).iter().all(alike)
}
