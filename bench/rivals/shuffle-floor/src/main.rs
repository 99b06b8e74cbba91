//! The floor for a shuffle: as many bytes over as many hops, on bare TCP sockets.
//!
//! It goes a round at a time and sends zeros. Nothing is packed, routed, checked or limited.

mod link;
mod schedule;

use std::{
    env,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use logstep_api::size::parse_size;
use logstep_launcher::hostlist;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::{link::Rounds, schedule::Shape};

/// Left to grow, the buffers of a host's thousand sockets take all that the kernel allows TCP. It
/// then drops packets, and the exchange crawls.
const HOST_BUFFER_BYTES: usize = 64 << 20;

/// What a node sends to warm its sockets up, at most.
const WARM_UP_BYTES: usize = 4 << 20;

/// Run the same command on each host. Host 0 prints a JSON line for each size.
#[derive(Parser)]
struct Options {
    /// Processes on each host, the same on all
    #[arg(long)]
    nodes: usize,
    /// Every host, as a Slurm hostlist or comma-separated addresses
    #[arg(long, default_value = "127.0.0.1")]
    hosts: String,
    /// This host's place in --hosts
    #[arg(long, default_value_t = 0)]
    host_index: usize,
    /// The first of --nodes ports
    #[arg(long, default_value_t = 7450)]
    port: u16,
    /// Each round's radix. With several hosts, a first one equal to --nodes stays inside the host
    #[arg(long, value_delimiter = 'x', required = true)]
    radix: Vec<usize>,
    /// Step only forwards, as Bruck does, so that each socket carries data one way
    #[arg(long)]
    one_way: bool,
    /// Comma-separated sizes
    #[arg(long, value_delimiter = ',', value_parser = parse_size, required = true)]
    bytes_per_pair: Vec<u64>,
    /// Timed exchanges of each size, of which the median is reported
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// Marks a child process
    #[arg(long, hide = true)]
    slot: Option<usize>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let Some(slot) = options.slot else { return start_nodes(options.nodes) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(measure(&options, slot))
}

fn start_nodes(nodes: usize) -> Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let program = env::current_exe()?;
    let start = |slot| {
        Command::new(&program).args(env::args_os().skip(1)).arg(format!("--slot={slot}")).spawn()
    };
    for mut child in (0..nodes).map(start).collect::<Result<Vec<_>, _>>()? {
        ensure!(child.wait()?.success(), "a node failed");
    }
    Ok(())
}

async fn measure(options: &Options, slot: usize) -> Result<()> {
    let hosts = hostlist::expand(&options.hosts)?;
    let shape = Shape { hosts: hosts.len(), per_host: options.nodes };
    let me = options.host_index * options.nodes + slot;
    let schedule = shape.schedule(me, &options.radix, options.one_way)?;
    let address = |rank: usize| {
        (hosts[rank / options.nodes].as_str(), options.port + (rank % options.nodes) as u16)
    };
    let mut rounds = Rounds::connect(address(me), &schedule, address).await?;
    if hosts.len() > 1 {
        rounds.limit_buffers(HOST_BUFFER_BYTES / options.nodes)?;
    }

    for &bytes in &options.bytes_per_pair {
        let mut times = Vec::new();
        rounds.exchange((bytes as usize).min(WARM_UP_BYTES / shape.nodes())).await?;
        for _ in 0..options.repeats {
            rounds.slowest(Duration::ZERO).await?;
            let start = Instant::now();
            rounds.exchange(bytes as usize).await?;
            times.push(rounds.slowest(start.elapsed()).await?);
        }
        times.sort();
        if me == 0 {
            let peers = schedule.iter().flatten().filter(|link| link.blocks_out > 0).count();
            let radix: Vec<_> = options.radix.iter().map(usize::to_string).collect();
            let line = json!({
                "nodes": shape.nodes(),
                "bytes_per_pair": bytes,
                "radix": radix.join("x"),
                "seconds": times[times.len() / 2].as_secs_f64(),
                "rounds": schedule.len(),
                "max_peers": peers,
                "messages": peers * shape.nodes(),
            });
            println!("{line}");
        }
    }
    Ok(())
}
