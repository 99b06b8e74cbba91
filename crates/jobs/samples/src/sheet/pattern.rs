//! Shell patterns in a sheet, matched with one listing of each folder however many rows share it.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs, io, mem,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, ensure};
use glob::{MatchOptions, Pattern};
use logstep_api::FrozenNames;
use logstep_io::sync::Mutex;

/// A generation of listings is full once it has this many names, or this many folders.
const MOST_NAMES: usize = 25_000;
const MOST_FOLDERS: usize = 1024;

pub const WILDCARDS: [char; 3] = ['*', '?', '['];

/// The folders listed lately.
pub struct Folders {
    root: PathBuf,
    listings: Mutex<Listings>,
    /// What the patterns matched at the launch, in a process that runs tasks.
    frozen: Mutex<Option<Arc<dyn FrozenNames>>>,
}

/// Those that have been asked for in this generation and in the one before. Older ones are forgotten.
#[derive(Default)]
struct Listings {
    recent: HashMap<OsString, Arc<Listing>>,
    older: HashMap<OsString, Arc<Listing>>,
    /// How many names the recent ones have.
    names: usize,
}

/// What a search for a pattern has found.
pub struct Matches {
    /// In order.
    pub files: Vec<PathBuf>,
    /// The folders that it has looked in.
    pub folders: Vec<PathBuf>,
}

/// What becomes of a link that leads nowhere, where a pattern looks for a folder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DeadLinks {
    Refuse,
    /// Its files count as gone.
    Skip,
}

impl Folders {
    /// Relative patterns start from `root`.
    pub fn new(root: PathBuf) -> Self {
        Self { root, listings: Mutex::default(), frozen: Mutex::default() }
    }

    /// Where relative patterns start.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Forgets every listing, so that files are looked for afresh.
    pub fn clear(&self) {
        *self.listings.lock() = Listings::default();
    }

    /// Has patterns stand for these `names` from now on, whatever this host's folders hold.
    pub fn freeze(&self, names: Arc<dyn FrozenNames>) {
        *self.frozen.lock() = Some(names);
    }

    /// The paths that `pattern` stands for, in order, which may be none. A plain path stands for itself.
    pub fn expand(&self, pattern: &str, dead_links: DeadLinks) -> Result<Vec<PathBuf>> {
        let Some(frozen) = self.frozen.lock().clone().filter(|_| is_pattern(pattern)) else {
            return Ok(self.search(pattern, dead_links)?.files);
        };
        // Frozen names do not show a dead link, so the folders are searched in any case.
        self.search(pattern, dead_links)?;
        frozen.of(pattern)?.map_or_else(|| Ok(self.search(pattern, dead_links)?.files), Ok)
    }

    /// Whether one of the sheet's paths is a link that leads nowhere.
    pub fn is_dead_link(&self, path: &Path) -> Result<bool> {
        let link = self.root.join(path);
        is_dead_link(&link).with_context(|| format!("cannot read {}", link.display()))
    }

    /// What it matches on this host now.
    pub fn search(&self, pattern: &str, dead_links: DeadLinks) -> Result<Matches> {
        if !pattern.contains(WILDCARDS) || is_file(&self.root.join(pattern))? {
            return Ok(Matches { files: vec![pattern.into()], folders: Vec::new() });
        }
        let (mut paths, mut folders) = (vec![PathBuf::new()], Vec::new());
        let mut wild = false;
        for step in Path::new(pattern).iter().filter_map(|step| step.to_str()) {
            wild |= step.contains(WILDCARDS);
            if wild && step != ".." {
                for folder in mem::take(&mut paths) {
                    if let Some(found) = self.matches(&folder, step, dead_links)? {
                        paths.extend(found);
                        folders.push(folder);
                    }
                }
            } else {
                paths.iter_mut().for_each(|path| path.push(step));
            }
        }
        Ok(Matches { files: paths, folders })
    }

    /// The paths in a `folder` that one `step` of a pattern matches, unless it is no folder.
    fn matches(
        &self,
        folder: &Path,
        step: &str,
        dead_links: DeadLinks,
    ) -> Result<Option<Vec<PathBuf>>> {
        let pattern = Pattern::new(step)?;
        let full = self.root.join(folder).join(".");
        let (listing, is_recent) = self.listings.lock().of(&full);
        let names =
            listing.names(&full).with_context(|| format!("cannot list {}", full.display()))?;
        if !is_recent {
            self.listings.lock().names += names.map_or(0, <[_]>::len);
        }
        let Some(names) = names else {
            let link = self.root.join(folder);
            let is_dead = self.is_dead_link(folder)?;
            ensure!(
                !is_dead || dead_links == DeadLinks::Skip,
                "{} is a link that leads nowhere, and may stand for reads. Restore what it led to, or \
                 remove it",
                link.display()
            );
            // A dead link stands for a folder, and so does an automounter's point whose mount has failed.
            return Ok(
                (is_dead || fs::symlink_metadata(&link).is_ok_and(|it| it.is_dir())).then(Vec::new)
            );
        };

        let stem = step.split(WILDCARDS).next().unwrap_or_default();
        let from = names.partition_point(|name| name.as_str() < stem);
        let near = names[from..].iter().take_while(|name| name.starts_with(stem));
        let found = near.filter(|name| pattern.matches_with(name, options()));
        let found = Vec::from_iter(found.map(|name| folder.join(name)));
        // Few other rows can want so large a listing, and it would stay for as long as the node does.
        if found.len() > 2 * MOST_NAMES {
            self.listings.lock().recent.remove(full.as_os_str());
        }
        Ok(Some(found))
    }
}

impl Listings {
    /// The place for a folder's listing, and whether that was among the recent ones. Whoever finds it empty fills it.
    fn of(&mut self, folder: &Path) -> (Arc<Listing>, bool) {
        let folder = folder.as_os_str();
        if let Some(listing) = self.recent.get(folder) {
            return (listing.clone(), true);
        }
        let listing = self.older.remove(folder).unwrap_or_default();
        if self.names >= MOST_NAMES || self.recent.len() >= MOST_FOLDERS {
            (self.older, self.names) = (mem::take(&mut self.recent), 0);
        }
        self.recent.insert(folder.to_owned(), listing.clone());
        (listing, false)
    }
}

/// Whether a cell may stand for several files.
pub fn is_pattern(cell: &str) -> bool {
    cell.contains(WILDCARDS)
}

/// The steps of `pattern` from the first with a wildcard on.
pub fn tail(pattern: &Path) -> PathBuf {
    pattern.iter().skip_while(|step| !is_pattern(&step.to_string_lossy())).collect()
}

/// As in a shell.
pub fn options() -> MatchOptions {
    let usual = MatchOptions::new();
    MatchOptions { require_literal_leading_dot: true, require_literal_separator: true, ..usual }
}

/// A folder's names, once they have been read. An error is not kept, so the next to ask tries again.
#[derive(Default)]
struct Listing {
    /// Nothing, if it is no folder.
    names: OnceLock<Option<Vec<String>>>,
    reading: Mutex<()>,
}

impl Listing {
    fn names(&self, folder: &Path) -> io::Result<Option<&[String]>> {
        let _turn = self.reading.lock();
        if let Some(names) = self.names.get() {
            return Ok(names.as_deref());
        }
        let names = list(folder)?;
        Ok(self.names.get_or_init(|| names).as_deref())
    }
}

/// Whether `error` says that nothing has the path, and not just that storage has failed.
pub fn is_absence(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory | InvalidFilename)
}

pub fn is_file(path: &Path) -> Result<bool> {
    match fs::metadata(path) {
        Err(error) if is_absence(&error) => Ok(false),
        found => Ok(found.with_context(|| format!("cannot read {}", path.display()))?.is_file()),
    }
}

fn is_dead_link(path: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(path) {
        Err(error) if is_absence(&error) => Ok(false),
        found => Ok(found?.is_symlink() && !path.try_exists()?),
    }
}

fn list(folder: &Path) -> io::Result<Option<Vec<String>>> {
    logstep_io::fs::revalidate(folder);
    let entries = match fs::read_dir(folder) {
        Err(error) if is_absence(&error) => return Ok(None),
        entries => entries?,
    };
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(Some(names))
}
