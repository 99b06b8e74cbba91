//! Which files a sample's reads come from, in a form that can be compared once they are gone.

use std::{
    ops::AddAssign,
    os::unix::ffi::OsStrExt,
    path::{self, Component, Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Lane, Sheet};

/// Digests of the paths and patterns of a sample's rows, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paths {
    /// From the root of the file system.
    pub absolute: u64,
    /// As the sheet has them, which stays the same when its folder is moved.
    pub as_written: u64,
}

/// A digest of some lanes' files as they are now: their names, sizes and times. Digests add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// How many lanes there are.
    pub lanes: u64,
    digest: u64,
}

impl Sheet {
    /// The paths of each sample.
    pub fn paths(&self) -> Vec<Paths> {
        let folder = self.folder.join(".");
        let folder = folder.canonicalize().or_else(|_| path::absolute(&folder)).unwrap_or(folder);
        let mut all = vec![Paths::default(); self.samples.len()];
        for row in &self.rows {
            let digest = |start: &Path| {
                let paths = row.files.iter().map(|cell| tidy(&start.join(&cell.text)));
                digest(paths.map(|path| [path.as_os_str().as_bytes(), b"\0"].concat()))
            };
            let Paths { absolute, as_written } = &mut all[row.sample as usize];
            *absolute = absolute.wrapping_add(digest(&folder));
            *as_written = as_written.wrapping_add(digest(Path::new("")));
        }
        all
    }
}

impl Stamps {
    /// Those of one lane.
    pub fn of(lane: &Lane) -> Self {
        let files = lane.files.iter().map(|(path, stamp)| {
            let name = path.file_name().unwrap_or_default().display();
            format!("{name}\0{} {}\0", stamp.bytes, stamp.modified_ns).into_bytes()
        });
        Self { lanes: 1, digest: digest(files) }
    }
}

impl AddAssign for Stamps {
    fn add_assign(&mut self, other: Self) {
        self.lanes += other.lanes;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

fn digest(parts: impl Iterator<Item = Vec<u8>>) -> u64 {
    xxh3_64(&parts.flatten().collect::<Vec<_>>())
}

/// Takes out `.` and `..` without asking the file system.
fn tidy(path: &Path) -> PathBuf {
    let mut tidy = PathBuf::new();
    for step in path.components() {
        match step {
            Component::CurDir => {}
            Component::ParentDir if tidy.file_name().is_some() => drop(tidy.pop()),
            step => tidy.push(step),
        }
    }
    tidy
}
