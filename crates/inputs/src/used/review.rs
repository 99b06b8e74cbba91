//! Holding the table of saved work against storage, and starting the next launch's from it.

use std::{
    collections::{BTreeSet, HashSet},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Aspect, Environment, Use, Version, Watching, parallel};
use logstep_io::fs;
use logstep_protocol::saved::ledger::Ledger;
use logstep_state::{JobSpec, plans, refusal::listed, warn};
use logstep_store::{anchor::Anchor, ranges::RangeSet, storage::patiently};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Comparer, ENVIRONMENT, Entry, FOLDER, HEAD, Head, MOST_COMMON_ENTRIES, USES, census, changes,
    each_entry, find_head, first_path, guesses, hash_of,
    journal::{self, Damaged},
    launch_folder, read_head, work_folder, working_folder,
};

/// No message lists more.
const MOST_DIFFERENCES: usize = 1000;

/// What a new launch finds of the paths and the variables that saved work has used.
#[derive(Default)]
pub struct Review {
    /// What rules out all the work.
    pub differences: Vec<String>,
    /// The names of the variables that the work goes on with, though they are now otherwise.
    other_variables: Vec<String>,
    /// The task numbers whose work it is of.
    pub tasks: RangeSet,
    warnings: Vec<String>,
    /// The launch that began the work, unless that had no table.
    work: Option<u64>,
    mappers: Carried,
    /// Those that only reducers have used, unless any has changed.
    reducers: Option<Carried>,
}

/// Entries for the next launch, as they are now.
#[derive(Default)]
struct Carried {
    common: Vec<Entry>,
    /// The rest, in frames.
    rare: Vec<Vec<u8>>,
}

/// What is made of one entry.
enum Finding {
    Stands(Vec<Use>),
    Differs(String),
}

impl Review {
    /// Gives nothing unless the job is watching. The `saved` work loses its parts of the output if
    /// something has changed that only reducers have used.
    pub fn of(spec: &JobSpec, saved: Option<&mut Ledger>) -> Result<Option<Self>> {
        let Some(watching) = spec.job.watching() else { return Ok(None) };
        let mut review = Self::default();
        let Some(saved) = saved.filter(|it| it.has_work()) else { return Ok(Some(review)) };
        review.reducers = (saved.is_finished() || !saved.parts().is_empty()).then(Carried::default);
        match head_of(&spec.state, saved.launch())? {
            Some(head) => {
                review.work = Some(head.work);
                review.compare_variables(&spec.state, &head, &watching)?;
                if watching.is_watched {
                    review.compare_paths(spec, saved.launch(), &head, false)?;
                }
            }
            None => {
                review.differences = changed_guesses(spec, saved.launch(), &watching, false)?;
                if !changed_guesses(spec, saved.launch(), &watching, true)?.is_empty() {
                    review.reducers = None;
                }
                review.warnings.push(
                    "the saved work is of a release that did not watch what it used, so only the \
                     files and variables that its commands name have been compared"
                        .to_owned(),
                );
            }
        }
        if review.reducers.is_none() {
            saved.restart_last_stage();
        }
        if !saved.has_work() {
            return Ok(Some(Self::default()));
        }
        Ok(Some(Self { tasks: saved.settled_tasks(), ..review }))
    }

    /// Why `--overwrite` has all the work done again, if it does. It takes the new variables.
    pub fn reasons_to_overwrite(self) -> Vec<String> {
        let variables = self.other_variables.iter().map(|name| has_another_value(name));
        Vec::from_iter(BTreeSet::from_iter(self.differences.into_iter().chain(variables)))
    }

    /// Makes the table of a new `launch`, which was planned after so many `records`.
    pub fn write(self, spec: &JobSpec, anchor: &Anchor, launch: u64, records: u64) -> Result<()> {
        let Self { other_variables, mut warnings, work, mappers, reducers, .. } = self;
        let (watching, is_new) = (spec.job.watching().unwrap_or_default(), work.is_none());
        let (state, work) = (anchor.home(), work.unwrap_or(launch));
        let (folder, work_folder) = (launch_folder(state, launch), work_folder(state, work));
        let make = || {
            [&folder, &work_folder].into_iter().try_for_each(fs::create_dir_all)?;
            anchor.sync_dir(&state.join(FOLDER)).and_then(|()| anchor.sync_dir(state))
        };
        patiently(make).with_context(|| format!("cannot create {}", folder.display()))?;
        if !is_new && watching.is_watched {
            changes::end_abandoned(anchor, &work_folder, &working_folder())?;
        }
        let (variables, working) = (digests(&watching, work), working_folder().into());
        let head = Head { work, records, working, variables };
        journal::create(anchor, &folder.join(HEAD), &journal::frame(&head)?)?;
        if let Some(environment) = watching.environment.filter(|_| is_new) {
            environment.save(&work_folder.join(ENVIRONMENT))?;
        }
        for (is_of_reducer, Carried { common, rare }) in
            [(false, mappers), (true, reducers.unwrap_or_default())]
        {
            if !common.is_empty() {
                journal::create(
                    anchor,
                    &first_path(&folder, is_of_reducer),
                    &journal::frame(&common)?,
                )?;
            }
            for frame in rare {
                journal::create(
                    anchor,
                    &folder.join(format!("{:016x}{USES}", fastrand::u64(..))),
                    &frame,
                )?;
            }
        }
        if !other_variables.is_empty() {
            warnings.push(format!(
                "the job goes on with the variables that it began with, though these now differ: {}. \
                 Give --overwrite to do its work again with the new ones, or --host-var for one that may differ",
                listed(other_variables).join(", ")
            ));
        }
        warn(&warnings);
        Ok(())
    }

    fn compare_variables(&mut self, state: &Path, head: &Head, watching: &Watching) -> Result<()> {
        let Some(own) = &watching.environment else { return Ok(()) };
        let path = work_folder(state, head.work).join(ENVIRONMENT);
        let Some(frozen) = Environment::load(&path)? else {
            self.differences
                .push(format!("{}, which had the job's variables, is gone", path.display()));
            return Ok(());
        };
        self.other_variables = frozen.differences(own, &watching.host_variables);
        let named = self.other_variables.iter().filter(|it| watching.named_variables.contains(it));
        self.differences.extend(named.map(|name| has_another_value(name)));
        Ok(())
    }

    /// What tasks have made may be gone once the job `is_finished`.
    fn compare_paths(
        &mut self,
        spec: &JobSpec,
        launch: u64,
        head: &Head,
        is_finished: bool,
    ) -> Result<()> {
        let comparer = Comparer::new(spec, spec.options.trust(), Some(head))?;
        let (old_working, mut seen) = (Path::new(&head.working), HashSet::new());
        let (may_lose_logs, mut lost_logs) =
            (spec.job.watching().is_some_and(|it| it.may_lose_logs), Vec::new());
        let is_lost_log = |used: &Use| {
            may_lose_logs
                && used.version.aspect() == Aspect::Made
                && comparer.changes.is_log(&used.path)
        };
        let is_cleared_away = |path: &Path| {
            is_finished && comparer.changes.hold(path) && !fs::exists(comparer.working.join(path))
        };
        let compare = |mut entries: Vec<Entry>| {
            entries.retain(|it| {
                let is_needed = if it.is_of_reducer { self.reducers.is_some() } else { true };
                is_needed
                    && !(is_finished && it.used.version.aspect() == Aspect::Made)
                    && seen.insert(hash_of(&postcard::to_stdvec(it).ok()))
            });
            let findings = parallel::map(&entries, |it| {
                examine(&it.used, &comparer, old_working, &is_cleared_away)
            });
            for (Entry { used, is_of_reducer }, finding) in entries.into_iter().zip(findings) {
                let carried =
                    if is_of_reducer { self.reducers.as_mut() } else { Some(&mut self.mappers) };
                match finding? {
                    Finding::Stands(_) if is_finished => {}
                    Finding::Stands(uses) => {
                        if let Some(carried) = carried {
                            carried
                                .add(uses.into_iter().map(|used| Entry { used, is_of_reducer }))?;
                        }
                    }
                    Finding::Differs(how) if comparer.is_listing_of_working_folder(&used) => {
                        self.warnings.retain(|it| !it.ends_with(LISTED));
                        self.warnings.push(format!("{how}. {LISTED}"));
                    }
                    Finding::Differs(how) if is_lost_log(&used) => lost_logs.push(how),
                    Finding::Differs(_) if is_of_reducer && !is_finished => self.reducers = None,
                    Finding::Differs(_) if self.differences.len() >= MOST_DIFFERENCES => {}
                    Finding::Differs(how) => self.differences.push(format!(
                        "{how} (if the answer does not depend on that, give --assume-unchanged {})",
                        Path::new(".").join(&used.path).display()
                    )),
                }
            }
            Ok(())
        };
        let folder = launch_folder(&spec.state, launch);
        let is_whole = census::check(&spec.state, launch).and_then(|()| comparer.changes.refresh());
        match is_whole.and_then(|()| each_entry(&folder, compare)) {
            Err(error) if error.is::<Damaged>() => self.differences.push(error.to_string()),
            compared => compared?,
        }
        let lost_logs = listed(Vec::from_iter(BTreeSet::from_iter(lost_logs)));
        self.warnings.extend((!lost_logs.is_empty()).then(|| {
            format!("{}. Saved tasks will not append their lines again", lost_logs.join("; "))
        }));
        self.differences.sort();
        self.differences.dedup();
        Ok(())
    }
}

const LISTED: &str = "Tasks have listed that folder, as Python does for any import. If their answer \
                      depends on the names in it, start again with another --output and --state";

impl Carried {
    /// The first entries are those that all nodes have known, and stay so.
    fn add(&mut self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        self.common.extend(entries);
        if self.common.len() >= 2 * MOST_COMMON_ENTRIES {
            self.rare.push(journal::frame(&self.common.split_off(MOST_COMMON_ENTRIES))?);
        }
        Ok(())
    }
}

/// Describes what has changed of all that a finished `launch` has used.
pub fn changes_since_finished(spec: &JobSpec, launch: u64) -> Result<Vec<String>> {
    let Some(watching) = spec.job.watching().filter(|it| it.checks_finished) else {
        return Ok(Vec::new());
    };
    let Some(head) = head_of(&spec.state, launch)? else {
        let [mappers, reducers] =
            [false, true].map(|it| changed_guesses(spec, launch, &watching, it));
        return Ok([mappers?, reducers?].concat());
    };
    let mut review = Review { reducers: Some(Carried::default()), ..Review::default() };
    if watching.is_watched {
        review.compare_paths(spec, launch, &head, true)?;
    }
    for (name, digest) in digests(&watching, head.work) {
        if head.variables.iter().any(|was| was.0 == name && was.1 != digest) {
            review.differences.push(has_another_value(&name));
        }
    }
    Ok(review.differences)
}

/// For a `launch` that kept no table.
fn changed_guesses(
    spec: &JobSpec,
    launch: u64,
    watching: &Watching,
    of_reducer: bool,
) -> Result<Vec<String>> {
    let Some(environment) = &watching.environment else { return Ok(Vec::new()) };
    let old = plans::read_dependencies(&spec.state, launch)?;
    let own = old.guesses.iter().filter(|it| it.last_reduce_only == of_reducer);
    guesses::changed(own, &spec.state, environment, &spec.options.trust())
}

/// That of a launch, unless it was of a release that kept no table.
pub(super) fn head_of(state: &Path, launch: u64) -> Result<Option<Head>> {
    match find_head(state, launch)? {
        None if plans::read_dependencies(state, launch)?.watched_tasks.is_some() => {
            read_head(state, launch).map(Some)
        }
        found => Ok(found),
    }
}

/// Whether a path is not as it was used, for no reason that `is_excused`.
pub(super) fn differs(
    used: &Use,
    comparer: &Comparer,
    old_working: &Path,
    is_excused: &dyn Fn(&Path) -> bool,
) -> Result<bool> {
    Ok(matches!(examine(used, comparer, old_working, is_excused)?, Finding::Differs(_)))
}

/// Looks at a path again. `old_working` is the folder that the job ran in.
fn examine(
    used: &Use,
    comparer: &Comparer,
    old_working: &Path,
    is_excused: &dyn Fn(&Path) -> bool,
) -> Result<Finding> {
    let mut standing = Vec::new();
    for path in places_of(used, &comparer.working, old_working)? {
        let used = Use { path, version: used.version.clone() };
        let (trust, changes) = (&comparer.trust, &comparer.changes);
        let is_made = used.version.aspect() == Aspect::Made;
        let now = used.now(trust)?;
        let mut of_note = |path: &Path| {
            let is_own = if is_made {
                changes.may_have_undone(path)
            } else {
                changes.explain(path, &used, &now)
            };
            // A folder in `/tmp` is shared only while the job runs in it, but saved work depends on it still.
            let is_left_behind = path == used.path
                && path.starts_with(old_working)
                && !path.starts_with(&comparer.working)
                && used.version.stamp().is_some();
            let may_differ =
                if is_left_behind { trust.assumes(path) } else { comparer.may_differ(path) };
            !is_own && !may_differ && !is_excused(path)
        };
        match used.difference(&now, trust, &mut of_note) {
            Some(how) if of_note(&used.path) => {
                return Ok(Finding::Differs(format!("{} {how}", used.name())));
            }
            Some(_) if is_made => {}
            None if is_made => standing.push(used),
            _ => standing.push(Use { version: now, ..used }),
        }
    }
    Ok(Finding::Stands(standing))
}

/// Where tasks will now find what they have used. If the job's folder has been moved or copied, a full
/// path within it may come to be spelt in either way.
fn places_of(
    Use { path, version }: &Use,
    working: &Path,
    old_working: &Path,
) -> Result<Vec<PathBuf>> {
    let Some(within) = path.strip_prefix(old_working).ok().filter(|_| working != old_working)
    else {
        return Ok(vec![path.clone()]);
    };
    let (old, new) = (path.clone(), working.join(within));
    let is_absent = |path: &Path| Version::of(path).map(|found| found == Version::Absent);
    Ok(match (is_absent(&old)?, is_absent(&new)?) {
        _ if *version == Version::Absent => vec![old, new],
        (_, true) => vec![old],
        (true, false) => vec![new],
        // Such a folder is as likely to be another's as a copy.
        (false, false) if version.aspect() == Aspect::Listing && within.as_os_str().is_empty() => {
            vec![new]
        }
        (false, false) => vec![old, new],
    })
}

/// Those of the named variables, as this process has them.
fn digests(watching: &Watching, seed: u64) -> Vec<(String, u64)> {
    let Some(environment) = &watching.environment else { return Vec::new() };
    let digest = |name: &String| {
        environment.get(name).map_or(0, |it| xxh3_64_with_seed(it.as_bytes(), seed))
    };
    watching.named_variables.iter().map(|name| (name.clone(), digest(name))).collect()
}

pub(super) fn has_another_value(name: &str) -> String {
    match name.strip_prefix("BASH_FUNC_") {
        Some(function) => {
            format!("the exported function {} is another", function.trim_end_matches('%'))
        }
        None => format!(
            "the variable ${name} has another value (if it may differ, give --host-var {name})"
        ),
    }
}
