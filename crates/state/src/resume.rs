//! Whether saved work is still good under a new plan.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

use anyhow::Result;
use logstep_api::{Input, Setting, Stage};
use logstep_protocol::saved::ledger::Ledger;
use logstep_store::ranges::RangeSet;

use crate::{
    plans::Dependencies,
    refusal::{refusal, refuse},
    relocation,
};

const RENUMBERED: &str = "the input is cut into other tasks or groups than it was";

/// Returns the saved work that a new plan can go on from, or refuses the plan if any of that work
/// would have come out differently under it.
pub fn check(state: &Path, mut ledger: Ledger, new: &Dependencies) -> Result<Ledger> {
    new.deliveries.iter().for_each(|it| ledger.keep_deliveries(&it.standing));
    if !ledger.has_work() {
        return Ok(ledger);
    }
    let old = relocation::dependencies_of(ledger.launch(), state, new)?;
    ledger.redo(&new.repaired);
    if let Some(watched) = &new.watched_tasks {
        ledger.keep_only(watched);
    }
    if new.outdates_later_stages {
        ledger.restart_from_kept_pairs();
    }
    check_against(state, ledger, &old, new)
}

/// As [`check`], given what the saved work depends on.
pub fn check_against(
    state: &Path,
    ledger: Ledger,
    old: &Dependencies,
    new: &Dependencies,
) -> Result<Ledger> {
    compare(ledger, old, new).map_err(|differences| refusal(state, differences))
}

/// The tasks of every input that is not in both plans alike.
pub fn tasks_of_changed_inputs(old: &Dependencies, new: &Dependencies) -> RangeSet {
    let [was, is] = [old, new].map(|plan| {
        let keyed = plan.inputs.iter().map(|it| ((&it.name, &it.version, it.tasks.start), it));
        keyed.collect::<HashMap<_, _>>()
    });
    let lone =
        was.iter().chain(&is).filter(|(key, _)| was.contains_key(key) != is.contains_key(key));
    let sets: Vec<RangeSet> = lone.map(|(_, input)| input.tasks.clone().into()).collect();
    sets.iter().collect()
}

/// Refuses any change to a job that `launch` has finished.
pub fn check_finished(state: &Path, launch: u64, new: &Dependencies) -> Result<()> {
    let old = relocation::dependencies_of(launch, state, new)?;
    let mut differences = changed_settings(&old.settings, &new.settings, |_| true);
    differences.extend(changed_inputs(&old.inputs, &new.inputs, &(0..u64::MAX).into()));
    if differences.is_empty() && old.shape != new.shape {
        differences.push(RENUMBERED.to_owned());
    }
    refuse(state, differences)
}

/// As [`check_finished`], for a plan without tasks, whose job has checked what those read.
pub fn check_finished_but_for_tasks(state: &Path, launch: u64, new: &Dependencies) -> Result<()> {
    let mut old = relocation::dependencies_of(launch, state, new)?;
    let everything = 0..u64::MAX;
    let for_all = |input: &Input| Input { tasks: everything.clone(), ..input.clone() };
    old.inputs.retain(|was| new.inputs.iter().any(|is| is.name == was.name));
    let [was, mut is] = [&old, new].map(|plan| plan.inputs.iter().map(for_all).collect::<Vec<_>>());
    // What an earlier release did not look at is no change.
    is.retain(|is| !old.predates_slots_of(new) || was.iter().any(|was| was.name == is.name));
    let mut differences = changed_settings(&old.settings, &new.settings, |_| true);
    differences.extend(changed_inputs(&was, &is, &everything.clone().into()));
    refuse(state, differences)
}

/// Describes each of the `new` inputs that is not among the `old` as it is now.
pub fn new_or_edited(old: &[Input], new: &[Input]) -> Vec<String> {
    // An input that is also a shared file has two versions.
    let was: BTreeSet<(&str, &str)> = old.iter().map(|it| (&*it.name, &*it.version)).collect();
    let describe = |Input { name, version, .. }: &Input| match was.range((&**name, "")..).next() {
        _ if was.contains(&(&**name, &**version)) => None,
        Some((same, then)) if same == name => {
            Some(format!("{name} was {then}, and is now {version}"))
        }
        _ => Some(format!("{name} is a new input")),
    };
    new.iter().filter_map(describe).collect()
}

/// Describes each difference between two lists of settings, among those that are `relevant`.
/// [Makers](Setting::maker) never are.
pub fn changed_settings(
    old: &[Setting],
    new: &[Setting],
    relevant: impl Fn(&Setting) -> bool,
) -> Vec<String> {
    changed_settings_or_makers(old, new, |it| !it.is_maker && relevant(it))
}

/// As [`changed_settings`], with the makers.
pub fn changed_settings_or_makers(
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

/// Gives what is left of the saved work, or the differences that rule it out. Inputs that no saved
/// task has read may change, which is how a bad file is mended.
fn compare(
    mut ledger: Ledger,
    old: &Dependencies,
    new: &Dependencies,
) -> Result<Ledger, Vec<String>> {
    let changed = |last_reduce_only| {
        changed_settings_or_makers(&old.settings, &new.settings, |it| {
            it.last_reduce_only == last_reduce_only && (last_reduce_only || !it.is_maker)
        })
    };
    ledger.upgrade_to(&old.shape);
    drop_unfinished_groups(&mut ledger, old, new);
    if !changed(true).is_empty() || old.slots != new.slots {
        ledger.restart_from_kept_pairs();
    }
    if !ledger.has_work() {
        return Ok(ledger);
    }
    let mut differences = changed(false);
    differences.extend(changed_inputs(&old.inputs, &new.inputs, &ledger.settled_tasks()));
    if differences.is_empty() && !is_numbered_alike(&ledger, new) {
        differences.push(RENUMBERED.to_owned());
    }
    if differences.is_empty() { Ok(ledger) } else { Err(differences) }
}

/// If the build is another, drops the work of groups that are not through the first stage, and all that
/// has been made from the others.
fn drop_unfinished_groups(ledger: &mut Ledger, old: &Dependencies, new: &Dependencies) {
    if new.shape.has_named_groups() && first_stage_makers(old) != first_stage_makers(new) {
        ledger.restart_from_kept_pairs();
        ledger.redo(&ledger.settled_tasks().minus(&ledger.consumed(Stage::FIRST)));
    }
}

pub(crate) fn first_stage_makers(launch: &Dependencies) -> Vec<Setting> {
    launch.settings.iter().filter(|it| it.is_maker && !it.last_reduce_only).cloned().collect()
}

/// Describes each difference between two lists of inputs that concerns the `saved` tasks.
fn changed_inputs(old: &[Input], new: &[Input], saved: &RangeSet) -> Vec<String> {
    fn by_name(inputs: &[Input]) -> HashMap<&str, (&str, RangeSet)> {
        inputs.iter().fold(HashMap::new(), |mut named, input| {
            let (_, tasks) =
                named.entry(&input.name).or_insert((&input.version, RangeSet::default()));
            tasks.add(&input.tasks.clone().into());
            named
        })
    }
    // Which piece of its input a task reads depends on where the input's tasks begin.
    let up_to_saved = RangeSet::from(0..saved.last().map_or(0, |last| last + 1));
    let (was, is) = (by_name(old), by_name(new));
    let (mut changed, mut moved) = (Vec::new(), Vec::new());
    for (name, (version, tasks)) in was.iter().filter(|(_, (_, tasks))| tasks.meets(saved)) {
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
    for (name, (version, _)) in is.iter().filter(|(_, (_, tasks))| tasks.meets(saved)) {
        match was.get(name) {
            None => changed.push(format!("{name} is a new input")),
            Some((_, tasks)) if tasks.meets(saved) => {}
            Some((then, _)) if then != version => {
                changed.push(format!("{name} was {then}, and is now {version}"))
            }
            Some(_) => moved.push(format!("{name} has another place among the inputs")),
        }
    }
    changed.sort();
    moved.sort();
    // Inputs usually move only because another has changed, so name the changes if there are any.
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
