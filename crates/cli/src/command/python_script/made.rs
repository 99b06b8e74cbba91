//! The files that a script has made, which a resume finds where the first launch found none.
//!
//! A script may take such a file for a cache, so it is neither hidden nor removed. But it must be whole,
//! and the script must not do something else because of it. Packages look for a file before they write
//! it, so for that only what the user's own code has *asked* counts.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs,
    ops::Bound,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::Version;
use logstep_io::fs::if_present;
use logstep_watch::Act;
use serde::{Deserialize, Serialize};

use super::history::{Hindrance, Obstacle};

/// A name with more digits has a date or a process in it, and no serial number.
const SERIAL_DIGITS: usize = 4;

const COMPARED_BYTES: u64 = 64 << 10;

/// How far the script has come with a file, as far as its watcher has seen.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Writing {
    Begun,
    Open,
    Closed,
}

#[derive(Clone, Copy)]
pub struct Made {
    pub stretch: u64,
    pub writing: Writing,
}

/// What earlier passes have made and this one has not yet, and what it has learnt of that.
#[derive(Default)]
pub struct Leftovers {
    made: BTreeMap<PathBuf, Made>,
    /// An edited script may well do something else.
    is_same_code: bool,
    /// By any code.
    seen: BTreeSet<PathBuf>,
    asked: BTreeSet<PathBuf>,
    /// The folders of those.
    asked_in: HashMap<PathBuf, PathBuf>,
    /// Those that it has asked for or listed, by their paths without serial numbers.
    listed: HashMap<PathBuf, PathBuf>,
    /// Those that it has asked for, and that only a later stretch has filled.
    too_early: BTreeSet<PathBuf>,
    /// The first of which it has kept the answer, which may get into anything that it then writes.
    kept_answer: Option<PathBuf>,
    /// It asks about their entries only to sort them.
    folders_listed: HashSet<PathBuf>,
    /// What the small files held that it has asked for, and then written anew.
    rewritten: Vec<(PathBuf, Vec<u8>)>,
}

impl Leftovers {
    pub fn new(made: BTreeMap<PathBuf, Made>, is_same_code: bool) -> Self {
        Self { made, is_same_code, ..Self::default() }
    }

    /// Notes a call that changes nothing. Says whether it matters who is asking.
    pub fn show(&mut self, stretch: u64, path: &Path, act: Act) -> bool {
        if act == Act::List {
            return self.in_folder(stretch, path).next().is_some();
        }
        let is_left = self.made.get(path).is_some_and(|it| it.stretch >= stretch) && is_there(path);
        self.seen.extend(is_left.then(|| path.to_owned()));
        is_left && act == Act::Look
    }

    /// Notes that the user's own code has made that call.
    pub fn ask(
        &mut self,
        stretch: u64,
        path: &Path,
        act: Act,
        keeps_answer: bool,
        working: &Path,
    ) -> Result<()> {
        if act == Act::List {
            self.folders_listed.insert(path.to_owned());
            for entry in Vec::from_iter(self.in_folder(stretch, path).cloned()) {
                if !is_there(&entry) {
                    continue;
                }
                self.listed.extend(without_serial(&entry).map(|it| (it, entry.clone())));
                // There it looks for its inputs.
                self.seen.extend((path != working).then_some(entry));
            }
        } else if let Some(made) = self.made.get(path).filter(|it| it.stretch >= stretch)
            && !path.parent().is_some_and(|it| self.folders_listed.contains(it))
        {
            if made.stretch > stretch && bytes_of(path)?.is_some_and(|it| it > 0) {
                self.too_early.insert(path.to_owned());
            }
            if keeps_answer {
                self.kept_answer.get_or_insert_with(|| path.to_owned());
            }
            self.asked.insert(path.to_owned());
            self.listed.extend(without_serial(path).map(|it| (it, path.to_owned())));
            self.asked_in.extend(path.parent().map(|it| (it.to_owned(), path.to_owned())));
        }
        Ok(())
    }

    /// The leftover by which the script seems to have decided on a change. That `is_new` if no pass
    /// has made it, though one has gone through this stretch.
    pub fn behind(&self, path: &Path, act: Act, is_new: bool) -> Option<Obstacle> {
        let is_left = |it: &&PathBuf| self.made.contains_key(*it);
        let neighbour = path.parent().and_then(|it| self.asked_in.get(it));
        let namesake = without_serial(path).and_then(|it| self.listed.get(&it));
        let avoided = neighbour.filter(|it| is_variant(path, it)).or(namesake).filter(|_| is_new);
        let writes = !matches!(act, Act::Remove | Act::MakeName);
        let too_early = self.too_early.iter().filter(|_| writes);
        let found =
            avoided.into_iter().chain(too_early).find(is_left).or(self.kept_answer.as_ref());
        let path = found.filter(|_| self.is_same_code)?.clone();
        Some(Obstacle { path, kind: Hindrance::Asked })
    }

    /// Before this pass begins a file anew that no later stretch has changed.
    pub fn hold_if_asked(&mut self, path: &Path) {
        let is_whole = self.made.get(path).is_some_and(|it| it.writing == Writing::Closed);
        let is_small = || matches!(bytes_of(path), Ok(Some(..=COMPARED_BYTES)));
        if self.is_same_code && is_whole && self.asked.contains(path) && is_small() {
            self.rewritten.extend(fs::read(path).map(|old| (path.to_owned(), old)));
        }
    }

    /// What keeps the script from going on to a step, or from ending well, with the files that it has
    /// `made` by now. One that has come out otherwise is put back.
    pub fn obstacle(
        &mut self,
        stretch: u64,
        made: &BTreeMap<PathBuf, Made>,
    ) -> Result<Option<Obstacle>> {
        for (path, old) in std::mem::take(&mut self.rewritten) {
            let is_closed = made.get(&path).is_some_and(|it| it.writing == Writing::Closed);
            if is_closed && if_present(fs::read(&path))?.is_some_and(|new| new != old) {
                fs::write(&path, old)?;
                return Ok(Some(Obstacle { path, kind: Hindrance::Asked }));
            }
        }
        for (path, made) in self.seen.iter().filter_map(|it| self.made.get_key_value(it)) {
            let is_cut = match made.writing {
                Writing::Closed => false,
                // An empty one that was never seen open is a marker.
                Writing::Begun => bytes_of(path)?.is_some_and(|it| it > 0),
                Writing::Open => bytes_of(path)?.is_some(),
            };
            if is_cut && made.stretch <= stretch {
                return Ok(Some(Obstacle { path: path.clone(), kind: Hindrance::Cut }));
            }
        }
        Ok(None)
    }

    /// As this pass removes a path, or begins it anew.
    pub fn forget(&mut self, path: &Path) {
        self.made.remove(path);
        self.too_early.remove(path);
    }

    /// As a step is done again, after which the script may well do something else.
    pub fn forget_all(&mut self) {
        *self = Self::default();
    }

    fn in_folder<'a>(&'a self, stretch: u64, top: &'a Path) -> impl Iterator<Item = &'a PathBuf> {
        let rest = self.made.range::<Path, _>((Bound::Excluded(top), Bound::Unbounded));
        let within = rest.take_while(move |it| it.0.starts_with(top));
        within
            .filter(move |it| it.1.stretch >= stretch && it.0.parent() == Some(top))
            .map(|it| it.0)
    }
}

/// The files that this pass has made, and is not known to have closed.
#[derive(Default)]
pub struct Unclosed {
    /// Their calls may not have taken effect yet.
    fresh: Vec<PathBuf>,
    watched: HashMap<PathBuf, Writing>,
}

impl Unclosed {
    pub fn add(&mut self, path: &Path) {
        self.watched.remove(path);
        self.fresh.push(path.to_owned());
    }

    pub fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.watched.is_empty()
    }

    /// Whether one has not been looked at yet.
    pub fn has_new(&self) -> bool {
        !self.fresh.is_empty() || self.watched.values().any(|&it| it == Writing::Begun)
    }

    /// Their calls have taken effect by now.
    pub fn watch_fresh(&mut self) {
        self.watched.extend(self.fresh.drain(..).map(|it| (it, Writing::Begun)));
    }

    /// Gives the news, now that these files are `held`.
    pub fn update(&mut self, held: &HashSet<PathBuf>) -> Vec<(PathBuf, Writing)> {
        let mut news = Vec::new();
        self.watched.retain(|path, writing| {
            let now = if held.contains(path) { Writing::Open } else { Writing::Closed };
            news.extend((std::mem::replace(writing, now) != now).then(|| (path.clone(), now)));
            now == Writing::Open
        });
        news
    }

    /// The script has been broken off, so to close one that it has open will not make that whole.
    pub fn give_up_open(&mut self) {
        self.watched.retain(|_, writing| *writing != Writing::Open);
    }
}

/// In doubt, it is.
pub fn is_there(path: &Path) -> bool {
    !matches!(Version::of_link(path), Ok(Version::Absent))
}

/// None unless it is a file.
fn bytes_of(path: &Path) -> Result<Option<u64>> {
    Ok(Version::of(path)?.stamp().map(|it| it.bytes))
}

fn without_serial(path: &Path) -> Option<PathBuf> {
    let name = path.file_name()?.to_str()?;
    let rest = name.replace(|it: char| it.is_ascii_digit(), "");
    let digits = name.len() - rest.len();
    (1..=SERIAL_DIGITS).contains(&digits).then(|| path.with_file_name(format!("{rest}#")))
}

/// Whether a name starts as another does, like `table-2.tsv` and `table.tsv`.
fn is_variant(path: &Path, of: &Path) -> bool {
    let name = |it: &Path| it.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let other = name(of);
    let start = other.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
    !start.is_empty() && name(path).starts_with(start)
}
