//! Refusing to go on from saved work that no longer fits the command.

use std::path::{Path, PathBuf};

use anyhow::{Error, Result};

/// Differences that a refusal spells out.
const SHOWN: usize = 5;

const HAS_CHANGED: &str = "the job has changed";

/// The refusal of a job that has changed.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot resume from {}, because {HAS_CHANGED}:\n  {}\nUndo that, give --overwrite to do \
     again what no longer holds, or start again with another --output and --state.",
    state.display(),
    listed(differences.clone()).join("\n  ")
)]
struct Changed {
    state: PathBuf,
    differences: Vec<String>,
}

/// Fails unless there are no differences.
pub fn refuse(state: &Path, differences: Vec<String>) -> Result<()> {
    if differences.is_empty() { Ok(()) } else { Err(refusal(state, differences)) }
}

pub fn refusal(state: &Path, differences: Vec<String>) -> Error {
    Changed { state: state.to_owned(), differences }.into()
}

/// Whether an error is such a [`refusal`], though it may have come from another host as text.
pub fn is_of_a_change(error: &Error) -> bool {
    format!("{error:#}").contains(HAS_CHANGED)
}

/// The differences for which a check has refused. Any other failure stays one.
pub fn differences_in<T>(checked: Result<T>) -> Result<Vec<String>> {
    checked.map_or_else(|error| Ok(error.downcast::<Changed>()?.differences), |_| Ok(Vec::new()))
}

/// The first few, and a count of the rest.
pub fn listed(mut differences: Vec<String>) -> Vec<String> {
    if differences.len() > SHOWN {
        let more = differences.split_off(SHOWN).len();
        differences.push(format!("and {more} more"));
    }
    differences
}
