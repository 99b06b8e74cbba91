//! `logstep bench`

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use clap::{Subcommand, value_parser};
use logstep_api::size::parse_size;
use logstep_engine::{
    bench::{self, Exchanges},
    options::ClusterOptions,
};

/// Measure the collectives on your own machines
///
/// Each waits for every host, checks every byte, and prints a JSON line on host 0. Several hosts
/// need a folder that all can see, for their secret: --state, or else the current one.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  logstep bench shuffle --nodes 64 --bytes-per-pair 64,1KiB,16KiB
  srun logstep bench allgather ref.fa")]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Time an exchange from every node to every node
    #[command(after_help = "Example:\n  logstep bench shuffle --nodes 64 --bytes-per-pair 1KiB")]
    Shuffle {
        /// What each node sends to each. A comma-separated list gives a line for each size
        #[arg(long, value_name = "SIZE", required = true, value_delimiter = ',', value_parser = parse_size)]
        bytes_per_pair: Vec<u64>,

        /// One node receives this many times as much as the others
        #[arg(long, value_name = "X", default_value = "1", value_parser = parse_skew)]
        skew: f64,

        /// Exchanges of each size, of which the median is reported
        #[arg(long, value_name = "N", default_value = "3", value_parser = value_parser!(u32).range(1..))]
        repeats: u32,

        #[command(flatten)]
        cluster: ClusterOptions,
    },

    /// Time the loading of one file into every host's memory
    #[command(after_help = "Example:\n  srun logstep bench allgather ref.fa.mbw")]
    Allgather {
        /// A file on shared storage
        file: PathBuf,

        // Gains nothing but the figure to compare with: on 16 hosts it took 16 times one host's
        // read. Off, because jobs never load a file that way. Turn it on to see what the allgather
        // saves on your storage. See journal/allgather.md.
        /// For comparison, have every node read the whole file instead
        #[arg(long)]
        every_node_reads: bool,

        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        Ok(match self.benchmark {
            Benchmark::Shuffle { bytes_per_pair, skew, repeats, cluster } => {
                bench::shuffle(&Exchanges { bytes_per_pair, skew, repeats }, &cluster)
            }
            Benchmark::Allgather { file, every_node_reads, cluster } => {
                bench::allgather(&file, every_node_reads, &cluster)
            }
        })
    }
}

fn parse_skew(text: &str) -> Result<f64> {
    let skew = text.parse()?;
    ensure!((1.0..=1e9).contains(&skew), "give a number from 1 up");
    Ok(skew)
}
