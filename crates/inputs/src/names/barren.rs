//! Finding the folders that were searched for inputs, and have none below them.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
};

use logstep_api::Found;
use xxhash_rust::xxh3::xxh3_64;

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
            for folder in tidy(found, &siblings[0]).ancestors().skip(1) {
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

fn tidy(found: &Found, name: &Path) -> PathBuf {
    found.path_of(name).components().collect()
}

fn hash_of(folder: &Path) -> u64 {
    xxh3_64(folder.as_os_str().as_encoded_bytes())
}
