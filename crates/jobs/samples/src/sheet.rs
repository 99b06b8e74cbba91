//! The sample sheet, in nf-core/sarek's format: which files hold whose reads.

mod file_columns;
mod files;
mod headings;
mod lane;
mod mates;
mod origin;
mod overlap;
mod pattern;
mod phenotype;
mod pins;
mod read_group;
mod row_set;
mod search;
mod stamps;
#[cfg(test)]
mod tests;
pub mod writer;

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    io::Read,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use self::{
    file_columns::FileColumns, headings::Headings, overlap::Glob, phenotype::Phenotypes, pins::Pins,
};
pub use logstep_reads::Library;

pub use self::{
    files::Files,
    lane::{Format, Lane, Numbering},
    origin::{Digest, Inventory, LaneFile, Paths, Roll, Version, way_between},
    pattern::{Folders, is_absence},
    phenotype::Sex,
    pins::{EvidenceId, Pin},
    read_group::{ReadGroup, ReadOrigin},
    row_set::RowSet,
};

/// What a sheet says. Its files have not been looked for: see [`Sheet::row_sets`].
#[derive(Debug)]
pub struct Sheet {
    /// In order of first appearance.
    pub samples: Vec<String>,
    /// Whose each sample is.
    pub patients: Vec<String>,
    /// Each sample's sex.
    pub sexes: Vec<Sex>,
    /// Which evidence each sample names, if any.
    pub pins: Vec<Pin>,
    /// Those that name reads. By sample, then by path, so that their order in the sheet does not matter.
    pub rows: Vec<Row>,
    /// Says that something which seems to give sexes is ignored.
    pub warning: Option<String>,
    /// Where relative paths start.
    folder: PathBuf,
}

/// One lane or, with a pattern, any number of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// Its place in [`Sheet::samples`].
    pub sample: u32,
    /// Its [`ReadGroup`], as text.
    pub lane: String,
    format: Format,
    files: Vec<Cell>,
    /// How many lanes it must stand for, if the sheet says.
    lanes: Option<NonZeroUsize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Cell {
    text: String,
    place: Place,
}

#[derive(Clone, Debug, Serialize, Deserialize, Display)]
#[display("line {line}, column {} ({heading})", column + 1)]
struct Place {
    line: u64,
    column: usize,
    heading: Cow<'static, str>,
}

/// Why a sample with a gVCF may have no other file.
pub const ONE_GVCF: &str =
    "a sample with a gVCF has only that one file. Join the parts of one with `bcftools concat`";

/// The headings end within so many.
const HEADER_BYTES: u64 = 1 << 20;

impl Sheet {
    /// Reads the sheet at `path`, and no other file.
    pub fn read(path: &Path) -> Result<Self> {
        let (unreadable, named) =
            (|| format!("cannot read {}", path.display()), || path.display().to_string());
        let (mut file, mut text) = (crate::text::open(path).with_context(unreadable)?, Vec::new());
        // A wrong file is refused by its first line, however large it is.
        file.by_ref().take(HEADER_BYTES).read_to_end(&mut text).with_context(unreadable)?;
        Headings::read(&text).and_then(|(it, _)| FileColumns::new(&it)).with_context(named)?;
        file.read_to_end(&mut text).with_context(unreadable)?;
        Self::parse(&text, &folder_of(path)).with_context(named)
    }

    /// Its rows, in order, in sets whose files can be found apart from all others.
    pub fn row_sets(&self) -> Vec<RowSet> {
        RowSet::all(&self.rows, &self.folder)
    }

    /// The same, for each sample. One that names evidence has none.
    pub fn sets_by_sample(&self) -> Vec<Vec<RowSet>> {
        let mut all = Vec::from_iter(self.samples.iter().map(|_| Vec::new()));
        self.row_sets().into_iter().for_each(|set| all[set.sample() as usize].push(set));
        all
    }

    /// The rows of one `sample`.
    pub fn rows_of(&self, sample: u32) -> &[Row] {
        let rows = &self.rows[self.rows.partition_point(|row| row.sample < sample)..];
        &rows[..rows.partition_point(|row| row.sample == sample)]
    }

    /// The first sample that it gives as a gVCF.
    pub fn first_with_gvcf(&self) -> Option<&str> {
        self.rows.iter().find(|it| it.is_gvcf()).map(|it| &*self.samples[it.sample as usize])
    }

    fn parse(text: &[u8], folder: &Path) -> Result<Self> {
        let (names, phenotypes, pins, mut rows) = read_rows(text)?;
        let (sexes, warning) = phenotypes.finish();
        let (samples, patients) = names.into_iter().unzip();
        let (mut seen, root) = (HashSet::new(), overlap::Root::new(folder));
        for Cell { text, place } in rows.iter().flat_map(|row| &row.files) {
            ensure!(seen.insert(Glob::new(&root, text)), "{place}: {text} is listed twice");
        }
        rows.sort_by(|a, b| (a.sample, a.first_path()).cmp(&(b.sample, b.first_path())));
        for own in
            rows.chunk_by(|a, b| a.sample == b.sample).filter(|it| it.iter().any(Row::is_gvcf))
        {
            if let [one, other, ..] = own {
                let [first, second] = [one, other].map(|it| it.files[0].place.line);
                bail!(
                    "line {}: line {} has this sample too, and {ONE_GVCF}",
                    first.max(second),
                    first.min(second)
                );
            }
        }
        Ok(Self {
            samples,
            patients,
            sexes,
            pins: pins.all,
            rows,
            warning,
            folder: folder.to_owned(),
        })
    }
}

/// Where the relative paths of the sheet at `path` start.
pub fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name("")
}

impl Row {
    /// The files that it names one by one, unless they are FASTQ. Only those can lie in an output.
    pub fn named_results(&self) -> impl Iterator<Item = &str> {
        let cells = self.files.iter().filter(|_| self.format != Format::Fastq);
        cells.map(|it| &*it.text).filter(|it| !pattern::is_pattern(it))
    }

    /// Whether its reads can have no alignments.
    pub fn is_fastq(&self) -> bool {
        self.format == Format::Fastq
    }

    /// Whether it names a gVCF in place of reads.
    pub fn is_gvcf(&self) -> bool {
        self.format == Format::Gvcf
    }

    fn first_path(&self) -> &Path {
        Path::new(self.files.first().map_or("", |cell| &cell.text))
    }

    /// Its first path from the root of the file system, which is the same however the sheet spells it.
    fn full_path(&self, root: &Path) -> PathBuf {
        let path = root.join(self.first_path());
        origin::tidy(&std::path::absolute(&path).unwrap_or(path))
    }

    /// See [`origin::Source::own_steps`]. They start at the first wildcard or, if that is earlier, after the
    /// `shared` steps with which all patterns of its sample start.
    fn own_steps(&self, shared: usize, root: &Path) -> usize {
        if self.is_plain() {
            return 1;
        }
        let steps = |cell: &Cell| pattern::tail(cell.text.as_ref()).iter().count();
        self.files
            .iter()
            .map(steps)
            .fold(self.full_path(root).iter().skip(shared).count(), usize::max)
    }

    fn is_plain(&self) -> bool {
        !self.files.iter().any(|cell| pattern::is_pattern(&cell.text))
    }
}

impl Cell {
    /// The number in it, unless it is empty.
    fn count(&self) -> Result<Option<NonZeroUsize>> {
        let Self { text, place } = self;
        let count = (!text.is_empty()).then(|| text.parse()).transpose();
        count.ok().with_context(|| {
            format!("{place}: {text:?} is no number of lanes: give one, or leave it empty")
        })
    }
}

impl Place {
    fn new(line: u64, column: usize, heading: &'static str) -> Self {
        Self { line, column, heading: heading.into() }
    }
}

/// A sample's name, and its patient's.
type Names = (String, String);

fn read_rows(text: &[u8]) -> Result<(Vec<Names>, Phenotypes, Pins, Vec<Row>)> {
    let (headings, mut reader) = Headings::read(text)?;
    let expected = reader.byte_headers()?.len();
    let columns = [headings.require("patient")?, headings.require("sample")?];
    let file_columns = FileColumns::new(&headings)?;

    let (mut samples, mut rows) = (Vec::new(), Vec::new());
    let (mut phenotypes, mut pins) = (Phenotypes::new(&headings), Pins::new(&headings));
    let mut known: HashMap<String, (u32, Cell)> = HashMap::new();
    let mut lines = LineCounter { text, at: 0, line: 1 };
    for record in reader.byte_records() {
        let record = record?;
        let line = lines.line_of(record.position().map_or(0, |at| at.byte() as usize));
        let record = csv::StringRecord::from_byte_record_lossy(record);
        if record.iter().all(str::is_empty) {
            continue;
        }
        refuse_swallowed_rows(&record, line, headings.separator)?;
        ensure!(
            !record[0].starts_with('#'),
            "line {line}, column 1: a sheet has no comments: delete the row, or take out its `#`"
        );
        let fields = record.len();
        ensure!(fields <= expected, "line {line}, column {}: it has no heading", expected + 1);
        let cell = |(column, heading)| Cell {
            text: record.get(column).unwrap_or_default().to_owned(),
            place: Place::new(line, column, heading),
        };
        let [patient, sample] = columns.map(cell);
        for cell in [&patient, &sample] {
            let is_utf_8 = !cell.text.contains(char::REPLACEMENT_CHARACTER);
            ensure!(is_utf_8, "{}: it is not in UTF-8: save the sheet as that", cell.place);
            ensure!(!cell.text.is_empty(), "{}: it is empty", cell.place);
        }
        let printable = !sample.text.contains(char::is_control);
        ensure!(printable, "{}: a VCF cannot name a sample {:?}", sample.place, sample.text);

        let (place, claimed) = (patient.place.clone(), patient.text.clone());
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
        if pins.read(cell, line, *number)? {
            file_columns.check_are_empty(cell)?;
            continue;
        }
        let (format, files) = file_columns.read(cell)?;
        let is_single = format == Format::Fastq && files.len() == 1;
        ensure!(
            fields == expected || !is_single || !may_hold_mate(&record, &files[0]),
            "line {line}: it has {fields} cells for the {expected} headings: fill in the one that is \
             missing, or for single reads add a comma for each empty cell at its end"
        );
        let optional = |heading| headings.find(heading).and_then(|(column, _)| record.get(column));
        let cells = ["lane", "library", "platform"].map(|it| optional(it).unwrap_or_default());
        let read_group = ReadGroup::new(cells).with_context(|| format!("line {line}"))?;
        let lanes = headings.find("lanes").map(cell).map(|it| it.count()).transpose()?.flatten();
        rows.push(Row { sample: *number, lane: read_group.to_string(), format, files, lanes });
    }
    ensure!(!samples.is_empty(), "line 2: the sheet lists no files");
    Ok((samples, phenotypes, pins, rows))
}

/// Whether another cell ends as `file` does, or as FASTQ files do. With a cell left out before a pair
/// of files, the second would pass for single reads.
fn may_hold_mate(record: &csv::StringRecord, file: &Cell) -> bool {
    let others = record.iter().enumerate().filter(|&(column, _)| column != file.place.column);
    others.map(|(_, text)| text).any(|text| {
        Path::new(text).extension() == Path::new(&file.text).extension()
            || [".fq", ".fastq"].iter().any(|suffix| text.contains(suffix))
    })
}

/// A quote that is not closed takes the rows after it into its cell. A note may run over several
/// lines too, but seldom has on one of them the two separators that every row has.
fn refuse_swallowed_rows(record: &csv::StringRecord, line: u64, separator: u8) -> Result<()> {
    let may_be_row = |text: &str| text.matches(char::from(separator)).count() >= 2;
    let has_rows =
        |cell: &str| cell.contains(['\n', '\r']) && cell.split(['\n', '\r']).any(may_be_row);
    match record.iter().position(has_rows) {
        Some(column) => bail!(
            "line {line}, column {}: the cell runs on into the next line: close its quote, or take \
             out its line break",
            column + 1
        ),
        None => Ok(()),
    }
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
        let ends_line = |&at: &usize| !self.text[at..].starts_with(b"\r\n");
        let breaks = memchr::memchr2_iter(b'\n', b'\r', &self.text[self.at..start]);
        self.line += breaks.map(|at| self.at + at).filter(ends_line).count() as u64;
        self.at = start;
        self.line
    }
}
