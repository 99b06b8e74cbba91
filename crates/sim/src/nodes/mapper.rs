//! The threads that run map tasks. They know nothing of epochs, and work on through a recovery.

use std::time::Duration;

use logstep_protocol::{coordinator::task_queue::Batch, file_names::Own};
use logstep_store::{ranges::RangeSet, run::KeyRange};

use super::{Actor, map_output};
use crate::job::mix;

impl Actor<'_> {
    /// Cancels and starts batches, to match the task queue.
    pub fn employ_workers(&mut self) {
        let (now, threads) = (self.world.now(), usize::from(self.world.setup.threads));
        for id in self.node().batches.clone() {
            // A job may look for its cancellation seldom, or never.
            if self.node().task_queue.is_revoked(id) && self.world.rng.u8(..4) == 0 {
                self.after(Duration::ZERO, move |node| node.end_batch(id, RangeSet::default()));
            }
        }
        while self.node().batches.len() < threads
            && let Some(batch) = self.node().task_queue.poll_batch(now)
        {
            self.start_batch(batch);
        }
    }

    pub fn delete_unused_spills(&mut self) {
        let unused = self.node().map_output.take_unused();
        self.delete(unused);
    }

    fn start_batch(&mut self, Batch { id, mut tasks }: Batch) {
        let me = self.node().id;
        self.node().batches.push(id);
        // A batch that runs over its time ends early.
        let (job, rng) = (&self.world.nodes.job, &mut self.world.rng);
        let done = tasks.take(rng.u64(1..=2 * tasks.len()));
        let straggles = rng.f64() < job.stragglers;
        let is_slow_node = (mix(me.host.0, me.serial.into()) as f64) < job.stragglers * 2e19;
        let factor = if straggles {
            20.0
        } else if is_slow_node {
            8.0
        } else {
            1.0
        };
        let time = job.task_time.mul_f64(done.len() as f64 * factor * (0.5 + rng.f64()));
        self.after(time, move |node| node.end_batch(id, done));
    }

    fn end_batch(&mut self, id: u64, done: RangeSet) {
        if !self.node().batches.contains(&id) {
            return;
        }
        let (now, nodes) = (self.world.now(), &mut self.world.nodes);
        nodes.attempts += 1;
        let pairs = done.iter().flat_map(|task| nodes.job.map(task, nodes.attempts)).collect();
        let node = self.node();
        node.batches.retain(|&running| running != id);
        let kept = node.task_queue.handle_batch_end(id, &done, now);
        node.map_output.add(pairs, kept);
        self.make_room();
        self.employ_workers();
        self.tick();
    }

    /// Spills the accepted tasks, if memory is full.
    fn make_room(&mut self) {
        let (limit, node) = (self.budget().map_output as u64, self.node());
        if node.map_output.bytes() <= limit || node.map_output.is_spilling {
            return;
        }
        let mut victims = node.map_output.select(node.task_queue.held());
        victims.retain(|piece| piece.memory().is_some());
        if victims.is_empty() {
            return;
        }
        node.map_output.is_spilling = true;
        self.world.nodes.mark("spills");
        let (name, mount) = (self.file_name(Own::Spill), self.mount());
        let spill = async move {
            let pairs = map_output::merge(&victims, &KeyRange::ALL, &mount).await?;
            map_output::write(&name, pairs, &mount).await.map(|run| (victims, run))
        };
        self.spawn(spill, |node, spilled| {
            let node = node.node();
            node.map_output.is_spilling = false;
            match spilled {
                Ok((victims, run)) => node.map_output.replace(&victims, run),
                Err(trouble) => node.failure = Some(format!("{trouble:?}")),
            }
        });
    }
}
