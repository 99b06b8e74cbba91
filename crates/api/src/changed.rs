//! How a job says that it is no longer the one that has finished.

use std::{error::Error, fmt};

/// The error of [`Job::plan_by_output`](crate::Job::plan_by_output) if the job has changed. It has a line
/// for each difference. `--overwrite` then runs the job again.
#[derive(Debug)]
pub struct Changed(pub Vec<String>);

impl fmt::Display for Changed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.join("; "))
    }
}

impl Error for Changed {}
