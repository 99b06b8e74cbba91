//! The sheet's optional columns about the person: `sex`, which sarek once called `gender`, and
//! `status`.

use anyhow::{Result, bail, ensure};
use csv::StringRecord;
use derive_more::Display;
use serde::{Deserialize, Serialize};

use super::{
    Place,
    headings::{Column, Headings},
};

/// A sample's sex chromosomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display)]
pub enum Sex {
    /// `XX`
    #[display("XX")]
    Female,
    /// `XY`
    #[display("XY")]
    Male,
    /// `NA`, an empty cell, or no such column.
    #[default]
    #[display("NA")]
    Unknown,
}

/// Reads those columns, row by row.
pub(super) struct Phenotypes {
    sex_columns: [Option<Column>; 2],
    status_column: Option<Column>,
    /// For each sample, its sex and the line that gave it.
    sexes: Vec<(Sex, u64)>,
    /// The first thing that seems to give a sex, but is ignored.
    ignored: Option<String>,
}

impl Phenotypes {
    pub fn new(headings: &Headings) -> Self {
        let lookalike = headings.ignored_with(&["sex", "gender", "karyotype"]);
        Self {
            sex_columns: ["sex", "gender"].map(|heading| headings.find(heading)),
            status_column: headings.find("status"),
            sexes: Vec::new(),
            ignored: lookalike.map(|heading| format!("the column `{heading}`")),
        }
    }

    /// Checks a row of sample `number`. One row that gives a sample's sex is enough.
    pub fn read(&mut self, row: &StringRecord, line: u64, number: u32, name: &str) -> Result<()> {
        let cell = |column: Option<Column>| {
            let (column, heading) = column?;
            Some((row.get(column)?, Place::new(line, column, heading)))
        };
        match cell(self.status_column) {
            None | Some(("" | "0", _)) => {}
            Some(("1", place)) => bail!(
                "{place}: status 1 marks {name} as a tumour, and logstep is not a somatic caller: \
                 it calls germline variants only. Remove the row"
            ),
            Some((other, place)) => bail!("{place}: the status must be 0, not {other:?}"),
        }

        self.sexes.resize(self.sexes.len().max(number as usize + 1), Default::default());
        for (text, place) in self.sex_columns.into_iter().filter_map(cell) {
            let sex = match text.to_ascii_uppercase().as_str() {
                "XX" => Sex::Female,
                "XY" => Sex::Male,
                "NA" | "" => continue,
                // Such a column may be about something other than chromosomes.
                _ if place.heading == "gender" => {
                    self.ignored.get_or_insert_with(|| format!("{text:?} at {place}"));
                    continue;
                }
                _ => bail!("{place}: the sex must be XX, XY or NA, not {text:?}"),
            };
            let (known, since) = self.sexes[number as usize];
            ensure!(
                known == Sex::Unknown || known == sex,
                "{place}: line {since} says that {name} is {known}, not {sex}"
            );
            self.sexes[number as usize] = (sex, line);
        }
        Ok(())
    }

    /// Each sample's sex, and a warning if one is unknown that the sheet may have meant to give.
    pub fn finish(self) -> (Vec<Sex>, Option<String>) {
        let sexes: Vec<_> = self.sexes.into_iter().map(|(sex, _)| sex).collect();
        let warning = self.ignored.filter(|_| sexes.contains(&Sex::Unknown)).map(|what| {
            format!(
                "{what} of the sheet is ignored, and the X of a sample of unknown sex is called as \
                 diploid. Give XX or XY in a column `sex`"
            )
        });
        (sexes, warning)
    }
}
