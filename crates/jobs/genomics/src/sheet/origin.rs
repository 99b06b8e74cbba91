//! Which files a sample's reads come from, in a form that can be compared once they are gone.

use std::{
    collections::HashSet,
    ops::AddAssign,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Checksum, FileStamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Lane, Row, Sheet};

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

/// A file's version, and hashes of its place among the files of its sample, of its row's
/// [pattern](Source::pattern), and of its path as that spells it.
type Mark = [[u8; 8]; 4];

/// What an [`Inventory`] keeps of the row that some files are of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    /// How many of the last steps of their paths tell them from the other files of their sample.
    /// Each run of a sequencer may have a folder with the same names in it.
    pub(super) own_steps: usize,
    /// A hash of its patterns as the sheet has them, unless its files are named one by one.
    pub(super) pattern: Option<u64>,
}

/// In a [`Mark`], the pattern of a file that is named by itself.
const PLAIN: u64 = 0;

impl Sheet {
    /// The paths of each sample.
    pub fn paths(&self) -> Result<Vec<Paths>> {
        let folder = self.folder.join(".");
        let folder =
            folder.canonicalize().with_context(|| format!("cannot find {}", folder.display()))?;
        let mut all = vec![Paths::default(); self.samples.len()];
        for row in &self.rows {
            let Paths { absolute, as_written } = &mut all[row.sample as usize];
            *absolute += row.digest(&folder);
            *as_written += row.digest(Path::new(""));
        }
        Ok(all)
    }
}

impl Row {
    /// That of its paths or patterns, from `start` on.
    pub(super) fn digest(&self, start: &Path) -> Digest {
        let paths = self.files.iter().map(|cell| tidy(&start.join(&cell.text)));
        Digest::new(&self.lane, paths.map(|it| [it.as_os_str().as_bytes(), b"\0"].concat()))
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
    /// That of some files of one row, with their `versions`.
    pub fn of(files: &[(PathBuf, FileStamp)], versions: &[Version], source: Source) -> Self {
        let hash = |path: &Path| xxh3_64(path.as_os_str().as_bytes()).to_le_bytes();
        let mark = |((path, _), version): (&(PathBuf, _), &Version)| {
            let path = tidy(path);
            let place: PathBuf = path.iter().rev().take(source.own_steps).collect();
            [version.0, hash(&place), source.pattern.unwrap_or(PLAIN).to_le_bytes(), hash(&path)]
        };
        Self::sorted(files.iter().zip(versions).map(mark).collect())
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
        self.bytes().chunks(128 * size_of::<Mark>())
    }

    /// How many files it has.
    pub fn files(&self) -> usize {
        self.0.len()
    }

    /// Whether it has each file of `other`, unchanged.
    pub fn includes(&self, other: &Self) -> bool {
        let mut ours = self.0.iter();
        other.0.iter().all(|[theirs, ..]| ours.any(|[version, ..]| version == theirs))
    }

    /// Whether it has each file of `other`, changed or not.
    pub fn includes_names_of(&self, other: &Self) -> bool {
        let by_place =
            |files: &Self| Self::sorted(files.0.iter().map(|&[_, place, ..]| [place; 4]).collect());
        by_place(self).includes(&by_place(other))
    }

    /// Whether a pattern that both have has lost a file of `old`: it has neither changed nor moved.
    pub fn has_pattern_that_lost_files_of(&self, old: &Self) -> bool {
        let all = |part: usize| self.0.iter().map(|mark| mark[part]).collect::<HashSet<_>>();
        let [versions, patterns, paths] = [0, 2, 3].map(all);
        old.0.iter().any(|[version, _, pattern, path]| {
            let is_asked_for = *pattern != PLAIN.to_le_bytes() && patterns.contains(pattern);
            is_asked_for && !versions.contains(version) && !paths.contains(path)
        })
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
