//! The paths that the job's own processes have changed: caches, logs, and files that tasks write.
//!
//! A change is written down before it is made. So another node that finds a new name or size can tell it
//! from an edit, and so can a resume, even if the attempt was killed. No change excuses what tasks have
//! read. In memory, a path is a digest of its real name.

use std::{
    collections::HashMap,
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Change, Receipt, Version};
use logstep_io::{fs, sync::Mutex};
use logstep_state::files;
use logstep_store::{
    anchor::Anchor,
    storage::{patiently, refresh},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Head,
    journal::{self, Journal},
    work_folder,
};

pub const EXTENSION: &str = ".changes";

/// A file whose changes weigh so much may have been removed or written anew by the job itself.
const UNSETTLED: u8 = 2;

/// A node that has no need of others' changes remembers so many of its own.
const MOST_REMEMBERED: usize = 1 << 20;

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
    /// A node is about to change the path.
    Began(Change),
    /// The same. Only version 0.2.0 has written this and the next.
    Continued(Change),
    Ended(Option<Receipt>),
    /// The node sets its mode or an extended attribute.
    SetAttributes,
    /// An attempt has succeeded, and has left an existing file with other content.
    Rewrote,
}

logstep_protocol::stored!("used::": Mark);

#[test]
fn what_releases_have_stored_is_read() {
    logstep_protocol::stored::examples::read::<Mark>();
}

/// What the known marks of one path come to.
#[derive(Clone, Copy, Default, PartialEq)]
struct History {
    /// What the changes weigh together, if there are any, up to [`UNSETTLED`].
    weight: Option<u8>,
    was_removed: bool,
    was_extended: bool,
    was_rewritten: bool,
    has_new_attributes: bool,
}

pub struct Changes {
    /// Where all nodes write them down. The serial run has no such folder.
    folder: Option<PathBuf>,
    /// As in a [`Mark`].
    launch: u64,
    working: PathBuf,
    histories: Mutex<HashMap<[u8; 8], History>>,
}

impl Changes {
    /// For the launch with this `head`. It knows of none until it is [refreshed](Self::refresh).
    pub(super) fn new(state: &Path, head: Option<&Head>, working: &Path) -> Self {
        Self {
            folder: head.map(|it| work_folder(state, it.work)),
            launch: head.map_or(0, |it| it.records),
            working: working.to_owned(),
            histories: Mutex::default(),
        }
    }

    /// Notes a change of a real path.
    pub fn add(&self, real: &Path, change: Change, journal: Option<&mut Journal>) -> Result<()> {
        self.write(
            real,
            if change.is_sure() { Event::Began(change) } else { Event::Rewrote },
            journal,
        )
    }

    /// Notes that a real path is about to get another mode, or extended attribute.
    pub fn add_attributes(&self, real: &Path, journal: Option<&mut Journal>) -> Result<()> {
        self.write(real, Event::SetAttributes, journal)
    }

    /// Unless it would say nothing new.
    fn write(&self, real: &Path, event: Event, journal: Option<&mut Journal>) -> Result<()> {
        let known = self.history(real);
        if known.after(event) == known {
            return Ok(());
        }
        let mark = Mark { path: self.stored(real).into(), launch: self.launch, event };
        journal.map_or(Ok(()), |journal| journal.append(&[&mark], false))?;
        let mut histories = self.histories.lock();
        if histories.len() >= MOST_REMEMBERED && self.folder.is_some() {
            histories.clear();
        }
        mark.add_to(&mut histories);
        Ok(())
    }

    /// Reads what all nodes have written down.
    pub fn refresh(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let mut histories = HashMap::new();
        each_mark(folder, |mark| mark.add_to(&mut histories))?;
        *self.histories.lock() = histories;
        Ok(())
    }

    /// Notes that an attempt has `found` a path otherwise than others had, so that the next launch does not count
    /// on its never doing so. It keeps only whether anything was there.
    pub fn note_met(&self, anchor: &Anchor, path: &Path, found: &Version) -> Result<()> {
        match self.sign_of_meeting(path, found) {
            Some(sign) if !self.was_met(path, found)? => journal::create(anchor, &sign, &[]),
            _ => Ok(()),
        }
    }

    /// Whether that has been noted.
    pub fn was_met(&self, path: &Path, found: &Version) -> Result<bool> {
        let Some(sign) = self.sign_of_meeting(path, found) else { return Ok(false) };
        patiently(|| fs::try_exists(&sign)).with_context(|| fs::unreadable(&sign))
    }

    fn sign_of_meeting(&self, path: &Path, found: &Version) -> Option<PathBuf> {
        let how = if *found.as_found() == Version::Absent { "absent" } else { "present" };
        let digest = u64::from_le_bytes(digest_of(self.stored(path)));
        Some(self.folder.as_ref()?.join(format!("{digest:016x}-{how}.met")))
    }

    /// Whether the job has changed a path, what it leads to, or a folder that holds either.
    pub fn hold(&self, path: &Path) -> bool {
        self.greatest_weight(path).is_some()
    }

    /// Whether it has removed one of those.
    pub fn have_removed(&self, path: &Path) -> bool {
        self.histories_of(path).iter().any(|it| it.was_removed)
    }

    /// Whether it has given one of those other content than it had.
    pub fn have_rewritten(&self, path: &Path) -> bool {
        self.histories_of(path).iter().any(|it| it.was_rewritten)
    }

    /// Whether it may have given one of those another mode, or extended attribute.
    pub fn have_set_attributes(&self, path: &Path) -> bool {
        self.histories_of(path).iter().any(|it| it.has_new_attributes)
    }

    /// Whether a file that the job has written may rightly be gone, or another.
    pub fn may_have_undone(&self, path: &Path) -> bool {
        self.greatest_weight(path) == Some(UNSETTLED)
    }

    /// Whether other attempts may have gone on with a file that one has written.
    pub fn may_have_continued(&self, path: &Path) -> bool {
        self.histories_of(path).iter().any(|it| it.was_extended || it.was_rewritten)
    }

    /// Whether the job has only appended to a file.
    pub fn is_log(&self, path: &Path) -> bool {
        self.greatest_weight(path) == Some(0)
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
        paths.extend(
            matches!(mark.event, Event::Began(_) | Event::Rewrote).then(|| mark.path.into()),
        );
    })?;
    Ok(paths)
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

impl Mark {
    fn add_to(&self, histories: &mut HashMap<[u8; 8], History>) {
        let history = histories.entry(digest_of(self.path.as_ref())).or_default();
        *history = history.after(self.event);
    }
}

impl History {
    fn after(self, event: Event) -> Self {
        match event {
            Event::Began(change) | Event::Continued(change) => Self {
                weight: Some(UNSETTLED.min(self.weight.unwrap_or(0) + weight_of(change))),
                was_extended: self.was_extended || change == Change::Append,
                was_removed: self.was_removed || change == Change::Remove,
                has_new_attributes: self.has_new_attributes || change != Change::Append,
                ..self
            },
            Event::SetAttributes => Self { has_new_attributes: true, ..self },
            Event::Rewrote => Self { was_rewritten: true, ..self },
            Event::Ended(_) => self,
        }
    }
}
