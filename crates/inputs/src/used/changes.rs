//! The paths that the job's own processes have changed: caches, logs, and files that tasks write.
//!
//! A change is written down before it is made. So another node that finds it can tell it from an edit, and
//! so can a resume, even if the attempt was killed. What it has left is written down afterwards, and any
//! later version is then somebody else's. In memory, a path is a digest of its real name.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Change, FileStamp, Receipt, Use, Version};
use logstep_io::{fs, sync::Mutex};
use logstep_state::files;
use logstep_store::{anchor::Anchor, storage::refresh, sum::Sum};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Head,
    journal::{self, Journal},
    work_folder,
};

pub const EXTENSION: &str = ".changes";

/// A file whose changes weigh so much may have been removed or cut short by the job itself.
const UNSETTLED: u8 = 2;

/// A node that has no need of others' changes remembers so many of its own.
const MOST_REMEMBERED: usize = 1 << 20;

/// What a killed node has left gets a checksum up to this size, as what tasks read does.
const SUMMED_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
struct Mark {
    /// From the working folder, if it is in that.
    path: OsString,
    /// The [`Head::records`] of the node's launch, which orders launches.
    launch: u64,
    event: Event,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Event {
    /// A node begins to change the path. It may hold anything until that node's `Ended`.
    Began(Change),
    /// The node makes a further change meanwhile.
    Continued(Change),
    /// With what has been left, unless that is nothing, or what was there before.
    Ended(Option<Receipt>),
    /// The node sets its mode or an extended attribute.
    SetAttributes,
}

logstep_protocol::stored!("used::": Mark);

#[test]
fn what_releases_have_stored_is_read() {
    logstep_protocol::stored::examples::read::<Mark>();
}

/// What the known marks of one path come to.
#[derive(Clone, Copy, Default)]
struct History {
    /// What the changes of all launches weigh together, if there are any.
    weight: Option<u8>,
    has_new_attributes: bool,
    /// How many nodes have begun a change and not ended it. This and the rest leave out earlier launches,
    /// since a launch's table starts from what those have left.
    unended: i32,
    /// The greatest of those changes, ended or not.
    greatest: Option<Change>,
    last: Option<Left>,
}

/// A version that the job has left.
#[derive(Clone, Copy)]
struct Left {
    changed_ns: i64,
    bytes: u64,
    sum: Option<Sum>,
}

/// The paths whose `Began` this node has written, and not their `Ended`.
#[derive(Default)]
struct Own {
    /// Each with the number of its changes that go on.
    running: HashMap<PathBuf, u32>,
    /// Each of which a change has ended, with the latest version that one has left.
    left: HashMap<PathBuf, Option<Receipt>>,
}

pub struct Changes {
    /// Where all nodes write them down. The serial run has no such folder.
    folder: Option<PathBuf>,
    /// As in a [`Mark`].
    launch: u64,
    working: PathBuf,
    histories: Mutex<HashMap<[u8; 8], History>>,
    own: Mutex<Own>,
}

impl Changes {
    /// For the launch with this `head`. It knows of none until it is [refreshed](Self::refresh).
    pub(super) fn new(state: &Path, head: Option<&Head>, working: &Path) -> Self {
        Self {
            folder: head.map(|it| work_folder(state, it.work)),
            launch: head.map_or(0, |it| it.records),
            working: working.to_owned(),
            histories: Mutex::default(),
            own: Mutex::default(),
        }
    }

    /// Notes a change of a real path, and writes it down unless that would say nothing new.
    pub fn add(&self, real: &Path, change: Change, journal: Option<&mut Journal>) -> Result<()> {
        let History { weight, greatest, .. } = self.history(real);
        let has_begun = self.own.lock().has(real);
        if !has_begun {
            self.write([(real, Event::Began(change))], journal)?;
        } else if greatest < Some(extent_of(change))
            || weight < Some(UNSETTLED) && weight_of(change) > 0
        {
            self.write([(real, Event::Continued(change))], journal)?;
        }
        *self.own.lock().running.entry(real.to_owned()).or_default() += 1;
        Ok(())
    }

    /// Notes that so many `changes` of a real path are over, for [`write_ends`](Self::write_ends).
    pub fn end(&self, real: &Path, changes: u32, left: Option<Receipt>) {
        let mut own = self.own.lock();
        let Some(running) = own.running.remove(real) else { return };
        if running > changes {
            own.running.insert(real.to_owned(), running - changes);
        }
        let latest = own.left.entry(real.to_owned()).or_default();
        *latest = latest.iter().copied().chain(left).max_by_key(|it| it.stamp.changed_ns);
    }

    /// Whether there is anything for [`write_ends`](Self::write_ends).
    pub fn have_ended(&self) -> bool {
        let own = self.own.lock();
        own.left.keys().any(|real| !own.running.contains_key(real))
    }

    /// Writes down what has been left at the paths that this node is no longer changing.
    pub fn write_ends(&self, journal: Option<&mut Journal>) -> Result<()> {
        let ended = {
            let Own { running, left } = &mut *self.own.lock();
            Vec::from_iter(left.extract_if(|real, _| !running.contains_key(real)))
        };
        self.write(ended.iter().map(|(real, left)| (&**real, Event::Ended(*left))), journal)
    }

    /// Notes that a real path is about to get another mode, or extended attribute.
    pub fn add_attributes(&self, real: &Path, journal: Option<&mut Journal>) -> Result<()> {
        let is_news = !self.history(real).may_have_new_attributes();
        self.write(is_news.then_some((real, Event::SetAttributes)), journal)
    }

    fn write<'a>(
        &self,
        events: impl IntoIterator<Item = (&'a Path, Event)>,
        journal: Option<&mut Journal>,
    ) -> Result<()> {
        let mark =
            |(real, event)| Mark { path: self.stored(real).into(), launch: self.launch, event };
        let marks = Vec::from_iter(events.into_iter().map(mark));
        journal.map_or(Ok(()), |journal| journal.append(&marks, false))?;
        let mut histories = self.histories.lock();
        if !marks.is_empty() && histories.len() >= MOST_REMEMBERED && self.folder.is_some() {
            histories.clear();
        }
        marks.iter().for_each(|mark| mark.add_to(&mut histories, self.launch));
        Ok(())
    }

    /// Reads what all nodes have written down.
    pub fn refresh(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let mut histories = HashMap::new();
        each_mark(folder, |mark| mark.add_to(&mut histories, self.launch))?;
        *self.histories.lock() = histories;
        Ok(())
    }

    /// Whether the job has changed a path, what it leads to, or a folder that holds either.
    pub fn hold(&self, path: &Path) -> bool {
        self.greatest_weight(path).is_some()
    }

    /// Whether they explain that a `path` is `now` other than it was `used`. It may be a name in a listing.
    pub fn explain(&self, path: &Path, used: &Use, now: &Version) -> bool {
        let any = |holds: fn(&History) -> bool| self.histories_of(path).iter().any(holds);
        match (&used.version, now) {
            (Version::File { receipt: was, is_read }, Version::File { receipt: now, .. }) => {
                // The job may have made a link, and not the file that it leads to.
                let real = fs::resolve(self.working.join(path)).unwrap_or_else(|_| path.to_owned());
                let leads_there = |it: &History| it.leads_between(&real, [*was, *now]);
                if *is_read {
                    self.histories_of(&real).iter().any(leads_there)
                } else {
                    self.hold(&real)
                }
            }
            (Version::File { is_read: true, .. }, Version::Absent)
                if !fs::exists(self.working.join(path)) =>
            {
                any(|it| it.greatest == Some(Change::Remove))
            }
            (Version::Answer(..), Version::Answer(..)) => any(History::may_have_new_attributes),
            (Version::Listing(_), Version::Listing(_)) if path == used.path => false,
            _ => self.hold(path),
        }
    }

    /// Whether a file that the job has written may rightly be gone, or shorter.
    pub fn may_have_undone(&self, path: &Path) -> bool {
        self.greatest_weight(path).is_some_and(|weight| weight >= UNSETTLED)
    }

    /// Whether the job has only appended to a file.
    pub fn is_log(&self, path: &Path) -> bool {
        self.greatest_weight(path) == Some(0)
    }

    /// The same for a real path, in this launch.
    pub fn has_only_appended(&self, real: &Path) -> bool {
        self.history(real).greatest == Some(Change::Append)
    }

    fn greatest_weight(&self, path: &Path) -> Option<u8> {
        self.histories_of(path).iter().filter_map(|it| it.weight).max()
    }

    /// Those of a path, of what it leads to, and of the folders above either that the job has renamed or
    /// removed. To make a folder puts nothing in it.
    fn histories_of(&self, path: &Path) -> Vec<History> {
        if self.histories.lock().is_empty() {
            return Vec::new();
        }
        let path = self.working.join(path);
        let name = || Some(fs::resolve(path.parent()?).ok()?.join(path.file_name()?));
        let reals = [name(), fs::resolve(&path).ok()];
        let folders = reals.iter().flatten().flat_map(|real| real.ancestors().skip(1));
        let moved = folders.map(|it| self.history(it)).filter(|it| it.weight > Some(0));
        reals.iter().flatten().map(|real| self.history(real)).chain(moved).collect()
    }

    fn history(&self, real: &Path) -> History {
        self.histories.lock().get(&digest_of(self.stored(real))).copied().unwrap_or_default()
    }

    /// It stays the same if the working folder is moved.
    fn stored<'a>(&self, real: &'a Path) -> &'a Path {
        real.strip_prefix(&self.working).unwrap_or(real)
    }
}

/// Those that have been written down in a folder, as they are stored.
pub fn paths_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    each_mark(folder, |mark| {
        paths.extend(matches!(mark.event, Event::Began(_)).then(|| mark.path.into()));
    })?;
    Ok(paths)
}

/// For a new launch. Ends the changes that killed nodes have begun with what is there now, so that they
/// explain no later edit.
pub fn end_abandoned(anchor: &Anchor, folder: &Path, working: &Path) -> Result<()> {
    let mut unended = BTreeMap::new();
    each_mark(folder, |Mark { path, launch, event }| {
        let key = (path, launch);
        let count = unended.remove(&key).unwrap_or(0) + event.nodes_begun();
        unended.extend((count != 0).then_some((key, count)));
    })?;
    if unended.is_empty() {
        return Ok(());
    }
    let mut marks = Vec::new();
    for ((path, launch), &count) in &unended {
        let real = working.join(path);
        let left = fs::metadata(&real).ok().map(FileStamp::from).map(|stamp| {
            let summed =
                (stamp.bytes <= SUMMED_BYTES).then(|| Receipt::of_start(&real, stamp).ok());
            summed.flatten().unwrap_or(Receipt::without_sum(stamp))
        });
        marks.extend((0..count).map(|_| Mark {
            path: path.clone(),
            launch: *launch,
            event: Event::Ended(left),
        }));
    }
    // Two planners that find the same changes write one file.
    let name = format!("{:016x}{EXTENSION}", xxh3_64(&journal::frame(&unended)?));
    journal::create(anchor, &folder.join(name), &journal::frame(&marks)?)
}

fn each_mark(folder: &Path, mut take: impl FnMut(Mark)) -> Result<()> {
    refresh(folder);
    let paths = files::list(folder, |name| name.ends_with(EXTENSION))
        .with_context(|| format!("cannot read {}", folder.display()))?;
    journal::read_all(&paths, |marks: Vec<Mark>| {
        marks.into_iter().for_each(&mut take);
        Ok(())
    })
}

fn digest_of(stored: &Path) -> [u8; 8] {
    xxh3_64(stored.as_os_str().as_bytes()).to_le_bytes()
}

fn weight_of(change: Change) -> u8 {
    match change {
        Change::Append => 0,
        Change::Write => 1,
        Change::Update | Change::WriteInPlace | Change::Remove => UNSETTLED,
    }
}

/// A change that is not sure is written down only once it has proved to be a write.
fn extent_of(change: Change) -> Change {
    if change.is_sure() { change } else { Change::Write }
}

impl Event {
    /// What it adds to the number of nodes that are changing its path.
    fn nodes_begun(self) -> i32 {
        match self {
            Self::Began(_) => 1,
            Self::Ended(_) => -1,
            Self::Continued(_) | Self::SetAttributes => 0,
        }
    }
}

impl Own {
    fn has(&self, real: &Path) -> bool {
        self.running.contains_key(real) || self.left.contains_key(real)
    }
}

impl Mark {
    /// For the table of a `launch`.
    fn add_to(&self, histories: &mut HashMap<[u8; 8], History>, launch: u64) {
        let it = histories.entry(digest_of(self.path.as_ref())).or_default();
        if let Event::Began(change) | Event::Continued(change) = self.event {
            it.weight = Some(it.weight.unwrap_or(0).saturating_add(weight_of(change)));
        }
        match self.event {
            Event::SetAttributes => it.has_new_attributes = true,
            _ if self.launch < launch => {}
            Event::Began(change) | Event::Continued(change) => {
                it.unended += self.event.nodes_begun();
                it.greatest = it.greatest.max(Some(extent_of(change)));
            }
            Event::Ended(left) => {
                it.unended -= 1;
                let left = left.map(|Receipt { stamp, sum, .. }| Left {
                    changed_ns: stamp.changed_ns,
                    bytes: stamp.bytes,
                    sum,
                });
                it.last =
                    it.last.into_iter().chain(left).max_by_key(|it| (it.changed_ns, it.bytes));
            }
        }
    }
}

impl History {
    fn may_have_new_attributes(&self) -> bool {
        self.has_new_attributes || self.weight > Some(0)
    }

    /// Whether the job may have turned one of two versions of a file into the other.
    fn leads_between(&self, real: &Path, mut versions: [Receipt; 2]) -> bool {
        let Some(greatest) = self.greatest else { return false };
        versions.sort_by_key(|it| (it.stamp.changed_ns, it.stamp.bytes));
        let [older, newer] = versions;
        let sum_now = |of: Receipt| Receipt::of_start(real, of.stamp).ok()?.sum;
        let is_left_by_job = |last: Left| {
            // A `touch` or a restore gives the job's last version a later change time.
            let is_copy = || {
                (older.stamp.changed_ns, older.stamp.bytes) < (last.changed_ns, last.bytes)
                    && newer.stamp.bytes == last.bytes
                    && last.sum.is_none_or(|sum| newer.sum.or_else(|| sum_now(newer)) == Some(sum))
            };
            newer.stamp.changed_ns <= last.changed_ns || is_copy()
        };
        // Nothing is left to say when a file was last changed before the job removed it.
        let is_gone = || !fs::exists(real);
        let has_only_grown = || {
            newer.stamp.bytes > older.stamp.bytes
                && (older.sum.is_none() || sum_now(older) == older.sum || is_gone())
        };
        let is_in_time = self.unended > 0
            || self.last.is_some_and(is_left_by_job)
            || greatest == Change::Remove && is_gone();
        is_in_time && (greatest != Change::Append || has_only_grown())
    }
}
