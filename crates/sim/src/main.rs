//! Runs the production host and node on simulated machines, under seeded faults.
//!
//! The simulator holds no model of the engine. Each simulated process calls
//! [`logstep_engine::run`], as a job's own program would, and [`fake`] stands in for the files, the
//! network, the clock and the kernel. A seed draws a [`job`], a [`cluster`] and some [`fault`]s, and
//! [`check`] holds what happens against the promises. The [`executor`] does it all on one thread, so
//! a seed replays exactly. Start reading at [`run`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod batch;
mod blame;
mod chance;
mod check;
mod cluster;
mod cost;
mod deliveries;
mod durability;
mod excuses;
mod executor;
mod fake;
mod fault;
mod job;
mod leaving;
mod run;
mod saved_work;
mod site;
mod trace;
mod verdict;

use std::{process::ExitCode, thread};

use clap::Parser;
use rustix::process::{Resource, Rlimit, setrlimit};
use trace::Detail;
use tracing_subscriber::{filter::Targets, fmt::format::Writer, prelude::*};

/// The engine's code may loop without ever waiting, which only the real clock can show.
const CPU_SECONDS: u64 = 120;

/// The deterministic simulator of logstep.
#[derive(Parser)]
enum Cli {
    /// Run many seeds, on all cores
    Seeds {
        /// How many
        count: u64,
        /// The first
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[command(flatten)]
        options: batch::Options,
    },
    /// Run one seed, and print its faults and what the hosts say
    Replay {
        seed: u64,
        // These three only change what is printed, and no gain was measured. They are off because
        // the faults and the hosts' words explain most seeds. Turn on `calls` or `log` when they do
        // not, and `quiet` in scripts. See journal/simulator.md.
        /// Print every call to storage and into the job too
        #[arg(long)]
        calls: bool,
        /// Print the engine's own log too: a level, or a list such as logstep_host=debug
        #[arg(long, value_name = "FILTER")]
        log: Option<Targets>,
        /// Print only the verdict
        #[arg(long, conflicts_with = "calls")]
        quiet: bool,
        /// Leave out the faults
        #[arg(long)]
        calm: bool,
        #[command(flatten)]
        focus: fault::schedule::Focus,
    },
}

fn main() -> ExitCode {
    match Cli::parse() {
        Cli::Seeds { count, first, options } => match batch::run(first..first + count, &options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                eprintln!("logstep-sim: {error:#}");
                ExitCode::FAILURE
            }
        },
        Cli::Replay { seed, calls, log, quiet, calm, focus } => {
            if let Some(filter) = log {
                // On a thread of its own, so that what it hashes does not change the seed's course.
                _ = thread::spawn(|| print_engine_log(filter)).join();
            }
            _ = setrlimit(Resource::Cpu, Rlimit { current: Some(CPU_SECONDS), maximum: None });
            let detail = if calls { Detail::Calls } else { Detail::Events };
            trace::set_detail(if quiet { Detail::Silent } else { detail });
            focus.apply();
            run::seed(seed, calm)
        }
    }
}

fn print_engine_log(filter: Targets) {
    let stamp: fn(&mut Writer<'_>) -> std::fmt::Result = |line| {
        let (now, pid) = (executor::now().as_secs_f64(), executor::current_pid());
        write!(line, "{now:10.4} machine {}, process {pid}:", fake::machines::of(pid))
    };
    let lines = tracing_subscriber::fmt::layer().with_timer(stamp).with_level(false);
    tracing_subscriber::registry().with(lines).with(filter).init();
}
