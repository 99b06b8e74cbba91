//! The table of a finished job, for a caller that knows what else has changed paths since.
//!
//! A Python script's steps are such jobs. A later step may rightly rewrite an earlier one's files.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Aspect, Trust, Use, parallel};
use logstep_protocol::message::record::Record;
use logstep_state::{commit_log::CommitLog, files};

use super::{
    Comparer, FOLDER, Head, census, changes,
    changes::Changes,
    each_entry,
    examiner::{Examiner, Finding},
    find_head, launch_folder, launch_of, review, work_folder,
};

/// The paths that are not as the job's last complete launch has found or left them.
///
/// `is_excused` is asked about each that differs. A path that a later launch has begun to change is
/// always among them. None means that `state` knows of no complete launch.
pub fn changed_since(
    state: &Path,
    working: &Path,
    trust: &Trust,
    is_excused: &(dyn Fn(&Path) -> bool + Sync),
) -> Result<Option<Vec<PathBuf>>> {
    let Some(launch) = last_launch(state, true)? else { return Ok(None) };
    let Some(head) = review::head_of(state, launch)? else { return Ok(Some(Vec::new())) };
    census::check(state, launch)?;
    let changes = Changes::new(state, Some(&head), working);
    changes.refresh()?;
    let (trust, output) = (trust.clone(), state.to_owned());
    let words = HashSet::new();
    let comparer =
        Comparer { job: None, words, trust, working: working.to_owned(), output, changes };
    let (examiner, mut changed) = (Examiner::new(&comparer, &head, &[], is_excused), Vec::new());
    each_entry(&launch_folder(state, launch), |mut entries| {
        entries.retain(|it| !comparer.is_listing_of_working_folder(&it.used));
        // Users delete logs at will.
        entries.retain(|it| {
            it.used.version.aspect() != Aspect::Made || !comparer.changes.is_log(&it.used.path)
        });
        entries.iter_mut().for_each(|it| it.used.path = working.join(&it.used.path));
        let findings = parallel::map(&entries, |it| examiner.examine(&it.used));
        for (entry, finding) in entries.into_iter().zip(findings) {
            changed.extend(matches!(finding?, Finding::Differs(_)).then_some(entry.used.path));
        }
        Ok(())
    })?;
    let is_later = |it: &Head| it.records > head.records && it.work != head.work;
    changed.extend(changed_by_launches(state, working, is_later)?);
    changed.sort();
    changed.dedup();
    Ok(Some(changed))
}

/// The real paths that a job's tasks have changed, whether or not their work was saved.
pub fn changed_by_tasks(state: &Path, working: &Path) -> Result<Vec<PathBuf>> {
    changed_by_launches(state, working, |_| true)
}

/// Those of them that several nodes may have changed.
pub fn changed_by_several(state: &Path, working: &Path) -> Result<Vec<PathBuf>> {
    let paths = marked_by_launches(state, working, |_| true)?;
    Ok(paths.chunk_by(PathBuf::eq).filter_map(|it| it.get(1).cloned()).collect())
}

/// What the tasks of the job's last complete launch have used.
pub fn uses(state: &Path, working: &Path) -> Result<Vec<Use>> {
    uses_of(state, working, last_launch(state, true)?)
}

/// The same for its latest launch, as far as that has saved its work.
pub fn uses_so_far(state: &Path, working: &Path) -> Result<Vec<Use>> {
    uses_of(state, working, last_launch(state, false)?)
}

fn uses_of(state: &Path, working: &Path, launch: Option<u64>) -> Result<Vec<Use>> {
    let mut all = Vec::new();
    if let Some(launch) = launch
        && review::head_of(state, launch)?.is_some()
    {
        each_entry(&launch_folder(state, launch), |entries| {
            let uses = entries.into_iter().map(|it| it.used);
            all.extend(uses.map(|it| Use { path: working.join(it.path), ..it }));
            Ok(())
        })?;
    }
    Ok(all)
}

fn changed_by_launches(
    state: &Path,
    working: &Path,
    counts: impl Fn(&Head) -> bool,
) -> Result<Vec<PathBuf>> {
    let mut paths = marked_by_launches(state, working, counts)?;
    paths.dedup();
    Ok(paths)
}

/// In order, and each at least once for every node that has changed it.
fn marked_by_launches(
    state: &Path,
    working: &Path,
    counts: impl Fn(&Head) -> bool,
) -> Result<Vec<PathBuf>> {
    let (mut works, mut paths) = (BTreeSet::new(), Vec::new());
    for folder in files::list(&state.join(FOLDER), |_| true)? {
        let head = launch_of(&folder).map(|launch| find_head(state, launch)).transpose()?;
        works.extend(head.flatten().filter(&counts).map(|it| it.work));
    }
    for work in works {
        let stored = changes::paths_in(&work_folder(state, work))?;
        paths.extend(stored.into_iter().map(|it| working.join(it)));
    }
    paths.sort();
    Ok(paths)
}

fn last_launch(state: &Path, must_be_sealed: bool) -> Result<Option<u64>> {
    let (commit_log, mut is_sealed) = (CommitLog::open(state, "reader"), false);
    for record in commit_log.backwards(commit_log.count()?) {
        match record? {
            Record::Sealed(_) => is_sealed = true,
            Record::Epoch(opening) if is_sealed || !must_be_sealed => {
                return Ok(Some(opening.launch.id));
            }
            _ => {}
        }
    }
    Ok(None)
}
