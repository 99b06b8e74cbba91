//! Runs many seeds, replays one, or measures a large cluster.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

use std::{process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use logstep_membership_sim::{
    Setup,
    scale::{self, Stretch},
    trial::{self, Summary},
};
use rayon::prelude::*;

/// Simulates the membership of hosts that have no nodes.
#[derive(Parser)]
enum Cli {
    /// Run the trials of many seeds, on all cores
    Seeds {
        /// How many
        count: u64,
        /// The first
        #[arg(long, default_value_t = 0)]
        first: u64,
    },
    /// Run one seed's trial, and print what happens
    Replay { seed: u64 },
    /// Measure membership on many hosts of eight nodes
    Scale {
        hosts: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        // Gains the events behind a result; nothing was measured. Off, because many hosts print too
        // much. Turn it on to look into one run. See journal/membership.md.
        /// Print what happens
        #[arg(long)]
        trace: bool,
    },
    /// The same with a loss a second
    Losses {
        hosts: u32,
        losses: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// The longest that the first packet between two machines takes, in seconds
        #[arg(long, default_value_t = 3)]
        first_contact: u64,
    },
}

fn main() -> ExitCode {
    let outcome = match Cli::parse() {
        Cli::Seeds { count, first } => seeds(first, count),
        Cli::Replay { seed } => trial::run(seed, true).map(|summary| println!("{summary:?}")),
        Cli::Scale { hosts, seed, trace } => scale::run(hosts, seed, trace).map(|stretches| {
            println!("{}", Stretch::HEADING);
            stretches.iter().for_each(|stretch| println!("{stretch}"));
        }),
        Cli::Losses { hosts, losses, seed, first_contact } => {
            let first_contact = Duration::from_secs(first_contact);
            let setup = Setup { seed, first_contact, ..Setup::default() };
            scale::lose_one_a_second(hosts, losses, setup)
                .map(|stretch| println!("{}\n{stretch}", Stretch::HEADING))
        }
    };
    outcome.map_or_else(
        |error| {
            eprintln!("logstep-membership-sim: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn seeds(first: u64, count: u64) -> Result<()> {
    let passed = Vec::from_par_iter((first..first + count).into_par_iter().filter_map(|seed| {
        trial::run(seed, false).inspect_err(|error| println!("seed {seed}: {error:#}")).ok()
    }));
    let sum = |part: fn(&Summary) -> u64| passed.iter().map(part).sum::<u64>();
    let (faults, epochs, hours) =
        (sum(|s| s.faults), sum(|s| s.epochs), sum(|s| s.time.as_secs()) / 3600);
    println!("{faults} faults and {epochs} epochs in {hours} simulated hours");
    let (passed, failed) = (passed.len(), count - passed.len() as u64);
    println!("{passed} passed, {failed} failed");
    ensure!(failed == 0, "see what happened with `replay SEED`");
    Ok(())
}
