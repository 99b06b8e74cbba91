//! The file of `--without`.

use std::{collections::HashSet, io, path::Path};

use anyhow::{Context, Result};
use logstep_io::fs::unreadable;

/// The patients that are left out.
#[derive(Default)]
pub(super) struct Withdrawals<'a>(HashSet<&'a str>);

impl<'a> Withdrawals<'a> {
    /// Each line must be the whole name of one of the `patients`. A slip must not leave somebody in a release.
    pub fn read(path: &Path, patients: &HashSet<&'a str>) -> Result<Self> {
        let text = crate::text::open(path).and_then(|it| Ok(io::read_to_string(it)?));
        let text = text.with_context(|| unreadable(path))?;
        let patient = |line: &str| {
            // A spreadsheet saves a column with quotes, and with separators for the empty ones beside it.
            let bare = line
                .trim_end_matches([',', ';', '\t'])
                .trim_matches('"')
                .trim()
                .replace("\"\"", "\"");
            let found = patients.get(line).or(patients.get(&*bare)).copied();
            (!bare.is_empty()).then(|| {
                found.with_context(|| {
                    format!(
                        "--without {}: no sheet has a patient {line:?}. Give one name a line, as it is in the column \
                         `patient`, and take out anyone who has been left out before",
                        path.display()
                    )
                })
            })
        };
        Ok(Self(
            text.split(['\n', '\r']).map(str::trim).filter_map(patient).collect::<Result<_>>()?,
        ))
    }

    pub fn has(&self, patient: &str) -> bool {
        self.0.contains(patient)
    }
}
