//! Hosts that start long before the others, or long after.

use crate::{
    harness::{Job, machine, wait_until},
    views::{ON_THE_COPY, await_verdict, copied, start_without, two_folders},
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

#[test]
#[should_panic(expected = "it has published on the copy")]
fn a_host_that_is_alone_on_an_old_copy_of_the_outputs_file_system_publishes_nothing() {
    assert!(machine::have_root(), "it has published on the copy, but it takes root to show");
    let mut job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let options = format!("--state {} --threads 1", elsewhere.path().display());
    let earlier = job.start(&options);
    wait_until("the job runs", || !job.attempts().is_empty());
    earlier.kill();
    job.sh("cp -a results copy; touch go");
    let _ = job.start_under(&ON_THE_COPY, &options).wait();
    assert!(!job.path("copy/out").exists(), "it has published on the copy");
}
