//! Finding the folders that were searched for inputs, and have none below them.
//!
//! That is how a mount point looks without its mount. Many hold a *marker* that says so, which is no input.

use std::{
    collections::{BTreeSet, HashSet},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::Found;
use logstep_io::fs::{self, FileKind};
use xxhash_rust::xxh3::xxh3_64;

/// Words in the names of markers, and the most that one holds.
const NOTES: [&str; 4] = ["mount", "readme", "marker", "placeholder"];
const NOTE_BYTES: u64 = 4 << 10;

/// Takes the patterns one by one. A folder in which one finds nothing may hold the files of another.
#[derive(Default)]
pub struct Barren {
    /// A hash of each folder that has an input below it.
    fruitful: HashSet<u64>,
    /// Those that have none so far.
    searched: BTreeSet<PathBuf>,
}

impl Barren {
    pub fn add(&mut self, found: &Found) {
        for siblings in found.files.chunk_by(|a, b| a.parent() == b.parent()) {
            let mut files = siblings.iter().map(|it| tidy(found, it));
            // A pattern that spells out the ending has picked the file, which spares millions of lanes a look.
            let is_picked = |it: &Path| {
                it.extension().is_some_and(|it| found.pattern.ends_with(&*it.to_string_lossy()))
            };
            let Some(input) = files.find(|it| is_picked(it) || !is_marker(it)) else { continue };
            for folder in input.ancestors().skip(1) {
                if !self.fruitful.insert(hash_of(folder)) {
                    break;
                }
            }
        }
        let folders = found.folders.iter().map(|folder| tidy(found, folder));
        self.searched.extend(folders.filter(|folder| !self.fruitful.contains(&hash_of(folder))));
    }

    /// Gives those that lie in no other.
    pub fn finish(self) -> Vec<PathBuf> {
        let is_barren = |folder: &PathBuf| !self.fruitful.contains(&hash_of(folder));
        let mut barren = Vec::from_iter(self.searched.into_iter().filter(is_barren));
        barren.dedup_by(|inner, outer| inner.starts_with(outer));
        barren
    }
}

/// Fails if this machine is meant to have a file system at, above or below one of some `barren` folders, and has none.
pub fn check_none_lacks_its_mount(barren: &[PathBuf]) -> Result<()> {
    let missing = if barren.is_empty() { Vec::new() } else { fs::missing_mounts() };
    for folder in barren.iter().filter(|_| !missing.is_empty()) {
        let Ok(real) = fs::resolve(folder) else { continue };
        if let Some(point) = missing.iter().find(|it| real.starts_with(it) || it.starts_with(&real))
        {
            let why = format!(
                "there is no input in {}, and /etc/fstab has a file system for {} that is not mounted. Mount it, or \
                 name the inputs so that they leave that folder out",
                folder.display(),
                point.display()
            );
            // Hosts tell by its kind that another's mounts may do better.
            bail!(io::Error::new(io::ErrorKind::NotFound, why));
        }
    }
    Ok(())
}

/// Whether nothing lies at or below a path but folders and markers.
pub fn is_bare(path: &Path) -> io::Result<bool> {
    let look = || {
        if fs::symlink_metadata(path)?.kind != FileKind::Folder {
            return Ok(is_marker(path));
        }
        for entry in fs::read_dir(path)? {
            if !is_bare(&entry?.path())? {
                return Ok(false);
            }
        }
        io::Result::Ok(true)
    };
    match fs::unless_absent(look()) {
        // Mount points are often closed to all.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(true),
        found => Ok(found?.unwrap_or(true)),
    }
}

/// Whether a file is empty, or short and named as a note is.
fn is_marker(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let is_note = name.starts_with('.') || NOTES.iter().any(|word| name.contains(word));
    fs::metadata(path).is_ok_and(|it| it.len() <= if is_note { NOTE_BYTES } else { 0 })
}

fn tidy(found: &Found, name: &Path) -> PathBuf {
    found.path_of(name).components().collect()
}

fn hash_of(folder: &Path) -> u64 {
    xxh3_64(folder.as_os_str().as_encoded_bytes())
}
