//! The rows that one process finds the files of: a pattern, or the plain rows of one sample.

use std::{
    collections::{HashMap, HashSet},
    fs, io, iter,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use glob::Pattern;
use logstep_api::{FileStamp, print_line};
use serde::{Deserialize, Serialize};

use super::{
    Cell, Format, Lane, Place, Row, mates,
    origin::{self, Alias, LaneFile, Source},
    overlap::{self, Glob, Root},
    pattern::{DeadLinks, Folders, is_pattern, options},
    stamps,
};

/// Consecutive rows of one sample.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowSet {
    rows: Vec<Row>,
    /// The cells of other rows that might name one of its files too.
    rivals: Vec<Cell>,
    source: Source,
}

impl RowSet {
    /// Divides the sorted rows of a sheet whose relative paths start from `root`.
    pub(super) fn all(rows: &[Row], root: &Path) -> Vec<Self> {
        let cells = rows.iter().flat_map(|row| row.files.iter().map(move |cell| (row, cell)));
        let cells = Vec::from_iter(cells);
        let resolved = Root::new(root);
        let globs = Vec::from_iter(cells.iter().map(|(_, cell)| Glob::new(&resolved, &cell.text)));
        let mut rivals = HashMap::<_, Vec<&Cell>>::new();
        for pair in overlap::rivals(&globs) {
            // Both must fail, since a launch that keeps going delivers whichever does not.
            let [(row, own), (other, cell)] = pair.map(|place| cells[place]);
            if !std::ptr::eq(row, other) {
                rivals.entry(row.first_path().to_owned()).or_default().push(cell);
                rivals.entry(other.first_path().to_owned()).or_default().push(own);
            }
        }
        // The leader keeps a record for each source, so a row for each lane must not make one each.
        let go_together = |a: &Row, b: &Row| a.sample == b.sample && a.is_plain() && b.is_plain();
        let samples = rows.chunk_by(|a, b| a.sample == b.sample);
        let shared: HashMap<_, _> =
            samples.map(|it| (it[0].sample, shared_steps(it, root))).collect();
        let set = |rows: &[Row]| {
            let own_steps = rows[0].own_steps(shared[&rows[0].sample], root);
            let source = Source { own_steps, pattern: rows[0].pattern() };
            let rivals = rows.iter().filter_map(|row| rivals.remove(row.first_path())).flatten();
            let mut seen = HashSet::new();
            let rivals = rivals.filter(|it| seen.insert(&it.text)).cloned().collect();
            Self { rows: rows.to_vec(), rivals, source }
        };
        rows.chunk_by(go_together).map(set).collect()
    }

    /// Its place in [`Sheet::samples`](super::Sheet::samples).
    pub fn sample(&self) -> u32 {
        self.rows.first().map_or(0, |row| row.sample)
    }

    /// Whether any of its rows names BAM or CRAM files.
    pub fn has_bam(&self) -> bool {
        self.rows.iter().any(|row| row.format == Format::Bam)
    }

    /// The format and the library of each of its rows.
    pub fn libraries(&self) -> impl Iterator<Item = (Format, &str)> {
        self.rows.iter().map(|row| (row.format, super::ReadGroup::parse(&row.lane).library))
    }

    /// The pattern, or the first file.
    pub fn name(&self) -> &Path {
        self.rows.first().map_or(Path::new(""), Row::first_path)
    }

    /// What its rows say, wherever they are in the sheet, and whatever other samples that has.
    pub fn essence(&self) -> impl Serialize {
        let texts = |row: &Row| Vec::from_iter(row.files.iter().map(|cell| cell.text.clone()));
        Vec::from_iter(self.rows.iter().map(|row| (&row.lane, row.format, texts(row), row.lanes)))
    }

    /// Finds and stamps its files, in order.
    pub fn lanes(&self, folders: &Folders) -> Result<Vec<Lane>> {
        let mut matches = self.matches(folders, DeadLinks::Refuse)?.into_iter();
        let mut found = Vec::new();
        for row in &self.rows {
            let own = matches.by_ref().take(row.files.len()).collect();
            found.extend(iter::repeat(row).zip(lanes_of(row, own, folders.root())?));
        }
        let files = found.iter().flat_map(|(row, paths)| paths.iter().zip(&row.files));
        let files: Vec<_> = files.map(|(path, cell)| (path.as_path(), &cell.place)).collect();
        let stamps = stamps::of_all(&files, folders.root())?;
        warn_of_aliases(&files, &stamps, folders.root())?;
        drop(files);
        let mut stamps = stamps.into_iter();
        let lane = |(row, paths): (&Row, Vec<_>)| {
            // Left to itself, it would have room for four.
            let mut files = Vec::with_capacity(paths.len());
            files.extend(paths.into_iter().zip(&mut stamps));
            let (name, source) = (row.lane.clone(), self.source);
            Lane { sample: row.sample, name, format: row.format, files, source, numbering: None }
        };
        Ok(found.into_iter().map(lane).collect())
    }

    /// Those files of some `sets` that are there, with or without their mates.
    pub fn files_left(sets: &[Self], folders: &Folders) -> Result<Vec<LaneFile>> {
        let mut found = Vec::new();
        for set in sets {
            let matches = set.matches(folders, DeadLinks::Skip)?;
            let left = stamps::of_those_left(&set.with_places(&matches), folders.root())?;
            found.extend(left.into_iter().map(|file| LaneFile { file, source: set.source }));
        }
        Ok(found)
    }

    /// Whether none of the files of some `sets` is there. A pattern's frozen names count as there, unless they
    /// are links that lead nowhere.
    pub fn are_gone(sets: &[Self], folders: &Folders) -> Result<bool> {
        for set in sets {
            for (cell, paths) in set.cells().zip(set.matches(folders, DeadLinks::Skip)?) {
                for path in paths.iter().filter(|&it| it != Path::new(&cell.text)) {
                    if !folders.is_dead_link(path)? {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(Self::files_left(sets, folders)?.is_empty())
    }

    /// Fails if the launch has found a file of some `sets` that is not among those that are `left`. It may be out
    /// of sight only for a moment, so no evidence may take its place.
    pub fn check_none_has_gone_since_launch(
        sets: &[Self],
        left: &[LaneFile],
        folders: &Folders,
    ) -> Result<()> {
        let left = HashSet::<_>::from_iter(left.iter().map(|it| &it.file.0));
        let mut named = HashMap::new();
        for Cell { text, place } in sets.iter().flat_map(Self::cells) {
            for path in folders.at_launch(text, &mut named)? {
                if !left.contains(&path) && folders.was_file_at_launch(text, &path)? {
                    let path = folders.root().join(path);
                    return Err(io::Error::from(io::ErrorKind::NotFound))
                        .with_context(|| format!("{place}: cannot read {}", path.display()))
                        .context("reads have gone since the launch, before they could be compared with their evidence. If you have archived them, run the same command again");
                }
            }
        }
        Ok(())
    }

    /// Whether one of its cells ends as a `path` does. Another sheet may have spelt that from another folder.
    pub fn may_name(&self, path: &Path) -> bool {
        fn backwards(path: &Path) -> impl Iterator<Item = &str> {
            path.components().rev().map_while(|step| match step {
                Component::Normal(name) => name.to_str(),
                _ => None,
            })
        }
        let agree = |(step, name): (&str, &str)| {
            step == name || Pattern::new(step).is_ok_and(|it| it.matches_with(name, options()))
        };
        self.cells().any(|cell| backwards(cell.text.as_ref()).zip(backwards(path)).all(agree))
    }

    /// Refuses to let `what` stand for some `sets`, if its count of `files` contradicts their `lanes` cells.
    pub fn check_lanes_allow(
        sets: &[Self],
        files: usize,
        what: &Path,
        folders: &Folders,
    ) -> Result<()> {
        let rows = || sets.iter().flat_map(|set| &set.rows);
        let Some(counted) = rows().find(|row| row.lanes.is_some()) else { return Ok(()) };
        let mut least = 0;
        for row in rows() {
            let found = folders.expand(&row.files[0].text, DeadLinks::Skip)?.len();
            least += row.lanes.map_or(found.max(1), |it| it.get()) * row.files.len();
        }
        let is_exact = rows().all(|row| row.lanes.is_some() || row.is_plain());
        ensure!(
            files == least || files > least && !is_exact,
            "{}: by its `lanes` the sample has {least} files, and {} was made from {files}. Check that every \
             file system is mounted, and that all lanes have come",
            counted.files[0].place,
            what.display()
        );
        Ok(())
    }

    /// The deepest folder that has all files of some `sets`, from the sheet's.
    pub fn common_folder(sets: &[Self]) -> PathBuf {
        let folder_of = |cell: &Cell| {
            let steps = Path::new(&cell.text).parent().into_iter().flatten();
            PathBuf::from_iter(steps.take_while(|it| !is_pattern(&it.to_string_lossy())))
        };
        let common = |a: PathBuf, b: PathBuf| {
            a.iter().zip(&b).take_while(|(a, b)| a == b).map(|it| it.0).collect()
        };
        sets.iter().flat_map(Self::cells).map(folder_of).reduce(common).unwrap_or_default()
    }

    /// The ways to spell each pattern of `sets`.
    pub fn aliases(sets: &[Self], folders: &Folders) -> Result<Vec<Alias>> {
        let folder = origin::canonical(folders.root())?;
        let patterns = sets.iter().flat_map(|set| &set.rows).filter(|row| !row.is_plain());
        Ok(patterns.flat_map(|row| row.aliases(&folder)).collect())
    }

    fn cells(&self) -> impl Iterator<Item = &Cell> {
        self.rows.iter().flat_map(|row| &row.files)
    }

    /// The paths that each cell stands for.
    fn matches(&self, folders: &Folders, dead_links: DeadLinks) -> Result<Vec<Vec<PathBuf>>> {
        let expand = |cell: &Cell| {
            folders.expand(&cell.text, dead_links).with_context(|| cell.place.to_string())
        };
        let matches = self.cells().map(expand).collect::<Result<Vec<_>>>()?;
        self.refuse_twins(&self.with_places(&matches), folders.root())?;
        Ok(matches)
    }

    fn with_places<'a>(&'a self, matches: &'a [Vec<PathBuf>]) -> Vec<(&'a Path, &'a Place)> {
        let each = matches.iter().zip(self.cells());
        each.flat_map(|(paths, cell)| paths.iter().map(|path| (&**path, &cell.place))).collect()
    }

    /// Plain paths have been held against each other already, when the sheet was read.
    fn refuse_twins(&self, files: &[(&Path, &Place)], root: &Path) -> Result<()> {
        let mut seen = HashSet::new();
        for &(path, place) in files {
            ensure!(seen.insert(path), "{place}: {} is listed twice", path.display());
        }
        for rival in &self.rivals {
            let root = &Root::new(root);
            let names = Glob::new(root, &rival.text).matcher(root);
            if let Some((path, place)) = files.iter().find(|(path, _)| names(path)) {
                bail!("{place}: {} is listed twice, here and on {}", path.display(), rival.place);
            }
        }
        Ok(())
    }
}

/// The paths of each lane that a row stands for, given the `matches` of each of its cells.
fn lanes_of(row: &Row, matches: Vec<Vec<PathBuf>>, root: &Path) -> Result<Vec<Vec<PathBuf>>> {
    for (Cell { text, place }, paths) in row.files.iter().zip(&matches) {
        ensure!(!paths.is_empty(), "{place}: no file matches {}", root.join(text).display());
    }
    if let (Some(lanes), Some((Cell { text, place }, paths))) =
        (row.lanes, row.files.iter().zip(&matches).next())
    {
        ensure!(
            paths.len() == lanes.get(),
            "{place}: {} matches {} files, and the row's `lanes` is {lanes}. Check that every file \
             system is mounted, and that all lanes have come",
            root.join(text).display(),
            paths.len()
        );
    }
    match <[_; 2]>::try_from(matches) {
        Ok(both) => mates::pair([0, 1].map(|mate| &*row.files[mate].text), both)
            .with_context(|| row.files[1].place.to_string()),
        Err(singles) => Ok(singles.into_iter().flatten().map(|path| vec![path]).collect()),
    }
}

/// How many steps the first patterns of these rows all start with.
fn shared_steps(rows: &[Row], root: &Path) -> usize {
    let patterns = || rows.iter().filter(|row| !row.is_plain()).map(|row| row.full_path(root));
    let Some(first) = patterns().next() else { return 0 };
    let shared = |other: PathBuf| first.iter().zip(&other).take_while(|(a, b)| a == b).count();
    patterns().map(shared).min().unwrap_or(0)
}

/// One file may have two paths, by way of a link or `..`. That is allowed, but seldom meant.
fn warn_of_aliases(files: &[(&Path, &Place)], stamps: &[FileStamp], root: &Path) -> Result<()> {
    let (mut sorted, mut by_inode) = (Vec::from_iter(stamps), HashMap::new());
    sorted.sort_unstable();
    let repeated =
        HashSet::<_>::from_iter(sorted.windows(2).filter(|it| it[0] == it[1]).map(|it| it[0]));
    let is_in_doubt = |stamp: &FileStamp| stamp.bytes > 0 && repeated.contains(stamp);
    for (&(path, place), _) in files.iter().zip(stamps).filter(|(_, stamp)| is_in_doubt(stamp)) {
        let found = fs::metadata(root.join(path))
            .with_context(|| format!("{place}: cannot read {}", path.display()))?;
        if let Some(other) = by_inode.insert((found.dev(), found.ino()), path) {
            let (path, other) = (path.display(), other.display());
            print_line(&format!(
                "logstep: warning: {place}: {path} is the file {other}, so its reads come twice"
            ));
            break;
        }
    }
    Ok(())
}
