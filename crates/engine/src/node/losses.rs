//! Each node notes when hosts are lost, so that it can pace waves if it becomes the leader.

use std::{collections::HashSet, time::Duration};

use logstep_collective::view::{HostId, View};
use logstep_io::time::Instant;
use logstep_protocol::coordinator::Losses;

pub struct LossHistory {
    started: Instant,
    /// The hosts of the last epoch.
    hosts: HashSet<HostId>,
    losses: Losses,
}

impl LossHistory {
    pub fn new() -> Self {
        Self { started: Instant::now(), hosts: HashSet::new(), losses: Losses::default() }
    }

    pub fn handle_epoch(&mut self, view: &View) {
        let hosts = view.hosts.iter().map(|host| host.id).collect();
        if !self.hosts.is_subset(&hosts) {
            self.losses.add(self.started.elapsed());
        }
        self.hosts = hosts;
    }

    /// The losses, and the current time on the same clock.
    pub fn read(&self) -> (Losses, Duration) {
        (self.losses.clone(), self.started.elapsed())
    }
}
