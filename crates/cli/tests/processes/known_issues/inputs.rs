//! What a job cannot tell of its inputs.

use crate::{
    edits::half_done,
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    used_files::{assert_resumes, partly_saved},
    views::large_patterns,
};

#[test]
#[should_panic(expected = "a sound host was excluded")]
fn a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded() {
    let job = half_done("seq 1000000 1999999 >in/a; echo 1 >in/b", 1, "cat", "--whole-files");
    job.sh("chmod g+w in/a; touch hold");
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(3));
    let (outer, reads) = (["env", "FAULT_LEAST_READ=10000"], Calls::first("pread*", "*/in/a"));
    let _slow =
        job.start_faulty_under(&outer, reads, Fault::Hold, &format!("{list} --host-index 0"));
    let others = [1, 2].map(|index| job.start(&format!("{list} --host-index {index}")));
    let is_blamed = others.map(|host| host.wait().stderr.contains("planned the job far sooner"));
    assert!(is_blamed == [false; 2], "a sound host was excluded");
}

#[test]
#[should_panic(expected = "a touch has stopped the job")]
fn a_touch_of_unread_lanes_does_not_stop_the_job() {
    let (job, _data) = large_patterns();
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("pread64", "*A/1.fq"), Fault::Hold, "--threads 1");
    wait_until("it reads a lane", || job.path("faults.log").exists() && job.matching_calls() > 0);
    wait_until("all lanes are listed", || job.count("total_tasks") == 130);
    job.sh("touch -d yesterday C/*; rm hold");
    assert!(host.wait().status.success(), "a touch has stopped the job");
}

/// Whether that stops this launch depends on whether the lanes are listed again before one is read.
#[test]
fn a_touch_of_lanes_that_one_host_has_listed_alone_is_no_dispute_with_another_that_joins() {
    let (job, _data) = large_patterns();
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let reads = Calls::first("pread64", "*A/1.fq");
    let mut first = job.start_faulty(reads, Fault::Hold, &format!("{list} --host-index 0"));
    wait_until("it reads a lane", || job.path("faults.log").exists() && job.matching_calls() > 0);
    wait_until("all lanes are listed", || job.count("total_tasks") == 130);
    job.sh("touch -d yesterday C/*");
    let mut second = job.start(&format!("{list} --host-index 1"));
    let has_joined = || job.sh("cat host-*.log").contains("2 hosts");
    wait_until("it has joined or ended", || second.has_exited() || has_joined());
    job.sh("rm hold");
    wait_until("they end", || first.has_exited() && second.has_exited());
    job.run("").assert_success();
    assert!(!first.stderr().contains("see different files"));
}

#[test]
#[should_panic(expected = "the chmod took an option")]
fn a_chmod_of_a_large_file_that_one_task_has_read_needs_no_option() {
    let map = "[ $LOGSTEP_TASK != 1 ] || head -c 1 large >/dev/null; cat";
    let job = partly_saved(map, "truncate -s 100M large", &[]);
    job.sh("chmod g+w large");
    if !job.run("--threads 1").status.success() {
        assert_resumes(&job, &[], "--trust-dates");
        panic!("the chmod took an option");
    }
}
