//! The parts of a node, put together.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use logstep_api::NodeContext;
use logstep_collective::view::View;
use logstep_host::{HostLine, messages::NodeConfig};
use logstep_inputs::listing::ItemTable;
use logstep_io::sync::Mutex;
use logstep_net::Endpoint;
use logstep_protocol::{
    budget::Budget,
    coordinator::Memory,
    message::{health::Work, usage::Usage},
    task_queue::Attempts,
};
use logstep_state::{JobSpec, files::listings};
use rustix::process::{Resource, getrlimit};

use super::{
    errands::HeldRange, handover::HandoverService, map_output::MapOutputStore, mapper::Mapper,
    meter::Meter, monitor::Monitor, node_files::NodeFiles, uplink::Uplink,
};

/// The parts of a node that outlive epochs, shared by all its threads.
pub struct NodeState {
    pub spec: JobSpec,
    pub uplink: Arc<Uplink>,
    pub files: NodeFiles,
    pub memory_bytes: u64,
    pub budget: Budget,
    pub mapper: Mapper,
    pub monitor: Arc<Monitor>,
    pub handovers: HandoverService,
    pub map_output: MapOutputStore,
    /// It is let go of when the leader that ordered its shuffle is gone.
    pub held_range: Mutex<Option<HeldRange>>,
    pub meter: Meter,
    /// What it needs to know of earlier epochs if it leads.
    pub memory: Mutex<Memory>,
    pub items: Arc<ItemTable>,
}

impl NodeState {
    pub fn new(
        spec: JobSpec,
        node_config: &NodeConfig,
        endpoint: &Endpoint,
        to_host: HostLine,
    ) -> Self {
        let mut budget = Budget::new(node_config.memory_bytes, node_config.threads);
        // Maps, a shuffle and a reduce may all merge at once, and links need descriptors too.
        budget.open_runs =
            getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 8);
        let uplink = Arc::new(Uplink::new(node_config, to_host.clone()));
        let files = NodeFiles::new(&spec.state, uplink.clone());
        Self {
            memory_bytes: node_config.memory_bytes,
            budget,
            mapper: Mapper::new(
                budget.threads,
                spec.options.suspect_after,
                if spec.job.has_side_effects() { Attempts::One } else { Attempts::Several },
            ),
            monitor: Monitor::new(node_config, to_host, spec.options.task_timeout),
            handovers: HandoverService::start(
                endpoint.clone(),
                files.anchor.clone(),
                budget.plans / 2,
                spec.options.suspect_after,
            ),
            map_output: MapOutputStore::new(budget),
            held_range: Mutex::default(),
            meter: Meter::default(),
            memory: Mutex::default(),
            items: Arc::new(ItemTable::new(listings(&files.anchor))),
            uplink,
            files,
            spec,
        }
    }

    /// Enters a view, in which some of its work `goes_on` beside the map's.
    pub fn enter(&self, view: &View, goes_on: impl Fn(&Work) -> bool) {
        self.files.handle_epoch(view.epoch);
        self.mapper.handle_view();
        self.map_output.memory.handle_epoch(view.nodes().count());
        self.meter.handle_epoch();
        self.memory.lock().handle_view(view, self.mapper.started.elapsed());
        self.monitor.handle_view(view.id(), goes_on);
    }

    /// What the node has used since this was last asked.
    pub fn take_usage(&self, job: Option<&NodeContext>) -> Usage {
        let by_job = job.map_or(0, NodeContext::take_read_bytes);
        let mut usage = std::mem::take(&mut *self.uplink.usage());
        let [read, written] =
            [&self.files.traffic.read, &self.files.traffic.written].map(|it| it.swap(0, Relaxed));
        if read + written > 0 {
            self.monitor.note_traffic();
        }
        if self.files.traffic.is_without_pulse.swap(false, Relaxed) {
            self.monitor.note_traffic_of_wave();
        }
        let [scratch_read, scratch_written] = logstep_api::ScratchTraffic::take();
        usage.storage_read_bytes += by_job + scratch_read + read;
        usage.peak_command_memory_bytes = job.map_or(0, NodeContext::peak_command_bytes);
        usage.storage_written_bytes += scratch_written + written;
        usage.storage_requests += logstep_io::fs::take_request_count();
        usage
    }
}
