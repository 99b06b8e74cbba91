//! Writing a pinned sheet.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use glob::Pattern;

use super::{EvidenceId, ReadGroup, Row, Sex, origin::tidy, pattern::is_pattern};

/// The name of the pinned sheet in every output.
pub const PINNED_SHEET: &str = "samples.csv";

const HEADINGS: [&str; 5] = ["patient", "sex", "sample", "evidence", "was"];

/// One sample of a sheet that is to be written.
pub struct Entry<'a> {
    /// Whose it is.
    pub patient: &'a str,
    /// Its sex.
    pub sex: Sex,
    /// Its name.
    pub sample: &'a str,
    /// What it is made from.
    pub basis: Basis<'a>,
}

/// What a sample's rows name.
pub enum Basis<'a> {
    /// This evidence, with the name that it was made under if that is another.
    Evidence(EvidenceId, &'a str),
    /// The files of these rows. Their relative paths are put behind this folder.
    Reads(&'a [Row], &'a Path),
}

/// The text of a sheet. It has columns for reads only if some sample needs them.
pub fn write(entries: &[Entry]) -> Result<Vec<u8>> {
    let mut more = BTreeSet::new();
    for entry in entries {
        if let Basis::Reads(rows, folder) = entry.basis {
            more.extend(
                rows.iter().flat_map(|row| cells_of(row, folder)).map(|(heading, _)| heading),
            );
        }
    }
    if more.contains("fastq_1") {
        more.insert("fastq_2");
    }
    let mut out = csv::Writer::from_writer(Vec::new());
    out.write_record(HEADINGS.iter().chain(&more))?;
    for Entry { patient, sex, sample, basis } in entries {
        let sex = sex.to_string();
        let mut write_row = |id: &str, was: &str, cells: &[(&str, String)]| {
            let cell = |heading| cells.iter().find(|it| it.0 == heading).map_or("", |it| &it.1);
            let first = [patient, &*sex, sample, id, was];
            out.write_record(first.into_iter().chain(more.iter().copied().map(cell)))
        };
        match basis {
            Basis::Evidence(id, was) => write_row(&id.to_string(), was, &[])?,
            Basis::Reads(rows, folder) => {
                rows.iter().try_for_each(|row| write_row("", "", &cells_of(row, folder)))?;
            }
        }
    }
    Ok(out.into_inner()?)
}

/// The cells of a row of reads that are not empty, with their headings.
fn cells_of<'a>(row: &'a Row, folder: &Path) -> Vec<(&'a str, String)> {
    let ReadGroup { lane, library, platform, .. } = ReadGroup::parse(&row.lane);
    let lanes = row.lanes.map(|count| count.to_string()).unwrap_or_default();
    let about = [("lane", lane), ("library", library), ("platform", platform), ("lanes", &lanes)];
    let about = about.into_iter().filter(|(_, text)| !text.is_empty());
    let folder = tidy(folder).to_string_lossy().into_owned();
    let files = row.files.iter().map(|cell| {
        let folder = if is_pattern(&cell.text) { &Pattern::escape(&folder) } else { &folder };
        (&*cell.place.heading, Path::new(folder).join(&cell.text).to_string_lossy().into_owned())
    });
    about.map(|(heading, text)| (heading, text.to_owned())).chain(files).collect()
}
