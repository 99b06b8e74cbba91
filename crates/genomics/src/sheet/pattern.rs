//! Shell patterns in a sheet, matched with one listing of each folder however many rows share it.

use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, PoisonError},
};

use anyhow::{Result, anyhow, ensure};
use glob::{MatchOptions, Pattern};

/// The folders listed so far.
pub struct Folders<'a> {
    root: &'a Path,
    listings: Mutex<HashMap<PathBuf, Arc<Listing>>>,
}

impl<'a> Folders<'a> {
    /// Relative patterns start from `root`.
    pub fn new(root: &'a Path) -> Self {
        Self { root, listings: Mutex::default() }
    }

    /// The paths that `pattern` stands for, in order. A plain path stands for itself.
    pub fn expand(&self, pattern: &str) -> Result<Vec<PathBuf>> {
        if !pattern.contains(WILDCARDS) || self.root.join(pattern).is_file() {
            return Ok(vec![pattern.into()]);
        }
        let mut paths = vec![PathBuf::new()];
        let mut wild = false;
        for step in Path::new(pattern).iter().filter_map(|step| step.to_str()) {
            wild |= step.contains(WILDCARDS);
            if wild && step != ".." {
                let found = paths.iter().map(|folder| self.matches(folder, step));
                paths = found.collect::<Result<Vec<_>>>()?.concat();
            } else {
                paths.iter_mut().for_each(|path| path.push(step));
            }
        }
        ensure!(!paths.is_empty(), "no file matches {}", self.root.join(pattern).display());
        Ok(paths)
    }

    fn matches(&self, folder: &Path, step: &str) -> Result<Vec<PathBuf>> {
        let pattern = Pattern::new(step)?;
        let full = self.root.join(folder).join(".");
        let listing = {
            let mut listings = self.listings.lock().unwrap_or_else(PoisonError::into_inner);
            listings.entry(full.clone()).or_default().clone()
        };
        let names = listing.get_or_init(|| list(&full)).as_ref();
        let names = names.map_err(|error| anyhow!("cannot list {}: {error}", full.display()))?;

        let stem = step.split(WILDCARDS).next().unwrap_or_default();
        let options = MatchOptions { require_literal_leading_dot: true, ..MatchOptions::new() };
        let from = names.partition_point(|name| name.as_str() < stem);
        let near = names[from..].iter().take_while(|name| name.starts_with(stem));
        let found = near.filter(|name| pattern.matches_with(name, options));
        Ok(found.map(|name| folder.join(name)).collect())
    }
}

/// If two sorted lists of mates differ in length, the first path that seems to lack its mate.
pub fn first_without_mate<'p>(firsts: &'p [PathBuf], seconds: &'p [PathBuf]) -> Option<&'p Path> {
    if firsts.len() == seconds.len() {
        return None;
    }
    let look_like_mates = |(first, second): &(&PathBuf, &PathBuf)| {
        let [first, second] = [first, second].map(|path| path.as_os_str().as_encoded_bytes());
        let differences = first.iter().zip(second).filter(|(a, b)| a != b).count();
        first.len() == second.len() && differences == 1
    };
    let paired = firsts.iter().zip(seconds).take_while(look_like_mates).count();
    Some(if firsts.len() > seconds.len() { &firsts[paired] } else { &seconds[paired] })
}

const WILDCARDS: [char; 3] = ['*', '?', '['];

type Listing = OnceLock<io::Result<Vec<String>>>;

fn list(folder: &Path) -> io::Result<Vec<String>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let entries = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(Vec::new()),
        entries => entries?,
    };
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}
