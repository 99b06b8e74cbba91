//! Measures the leader of a whole campaign, on 8,000 hosts of 32 threads.
//!
//!     cargo run --release -p logstep-sim --example large_leader -- FOLDER --shape lanes
//!
//! The simulator runs every process, and cannot reach this size. Here the control plane is the
//! production code: the coordinator, every node's aggregator and task queue, the encoding of every
//! message, and the log, snapshots and manifests, in a real folder. The work is a [model](worker),
//! which takes its time on a clock of its own and writes nothing.
//!
//! The [`leader`] is a process apart, so that its memory can be measured. It is replaced every
//! dozen records by one that knows only what the folder and the nodes tell it.

mod leader;
mod tree;
mod worker;

use std::{
    fs,
    io::{Read, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use leader::{Cost, Reply, Tick};
use logstep_api::Width;
use logstep_collective::{
    tree::Place,
    view::{Epoch, Host, HostId, Node, Rank, View},
};
use serde::{Serialize, de::DeserializeOwned};
use tree::{Load, Subtree};

const LAUNCH: u64 = 1;
const TICK: Duration = logstep_timing::LONGEST_TICK;
const SUSPECT_AFTER: Duration = Duration::from_secs(15);
const THREADS: u16 = 32;
const MEMORY_BYTES: u64 = 100 << 30;

#[derive(Clone, Parser)]
struct Options {
    /// A new folder. It takes about 100 bytes for each host and phase, and is removed at the end
    state: PathBuf,
    #[arg(long, value_enum, default_value_t = Input::Lanes)]
    shape: Input,
    #[arg(long, default_value_t = 8000)]
    hosts: u32,
    /// Default: 10,000 with lanes, and otherwise 1,000
    #[arg(long)]
    samples: Option<u32>,
    /// How many lanes each sample has
    #[arg(long, default_value_t = 1000)]
    lanes: u64,
    /// Give each sample a team, as `call` does. Otherwise all nodes take every wave
    #[arg(long)]
    teams: bool,
    /// Be the leader of this epoch
    #[arg(long, hide = true)]
    epoch: Option<u32>,
}

/// What each sample's reads come in.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Input {
    /// Lanes of 100 MB
    Lanes,
    /// One pair of 500 GB files, which any number of threads can read
    Pairs,
    /// The same in a format that only a few threads can read at once
    NarrowPairs,
}

impl Options {
    fn samples(&self) -> u32 {
        self.samples.unwrap_or(if self.shape == Input::Lanes { 10_000 } else { 1000 })
    }

    fn tasks_a_sample(&self) -> u64 {
        if self.shape == Input::Lanes { self.lanes } else { 7451 }
    }

    fn width(&self) -> Option<Width> {
        match self.shape {
            Input::Lanes => None,
            Input::Pairs => Some(Width::Wide),
            Input::NarrowPairs => Some(Width::Narrow),
        }
    }

    fn view(&self, epoch: Epoch) -> View {
        let host = |number: u32| Host {
            id: host_id(number),
            address: (std::net::Ipv4Addr::from(0x0a00_0000 + number), 7000).into(),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: THREADS,
            memory_bytes: MEMORY_BYTES,
            nodes: vec![Node { serial: 0, port: 7001 }],
        };
        View::new(epoch, (0..self.hosts).map(host).collect())
    }
}

/// They ascend with the ranks, and take as many bytes as real ones.
fn host_id(number: u32) -> HostId {
    HostId(1 << 63 | u64::from(number))
}

fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(epoch) = options.epoch {
        return leader::lead(&options, Epoch(epoch));
    }
    fs::create_dir(&options.state).context("the folder must be new")?;
    let measured = run(&options);
    fs::remove_dir_all(&options.state)?;
    measured
}

fn run(options: &Options) -> Result<()> {
    let children = Place::of(Rank::LEADER, options.hosts).children;
    let mut branches: Vec<_> =
        std::iter::once(0..1).chain(children).map(|ranks| Subtree::new(ranks, options)).collect();
    let (mut worst, mut now, mut epochs) = (Cost::default(), Duration::ZERO, 0);
    while worst.saved_tasks.is_none() {
        epochs += 1;
        let cost = serve_epoch(&mut branches, Epoch(epochs), &mut now)?;
        eprintln!("epoch {epochs}, until {now:?}: {cost:?}");
        worst = worst.or_worse(cost);
    }
    let tasks = u64::from(options.samples()) * options.tasks_a_sample();
    ensure!(worst.saved_tasks == Some(tasks), "{:?} of {tasks} tasks are saved", worst.saved_tasks);
    let loads = Vec::from_iter(branches.iter().flat_map(Subtree::loads));
    let most = |figure: fn(&Load) -> usize| loads.iter().map(figure).max().unwrap_or(0);
    let median = |figure: fn(&Load) -> usize| {
        *Vec::from_iter(loads.iter().map(figure)).select_nth_unstable(loads.len() / 2).1
    };
    // Orders only shrink on their way down, so this counts the reports.
    let largest_message = most(|it| it.report_bytes);
    let records = sizes_in(&options.state.join("log"))?;
    let milliseconds = |time: Duration| time.as_micros() as f64 / 1000.0;
    let figures = serde_json::json!({
        "tasks": tasks,
        "epochs": epochs,
        "samples_by_teams": worst.samples_by_teams,
        "modelled_seconds": now.as_secs(),
        "largest_message_mib": (largest_message.max(worst.largest_orders_bytes) >> 10) as f64 / 1024.0,
        "most_messages_a_tick": most(|it| it.messages).max(2 * (branches.len() - 1)),
        "median_task_set_bytes": median(|it| it.task_bytes),
        "median_splitter_bytes": median(|it| it.splitter_bytes),
        "slowest_tick_ms": milliseconds(worst.slowest_tick),
        "mean_tick_ms": milliseconds(worst.all_ticks.div_f64(now.div_duration_f64(TICK))),
        "leader_mib": worst.peak_memory_bytes >> 20,
        "takeover_ms": milliseconds(worst.takeover),
        "records": records.len(),
        "log_bytes": records.iter().sum::<u64>(),
        "largest_record_bytes": records.iter().max(),
        "leaders_files": sizes_in(&options.state)?.len(),
    });
    println!("{figures}");
    Ok(())
}

/// Starts a leader, and ticks until it leaves.
fn serve_epoch(branches: &mut [Subtree], epoch: Epoch, now: &mut Duration) -> Result<Cost> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).arg(format!("--epoch={}", epoch.0));
    let mut leader = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let pipes = leader.stdin.take().zip(leader.stdout.take());
    let (mut to_leader, mut from_leader) = pipes.context("the leader has no pipes")?;
    branches.iter_mut().for_each(|branch| branch.handle_epoch(epoch));
    let (start, mut orders) = (*now, vec![None; branches.len()]);
    loop {
        let time = *now;
        let tick = |branch: &mut Subtree, orders: Option<Vec<u8>>| {
            orders.map_or(Ok(()), |orders| branch.obey(&orders, time))?;
            branch.report(time + TICK)
        };
        let reports = thread::scope(|scope| {
            let work = branches.iter_mut().zip(orders);
            let threads = work.map(|(branch, orders)| scope.spawn(move || tick(branch, orders)));
            let threads: Vec<_> = threads.collect();
            threads.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<_>>()
        })?;
        *now += TICK;
        send(&mut to_leader, &Tick { now: *now - start, reports })?;
        match receive(&mut from_leader)? {
            Reply::Orders(next) => orders = next,
            Reply::Leaving(cost) => return Ok(leader.wait().map(|_| cost)?),
        }
    }
}

fn send(pipe: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    pipe.write_all(&bytes.len().to_le_bytes())?;
    pipe.write_all(&bytes)?;
    Ok(pipe.flush()?)
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> Result<T> {
    let mut size = [0; size_of::<usize>()];
    pipe.read_exact(&mut size).context("the other process has ended")?;
    let mut bytes = vec![0; usize::from_le_bytes(size)];
    pipe.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

/// The size of each file below a path.
fn sizes_in(path: &Path) -> Result<Vec<u64>> {
    if !path.is_dir() {
        return Ok(vec![fs::metadata(path)?.len()]);
    }
    let below = fs::read_dir(path)?.map(|entry| sizes_in(&entry?.path()));
    Ok(below.collect::<Result<Vec<_>>>()?.concat())
}
