//! Teams of several nodes, on eight hosts unless a test says otherwise.

use super::*;

const HOSTS: u64 = 8;

/// Each of its eight groups needs two nodes.
fn cluster(memory: &mut Memory) -> Cluster {
    Cluster::of((0..HOSTS).map(host).collect(), &[20; 8], memory)
}

/// Runs until the team of the last two ranks is reducing the first group, and one of them never answers.
fn stuck_in_the_first(memory: &mut Memory) -> Cluster {
    let mut cluster = Cluster { stuck: Some(Rank(7)), ..cluster(memory) };
    while !cluster.by_teams.contains(1) {
        cluster.tick();
    }
    cluster
}

/// Has each node claim what it has run and is not saved, as it does in a new view.
fn claim_again(cluster: &mut Cluster) {
    let saved = cluster.coordinator.ledger.saved_tasks();
    let held = cluster.holders.clone().into_iter().filter(|(task, _)| !saved.contains(*task));
    held.for_each(|(task, rank)| cluster.map(rank, &task.into()));
}

#[test]
fn each_group_gets_the_fewest_nodes_that_keep_all_busy() {
    let cluster = cluster(&mut Memory::default()).run();
    assert!(cluster.mappers.values().all(|ranks| ranks.len() == 2), "{:?}", cluster.mappers);
    assert_eq!((cluster.by_teams, cluster.by_all), ((0..8).into(), RangeSet::default()));
}

#[test]
fn one_that_no_node_holds_gets_as_many_as_do_and_the_others_one_each() {
    let mut sizes = [10; 400];
    sizes[48] = 70;
    let cluster = Cluster::of((0..16).map(host).collect(), &sizes, &mut Memory::default()).run();
    assert_eq!([47, 48, 49].map(|group| cluster.mappers[&group].len()), [1, 5, 1]);
    assert!(cluster.by_teams.contains(48));
}

#[test]
fn a_group_that_fits_a_host_stays_on_one() {
    let of_four = |id| {
        let nodes = (0..4).map(|serial| Node { serial, port: 2 }).collect();
        Host { nodes, ..host(id) }
    };
    let hosts = (0..3).map(of_four).collect();
    let cluster = Cluster::of(hosts, &[20; 12], &mut Memory::default()).run();
    assert_eq!(cluster.by_teams, (0..12).into());
    for (ranks, _) in cluster.teams {
        assert!(ranks.len() == 2 && ranks.first().unwrap() / 4 == ranks.last().unwrap() / 4);
    }
}

#[test]
fn a_team_that_is_too_small_is_doubled_and_no_task_runs_again() {
    let cluster = Cluster { least_team: 4, ..cluster(&mut Memory::default()) }.run();
    assert!(cluster.mappers.values().all(|ranks| ranks.len() == 2));
    assert_eq!((cluster.by_teams, cluster.by_all), ((0..8).into(), RangeSet::default()));
}

#[test]
fn and_left_to_all_nodes_if_half_of_them_are_too_few() {
    let cluster = Cluster { least_team: 5, ..cluster(&mut Memory::default()) }.run();
    assert_eq!(cluster.by_all, (0..8).into());
}

#[test]
fn a_loss_outside_a_team_costs_it_no_step() {
    let memory = &mut Memory::default();
    let mut cluster = stuck_in_the_first(memory);
    cluster.revise([0, 2, 3, 4, 5, 6, 7, 8], memory);
    claim_again(&mut cluster);
    cluster.stuck = None;
    let cluster = cluster.run();
    let teams = cluster.teams.iter().filter(|(_, groups)| groups.contains(0));
    assert_eq!((teams.count(), cluster.by_teams.contains(0)), (1, true));
}

/// After a lone loss, idle nodes help with the lost tasks until the home is so large that the team of all takes over.
#[test]
fn a_loss_inside_costs_its_wave_and_that_members_tasks() {
    for gaps in [None, Some(Gaps { count: 3, since: Duration::from_secs(15), a_team: 4 })] {
        let memory = &mut Memory::default();
        let mut cluster = Cluster { gaps, ..stuck_in_the_first(memory) };
        cluster.revise([0, 1, 2, 3, 4, 5, 6, 8], memory);
        let kept = Vec::from_iter(cluster.holders.range(0..20).map(|(&task, _)| task));
        assert_eq!(kept.len(), 10);
        claim_again(&mut cluster);
        cluster.stuck = None;
        let cluster = cluster.run();
        assert!(kept.iter().all(|task| cluster.holders[task] == Rank(6)), "a task has run again");
        assert_eq!(cluster.by_teams.plus(&cluster.by_all), (0..8).into());
        assert_eq!(cluster.by_teams.contains(0), gaps.is_some());
    }
}

#[test]
fn a_broken_link_costs_only_the_wave() {
    let mut cluster = stuck_in_the_first(&mut Memory::default());
    let (before, id) = (cluster.holders.clone(), TeamId(1));
    assert!(cluster.coordinator.teams.at_work[&id].wave.groups().contains(0));
    (cluster.next.teams.broken, cluster.stuck) = (vec![id], None);
    let cluster = cluster.run();
    assert!(cluster.holders.range(0..20).eq(before.range(0..20)));
    assert!(cluster.by_teams.contains(0));
}

#[test]
fn nodes_that_a_group_fills_begin_no_other_until_it_is_reduced() {
    let hosts = (0..HOSTS).map(host).collect();
    let cluster = Cluster::of(hosts, &[60; 16], &mut Memory::default());
    let cluster = Cluster { stuck: Some(Rank(7)), ..cluster }.run();
    let on_the_stuck = cluster.mappers.iter().filter(|(_, ranks)| ranks.contains(&Rank(7)));
    assert_eq!(on_the_stuck.count(), 1);
    assert!(cluster.by_teams.len() > 2, "the others have not gone on");
}

#[test]
fn a_lone_sample_has_a_team_if_storage_cannot_feed_most_nodes() {
    let plan =
        Plan { groups: vec![0], group_names: vec!["one".into()], stages: 2, ..Plan::new(20) };
    for (task_bytes, has_team) in [(16 << 20, true), (10_000, false)] {
        let hosts = (0..64).map(|id| Host { memory_bytes: 1 << 30, ..host(id) }).collect();
        let cluster = Cluster::planned(hosts, (&plan, task_bytes), &mut Memory::default()).run();
        assert_eq!(
            [cluster.by_teams.len(), cluster.by_all.len()],
            [has_team, !has_team].map(u64::from)
        );
    }
}

/// Two homes of four leave one of nine nodes for the third group.
#[test]
fn a_home_that_lacks_nodes_keeps_their_share_of_the_tasks_for_them() {
    let hosts = (0..9).map(host).collect();
    let mut cluster = Cluster::of(hosts, &[60; 16], &mut Memory::default());
    // No team answers, so the other homes stay occupied.
    for _ in 0..100 {
        cluster.next.teams.answers.clear();
        cluster.next.claims.outstanding = 1;
        cluster.tick();
    }
    assert_eq!((cluster.mappers[&2].len(), cluster.holders.range(120..180).count()), (1, 15));
}
