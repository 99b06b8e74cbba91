//! A model of some nodes, which gives the reports that their branch of the tree would.

use std::{mem, ops::Range};

use logstep_api::{Source, Stage};
use logstep_collective::view::{Epoch, NodeId, View};
use logstep_engine::internals::pack_name;
use logstep_protocol::{
    file_names::WriteId,
    message::{
        answer::{Answer, Answers, Shuffled, Survey},
        orders::{Command, Orders, Scope, Step},
        report::{Demand, Report},
    },
    saved::{
        files::{Body, InPack, SavedPart, SavedPiece, SavedRuns},
        listing::{Batch, BatchResult, Listing},
    },
};
use logstep_store::{
    ranges::RangeSet,
    run::{Extent, Sketch, StoredRun},
};

/// What each node brings to a wave, and how many samples of its keys reach the leader.
const NODE_BYTES: u64 = 128 << 20;
const NODE_SAMPLES: u32 = 32;

/// Nodes that map their share of one group, and ask for more once that is saved.
pub struct Branch {
    ranks: Range<u32>,
    nodes: Vec<NodeId>,
    epoch: Epoch,
    tasks_a_wave: u64,
    /// Their share of those.
    appetite: u64,
    held: RangeSet,
    scope: Option<Scope>,
    next: Report,
}

impl Branch {
    pub fn new(ranks: Range<u32>, view: &View, tasks_a_wave: u64) -> Self {
        let share = |rank: u32| tasks_a_wave * u64::from(rank) / view.node_count() as u64;
        Self {
            nodes: view.node_ids().skip(ranks.start as usize).take(ranks.len()).collect(),
            appetite: share(ranks.end) - share(ranks.start),
            ranks,
            epoch: view.epoch,
            tasks_a_wave,
            held: RangeSet::default(),
            scope: None,
            next: Report::default(),
        }
    }

    pub fn report(&mut self) -> Report {
        let mut report = mem::take(&mut self.next);
        let is_hungry = self.held.is_empty() && report.claims.finished.is_empty();
        report.claims.demand = Demand { now: if is_hungry { self.appetite } else { 0 }, ahead: 0 };
        Report { fullest: if is_hungry { 0 } else { 50 }, ..report }
    }

    /// Says whether the orders had tasks or a step in them.
    pub fn obey(&mut self, Orders { sequence, assignment, commands }: Orders) -> bool {
        let has_work =
            !assignment.now.is_empty() || commands.iter().any(|it| matches!(it, Command::Step(_)));
        self.held.add(&assignment.accepted);
        (self.next.seen, self.next.claims.finished) = (sequence, assignment.now);
        for command in commands {
            match command {
                Command::Settle { saved, .. } => self.held.remove(&saved),
                Command::List(batches) => {
                    self.next.listed = batches.iter().map(|(_, batch)| self.list(batch)).collect();
                }
                Command::Step(step) => {
                    self.next.step =
                        Some(Answers { nodes: self.ranks.len() as u32, sum: self.take(step) });
                }
                _ => {}
            }
        }
        has_work
    }

    fn list(&self, batch: &Batch) -> BatchResult {
        let listing = |&(source, _): &(u32, _)| Listing {
            source,
            launch: super::LAUNCH,
            batch: batch.id,
            directory: extent(),
            tasks: self.tasks_a_wave,
            bytes: 1 << 40,
            sequences: Vec::new(),
        };
        BatchResult { id: batch.id, listings: Ok(batch.sources.iter().map(listing).collect()) }
    }

    fn take(&mut self, step: Step) -> Answer {
        match step {
            Step::Survey { stage, keys, unsaved, manifests, .. } => {
                // Each node wrote one piece of each manifest, or stands in for a lost one that did.
                let pieces = (manifests.len() * self.ranks.len()) as u64;
                let sketch = self.sketch(&keys.from, 1);
                let group = |task| task / Source::MAX_TASKS;
                let first = unsaved.first().filter(|_| stage == Stage::FIRST).map_or(0, group);
                let tasks = self.held.within(&unsaved).into();
                Answer::Surveyed(Survey { groups: first.into(), sketch, pieces, tasks })
            }
            Step::Sample(scope, resolution) => {
                let sketch = self.sketch(&scope.keys.from, NODE_SAMPLES);
                self.scope = Some(scope);
                Answer::Sampled(sketch, resolution)
            }
            Step::Shuffle { .. } => Answer::Shuffled(Shuffled {
                loads: vec![NODE_BYTES; self.ranks.len()],
                ..Shuffled::default()
            }),
            Step::Reduce { write_id, .. } => self.reduce(write_id),
            _ => Answer::Assembled(Vec::new()),
        }
    }

    fn sketch(&self, prefix: &[u8], samples_a_node: u32) -> Sketch {
        let samples = self.ranks.start * samples_a_node..self.ranks.end * samples_a_node;
        let weight = NODE_BYTES / u64::from(samples_a_node);
        samples.map(|sample| ([prefix, &sample.to_be_bytes()].concat(), weight)).collect()
    }

    fn reduce(&mut self, write_id: WriteId) -> Answer {
        let Some(scope) = self.scope.take() else { return Answer::Mismatched };
        let (mut saved_runs, mut parts) = (SavedRuns::default(), Vec::new());
        for (place, &writer) in self.ranks.clone().zip(&self.nodes) {
            let file = pack_name(self.epoch, write_id, writer.host);
            if scope.stage == Stage::FIRST {
                let run = StoredRun { file, index: extent(), bytes: 1 << 17 };
                saved_runs.pieces.push(SavedPiece { run, units: scope.groups.clone(), writer });
            } else {
                let table = InPack { pack: file, extent: extent() };
                let (note, bodies) =
                    (Some(table.clone()), vec![Body::Packed { table, bytes: 30 << 20 }]);
                parts.push(SavedPart { place, bodies, note, named: Vec::new() });
            }
        }
        Answer::Reduced { saved_runs, fragments: Vec::new(), parts }
    }
}

fn extent() -> Extent {
    Extent { offset: 1 << 17, bytes: 1 << 10, checksum: fastrand::u64(..) }
}
