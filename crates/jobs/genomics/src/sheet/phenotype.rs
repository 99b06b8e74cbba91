//! The sheet's optional columns about the person: `sex` and `status`.

use std::fmt;

use anyhow::{Result, bail, ensure};
use csv::StringRecord;
use serde::{Deserialize, Serialize};

use super::Place;

/// A sample's sex chromosomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sex {
    /// `XX`
    Female,
    /// `XY`
    Male,
    /// `NA`, an empty cell, or no such column.
    #[default]
    Unknown,
}

/// Reads those columns, row by row.
pub(super) struct Phenotypes {
    sex_column: Option<usize>,
    status_column: Option<usize>,
    /// For each sample, its sex and the line that gave it.
    sexes: Vec<(Sex, u64)>,
}

impl Phenotypes {
    pub fn new(header: &StringRecord) -> Self {
        let column = |heading| header.iter().position(|found| found.eq_ignore_ascii_case(heading));
        Self { sex_column: column("sex"), status_column: column("status"), sexes: Vec::new() }
    }

    /// Checks a row of sample `number`. One row that gives a sample's sex is enough.
    pub fn read(&mut self, row: &StringRecord, line: u64, number: u32, name: &str) -> Result<()> {
        let cell = |column: Option<usize>, heading| {
            column.and_then(|column| Some((row.get(column)?, Place::new(line, column, heading))))
        };
        match cell(self.status_column, "status") {
            None | Some(("" | "0", _)) => {}
            Some(("1", place)) => bail!(
                "{place}: status 1 marks {name} as a tumour, and logstep is not a somatic caller: \
                 it calls germline variants only. Remove the row"
            ),
            Some((other, place)) => bail!("{place}: the status must be 0, not {other:?}"),
        }

        self.sexes.resize(self.sexes.len().max(number as usize + 1), Default::default());
        let Some((text, place)) = cell(self.sex_column, "sex") else { return Ok(()) };
        let sex = match text.to_ascii_uppercase().as_str() {
            "XX" => Sex::Female,
            "XY" => Sex::Male,
            "NA" | "" => return Ok(()),
            _ => bail!("{place}: the sex must be XX, XY or NA, not {text:?}"),
        };
        let (known, since) = self.sexes[number as usize];
        ensure!(
            known == Sex::Unknown || known == sex,
            "{place}: line {since} says that {name} is {known}, not {sex}"
        );
        self.sexes[number as usize] = (sex, line);
        Ok(())
    }

    pub fn into_sexes(self) -> Vec<Sex> {
        self.sexes.into_iter().map(|(sex, _)| sex).collect()
    }
}

impl fmt::Display for Sex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Female => "XX",
            Self::Male => "XY",
            Self::Unknown => "NA",
        })
    }
}
