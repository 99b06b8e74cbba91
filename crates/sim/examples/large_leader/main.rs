//! Measures the leader of a whole campaign: 8,000 hosts, ten million tasks and 1,000 waves.
//!
//!     cargo run --release -p logstep-sim --example large_leader -- /dev/shm/leader
//!
//! The simulator runs every node, and cannot reach this size. So here only the leader is real: its
//! coordinator and aggregator, and the log, snapshots and manifests, in a real folder. Its branches
//! of the tree are [models](branch), which answer at once and write nothing. Each epoch is led by a
//! new process, which knows only what it reads from the folder.

mod branch;

use std::{
    fs, iter,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use branch::Branch;
use clap::Parser;
use logstep_api::{Plan, Source, Stage};
use logstep_collective::{
    tree::Place,
    view::{Epoch, Host, HostId, Node, Rank, View},
};
use logstep_engine::internals::{CommitLog, Folders, cleanup, manifests};
use logstep_protocol::{
    aggregator::Aggregator,
    coordinator::{Coordinator, Effect, Memory, Outcome, Settings, Vigil},
    message::{
        orders::ToChild,
        record::{EpochRecord, Launch, Record},
    },
    saved::ledger::Ledger,
    shape::{Shape, reserved_for},
    snapshot::{PhaseWriter, SNAPSHOT_EVERY},
};
use logstep_store::anchor::Anchor;

const LAUNCH: u64 = 1;
const TICK: Duration = Duration::from_millis(200);

/// So that each new leader finds the longest tail that the log can have after its snapshot.
const RECORDS_AN_EPOCH: u64 = 2 * SNAPSHOT_EVERY;

#[derive(Clone, Parser)]
struct Options {
    /// A new folder. It takes about 100 bytes for each host and wave, and is removed at the end
    state: PathBuf,
    #[arg(long, default_value_t = 8000)]
    hosts: u32,
    /// Each is one group
    #[arg(long, default_value_t = 1000)]
    waves: u32,
    #[arg(long, default_value_t = 10_000)]
    tasks_a_wave: u64,
    /// Lead just this epoch
    #[arg(long, hide = true)]
    epoch: Option<u32>,
}

/// What one leader cost.
#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
struct Cost {
    peak_memory_bytes: u64,
    /// From its start until it had orders with work in them.
    takeover_seconds: f64,
    takeover_read_bytes: u64,
    largest_orders_bytes: u64,
    /// Once the job is reduced to the end.
    saved_tasks: Option<u64>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(epoch) = options.epoch {
        println!("{}", serde_json::to_string(&lead(&options, Epoch(epoch))?)?);
        return Ok(());
    }
    fs::create_dir(&options.state).context("the folder must be new")?;
    let measured = lead_all_epochs(&options);
    fs::remove_dir_all(&options.state)?;
    measured
}

fn lead_all_epochs(options: &Options) -> Result<()> {
    let (mut worst, mut epochs) = (Cost::default(), 0);
    while worst.saved_tasks.is_none() {
        epochs += 1;
        let mut leader = Command::new(std::env::current_exe()?);
        leader.args(std::env::args_os().skip(1)).arg(format!("--epoch={epochs}"));
        let cost: Cost = serde_json::from_slice(&leader.stderr(Stdio::inherit()).output()?.stdout)?;
        eprintln!("epoch {epochs}: {cost:?}");
        worst = Cost {
            peak_memory_bytes: worst.peak_memory_bytes.max(cost.peak_memory_bytes),
            takeover_seconds: worst.takeover_seconds.max(cost.takeover_seconds),
            takeover_read_bytes: worst.takeover_read_bytes.max(cost.takeover_read_bytes),
            largest_orders_bytes: worst.largest_orders_bytes.max(cost.largest_orders_bytes),
            ..cost
        };
    }
    let tasks = u64::from(options.waves) * options.tasks_a_wave;
    ensure!(worst.saved_tasks == Some(tasks), "{:?} of {tasks} tasks are saved", worst.saved_tasks);
    eprintln!(
        "the fullest folder has {} names; the worst of {epochs} leaders:",
        fullest(&options.state)?
    );
    println!("{}", serde_json::to_string(&worst)?);
    Ok(())
}

fn lead(options: &Options, epoch: Epoch) -> Result<Cost> {
    let view = view_of(epoch, options.hosts);
    let log = CommitLog::open(&options.state, &epoch.to_string())?;
    let folders =
        Folders::new(&Anchor::new(&options.state), &options.state.join("out"), Arc::default());
    folders.create()?;
    let opened_at = log.count()?;
    ensure!(log.append(opened_at, &Record::Epoch(opening(view.clone())))?, "fenced");

    let (began, read_before) = (Instant::now(), counter("/proc/self/io", "rchar:")?);
    let ledger = log.ledger(opened_at + 1)?.unwrap_or(Ledger::new(LAUNCH, shape(options.waves)?));
    cleanup::sweep(&view, &ledger, &folders);
    let mut phases = PhaseWriter::new(ledger.clone());
    let settings =
        Settings { save_every: Duration::from_secs(3600), keep_going: false, task_bytes: 0 };
    let vigil = Vigil::new(&view, &mut Memory::default(), Duration::ZERO);
    let mut coordinator = Coordinator::new(vigil, ledger, settings);
    let children = Place::of(Rank::LEADER, options.hosts).children;
    let mut aggregator = Aggregator::new(Rank::LEADER, &children, Duration::from_secs(15));
    let branch = |ranks| Branch::new(ranks, &view, options.tasks_a_wave);
    let mut branches: Vec<_> = iter::once(0..1).chain(children).map(branch).collect();

    let (mut cost, mut next, mut now) = (Cost::default(), opened_at + 1, Duration::ZERO);
    while next <= opened_at + RECORDS_AN_EPOCH && cost.saved_tasks.is_none() {
        now += TICK;
        for (child, branch) in branches[1..].iter_mut().enumerate() {
            aggregator.handle_report(child, branch.report());
        }
        coordinator.handle_report(aggregator.combine(branches[0].report(), now), now);
        let orders = ToChild::Orders(coordinator.poll_orders(now));
        for (branch, orders) in branches.iter_mut().zip(aggregator.split(orders, now)) {
            let Some(ToChild::Orders(orders)) = orders else { bail!("a branch has no orders") };
            let bytes = postcard::to_stdvec(&orders)?.len() as u64;
            cost.largest_orders_bytes = cost.largest_orders_bytes.max(bytes);
            if branch.obey(orders) && cost.takeover_seconds == 0.0 {
                cost.takeover_seconds = began.elapsed().as_secs_f64();
                cost.takeover_read_bytes = counter("/proc/self/io", "rchar:")? - read_before;
            }
        }
        match coordinator.poll_effect() {
            None => {}
            Some(Effect::Commit { change, progress }) => {
                let entry = manifests::entry_for(&change, epoch, phases.ledger(), &folders)?;
                let (record, _) = phases.record(entry, progress, <_>::default(), 0);
                ensure!(log.append(next, &record)?, "fenced");
                next += 1;
                coordinator.handle_outcome(Outcome::Committed(Box::new(phases.ledger().clone())));
            }
            Some(Effect::PrepareOutput { .. }) => {
                let pieces = phases.ledger().manifests(Stage(1)).iter().map(|it| it.pieces);
                let (pieces, parts) =
                    (pieces.sum::<u64>(), manifests::parts(phases.ledger(), &folders)?);
                eprintln!("{pieces} saved pieces were reduced to {} parts", parts.len());
                cost.saved_tasks = Some(coordinator.progress().saved_tasks);
            }
            Some(effect) => bail!("the leader wants to {effect:?}"),
        }
    }
    Ok(Cost { peak_memory_bytes: counter("/proc/self/status", "VmHWM:")? << 10, ..cost })
}

/// Each epoch has lost its leader, and gained a host.
fn view_of(epoch: Epoch, hosts: u32) -> View {
    let host = |number: u32| Host {
        id: HostId(u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
        address: (std::net::Ipv4Addr::from(0x0a00_0000 + number), 7000).into(),
        build: Default::default(),
        threads: 1,
        memory_bytes: 4 << 30,
        nodes: vec![Node { serial: 0, port: 7001 }],
    };
    View::new(epoch, (epoch.0..epoch.0 + hosts).map(host).collect())
}

fn opening(view: View) -> EpochRecord {
    let launch =
        Launch { id: LAUNCH, unix_ms: 0, settings: Vec::new(), tasks: 0, shared: Vec::new() };
    let (missing, excluded, unix_ms) = Default::default();
    EpochRecord { view, launch, missing, excluded, unix_ms }
}

/// A source and a group for each wave, as the nodes would list them.
fn shape(waves: u32) -> Result<Shape> {
    let groups = (0..waves).map(|source| reserved_for(source).start).collect();
    let sources = vec![Source::default(); waves as usize];
    Shape::of(&Plan { groups, sources, stages: 2, ..Plan::new(reserved_for(waves).start) })
}

/// The number after a label, in a file of `/proc`.
fn counter(file: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(file)?;
    let number = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(number.with_context(|| format!("{file} has no {label}"))?.parse()?)
}

/// The most names in any folder below this one.
fn fullest(folder: &Path) -> Result<usize> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let mut below = paths.iter().filter(|path| path.is_dir());
    below.try_fold(paths.len(), |most, folder| Ok(most.max(fullest(folder)?)))
}
