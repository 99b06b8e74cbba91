//! The state that a node's threads share, and its channel to its host.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
};

use logstep_api::NodeContext;
use logstep_collective::view::{Epoch, NodeId, View};
use logstep_io::{
    process,
    sync::{Mutex, MutexGuard},
};
use logstep_net::Endpoint;
use logstep_protocol::{
    budget::Budget,
    coordinator::Memory,
    file_names::{Own, own_name},
    message::{health::Failure, record::Halt, usage::Usage},
};
use logstep_store::{anchor::Anchor, run::Traffic};
use tokio::sync::Notify;

use super::{
    handover::HandoverService, map_output::MapOutputStore, mapper::Mapper, meter::Meter,
    monitor::Monitor, pending_writes::PendingWrites, saved_pieces::OwnPieces,
};
use crate::{
    JobSpec,
    host::{
        HostLine,
        messages::{Ending, NodeConfig, ToHost},
    },
    listing::ItemTable,
    state::files::{self, SCRATCH},
};

/// The parts of a node that outlive epochs, shared by all its threads.
pub struct NodeState {
    pub spec: JobSpec,
    pub id: NodeId,
    /// The state folder. It tells the host of any wrong mount that this node meets.
    pub anchor: Anchor,
    /// The process that holds the shared files.
    pub host_pid: u32,
    pub memory_bytes: u64,
    pub budget: Budget,
    pub mapper: Mapper,
    pub monitor: Arc<Monitor>,
    pub handovers: HandoverService,
    pub map_output: MapOutputStore,
    pub own_pieces: OwnPieces,
    pub meter: Meter,
    /// What it needs to know of earlier epochs if it leads.
    pub memory: Mutex<Memory>,
    pub items: Arc<ItemTable>,
    /// Tells the event loop that it may have something to report.
    pub news: Notify,
    pub traffic: Arc<Traffic>,
    pub pending_writes: PendingWrites,
    host_name: String,
    to_host: HostLine,
    epoch: AtomicU32,
    files_made: AtomicU64,
    stop: AtomicBool,
    failure: Mutex<Option<String>>,
    usage: Mutex<Usage>,
}

impl NodeState {
    pub fn new(
        spec: JobSpec,
        node_config: &NodeConfig,
        endpoint: &Endpoint,
        to_host: HostLine,
    ) -> Self {
        let budget = Budget::new(node_config.memory_bytes, node_config.threads);
        let host = to_host.clone();
        let anchor = Anchor::with_alarm(&spec.state, move |wrong| {
            host.tell(ToHost::WrongMount(wrong.to_string()));
        });
        Self {
            id: node_config.id,
            host_pid: process::parent_id(),
            memory_bytes: node_config.memory_bytes,
            budget,
            mapper: Mapper::new(budget.threads, spec.options.suspect_after),
            monitor: Monitor::new(node_config, to_host.clone(), spec.options.task_timeout),
            handovers: HandoverService::start(
                endpoint.clone(),
                &spec.state.join(SCRATCH),
                budget.plans / 2,
                spec.options.suspect_after,
            ),
            map_output: MapOutputStore::new(budget.map_output),
            own_pieces: OwnPieces::default(),
            meter: Meter::default(),
            memory: Mutex::default(),
            items: Arc::new(ItemTable::new(files::listings(&anchor))),
            anchor,
            news: Notify::new(),
            traffic: Arc::default(),
            host_name: node_config.host_name.clone(),
            to_host,
            pending_writes: PendingWrites::default(),
            epoch: AtomicU32::new(0),
            files_made: AtomicU64::new(0),
            stop: AtomicBool::new(false),
            failure: Mutex::default(),
            usage: Mutex::default(),
            spec,
        }
    }

    pub fn tell_host(&self, message: ToHost) {
        self.to_host.tell(message);
    }

    pub fn enter(&self, view: &View) {
        let epoch = view.epoch;
        self.epoch.store(epoch.0, Relaxed);
        self.mapper.handle_epoch();
        self.meter.handle_epoch();
        self.memory.lock().handle_epoch(view, self.mapper.started.elapsed());
        self.monitor.handle_epoch(epoch);
    }

    /// A name for a new file of this node's own.
    pub fn file_name(&self, kind: Own) -> String {
        let epoch = Epoch(self.epoch.load(Relaxed));
        own_name(epoch, self.id, self.files_made.fetch_add(1, Relaxed), kind)
    }

    pub fn request_stop(&self) {
        self.stop.store(true, Relaxed);
        self.news.notify_one();
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.load(Relaxed)
    }

    /// Notes that the job cannot go on. Every leader is told until one has halted it.
    pub fn fail(&self, error: &anyhow::Error) {
        self.failure.lock().get_or_insert(self.describe(error));
        self.news.notify_one();
    }

    /// Takes an error that has ended this epoch, and is bound to end every later one at the same
    /// point. The next leader is told, so that it saves what it can and halts. If the error keeps even
    /// that from happening, the hosts end the launch without it.
    pub fn fail_for_good(&self, error: &anyhow::Error) {
        match self.failure() {
            Some(first) => self.tell_host(ToHost::Ended(Ending::Halted(Halt::Failed(first)))),
            None => self.fail(error),
        }
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// An error for the user, who needs to know where it happened.
    pub fn describe(&self, error: &anyhow::Error) -> String {
        Failure::abridge(format!("node {} on {}: {error:#}", self.id.serial, self.host_name))
    }

    /// What is to be added to the next report.
    pub fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock()
    }

    /// Notes the process's private resident memory, if it is the most so far.
    pub fn measure_memory(&self) {
        let bytes = process::resident_bytes();
        self.usage().add(Usage { peak_node_memory_bytes: bytes, ..Usage::default() });
    }

    /// What the node has used since this was last asked.
    pub fn take_usage(&self, job: Option<&NodeContext>) -> Usage {
        let by_job = job.map_or(0, NodeContext::take_read_bytes);
        let mut usage = std::mem::take(&mut *self.usage());
        let [read, written] =
            [&self.traffic.read, &self.traffic.written].map(|it| it.swap(0, Relaxed));
        if read + written > 0 {
            self.monitor.note_traffic();
        }
        usage.storage_read_bytes += by_job + read;
        usage.peak_command_memory_bytes = job.map_or(0, NodeContext::peak_command_bytes);
        usage.storage_written_bytes += written;
        usage.storage_requests += logstep_io::fs::take_request_count();
        usage
    }
}
