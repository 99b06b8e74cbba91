//! What a job has itself changed after each of its steps.
//!
//! A saved step holds while the paths that it has used are as they were. But a script may rewrite its
//! model in each round, and a later step may use up what an earlier one has made. So the lead notes each
//! such change, and what it has left there. A path that is still like that is no reason to refuse.
//!
//! Each lead appends lines of JSON to `changes/RUN-TERM`. To lose some can only get a resume refused,
//! apart from [`Line::Began`], which is synced.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Receipt, Version, parallel};
use serde::{Deserialize, Serialize};

use super::records::TermLines;

/// A step that changes more paths than this has none of them looked at, and they may change at will.
pub const SETTLED_A_STEP: usize = 10_000;

/// The smallest of a step's files get a checksum, up to this size in all.
const SUMMED_A_STEP: u64 = 64 << 20;

/// A point in a job: one of its steps, or the script after that.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    pub step: u64,
    pub is_after: bool,
}

impl Moment {
    pub fn of_step(step: u64) -> Self {
        Self { step, is_after: false }
    }
}

#[derive(Serialize, Deserialize)]
enum Line {
    /// The step is about to run, so whatever has come after it before was of another history.
    Began(u64),
    /// All changes of that step's tasks have been noted.
    Settled(u64),
    Changed(PathBuf, Entry),
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    by: Moment,
    /// None while the change goes on, and for good if the job was killed then.
    left: Option<Version>,
    /// Whether all that was below it has gone.
    was_removed: bool,
}

/// Of one run of a job. Its paths are absolute, but are stored from the working folder.
pub struct Ledger {
    lines: TermLines,
    working: PathBuf,
    /// The latest for each path. None until they are needed.
    entries: Option<HashMap<PathBuf, Entry>>,
    /// The furthest that the job had come when it removed each path, in any launch.
    removals: HashMap<PathBuf, Moment>,
    /// The steps whose tasks' changes are only in the engine's tables.
    unsettled_steps: BTreeSet<u64>,
    /// The script's changes since it last came to a step.
    open: HashMap<PathBuf, Entry>,
}

impl Ledger {
    pub fn new(lines: TermLines, working: PathBuf) -> Self {
        let (entries, removals, unsettled_steps, open) = Default::default();
        Self { lines, working, entries, removals, unsettled_steps, open }
    }

    pub fn begin_step(&mut self, term: u64, step: u64) -> Result<()> {
        Ok(self.append(term, vec![Line::Began(step)])?.sync_all()?)
    }

    /// Notes what a step's tasks have left at the paths that they have changed.
    pub fn settle_step(&mut self, term: u64, step: u64, changed: Vec<PathBuf>) -> Result<()> {
        if changed.len() <= SETTLED_A_STEP {
            let entry = Entry { by: Moment::of_step(step), left: None, was_removed: false };
            let left = with_sums(&changed, parallel::map(&changed, |it| Version::of(it).ok()));
            let lines = changed
                .iter()
                .zip(left)
                .map(|(path, left)| self.settled(path, entry.clone(), left));
            self.append(term, lines.chain([Line::Settled(step)]).collect())?;
        }
        Ok(())
    }

    /// Notes that the script is about to change a path. One that it appends to stays unsettled, since a
    /// log grows without being opened again.
    pub fn note(&mut self, term: u64, by: Moment, path: &Path, how: logstep_api::Change) {
        use logstep_api::Change::{Append, Remove};
        let was_removed = how == Remove || self.open.get(path).is_some_and(|it| it.was_removed);
        let entry = Entry { by, left: None, was_removed };
        _ = self.append(term, vec![Line::Changed(self.stored(path), entry.clone())]);
        if how != Append {
            self.open.insert(path.to_owned(), entry);
        }
    }

    /// Notes what the script has left at the paths that it has changed.
    pub fn settle_script(&mut self, term: u64) {
        let open = std::mem::take(&mut self.open);
        if !open.is_empty() {
            let settled =
                |(path, entry): (PathBuf, _)| self.settled(&path, entry, Version::of(&path).ok());
            let lines = open.into_iter().map(settled).collect();
            _ = self.append(term, lines);
        }
    }

    /// Reads the earlier launches' lines, unless it has. `changed_by` gives what a step's tasks have
    /// changed.
    pub fn load(&mut self, changed_by: impl Fn(u64) -> Result<Vec<PathBuf>>) -> Result<()> {
        if self.entries.is_some() {
            return Ok(());
        }
        let lines = self.lines.read()?.into_iter().flat_map(|(_, lines)| lines);
        let mut loaded = Self::new(self.lines.clone(), self.working.clone());
        loaded.entries = Some(HashMap::new());
        lines.for_each(|line| loaded.apply(line));
        for step in loaded.unsettled_steps.clone() {
            let by = Moment::of_step(step);
            for path in changed_by(step)? {
                if loaded.entry(&path).is_none_or(|it| it.by <= by) {
                    let entry = Entry { by, left: None, was_removed: false };
                    loaded.apply(Line::Changed(path, entry));
                }
            }
        }
        (self.entries, self.removals) = (loaded.entries, loaded.removals);
        Ok(())
    }

    /// Has the lines read again when they are next needed.
    pub fn unload(&mut self) {
        self.entries = None;
    }

    /// Whether the job has left a path as it is now, at this moment or later.
    pub fn explains(&self, path: &Path, since: Moment) -> bool {
        let Ok(now) = Version::of(path) else { return false };
        let latest = self.entry(path).filter(|it| it.by >= since);
        latest.is_some_and(|it| it.left.as_ref().is_none_or(|left| is_alike(left, &now)))
            || now == Version::Absent
                && (self.has_removed(path, since) || self.has_folded(path, since))
    }

    /// The file that a step's tasks have left at a path, unless the job has changed it since.
    pub fn left_by(&self, step: u64, path: &Path) -> Option<Receipt> {
        let is_settled = !self.unsettled_steps.contains(&step);
        match self.entry(path).filter(|it| is_settled && it.by == Moment::of_step(step))?.left {
            Some(Version::File { receipt, .. }) => Some(receipt),
            _ => None,
        }
    }

    /// Whether a path is the log of a database that the job has written since. SQLite empties the one into
    /// the other, and no log's removal is noted, since mere readers do that too.
    fn has_folded(&self, path: &Path, since: Moment) -> bool {
        let database = path.to_str().and_then(|it| it.strip_suffix("-wal"));
        database.is_some_and(|it| self.explains(it.as_ref(), since))
    }

    /// Whether its latest change of a path was at this moment or later.
    pub fn has_changed(&self, path: &Path, since: Moment) -> bool {
        self.entry(path).is_some_and(|it| it.by >= since)
    }

    /// Whether it has removed a path or a folder above that, at this moment or later.
    pub fn has_removed(&self, path: &Path, since: Moment) -> bool {
        path.ancestors().any(|it| self.removals.get(it).is_some_and(|&at| at >= since))
    }

    /// The paths that a step's own tasks have removed, and that are there again.
    pub fn put_back_after(&self, step: u64) -> impl Iterator<Item = &PathBuf> {
        let entries = self.entries.iter().flatten();
        entries
            .filter(move |it| {
                it.1.by == Moment::of_step(step) && it.1.left == Some(Version::Absent)
            })
            .map(|(path, _)| path)
            .filter(|path| !matches!(Version::of(path), Ok(Version::Absent)))
    }

    /// The paths that the script has appended to, or was changing when it was killed.
    pub fn unsettled(&self) -> impl Iterator<Item = &PathBuf> {
        let entries = self.entries.iter().flatten();
        entries.filter(|(_, it)| it.by.is_after && it.left.is_none()).map(|(path, _)| path)
    }

    fn entry(&self, path: &Path) -> Option<&Entry> {
        self.entries.as_ref()?.get(path)
    }

    fn settled(&self, path: &Path, entry: Entry, left: Option<Version>) -> Line {
        let was_removed = entry.was_removed || left == Some(Version::Absent);
        Line::Changed(self.stored(path), Entry { left, was_removed, ..entry })
    }

    fn stored(&self, path: &Path) -> PathBuf {
        path.strip_prefix(&self.working).unwrap_or(path).to_owned()
    }

    fn apply(&mut self, line: Line) {
        let Some(entries) = &mut self.entries else { return };
        match line {
            Line::Began(step) => {
                // What those changes have done to the steps before stays done.
                let moments = entries.values_mut().map(|it| &mut it.by);
                let moments = moments.chain(self.removals.values_mut());
                moments.for_each(|it| *it = Moment::of_step(step).min(*it));
                self.unsettled_steps.retain(|&it| it < step);
                self.unsettled_steps.insert(step);
            }
            Line::Settled(step) => _ = self.unsettled_steps.remove(&step),
            Line::Changed(path, entry) => {
                let path = self.working.join(path);
                if entry.was_removed {
                    let furthest = self.removals.entry(path.clone()).or_default();
                    *furthest = entry.by.max(*furthest);
                }
                entries.insert(path, entry);
            }
        }
    }

    fn append(&mut self, term: u64, lines: Vec<Line>) -> io::Result<File> {
        // A name that is not UTF-8 is lost.
        let file = self.lines.append(term, &lines);
        lines.into_iter().for_each(|line| self.apply(line));
        file
    }
}

/// What is `left` at some paths, with a checksum for each of the smallest files.
fn with_sums(paths: &[PathBuf], mut left: Vec<Option<Version>>) -> Vec<Option<Version>> {
    let size = |index: usize| Some((left[index].as_ref()?.stamp()?.bytes, index));
    let mut room = Some(SUMMED_A_STEP);
    let sizes = BTreeSet::from_iter((0..left.len()).filter_map(size));
    let small = Vec::from_iter(sizes.into_iter().map_while(|(bytes, index)| {
        room = room?.checked_sub(bytes);
        room.map(|_| index)
    }));
    for (&index, receipt) in
        small.iter().zip(parallel::map(&small, |&it| Receipt::of_file(&paths[it])))
    {
        if let Ok(receipt) = receipt {
            left[index] = Some(Version::File { receipt, is_read: false });
        }
    }
    left
}

/// As far as all hosts can tell.
fn is_alike(one: &Version, other: &Version) -> bool {
    one.stamp().zip(other.stamp()).map_or(one == other, |(one, other)| one.is_like(other))
}
