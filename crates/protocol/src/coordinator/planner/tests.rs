use std::collections::BTreeSet;

use logstep_api::{Plan, Stage};
use logstep_collective::view::{Epoch, Host, HostId, Node, View};
use logstep_store::run::Extent;

use super::*;
use crate::{
    saved::{entry::Entry, ledger::fixtures::reduced, listing::Unlisted},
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
        Self::on(3, ledger)
    }

    fn on(hosts: u64, ledger: Ledger) -> Self {
        let host = |id| Host {
            id: HostId(id),
            address: ([127, 0, 0, id as u8], 1).into(),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 1 << 20,
            nodes: vec![Node { serial: 0, port: 2 }],
        };
        let members = Members::of(&View::new(Epoch(1), (0..hosts).map(host).collect()));
        let mut planner = Planner::new(&ledger, &members);
        planner.handle_ledger(&ledger);
        Self { planner, ledger, members, now: Duration::ZERO }
    }

    fn batches(&mut self) -> Vec<(Rank, Batch)> {
        self.planner.handle_results(Vec::new(), &self.members, self.now).unwrap();
        self.planner.poll_batches(&self.ledger, &self.members, self.now)
    }

    /// So many tasks in each source.
    fn result(&self, batch: &Batch, tasks: u64) -> BatchResult {
        let listing = |&(source, _): &(u32, _)| Listing {
            source,
            source_digest: 0,
            lone_lister: None,
            launch: self.ledger.launch(),
            batch: batch.id,
            directory: Extent::of(&[], 0),
            totals: crate::saved::listing::Totals { tasks, ..Default::default() },
            sequences: Default::default(),
        };
        BatchResult { id: batch.id, listings: Ok(batch.sources.iter().map(listing).collect()) }
    }

    /// Finds that, and commits what is settled. Gives the hosts that are to be excluded.
    fn find(&mut self, batch: &Batch, tasks: u64) -> Result<Vec<HostId>, String> {
        self.now += LOOK_OFTEN;
        let results = vec![self.result(batch, tasks)];
        let faults = self.planner.handle_results(results, &self.members, self.now)?;
        self.commit();
        Ok(faults.into_iter().map(|(host, _)| host).collect())
    }

    fn commit(&mut self) {
        if let Some(listings) = self.planner.poll_commit(self.now) {
            self.ledger.apply(Entry::Listed(listings));
            self.planner.handle_ledger(&self.ledger);
        }
    }

    fn succeed(&mut self, batch: &Batch) {
        self.find(batch, 5).unwrap();
    }

    /// The `blind` ranks find three tasks in each source, and the others five.
    fn list_all(&mut self, blind: &[u32]) -> Result<(), String> {
        while self.planner.sources_left() > 0 {
            self.now += Duration::from_millis(50);
            for (rank, batch) in self.batches() {
                self.find(&batch, if blind.contains(&rank.0) { 3 } else { 5 })?;
            }
        }
        Ok(())
    }
}

fn is_of(source: u32) -> impl Fn(&(Rank, Batch)) -> bool {
    move |(_, batch)| batch.sources[0].0 == source
}

fn unlisted(message: &str) -> Result<Vec<Listing>, Unlisted> {
    Err(Unlisted { message: message.into(), may_be_an_outage: false })
}

#[test]
fn a_sources_tasks_are_dealt_and_its_group_completes_before_the_others_are_listed() {
    let mut bench = Bench::new();
    let batches = bench.batches();
    assert_eq!(batches.len(), 6);
    for (_, batch) in batches.into_iter().filter(is_of(2)) {
        assert!(bench.planner.tasks().is_empty(), "one host's word was taken");
        bench.succeed(&batch);
    }
    let tasks = RangeSet::from(20_000_000..20_000_005);
    assert_eq!(*bench.planner.tasks(), tasks);
    let waited_for = bench.planner.unfinished(&tasks);
    assert_eq!(bench.ledger.shape().tasks().minus(&waited_for), reserved_for(2).into());
}

#[test]
fn a_source_fails_the_job_only_once_it_has_failed_on_three_hosts_for_a_few_seconds() {
    let (mut bench, mut ranks) = (Bench::new(), BTreeSet::new());
    loop {
        assert!(bench.now < 4 * OVERDUE, "it is tried for ever");
        bench.now += Duration::from_millis(50);
        for attempt in bench.batches() {
            if !is_of(0)(&attempt) {
                bench.succeed(&attempt.1);
                continue;
            }
            ranks.insert(attempt.0.0);
            let result = BatchResult { id: attempt.1.id, listings: unlisted("missing") };
            if let Err(why) = bench.planner.handle_results(vec![result], &bench.members, bench.now)
            {
                return assert_eq!((&*why, ranks), ("missing", [0, 1, 2].into()));
            }
        }
    }
}

#[test]
fn a_source_that_all_hosts_lack_for_a_moment_is_listed_again() {
    let mut bench = Bench::new();
    while bench.now < Duration::from_secs(1) {
        let missing = |(_, it): (_, Batch)| BatchResult { id: it.id, listings: unlisted("") };
        let results = bench.batches().into_iter().map(missing).collect();
        bench.now += Duration::from_millis(50);
        let outcome = bench.planner.handle_results(results, &bench.members, bench.now);
        assert!(outcome.is_ok(), "the launch has ended");
    }
    bench.list_all(&[]).unwrap();
}

#[test]
fn a_source_that_is_touched_between_two_listings_is_listed_again() {
    let differ_for = |seconds| {
        let mut bench = Bench::on(2, Bench::new().ledger);
        while bench.now < Duration::from_secs(seconds) {
            bench.now += Duration::from_millis(50);
            for (rank, batch) in bench.batches() {
                let mut result = bench.result(&batch, 5);
                result
                    .listings
                    .iter_mut()
                    .flatten()
                    .for_each(|it| it.totals.digest = rank.0.into());
                bench.planner.handle_results(vec![result], &bench.members, bench.now)?;
            }
        }
        bench.list_all(&[])
    };
    differ_for(1).unwrap();
    assert!(differ_for(10).unwrap_err().contains("different files"));
}

#[test]
fn a_source_may_be_touched_between_a_lone_hosts_listing_and_its_review() {
    let mut bench = Bench::on(1, Bench::new().ledger);
    bench.list_all(&[]).unwrap();
    let mut bench = Bench::on(2, bench.ledger);
    while bench.planner.sources_left() > 0 && bench.now < Duration::from_secs(60) {
        bench.now += LOOK_OFTEN;
        for (_, batch) in bench.batches() {
            let mut result = bench.result(&batch, 5);
            result.listings.iter_mut().flatten().for_each(|it| it.totals.digest = 1);
            bench.planner.handle_results(vec![result], &bench.members, bench.now).unwrap();
            bench.commit();
        }
    }
}

#[test]
fn if_that_host_has_gone_the_job_waits_for_it_and_then_fails() {
    let mut bench = Bench::on(1, Bench::new().ledger);
    bench.list_all(&[]).unwrap();
    let lone_lister = Some(([127, 0, 0, 9], 1).into());
    let moved = bench.ledger.listings().map(|it| Listing { lone_lister, ..it.clone() }).collect();
    bench.ledger.apply(Entry::Listed(moved));
    let mut bench = Bench::on(2, bench.ledger);
    let mut results = Vec::new();
    let error = loop {
        bench.now += LOOK_OFTEN;
        assert!(bench.now < 2 * logstep_timing::OUTAGE);
        if let Err(error) = bench.planner.handle_results(results, &bench.members, bench.now) {
            break error;
        }
        let batches = bench.planner.poll_batches(&bench.ledger, &bench.members, bench.now);
        results = batches.iter().map(|(_, batch)| bench.result(batch, 5)).collect();
        let listings = results.iter_mut().flat_map(|it| it.listings.iter_mut().flatten());
        listings.for_each(|it| it.totals.digest = 1);
    };
    assert!(error.contains("see different files") && bench.now > logstep_timing::OUTAGE);
}

#[test]
fn a_batch_that_stalls_is_listed_elsewhere_and_counts_once() {
    let mut bench = Bench::new();
    let mut batches = bench.batches();
    let (stalled_rank, stalled) = batches.remove(0);
    while bench.planner.sources_left() > 1 {
        batches.iter().for_each(|(_, batch)| bench.succeed(batch));
        batches = bench.batches();
        assert!(!batches.iter().any(is_of(0)), "it was not overdue yet");
    }
    bench.now += 10 * OVERDUE;
    let (rank, again) = bench.batches().remove(0);
    assert!(rank != stalled_rank && again.sources[0].0 == 0);
    bench.succeed(&again);
    let listed = bench.ledger.clone();
    bench.succeed(&stalled);
    assert_eq!((bench.planner.sources_left(), bench.ledger), (0, listed));
}

#[test]
fn a_new_epoch_lists_nothing_again_and_a_new_launch_all_with_the_unsaved_first() {
    let mut bench = Bench::new();
    bench.list_all(&[]).unwrap();
    bench.ledger.apply(reduced(Stage::FIRST, 0..7, None, 1));
    assert!(Bench::resuming(bench.ledger.clone()).batches().is_empty());

    let shape = bench.ledger.shape().clone();
    let mut bench = Bench::resuming(bench.ledger.resumed_by(2, shape));
    let mut asked = Vec::new();
    while asked.len() < 6 {
        for (_, batch) in bench.batches() {
            let (source, expected) = &batch.sources[0];
            let entry = (*source, !expected.as_ref().unwrap().tasks.is_empty());
            asked.extend((!asked.contains(&entry)).then_some(entry));
            bench.succeed(&batch);
        }
    }
    assert_eq!(asked[..6], [(7, false), (8, false), (9, false), (0, true), (1, true), (2, true)]);
    assert_eq!(bench.ledger.progress(<_>::default()).saved_tasks, 35);
}

#[test]
fn a_host_that_lists_less_is_passed_over_and_one_that_lists_more_stops_the_job() {
    for (hosts, blind) in [(3, &[0][..]), (5, &[0]), (40, &[1, 2])] {
        let mut bench = Bench::on(hosts, Bench::new().ledger);
        bench.list_all(blind).unwrap();
        assert_eq!(bench.planner.tasks().len(), 50);
    }
    assert!(Bench::new().list_all(&[0, 1]).unwrap_err().contains("on host 127.0.0.2"));
    let mut bench = Bench::on(2, Bench::new().ledger);
    let message = bench.list_all(&[1]).unwrap_err();
    assert!(message.contains("in 3 tasks") && message.contains("in 5 tasks"), "{message}");
    assert!(bench.planner.tasks().is_empty());
}

#[test]
fn what_a_host_has_listed_alone_is_listed_again_once_another_is_there() {
    let alone = |blind| {
        let mut bench = Bench::on(1, Bench::new().ledger);
        bench.list_all(blind).unwrap();
        Bench::on(3, bench.ledger)
    };
    let mut bench = alone(&[]);
    assert_eq!((bench.planner.tasks().len(), bench.planner.sources_left()), (50, 10));
    bench.list_all(&[]).unwrap();
    assert_eq!(Bench::on(3, bench.ledger).planner.sources_left(), 0);

    let mut bench = alone(&[0]);
    assert!(bench.list_all(&[0]).unwrap_err().contains("different files"));
    assert!(bench.planner.sources_left() > 0);
}

#[test]
fn one_host_of_two_whose_writes_hang_does_not_hold_up_the_listing() {
    for sound in [Rank(0), Rank(1)] {
        let (mut bench, mut written) = (Bench::on(2, Bench::new().ledger), Vec::new());
        while bench.planner.sources_left() > 0 {
            assert!(bench.now < Duration::from_secs(60), "the listing is held up");
            for (rank, batch) in bench.batches() {
                if rank == sound || batch.is_review {
                    written.extend((!batch.is_review).then_some(batch.id));
                    bench.succeed(&batch);
                }
            }
            bench.now += Duration::from_secs(1);
        }
        let is_sound = |it: &Listing| written.contains(&it.batch) && it.lone_lister.is_none();
        assert!(bench.ledger.listings().all(is_sound));
    }
}

#[test]
fn nor_if_the_other_has_just_met_errors_that_pass() {
    let mut bench = Bench::on(2, Bench::new().ledger);
    while bench.planner.sources_left() > 0 {
        assert!(bench.now < Duration::from_secs(120), "the listing is held up");
        for (rank, batch) in bench.batches() {
            if rank == Rank(0) && bench.now < OVERDUE {
                let results = vec![BatchResult { id: batch.id, listings: unlisted("it is full") }];
                bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
            } else if rank == Rank(0) || batch.is_review {
                bench.succeed(&batch);
            }
        }
        bench.now += Duration::from_secs(1);
    }
}

#[test]
fn a_review_that_hangs_is_given_up_though_its_epoch_has_seen_no_listing() {
    let mut alone = Bench::on(1, Bench::new().ledger);
    alone.list_all(&[]).unwrap();
    let (mut bench, mut excluded) = (Bench::on(2, alone.ledger), Vec::new());
    while excluded.is_empty() {
        assert!(bench.now < Duration::from_secs(150), "the review is held up");
        let batches = bench.planner.poll_batches(&bench.ledger, &bench.members, bench.now);
        for (_, batch) in batches.iter().filter(|(rank, _)| *rank == Rank(0)) {
            excluded.extend(bench.find(batch, 5).unwrap());
        }
        bench.now += Duration::from_secs(1);
        let faults = bench.planner.handle_results(Vec::new(), &bench.members, bench.now);
        excluded.extend(faults.unwrap().into_iter().map(|(host, _)| host));
    }
    assert!(excluded.iter().all(|&host| host == HostId(1)));
}

#[test]
fn one_host_of_two_that_lists_nothing_is_excluded() {
    let mut bench = Bench::on(2, Bench::new().ledger);
    let mut excluded = Vec::new();
    while excluded.is_empty() {
        assert!(bench.now < Duration::from_secs(300), "the listing is held up");
        let batches = bench.planner.poll_batches(&bench.ledger, &bench.members, bench.now);
        for (_, batch) in batches.iter().filter(|(rank, _)| *rank == Rank(0)) {
            excluded.extend(bench.find(batch, 5).unwrap());
        }
        bench.now += Duration::from_secs(1);
        let faults = bench.planner.handle_results(Vec::new(), &bench.members, bench.now);
        excluded.extend(faults.unwrap().into_iter().map(|(host, _)| host));
    }
    assert!(excluded.iter().all(|&host| host == HostId(1)));
}

#[test]
fn a_review_writes_nothing_and_so_the_first_listing_stays() {
    let mut bench = Bench::on(1, Bench::new().ledger);
    bench.list_all(&[]).unwrap();
    let files = |ledger: &Ledger| Vec::from_iter(ledger.listings().map(|it| it.batch));
    let (first, mut bench) = (files(&bench.ledger), Bench::on(3, bench.ledger));
    bench.planner.next_serial = 1000;
    while bench.planner.sources_left() > 0 {
        for (_, batch) in bench.batches() {
            assert!(batch.is_review);
            bench.succeed(&batch);
        }
    }
    assert_eq!(files(&bench.ledger), first);
}

#[test]
fn a_host_that_fails_at_once_does_not_end_the_job_before_another_has_answered() {
    let mut bench = Bench::on(2, Bench::new().ledger);
    let mut slow = Vec::new();
    while bench.planner.sources_left() > 0 {
        let (failing, sound): (Vec<_>, _) = bench.batches().into_iter().partition(|it| it.0.0 == 0);
        slow.extend(sound);
        if failing.is_empty() {
            slow.drain(..).for_each(|(_, batch)| bench.succeed(&batch));
        }
        let fail = |(_, batch): (_, Batch)| BatchResult { id: batch.id, listings: unlisted("no") };
        let results = failing.into_iter().map(fail).collect();
        bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
        if let Some(listings) = bench.planner.poll_commit(bench.now + LOOK_OFTEN) {
            bench.ledger.apply(Entry::Listed(listings));
            bench.planner.handle_ledger(&bench.ledger);
        }
    }
}

#[test]
fn every_host_is_asked_once() {
    for hosts in 0..100 {
        let mut asked = Vec::from_iter(request::far_apart(7, hosts));
        asked.sort_unstable();
        assert_eq!(asked, Vec::from_iter(0..hosts));
    }
}
