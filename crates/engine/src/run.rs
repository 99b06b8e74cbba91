//! The engine's entry point.

use std::{path::Path, process::ExitCode, sync::Arc};

use logstep_api::Job;
use logstep_host as host;
use logstep_io::process;
use logstep_launcher::options::ClusterOptions;
use logstep_node as node;
use logstep_state::JobSpec;

use crate::{dry_run, serial};

/// Runs a job as the options say, and reports any failure on stderr.
///
/// The process starts its nodes by running its own command line again, so call this early, and do
/// nothing before it that must happen only once.
pub fn run(job: impl Job, output: &Path, options: &ClusterOptions) -> ExitCode {
    let status = JobSpec::new(Arc::new(job), output, options).and_then(|spec| {
        if options.dry_run {
            return dry_run::run(&spec).map(|()| ExitCode::SUCCESS);
        }
        if options.serial {
            return process::leaving_none(|| serial::run(&spec)).map(|()| ExitCode::SUCCESS);
        }
        Ok(host::run(spec.clone(), async |bootstrap| node::run(spec, bootstrap).await))
    });
    status.unwrap_or_else(|error| {
        process::print_line(&format!("logstep: {error:#}"));
        ExitCode::FAILURE
    })
}
