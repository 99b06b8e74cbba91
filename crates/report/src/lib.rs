//! The account of a job, drawn from its commit log alone.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]
#![expect(missing_docs, reason = "public only to the engine's other crates")]

mod html;
mod multiqc;
mod provenance;

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use logstep_api::{Counters, Setting, Table, parallel};
use logstep_protocol::{
    message::{
        record::{EpochRecord, ExcludedHost, Halt, Record, SavedPhase, Sealed},
        usage::{Usage, add_classes, add_counters},
    },
    saved::{entry::Entry, listing::Listing, progress::Progress},
};
use logstep_state::{
    commit_log::CommitLog,
    files::{self, PAGE, REPORTS},
    groups, plans, warn,
};
use logstep_store::{anchor::Anchor, ranges::RangeSet, storage};
use serde::Serialize;

/// What `report.json` holds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct JobReport {
    /// What the last launch took, which is the whole job unless it was resumed.
    #[serde(flatten)]
    pub last_launch: Totals,
    /// What all launches took together.
    pub all_launches: Totals,
    /// Whether the output is sealed. Until then only the HTML page is written.
    #[serde(skip)]
    pub is_complete: bool,
    /// The job's map tasks.
    pub total_tasks: u64,
    /// Phases saved, in all launches.
    pub phases: u64,
    /// Epochs opened, in all launches.
    pub epochs: u32,
    /// Times that the job was started or resumed.
    pub launches: u32,
    /// The hosts of the last epoch.
    pub hosts: usize,
    /// The hosts that it left out because something was wrong with them.
    pub excluded_hosts: Vec<ExcludedHost>,
    /// The nodes of the last epoch.
    pub nodes: usize,
    /// Their worker threads.
    pub threads: u64,
    /// The smallest budget of those nodes.
    pub node_memory_bytes: u64,
    /// The size of the inputs, apart from shared files.
    pub input_bytes: u64,
    /// The size of the shared files.
    pub shared_bytes: u64,
    /// The size of the output.
    pub output_bytes: u64,
    /// The engine's version.
    pub version: &'static str,
    /// The options that decided the answer.
    pub settings: Vec<Setting>,
    /// Every record of the log.
    pub timeline: Vec<Event>,
    /// The job's own tables.
    pub tables: Vec<Table>,
    /// The job's warnings about its output.
    pub warnings: Vec<String>,
    /// The last launch's id.
    #[serde(skip)]
    pub(crate) launch: u64,
    /// The last launch's listing of each source.
    #[serde(skip)]
    pub(crate) listings: BTreeMap<u32, Listing>,
}

/// What some launches took.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Totals {
    /// From the start of the command to its last record.
    pub wall_seconds: f64,
    /// Until every host held the shared files.
    pub shared_load_seconds: f64,
    /// Weighing keys and cutting ranges.
    pub plan_seconds: f64,
    /// Moving pairs. The map may have gone on meanwhile.
    pub shuffle_seconds: f64,
    /// Reducing pairs and writing the result.
    pub reduce_seconds: f64,
    /// Time in map tasks, over all threads.
    pub map_thread_seconds: f64,
    /// Time in reducers, over all threads.
    pub reduce_thread_seconds: f64,
    /// Map tasks run to their end, whether they counted or not.
    pub tasks_run: u64,
    /// How many of them took under 1 ms, under 2 ms, under 4 ms, and so on.
    pub tasks_by_doubling_ms: Vec<u64>,
    /// The pairs that were shuffled.
    pub shuffled_bytes: u64,
    /// Inputs, shared files and runs.
    pub storage_read_bytes: u64,
    /// Runs, spills and the output.
    pub storage_written_bytes: u64,
    /// The part of that which was written for lack of memory.
    pub spilled_bytes: u64,
    /// The nodes' own calls to storage, which leaves out the job's reading of its input.
    pub storage_requests: u64,
    /// The largest report or orders that a node sent.
    pub largest_message_bytes: u64,
    /// The most processor time that one tick took on any node.
    pub slowest_tick_seconds: f64,
    /// The most peers that a node sent to.
    pub max_peers: u32,
    /// The most private memory that a node was seen with.
    pub peak_node_memory_bytes: u64,
    /// The most memory that one of the user's commands was seen with.
    pub peak_command_memory_bytes: u64,
    /// The job's own sums.
    pub counters: Counters,
}

/// One record of the log.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// When it was written, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Tasks saved with it.
    pub saved_tasks: u64,
    /// What it says.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// What a record says.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum EventKind {
    /// The job was started or resumed. Its first epoch follows.
    Launch,
    /// An epoch opened, or its view was revised. `joined` and `lost` count the nodes by which it differs from the one
    /// before.
    Epoch { epoch: u32, hosts: usize, nodes: usize, joined: usize, lost: usize },
    /// The pairs of some tasks were saved.
    Save { tasks: u64, bytes: u64 },
    /// A wave ended. `loads` are the bytes that nodes received, ascending: every node's, or an even
    /// choice with both ends. If `teams` is not 0, it stands for the waves of so many, and `nodes` counts their members.
    Wave {
        stage: u8,
        groups: u64,
        bytes: u64,
        nodes: u32,
        teams: u32,
        plan_seconds: f64,
        shuffle_seconds: f64,
        reduce_seconds: f64,
        loads: Vec<u64>,
    },
    /// Damaged files were given up.
    Repair { files: Vec<String> },
    /// A launch was stopped, or failed for this reason.
    Halt { failure: Option<String> },
    /// The output was sealed.
    Sealed,
}

/// Writes the report of a sealed job into its state folder. The output does not depend on it, so
/// whatever cannot be written gets a warning and no more.
pub fn write(commit_log: &CommitLog, sealed: &Sealed) {
    let state = commit_log.anchor();
    let complain = |error| warn(&[format!("the report is incomplete: {error:#}")]);
    let Ok(report) = Reader::default().report(commit_log, Some(sealed)).map_err(complain) else {
        return;
    };
    let contents: [&(dyn Fn() -> Result<Vec<u8>> + Sync); 4] = [
        &|| json(&provenance::Provenance::of(&report, state.home())),
        &|| json(&multiqc::content(&report)),
        &|| Ok(html::page(&report).into_bytes()),
        &|| json(&report),
    ];
    let write = |&at: &usize| contents[at]().and_then(|bytes| replace(state, REPORTS[at], bytes));
    // Scripts may wait for the last one.
    let written = parallel::map_on(3, &[0, 1, 2], write).into_iter().chain([write(&3)]);
    written.for_each(|it| it.unwrap_or_else(complain));
}

/// The same for a job that is complete, if there was no room for some of its report as it ended.
pub fn write_if_missing(commit_log: &CommitLog, sealed: &Sealed) {
    let present = files::list(commit_log.anchor().home(), |name| REPORTS.contains(&name));
    if present.is_ok_and(|present| present.len() < REPORTS.len()) {
        write(commit_log, sealed);
    }
}

/// Writes the HTML page of a job that is running, or has stopped or failed. Errors are only traced.
/// The `reader` is kept from call to call, so that each record is read once.
pub fn write_so_far(state: &Anchor, reader: &mut Reader) {
    let mut attempt = || {
        let commit_log = CommitLog::anchored(state, "reporter");
        // Such files are of a run that has been overwritten, or of a seal that was withdrawn.
        let stale = files::leftovers(state.home(), |it| it != PAGE && REPORTS.contains(&it));
        if !stale.is_empty() && commit_log.last_seal()?.is_none() {
            files::delete_all(&stale);
        }
        let written = reader
            .report(&commit_log, None)
            .and_then(|it| replace(state, PAGE, html::page(&it).into_bytes()));
        // The job may have ended meanwhile, and this may have deleted or replaced its final files.
        if let Some(sealed) = commit_log.last_seal()? {
            write(&commit_log, &sealed);
        }
        written
    };
    attempt().unwrap_or_else(|error| tracing::debug!(%error, "cannot write the report"));
}

fn json(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(serde_json::to_vec_pretty(value)?)
}

/// Puts a whole file in place.
fn replace(state: &Anchor, name: &str, bytes: Vec<u8>) -> Result<()> {
    let path = &state.home().join(name);
    let write = || storage::replace_within(state, path, bytes.clone(), |_| Ok(()));
    // Another host's clean-up may take the draft for one that a kill has left.
    let is_swept = |error: &std::io::Error| error.kind() == std::io::ErrorKind::NotFound;
    let written = write().or_else(|error| if is_swept(&error) { write() } else { Err(error) });
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// A report in the making.
#[derive(Clone, Default)]
pub struct Reader {
    /// How many records it has taken in.
    records: u64,
    report: JobReport,
    opening: Option<EpochRecord>,
    /// Of the latest record.
    unix_ms: u64,
    progress: Progress,
    saved_before_launch: u64,
    warnings: groups::Warnings,
    /// Those for which the last launch has failed, if it has.
    bad_tasks: RangeSet,
}

impl JobReport {
    fn of(mut reader: Reader, sealed: Option<&Sealed>) -> Result<Self> {
        if let Some(sealed) = sealed {
            reader.event(sealed.unix_ms, EventKind::Sealed);
            reader.progress = sealed.progress.clone();
        }

        let Reader { mut report, opening, saved_before_launch, progress, .. } = reader;
        let EpochRecord { view, launch, excluded, .. } = opening.context("the log has no epoch")?;
        let (total_tasks, saved_tasks) =
            (progress.total_tasks.max(launch.tasks), progress.saved_tasks);
        // Counts that a leader had not recorded are lost when it dies, but every saved task was run
        // at least once.
        let least = |totals: &mut Totals, tasks| totals.tasks_run = totals.tasks_run.max(tasks);
        least(&mut report.last_launch, saved_tasks.saturating_sub(saved_before_launch));
        least(&mut report.all_launches, saved_tasks);
        let shared = launch.shared.iter().filter(|file| file.name != plans::SHARED_NAME);
        let shared_bytes = shared.map(|file| file.stamp.bytes).sum();
        Ok(Self {
            total_tasks,
            is_complete: sealed.is_some(),
            phases: progress.saved_phases,
            epochs: view.id().0,
            hosts: view.hosts.len(),
            excluded_hosts: excluded,
            nodes: view.node_count(),
            threads: view.nodes().map(|(host, _)| u64::from(host.threads)).sum(),
            node_memory_bytes: view.hosts.iter().map(|host| host.memory_bytes).min().unwrap_or(0),
            input_bytes: launch.input_bytes
                + report.listings.values().map(|it| it.totals.bytes).sum::<u64>(),
            shared_bytes,
            output_bytes: sealed.map_or(0, |sealed| sealed.bytes),
            version: env!("CARGO_PKG_VERSION"),
            settings: launch.settings,
            tables: sealed.map(|it| it.tables.clone()).unwrap_or_default(),
            warnings: sealed.map(|it| it.warnings.clone()).unwrap_or_default(),
            launch: launch.id,
            ..report
        })
    }
}

impl Reader {
    fn report(&mut self, log: &CommitLog, sealed: Option<&Sealed>) -> Result<JobReport> {
        log.replay(self.records..log.count()?, |record| self.take(record))?;
        let mut report = JobReport::of(self.clone(), sealed)?;
        if let Some(progress) = self.progress.groups.as_ref().filter(|_| sealed.is_none()) {
            self.warnings.cache(log.anchor());
            let all = self.warnings.groups(
                (log.anchor().home(), report.launch),
                progress,
                &self.bad_tasks,
            );
            report.tables.extend(all.as_deref().map(groups::table));
        }
        Ok(report)
    }

    fn take(&mut self, record: Record) {
        self.records += 1;
        self.warnings.take(&record);
        self.bad_tasks = match &record {
            Record::Halt(Halt::BadTasks { tasks, .. }) => tasks.all.clone(),
            _ => RangeSet::default(),
        };
        match record {
            Record::Epoch(opening) => self.epoch(opening),
            Record::Phase(phase) => self.phase(phase),
            Record::Halt(halt) => {
                let failure = halt.cause().map(str::to_owned);
                self.event(self.unix_ms, EventKind::Halt { failure });
            }
            Record::Sealed(sealed) => self.add_usage(&sealed.usage),
        }
    }

    fn epoch(&mut self, opening: EpochRecord) {
        let before = self.opening.take().filter(|before| before.launch.id == opening.launch.id);
        if before.is_none() {
            self.report.launches += 1;
            self.report.listings.clear();
            self.report.last_launch = Totals::default();
            (self.unix_ms, self.saved_before_launch) =
                (opening.launch.unix_ms, self.progress.saved_tasks);
            self.add_usage(&Usage {
                storage_read_bytes: opening.launch.read_bytes,
                ..Usage::default()
            });
            self.event(self.unix_ms, EventKind::Launch);
        }
        let old: std::collections::HashSet<_> =
            before.iter().flat_map(|old| old.view.node_ids()).collect();
        let view = &opening.view;
        let (nodes, stayed) =
            (view.node_count(), view.node_ids().filter(|id| old.contains(id)).count());
        let (epoch, hosts, joined, lost) =
            (view.epoch.0, view.hosts.len(), nodes - stayed, old.len() - stayed);
        self.event(opening.unix_ms, EventKind::Epoch { epoch, hosts, nodes, joined, lost });
        self.opening = Some(opening);
    }

    fn phase(&mut self, phase: SavedPhase) {
        self.add_usage(&phase.usage);
        self.progress = phase.progress;
        phase.entries.into_iter().for_each(|entry| self.entry(entry, phase.unix_ms));
    }

    fn entry(&mut self, entry: Entry, unix_ms: u64) {
        let kind = match entry {
            Entry::Mapped { tasks, manifest } => {
                EventKind::Save { tasks: tasks.len(), bytes: manifest.map_or(0, |it| it.bytes) }
            }
            Entry::Listed(listings) => {
                self.report.listings.extend(listings.into_iter().map(|it| (it.source, it)));
                return;
            }
            Entry::Delivered(_) | Entry::Parts(_) => return,
            Entry::Discarded(loss) if loss.files.is_empty() => return,
            Entry::Discarded(loss) => EventKind::Repair { files: loss.files },
            Entry::Reduced(wave) => {
                let measures = wave.measures;
                let [plan_seconds, shuffle_seconds, reduce_seconds] =
                    [measures.planning, measures.shuffling, measures.reducing]
                        .map(|time| time.as_secs_f64());
                for totals in self.totals() {
                    totals.plan_seconds += plan_seconds;
                    totals.shuffle_seconds += shuffle_seconds;
                    totals.reduce_seconds += reduce_seconds;
                    totals.shuffled_bytes += measures.bytes;
                }
                EventKind::Wave {
                    stage: wave.stage.next().0,
                    groups: wave.groups.len(),
                    bytes: measures.bytes,
                    nodes: measures.nodes,
                    teams: measures.teams,
                    plan_seconds,
                    shuffle_seconds,
                    reduce_seconds,
                    loads: measures.loads,
                }
            }
        };
        self.event(unix_ms, kind);
    }

    fn event(&mut self, unix_ms: u64, kind: EventKind) {
        // Hosts' clocks differ a little.
        let unix_ms = unix_ms.max(self.unix_ms);
        let passed = Duration::from_millis(unix_ms - std::mem::replace(&mut self.unix_ms, unix_ms));
        self.totals().into_iter().for_each(|totals| totals.wall_seconds += passed.as_secs_f64());
        self.report.timeline.push(Event { unix_ms, saved_tasks: self.progress.saved_tasks, kind });
    }

    fn add_usage(&mut self, usage: &Usage) {
        for totals in self.totals() {
            totals.shared_load_seconds =
                totals.shared_load_seconds.max(usage.shared_load.as_secs_f64());
            totals.map_thread_seconds += usage.mapping.as_secs_f64();
            totals.reduce_thread_seconds += usage.reducing.as_secs_f64();
            totals.tasks_run += usage.tasks_run;
            totals.storage_read_bytes += usage.storage_read_bytes;
            totals.storage_written_bytes += usage.storage_written_bytes;
            totals.spilled_bytes += usage.spilled_bytes;
            totals.storage_requests += usage.storage_requests;
            totals.largest_message_bytes =
                totals.largest_message_bytes.max(usage.largest_message_bytes);
            totals.slowest_tick_seconds =
                totals.slowest_tick_seconds.max(usage.slowest_tick.as_secs_f64());
            totals.max_peers = totals.max_peers.max(usage.max_peers);
            totals.peak_node_memory_bytes =
                totals.peak_node_memory_bytes.max(usage.peak_node_memory_bytes);
            totals.peak_command_memory_bytes =
                totals.peak_command_memory_bytes.max(usage.peak_command_memory_bytes);
            add_classes(&mut totals.tasks_by_doubling_ms, &usage.tasks_by_doubling_ms);
            add_counters(&mut totals.counters, usage.counters.clone());
        }
    }

    fn totals(&mut self) -> [&mut Totals; 2] {
        [&mut self.report.last_launch, &mut self.report.all_launches]
    }
}
