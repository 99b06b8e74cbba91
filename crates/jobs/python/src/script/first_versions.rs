//! The first version that a job has found of each path, over all its steps and its script.
//!
//! The engine holds only one step's tasks to one version. So the lead leaves these in the state folder,
//! and a step's leader holds that step's table against them before it finishes. A version is forgotten
//! once the script itself changes the path.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Trust, Use, Version, parallel};
use logstep_engine::used::finished;
use logstep_io::fs::if_present;
use logstep_watch::Folders;
use serde::{Deserialize, Serialize};

use super::records::{self, TermLines};

pub const FILE: &str = "first-reads";

/// As in Linux.
const LINKS_FOLLOWED: usize = 40;

#[derive(Default, Serialize, Deserialize)]
pub struct FirstVersions {
    /// By the names that were used, and by their paths without links.
    targets: HashMap<PathBuf, Found>,
    listings: HashMap<PathBuf, Found>,
    scope: Scope,
    #[serde(skip)]
    is_stored: bool,
}

/// Which paths are compared, and how.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    pub working: PathBuf,
    /// The folder of the job's output.
    pub beside: Option<PathBuf>,
    /// With all below them.
    pub excused: Vec<PathBuf>,
    pub imports: Imports,
    pub trusts_dates: bool,
}

/// Python looks at these again for any import, warning or traceback, though it has loaded its code.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Imports {
    /// Of the user's modules that the script has loaded.
    sources: BTreeSet<PathBuf>,
    /// The user's folders in which it looks for modules.
    folders: BTreeSet<PathBuf>,
    /// The folders of all other modules.
    installed: Vec<PathBuf>,
}

/// What the script has done between two steps.
#[derive(Clone, Default)]
pub struct Stretch {
    /// Its reads and listings.
    pub reads: Vec<Use>,
    /// The files that it has read and then changed, as they were before.
    pub before_changes: Vec<Use>,
    pub changed: HashSet<PathBuf>,
    /// What may have changed at any time since the step before began, as through an open descriptor.
    pub unseen: HashSet<PathBuf>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Found {
    version: Version,
    by_tasks: bool,
    /// What else its name was, as each link on the way was followed.
    aliases: Vec<PathBuf>,
    /// Whether it is a file with several hard links.
    has_other_names: bool,
    /// Those in a folder, if it was listed.
    names: Option<BTreeSet<String>>,
    /// Those that the script has changed there since.
    own_names: BTreeSet<String>,
}

impl Stretch {
    /// One that begins with these of the script's own files open.
    pub fn with_open(unseen: HashSet<PathBuf>) -> Self {
        Self { unseen, ..Self::default() }
    }
}

impl FirstVersions {
    pub fn limit_to(&mut self, scope: Scope) {
        self.is_stored &= self.scope == scope;
        self.scope = scope;
    }

    /// Adds the table of a step that has run in a `working` folder. Its leader has checked that.
    pub fn add_step(&mut self, uses: Vec<Use>, working: &Path) -> Result<()> {
        for (path, found) in self.scope.comparable(uses, true, working)? {
            let says_as_much =
                |it: &Found| it.by_tasks && (it.version.is_read() || !found.version.is_read());
            if !self.first(&path, &found).is_some_and(says_as_much) {
                self.insert(path, found);
            }
        }
        Ok(())
    }

    /// Fails if the script has read other content than tasks. By itself, it is free to read a file again
    /// for news.
    pub fn add_stretch(&mut self, stretch: Stretch) -> Result<()> {
        let comparable = |uses| self.scope.comparable(uses, false, &self.scope.working);
        let before_changes = comparable(stretch.before_changes)?;
        let reads = comparable(stretch.reads)?;
        self.forget(&stretch.unseen);
        for (path, found) in &before_changes {
            if self.first(path, found).is_some_and(|it| it.by_tasks) {
                self.check(path, found)?;
            }
        }
        self.forget(&stretch.changed);
        for (path, found) in reads {
            if found.is_in(&path, &stretch.unseen) || found.is_in(&path, &stretch.changed) {
                continue;
            }
            match self.first(&path, &found).map(|it| it.by_tasks) {
                Some(true) => self.check(&path, &found)?,
                // It may have been waiting for a name to appear.
                Some(false) if !found.is_listing() => {}
                _ => self.insert(path, found),
            }
        }
        // Its new listings may be of before those changes.
        self.excuse_names(&stretch.unseen);
        self.excuse_names(&stretch.changed);
        Ok(())
    }

    pub fn store(&mut self, file: &Path) -> io::Result<()> {
        let stored = match (self.is_stored, self.targets.is_empty() && self.listings.is_empty()) {
            (true, _) => Ok(()),
            (_, true) => if_present(fs::remove_file(file)).map(drop),
            _ => records::replace(file, self),
        };
        self.is_stored = stored.is_ok();
        stored.or_else(|error| if TermLines::is_closed(&error) { Ok(()) } else { Err(error) })
    }

    /// Fails if the tasks of the running step with this `state` folder have found another version.
    pub fn check_step(state: &Path) -> Result<()> {
        let Some(versions) = records::read::<Self>(&state.with_file_name(FILE))? else {
            return Ok(());
        };
        let working = std::env::current_dir()?;
        let uses = finished::uses_so_far(state, &working)?;
        let found = versions.scope.comparable(uses, true, &working)?;
        found.iter().try_for_each(|(path, found)| versions.check(path, found))
    }

    fn first(&self, path: &Path, like: &Found) -> Option<&Found> {
        if like.is_listing() { &self.listings } else { &self.targets }.get(path)
    }

    fn insert(&mut self, path: PathBuf, found: Found) {
        if found.is_listing() { &mut self.listings } else { &mut self.targets }.insert(path, found);
        self.is_stored = false;
    }

    /// What the script has `changed`, with all below it.
    fn forget(&mut self, changed: &HashSet<PathBuf>) {
        for versions in [&mut self.targets, &mut self.listings] {
            self.is_stored &= versions.extract_if(|path, it| it.is_in(path, changed)).count() == 0;
        }
        if self.targets.values().any(|it| it.has_other_names) {
            let inode = |path: &PathBuf| path.metadata().ok().map(|it| it.ino());
            let inodes = HashSet::<u64>::from_iter(changed.iter().filter_map(inode));
            let is_changed = |path: &PathBuf, it: &mut Found| {
                it.has_other_names && inode(path).is_some_and(|it| inodes.contains(&it))
            };
            self.is_stored &= self.targets.extract_if(is_changed).count() == 0;
        }
        self.excuse_names(changed);
    }

    fn excuse_names(&mut self, changed: &HashSet<PathBuf>) {
        let mut by_folder = HashMap::<_, Vec<_>>::new();
        for path in changed.iter().filter(|_| !self.listings.is_empty()) {
            by_folder.entry(path.parent()).or_default().extend(path.file_name());
        }
        for (path, found) in &mut self.listings {
            let real = found.aliases.last().unwrap_or(path);
            for &name in by_folder.get(&Some(real.as_path())).into_iter().flatten() {
                self.is_stored &= !found.own_names.insert(name.display().to_string());
            }
        }
    }

    fn check(&self, path: &Path, found: &Found) -> Result<()> {
        let Some(first) = self.first(path, found) else { return Ok(()) };
        if let Some(how) = self.scope.difference(path, first, found) {
            bail!(
                "the job has read two versions of a file: {} {how}. Put the first back, or pass \
                 overwrite=True. If it is meant to change, name it in assume_unchanged=",
                path.display()
            );
        }
        Ok(())
    }
}

impl Found {
    fn is_listing(&self) -> bool {
        self.names.is_some()
    }

    /// Whether it lies at or below one of some `paths`, by this `name` or another.
    fn is_in(&self, name: &Path, paths: &HashSet<PathBuf>) -> bool {
        let names = self.aliases.iter().map(PathBuf::as_path).chain([name]);
        !paths.is_empty() && names.flat_map(Path::ancestors).any(|it| paths.contains(it))
    }
}

impl Scope {
    /// Each use that counts, by both its names. JSON has only text.
    fn comparable(
        &self,
        mut uses: Vec<Use>,
        by_tasks: bool,
        working: &Path,
    ) -> Result<Vec<(PathBuf, Found)>> {
        let shared = self.beside.iter().chain([&self.working]);
        let folders =
            shared.fold(Folders::new(&self.excused)?, |all, it| all.for_script(it).sharing(it));
        let counts = |path: &Path, version: &Version| {
            folders.shares(path) && path.to_str().is_some() && self.counts(path, version, working)
        };
        uses.retain(|it| counts(&it.path, &it.version));
        let (aliases, mut all) = (
            parallel::map(&uses, |it| (aliases_of(&it.path), has_other_names(&it.path))),
            Vec::new(),
        );
        for (Use { path, version }, (aliases, has_other_names)) in uses.into_iter().zip(aliases) {
            if aliases.iter().all(|it| counts(it, &version)) {
                let (version, names) = match version {
                    Version::Listing(entries) => (
                        Version::Folder,
                        Some(entries.keys().map(|it| it.display().to_string()).collect()),
                    ),
                    version => (version, None),
                };
                let found = Found {
                    version,
                    by_tasks,
                    aliases,
                    has_other_names,
                    names,
                    own_names: BTreeSet::new(),
                };
                all.extend(found.aliases.last().map(|real| (real.clone(), found.clone())));
                all.push((path, found));
            }
        }
        Ok(all)
    }

    fn counts(&self, path: &Path, version: &Version, working: &Path) -> bool {
        let name = path.strip_prefix(&self.working).unwrap_or(path);
        let is_among = |all: &BTreeSet<PathBuf>| all.contains(path) || all.contains(name);
        let is_below = |all: &[PathBuf]| all.iter().any(|it| path.starts_with(it));
        let is_loaded = is_among(&self.imports.sources) || is_below(&self.imports.installed);
        // Packages keep caches in hidden folders, which all the user's programs fill.
        let is_of_note = !is_loaded && !name.iter().any(is_hidden);
        match version {
            _ if is_below(&self.excused) || Version::is_of_database_log(path) => false,
            Version::File { is_read: true, .. } => {
                !(is_loaded && path.extension().is_some_and(|it| it == "py"))
            }
            Version::File { .. } | Version::Absent | Version::Folder => is_of_note,
            Version::Listing(_) => {
                is_of_note && path != working && !is_among(&self.imports.folders)
            }
            _ => false,
        }
    }

    /// In words that can follow the path.
    fn difference(&self, path: &Path, first: &Found, now: &Found) -> Option<String> {
        if let Some((old, new)) = first.names.as_ref().zip(now.names.as_ref()) {
            let counts =
                |it: &&String| !first.own_names.contains(*it) && self.counts_entry(path, it);
            let name = old.symmetric_difference(new).find(counts)?;
            let how = if old.contains(name) { "no longer has" } else { "now has" };
            return Some(format!("{how} the entry {name}"));
        }
        let [old, new] = [first, now].map(|it| it.version.stamp().map(|it| it.bytes));
        if old.is_some() && old == new && !(first.version.is_read() && now.version.is_read()) {
            return None;
        }
        let trust = Trust { dates: self.trusts_dates, ..Trust::default() };
        let first = Use { path: path.to_owned(), version: first.version.clone() };
        first.difference(&now.version, &trust, &mut |_| true)
    }

    fn counts_entry(&self, folder: &Path, name: &str) -> bool {
        let is_a_readers = ["__pycache__", "-wal", "-shm"].iter().any(|it| name.ends_with(it));
        !(is_hidden(name.as_ref()) || is_a_readers || self.excused.contains(&folder.join(name)))
    }
}

fn has_other_names(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1)
}

fn is_hidden(name: &OsStr) -> bool {
    name != ".." && name.as_encoded_bytes().starts_with(b".")
}

/// Each has the first link or `..` of the one before taken out.
fn aliases_of(path: &Path) -> Vec<PathBuf> {
    let next = |path: &Path| {
        Vec::from_iter(path.ancestors()).into_iter().rev().find_map(|start| {
            let place = match start.ends_with("..") {
                true => start.parent()?.parent().unwrap_or("/".as_ref()).to_owned(),
                false => start.parent()?.join(start.read_link().ok()?),
            };
            Some(PathBuf::from_iter(place.join(path.strip_prefix(start).ok()?).components()))
        })
    };
    std::iter::successors(next(path), |it| next(it)).take(LINKS_FOLLOWED).collect()
}
