//! The table of a finished job, such as a step of a Python script.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Trust, Use, parallel};
use logstep_protocol::message::record::Record;
use logstep_state::commit_log::CommitLog;

use super::{
    Comparer, Unfenced, census, each_entry,
    examiner::{Examiner, Finding},
    launch_folder,
    meetings::Meetings,
    review,
};

/// The paths that are not as the job's last complete launch has found them.
///
/// `is_excused` is asked about each that differs. None means that `state` knows of no complete launch.
pub fn changed_since(
    state: &Path,
    working: &Path,
    trust: &Trust,
    is_excused: &(dyn Fn(&Path) -> bool + Sync),
) -> Result<Option<Vec<PathBuf>>> {
    let Some(launch) = last_launch(state, true)? else { return Ok(None) };
    let Some(head) = review::head_of(state, launch)? else { return Ok(Some(Vec::new())) };
    census::check(state, launch)?;
    let comparer = Comparer {
        job: None,
        words: HashSet::new(),
        trust: trust.clone(),
        working: working.to_owned(),
        output: state.to_owned(),
        meetings: Meetings::new(state, Some(&head), working),
        unfenced: Unfenced::of(state, &head, working)?,
    };
    let (examiner, mut changed) = (Examiner::new(&comparer, &head, &[], is_excused), Vec::new());
    each_entry(&launch_folder(state, launch), &comparer.unfenced, |mut entries| {
        entries.retain(|it| !comparer.is_listing_of_working_folder(&it.used));
        entries.iter_mut().for_each(|it| it.used.path = working.join(&it.used.path));
        let findings = parallel::map(&entries, |it| examiner.examine(&it.used));
        for (entry, finding) in entries.into_iter().zip(findings) {
            changed.extend(matches!(finding?, Finding::Differs(_)).then_some(entry.used.path));
        }
        Ok(())
    })?;
    changed.sort();
    changed.dedup();
    Ok(Some(changed))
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
        && let Some(head) = review::head_of(state, launch)?
    {
        each_entry(
            &launch_folder(state, launch),
            &Unfenced::of(state, &head, working)?,
            |entries| {
                let uses = entries.into_iter().map(|it| it.used);
                all.extend(uses.map(|it| Use { path: working.join(it.path), ..it }));
                Ok(())
            },
        )?;
    }
    Ok(all)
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
