//! Scripted faults: what follows each, and how soon in simulated time.

use std::time::Duration;

use logstep_collective::membership::Local;
use logstep_membership_sim::{Command, Ending, Fault, Machine, Network, Setup, World, scale};

const SUSPECT_AFTER: Duration = Duration::from_secs(10);
const SOON: Duration = Duration::from_secs(3);
const LONG: Duration = Duration::from_secs(300);

#[test]
fn work_goes_on_within_three_seconds_of_a_kill_in_one_epoch() {
    for hosts in [2, 3, 8, 64] {
        each_victim(hosts, |world, victim| {
            world.inject(Fault::Kill(victim));
            expect_work(world, hosts - 1, SOON);
            assert_eq!(epochs(world), 2);
        });
    }
}

#[test]
fn one_epoch_drops_a_crashed_node_and_takes_its_replacement() {
    for hosts in [1, 2, 8] {
        each_victim(hosts, |world, victim| {
            world.inject(Fault::KillNode(victim));
            expect_work(world, hosts, SOON);
            world.run_for(SUSPECT_AFTER);
            assert_eq!(epochs(world), 2);
        });
    }
}

#[test]
fn a_silent_host_is_left_out_in_time_and_rejoins_as_the_junior() {
    for hosts in [2, 3, 8] {
        for kind in 0..4 {
            each_victim(hosts, |world, victim| {
                let (fault, remedy) = match kind {
                    0 => (Fault::Pause(victim), Fault::Wake(victim)),
                    1 => (Fault::PowerLoss(victim), Fault::Start(Command::new(0..hosts), victim)),
                    2 => {
                        (Fault::CutFromStorage(victim, true), Fault::CutFromStorage(victim, false))
                    }
                    _ => (Fault::Cut(vec![victim], (0..hosts).collect()), Fault::Heal),
                };
                world.inject(fault);
                expect_work(world, hosts - 1, SUSPECT_AFTER + SOON);
                let survivors = members(world);
                assert!(!survivors.contains(&victim) || (hosts, kind) == (2, 3));
                world.inject(remedy);
                expect_work(world, hosts, 2 * SUSPECT_AFTER);
                assert!(members(world).starts_with(&survivors));
            });
        }
    }
}

#[test]
fn a_leader_that_only_waits_has_a_silent_host_dropped_soon_and_no_other_nor_the_next() {
    let mut world = working(16, 0);
    world.inject(Fault::Pause(9));
    world.tell(0, Local::Hurry);
    expect_work(&mut world, 15, 2 * SOON);
    world.inject(Fault::Wake(9));
    expect_work(&mut world, 16, LONG);

    world.tell(0, Local::Hurry);
    world.run_for(SUSPECT_AFTER);
    world.inject(Fault::Pause(5));
    world.run_for(SUSPECT_AFTER - SOON);
    assert_eq!(members(&world).len(), 16);
}

#[test]
fn a_host_that_keeps_being_dropped_is_excluded_the_third_time() {
    each_victim(4, |world, victim| {
        for excluded in [0, 0, 1] {
            world.inject(Fault::Pause(victim));
            expect_work(world, 3, SUSPECT_AFTER + SOON);
            let view = world.views().next_back().expect("an epoch");
            assert_eq!(view.excluded.len(), excluded);
            world.inject(Fault::Wake(victim));
            world.run_for(LONG);
        }
    });
}

#[test]
fn so_it_is_if_it_takes_turns_with_another_beside_one_steady_host() {
    let mut world = working(3, 0);
    world.inject(Fault::Pause(1));
    expect_work(&mut world, 2, SUSPECT_AFTER + SOON);
    for (sleeper, waker) in [(2, 1), (1, 2), (2, 1), (1, 2)] {
        world.run_for(LONG);
        world.inject(Fault::Pause(sleeper));
        world.run_for(SUSPECT_AFTER);
        world.inject(Fault::Wake(waker));
        expect_work(&mut world, 2, LONG);
    }
    assert_eq!(world.views().next_back().expect("an epoch").excluded.len(), 1);
}

#[test]
fn but_of_two_hosts_that_keep_losing_each_other_neither_is_blamed() {
    each_victim(2, |world, victim| {
        for _ in 0..3 {
            world.inject(Fault::Cut(vec![victim], vec![0, 1]));
            expect_work(world, 1, SUSPECT_AFTER + SOON);
            let view = world.views().next_back().expect("an epoch");
            assert_eq!(view.excluded.len(), 0);
            world.inject(Fault::Heal);
            world.run_for(LONG);
        }
    });
}

#[test]
fn nor_is_one_for_a_third_that_came_and_went_before() {
    let mut world = working(3, 0);
    world.inject(Fault::Pause(2));
    expect_work(&mut world, 2, LONG);
    world.inject(Fault::Wake(2));
    world.run_for(LONG);
    world.inject(Fault::Pause(2));
    expect_work(&mut world, 2, LONG);
    for _ in 0..3 {
        world.inject(Fault::Cut(vec![0], vec![0, 1]));
        expect_work(&mut world, 1, LONG);
        assert_eq!(world.views().next_back().expect("an epoch").excluded, []);
        world.inject(Fault::Heal);
        world.run_for(LONG);
    }
}

#[test]
fn though_one_of_two_that_keeps_being_paused_is() {
    each_victim(2, |world, victim| {
        for excluded in [0, 0, 1] {
            world.inject(Fault::Pause(victim));
            expect_work(world, 1, SUSPECT_AFTER + SOON);
            let view = world.views().next_back().expect("an epoch");
            assert_eq!(view.excluded.len(), excluded);
            world.inject(Fault::Wake(victim));
            world.run_for(LONG);
        }
    });
}

#[test]
fn a_pause_shorter_than_the_limit_drops_nobody() {
    each_victim(8, |world, victim| {
        world.inject(Fault::Pause(victim));
        world.run_for(SUSPECT_AFTER.mul_f64(0.9));
        world.inject(Fault::Wake(victim));
        world.run_for(3 * SUSPECT_AFTER);
        assert_eq!(epochs(world), 1);
    });
}

#[test]
fn hosts_that_all_slept_accuse_nobody_on_waking() {
    let mut world = working(8, 0);
    (0..8).for_each(|machine| world.inject(Fault::Pause(machine)));
    world.run_for(LONG);
    for machine in 0..8 {
        world.inject(Fault::Wake(machine));
        world.run_for(Duration::from_millis(500));
    }
    world.run_for(LONG);
    assert_eq!(epochs(&world), 1);
}

#[test]
fn a_stall_of_the_whole_file_system_is_only_a_delay() {
    for seconds in [1, 9, 10, 11, 12, 15, 900] {
        each_victim(8, |world, _| {
            world.inject(Fault::StallStorage(true));
            world.run_for(Duration::from_secs(seconds));
            world.inject(Fault::StallStorage(false));
            expect_work(world, 8, SOON);
            world.run_for(3 * SUSPECT_AFTER);
            assert_eq!(epochs(world), 1);
        });
    }
}

#[test]
fn so_it_is_with_little_patience() {
    for seed in 0..40 {
        let setup = Setup { seed, suspect_after: Duration::from_secs(1), ..Setup::default() };
        let mut world = World::new(setup);
        world.launch(&Command::new(0..4), Duration::from_secs(1));
        expect_work(&mut world, 4, SOON);
        for is_stalled in [true, false] {
            world.inject(Fault::StallStorage(is_stalled));
            world.run_for(SUSPECT_AFTER);
        }
        assert_eq!(epochs(&world), 1, "seed {seed}");
    }
}

#[test]
fn a_host_that_is_cut_off_from_a_busy_file_server_is_left_out() {
    each_victim(4, |world, victim| {
        world.inject(Fault::CutFromStorage(victim, true));
        for _ in 0..5 {
            for (is_stalled, seconds) in [(true, 2), (false, 6)] {
                world.inject(Fault::StallStorage(is_stalled));
                world.run_for(Duration::from_secs(seconds));
            }
        }
        assert_eq!(members(world), Vec::from_iter((0..4).filter(|&host| host != victim)));
        let excluded = &world.views().next_back().expect("an epoch").excluded;
        assert_eq!(
            Vec::from_iter(excluded.iter().map(|it| Network::machine(it.address))),
            [victim]
        );
    });
}

#[test]
fn the_larger_side_of_a_cut_goes_on_and_is_never_unseated() {
    for small in [vec![0], vec![0, 1, 2], vec![1, 4, 6], vec![0, 3, 7]] {
        for (seed, one_way, rejects) in (0..12).map(|seed| (seed, seed % 2 == 0, seed % 3 == 0)) {
            let large: Vec<_> = (0..8).filter(|machine| !small.contains(machine)).collect();
            let mut world = working(8, seed);
            world.network.rejects = rejects;
            let cut = if one_way { Fault::CutOneWay } else { Fault::Cut };
            world.inject(cut(small.clone(), large.clone()));
            expect_work(&mut world, large.len() as u32, SUSPECT_AFTER + SOON);
            let settled = epochs(&world);
            world.run_for(LONG);
            assert_eq!((members(&world), epochs(&world)), (large, settled));
        }
    }
}

#[test]
fn a_cut_between_two_hosts_costs_the_junior_until_it_heals() {
    each_victim(8, |world, one| {
        let other = (one + 1 + world.rng.u32(..7)) % 8;
        world.inject(Fault::Cut(vec![one], vec![other]));
        expect_work(world, 7, SUSPECT_AFTER + SOON);
        let settled = epochs(world);
        world.run_for(LONG);
        assert!(!members(world).contains(&one.max(other)) && epochs(world) == settled);
        world.inject(Fault::Heal);
        expect_work(world, 8, 2 * SUSPECT_AFTER);
    });
}

#[test]
fn a_host_cut_from_several_is_the_one_to_go_even_if_it_leads() {
    each_victim(8, |world, victim| {
        world.inject(Fault::Cut(vec![victim], [1, 3, 4].map(|gap| (victim + gap) % 8).into()));
        expect_work(world, 7, SUSPECT_AFTER + SOON);
        assert!(!members(world).contains(&victim));
    });
}

#[test]
fn of_two_hosts_that_fall_out_the_one_with_more_timeouts_goes_even_if_it_is_senior() {
    each_victim(8, |world, sick| {
        let [sound, second, third] = [4, 2, 5].map(|gap| (sick + gap) % 8);
        let view = world.views().next_back().expect("an epoch").clone();
        world.inject(Fault::Cut(vec![sick], vec![sound]));
        for (from, to) in [(sound, sick), (sick, second), (sick, third)] {
            let to = world.hosts[world.process_on(to).expect("a host")].id;
            let peer = view.node_ids().find(|node| node.host == to).expect("a node");
            let broken = Local::LinkBroken { view_id: view.id(), peer, timed_out: true };
            world.tell(world.process_on(from).expect("a host"), broken);
        }
        expect_work(world, 7, SUSPECT_AFTER + SOON);
        assert!(!members(world).contains(&sick));
    });
}

#[test]
fn a_cut_that_only_nodes_meet_costs_one_host_and_ever_less_time() {
    each_victim(8, |world, one| {
        world.inject(Fault::CutNodes(one, (one + 3) % 8));
        expect_work(world, 7, 2 * (SUSPECT_AFTER + SOON));
        world.run_for(6 * LONG);
        let settled = epochs(world);
        world.run_for(LONG);
        assert!(epochs(world) <= settled + 3, "at most one more try to come back");
        assert!(world.views().all(|view| view.hosts.len() >= 7));
    });
}

#[test]
fn hosts_that_are_short_of_a_core_are_not_dropped_when_another_dies() {
    for hosts in [8, 64, 200] {
        each_victim(hosts, |world, victim| {
            world.inject(Fault::Starve(Duration::from_secs(2)));
            world.run_for(3 * SUSPECT_AFTER);
            world.inject(Fault::Kill(victim));
            world.inject(Fault::Pause((victim + 2) % hosts));
            expect_work(world, hosts - 2, 3 * SUSPECT_AFTER);
            assert!(world.views().all(|view| view.hosts.len() >= hosts as usize - 2));
        });
    }
}

#[test]
fn work_goes_on_while_host_after_host_falls_silent() {
    for period in [1, 3, 7, 10, 20].map(Duration::from_secs) {
        let mut world = working(64, period.as_secs());
        let start = world.now();
        for (count, victim) in (0..20).map(|count| (count, count * 3)) {
            world.inject(Fault::Pause(victim));
            world.run_for(period);
            let so_far = world.now() - start;
            assert!(so_far < 2 * SUSPECT_AFTER || !members(&world).contains(&0), "{period:?}");
            // From now on they go so soon that work is done in between.
            if period >= SOON && count > 2 && so_far > 3 * SUSPECT_AFTER {
                assert_eq!(members(&world).len() as u32, 63 - count, "{period:?}");
            }
        }
        expect_work(&mut world, 44, SUSPECT_AFTER + SOON);
        world.check_safety().expect("safety");
    }
}

#[test]
fn short_pauses_are_waited_out_again_once_the_long_ones_have_ended() {
    let mut world = working(32, 0);
    for (victim, left) in [(3, 31), (6, 30)] {
        world.inject(Fault::Pause(victim));
        expect_work(&mut world, left, SUSPECT_AFTER + SOON);
    }
    let pause_in_turn = |world: &mut World| {
        for victim in 10..30 {
            world.inject(Fault::Pause(victim));
            world.run_for(SUSPECT_AFTER / 2);
            world.inject(Fault::Wake(victim));
            world.run_for(SUSPECT_AFTER / 2);
        }
    };
    pause_in_turn(&mut world);
    let before = epochs(&world);
    pause_in_turn(&mut world);
    assert_eq!((epochs(&world), members(&world).len()), (before, 30));
}

#[test]
fn a_dead_host_is_dropped_without_waiting_for_a_silent_one() {
    let mut world = working(16, 0);
    world.inject(Fault::Pause(9));
    world.inject(Fault::Kill(4));
    world.run_for(SOON);
    assert!(!members(&world).contains(&4) && members(&world).contains(&9));
    expect_work(&mut world, 14, SUSPECT_AFTER);
}

#[test]
fn the_first_of_a_long_series_of_hosts_does_not_wait_for_the_last() {
    let (mut world, command) = (World::new(Setup::default()), Command::new(0..128));
    (0..8).for_each(|machine| world.start(&command, machine));
    expect_work(&mut world, 8, LONG);
    for machine in 8..128 {
        world.start(&command, machine);
        world.run_for(Duration::from_millis(250));
    }
    assert!(members(&world).len() > 64, "{:?}", members(&world));
}

#[test]
fn a_job_that_was_killed_resumes_at_once_even_on_other_machines() {
    for machines in [0..8, 0..3, 20..25] {
        let mut world = working(8, 0);
        (0..8).for_each(|machine| world.inject(Fault::Kill(machine)));
        world.launch(&Command::new(machines.clone()), Duration::ZERO);
        expect_work(&mut world, machines.len() as u32, SOON);
    }
}

#[test]
fn a_second_allocation_joins_the_job_and_both_commands_exit_as_it_does() {
    let mut world = working(2, 0);
    world.launch(&Command::new(10..18), Duration::ZERO);
    expect_work(&mut world, 10, 2 * SOON);
    world.run_for(LONG);
    assert_eq!(epochs(&world), 2);
    world.is_work_done = true;
    world.run_for(SOON);
    assert!(world.hosts.iter().all(|host| host.ending() == Some(Ending::Complete)));
}

#[test]
fn hosts_of_many_rosters_watch_each_other_and_outlive_those_that_launched_the_job() {
    let mut world = working(40, 0);
    // A second allocation, hosts that each know only themselves, and a list that overlaps the first.
    world.launch(&Command::new(100..140), Duration::ZERO);
    (200..220).for_each(|machine| world.start(&Command::new(machine..machine + 1), machine));
    world.start(&Command::new(0..41), 40);
    expect_work(&mut world, 101, SUSPECT_AFTER);
    for (victim, left) in [(205, 100), (120, 99), (40, 98)] {
        world.inject(Fault::Kill(victim));
        expect_work(&mut world, left, SOON);
    }
    world.inject(Fault::Pause(210));
    expect_work(&mut world, 97, SUSPECT_AFTER + SOON);
    (0..40).for_each(|machine| world.inject(Fault::Kill(machine)));
    expect_work(&mut world, 57, 2 * SOON);
    world.inject(Fault::Wake(210));
    world.start(&Command::new(0..40), 7);
    expect_work(&mut world, 59, SUSPECT_AFTER);
    let views: Vec<_> = world.views().collect();
    let goes_on = |at: usize| views[at - 1].hosts.iter().any(|it| it.id == views[at].hosts[0].id);
    assert!((1..views.len()).all(goes_on), "the job was launched anew");
    world.check_safety().expect("safety");
}

#[test]
fn a_host_that_never_starts_is_left_out_after_the_wait_and_joins_when_it_does() {
    let (mut world, command) = (World::new(Setup::default()), Command::new(0..8));
    (1..8).for_each(|machine| world.start(&command, machine));
    let start_wait = world.setup.start_wait;
    assert!(expect_work(&mut world, 7, start_wait + SOON) >= start_wait);
    world.start(&command, 0);
    expect_work(&mut world, 8, SOON);
}

#[test]
fn a_signal_to_any_host_stops_them_all_and_does_not_stop_the_next_launch() {
    each_victim(8, |world, victim| {
        world.inject(Fault::Signal(victim));
        world.run_for(SOON);
        assert!(world.hosts.iter().all(|host| host.ending() == Some(Ending::Stopped)));
        world.launch(&Command::new(0..8), Duration::ZERO);
        expect_work(world, 8, SOON);
    });
}

#[test]
fn a_large_cluster_loses_seventy_hosts_at_once_and_no_healthy_one() {
    let stretches = scale::run(300, 0, false).unwrap();
    assert!(stretches.iter().all(|stretch| stretch.most_links <= 24), "{stretches:#?}");
    assert!(stretches[2].most_bytes < stretches[0].most_bytes / 10, "{stretches:#?}");
    assert!(stretches[3].time <= SUSPECT_AFTER + Duration::from_secs(15), "{stretches:#?}");
}

#[test]
fn a_loss_a_second_does_not_put_off_the_verdict_on_two_that_cannot_reach_each_other() {
    let stretch = scale::lose_one_a_second(300, 40, Setup::default()).unwrap();
    assert!(stretch.time <= SUSPECT_AFTER + SOON, "{stretch:?}");
}

#[test]
fn a_new_neighbour_is_not_dropped_in_haste_while_its_first_packet_is_on_the_way() {
    let setup = Setup { first_contact: SUSPECT_AFTER - SOON, ..Setup::default() };
    scale::lose_one_a_second(200, 60, setup).unwrap();
}

/// Runs a script on a fresh cluster, once for each of up to eight hosts.
fn each_victim(hosts: u32, script: impl Fn(&mut World, Machine)) {
    for victim in 0..hosts.min(8) {
        let mut world = working(hosts, victim.into());
        script(&mut world, victim);
        world.check_safety().expect("safety");
    }
}

fn working(hosts: u32, seed: u64) -> World {
    let setup = Setup { seed, suspect_after: SUSPECT_AFTER, trace: true, ..Setup::default() };
    let mut world = World::new(setup);
    world.launch(&Command::new(0..hosts), Duration::from_secs(1));
    expect_work(&mut world, hosts, SOON);
    let phase_of_the_heartbeats = world.up_to(SUSPECT_AFTER);
    world.run_for(phase_of_the_heartbeats);
    world
}

#[track_caller]
fn expect_work(world: &mut World, hosts: u32, limit: Duration) -> Duration {
    let time = world.time_until_working(hosts as usize, LONG).expect("work goes on");
    assert!(time <= limit, "work went on after {time:?}, not within {limit:?}");
    time
}

fn epochs(world: &World) -> usize {
    world.views().count()
}

fn members(world: &World) -> Vec<Machine> {
    let hosts = world.views().next_back().into_iter().flat_map(|last| &last.hosts);
    hosts.map(|host| Network::machine(host.address)).collect()
}
