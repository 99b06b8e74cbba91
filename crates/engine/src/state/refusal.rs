//! Refusing to go on from saved work that no longer fits the command.

use std::path::Path;

use anyhow::{Error, Result, anyhow};

/// Differences that a refusal spells out.
const SHOWN: usize = 5;

/// Fails unless there are no differences.
pub fn refuse(state: &Path, differences: Vec<String>) -> Result<()> {
    if differences.is_empty() { Ok(()) } else { Err(refusal(state, differences)) }
}

pub fn refusal(state: &Path, mut differences: Vec<String>) -> Error {
    if differences.len() > SHOWN {
        let more = differences.split_off(SHOWN).len();
        differences.push(format!("and {more} more"));
    }
    anyhow!(
        "cannot resume from {}, because the job has changed:\n  {}\n\
         Undo that, or start again with another --output and --state, or with that folder removed.",
        state.display(),
        differences.join("\n  ")
    )
}
