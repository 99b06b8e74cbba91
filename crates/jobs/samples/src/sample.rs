//! One sample of a campaign.

use std::collections::HashMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::sheet::{EvidenceId, Paths, Row, Sex, Sheet};

/// One column of the VCF.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sample {
    /// As in the sheet.
    pub name: String,
    /// Whose it is.
    pub patient: String,
    /// The column of its patient's first sample.
    pub person: usize,
    /// The same for those of its parents that `--ped` names and the cohort has.
    pub parents: Vec<usize>,
    /// As the sheet or the pedigree gives it.
    pub sex: Sex,
    /// The digests of its rows.
    pub paths: Paths,
    /// See [`Sheet::digest_of_libraries`].
    pub libraries: Option<u64>,
    /// The names of its lanes, ascending. Only `--cram` needs them.
    pub lanes: Vec<String>,
    /// That of its CRAM file.
    pub cram_version: logstep_cram::Version,
    /// The evidence that the sheet names in place of its reads. Its paths, libraries and lanes are then those that
    /// this was made from. A plan stores it after the study, which has the layout that earlier releases gave it.
    #[serde(skip)]
    pub pin: Option<EvidenceId>,
    /// Whether its reads come with no alignments that could be kept. A plan stores it as it does the pin.
    #[serde(skip)]
    pub has_fastq: bool,
}

impl Sample {
    /// Those of a `sheet`, as far as that alone tells.
    pub fn all(sheet: &Sheet) -> Result<Vec<Self>> {
        let mut people = HashMap::new();
        let sample = |(index, paths): (usize, Paths)| Self {
            person: *people.entry(&sheet.patients[index]).or_insert(index),
            parents: Vec::new(),
            name: sheet.samples[index].clone(),
            patient: sheet.patients[index].clone(),
            sex: sheet.sexes[index],
            paths,
            libraries: sheet.digest_of_libraries(index as u32),
            lanes: Vec::new(),
            cram_version: Default::default(),
            pin: sheet.pins[index].id,
            has_fastq: sheet.rows_of(index as u32).iter().any(Row::is_fastq),
        };
        Ok(sheet.paths()?.into_iter().enumerate().map(sample).collect())
    }

    /// Whether the sheet or the pedigree says how it is related to the one in an `earlier` column.
    pub fn is_declared_kin_of(&self, earlier: usize, samples: &[Self]) -> bool {
        let other = &samples[earlier];
        self.person == earlier
            || self.parents.contains(&other.person)
            || other.parents.contains(&self.person)
    }
}
