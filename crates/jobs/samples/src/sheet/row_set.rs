//! The rows that one process finds the files of: a pattern, or the plain rows of one sample.

use std::{
    collections::{HashMap, HashSet},
    fs, iter,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use glob::Pattern;
use logstep_api::{FileStamp, print_line};
use serde::{Deserialize, Serialize};

use super::{
    Cell, Files, Format, Lane, Place, Row,
    files::{OfSet, PathList},
    mates,
    origin::{self, Alias, LaneFile, Source},
    overlap::{self, Glob, Root},
    pattern::{DeadLinks, Folders, is_file, is_pattern, options},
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
        Ok(Files::find(std::slice::from_ref(self), folders)?.lanes().collect())
    }

    pub(super) fn find(&self, folders: &Folders) -> Result<OfSet<'_>> {
        let mut matches = self.matches(folders, DeadLinks::Refuse)?.into_iter();
        let (mut rows, mut paths) = (Vec::new(), PathList::default());
        for row in &self.rows {
            let own = matches.by_ref().take(row.files.len()).collect();
            let own = lane_by_lane(row, own, folders.root())?;
            rows.push((row, own.len() / row.files.len()));
            paths.extend(own);
        }
        let cells =
            rows.iter().flat_map(|&(row, lanes)| iter::repeat_n(&row.files, lanes).flatten());
        let files = Vec::from_iter(paths.iter().zip(cells).map(|(path, cell)| (path, &cell.place)));
        let stamps = stamps::of_all(&files, folders.root())?;
        warn_of_aliases(&files, &stamps, folders.root())?;
        Ok(OfSet { source: self.source, rows, paths, stamps })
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
        let named = sets.iter().flat_map(Self::cells);
        for Cell { text, place } in named {
            if is_file(&folders.root().join(text)).with_context(|| place.to_string())? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The paths that some `sets` stand for, unless any of those files is there.
    pub fn names_if_all_are_gone(sets: &[Self], folders: &Folders) -> Result<Option<Vec<PathBuf>>> {
        let mut names = Vec::new();
        for set in sets {
            let matches = set.matches(folders, DeadLinks::Skip)?;
            if !stamps::of_those_left(&set.with_places(&matches), folders.root())?.is_empty() {
                return Ok(None);
            }
            names.extend(matches.into_iter().flatten());
        }
        Ok(Some(names))
    }

    /// A cell of some `sets` that fits none of these `names` of files, or else a name that fits no cell. Folders do not
    /// count, since they may have been moved.
    pub fn first_misfit<'a>(sets: &'a [Self], names: &[&'a str]) -> Option<&'a str> {
        let last_step = |path: &'a str| path.rsplit('/').next().unwrap_or(path);
        let cells = Vec::from_iter(sets.iter().flat_map(Self::cells).map(|it| &*it.text));
        let plain = HashSet::<_>::from_iter(cells.iter().copied().map(last_step));
        let found = HashSet::<_>::from_iter(names.iter().copied().map(last_step));
        let pattern_of = |cell| Pattern::new(last_step(cell)).ok().filter(|_| is_pattern(cell));
        let fits = |pattern: &Pattern, name| pattern.matches_with(name, options());
        let patterns = Vec::from_iter(cells.iter().copied().filter_map(pattern_of));
        let finds_none = |&cell: &&'a str| {
            !found.contains(last_step(cell))
                && !pattern_of(cell).is_some_and(|it| found.iter().any(|name| fits(&it, name)))
        };
        let is_not_named = |&name: &&'a str| {
            !plain.contains(last_step(name)) && !patterns.iter().any(|it| fits(it, last_step(name)))
        };
        cells.iter().copied().find(finds_none).or_else(|| names.iter().copied().find(is_not_named))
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
        let (mut seen, has_several_cells) = (HashSet::new(), self.cells().nth(1).is_some());
        // One pattern finds each path once.
        for &(path, place) in files.iter().filter(|_| has_several_cells) {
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

/// The paths that a row stands for, with mates side by side, given the `matches` of each of its cells.
fn lane_by_lane(row: &Row, matches: Vec<Vec<PathBuf>>, root: &Path) -> Result<Vec<PathBuf>> {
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
            .map(|pairs| pairs.into_iter().flatten().collect())
            .with_context(|| row.files[1].place.to_string()),
        Err(mut singles) => Ok(singles.pop().unwrap_or_default()),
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
