//! How much of the inputs a host has found, in a few bytes however many they are.
//!
//! A missing mount only hides files. So a host that finds something which others do not is not merely
//! short of a mount, and [cannot be outvoted](crate::ballot).

use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What some inputs come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// How many they are, or their tasks.
    pub count: u64,
    /// Their size.
    pub bytes: u64,
    /// Where they lie.
    pub folders: FolderSample,
}

/// The highest hashes of the folders that have some input below them, descending. Unused places hold 0.
///
/// It names folders and not files, since a bare mount point may well hold a marker file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderSample([u32; 32]);

impl Coverage {
    /// Whether these inputs are sure not to be just some of the `other`s.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.count > other.count || self.bytes > other.bytes || self.folders.exceeds(&other.folders)
    }

    /// Takes in further inputs.
    pub fn add(&mut self, more: &Self) {
        self.count = self.count.saturating_add(more.count);
        self.bytes = self.bytes.saturating_add(more.bytes);
        more.folders.0.into_iter().for_each(|hash| self.folders.insert(hash));
    }
}

impl FolderSample {
    /// Takes in all folders above a file.
    pub fn add(&mut self, file: &Path) {
        for folder in file.ancestors().skip(1) {
            self.insert(xxh3_64(folder.as_os_str().as_encoded_bytes()) as u32);
        }
    }

    fn insert(&mut self, hash: u32) {
        if let Some(place) = self.place_of_new(hash) {
            self.0[place..].rotate_right(1);
            self.0[place] = hash;
        }
    }

    fn exceeds(&self, other: &Self) -> bool {
        self.0.iter().any(|&hash| other.place_of_new(hash).is_some())
    }

    /// Where a hash would stand, unless it is there already or is too low to be kept.
    fn place_of_new(&self, hash: u32) -> Option<usize> {
        let place = self.0.partition_point(|&kept| kept > hash);
        self.0.get(place).is_some_and(|&kept| kept != hash).then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(numbers: impl Iterator<Item = u32>) -> FolderSample {
        let mut sample = FolderSample::default();
        numbers.for_each(|run| sample.add(Path::new(&format!("/runs/{run}/lanes/1.fq"))));
        sample
    }

    #[test]
    fn a_part_never_exceeds_the_whole_and_another_folder_does() {
        for count in [1, 10, 1000] {
            let all = runs(0..count);
            assert!((1..=count as usize).all(|step| !runs((0..count).step_by(step)).exceeds(&all)));
            assert!(runs(count..count + count.div_ceil(4)).exceeds(&all));
        }
    }
}
