//! The way in.

use std::{path::Path, process::ExitCode, sync::Arc};

use crate::{Assignment, ClusterOptions, Job, serial};

/// Runs a job as the options say, and reports any failure on stderr.
pub fn run(job: impl Job, output: &Path, options: &ClusterOptions) -> ExitCode {
    match Assignment::new(Arc::new(job), output, options).and_then(|job| serial::run(&job)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("logstep: {error:#}");
            ExitCode::FAILURE
        }
    }
}
