//! What a job's script has needed and changed between its steps, over all launches of one run.
//!
//! The script's code after step N, or before the first step for 0, is its *stretch* N. A resume skips
//! saved steps, but goes through every stretch again. This record tells whether that can go as it did.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ffi::OsString,
    mem::discriminant,
    ops::{Bound, RangeInclusive},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Trust, Use, Version};
use serde::{Deserialize, Serialize};

use super::made::{Made, Writing};

/// What the script has found at a path, and would have to find again.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Need {
    /// It has read, extended or moved that.
    Content(Version),
    /// It has only asked what is there.
    Status(Version),
    /// The names in a folder.
    Names(BTreeSet<OsString>),
    /// It has removed a task's file as it failed, and a script that goes on would still have that.
    Presence,
    /// The names in a folder, of which it has learnt only those that fit a pattern, and those of folders.
    Matches(Pattern, BTreeSet<OsString>),
}

/// How all names end that a search can find.
pub type Pattern = String;

/// One line of the record. A path is in bytes, since JSON has only text.
#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    /// The step is about to run, so whatever has come after it before was of another history.
    Began(u64),
    /// A pass sets out, with this digest of the user's code.
    Code(String),
    /// In a stretch.
    At(u64, OsString, Deed),
    /// The script has come to another job, whose tasks may change any path.
    OtherJob,
    /// No process of the script is left.
    Ended,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Deed {
    Needs(Need),
    /// It has opened the file only to begin it anew, as HDF5 does.
    NeedsNoContent,
    /// It puts something where nothing was.
    Makes,
    /// Of a file that it has made.
    Writes(Writing),
    Changes,
    /// A change that leaves nothing of what was at the path, or below it.
    Clears,
}

/// Why the script cannot go through its stretches again.
pub struct Obstacle {
    pub path: PathBuf,
    pub kind: Hindrance,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    /// The job has changed what the script needs, and no step would make that again.
    Spent,
    /// The same, but tasks have made it.
    MovedOn,
    /// The script clears what a later step's tasks have changed.
    Clears,
    /// A lost lead may have the file open, and it has another name, so no new one can take its place.
    Held,
    /// The script goes by whether its own file is there.
    Asked,
    /// It takes a file as it is, though an earlier pass was broken off while it wrote that.
    Cut,
}

#[derive(Default)]
pub struct History {
    needs: BTreeMap<PathBuf, Vec<(u64, Need)>>,
    /// The first and the last stretch in which the script has changed each path.
    by_script: HashMap<PathBuf, RangeInclusive<u64>>,
    cleared: BTreeSet<(u64, PathBuf)>,
    /// The steps whose tasks have changed each path.
    by_tasks: BTreeMap<PathBuf, BTreeSet<u64>>,
    /// The paths that it has changed in stretches that are now of another history.
    once_changed: HashSet<PathBuf>,
    has_other_jobs: bool,
    pub made: BTreeMap<PathBuf, Made>,
    /// The digest of the latest pass's code, and of that which has last changed anything.
    code: String,
    pub code_of_changes: String,
    /// The latest step that has begun. Those after it are void.
    pub began: Option<u64>,
}

impl History {
    /// Relative paths start from `working`.
    pub fn apply(&mut self, event: Event, working: &Path) {
        match event {
            Event::Began(step) => self.forget_from(step),
            Event::At(stretch, path, deed) => self.add(stretch, working.join(path), deed),
            Event::Code(code) => self.code = code,
            Event::OtherJob => self.has_other_jobs = true,
            Event::Ended => {}
        }
    }

    fn add(&mut self, stretch: u64, path: PathBuf, deed: Deed) {
        match deed {
            Deed::Needs(need) => {
                let is_alike = |it: &Need| match (it, &need) {
                    (Need::Matches(one, _), Need::Matches(other, _)) => one == other,
                    _ => discriminant(it) == discriminant(&need),
                };
                let needs = self.needs.entry(path).or_default();
                needs.retain(|(at, it)| *at != stretch || !is_alike(it));
                needs.push((stretch, need));
            }
            Deed::NeedsNoContent => {
                let needs = self.needs.entry(path).or_default();
                needs.retain(|it| !matches!(it, (at, Need::Content(_)) if *at == stretch));
            }
            Deed::Makes => _ = self.made.insert(path, Made { stretch, writing: Writing::Closed }),
            Deed::Writes(now) => _ = self.made.entry(path).and_modify(|it| it.writing = now),
            Deed::Changes | Deed::Clears => {
                self.code_of_changes.clone_from(&self.code);
                if matches!(deed, Deed::Clears) {
                    self.cleared.insert((stretch, path.clone()));
                }
                let all = self.by_script.entry(path).or_insert(stretch..=stretch);
                *all = stretch.min(*all.start())..=stretch.max(*all.end());
            }
        }
    }

    fn forget_from(&mut self, step: u64) {
        if self.began.replace(step).is_some_and(|latest| latest < step) {
            return;
        }
        self.needs.values_mut().for_each(|needs| needs.retain(|it| it.0 < step));
        self.cleared.retain(|it| it.0 < step);
        self.made.retain(|_, it| it.stretch < step);
        self.by_script.retain(|path, all| {
            if *all.end() >= step {
                self.once_changed.insert(path.clone());
                *all = *all.start()..=step.saturating_sub(1);
            }
            *all.start() < step
        });
    }

    pub fn add_step(&mut self, step: u64, changed: impl IntoIterator<Item = PathBuf>) {
        for path in changed {
            self.by_tasks.entry(path).or_default().insert(step);
        }
    }

    /// Each path that the script has changed, with the last stretch in which it has.
    pub fn left_by_script(&self) -> HashMap<PathBuf, u64> {
        self.by_script.iter().map(|(path, all)| (path.clone(), *all.end())).collect()
    }

    /// The files that only the script has made, by appending, once it had looked for them or tried to remove
    /// them. It may well remove them if they are there, and only another pass can show that.
    pub fn begun_after_a_look(&self) -> impl Iterator<Item = &PathBuf> {
        let is_such = |path: &Path, needs: &[(u64, Need)]| {
            let first = |need: Need| needs.iter().filter(|it| it.1 == need).map(|it| it.0).min();
            let Some(begun) = first(Need::Content(Version::Absent)) else { return false };
            let is_cleared =
                |it: &Path| (0..=begun).any(|at| self.cleared.contains(&(at, it.to_owned())));
            let has_looked = first(Need::Status(Version::Absent)).is_some_and(|it| it <= begun);
            !self.by_tasks.contains_key(path) && (has_looked || path.ancestors().any(is_cleared))
        };
        self.needs.iter().filter(move |it| is_such(it.0, it.1)).map(|it| it.0)
    }

    /// Whether the script has once found this content there.
    pub fn has_found(&self, path: &Path, trust: &Trust) -> Result<bool> {
        for (_, need) in self.needs.get(path).into_iter().flatten() {
            if matches!(need, Need::Content(was) if has_content(path, was, trust)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The steps whose tasks have changed a path.
    pub fn steps_changing(&self, path: &Path) -> impl Iterator<Item = u64> {
        let steps = self.by_tasks.get(path).into_iter().flatten().copied();
        steps.filter(|&step| self.began.is_none_or(|latest| step <= latest))
    }

    /// The paths that tasks have changed, at or below one.
    pub fn by_tasks_within<'a>(&'a self, top: &'a Path) -> impl Iterator<Item = &'a PathBuf> {
        let rest = self.by_tasks.range::<Path, _>((Bound::Included(top), Bound::Unbounded));
        let within = rest.map(|it| it.0).take_while(move |it| it.starts_with(top));
        within.filter(|it| self.steps_changing(it).next().is_some())
    }

    /// A path that would lose the work of a later step, up to the `last_saved`, if a stretch cleared `top`.
    pub fn work_within(&self, top: &Path, stretch: u64, last_saved: u64) -> Option<PathBuf> {
        let has_work = |path: &&PathBuf| {
            let step = self.steps_changing(path).filter(|&it| it <= last_saved).max();
            // Unless the script goes on to replace that work anyway.
            step.is_some_and(|step| step > stretch && !self.has_script_changed(path, step))
        };
        self.by_tasks_within(top).find(has_work).cloned()
    }

    /// The worst one. A script that takes over where it is, and so `replays` nothing, meets fewer.
    pub fn obstacle(
        &self,
        replays: bool,
        last_saved: u64,
        trust: &Trust,
        counts: impl Fn(&Path) -> bool,
    ) -> Result<Option<Obstacle>> {
        let mut moved_on = None;
        for (path, needs) in self.needs.iter().filter(|it| counts(it.0)) {
            for (stretch, need) in needs.iter().filter(|it| replays || it.1 == Need::Presence) {
                let Some(path) = self.unmet(path, *stretch, need, trust, &counts)? else {
                    continue;
                };
                let is_input = matches!(need, Need::Content(_))
                    && !path.ancestors().any(|it| self.steps_changing(it).any(|it| it <= *stretch));
                if is_input {
                    return Ok(Some(Obstacle { path, kind: Hindrance::Spent }));
                }
                moved_on.get_or_insert(Obstacle { path, kind: Hindrance::MovedOn });
            }
        }
        let cleared = self.cleared.iter().filter(|_| replays);
        let mut lost = cleared.filter_map(|(at, top)| self.work_within(top, *at, last_saved));
        let clears = |path| Obstacle { path, kind: Hindrance::Clears };
        Ok(moved_on.or_else(|| lost.find(|it| counts(it)).map(clears)))
    }

    /// The path by whose change the job itself has broken a need. Others' changes are found elsewhere.
    fn unmet(
        &self,
        path: &Path,
        stretch: u64,
        need: &Need,
        trust: &Trust,
        counts: impl Fn(&Path) -> bool,
    ) -> Result<Option<PathBuf>> {
        let is_unmet = match need {
            Need::Names(names) => return self.unmet_name(path, stretch, names, counts),
            Need::Matches(ending, names) => {
                let fits =
                    |it: &Path| it.as_os_str().as_encoded_bytes().ends_with(ending.as_bytes());
                let is_no_folder =
                    |it: &Path| Version::of(it).is_ok_and(|it| it != Version::Folder);
                let counts = |it: &Path| counts(it) && (fits(it) || !is_no_folder(it));
                return self.unmet_name(path, stretch, names, counts);
            }
            _ if !self.has_job_changed(path, stretch) => false,
            Need::Content(was) => !has_content(path, was, trust)?,
            // A script may well look whether it has made a file before.
            Need::Status(_) if self.steps_changing(path).next().is_none() => false,
            Need::Status(was) => !looks_alike(was, &Version::of(path)?),
            Need::Presence => Version::of(path)? == Version::Absent,
        };
        Ok(is_unmet.then(|| path.to_owned()))
    }

    fn unmet_name(
        &self,
        folder: &Path,
        stretch: u64,
        names: &BTreeSet<OsString>,
        counts: impl Fn(&Path) -> bool,
    ) -> Result<Option<PathBuf>> {
        let now = names_in(folder)?;
        let gone = names.difference(&now).map(|it| folder.join(it));
        let gone = gone.filter(|it| self.steps_changing(it).next().is_some());
        let gone = gone.filter(|it| self.has_job_changed(it, stretch));
        // A script that has found only inputs was looking for those, and not for what is put beside them.
        let is_made =
            |name: &OsString| self.first_change(&folder.join(name)).is_some_and(|it| it <= stretch);
        let has_only_inputs = !names.is_empty() && !names.iter().any(is_made);
        let new = now.difference(names).filter(|_| !has_only_inputs).map(|it| folder.join(it));
        // A pattern that has found the chunks is likely to find a result of their kind too.
        let is_alike = |path: &Path| {
            names.iter().any(|it| Path::new(it).extension() == path.extension() && is_made(it))
        };
        let new = new.filter(|it| match self.first_change(it) {
            Some(first) => first > stretch || first == stretch && is_alike(it),
            None => self.has_other_jobs && is_alike(it),
        });
        Ok(gone.chain(new).find(|it| counts(it)))
    }

    /// What the tasks of a step or of later ones have changed, even if those steps are void.
    pub fn changed_by_tasks_since(&self, step: u64) -> impl Iterator<Item = &PathBuf> {
        self.by_tasks.iter().filter(move |it| it.1.last() >= Some(&step)).map(|it| it.0)
    }

    /// The same for the script, from a stretch on.
    pub fn changed_by_script_since(&self, stretch: u64) -> impl Iterator<Item = &PathBuf> {
        let since = self.by_script.iter().filter(move |it| *it.1.end() >= stretch);
        since.map(|it| it.0).chain(&self.once_changed)
    }

    /// The first stretch by whose end the job had changed a path.
    fn first_change(&self, path: &Path) -> Option<u64> {
        self.steps_changing(path).chain(self.by_script.get(path).map(|it| *it.start())).min()
    }

    /// In a stretch or after it.
    fn has_job_changed(&self, path: &Path, stretch: u64) -> bool {
        let by_others = |it: &Path| {
            self.once_changed.contains(it) || self.steps_changing(it).any(|step| step > stretch)
        };
        self.has_script_changed(path, stretch)
            || path.ancestors().any(by_others)
            || self.has_other_jobs && self.steps_changing(path).next().is_some()
    }

    /// The same, by itself or by clearing a folder above.
    fn has_script_changed(&self, path: &Path, stretch: u64) -> bool {
        path.ancestors().any(|it| {
            let last = self.by_script.get(it).map_or(0..0, |all| stretch..all.end() + 1);
            last.into_iter().any(|at| it == path || self.cleared.contains(&(at, it.to_owned())))
        })
    }
}

/// Empty if there is no such folder.
pub fn names_in(folder: &Path) -> Result<BTreeSet<OsString>> {
    Ok(match Version::of_listing(folder)? {
        Version::Listing(entries) => entries.into_keys().collect(),
        _ => BTreeSet::new(),
    })
}

fn has_content(path: &Path, was: &Version, trust: &Trust) -> Result<bool> {
    let used = Use { path: path.to_owned(), version: was.clone() };
    let now = used.now(trust)?;
    // To append to an empty file is as good as to make it.
    let is_still_empty = *was == Version::Absent && now.stamp().is_some_and(|it| it.bytes == 0);
    Ok(is_still_empty || used.difference(&now, trust, &mut |_| true).is_none())
}

fn looks_alike(one: &Version, other: &Version) -> bool {
    one.stamp().zip(other.stamp()).map_or(one == other, |(one, other)| one.bytes == other.bytes)
}
