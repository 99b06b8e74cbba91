//! The writes that the judge calls for only to have them timed.

use std::sync::{Arc, Weak};

use logstep_collective::view::{Rank, View};
use logstep_io::{thread, time::Instant};
use logstep_protocol::{file_names::Own, message::health::TestWrite};
use logstep_store::run::Error;
use logstep_timing::HICCUP;

use super::{blocking::blocking, runtime::JobRuntime};

const PIECE_BYTES: usize = 1 << 20;

/// One node's test writes in one epoch.
pub struct TestWrites {
    is_asked: bool,
    latest: Option<TestWrite>,
    /// The thread that writes holds the other end.
    under_way: Weak<()>,
}

impl TestWrites {
    pub fn new(view: &View, me: Rank) -> Self {
        let mut asked = view.host_ranks().take(TestWrite::HOSTS);
        let is_asked = asked.any(|(_, ranks)| ranks.start == me.0);
        Self { is_asked, latest: None, under_way: Weak::new() }
    }

    /// Starts the write if it is a new one, unless the last is still being timed.
    pub fn handle_call(&mut self, call: TestWrite, runtime: &Arc<JobRuntime>) {
        let is_new = self.latest.replace(call) != Some(call);
        if self.is_asked && is_new && self.under_way.strong_count() == 0 {
            let (runtime, under_way) = (runtime.clone(), Arc::new(()));
            self.under_way = Arc::downgrade(&under_way);
            drop(blocking(move || {
                let _under_way = under_way;
                time(call.mebibytes.into(), &runtime);
            }));
        }
    }
}

fn time(pieces: usize, runtime: &JobRuntime) {
    runtime.node_state.meter.time_write((pieces * PIECE_BYTES) as u64, || {
        let began = Instant::now();
        // Errors are left for real work to meet, and to report.
        let _ = write(pieces, runtime);
        // A cache may take a small write in no time, which is no fair standard for a large save.
        thread::sleep((HICCUP / 2).saturating_sub(began.elapsed()));
    });
}

fn write(pieces: usize, runtime: &JobRuntime) -> Result<(), Error> {
    // The file is deleted along with its owner.
    let (file, _owner) =
        runtime.folders.runs.create(runtime.node_state.files.new_name(Own::Spill))?;
    let mut piece = vec![0; PIECE_BYTES];
    fastrand::fill(&mut piece);
    for _ in 0..pieces {
        file.append(&piece)?;
    }
    file.sync()
}
