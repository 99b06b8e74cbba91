//! Two fixed schedules, to measure the swarm against.
//!
//! Each host reads one slice. Both are pipelined by chunk, so that no round waits for the one
//! before, and both use the swarm's links.

use std::{collections::HashMap, io, iter};

use logstep_collective::{swarm::Chunk, view::HostId};

use super::{Allgather, Event, Subscription, Supply, members};

/// Who passes a chunk to whom.
#[derive(Clone, Copy, Debug)]
pub enum Schedule {
    /// Each host passes everything to the one before it.
    Ring,
    /// The host 2^k places before gets the 2^k slices from ours on.
    Bruck,
}

impl Allgather {
    /// Fills the replica by a schedule instead of by the swarm. Sending goes on until it is dropped.
    pub async fn load_by(&mut self, schedule: Schedule, me: usize) -> io::Result<()> {
        let hosts = members(&self.views.borrow());
        let (count, chunks) = (hosts.len(), self.context.replica.chunks() as usize);
        let steps =
            iter::successors(Some(1), |step| Some(2 * step)).take_while(|&step| step < count);
        let steps: Vec<usize> =
            steps.take(if let Schedule::Ring = schedule { 1 } else { 64 }).collect();
        let origin = |chunk: Chunk| chunk.index() * count / chunks;

        for step in &steps {
            let host = hosts[(me + step) % count];
            let subscription = Subscription::start(host, &self.views, self.context.clone());
            self.subscriptions.insert(host, subscription);
        }
        let mut supplies = HashMap::new();
        while supplies.len() < steps.len() {
            let link = self.context.switchboard.accept(self.context.label).await;
            supplies.insert(HostId(link.peer()), Supply::start(link, self.context.clone()));
        }
        self.supplies = supplies;

        let slice: Vec<_> = (0..chunks as u32).map(Chunk).filter(|&c| origin(c) == me).collect();
        slice.rchunks(4).for_each(|piece| self.reading.read(piece.to_vec(), false));
        let mut missing = chunks;
        while missing > 0 {
            let chunk = match self.events.recv().await {
                Some(Event::Read(chunk, _) | Event::Chunk(_, chunk, _)) => chunk,
                Some(Event::Failed(error)) => return Err(error),
                _ => continue,
            };
            missing -= 1;
            let distance = (origin(chunk) + count - me) % count;
            for &step in steps.iter().filter(|&&step| distance + step < count) {
                if matches!(schedule, Schedule::Ring) || step > distance {
                    self.supplies[&hosts[(me + count - step) % count]].send(chunk);
                }
            }
        }
        Ok(())
    }
}
