//! Going on with a project that has been moved, restored elsewhere, or copied.
//!
//! Stored paths are absolute, and each record also shows where the state folder lay when it was written.
//! If that is not where it lies now, whatever lay beside it may have come along. It may also have
//! stayed, so a stored path is taken to have moved only if the command names its new place.

mod batches;

use std::{
    borrow::Borrow,
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsStr,
    hash::Hash,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Input, Setting};
use logstep_io::fs;
use logstep_protocol::message::record::{Launch, Record, Sealed};
use serde::{Deserialize, Serialize};

use super::{
    commit_log::{CommitLog, unless_lost},
    errors::is_trouble,
    plans::{self, Dependencies},
};

/// The name of the setting whose value is the output's path.
pub const OUTPUT: &str = "--output";

/// A folder that had one path, and has another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    from: PathBuf,
    to: PathBuf,
}

impl Relocation {
    /// That of the largest folder whose move would take a state folder from the one path to the other.
    fn between(mut from: &Path, mut to: &Path) -> Self {
        while let (Some(above_from), Some(above_to)) = (from.parent(), to.parent())
            && from.file_name() == to.file_name()
        {
            (from, to) = (above_from, above_to);
        }
        Self { from: from.to_owned(), to: to.to_owned() }
    }

    /// Since the output was assembled in the folder `out`. There is none if that was not in the state
    /// folder, since the two then lie on different file systems.
    fn since(out: &Path, state: &Path) -> Self {
        let then = out.parent().filter(|_| out.ends_with("out"));
        then.map(|then| Self::between(then, state)).unwrap_or_default()
    }

    /// Since the launch with this id was planned.
    pub fn since_launch(state: &Path, launch: u64) -> Result<Self> {
        Ok(Self::since(&plans::read_node_plan(state, launch)?.out, state))
    }

    /// From each other place where a launch of this job has been planned.
    pub fn all(state: &Path) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for launch in plans::launches(state)? {
            match Self::since_launch(state, launch) {
                Ok(it) if it.from != it.to && !all.contains(&it) => all.push(it),
                Err(error) if is_trouble(&error) => return Err(error),
                // A plan may have been cut short before any record named it.
                _ => {}
            }
        }
        Ok(all)
    }

    /// Since a `launch` was recorded.
    pub fn since_record(launch: &Launch, state: &Path) -> Self {
        state_of(launch).map(|then| Self::between(then, state)).unwrap_or_default()
    }

    /// Where a stored path leads if it has come along, unless that makes no difference.
    pub fn of(&self, path: &Path) -> Option<PathBuf> {
        let below = path.strip_prefix(&self.from).ok().filter(|_| self.from != self.to)?;
        Some(self.to.join(below))
    }

    /// Gives a stored name its new place, if that is among those that are `wanted` and the old is not.
    pub fn follow(&self, name: &mut String, wanted: &HashSet<impl Borrow<str> + Eq + Hash>) {
        if let Some(moved) = self.of(name.as_ref()).map(|it| it.display().to_string())
            && wanted.contains(&*moved)
            && !wanted.contains(&**name)
        {
            *name = moved;
        }
    }

    fn follow_keys<T>(
        &self,
        stored: BTreeMap<String, T>,
        wanted: &HashSet<&str>,
    ) -> BTreeMap<String, T> {
        let mut entries = Vec::from_iter(stored);
        entries.iter_mut().for_each(|(name, _)| self.follow(name, wanted));
        entries.into_iter().collect()
    }

    fn follow_output(&self, stored: &mut [Setting], new: &[Setting]) {
        let outputs: HashSet<_> =
            new.iter().filter(|it| it.name == OUTPUT).map(|it| &*it.value).collect();
        for Setting { value, .. } in stored.iter_mut().filter(|it| it.name == OUTPUT) {
            self.follow(value, &outputs);
            // A link or a `..` may lead to the same folder.
            if let Some(new) = outputs.iter().find(|it| are_one(value.as_ref(), it.as_ref())) {
                *value = new.to_string();
            }
        }
    }
}

/// The path of the state folder, as a `launch` had it.
pub fn state_of(launch: &Launch) -> Option<&Path> {
    launch.shared.iter().find(|file| file.name == plans::SHARED_NAME)?.path.ancestors().nth(2)
}

/// The path of a `state` folder as its first launch had it, if that still leads there. The hidden folder is named after it.
pub fn first_spelling(state: &Path) -> Result<PathBuf> {
    let log = CommitLog::open(state, "planner");
    let first = if log.count()? > 0 { unless_lost(log.read(0))? } else { None };
    let then = match &first {
        Some(Record::Epoch(opening)) => state_of(&opening.launch),
        _ => None,
    };
    Ok(then.filter(|then| are_one(then, state)).unwrap_or(state).to_owned())
}

fn are_one(one: &Path, other: &Path) -> bool {
    one == other || matches!([one, other].map(fs::resolve), [Ok(one), Ok(other)] if one == other)
}

/// The settings of a `launch`, to be compared with the `new` ones.
pub fn settings_of(launch: &Launch, state: &Path, new: &[Setting]) -> Vec<Setting> {
    let mut settings = launch.settings.clone();
    Relocation::since_record(launch, state).follow_output(&mut settings, new);
    settings
}

/// Whether the `new` options name the inputs as those of a `launch` did, wherever those are now.
pub fn names_inputs_alike(launch: &Launch, state: &Path, new: &[Setting]) -> bool {
    let Relocation { from, to } = Relocation::since_record(launch, state);
    let [from, to] = [from, to].map(|folder| folder.join("").display().to_string());
    let is_alike = |(old, new): (&Setting, &Setting)| {
        old == new || old.name == new.name && old.value.replace(&from, &to) == new.value
    };
    launch.input_options.len() == new.len() && launch.input_options.iter().zip(new).all(is_alike)
}

/// What the work of a `launch` depends on, to be compared with a `new` plan.
pub fn dependencies_of(launch: u64, state: &Path, new: &Dependencies) -> Result<Dependencies> {
    let mut old = plans::read_dependencies(state, launch)?;
    // Version 0.1.0 gave the files that Python's tasks name as inputs. The script compares those now.
    let python = Setting::maker("python", "").name;
    if new.settings.iter().any(|it| it.name == python) {
        old.inputs.clear();
    }
    let names: HashSet<_> = new.inputs.iter().map(|it| &*it.name).collect();
    let has_same_output =
        old.settings.iter().any(|it| it.name == OUTPUT && new.settings.contains(it));
    if !has_same_output || old.inputs.iter().any(|it| !names.contains(&*it.name)) {
        let relocation = Relocation::since_launch(state, launch)?;
        relocation.follow_output(&mut old.settings, &new.settings);
        old.inputs.iter_mut().for_each(|it| relocation.follow(&mut it.name, &names));
        batches::follow(&relocation, &mut old.inputs, &new.inputs);
        follow_checksums(&mut old.inputs, &new.inputs, &names);
        old.stamps = relocation.follow_keys(old.stamps, &names);
        old.excerpts = relocation.follow_keys(old.excerpts, &names);
    }
    let unused = old.inputs.iter().chain(&new.inputs).filter(|it| it.is_unused());
    let unused = HashSet::<_>::from_iter(unused.map(|it| it.name.clone()));
    old.inputs.retain(|it| !unused.contains(&it.name));
    old.inputs.extend(new.inputs.iter().filter(|it| unused.contains(&it.name)).cloned());
    Ok(old)
}

/// Gives each of the `old` inputs that is no longer `wanted` the name of a `new` one with its checksum and its
/// file name, if there is one. A workflow manager may stage an index in another folder for each attempt.
fn follow_checksums(old: &mut [Input], new: &[Input], wanted: &HashSet<&str>) {
    let content =
        |it: &Input| (Path::new(&it.name).file_name().map(OsStr::to_owned), it.version.clone());
    let summed = new.iter().filter(|it| it.version.contains(plans::WITH_CHECKSUM));
    let places: HashMap<_, _> = summed.map(|it| (content(it), &it.name)).collect();
    for input in old.iter_mut().filter(|it| !wanted.contains(&*it.name)) {
        if let Some(name) = places.get(&content(input)) {
            input.name.clone_from(name);
        }
    }
}

/// A seal with the paths of this `state` folder's project, and never those of one that it is a copy of.
/// Without a command to name the `output`, that has come along if the state folder is named after it, or if it
/// is not known to be absent.
pub fn seal_of(sealed: &Sealed, state: &Path, output: Option<&Path>) -> Sealed {
    let relocation = Relocation::since(sealed.staging.parent().unwrap_or(state), state);
    let has_come = |moved: &Path| {
        moved.with_added_extension("state") == state || fs::try_exists(moved).unwrap_or(true)
    };
    let is_wanted = |moved: &PathBuf| output.map_or_else(|| has_come(moved), |it| it == moved);
    let mut own = sealed.clone();
    own.staging = relocation.of(&sealed.staging).unwrap_or(own.staging);
    own.output = relocation.of(&sealed.output).filter(is_wanted).unwrap_or(own.output);
    own
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_comes_along_only_with_the_folder_that_has_moved() {
        let moved = |from: &str, to: &str, path: &str| {
            let moved = Relocation::between(from.as_ref(), to.as_ref()).of(path.as_ref());
            moved.map(|it| it.display().to_string())
        };
        assert_eq!(moved("/a/run/s", "/b/run/s", "/a/reads/1").as_deref(), Some("/b/reads/1"));
        assert_eq!(moved("/a/s", "/tape/a/s", "/a/out").as_deref(), Some("/tape/a/out"));
        assert_eq!(moved("/a/s", "/b/s", "/ab/out"), None);
        assert_eq!(moved("/a/s", "/a/t", "/a/out"), None);
        assert_eq!(moved("/a/s", "/a/s", "/a/out"), None);
    }
}
