//! The engine's entry point.

use std::{path::Path, process::ExitCode, sync::Arc};

use logstep_api::Job;
use logstep_host as host;
use logstep_io::{fs::TempFolder, process};
use logstep_launcher::options::ClusterOptions;
use logstep_node as node;
use logstep_state::{
    JobSpec,
    life::{self, Door},
};
use logstep_store::retry::Outlast;

use crate::{dry_run, serial};

/// Runs a job as the options say, and reports any failure on stderr.
///
/// The process starts its nodes by running its own command line again, so call this early, and do
/// nothing before it that must happen only once.
pub fn run(job: impl Job, output: &Path, options: &ClusterOptions) -> ExitCode {
    let status = spec_of(&(Arc::new(job) as _), output, options).and_then(|spec| {
        if options.dry_run {
            return dry_run::run(&spec).map(|()| ExitCode::SUCCESS);
        }
        if options.serial {
            check_no_run_is_alive(&spec)?;
            return process::leaving_none(|| serial::run(&spec)).map(|()| ExitCode::SUCCESS);
        }
        let runs_commands = spec.job.watching().is_some();
        let status = host::run(spec.clone(), async |bootstrap| node::run(spec, bootstrap).await);
        // The host's nodes may have ended in the middle of attempts.
        runs_commands.then(TempFolder::sweep);
        Ok(status)
    });
    status.unwrap_or_else(|error| {
        options.report_failure(&format!("{error:#}"), error.is::<serial::FailedCall>())
    })
}

/// A node may be started while its working folder is cut off. If its paths need that, it waits.
fn spec_of(job: &Arc<dyn Job>, output: &Path, options: &ClusterOptions) -> anyhow::Result<JobSpec> {
    let make = || (process::regain_working_folder(), JobSpec::new(job.clone(), output, options));
    Outlast::Outage.repeat(make, |(folder, spec)| folder.is_err() && spec.is_err()).1
}

/// A serial run would take the name of such a run's output. It touches no saved work, so a state folder that
/// cannot be read need not stop it.
fn check_no_run_is_alive(JobSpec { state, .. }: &JobSpec) -> anyhow::Result<()> {
    let doors = Door::of_last_launch(state).unwrap_or_default();
    if let Some(account) = life::knock(&doors)?.account() {
        anyhow::bail!(
            "the job in {} {account}: stop it first, or give another --output",
            state.display()
        );
    }
    Ok(())
}
