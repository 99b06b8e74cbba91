//! Keeps the epoch's [note of bad tasks](logstep_state::bad_tasks) up to date.

use std::sync::Arc;

use logstep_collective::view::Epoch;
use logstep_protocol::message::record::BadTasks;
use logstep_state::bad_tasks;
use logstep_store::anchor::Anchor;

use crate::blocking::blocking;

pub struct BadTaskNote {
    launch_and_epoch: (u64, Epoch),
    /// The thread that writes it holds it too.
    latest: Arc<BadTasks>,
    /// Those that were found in earlier views of the epoch.
    earlier: BadTasks,
}

impl BadTaskNote {
    pub fn new(launch: u64, epoch: Epoch) -> Self {
        Self {
            launch_and_epoch: (launch, epoch),
            latest: Arc::default(),
            earlier: BadTasks::default(),
        }
    }

    /// Keeps the tasks that are noted so far, though the leader is about to forget them.
    pub fn handle_revision(&mut self) {
        self.earlier = BadTasks::clone(&self.latest);
    }

    /// Starts to write it if there is news, and no earlier write is under way.
    pub fn update(&mut self, mut bad: BadTasks, state: &Anchor) {
        bad.all.add(&self.earlier.all);
        bad.damaged.add(&self.earlier.damaged);
        if *self.latest == bad || Arc::strong_count(&self.latest) > 1 {
            return;
        }
        self.latest = Arc::new(bad);
        let (bad, state, name) = (Arc::clone(&self.latest), state.clone(), self.launch_and_epoch);
        drop(blocking(move || {
            if let Err(error) = bad_tasks::note(&state, name, &bad) {
                tracing::info!(%error, "cannot note the bad tasks");
            }
        }));
    }
}
