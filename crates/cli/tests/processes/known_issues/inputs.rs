//! What a job cannot tell of its inputs.

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::{is_hidden_edit_refused, large_patterns, start_without, two_folders},
};

#[test]
#[should_panic(expected = "the edit went unnoticed")]
fn an_edit_that_keeps_a_large_files_size_date_and_excerpts_is_refused() {
    assert!(is_hidden_edit_refused(300_000, "--task-size 1MiB"), "the edit went unnoticed");
}

#[test]
#[should_panic(expected = "the output lacks a folder")]
fn a_folder_is_missed_by_a_host_that_finishes_alone() {
    assert!(machine::have_root(), "the output lacks a folder, but it takes root to show");
    let job = two_folders("cat");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(2));
    let exit = start_without(&job, "in/b", &options).wait();
    let is_right = !exit.status.success() || job.sh("cat results/out/part-*").contains("49");
    assert!(is_right, "the output lacks a folder");
}

#[test]
#[should_panic(expected = "the new lane went unnoticed")]
fn an_excluded_host_that_started_after_a_lane_was_added_does_not_take_the_output_for_its_own() {
    let (job, _data) = large_patterns();
    let list = format!("{} --threads 1 --suspect-after 5m", Job::loopback_hosts(2));
    let options = |index| format!("{list} --host-index {index} --start-wait 5m");
    job.write("hold", "");
    let lane = Calls::all("pread64", "*C/33.fq");
    let hosts = [0, 1].map(|index| job.start_faulty(lane.clone(), Fault::Hold, &options(index)));
    wait_until("a lane is being mapped", || job.matching_calls() > 0);
    let [first, other] = hosts;
    other.kill();
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.sh("sed s/@r/@new/ A/1.fq >A/new.fq");
    let (calls, fault) = (Calls::all("open64", "*/.logstep-plan"), Fault::Error(Errno::NOENT));
    let late = job.start_faulty(calls, fault, &options(1));
    wait_until("it is excluded", || late.stderr().contains("this host is excluded"));
    job.sh("rm hold");
    first.wait().assert_success();
    let is_refused = !late.wait().status.success();
    job.run("").assert_refused(&["new.fq"]);
    assert!(is_refused, "the new lane went unnoticed");
}
