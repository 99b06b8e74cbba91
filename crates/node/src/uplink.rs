//! What a node's threads have to tell its host, or to put in its next report.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use logstep_collective::view::NodeId;
use logstep_host::{
    HostLine,
    messages::{Ending, NodeConfig, RequestId, ToHost},
};
use logstep_io::{
    process,
    sync::{Mutex, MutexGuard, mpsc},
};
use logstep_protocol::{
    coordinator::HostStatus,
    message::{health::Failure, record::Halt, usage::Usage},
};
use tokio::sync::Notify;

/// A node's way to its host and to the leader. It outlives epochs.
pub struct Uplink {
    pub id: NodeId,
    /// The process that holds the shared files.
    pub host_pid: u32,
    /// Whether the roster names other hosts too.
    pub has_company: bool,
    /// Tells the event loop that it may have something to report.
    pub news: Notify,
    host_name: String,
    to_host: HostLine,
    next_request: AtomicU64,
    /// The requests that the host has yet to answer.
    requests: Mutex<HashMap<RequestId, mpsc::Sender<Result<u64, i32>>>>,
    host_status: Mutex<HostStatus>,
    stop: AtomicBool,
    failure: Mutex<Option<String>>,
    usage: Mutex<Usage>,
}

impl Uplink {
    pub fn new(node_config: &NodeConfig, to_host: HostLine) -> Self {
        Self {
            id: node_config.id,
            host_pid: process::parent_id(),
            has_company: node_config.has_company,
            news: Notify::new(),
            host_name: node_config.host_name.clone(),
            to_host,
            next_request: AtomicU64::new(0),
            requests: Mutex::default(),
            host_status: Mutex::default(),
            stop: AtomicBool::new(false),
            failure: Mutex::default(),
            usage: Mutex::default(),
        }
    }

    pub fn tell_host(&self, message: ToHost) {
        self.to_host.tell(message);
    }

    /// Sends a request to the host, and gives where its answer will come.
    pub fn ask_host(
        &self,
        request: impl FnOnce(RequestId) -> ToHost,
    ) -> mpsc::Receiver<Result<u64, i32>> {
        let request_id = RequestId(self.next_request.fetch_add(1, Relaxed));
        let (sender, answer) = mpsc::channel();
        self.requests.lock().insert(request_id, sender);
        self.tell_host(request(request_id));
        answer
    }

    pub fn handle_answer(&self, request_id: RequestId, answer: Result<u64, i32>) {
        if let Some(waiting) = self.requests.lock().remove(&request_id) {
            let _ = waiting.send(answer);
        }
    }

    pub fn handle_host_status(&self, status: HostStatus) {
        *self.host_status.lock() = status;
    }

    pub fn host_status(&self) -> HostStatus {
        self.host_status.lock().clone()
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
}
