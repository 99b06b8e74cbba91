//! Listing sources in one process, only to refuse what is wrong with them and to add up their sizes.

use std::{
    ops::Range,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    vec,
};

use anyhow::Result;
use logstep_api::{Item, Job, Source, parallel};
use logstep_protocol::{
    saved::{ledger::Ledger, listing::Listing},
    shape::reserved_for,
};
use logstep_state::refusal::differences_in;
use logstep_state::{errors::is_trouble, refusal::is_of_a_change};
use logstep_store::ranges::RangeSet;

pub use super::changes::is_of_tasks_alone;
use super::changes::{self, list_checked};

/// The most files that the planning host looks at before a launch.
const PREVIEW_FILES: u64 = 1 << 15;

/// All hosts wait meanwhile, for about a millisecond a file. So beyond this many, the files must average
/// [`WORTHWHILE_BYTES`]. Smaller ones make a short job, whose nodes will soon have listed them anyway.
const FEW_FILES: u64 = 1 << 11;
const WORTHWHILE_BYTES: u64 = 8 << 20;

/// Sources that are listed at once if they may be of any size. Each may take some megabytes.
const THREADS: usize = 8;

/// The same if they are small. On a network file system each mostly waits.
const PREVIEW_THREADS: usize = 32;

/// What some items come to.
#[derive(Clone, Copy)]
pub struct Size {
    pub tasks: u64,
    pub bytes: u64,
}

/// What a look at the first files has found.
pub enum Preview {
    /// There are no others.
    All(Size),
    Some(Size),
}

#[derive(Debug, thiserror::Error)]
#[error("there are more files than a preview looks at")]
struct TooMany;

struct Check<'a> {
    job: &'a dyn Job,
    saved: Option<&'a Ledger>,
    settled: RangeSet,
    state: &'a Path,
    is_preview: bool,
    files: AtomicU64,
    tasks: AtomicU64,
    bytes: AtomicU64,
}

/// Lists every source, for a job that is not going to run. Refuses any change that the `saved` work
/// rules out.
pub fn all(
    job: &dyn Job,
    sources: &[Source],
    saved: Option<&Ledger>,
    state: &Path,
) -> Result<Size> {
    let check = Check::new(job, saved, state, false);
    check.list(&Vec::from_iter((0..).zip(sources)), THREADS).collect::<Result<()>>()?;
    Ok(check.size())
}

/// The task numbers of each source whose `saved` tasks have changed, and how they have.
pub fn changed(
    job: &dyn Job,
    sources: &[Source],
    saved: &Ledger,
    state: &Path,
) -> Result<Vec<(Range<u64>, Vec<String>)>> {
    let settled = saved.settled_tasks();
    let check = |&(place, source): &(u32, &Source)| {
        let Some(expected) = saved.expected_of(place, &settled) else { return Ok(None) };
        let listed = list_checked(job, (place, source), Some(&expected), state, |_, _| Ok(()));
        let differences = differences_in(listed)?;
        Ok((!differences.is_empty()).then(|| (reserved_for(place), differences)))
    };
    let found = parallel::map_on(THREADS, &(0..).zip(sources).collect::<Vec<_>>(), check);
    found.into_iter().filter_map(Result::transpose).collect()
}

/// [`changes::new_or_edited`] for every source. It is `None` for one that this host cannot list.
pub fn new_or_edited(
    job: &dyn Job,
    sources: &[Source],
    (saved, state): (&Ledger, &Path),
    tick: &(dyn Fn() + Sync),
) -> Vec<Option<Vec<String>>> {
    let check = |old: &&Listing| {
        tick();
        changes::new_or_edited(job, sources.get(old.source as usize)?, (old, state), tick).ok()
    };
    parallel::map_on(THREADS, &Vec::from_iter(saved.listings()), check)
}

/// As [`all`], for about the first `PREVIEW_FILES`. A job may hold all files of a source in memory
/// before it yields the first. So only as many sources are listed at once as would stay within that
/// limit if they were like the earlier ones.
///
/// It passes over sources that cannot be listed and that the launch `may_do_without`, unless none can be.
pub fn preview(
    job: &dyn Job,
    sources: &[Source],
    saved: Option<&Ledger>,
    state: &Path,
    may_do_without: &dyn Fn(&Source) -> bool,
) -> Result<Preview> {
    let check = Check::new(job, saved, state, true);
    let (sources, mut done, mut count) = (Vec::from_iter((0..).zip(sources)), 0, 1);
    let is_its_own = |error: &_| !is_trouble(error) && !is_of_a_change(error);
    let mut unlisted = Vec::new();
    while done < sources.len() && unlisted.len() < FEW_FILES as usize {
        let next = &sources[done..sources.len().min(done + count)];
        for ((_, source), listed) in next.iter().zip(check.list(next, PREVIEW_THREADS)) {
            match listed {
                Err(error) if error.is::<TooMany>() => return Ok(Preview::Some(check.size())),
                Err(error) if is_its_own(&error) && may_do_without(source) => unlisted.push(error),
                listed => listed?,
            }
        }
        done += next.len();
        let files = check.files.load(Relaxed);
        let would_fit = PREVIEW_FILES.saturating_sub(files) * done as u64 / files.max(1);
        count = (would_fit as usize).clamp(1, 8 * count);
    }
    match unlisted.into_iter().next() {
        None => Ok(Preview::All(check.size())),
        Some(error) if check.files.load(Relaxed) == 0 => Err(error),
        Some(_) => Ok(Preview::Some(check.size())),
    }
}

impl<'a> Check<'a> {
    fn new(job: &'a dyn Job, saved: Option<&'a Ledger>, state: &'a Path, is_preview: bool) -> Self {
        let settled = saved.map(Ledger::settled_tasks).unwrap_or_default();
        let (files, tasks, bytes) = Default::default();
        Self { job, saved, settled, state, is_preview, files, tasks, bytes }
    }

    fn list(&self, sources: &[(u32, &Source)], threads: usize) -> vec::IntoIter<Result<()>> {
        let list = |&(place, source): &(u32, &Source)| {
            self.check_limit()?;
            let expected = self.saved.and_then(|ledger| ledger.expected_of(place, &self.settled));
            let count = |_, item| Ok(self.count(&item)?);
            let listed = match &expected {
                Some(it) => list_checked(self.job, (place, source), Some(it), self.state, count),
                None => super::list(self.job, (place, source), count),
            };
            listed.map(drop)
        };
        parallel::map_on(threads, sources, list).into_iter()
    }

    fn count(&self, item: &Item) -> Result<(), TooMany> {
        self.tasks.fetch_add(item.tasks, Relaxed);
        self.bytes.fetch_add(item.bytes(), Relaxed);
        self.files.fetch_add(item.files.len().max(1) as u64, Relaxed);
        self.check_limit()
    }

    fn check_limit(&self) -> Result<(), TooMany> {
        let limit = (self.bytes.load(Relaxed) / WORTHWHILE_BYTES).clamp(FEW_FILES, PREVIEW_FILES);
        match self.is_preview && self.files.load(Relaxed) > limit {
            true => Err(TooMany),
            false => Ok(()),
        }
    }

    fn size(&self) -> Size {
        Size { tasks: self.tasks.load(Relaxed), bytes: self.bytes.load(Relaxed) }
    }
}
