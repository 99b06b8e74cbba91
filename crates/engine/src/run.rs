//! The engine's entry point.

use std::{path::Path, process::ExitCode, sync::Arc};

use anyhow::Result;
use logstep_api::Job;
use logstep_collective::view::Build;
use logstep_io::{fs, process};
use logstep_launcher::options::ClusterOptions;
use logstep_protocol::message::record::{EpochRecord, Launch, Sealed};
use logstep_store::anchor::Anchor;

use crate::{
    JobSpec, dry_run,
    host::{self, Workload, builds},
    launch::{
        self, Outset,
        look::{self, Look, Question},
        peers::Peers,
    },
    node, serial,
    state::{last_check, relocation::seal_of},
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

    fn output(&self) -> Option<&Path> {
        Some(&self.output)
    }

    fn shared_bytes(&self) -> u64 {
        let sizes = self.job.shared_files().into_iter().flat_map(fs::metadata);
        sizes.map(|metadata| metadata.len()).sum()
    }

    fn build(&self) -> Build {
        builds::named_in(&self.job.settings())
    }

    fn prepare(&self, state: &Anchor, outset: Outset, peers: &mut Peers) -> Result<Launch> {
        launch::prepare(self, state, outset, peers)
    }

    fn answer(&self, state: &Anchor, question: &Question) -> Option<Look> {
        look::answer(self, state, question)
    }

    fn check_input_options(&self, launch: &Launch) -> Result<()> {
        launch::check_input_options(self, launch)
    }

    fn check_inputs(&self, launch: &Launch) -> Result<()> {
        launch::check_inputs(self, launch)
    }

    fn check_visible_inputs(&self, launch: &Launch, tick: &(dyn Fn() + Sync)) -> Result<()> {
        launch::check_visible_inputs(self, launch, tick)
    }

    fn check_output_shows(&self, state: &Anchor, launch: &Launch) -> Result<()> {
        launch::check_output_shows(self, state, launch)
    }

    fn check_settings(&self, launch: &Launch) -> Result<()> {
        launch::check_settings(self, launch)
    }

    fn check_can_resume(&self, launch: &Launch) -> Result<()> {
        launch::check_can_resume(self, launch)
    }

    fn runs_again(&self, last: &EpochRecord, sealed: &Sealed) -> Result<bool> {
        launch::again::is_wanted(self, last, &seal_of(sealed, &self.state, Some(&self.output)))
    }

    fn warn_of_earlier_output(&self) {
        launch::again::warn_of_earlier_output(self);
    }

    fn finish(&self, launch: &Launch, sealed: &Sealed, has_taken_part: bool) -> Result<bool> {
        let sealed = seal_of(sealed, &self.state, Some(&self.output));
        last_check::showing(&self.state, |traffic| {
            launch::finish(self, launch, &sealed, has_taken_part, traffic)
        })
    }
}
