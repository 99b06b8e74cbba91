//! The command that the user starts on each machine.
//!
//! A host starts its nodes as child processes, watches and replaces them, holds the shared files,
//! and agrees with the other hosts on who takes part. It does none of the job's work. Its event
//! loop never touches storage, so a stalled file system cannot make it look dead.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod allocator;
mod builds;
mod child;
mod conduct;
mod console;
mod detached;
pub mod epoch_log;
mod event;
mod event_loop;
mod files;
mod hidden_folder;
mod host_names;
mod late_looks;
pub mod logs;
pub mod messages;
mod namesakes;
mod nodes;
mod peers;
mod pipe;
mod progress_reporter;
mod rate;
mod reap_lock;
mod recorder;
mod signals;
mod start;
pub mod status;
mod storage_threads;
mod supervisor;
mod watchdog;
mod witness;
mod write_coalescer;

use std::{path::Path, process::ExitCode, sync::Arc};

use anyhow::Result;
use logstep_io::{process, task, thread};
use logstep_launcher::{self, options::ClusterOptions};
use logstep_planning::{self as planning, Outset, peers::Peers};
use logstep_protocol::message::record::{Halt, Launch};
use logstep_state::JobSpec;
use logstep_store::anchor::Anchor;
use tracing_subscriber::{filter::Targets, prelude::*};

use self::messages::Ending;

pub use child::{Bootstrap, HostLine};

/// The exit status of a job that has saved its work and stopped: `EX_TEMPFAIL`.
const STOPPED: u8 = 75;

/// What a host needs to know of the work that its nodes do: a job, or a benchmark.
///
/// The fallible methods may block.
pub trait Workload: Send + Sync + 'static {
    /// The cluster options.
    fn options(&self) -> &ClusterOptions;

    /// The state folder, as an absolute path.
    fn state(&self) -> &Path;

    /// The job, unless this is a benchmark.
    fn job(&self) -> Option<&JobSpec> {
        None
    }

    /// The output folder, as an absolute path, if the work has one.
    fn output(&self) -> Option<&Path> {
        self.job().map(|job| &*job.output)
    }

    /// The shared folder in which several hosts find each other's addresses, and their secret.
    fn meeting_place(&self) -> &Path {
        self.state()
    }

    /// Plans a launch, and has its `peers` confirm it. An error is this host's refusal.
    fn prepare(&self, state: &Anchor, outset: Outset, peers: &mut Peers) -> Result<Launch>;

    /// Refuses to take part in, or follow, a launch of some other work.
    fn check_command(&self, launch: &Launch) -> Result<()>;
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
        planning::prepare(self, state, outset, peers)
    }

    fn check_command(&self, launch: &Launch) -> Result<()> {
        planning::check_settings(self, launch)?;
        planning::check_input_options(self, launch)
    }
}

/// Runs this process as a host, or as `node` if a host has started it. Prints its own errors.
pub fn run(workload: impl Workload, node: impl AsyncFnOnce(Bootstrap)) -> ExitCode {
    thread::abort_on_panic(true);
    trace_if_asked();
    let options = workload.options().clone();
    let workload = Arc::new(workload);
    let folders: Vec<_> = workload.output().into_iter().chain([workload.state()]).collect();
    let status =
        process::channel_to_parent().map_err(Into::into).and_then(|channel| match channel {
            Some(channel) => {
                let ending = run_to_end(child::run(channel, &options, workload.state(), node));
                // Only the host answers to a script.
                Ok(exit_status(ending, &ClusterOptions { account: None, ..options.clone() }))
            }
            None => logstep_launcher::once_a_host(&options, &folders, || {
                allocator::tune(0, 1);
                // Kills the job's commands if this process dies. It needs a shell, but without one
                // there are no commands either.
                let _killer = process::guard_descendants();
                let began = logstep_state::date::unix_ms();
                let ending = run_to_end(start::run(workload.clone()));
                let has_failed = matches!(&ending, Ending::Halted(halt) if halt.cause().is_some());
                let status = exit_status(ending, &options);
                if let Some(spec) = workload.job().filter(|_| has_failed) {
                    planning::undo::note_failure(spec, began);
                }
                status
            }),
        });
    status.unwrap_or_else(|error| exit_status(failure(&error), &options))
}

fn run_to_end(main: impl Future<Output = Result<Ending>>) -> Ending {
    let ending = task::run_event_loop(main).unwrap_or_else(|error| Err(error.into()));
    ending.unwrap_or_else(|error| failure(&error))
}

fn exit_status(ending: Ending, options: &ClusterOptions) -> ExitCode {
    match ending {
        Ending::Complete | Ending::Measured(_) => ExitCode::SUCCESS,
        Ending::Halted(Halt::Stopped | Halt::Deserted) => ExitCode::from(STOPPED),
        Ending::Halted(halt) => {
            options.report_failure(halt.cause().unwrap_or_default(), halt.is_of_calls())
        }
    }
}

fn failure(error: &anyhow::Error) -> Ending {
    Ending::Halted(Halt::Failed(format!("{error:#}")))
}

/// `LOGSTEP_LOG` is a level, or a list such as `logstep_host=debug`.
fn trace_if_asked() {
    // Gains the engine's own account of what it does, at a cost that was not measured. Off, because
    // that would bury the lines that users need. Set it to look into a job that seems stuck. No
    // journal entry is about it.
    let filter = std::env::var("LOGSTEP_LOG").ok().and_then(|text| text.parse::<Targets>().ok());
    if let Some(filter) = filter {
        let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
        // A program that embeds the engine may have a subscriber of its own.
        let _ = tracing_subscriber::registry().with(lines).with(filter).try_init();
    }
}
