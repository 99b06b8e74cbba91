//! The engine's entry point.

use std::{path::Path, process::ExitCode, sync::Arc};

use anyhow::Result;
use logstep_api::Job;
use logstep_io::process;
use logstep_launcher::options::ClusterOptions;
use logstep_protocol::message::record::Launch;
use logstep_store::anchor::Anchor;

use crate::{
    JobSpec, dry_run,
    host::{self, Workload},
    launch::{self, Outset, peers::Peers},
    node, serial,
};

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

impl Workload for JobSpec {
    fn options(&self) -> &ClusterOptions {
        &self.options
    }

    fn state(&self) -> &Path {
        &self.state
    }

    fn job(&self) -> Option<&JobSpec> {
        Some(self)
    }

    fn prepare(&self, state: &Anchor, outset: Outset, peers: &mut Peers) -> Result<Launch> {
        launch::prepare(self, state, outset, peers)
    }

    fn check_command(&self, launch: &Launch) -> Result<()> {
        launch::check_settings(self, launch)?;
        launch::check_input_options(self, launch)
    }
}
