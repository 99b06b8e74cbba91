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
