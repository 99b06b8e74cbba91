//! Patterns that an earlier launch has had, and the last has not.
//!
//! No listing of the saved work speaks for those. But every launch leaves its names in its state folder, and the latest
//! that has had a pattern says what that should find.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::Shrunk;
use logstep_protocol::message::record::Record;
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    errors::is_trouble,
    files, panics, plans,
};
use logstep_store::anchor::Anchor;

use super::{Frozen, file::Reader};

/// Records of a log that are read at once.
const RECORDS_AT_ONCE: u64 = 32;

/// The launches of one state folder.
struct Launches<'a> {
    state: &'a Path,
    /// Those whose names are there.
    named: BTreeSet<u64>,
}

/// See [`Job::check_patterns_put_back`](logstep_api::Job::check_patterns_put_back).
pub fn check(JobSpec { job, state, .. }: &JobSpec, frozen: &Frozen) -> Result<()> {
    let find = |others: &[PathBuf]| {
        let now = Reader::in_memory(frozen.bytes.clone())?;
        let (own, mut open) = (Launches::of(state)?, BTreeSet::from_iter(now.patterns()));
        if let Some(last) = own.last()? {
            open.retain(|it| last.digest_of(it).is_none());
        }
        let mut shrunk = own.shrunk(&now, &open)?;
        // The job's own word on a pattern is later than that of any job before it.
        own.each(|then| {
            open.retain(|it| then.digest_of(it).is_none());
            Ok(!open.is_empty())
        })?;
        for other in others.iter().filter(|_| !open.is_empty()) {
            shrunk.extend(Launches::of(other)?.shrunk(&now, &open)?);
        }
        Ok(shrunk)
    };
    panics::catch("check_patterns_put_back", || job.check_patterns_put_back(&find))
}

impl<'a> Launches<'a> {
    fn of(state: &'a Path) -> Result<Self> {
        let list = || {
            let names = files::list(&state.join("plans"), |name| name.ends_with(".names"))?;
            let names = HashSet::<_>::from_iter(names);
            let has_names = |&id: &u64| names.contains(&super::file::path_of(state, id));
            Ok(plans::launches(state)?.into_iter().filter(has_names).collect())
        };
        Ok(Self { state, named: if_readable(list())?.unwrap_or_default() })
    }

    /// The names of the last.
    fn last(&self) -> Result<Option<Reader>> {
        if self.named.is_empty() {
            return Ok(None);
        }
        let log = CommitLog::open(self.state, "planner");
        let last = if_readable(log.count().and_then(|it| first_epoch(log.backwards(it))))?;
        last.flatten().map_or(Ok(None), |it| self.names_of(it.launch.id))
    }

    /// Gives `take` the names of each, in any order, for as long as it wants more.
    fn each(&self, mut take: impl FnMut(&Reader) -> Result<bool>) -> Result<()> {
        for &launch in &self.named {
            if let Some(names) = self.names_of(launch)?
                && !take(&names)?
            {
                break;
            }
        }
        Ok(())
    }

    /// Those of some `patterns` that find less `now` than in the latest launch that has had them.
    fn shrunk(&self, now: &Reader, patterns: &BTreeSet<&str>) -> Result<Vec<Shrunk>> {
        // Only the log has the launches' order, and it may be long.
        let mut suspects = BTreeSet::new();
        if !patterns.is_empty() {
            self.each(|then| {
                for &pattern in patterns {
                    suspects.extend(has_shrunk(pattern, then, now)?.then_some(pattern));
                }
                Ok(true)
            })?;
        }
        let (log, mut shrunk) = (CommitLog::open(self.state, "planner"), Vec::new());
        let count = if suspects.is_empty() { None } else { if_readable(log.count())? };
        let mut heard = HashSet::new();
        for (_, record) in log.read_back(count.unwrap_or(0), RECORDS_AT_ONCE) {
            if let Some(Record::Epoch(opening)) = if_readable(record)?
                && heard.insert(opening.launch.id)
                && let Some(then) = self.names_of(opening.launch.id)?
            {
                for pattern in suspects.extract_if(.., |it| then.digest_of(it).is_some()) {
                    if has_shrunk(pattern, &then, now)? {
                        shrunk.push(Shrunk { pattern: pattern.into(), state: self.state.into() });
                    }
                }
            }
        }
        Ok(shrunk)
    }

    fn names_of(&self, launch: u64) -> Result<Option<Reader>> {
        match self.named.contains(&launch) {
            true => {
                if_readable(Reader::open(&Anchor::new(self.state), launch)).map(Option::flatten)
            }
            false => Ok(None),
        }
    }
}

/// If all its files are others, the old ones were the wrong ones. If it finds none, the job says so by itself.
fn has_shrunk(pattern: &str, then: &Reader, now: &Reader) -> Result<bool> {
    if then.digest_of(pattern).is_none_or(|it| Some(it) == now.digest_of(pattern)) {
        return Ok(false);
    }
    let old = if_readable(then.files_of(pattern))?.flatten().unwrap_or_default();
    let new = HashSet::<_>::from_iter(now.files_of(pattern)?.into_iter().flatten());
    Ok((1..old.len()).contains(&old.iter().filter(|&it| new.contains(it)).count()))
}

/// What is damaged, or closed to this user, says nothing.
fn if_readable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_trouble(&error) => Err(error),
        result => Ok(result.ok()),
    }
}
