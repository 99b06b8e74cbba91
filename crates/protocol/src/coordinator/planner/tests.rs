use std::collections::BTreeSet;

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
        Self::on(3, ledger)
    }

    fn on(hosts: u64, ledger: Ledger) -> Self {
        Self::with_odd_mounts(hosts, &[], ledger)
    }

    fn with_odd_mounts(hosts: u64, odd: &[u64], ledger: Ledger) -> Self {
        let host = |id| Host {
            id: HostId(id),
            address: ([127, 0, 0, id as u8], 1).into(),
            build: Default::default(),
            mounts: logstep_collective::view::Mounts(odd.contains(&id).into()),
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
            mounts: Vec::new(),
            launch: self.ledger.launch(),
            batch: batch.id,
            directory: Extent::of(&[], 0),
            totals: crate::saved::listing::Totals { tasks, ..Default::default() },
            sequences: Default::default(),
        };
        BatchResult { id: batch.id, listings: Ok(batch.sources.iter().map(listing).collect()) }
    }

    /// Finds that, and commits what is settled. Gives the outvoted hosts.
    fn find(&mut self, batch: &Batch, tasks: u64) -> Result<Vec<HostId>, String> {
        self.now += LISTING_COMMITS;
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
    fn list_all(&mut self, blind: &[u32]) -> Result<BTreeSet<HostId>, String> {
        let mut outvoted = BTreeSet::new();
        while self.planner.sources_left() > 0 {
            for (rank, batch) in self.batches() {
                outvoted.extend(self.find(&batch, if blind.contains(&rank.0) { 3 } else { 5 })?);
            }
        }
        Ok(outvoted)
    }
}

fn is_of(source: u32) -> impl Fn(&(Rank, Batch)) -> bool {
    move |(_, batch)| batch.sources[0].0 == source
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
fn a_source_fails_the_job_only_once_it_has_failed_on_three_hosts() {
    let (mut bench, mut ranks) = (Bench::new(), Vec::new());
    loop {
        for attempt in bench.batches() {
            if !is_of(0)(&attempt) {
                bench.succeed(&attempt.1);
                continue;
            }
            ranks.push(attempt.0.0);
            let result = BatchResult { id: attempt.1.id, listings: Err("missing".into()) };
            if let Err(why) = bench.planner.handle_results(vec![result], &bench.members, bench.now)
            {
                return assert_eq!((&*why, ranks), ("missing", vec![0, 1, 2]));
            }
        }
    }
}

/// One of the README's known issues.
#[test]
#[should_panic(expected = "the launch has ended")]
fn a_source_that_all_hosts_lack_for_a_moment_is_listed_again() {
    let mut bench = Bench::new();
    while bench.now < Duration::from_secs(1) {
        let missing = |(_, it): (_, Batch)| BatchResult { id: it.id, listings: Err("".into()) };
        let results = bench.batches().into_iter().map(missing).collect();
        bench.now += Duration::from_millis(50);
        let outcome = bench.planner.handle_results(results, &bench.members, bench.now);
        assert!(outcome.is_ok(), "the launch has ended");
    }
    bench.list_all(&[]).unwrap();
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
fn the_few_hosts_that_list_other_files_are_outvoted_and_a_tie_stops_the_job() {
    for (hosts, blind) in [(3, &[0][..]), (5, &[0, 1]), (40, &[1, 2])] {
        let mut bench = Bench::on(hosts, Bench::new().ledger);
        let outvoted = bench.list_all(blind).unwrap();
        assert_eq!(outvoted, blind.iter().map(|&rank| HostId(rank.into())).collect());
        assert_eq!(bench.planner.tasks().len(), 50);
    }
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
                let results =
                    vec![BatchResult { id: batch.id, listings: Err("it is full".into()) }];
                bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
            } else if rank == Rank(0) || batch.is_review {
                bench.succeed(&batch);
            }
        }
        bench.now += Duration::from_secs(1);
    }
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
        let fail =
            |(_, batch): (_, Batch)| BatchResult { id: batch.id, listings: Err("no".into()) };
        let results = failing.into_iter().map(fail).collect();
        bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
        if let Some(listings) = bench.planner.poll_commit(bench.now + LISTING_COMMITS) {
            bench.ledger.apply(Entry::Listed(listings));
            bench.planner.handle_ledger(&bench.ledger);
        }
    }
}

#[test]
fn a_host_with_other_mounts_is_outvoted_only_if_it_finds_less() {
    let bench = || Bench::with_odd_mounts(20, &[17], Bench::new().ledger);
    assert_eq!(bench().list_all(&[]), Ok([].into()));
    assert_eq!(bench().list_all(&[17]), Ok([HostId(17)].into()));
    let others = Vec::from_iter((0..20).filter(|&rank| rank != 17));
    assert!(bench().list_all(&others).unwrap_err().contains("on host 127.0.0.17"));
}

#[test]
fn an_envoy_that_hangs_is_waited_for_only_once() {
    let (mut bench, mut hung) = (Bench::with_odd_mounts(4, &[3], Bench::new().ledger), 0);
    while bench.planner.sources_left() > 0 {
        let batches = bench.batches();
        bench.now += if batches.is_empty() { OVERDUE } else { Duration::ZERO };
        for (rank, batch) in batches {
            match rank {
                Rank(3) => hung += 1,
                _ => bench.succeed(&batch),
            }
        }
    }
    assert_eq!(hung, 2, "it has room for two batches at once");
}

#[test]
fn nor_is_one_that_is_always_just_in_time() {
    let (mut bench, mut slow) = (Bench::with_odd_mounts(4, &[3], Bench::new().ledger), 0);
    while bench.planner.sources_left() > 0 {
        let (late, prompt): (Vec<_>, _) = bench.batches().into_iter().partition(|it| it.0.0 == 3);
        let (began, results) = (bench.now, prompt.iter().map(|(_, it)| bench.result(it, 5)));
        bench.planner.handle_results(results.collect(), &bench.members, began).unwrap();
        bench.now += if late.is_empty() { Duration::ZERO } else { 3 * OVERDUE };
        slow += late.len();
        late.iter().for_each(|(_, batch)| bench.succeed(batch));
        bench.now += LISTING_COMMITS;
        bench.commit();
    }
    assert!(slow <= 4, "it has held up {slow} batches");
}

/// Two hosts have found so many tasks in each source. A third, with other mounts, has joined them.
fn joined_after(blind: &[u32]) -> Bench {
    let mut bench = Bench::on(2, Bench::new().ledger);
    bench.list_all(blind).unwrap();
    Bench::with_odd_mounts(3, &[2], bench.ledger)
}

#[test]
fn a_host_that_joins_with_other_mounts_lists_again_and_stops_the_job_if_it_finds_more() {
    let mut bench = joined_after(&[0, 1]);
    assert_eq!(bench.planner.tasks().len(), 30, "the work is to go on meanwhile");
    assert!(bench.list_all(&[0, 1]).unwrap_err().contains("on host 127.0.0.2"));
}

#[test]
fn but_not_if_it_finds_less_or_lanes_have_been_added_and_it_lists_only_once() {
    for (before, after, tasks) in [(&[][..], &[2][..], 50), (&[0, 1], &[], 30)] {
        let mut bench = joined_after(before);
        bench.list_all(after).unwrap();
        let next = Bench::with_odd_mounts(3, &[2], bench.ledger).planner;
        assert_eq!((next.sources_left(), next.tasks().len()), (0, tasks));
    }
}

#[test]
fn an_envoy_that_fails_once_is_asked_again() {
    let (mut bench, mut failed) =
        (Bench::with_odd_mounts(4, &[3], Bench::new().ledger), Vec::new());
    loop {
        assert!(bench.planner.sources_left() > 0, "its lanes are lost");
        for (rank, batch) in bench.batches() {
            if rank == Rank(3) && !failed.contains(&batch.sources[0].0) {
                failed.push(batch.sources[0].0);
                let results = vec![BatchResult { id: batch.id, listings: Err("no".into()) }];
                bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
            } else if bench.find(&batch, if rank == Rank(3) { 5 } else { 3 }).is_err() {
                return;
            }
        }
        bench.commit();
    }
}

/// Sources take so long to list that another host is asked, and each host answers in its turn: the
/// `prompt` ones first. The `blind` ranks find three tasks in each source, and the others five.
fn list_slowly(mut bench: Bench, prompt: &[u32], blind: &[u32]) -> Result<(), String> {
    let mut batches = bench.batches();
    bench.now += 5 * OVERDUE;
    while bench.planner.sources_left() > 0 {
        batches.extend(bench.batches());
        batches.sort_by_key(|(rank, _)| !prompt.contains(&rank.0));
        let (rank, batch) = batches.remove(0);
        bench.find(&batch, if blind.contains(&rank.0) { 3 } else { 5 })?;
    }
    Ok(())
}

/// Some blind `listers` have listed the only source. Of the `hosts` since, the last has other mounts.
fn joined_for_one_source(listers: u64, hosts: u64) -> Bench {
    let plan = Plan { sources: vec![Source::default()], ..Plan::new(reserved_for(1).start) };
    let mut bench = Bench::on(listers, Ledger::new(1, Shape::of(&plan).unwrap()));
    bench.list_all(&[0, 1]).unwrap();
    Bench::with_odd_mounts(hosts, &[hosts - 1], bench.ledger)
}

#[test]
fn a_host_with_other_mounts_is_heard_though_it_was_asked_in_the_place_of_a_slow_one() {
    for (listers, hosts, blind) in [(2, 2, &[0][..]), (1, 3, &[0, 1])] {
        let outcome = list_slowly(joined_for_one_source(listers, hosts), blind, blind);
        assert!(outcome.is_err(), "its lanes are lost");
    }
}

#[test]
fn and_if_it_answers_first_the_slow_one_still_shows_that_lanes_have_been_added() {
    assert_eq!(list_slowly(joined_for_one_source(2, 2), &[1], &[]), Ok(()));
}

/// Runs for a long time, while the last of four hosts hangs. Gives the batches that it has been sent.
fn hang(bench: &mut Bench) -> Vec<Batch> {
    let mut hung = Vec::new();
    while bench.now < 100 * OVERDUE {
        for (rank, batch) in bench.batches() {
            match rank {
                Rank(3) => hung.push(batch),
                _ => drop(bench.find(&batch, 3).unwrap()),
            }
        }
        bench.now += OVERDUE;
        bench.commit();
    }
    hung
}

#[test]
fn a_host_with_other_mounts_is_heard_though_it_hangs_for_a_while() {
    // It is there from the start, or it joins.
    for ledger in [Bench::new().ledger, joined_after(&[0, 1]).ledger] {
        let mut bench = Bench::with_odd_mounts(4, &[3], ledger);
        let hung = hang(&mut bench);
        assert!(bench.planner.awaits_an_envoy() && bench.planner.sources_left() == 0);
        assert!(hung.iter().any(|batch| bench.find(batch, 5).is_err()), "its lanes are lost");
    }
}

#[test]
fn if_it_then_finds_the_same_it_is_not_asked_again() {
    let mut bench = Bench::with_odd_mounts(4, &[3], Bench::new().ledger);
    let hung = hang(&mut bench);
    assert_eq!(hung.len(), 4, "two batches, and two last calls");
    hung.iter().for_each(|batch| drop(bench.find(batch, 3).unwrap()));
    while bench.planner.awaits_an_envoy() {
        bench.batches().iter().for_each(|(_, batch)| drop(bench.find(batch, 3).unwrap()));
    }
    assert_eq!(Bench::with_odd_mounts(4, &[3], bench.ledger).planner.sources_left(), 0);
}

#[test]
fn nothing_comes_of_its_answer_once_the_output_is_being_made() {
    let mut bench = Bench::with_odd_mounts(4, &[3], Bench::new().ledger);
    let hung = hang(&mut bench);
    bench.planner.give_up_envoys();
    let results = hung.iter().map(|batch| bench.result(batch, 3)).collect();
    bench.planner.handle_results(results, &bench.members, bench.now).unwrap();
    assert!(bench.batches().is_empty() && bench.planner.poll_commit(bench.now).is_none());
}
