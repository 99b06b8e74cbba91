//! The requests that a node has made of its host's write coalescer.

use std::{collections::HashMap, sync::atomic::AtomicU64};

use logstep_io::sync::{Mutex, mpsc};

use crate::host::messages::RequestId;

/// The write requests that a node has asked of its host, and waits for.
#[derive(Default)]
pub struct PendingWrites {
    pub next_id: AtomicU64,
    pub waiting: Mutex<HashMap<RequestId, mpsc::Sender<Result<u64, i32>>>>,
}

impl PendingWrites {
    pub fn handle_answer(&self, request_id: RequestId, answer: Result<u64, i32>) {
        if let Some(waiting) = self.waiting.lock().remove(&request_id) {
            let _ = waiting.send(answer);
        }
    }
}
