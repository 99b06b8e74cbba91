//! The sample sheet, in nf-core/sarek's format: which files hold whose reads.

mod pattern;
mod phenotype;
mod stamps;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, HashSet},
    fmt, fs, iter,
    num::NonZeroU64,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::FileStamp;
use logstep_engine::parallel;
use serde::{Deserialize, Serialize};

pub use self::phenotype::Sex;
use self::{pattern::Folders, phenotype::Phenotypes};
use crate::slice::Slice;

/// A sheet whose files have all been found.
#[derive(Debug)]
pub struct Sheet {
    /// In order of first appearance.
    pub samples: Vec<String>,
    /// Whose each sample is.
    pub patients: Vec<String>,
    /// Each sample's sex.
    pub sexes: Vec<Sex>,
    /// By sample, then by path, so that the order of the rows does not matter.
    pub lanes: Vec<Lane>,
}

/// One file of single reads, or two of mates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lane {
    /// Its place in [`Sheet::samples`].
    pub sample: u32,
    /// The `lane` of its row, which names its read group.
    pub name: String,
    /// Relative paths start from the sheet's folder.
    pub files: Vec<(PathBuf, FileStamp)>,
    /// How much of them is meant.
    pub slice: Slice,
}

impl Sheet {
    /// Reads the sheet at `path`, and stamps every file that it names.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, &folder_of(path)).with_context(|| path.display().to_string())
    }

    fn parse(text: &[u8], folder: &Path) -> Result<Self> {
        let (names, sexes, rows) = read_rows(text)?;
        let (samples, patients) = names.into_iter().unzip();
        let mut found = find_lanes(&rows, folder)?;
        refuse_twins(&found, folder)?;
        found.sort_by(|(a, left), (b, right)| (a.sample, left).cmp(&(b.sample, right)));
        let mut stamps = stamps::of_all(&files_of(&found).collect::<Vec<_>>(), folder)?.into_iter();
        let lane = |(row, paths): Found| Lane {
            sample: row.sample,
            name: row.lane.clone(),
            files: paths.into_iter().zip(&mut stamps).collect(),
            slice: Slice::WHOLE,
        };
        let lanes = found.into_iter().map(lane).collect();
        Ok(Self { samples, patients, sexes, lanes })
    }
}

impl Lane {
    /// Cuts it into tasks, of `size` if that is given.
    pub fn slices(self, size: Option<NonZeroU64>) -> impl Iterator<Item = Self> {
        let bytes = self.files.first().map_or(0, |(_, stamp)| stamp.bytes);
        Slice::all(bytes, size).map(move |slice| Self { slice, ..self.clone() })
    }
}

/// Where the relative paths of the sheet at `path` start.
pub fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name("")
}

struct Row {
    sample: u32,
    lane: String,
    files: Vec<Cell>,
}

struct Cell {
    text: String,
    place: Place,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    line: u64,
    column: usize,
    heading: &'static str,
}

impl Row {
    /// The paths of each lane that the row stands for.
    fn expand(&self, folders: &Folders) -> Result<Vec<Vec<PathBuf>>> {
        let expand = |cell: &Cell| folders.expand(&cell.text).context(cell.place);
        let firsts = expand(&self.files[0])?;
        let Some(cell) = self.files.get(1) else {
            return Ok(firsts.into_iter().map(|path| vec![path]).collect());
        };
        let seconds = expand(cell)?;
        if let Some(orphan) = pattern::first_without_mate(&firsts, &seconds) {
            let (place, ones, twos) = (cell.place, firsts.len(), seconds.len());
            bail!(
                "{place}: {twos} files for the {ones} of fastq_1: {} has no mate",
                orphan.display()
            );
        }
        Ok(firsts.into_iter().zip(seconds).map(|(first, second)| vec![first, second]).collect())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}, column {} ({})", self.line, self.column + 1, self.heading)
    }
}

/// A lane's paths, and the row that stands for it.
type Found<'r> = (&'r Row, Vec<PathBuf>);

fn find_lanes<'r>(rows: &'r [Row], folder: &Path) -> Result<Vec<Found<'r>>> {
    let folders = Folders::new(folder);
    let matches = rows.iter().zip(in_parallel(rows, |row| row.expand(&folders))?);
    Ok(matches.flat_map(|(row, lanes)| iter::repeat(row).zip(lanes)).collect())
}

fn refuse_twins(found: &[Found], folder: &Path) -> Result<()> {
    let mut seen = HashSet::new();
    for (path, place) in files_of(found) {
        ensure!(seen.insert(folder.join(path)), "{place}: {} is listed twice", path.display());
    }
    Ok(())
}

fn files_of<'f>(found: &'f [Found]) -> impl Iterator<Item = (&'f Path, &'f Place)> {
    let files = found.iter().flat_map(|(row, paths)| paths.iter().zip(&row.files));
    files.map(|(path, cell)| (path.as_path(), &cell.place))
}

/// A sample's name, and its patient's.
type Names = (String, String);

fn read_rows(text: &[u8]) -> Result<(Vec<Names>, Vec<Sex>, Vec<Row>)> {
    let mut reader =
        csv::ReaderBuilder::new().flexible(true).trim(csv::Trim::All).from_reader(text);
    let header = reader.headers().context("line 1")?.clone();
    let column = |heading: &'static str| {
        let column = header.iter().position(|found| found == heading).with_context(|| {
            format!(
                "line 1 has no column `{heading}`: it should be patient,sample,lane,fastq_1,fastq_2"
            )
        })?;
        anyhow::Ok((column, heading))
    };
    let columns = [column("patient")?, column("sample")?, column("fastq_1")?, column("fastq_2")?];

    let (mut samples, mut rows) = (Vec::new(), Vec::new());
    let mut phenotypes = Phenotypes::new(&header);
    let mut known: HashMap<String, (u32, Cell)> = HashMap::new();
    let mut lines = LineCounter { text, at: 0, line: 1 };
    for record in reader.records() {
        let record = record?;
        let line = lines.line_of(record.position().map_or(0, |at| at.byte() as usize));
        if record.iter().all(str::is_empty) {
            continue;
        }
        let (fields, expected) = (record.len(), header.len());
        ensure!(fields <= expected, "line {line}, column {}: it has no heading", expected + 1);
        let [patient, sample, first, second] = columns.map(|(column, heading)| Cell {
            text: record.get(column).unwrap_or_default().to_owned(),
            place: Place { line, column, heading },
        });
        for cell in [&patient, &sample, &first] {
            ensure!(!cell.text.is_empty(), "{}: it is empty", cell.place);
        }
        let printable = !sample.text.contains(char::is_control);
        ensure!(printable, "{}: a VCF cannot name a sample {:?}", sample.place, sample.text);

        let (place, claimed) = (patient.place, patient.text.clone());
        let (number, owner) = known.entry(sample.text.clone()).or_insert_with(|| {
            samples.push((sample.text.clone(), claimed.clone()));
            (samples.len() as u32 - 1, patient)
        });
        ensure!(
            owner.text == claimed,
            "{place}: line {} gives sample {} to patient {}, not {claimed}",
            owner.place.line,
            sample.text,
            owner.text
        );
        phenotypes.read(&record, line, *number, &sample.text)?;
        let files = [first, second].into_iter().filter(|cell| !cell.text.is_empty()).collect();
        let lane = column("lane").ok().and_then(|(column, _)| record.get(column));
        rows.push(Row { sample: *number, lane: lane.unwrap_or_default().to_owned(), files });
    }
    ensure!(!rows.is_empty(), "line 2: the sheet lists no files");
    Ok((samples, phenotypes.into_sexes(), rows))
}

/// The CSV reader's own count stops short of the blank lines before a record.
struct LineCounter<'a> {
    text: &'a [u8],
    at: usize,
    line: u64,
}

impl LineCounter<'_> {
    fn line_of(&mut self, record_byte: usize) -> u64 {
        let blank = self.text[record_byte..].iter().take_while(|byte| b"\r\n".contains(byte));
        let start = record_byte + blank.count();
        self.line += memchr::memchr_iter(b'\n', &self.text[self.at..start]).count() as u64;
        self.at = start;
        self.line
    }
}

/// Does `work` for many items at once, since on a network file system each mostly waits. The error
/// is that of the first item to fail.
fn in_parallel<T: Sync, U: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    const REQUESTS_IN_FLIGHT: usize = 32;
    parallel::map_on(REQUESTS_IN_FLIGHT, items, work).into_iter().collect()
}
