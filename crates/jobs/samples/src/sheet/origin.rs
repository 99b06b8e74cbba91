//! Which files a sample's reads come from, in a form that can be compared once they are gone.

use std::{
    collections::{HashMap, HashSet},
    iter,
    ops::AddAssign,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::FileStamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Lane, Row, Sheet, pattern};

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

/// Enough of an [`Inventory`] to tell whether one of its files is gone: the version and the place of each.
#[derive(Serialize, Deserialize)]
pub struct Roll(Vec<[[u8; 8]; 2]>);

/// A hash of a file's name, size and date, as it was when its reads were aligned. It only names the file:
/// whether another holds the same is for its receipts to say.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version([u8; 8]);

/// A file that a row has found.
pub struct LaneFile {
    /// Its path, from the sheet's folder.
    pub file: (PathBuf, FileStamp),
    pub(super) source: Source,
}

/// A file's version, and hashes of its place among the files of its sample, of its row's
/// [pattern](Pattern::spelling), and of that pattern's [tail](Pattern::tail) with what it has matched.
type Mark = [[u8; 8]; 4];

/// What an [`Inventory`] keeps of the row that some files are of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    /// How many of the last steps of their paths tell them from the other files of their sample.
    /// Each run of a sequencer may have a folder with the same names in it.
    pub(super) own_steps: usize,
    /// There is none if its files are named one by one.
    pub(super) pattern: Option<Pattern>,
}

/// The pattern of a row, or the two of its mates.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Pattern {
    /// A hash of it as the sheet has it.
    spelling: u64,
    /// A hash of its steps from the first with a wildcard on, which stay the same wherever its folder
    /// lies and however that is reached.
    tail: u64,
    tail_steps: usize,
}

impl Source {
    pub(super) fn without_spelling(self) -> Self {
        Self { pattern: self.pattern.map(|it| Pattern { spelling: 0, ..it }), ..self }
    }
}

/// A hash of a pattern as an earlier sheet may have spelt it, and one of it as this sheet does.
pub type Alias = [u64; 2];

/// In a [`Mark`], the pattern of a file that is named by itself.
const PLAIN: Pattern = Pattern { spelling: 0, tail: 0, tail_steps: 0 };

impl Sheet {
    /// The paths of each sample.
    pub fn paths(&self) -> Result<Vec<Paths>> {
        let folder = canonical(&self.folder)?;
        let mut all = vec![Paths::default(); self.samples.len()];
        for row in &self.rows {
            let Paths { absolute, as_written } = &mut all[row.sample as usize];
            *absolute += row.digest(|path| folder.join(path));
            *as_written += row.digest(Path::to_owned);
        }
        Ok(all)
    }

    /// The digest of the absolute paths in each row of a `sample`.
    pub fn paths_by_row(&self, sample: u32) -> Result<Vec<u64>> {
        let folder = canonical(&self.folder)?;
        Ok(self.rows_of(sample).iter().map(|row| row.digest(|it| folder.join(it)).files).collect())
    }

    /// The absolute paths that a `sample` had, if the sheet has moved along with the folder that `was` elsewhere and
    /// `is` here now. Both start from the root of the file system.
    pub fn paths_before_move(&self, sample: u32, was: &Path, is: &Path) -> Result<Digest> {
        let (folder, mut paths) =
            (was.join(way_between(is, &canonical(&self.folder)?)), Digest::default());
        self.rows_of(sample).iter().for_each(|row| paths += row.digest(|path| folder.join(path)));
        Ok(paths)
    }
}

impl Row {
    pub(super) fn pattern(&self) -> Option<Pattern> {
        let tails = self.files.iter().map(|cell| pattern::tail(cell.text.as_ref()));
        (!self.is_plain()).then(|| Pattern {
            spelling: self.digest(Path::to_owned).files,
            tail: self.digest(pattern::tail).files,
            tail_steps: tails.map(|tail| tail.iter().count()).fold(1, usize::max),
        })
    }

    /// Its pattern as it is, from the root of the file system, and from the sheet's canonical `folder`.
    pub(super) fn aliases(&self, folder: &Path) -> [Alias; 3] {
        let absolute = |path: &Path| tidy(&folder.join(path));
        let relative = |path: &Path| way_between(folder, &absolute(path));
        let own = self.digest(Path::to_owned);
        [own, self.digest(absolute), self.digest(relative)].map(|it| [it.files, own.files])
    }

    /// That of its paths or patterns, as `spell` has them.
    fn digest(&self, spell: impl Fn(&Path) -> PathBuf) -> Digest {
        let paths = self.files.iter().map(|cell| tidy(&spell(cell.text.as_ref())));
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
    /// How many files one has that takes so many `bytes`.
    pub fn files_in(bytes: u64) -> usize {
        bytes as usize / size_of::<Mark>()
    }

    /// That of some files, with their `versions`.
    pub fn of(files: &[LaneFile], versions: &[Version]) -> Self {
        Self::sorted(
            files.iter().zip(versions).map(|(file, &version)| file.mark(version)).collect(),
        )
    }

    /// That of `count` files, which `fill` gives one by one, each with its version.
    pub fn collect(
        count: usize,
        fill: impl FnOnce(&mut dyn FnMut(&LaneFile, Version)) -> Result<()>,
    ) -> Result<Self> {
        let mut marks = Vec::with_capacity(count);
        fill(&mut |file, version| marks.push(file.mark(version)))?;
        Ok(Self::sorted(marks))
    }

    /// That of some `lanes` as they were listed.
    pub fn of_lanes(lanes: impl Iterator<Item = Lane>) -> Self {
        let files = lanes.flat_map(|lane| lane.found());
        Self::sorted(files.map(|it| it.mark(Version::of(&it.file))).collect())
    }

    /// That whose bytes `read` fills in, of which there are `length`.
    pub fn read(length: u64, read: impl FnOnce(&mut [u8]) -> Result<()>) -> Result<Self> {
        let mut marks = vec![Mark::default(); Self::files_in(length)];
        read(marks.as_flattened_mut().as_flattened_mut())?;
        Ok(Self::sorted(marks))
    }

    /// The versions of its files that had the place of this one among the sample's.
    pub fn versions_in_place_of(&self, file: &LaneFile) -> impl Iterator<Item = Version> {
        let [_, place, ..] = file.mark(Version([0; 8]));
        self.0.iter().filter(move |mark| mark[1] == place).map(|mark| Version(mark[0]))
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

    /// Whether it has a file of this version.
    pub fn has(&self, version: Version) -> bool {
        self.0.binary_search_by_key(&version.0, |mark| mark[0]).is_ok()
    }

    /// Whether it has a `file` of this `version`, in the same place and under the same spelling of its row.
    pub fn has_just_so(&self, file: &LaneFile, version: Version) -> bool {
        self.0.binary_search(&file.mark(version)).is_ok()
    }

    /// The versions that several of its files have, as `run1/R1.fq` and `run2/R1.fq` may. Only their paths tell
    /// such files apart.
    pub fn shared_versions(&self) -> HashSet<Version> {
        let neighbours = self.0.array_windows().filter(|[one, next]| one[0] == next[0]);
        neighbours.map(|[one, _]| Version(one[0])).collect()
    }

    /// Whether it has each file of `other`, unchanged.
    pub fn includes(&self, other: &Self) -> bool {
        let mut ours = self.0.iter();
        other.0.iter().all(|[theirs, ..]| ours.any(|[version, ..]| version == theirs))
    }

    /// Whether it has each file of `other`, changed or not.
    pub fn includes_names_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.places(), other.places());
        let mut ours = ours.iter();
        theirs.iter().all(|place| ours.any(|it| it == place))
    }

    /// Whether it has any file of a `roll`, unchanged.
    pub fn meets(&self, Roll(roll): &Roll) -> bool {
        roll.iter().any(|&[version, _]| self.has(Version(version)))
    }

    fn places(&self) -> Vec<[u8; 8]> {
        let mut places = Vec::from_iter(self.0.iter().map(|mark| mark[1]));
        places.sort_unstable();
        places
    }

    /// What a listing keeps of it.
    pub fn roll(&self) -> Roll {
        Roll(self.0.iter().map(|&[version, place, ..]| [version, place]).collect())
    }

    /// Whether it has each file of a `roll`, though that may have changed or moved.
    pub fn answers(&self, Roll(roll): &Roll) -> bool {
        let places = self.places();
        let has_place = |place| places.binary_search(place).is_ok();
        roll.iter().all(|[version, place]| self.has(Version(*version)) || has_place(place))
    }

    /// Whether a pattern that both have has lost a file of `old`: it has neither changed nor moved.
    ///
    /// Two patterns are the same if they are `aliases`, or have the same tail and a file in common.
    pub fn has_pattern_that_lost_files_of(&self, old: &Self, aliases: &[Alias]) -> bool {
        if self.includes(old) {
            return false;
        }
        let (mut finders, mut matches) = (HashMap::new(), HashSet::new());
        for [version, _, pattern, matched] in self.of_patterns() {
            finders.insert([version, matched], pattern);
            matches.insert([pattern, matched]);
        }
        // What each old pattern has become.
        let mut heirs = HashMap::<_, HashSet<_>>::new();
        let by_files = old.of_patterns().filter_map(|[version, _, pattern, matched]| {
            Some([pattern, *finders.get(&[version, matched])?])
        });
        for [then, now] in aliases.iter().map(|it| it.map(u64::to_le_bytes)).chain(by_files) {
            heirs.entry(then).or_default().insert(now);
        }
        let mut unseen = old.of_patterns().filter(|[version, ..]| !self.has(Version(*version)));
        unseen.any(|[_, _, pattern, matched]| {
            let has_changed = |&heir: &[u8; 8]| matches.contains(&[heir, matched]);
            heirs.get(&pattern).is_some_and(|heirs| !heirs.iter().any(has_changed))
        })
    }

    fn of_patterns(&self) -> impl Iterator<Item = Mark> {
        self.0.iter().copied().filter(|[_, _, pattern, _]| *pattern != PLAIN.spelling.to_le_bytes())
    }

    fn sorted(mut marks: Vec<Mark>) -> Self {
        marks.sort_unstable();
        Self(marks)
    }
}

impl LaneFile {
    /// Whether it has this `path`, in a sheet whose paths start from `root`.
    pub fn is_at(&self, path: &Path, root: &Path) -> bool {
        let whole = |path| std::path::absolute(root.join(path)).map(|it| tidy(&it)).ok();
        whole(path) == whole(&self.file.0)
    }

    fn mark(&self, version: Version) -> Mark {
        let path = tidy(&self.file.0);
        let hash = |steps: usize, seed: u64| {
            let end: PathBuf = path.iter().rev().take(steps).collect();
            xxh3_64_with_seed(end.as_os_str().as_bytes(), seed).to_le_bytes()
        };
        let Pattern { spelling, tail, tail_steps } = self.source.pattern.unwrap_or(PLAIN);
        [version.0, hash(self.source.own_steps, 0), spelling.to_le_bytes(), hash(tail_steps, tail)]
    }
}

impl Version {
    /// As it is stored.
    pub fn bytes(self) -> [u8; 8] {
        self.0
    }

    /// That of a file as it was listed.
    pub fn of((path, stamp): &(PathBuf, FileStamp)) -> Self {
        let stamp = xxh3_64_with_seed(&stamp.modified_ns.to_le_bytes(), stamp.bytes);
        Self::from_hash(xxh3_64_with_seed(path.file_name().unwrap_or_default().as_bytes(), stamp))
    }

    /// One that no inventory has, for a file that may have kept its size and its date through an edit.
    #[must_use]
    pub fn edited(self) -> Self {
        Self::from_hash(xxh3_64(&self.0))
    }

    pub(crate) fn from_hash(hash: u64) -> Self {
        Self(hash.to_le_bytes())
    }
}

/// The sheet's `folder` from the root of the file system, with no link on the way.
pub(super) fn canonical(folder: &Path) -> Result<PathBuf> {
    let folder = folder.join(".");
    folder.canonicalize().with_context(|| format!("cannot find {}", folder.display()))
}

/// The relative path `from` a folder `to` a path. Both start from the root of the file system.
pub fn way_between(from: &Path, to: &Path) -> PathBuf {
    let shared = from.iter().zip(to).take_while(|(a, b)| a == b).count();
    let up = iter::repeat_n("..".as_ref(), from.iter().count() - shared);
    up.chain(to.iter().skip(shared)).collect()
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
