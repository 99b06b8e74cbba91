//! The table of the paths that a user's own code has used, and the environment that it runs in.
//!
//! A job that is [watching](logstep_api::Job::watching) reports what each attempt has used. All work that
//! goes into one output must have seen one version of each path:
//!
//! - A node holds each attempt against the job's first, and against its own earlier ones (`table`).
//!   That finds an edit or an odd host at once, if the path is one that most tasks use.
//! - It makes new entries durable before it answers a save or a wave, so no work is saved without them.
//!   Each phase says how much of the table there was, so that none can be lost unnoticed (`census`).
//! - Before it stages the output, the leader holds all nodes' entries against each other and against storage
//!   (`last_check`), and hears the hosts whose attempts did not count (`dissent`), or that have
//!   other mounts (`second_look`).
//! - The next launch holds them all against storage, and takes them over (`review`).
//!
//! All three go by one rule (`comparer`). Tasks change nothing that is compared, so it excuses only what the user has.
//!
//! ```text
//! used/launch-ID/head             what the launch has gone on from
//! used/launch-ID/first-map.uses   what all nodes compare with, and the same for the reducer
//! used/launch-ID/listings         what /tmp and its like hold for its tasks, until the output is in place
//! used/launch-ID/*.uses           each node's other entries, and the rest of earlier launches'
//! used/launch-ID/*.accepted       the edits that later launches have accepted
//! used/launch-ID/shared/          copies of the small shared files, until the output is in place
//! used/work-ID/environment        the variables, until the output is in place
//! used/work-ID/*.varies           one for each of them in which the first hosts differed, as long
//! used/work-ID/*.dissent          what hosts have found whose attempts did not count
//! used/work-ID/*.sum              the checksums of large files
//! used/work-ID/*.met              one for each path of which attempts have met two versions
//! ```
//!
//! The folder `work-ID` is named after the launch that began the saved work. No entry passes through the
//! leader or the log, and no node reads another's unless it meets a second version.

mod accepted;
mod census;
mod comparer;
mod dissent;
mod examiner;
pub mod finished;
mod first_listings;
mod footprint;
mod guesses;
mod journal;
mod large_files;
mod last_check;
mod meetings;
mod review;
mod search_paths;
pub mod second_look;
mod table;
#[cfg(test)]
mod tests;
mod unfenced;
mod variables;
mod working_folder;

use std::{
    collections::{HashMap, HashSet},
    ffi::OsString,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Environment, Use, Version};
use logstep_io::process;
use logstep_protocol::stored;
use logstep_state::{JobSpec, commit_log::CommitLog, files};
use logstep_store::{
    spare,
    storage::{refresh, until_seen},
};
use serde::{Deserialize, Serialize};

pub use self::{
    census::Census,
    last_check::check_agreement,
    review::{Review, changes_since_finished},
    table::Table,
    variables::note_hosts_variables,
};
use self::{
    comparer::Comparer, search_paths::SearchPaths, unfenced::Unfenced, working_folder::Listed,
};
use crate::receipts::audit::hash_of;

const FOLDER: &str = "used";
const HEAD: &str = "head";
const ENVIRONMENT: &str = "environment";
const USES: &str = ".uses";

/// A node keeps so many entries in memory, and a launch starts with no more.
const MOST_COMMON_ENTRIES: usize = 1 << 16;

/// One line of the table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    used: Use,
    /// If only such entries have changed, the mappers' work stands.
    is_of_reducer: bool,
}

/// What a launch's table starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Head {
    /// The launch that began the saved work.
    work: u64,
    /// How many records the log had as it was planned.
    records: u64,
    /// The planner's working folder.
    working: OsString,
    /// Each of the job's named variables, with a digest of its value, or of its having none.
    variables: Vec<(String, u64)>,
    /// Where its tasks look for programs and modules. Version 0.2.0 did not keep that.
    #[serde(default)]
    search_paths: Option<SearchPaths>,
    /// The last launch that has saved the environment anew, since the job had moved.
    #[serde(default)]
    moved_by: Option<u64>,
    /// Without this, the table is [of an earlier release](unfenced).
    #[serde(default)]
    is_fenced: bool,
    /// The planner's `$TMPDIR` and its like, if the job took them for the host's own.
    #[serde(default)]
    allocations_folders: Vec<OsString>,
}

impl Head {
    fn environment_file(&self, state: &Path) -> PathBuf {
        let ending = self.moved_by.map(|launch| format!("-{launch:016x}")).unwrap_or_default();
        work_folder(state, self.work).join(format!("{ENVIRONMENT}{ending}"))
    }
}

logstep_protocol::stored!("used::": Entry, Head);

#[test]
fn every_shape_of_a_released_type_is_read() {
    logstep_protocol::stored::examples::read::<Entry>();
    logstep_protocol::stored::examples::read::<Head>();
}

/// The first path in which those of a launch's entries that count contradict each other, and how.
fn disagreement(
    folder: &Path,
    comparer: &Comparer,
    counts: impl Fn(&Entry) -> bool,
) -> Result<Option<(Use, String)>> {
    let key_of = |used: &Use| hash_of(&comparer.key_of(used));
    // Ten million entries would take gigabytes, so only those whose paths come twice are held.
    let (mut keys, mut listed) = (Vec::new(), Listed::default());
    each_entry(folder, &comparer.unfenced, |entries| {
        for Entry { used, .. } in entries.iter().filter(|it| counts(it)) {
            listed.add(comparer, used);
            keys.push(key_of(used));
        }
        Ok(())
    })?;
    keys.sort_unstable();
    let repeated: HashSet<_> =
        keys.array_windows().filter(|[a, b]| a == b).map(|[a, _]| *a).collect();
    if repeated.is_empty() && listed.is_empty() {
        return Ok(None);
    }
    let (mut earlier, mut found) = (HashMap::<u64, Use>::new(), None);
    let mut difference_of = |entry @ Entry { used, .. }: &Entry| {
        let key = key_of(used);
        let first = earlier.get(&key);
        let difference = first.and_then(|it| comparer.difference(it, &used.version));
        if repeated.contains(&key) && first.is_none_or(|first| is_closer_look(used, first)) {
            earlier.insert(key, used.clone());
        }
        difference.or(listed.difference(comparer, entry))
    };
    each_entry(folder, &comparer.unfenced, |entries| {
        for entry in entries.into_iter().filter(&counts) {
            if found.is_none() {
                found = difference_of(&entry).map(|how| (entry.used, how));
            }
        }
        Ok(())
    })?;
    Ok(found)
}

/// Once the output of a `launch` is in place, deletes its environment, its copies and its listings, and all of earlier launches.
pub fn sweep(JobSpec { job, state, .. }: &JobSpec, commit_log: &CommitLog, launch: u64) {
    let head = job.watching().and_then(|_| find_head(state, launch).ok()?);
    let Some(Head { work, .. }) = head else { return };
    files::delete_all(&files::leftovers(&work_folder(state, work), |it| {
        it.starts_with(ENVIRONMENT)
    }));
    let listings = launch_folder(state, launch).join(first_listings::FILE);
    files::delete_all(&[folder_of_copies(state, launch), listings]);
    // A node that hung or was killed may have left a draft.
    files::delete_all(&files::leftovers(&launch_folder(state, launch), |it| it.contains(".uses.")));
    // A launch that was planned after the seal is one of `--overwrite`.
    let Ok(records) = commit_log.count() else { return };
    if !matches!(commit_log.last_seal(), Ok(Some(_))) {
        return;
    }
    for folder in files::leftovers(&state.join(FOLDER), |_| true) {
        let id = launch_of(&folder);
        let is_earlier =
            |&id: &u64| matches!(find_head(state, id), Ok(Some(it)) if it.records < records);
        if let Some(id) = id.filter(|&id| id != launch).filter(is_earlier) {
            files::delete_all(&Vec::from_iter((id != work).then(|| work_folder(state, id))));
            files::delete_all(&[folder]);
        }
    }
}

/// Whether a use binds later ones more than an `earlier` one does, which it does not contradict.
fn is_closer_look(used: &Use, earlier: &Use) -> bool {
    let is_close = |it: &Use| it.version.is_read() || matches!(it.version, Version::Listing(_));
    is_close(used) && !is_close(earlier)
}

/// Gives `take` all entries in a launch's folder, some at a time, and those that all nodes know first.
fn each_entry(
    folder: &Path,
    unfenced: &Unfenced,
    mut take: impl FnMut(Vec<Entry>) -> Result<()>,
) -> Result<()> {
    refresh(folder);
    let unreadable = || format!("cannot read {}", folder.display());
    let is_head = |name: &str| name.trim_end_matches(spare::ENDING) == HEAD;
    let mut paths = files::list(folder, |name| name.ends_with(USES) || is_head(name))
        .with_context(unreadable)?;
    // Under a wrong mount the table would seem empty.
    let head = paths.extract_if(.., |path| !path.to_string_lossy().ends_with(USES)).last();
    head.ok_or(io::Error::from(io::ErrorKind::NotFound)).with_context(unreadable)?;
    paths.sort_by_key(|path| ![false, true].map(|it| first_path(folder, it)).contains(path));
    let carry_over = |Entry { used, is_of_reducer }| {
        let used = unfenced.carry_over(used).transpose()?;
        Some(used.map(|used| Entry { used, is_of_reducer }))
    };
    journal::read_all(&paths, |entries| {
        take(entries.into_iter().filter_map(carry_over).collect::<Result<_>>()?)
    })
}

fn read_head(state: &Path, launch: u64) -> Result<Head> {
    until_seen(|| find_head(state, launch))?.ok_or(io::Error::from(io::ErrorKind::NotFound)).with_context(|| {
        format!(
            "cannot read {}: check this host's mount, restore the folder, or start again with another --state",
            launch_folder(state, launch).display()
        )
    })
}

fn find_head(state: &Path, launch: u64) -> Result<Option<Head>> {
    let path = launch_folder(state, launch).join(HEAD);
    path.ancestors().skip(1).take(3).for_each(refresh);
    let frames = journal::read(&path)?;
    frames.and_then(|it| it.into_iter().next()).map(|it| stored::decode(&it)).transpose()
}

/// The variables in a `file` or in its spare, if either is there.
fn load_environment(file: &Path) -> Result<Option<Environment>> {
    match Environment::load(file) {
        Ok(Some(found)) => Ok(Some(found)),
        own => {
            Environment::load(&spare::path_of(file)).ok().flatten().map_or(own, |it| Ok(Some(it)))
        }
    }
}

/// Where a launch has its copies of small shared files.
pub fn folder_of_copies(state: &Path, launch: u64) -> PathBuf {
    launch_folder(state, launch).join("shared")
}

fn launch_folder(state: &Path, launch: u64) -> PathBuf {
    state.join(format!("{FOLDER}/launch-{launch:016x}"))
}

/// The launch whose folder this is, if it is one's.
fn launch_of(folder: &Path) -> Option<u64> {
    u64::from_str_radix(folder.file_name()?.to_str()?.strip_prefix("launch-")?, 16).ok()
}

fn work_folder(state: &Path, work: u64) -> PathBuf {
    state.join(format!("{FOLDER}/work-{work:016x}"))
}

fn first_path(launch_folder: &Path, is_of_reducer: bool) -> PathBuf {
    launch_folder.join(format!("first-{}{USES}", if is_of_reducer { "reduce" } else { "map" }))
}

fn working_folder() -> PathBuf {
    process::command_line().into_iter().next().unwrap_or_default().into()
}
