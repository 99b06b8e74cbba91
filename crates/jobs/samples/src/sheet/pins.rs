//! The columns `evidence` and `was`, by which a row names a sample's evidence in place of its reads.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use super::{
    Cell,
    headings::{Column, Headings},
};

/// The checksum of a sample's evidence. It is the same in every copy, and under any name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Display)]
#[display("{_0:032x}")]
pub struct EvidenceId(u128);

/// What those columns say of one sample.
#[derive(Clone, Debug, Default)]
pub struct Pin {
    /// There is none if its rows name reads.
    pub id: Option<EvidenceId>,
    /// The name that its evidence was made under, or nothing.
    pub was: String,
    /// That of the sample's first row.
    pub line: u64,
}

/// Reads those columns, row by row.
pub(super) struct Pins {
    evidence: Option<Column>,
    was: Option<Column>,
    /// By sample.
    pub all: Vec<Pin>,
}

impl FromStr for EvidenceId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_id = text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit());
        ensure!(
            is_id,
            "{text:?} is no id of evidence, which has 32 hexadecimal digits: take it from an \
             output's samples.csv, or from `logstep pin`"
        );
        Ok(Self(u128::from_str_radix(text, 16)?))
    }
}

impl Pins {
    pub fn new(headings: &Headings) -> Self {
        Self { evidence: headings.find("evidence"), was: headings.find("was"), all: Vec::new() }
    }

    /// Checks a row of sample `number`, whose cells `cell` gives. Says whether it names evidence.
    pub fn read(&mut self, cell: impl Fn(Column) -> Cell, line: u64, number: u32) -> Result<bool> {
        let filled = |column: Option<Column>| column.map(&cell).filter(|it| !it.text.is_empty());
        let parse = |Cell { text, place }| text.parse().with_context(|| place.to_string());
        let id = filled(self.evidence).map(parse).transpose()?;
        match self.all.get(number as usize) {
            None => self.all.push(Pin { id, was: String::new(), line }),
            Some(first) => ensure!(
                first.id.is_none() && id.is_none(),
                "line {line}: line {} has this sample too, and one with `evidence` has only one row. \
                 To add reads to it, name all of its reads instead",
                first.line
            ),
        }
        if let Some(Cell { text, place }) = filled(self.was) {
            let was = &mut self.all[number as usize].was;
            ensure!(
                was.is_empty() || *was == text,
                "{place}: an earlier row says {was}, not {text}"
            );
            *was = text;
        }
        Ok(id.is_some())
    }
}
