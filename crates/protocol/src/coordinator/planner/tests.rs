use logstep_api::{Plan, Stage};
use logstep_collective::view::{Epoch, Host, HostId, Node, View};
use logstep_store::run::Extent;

use super::*;
use crate::{
    saved::{entry::Entry, ledger::fixtures::reduced},
    shape::Shape,
};

/// The planner of ten sources, each a group, on three hosts of one node.
struct Bench {
    planner: Planner,
    ledger: Ledger,
    members: Members,
    now: Duration,
}

impl Bench {
    fn new() -> Self {
        let groups = (0..10).map(|source| reserved_for(source).start).collect();
        let sources = vec![Source::default(); 10];
        let plan = Plan { groups, sources, stages: 2, ..Plan::new(reserved_for(10).start) };
        Self::resuming(Ledger::new(1, Shape::of(&plan).unwrap()))
    }

    fn resuming(ledger: Ledger) -> Self {
        let host = |id| Host {
            id: HostId(id),
            address: ([127, 0, 0, 1], 1).into(),
            build: Default::default(),
            threads: 1,
            memory_bytes: 1 << 20,
            nodes: vec![Node { serial: 0, port: 2 }],
        };
        let members = Members::of(&View::new(Epoch(1), (0..3).map(host).collect()));
        let mut planner = Planner::new(&ledger);
        planner.handle_ledger(&ledger);
        Self { planner, ledger, members, now: Duration::ZERO }
    }

    fn batches(&mut self) -> Vec<(Rank, Batch)> {
        self.planner.poll_batches(&self.ledger, &self.members, self.now)
    }

    /// Finds five tasks in each source, and commits them.
    fn succeed(&mut self, batch: &Batch) {
        let listing = |&(source, _): &(u32, _)| Listing {
            source,
            launch: self.ledger.launch(),
            batch: batch.id,
            directory: Extent::of(&[], 0),
            totals: crate::saved::listing::Totals { tasks: 5, ..Default::default() },
            sequences: Default::default(),
        };
        let listings = Ok(batch.sources.iter().map(listing).collect());
        self.now += LISTING_COMMITS;
        self.planner.handle_result(BatchResult { id: batch.id, listings }, self.now).unwrap();
        if let Some(listings) = self.planner.poll_commit(self.now) {
            self.ledger.apply(Entry::Listed(listings));
            self.planner.handle_ledger(&self.ledger);
        }
    }

    fn list_all(&mut self) {
        while self.planner.sources_left() > 0 {
            self.batches().iter().for_each(|(_, batch)| self.succeed(batch));
        }
    }
}

#[test]
fn a_sources_tasks_are_dealt_and_its_group_completes_before_the_others_are_listed() {
    let mut bench = Bench::new();
    let batches = bench.batches();
    assert_eq!(batches.len(), 6);
    bench.succeed(&batches[2].1);
    let tasks = RangeSet::from(20_000_000..20_000_005);
    assert_eq!(*bench.planner.tasks(), tasks);
    let waited_for = bench.planner.unfinished(&tasks);
    assert_eq!(bench.ledger.shape().tasks().minus(&waited_for), reserved_for(2).into());
}

#[test]
fn a_source_fails_the_job_only_once_it_has_failed_on_three_hosts() {
    let mut bench = Bench::new();
    let (mut attempt, mut ranks) = (bench.batches().remove(0), Vec::new());
    loop {
        ranks.push(attempt.0.0);
        let result = BatchResult { id: attempt.1.id, listings: Err("missing".into()) };
        match bench.planner.handle_result(result, bench.now) {
            Ok(()) => attempt = bench.batches().remove(0),
            Err(message) => break assert_eq!((&*message, ranks), ("missing", vec![0, 1, 2])),
        }
    }
}

#[test]
fn a_batch_that_stalls_is_listed_elsewhere_and_counts_once() {
    let mut bench = Bench::new();
    let mut batches = bench.batches();
    let (stalled_rank, stalled) = batches.remove(0);
    batches.iter().for_each(|(_, batch)| bench.succeed(batch));
    bench.batches().iter().for_each(|(_, batch)| bench.succeed(batch));
    assert!(bench.batches().is_empty());
    bench.now += 10 * OVERDUE;
    let (rank, again) = bench.batches().remove(0);
    assert!(rank != stalled_rank && again.sources[0].0 == 0);
    bench.succeed(&again);
    bench.succeed(&stalled);
    assert_eq!(bench.ledger.listings().next().unwrap().batch, again.id);
}

#[test]
fn a_new_epoch_lists_nothing_again_and_a_new_launch_all_with_the_unsaved_first() {
    let mut bench = Bench::new();
    bench.list_all();
    bench.ledger.apply(reduced(Stage::FIRST, 0..7, None, 1));
    assert!(Bench::resuming(bench.ledger.clone()).batches().is_empty());

    let shape = bench.ledger.shape().clone();
    let mut bench = Bench::resuming(bench.ledger.resumed_by(2, shape));
    let asked = bench.batches().into_iter().flat_map(|(_, batch)| batch.sources);
    let asked: Vec<_> = asked.map(|(source, expected)| (source, expected.is_some())).collect();
    assert_eq!(asked, [(7, false), (8, false), (9, false), (0, true), (1, true), (2, true)]);
    assert_eq!(bench.ledger.progress(<_>::default()).saved_tasks, 35);
}
