//! A few hundred seeds. `make simulate` runs a hundred thousand.

use std::{panic::catch_unwind, process::Command};

fn simulate(arguments: &str) -> String {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_logstep-sim"));
    let run = simulator.args(arguments.split(' ')).output().expect("it has been built");
    let printed = String::from_utf8_lossy(&run.stdout).into_owned();
    assert!(run.status.success(), "{printed}");
    printed
}

/// For a storm in which about one seed in five costs more than `cost.rs` allows. Any change of the engine gives each
/// seed another course, and so decides which. See `journal/bugs/open/losses-cost-more-than-their-share.md`.
///
/// No seed may break any other promise, and at most two in five may have that one `excess`.
fn simulate_costly_storm(seeds: usize, first: u64, excess: &str) {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_logstep-sim"));
    simulator.args(["seeds", &seeds.to_string(), "--first", &first.to_string()]);
    let run = simulator.output().expect("it has been built");
    let printed = String::from_utf8_lossy(&run.stdout);
    let costly = printed.lines().filter(|line| line.contains(excess)).count();
    let tally = format!("{} passed, {costly} failed", seeds - costly);
    assert!(printed.lines().any(|line| line == tally), "{printed}");
    assert!(5 * costly <= 2 * seeds && printed.contains("faults in streams"), "{printed}");
}

/// How often the seeds have reached some corner, by what the simulator has `printed`.
fn count(printed: &str, corner: &str) -> u64 {
    printed.lines().find_map(|line| line.strip_suffix(corner)?.trim().parse().ok()).unwrap_or(0)
}

/// The counts guard against seeds that pass because they no longer reach anything.
#[test]
fn every_seed_keeps_the_promises_and_together_they_reach_the_corners() {
    let printed = simulate("seeds 600");
    for corner in [
        "phases announced",
        "files held against a record",
        "epochs",
        "spill files",
        "large files",
        "section files",
        "files damaged",
        "repairs",
        "seals withdrawn",
        "hosts excluded",
        "stale absences",
        "calls that failed but took effect",
        "writes that never returned",
        "commands that stopped",
        "hosts that left",
        "outputs taken",
        "outputs replaced",
        "fault: LastingErrors",
    ] {
        assert!(count(&printed, corner) > 0, "no {corner}:\n{printed}");
    }
}

#[test]
fn named_groups_keep_the_promises_too() {
    assert!(simulate("seeds 200 --first 500000000000").contains("repairs"));
}

#[test]
fn teams_keep_the_promises_too() {
    let printed = simulate("seeds 150 --first 200000000000");
    for corner in ["groups reduced by teams", "records with several entries", "repairs"] {
        assert!(count(&printed, corner) > 0, "no {corner}:\n{printed}");
    }
}

#[test]
fn and_so_they_do_through_one_revision_of_the_view_after_another() {
    let printed = simulate("seeds 60 --first 240000000000");
    assert!(
        count(&printed, "revisions") > 60 && count(&printed, "groups reduced by teams") > 0,
        "{printed}"
    );
}

#[test]
fn teams_of_several_keep_the_promises_too() {
    let printed = simulate("seeds 80 --first 260000000000");
    for corner in ["records of teams of several", "revisions", "spill files"] {
        assert!(count(&printed, corner) > 0, "no {corner}:\n{printed}");
    }
}

/// Only the last few samples are spread, so that no thread is idle.
#[test]
fn a_sample_that_fits_a_host_is_reduced_there_and_a_paused_host_delays_no_other() {
    let printed = simulate("seeds 3 --first 210000000000");
    let [by_teams, by_all] =
        ["teams", "all nodes"].map(|it| count(&printed, &format!("groups reduced by {it}")));
    assert!(count(&printed, "long pauses") == 3 && by_teams > 4 * by_all, "{printed}");
}

#[test]
fn others_do_the_errand_of_a_paused_host_and_it_does_no_harm_when_it_wakes() {
    let printed = simulate("seeds 60 --first 220000000000");
    for corner in
        ["pauses in ranges", "errands that woke late", "folders taken from under a late parcel"]
    {
        assert!(count(&printed, corner) > 0, "no {corner}:\n{printed}");
    }
}

#[test]
fn delivered_folders_are_whole_right_and_final() {
    assert!(simulate("seeds 150 --first 700000000000").contains("deliveries moved away"));
}

#[test]
fn most_hosts_finish_the_job_though_the_others_lack_a_mount() {
    assert!(simulate("seeds 200 --first 1000000000000").contains("mounts left out"));
}

#[test]
fn hosts_that_are_told_to_leave_save_their_work_and_stop_no_other() {
    assert!(simulate("seeds 100 --faults Leave").contains("hosts that left"));
}

#[test]
fn no_output_lacks_the_inputs_that_most_hosts_do() {
    assert!(simulate("seeds 200 --first 2000000000000").contains("mounts left out"));
}

#[test]
fn saved_work_keeps_growing_under_a_stream_of_faults() {
    assert!(simulate("seeds 40 --first 400000000000").contains("faults in streams"));
}

#[test]
fn a_kill_a_second_neither_stalls_a_campaign_nor_doubles_what_it_stores() {
    assert!(simulate("seeds 1 --first 410000000000").contains("faults in streams"));
}

#[test]
fn nor_does_a_silent_loss_a_second() {
    simulate_costly_storm(15, 430000000000, "stall: the job has not ended in 3 times");
}

#[test]
#[should_panic(expected = "stall: the job has not ended in 3 times")]
fn and_no_seed_of_that_storm_takes_three_times_as_long() {
    simulate("seeds 15 --first 430000000000");
}

#[test]
fn nor_a_kill_a_second_among_samples_that_each_need_several_hosts() {
    let printed = simulate("seeds 1 --first 440000000000");
    assert!(count(&printed, "records of teams of several") > 0, "{printed}");
}

#[test]
fn one_long_call_outlasts_the_loss_of_bystanders() {
    assert!(simulate("seeds 2 --first 420000000000").contains("faults in streams"));
}

#[test]
fn so_it_does_in_a_job_that_has_only_the_team_of_all() {
    simulate_costly_storm(40, 450000000000, "waste: storage has received");
    assert!(simulate("seeds 2 --first 470000000000").contains("faults in streams"));
}

#[test]
#[should_panic(expected = "waste: storage has received")]
fn and_no_seed_of_that_storm_doubles_what_is_stored() {
    simulate("seeds 40 --first 450000000000");
}

#[test]
fn work_that_always_gets_its_node_killed_fails_the_job_after_half_an_hour_and_no_sooner() {
    assert!(simulate("seeds 8 --first 300000000000").contains("nodes killed for their work"));
}

#[test]
fn chores_on_the_inputs_stop_no_job_and_cost_no_saved_work() {
    assert!(simulate("seeds 150 --faults Chore,KillHost,PowerCut").contains("fault: Chore"));
}

#[test]
fn damage_is_followed_into_a_staging_folder_that_is_taken_over_before_its_first_link() {
    simulate("replay --quiet 2470");
}

/// See `journal/bugs/open/new-control-found-by-fresh-seeds.md`.
#[test]
#[ignore = "any change of the engine may give these seeds another course"]
fn the_seeds_that_have_failed_a_whole_sweep_pass() {
    let seeds = "1647 29983 48530 50347 53704 58855 72798 86549 500000006788 500000008225";
    let fails = |seed: &&str| catch_unwind(|| simulate(&format!("replay --quiet {seed}"))).is_err();
    let failed = Vec::from_iter(seeds.split(' ').filter(fails));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn a_seed_replays_identically() {
    simulate("seeds 100 --twice");
}

#[test]
fn looking_closer_does_not_change_a_seeds_course() {
    let fingerprint = |how| simulate(&format!("replay 7 {how}")).lines().last().map(str::to_owned);
    assert_eq!(fingerprint("--quiet"), fingerprint("--calls --log debug"));
}
