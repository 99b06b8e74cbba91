//! The table of the paths that a user's own code has used, and the environment that it runs in.
//!
//! A job that is [watching](logstep_api::Job::watching) reports what each attempt has used. All work that
//! goes into one output must have seen one version of each path:
//!
//! - A node holds each attempt against the job's first, and against its own earlier ones (`table`).
//!   That finds an edit or an odd host at once, if the path is one that most tasks use.
//! - It makes new entries durable before it answers a save or a wave, so no work is saved without them.
//!   Each phase says how much of the table there was, so that none can be lost unnoticed (`census`).
//! - The leader compares all nodes' entries before it stages the output (`check_agreement`).
//! - The next launch holds them all against storage, and takes them over (`review`).
//!
//! A version that the job's own processes have made is no difference (`changes`).
//!
//! ```text
//! used/launch-ID/head             what the launch has gone on from
//! used/launch-ID/first-map.uses   what all nodes compare with, and the same for the reducer
//! used/launch-ID/*.uses           each node's other entries, and the rest of earlier launches'
//! used/launch-ID/shared/          copies of the small shared files, until the output is in place
//! used/work-ID/environment        the variables, until the output is in place
//! used/work-ID/*.changes          each node's changes
//! ```
//!
//! The folder `work-ID` is named after the launch that began the saved work. No entry passes through the
//! leader or the log, and no node reads another's unless it meets a second version.

mod census;
mod changes;
pub mod finished;
mod guesses;
mod journal;
mod review;
mod table;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, HashSet},
    ffi::OsString,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use logstep_api::{Aspect, Job, Trust, Use, Version};
use logstep_io::{fs, process};
use logstep_protocol::stored;
use logstep_state::{JobSpec, commit_log::CommitLog, files};
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh, until_seen},
};
use serde::{Deserialize, Serialize};

use self::changes::Changes;
pub use self::{
    census::Census,
    review::{Review, changes_since_finished},
    table::Table,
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
}

logstep_protocol::stored!("used::": Entry, Head);

#[test]
fn what_releases_have_stored_is_read() {
    logstep_protocol::stored::examples::read::<Entry>();
    logstep_protocol::stored::examples::read::<Head>();
}

/// Tells the versions of a path apart, as far as the job's answer can depend on them.
struct Comparer {
    /// Without it, no path is the host's own.
    job: Option<Arc<dyn Job>>,
    trust: Trust,
    working: PathBuf,
    /// The real path of the output.
    output: PathBuf,
    changes: Changes,
}

impl Comparer {
    fn new(spec: &JobSpec, trust: Trust, head: Option<&Head>) -> Result<Self> {
        let working = working_folder();
        let output = patiently(|| fs::resolve(&spec.output))
            .with_context(|| format!("cannot read {}", spec.output.display()))?;
        Ok(Self {
            job: Some(spec.job.clone()),
            changes: Changes::new(&spec.state, head, &working),
            trust,
            working,
            output,
        })
    }

    /// How `now` differs from a version that was `used`, in a clause, unless the job itself is the cause.
    fn difference(&self, used: &Use, now: &Version) -> Result<Option<String>> {
        let find = || {
            let mut of_note =
                |path: &Path| !self.may_differ(path) && !self.changes.explain(path, used, now);
            let how = used.difference(now, &self.trust, &mut of_note)?;
            of_note(&used.path).then(|| format!("{} {how}", used.name()))
        };
        // Another node may have changed it since this one last looked.
        match find() {
            Some(_) => self.changes.refresh().map(|()| find()),
            None => Ok(None),
        }
    }

    fn may_differ(&self, path: &Path) -> bool {
        self.job.as_ref().is_some_and(|job| job.is_hosts_own(path))
            || self.is_output(path)
            || self.trust.assumes(path)
    }

    /// Whether a path is of the output, or of the hidden folder in which that may be put together.
    fn is_output(&self, path: &Path) -> bool {
        let Ok(real) = fs::resolve(self.working.join(path)) else { return false };
        let name = self.output.file_name().unwrap_or_default().display();
        let hidden = ["logstep", "serial"].map(|kind| format!(".{name}.{kind}-"));
        let beside = self.output.parent().and_then(|it| real.strip_prefix(it).ok()?.iter().next());
        real.starts_with(&self.output)
            || beside.is_some_and(|it| {
                hidden.iter().any(|start| it.to_string_lossy().starts_with(start))
            })
    }

    /// Python lists that folder for any import, and logs of the scheduler come and go in it.
    fn is_listing_of_working_folder(&self, Use { path, version }: &Use) -> bool {
        version.aspect() == Aspect::Listing && self.working.join(path) == self.working
    }
}

/// Fails if any two nodes of a `launch` have used two versions of a path. All its work must be saved.
pub fn check_agreement(spec: &JobSpec, anchor: &Anchor, launch: u64) -> Result<()> {
    if spec.job.watching().is_none() {
        return Ok(());
    }
    let (folder, head) = (launch_folder(&spec.state, launch), read_head(&spec.state, launch)?);
    let key_of = |used: &Use| hash_of(&(&used.path, used.version.aspect()));
    census::check(&spec.state, launch)
        .context("cannot make the output (give --overwrite to do the work again)")?;
    // Ten million entries would take gigabytes, so only those whose paths come twice are held.
    let mut keys = Vec::new();
    each_entry(&folder, |entries| {
        keys.extend(entries.iter().map(|it| key_of(&it.used)));
        Ok(())
    })?;
    // A copy of the state folder would lack the latest entries.
    anchor.find(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
    keys.sort_unstable();
    let repeated: HashSet<_> =
        keys.array_windows().filter(|[a, b]| a == b).map(|[a, _]| *a).collect();
    if repeated.is_empty() {
        return Ok(());
    }
    let comparer = Comparer::new(spec, spec.options.trust().for_later_changes(), Some(&head))?;
    let mut earlier = HashMap::<u64, Use>::new();
    each_entry(&folder, |entries| {
        for Entry { used, .. } in entries {
            let key = key_of(&used);
            if !repeated.contains(&key) || comparer.is_listing_of_working_folder(&used) {
                continue;
            }
            let first = earlier.entry(key).or_insert_with(|| used.clone());
            if let Some(difference) = comparer.difference(first, &used.version)? {
                bail!(
                    "the job's tasks have used two versions of one path, so there is no output: \
                     {difference}. Give --overwrite to do their work again. If hosts may differ in it, \
                     give --host-path"
                );
            }
            if is_closer_look(&used, first) {
                *first = used;
            }
        }
        Ok(())
    })
}

/// Once the output of a `launch` is in place, deletes its environment and its copies, and all of earlier launches.
pub fn sweep(JobSpec { job, state, .. }: &JobSpec, commit_log: &CommitLog, launch: u64) {
    let head = job.watching().and_then(|_| find_head(state, launch).ok()?);
    let Some(Head { work, .. }) = head else { return };
    let _ = fs::remove_file(work_folder(state, work).join(ENVIRONMENT));
    files::delete_all(&[folder_of_copies(state, launch)]);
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

/// Whether one use of a file shows more of it than an `earlier` one of the same version.
fn is_closer_look(used: &Use, earlier: &Use) -> bool {
    let is_read = |it: &Use| matches!(it.version, Version::File { is_read: true, .. });
    is_read(used) && !is_read(earlier)
}

/// Gives `take` all entries in a launch's folder, some at a time, and those that all nodes know first.
fn each_entry(folder: &Path, take: impl FnMut(Vec<Entry>) -> Result<()>) -> Result<()> {
    refresh(folder);
    let unreadable = || format!("cannot read {}", folder.display());
    let mut paths = files::list(folder, |name| name.ends_with(USES) || name == HEAD)
        .with_context(unreadable)?;
    // Under a wrong mount the table would seem empty.
    let head = paths.extract_if(.., |path| path.ends_with(HEAD)).next();
    head.ok_or(io::Error::from(io::ErrorKind::NotFound)).with_context(unreadable)?;
    paths.sort_by_key(|path| ![false, true].map(|it| first_path(folder, it)).contains(path));
    journal::read_all(&paths, take)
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
