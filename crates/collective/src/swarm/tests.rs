use std::{collections::BTreeSet, time::Duration};

use proptest::prelude::*;

use super::{
    simulation::{CHUNK_TIME, Cluster, PATIENCE},
    *,
};

#[test]
fn storage_serves_each_chunk_once_for_any_number_of_hosts() {
    for hosts in (1..=17).chain([31, 64, 100]) {
        for chunks in [0, 1, 65, 300] {
            let mut cluster = Cluster::new(hosts, chunks);
            cluster.finish();
            assert_eq!(cluster.reads(), chunks, "{hosts} hosts");
        }
    }
}

#[test]
fn a_small_file_has_one_reader_and_waits_for_no_timer() {
    let mut cluster = Cluster::new(1_000, 1);
    for host in &mut cluster.hosts {
        (host.uplink.speed, host.downlink.speed) = (1_000.0, 1_000.0);
    }
    assert!(cluster.finish() < Duration::from_millis(25));
    assert_eq!((cluster.hosts[0].read, cluster.reads()), (1, 1));
    assert!(cluster.hosts.iter().all(|host| host.suppliers.len() == 10));
}

#[test]
fn loading_takes_little_longer_than_the_slower_of_storage_and_link() {
    for storage in [0.5, 1.0, 10.0] {
        let mut cluster = Cluster::new(48, 2_048);
        cluster.storage.speed = storage;
        let floor = (CHUNK_TIME * 2_048).div_f64(storage.min(1.0));
        let ratio = cluster.finish().div_duration_f64(floor);
        assert!(ratio < 1.15, "{ratio} with storage at {storage}");
        assert!(cluster.hosts.iter().all(|host| host.received < 2_048 + 20));
    }
}

#[test]
fn a_slow_host_delays_only_itself_even_as_the_dealer_or_a_reader() {
    for (hosts, slow) in [(2, 0), (2, 1), (16, 0), (16, 5), (16, 15)] {
        let mut cluster = Cluster::new(hosts, 2_048);
        (cluster.hosts[slow].uplink.speed, cluster.hosts[slow].downlink.speed) = (0.1, 0.1);
        cluster.finish();
        assert_eq!(cluster.reads(), 2_048);
        cluster.hosts.remove(slow);
        let ratio = cluster.finish().div_duration_f64(CHUNK_TIME * 2_048);
        assert!(ratio < 1.25, "{ratio} when host {slow} of {hosts} is slow");
    }
}

/// Makes five hosts sick in different ways, and in a large cluster every hundredth too. Returns the
/// time that the others take over that of a calm run, and the chunks read over those in the file.
/// Storage is at 0.8 of a link's speed.
fn with_sick_hosts(hosts: usize, chunks: u32) -> Vec<(&'static str, f64, f64)> {
    let run = |sick: &[usize], onset: u32| {
        let mut cluster = Cluster::new(hosts, chunks);
        cluster.storage.speed = 0.8;
        cluster.run_for(CHUNK_TIME * onset);
        for (&host, speed) in sick.iter().zip([0.002, 0.01, 0.05, 0.1, 1.0].into_iter().cycle()) {
            cluster.hosts[host].set_link(speed);
            cluster.hosts[host].hobbled = speed == 1.0;
        }
        (cluster.finish_without(sick), f64::from(cluster.reads()) / f64::from(chunks))
    };
    let [a, b, c, d] = [1, 2, 4, 8].map(|step| hosts - step);
    let cases = [
        ("readers", [a, b, c, d, 1], 0),
        ("the read planner's link", [0, a, b, c, d], 0),
        ("the read planner's processor", [a, b, c, d, 0], 0),
        ("the read planner's link, in mid-run", [0, a, b, c, d], chunks / 2),
    ];
    std::thread::scope(|scope| {
        let runs = cases.map(|(name, sick, onset)| {
            let sick: Vec<_> = sick.into_iter().chain((150..hosts).step_by(100)).collect();
            (name, scope.spawn(move || run(&sick, onset)))
        });
        let (calm, _) = run(&[], 0);
        let outcomes = runs.map(|(name, run)| (name, run.join().unwrap()));
        outcomes.map(|(name, (took, read))| (name, took.div_duration_f64(calm), read)).into()
    })
}

#[test]
fn five_sick_hosts_of_sixteen_hardly_delay_the_others() {
    for (sick, time, read) in with_sick_hosts(16, 4_096) {
        assert!(time < 1.1 && read < 1.05, "{time} of the time, {read} of the reads with {sick}");
    }
}

/// Prints the figures of journal/allgather.md.
#[test]
#[ignore = "takes minutes, and at 8,000 hosts gigabytes"]
fn sick_hosts_in_a_large_cluster() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    for (sick, time, read) in with_sick_hosts(number("HOSTS", 125), number("CHUNKS", 4_096) as u32)
    {
        println!("{sick}: {time:.3} of the time, {read:.3} of the reads");
    }
}

#[test]
fn late_hosts_pull_from_peers_and_never_from_storage() {
    for hosts in [1, 2, 9] {
        let mut cluster = Cluster::new(hosts, 500);
        cluster.run_for(CHUNK_TIME * 200);
        cluster.start_host();
        cluster.finish();
        cluster.start_host();
        cluster.finish();
        assert_eq!((cluster.hosts[hosts].read, cluster.reads()), (0, 500));
    }
}

#[test]
fn only_what_was_lost_with_a_reader_or_the_dealer_is_read_again() {
    // The read planner, the two busiest readers and a lesser one, with the least that each has read.
    for (lost, least_read) in [(0, 50), (2, 50), (3, 50), (15, 10)] {
        let mut cluster = Cluster::new(16, 1_000);
        cluster.run_for(CHUNK_TIME * 400);
        cluster.hosts[lost].silent = true;
        cluster.run_for(CHUNK_TIME * 50);
        let live = cluster.hosts.iter().filter(|host| !host.silent);
        let saved = live.flat_map(|host| &host.held).collect::<BTreeSet<_>>();
        let gone = &cluster.hosts[lost];
        let passed_on = gone.held.iter().filter(|chunk| saved.contains(chunk)).count();
        assert!(gone.read > least_read && passed_on > 300);
        cluster.change_view();
        assert!(cluster.finish() < CHUNK_TIME * 1_500);
        let again = cluster.reads() - 1_000;
        assert!((1..=32).contains(&again), "{again} read again");
    }
}

#[test]
fn a_reader_that_hangs_but_stays_in_the_view_is_worked_around() {
    let mut cluster = Cluster::new(8, 500);
    cluster.run_for(CHUNK_TIME * 100);
    cluster.hosts[7].silent = true;
    // Its links would have timed out by now.
    cluster.run_for(PATIENCE);
    cluster.finish();
    assert!(cluster.reads() <= 525);
}

#[test]
fn a_host_cut_from_all_its_suppliers_finds_another() {
    let mut cluster = Cluster::new(16, 100);
    let suppliers = [4, 5, 7, 11, 2, 1, 0, 15, 14, 13];
    cluster.cuts.extend(suppliers.map(|supplier| (supplier.min(3), supplier.max(3))));
    cluster.finish();
    assert!(cluster.hosts[3].suppliers.len() > suppliers.len());
    assert_eq!(cluster.reads(), 100);
}

#[test]
fn chunks_that_do_not_exist_are_ignored() {
    let (me, peer, now) = (HostId(1), HostId(0), Duration::ZERO);
    let mut swarm = Swarm::new(me, vec![peer, me], 3, PATIENCE, now);
    swarm.handle_supplier(peer, true);
    swarm.handle_subscriber(peer, true);
    let beyond = vec![Chunk(3), Chunk(u32::MAX)];
    swarm.handle_notice(peer, Notice::Have(beyond.clone()), now);
    swarm.handle_notice(peer, Notice::Lease(beyond.clone()), now);
    swarm.handle_request(peer, Request::Chunks(beyond), now);
    let actions: Vec<_> = std::iter::from_fn(|| swarm.poll_action(now)).collect();
    assert_eq!(actions, [Action::Subscribe(peer), Action::Request(peer, Request::Lease(2))]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn every_survivor_finishes_whoever_comes_and_goes(
        hosts in 1..20usize,
        faults in prop::collection::vec((0..400u32, any::<prop::sample::Index>()), 0..6),
    ) {
        let mut cluster = Cluster::new(hosts, 300);
        for (wait, victim) in faults {
            cluster.run_for(CHUNK_TIME * wait);
            victim.get_mut(&mut cluster.hosts).silent = true;
            cluster.start_host();
            cluster.run_for(CHUNK_TIME * (wait % 50));
            cluster.change_view();
        }
        cluster.finish();
    }
}
