//! Which files a sample's reads come from, in a form that can be compared once they are gone.

use std::{
    ops::AddAssign,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Checksum, FileStamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Lane, Sheet};

/// Digests of a sample's rows, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paths {
    /// Of their paths and patterns from the root of the file system.
    pub absolute: Digest,
    /// Of those as the sheet has them, which stays the same when its folder is moved.
    pub as_written: Digest,
}

/// A digest of some lanes. Digests add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Of their files alone.
    pub files: u64,
    /// Of which files have which `lane` in the sheet, which only a CRAM file shows.
    pub read_groups: u64,
}

/// Some of a sample's files as they were at one time, each by its version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory(Vec<Mark>);

/// A hash of a file's name, stamp and [excerpts](Checksum::of_excerpts), all of which survive a move.
#[derive(Clone, Copy)]
pub struct Version([u8; 8]);

/// A file's version, and a hash of its place among the files of its sample. Each run of
/// a sequencer may have a folder with the same names in it.
type Mark = [[u8; 8]; 2];

impl Sheet {
    /// The paths of each sample.
    pub fn paths(&self) -> Result<Vec<Paths>> {
        let folder = self.folder.join(".");
        let folder =
            folder.canonicalize().with_context(|| format!("cannot find {}", folder.display()))?;
        let mut all = vec![Paths::default(); self.samples.len()];
        for row in &self.rows {
            let digest = |start: &Path| {
                let paths = row.files.iter().map(|cell| tidy(&start.join(&cell.text)));
                Digest::new(&row.lane, paths.map(|it| [it.as_os_str().as_bytes(), b"\0"].concat()))
            };
            let Paths { absolute, as_written } = &mut all[row.sample as usize];
            *absolute += digest(&folder);
            *as_written += digest(Path::new(""));
        }
        Ok(all)
    }
}

impl Digest {
    /// That of a lane whose files have these `versions`.
    pub fn of(lane: &Lane, versions: &[Version]) -> Self {
        Self::new(&lane.name, versions.iter().map(|version| version.0.to_vec()))
    }

    fn new(lane: &str, files: impl Iterator<Item = Vec<u8>>) -> Self {
        let files = xxh3_64(&files.flatten().collect::<Vec<_>>());
        Self { files, read_groups: xxh3_64_with_seed(lane.as_bytes(), files) }
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.files = self.files.wrapping_add(other.files);
        self.read_groups = self.read_groups.wrapping_add(other.read_groups);
    }
}

impl Inventory {
    /// That of some files of one row, with their `versions` and its [`Lane::own_steps`].
    pub fn of(files: &[(PathBuf, FileStamp)], versions: &[Version], own_steps: usize) -> Self {
        let place = |path: &Path| {
            let steps: PathBuf = tidy(path).iter().rev().take(own_steps).collect();
            xxh3_64(steps.as_os_str().as_bytes()).to_le_bytes()
        };
        Self::sorted(files.iter().zip(versions).map(|(file, it)| [it.0, place(&file.0)]).collect())
    }

    /// That of any number of inventories' [bytes](Self::bytes), or [pieces](Self::pieces), joined.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::sorted(bytes.as_chunks().0.as_chunks().0.to_vec())
    }

    /// As it is stored.
    pub fn bytes(&self) -> &[u8] {
        self.0.as_flattened().as_flattened()
    }

    /// Its bytes, in pieces that are small enough for a pair.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes().chunks(256 * size_of::<Mark>())
    }

    /// How many files it has.
    pub fn files(&self) -> usize {
        self.0.len()
    }

    /// Whether it has each file of `other`, unchanged.
    pub fn includes(&self, other: &Self) -> bool {
        let mut ours = self.0.iter();
        other.0.iter().all(|[theirs, _]| ours.any(|[version, _]| version == theirs))
    }

    /// Whether it has each file of `other`, changed or not.
    pub fn includes_names_of(&self, other: &Self) -> bool {
        let by_place = |files: &Self| {
            Self::sorted(files.0.iter().map(|&[version, place]| [place, version]).collect())
        };
        by_place(self).includes(&by_place(other))
    }

    fn sorted(mut marks: Vec<Mark>) -> Self {
        marks.sort_unstable();
        Self(marks)
    }
}

impl FromIterator<Self> for Inventory {
    fn from_iter<T: IntoIterator<Item = Self>>(parts: T) -> Self {
        Self::sorted(parts.into_iter().flat_map(|part| part.0).collect())
    }
}

impl Version {
    pub(super) fn new((path, stamp): &(PathBuf, FileStamp), excerpts: u32) -> Self {
        let stamp = xxh3_64_with_seed(&stamp.modified_ns.to_le_bytes(), stamp.bytes);
        let content = xxh3_64_with_seed(&excerpts.to_le_bytes(), stamp);
        let name = path.file_name().unwrap_or_default();
        Self(xxh3_64_with_seed(name.as_bytes(), content).to_le_bytes())
    }

    /// Reads the excerpts of a file whose path starts from `root`.
    pub(super) fn read(file: &(PathBuf, FileStamp), root: &Path) -> Result<Self> {
        Ok(Self::new(file, Checksum::of_excerpts(&root.join(&file.0))?))
    }
}

/// Takes out `.` and `..` without asking the file system.
pub(super) fn tidy(path: &Path) -> PathBuf {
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
