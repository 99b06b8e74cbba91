//! The leader's process. Reports come on its stdin, and orders leave on its stdout.

use std::{
    fs, io,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Plan, Source, Stage};
use logstep_collective::{
    tree::Place,
    view::{Epoch, Rank, View},
};
use logstep_engine::internals::{
    CommitLog, Folders, assembly, cleanup, layout, manifests, tune_allocator,
};
use logstep_io::time::thread_time;
use logstep_protocol::{
    aggregator::Aggregator,
    appended::STRIPE_BYTES,
    coordinator::{
        Coordinator, Effect, Memory, Outcome, OutputOutcome, SaveLimits, Settings, Startup,
    },
    message::{
        orders::{AssemblyOp, ToChild},
        record::{EpochRecord, Launch, Record},
    },
    saved::ledger::Ledger,
    shape::{Shape, reserved_for},
    snapshot::PhaseWriter,
};
use logstep_store::anchor::Anchor;
use serde::{Deserialize, Serialize};

use crate::{LAUNCH, MEMORY_BYTES, Options, SUSPECT_AFTER, receive, send};

/// Several leaders take over in the middle of the map, when the nodes have most to tell them.
const RECORDS_AN_EPOCH: u64 = 12;

/// Teams make a record every second or so.
const RECORDS_AN_EPOCH_OF_TEAMS: u64 = 120;

/// The report of the leader's own node, and then each child's.
#[derive(Serialize, Deserialize)]
pub struct Tick {
    pub now: Duration,
    pub reports: Vec<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// For each of the reports.
    Orders(Vec<Option<Vec<u8>>>),
    Leaving(Cost),
}

/// What some leaders cost.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub peak_memory_bytes: u64,
    /// From its start until it could give orders.
    pub takeover: Duration,
    /// In processor time, from decoding the reports to encoding the orders.
    pub slowest_tick: Duration,
    pub all_ticks: Duration,
    pub largest_orders_bytes: usize,
    pub samples_by_teams: u64,
    /// Once the output is to be sealed.
    pub saved_tasks: Option<u64>,
}

impl Cost {
    pub fn or_worse(self, later: Self) -> Self {
        Self {
            peak_memory_bytes: self.peak_memory_bytes.max(later.peak_memory_bytes),
            takeover: self.takeover.max(later.takeover),
            slowest_tick: self.slowest_tick.max(later.slowest_tick),
            all_ticks: self.all_ticks + later.all_ticks,
            largest_orders_bytes: self.largest_orders_bytes.max(later.largest_orders_bytes),
            samples_by_teams: later.samples_by_teams,
            saved_tasks: later.saved_tasks,
        }
    }
}

pub fn lead(options: &Options, epoch: Epoch) -> Result<()> {
    tune_allocator(MEMORY_BYTES, 32);
    let view = options.view(epoch);
    let log = CommitLog::open(&options.state, &epoch.to_string());
    let folders =
        Folders::new(&Anchor::new(&options.state), &options.state.join("out"), Arc::default());
    folders.create()?;
    let opened_at = log.count()?;
    ensure!(log.append(opened_at, &Record::Epoch(opening(view.clone())))?, "fenced");

    let began = Instant::now();
    let ledger = log.ledger(opened_at + 1)?.unwrap_or(Ledger::new(LAUNCH, shape(options)?));
    cleanup::sweep(&view, 0, std::slice::from_ref(&ledger), &folders, &log);
    let mut phases = PhaseWriter::new(ledger.clone());
    let settings = Settings {
        save_every: SaveLimits { is_chain_quick: options.teams, ..Duration::from_secs(60).into() },
        keep_going: false,
        task_bytes: 0,
        group_overhead: 0,
    };
    let startup = Startup::new(&view, &mut Memory::default(), None);
    let mut coordinator = Coordinator::new(startup, ledger, settings);
    let children = Place::of(Rank::LEADER, options.hosts).children;
    let mut aggregator = Aggregator::new(Rank::LEADER, &children, SUSPECT_AFTER);
    let mut cost = Cost { takeover: began.elapsed(), ..Cost::default() };

    let (mut next, mut outcome) = (opened_at + 1, None);
    let records = if options.teams { RECORDS_AN_EPOCH_OF_TEAMS } else { RECORDS_AN_EPOCH };
    loop {
        let Tick { now, reports } = receive(&mut io::stdin())?;
        if next > opened_at + records || cost.saved_tasks.is_some() {
            let manifests = phases.ledger().manifests(Stage::FIRST.next()).iter();
            let by_teams = manifests.filter(|it| !it.team_writes.is_empty());
            cost.samples_by_teams = by_teams.map(|it| it.units.len()).sum();
            cost.peak_memory_bytes = peak_memory_bytes()?;
            return send(&mut io::stdout(), &Reply::Leaving(cost));
        }
        let start = thread_time();
        outcome.take().into_iter().for_each(|outcome| coordinator.handle_outcome(outcome));
        let orders = tick(&mut coordinator, &mut aggregator, &reports, now)?;
        let effect = coordinator.poll_effect();
        let took = thread_time() - start;
        (cost.slowest_tick, cost.all_ticks) = (cost.slowest_tick.max(took), cost.all_ticks + took);
        let sizes = orders.iter().flatten().map(Vec::len);
        cost.largest_orders_bytes = sizes.fold(cost.largest_orders_bytes, usize::max);
        send(&mut io::stdout(), &Reply::Orders(orders))?;

        // The engine's committer does these on a thread of its own.
        match effect {
            None => {}
            Some(Effect::Commit { changes, progress, .. }) => {
                let entry =
                    |it| manifests::entry_for(it, epoch, phases.ledger(), &folders, || Ok(()));
                let entries = changes.iter().map(entry).collect::<Result<_>>()?;
                let (record, released) =
                    phases.record(entries, <_>::default(), progress, <_>::default(), 0);
                ensure!(log.append(next, &record)?, "fenced");
                cleanup::release(&released, &folders, &log);
                next += 1;
                outcome = Some(Outcome::Committed(Box::new(phases.ledger().clone())));
            }
            Some(Effect::PrepareOutput { .. }) => {
                let operations = stage(phases.ledger(), &folders, view.node_count())?;
                outcome = Some(Outcome::Output(OutputOutcome::Staged(operations)));
            }
            Some(Effect::Seal { progress, .. }) => cost.saved_tasks = Some(progress.saved_tasks),
            Some(effect) => bail!("the leader wants to {effect:?}"),
        }
    }
}

fn tick(
    coordinator: &mut Coordinator,
    aggregator: &mut Aggregator,
    reports: &[Vec<u8>],
    now: Duration,
) -> Result<Vec<Option<Vec<u8>>>> {
    for (child, report) in reports[1..].iter().enumerate() {
        aggregator.handle_report(child, postcard::from_bytes(report)?);
    }
    coordinator.handle_report(aggregator.combine(postcard::from_bytes(&reports[0])?, now), now);
    let orders = ToChild::Orders(coordinator.poll_orders(now));
    ensure!(coordinator.poll_renewal(now).is_none(), "the leader finds fault with sound hosts");
    let encode = |share: Option<ToChild>| share.as_ref().map(postcard::to_stdvec).transpose();
    Ok(aggregator.split(orders, now).into_iter().map(encode).collect::<Result<_, _>>()?)
}

/// The operations that make the output of its parts.
fn stage(ledger: &Ledger, folders: &Folders, nodes: usize) -> Result<Vec<AssemblyOp>> {
    let (mut bodies, mut links) = (Vec::new(), Vec::new());
    let output = manifests::saved_output(ledger, folders)?;
    let link = |(name, part)| AssemblyOp::Link { part, name, date: SystemTime::now() };
    for part in output.parts {
        bodies.extend(part.bodies);
        links.extend(part.named.into_iter().map(link));
    }
    let stretches = assembly::divide(bodies.iter().map(|it| it.bytes()).sum(), nodes, STRIPE_BYTES);
    links.extend(assembly::copies(("cohort.vcf.gz", None), &bodies, stretches, true));
    links.extend(layout::appended_files(output.appended).into_iter().flat_map(|it| match it {
        layout::Making::Link(name, part) => vec![link((name, part))],
        layout::Making::Join(recipe) => recipe.copies(nodes),
    }));
    Ok(links)
}

fn opening(view: View) -> EpochRecord {
    let launch = Launch { id: LAUNCH, ..Launch::default() };
    let (missing, excluded, unix_ms, losses) = Default::default();
    EpochRecord { view, launch, missing, excluded, unix_ms, losses }
}

/// A source and a group for each sample.
fn shape(options: &Options) -> Result<Shape> {
    let samples = options.samples();
    let groups = (0..samples).map(|source| reserved_for(source).start).collect();
    let sources = vec![Source::default(); samples as usize];
    Shape::of(&Plan { groups, sources, stages: 2, ..Plan::new(reserved_for(samples).start) })
}

fn peak_memory_bytes() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(kibibytes.context("the kernel does not tell the peak memory")?.parse::<u64>()? << 10)
}
