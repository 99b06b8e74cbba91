//! Hosts that start long before the others, or long after.

use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::{ON_THE_COPY, await_verdict, copied, start_without, two_folders, two_runs},
};

#[test]
#[should_panic(expected = "it has announced a phase")]
fn a_host_that_is_alone_on_a_state_folder_that_the_others_have_left_announces_no_phase() {
    assert!(machine::have_root(), "it has announced a phase, but it takes root to show");
    let job = copied();
    job.sh("mv results old; mv copy results; mv old copy; touch go");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let exit = job.start_under(&ON_THE_COPY, &options).wait();
    assert!(!exit.stderr.contains("saved phase"), "it has announced a phase");
}

#[test]
#[should_panic(expected = "there is no provenance")]
fn a_leader_that_cannot_read_the_plan_at_the_end_still_writes_the_provenance() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let host = job.start("");
    wait_until("it maps", || job.path("mapping").exists());
    job.sh("rm results/out.state/plans/*.basis; touch go");
    job.finish([host]);
    assert!(job.path("results/out.state/provenance.json").exists(), "there is no provenance");
}

#[test]
#[should_panic(expected = "it has refused the finished job")]
fn a_host_that_lacks_some_inputs_of_a_finished_job_exits_as_the_others_do() {
    assert!(machine::have_root(), "it has refused the finished job, but it takes root to show");
    let job = two_folders("cat");
    job.run("").assert_success();
    let list = Job::loopback_hosts(2);
    let blind = start_without(&job, "in/b", &format!("{list} --host-index 0"));
    await_verdict(&job);
    start_without(&job, "", &format!("{list} --host-index 1")).wait().assert_success();
    let exit = blind.wait();
    assert!(!exit.stderr.contains("is no longer an input"), "it has refused the finished job");
    exit.assert_success();
}

/// The `sound` host of three meets a `fault` as it looks in a folder that is `hidden` from the others.
fn assert_output_waits_for(job: &Job, sound: usize, hidden: &str, fault: Fault) {
    assert!(machine::have_root(), "the output has not waited, but it takes root to show");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let options = |index| format!("{list} --host-index {index}");
    job.write("hold", "");
    let _sound = job.start_faulty(
        Calls::all("opendir", &format!("*{}*", hidden.trim_start_matches("data/"))),
        fault,
        &options(sound),
    );
    let blind = [1, 2].map(|step| start_without(job, hidden, &options((sound + step) % 3)));
    let has_waited = blind.map(|host| host.wait().stderr.contains("waits no longer"));
    assert!(has_waited.contains(&true), "the output has not waited");
}

#[test]
#[should_panic(expected = "the output has not waited")]
fn the_output_waits_for_a_host_with_other_mounts_that_is_excluded_for_planning_slowly() {
    let job = two_folders("cat");
    assert_output_waits_for(&job, 0, "in/b", Fault::Hold);
    // On a crowded machine it may not be excluded, which shows nothing.
    let is_excluded = job.sh("cat host-*.log").contains("far sooner");
    assert!(is_excluded, "the output has not waited for an excluded host");
}

#[test]
#[should_panic(expected = "the output has not waited")]
fn the_output_waits_for_a_host_with_other_mounts_that_meets_errors_as_it_lists() {
    let (job, _data) = two_runs();
    assert_output_waits_for(&job, 2, "data/run2", Fault::Error(Errno::IO));
}

#[test]
#[should_panic(expected = "its second look hangs")]
fn a_host_whose_inputs_hang_exits_from_a_finished_job_that_another_has_passed() {
    let (job, list) = (two_folders("cat"), Job::loopback_hosts(2));
    job.run("").assert_success();
    job.run(&format!("{list} --host-index 0")).assert_success();
    await_verdict(&job);
    job.write("hold", "");
    let looks = Calls::all("opendir", "in/b");
    let mut host = job.start_faulty(looks, Fault::Hold, &format!("{list} --host-index 1"));
    let deadline = Instant::now() + Duration::from_secs(40);
    wait_until("it has had its time", || host.has_exited() || Instant::now() > deadline);
    assert!(host.has_exited(), "its second look hangs");
}
