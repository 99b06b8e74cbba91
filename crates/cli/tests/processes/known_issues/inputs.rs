//! What a job cannot tell of its inputs.

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    used_files::{assert_resumes, partly_saved},
};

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

#[test]
#[should_panic(expected = "the misread byte is in the output")]
fn a_plain_input_that_is_misread_once_changes_no_answer() {
    let job = Job::grouping(b"abc\n").args(["--whole-files"]);
    let exit =
        job.start_faulty(Calls::first("pread64", "*/in0"), Fault::Spoil, "--threads 1").wait();
    assert!(
        !exit.status.success() || job.sh("cat out/part-*") == "abc\n",
        "the misread byte is in the output"
    );
}

#[test]
#[should_panic(expected = "half a file was taken for the whole")]
fn a_file_that_a_killed_attempt_has_written_in_two_goes_is_not_used() {
    let wait = "touch waiting; until [ -e go ]; do sleep 0.1; done";
    let map = format!("[ -e f ] || {{ echo a >f; {wait}; echo b >>f; }}; cat f");
    let job = Job::grouping(b"key\n").args(["--map", &map, "--host-path", "go"]).comparing();
    let host = job.start("--threads 1");
    wait_until("half is written", || job.path("waiting").exists());
    host.kill();
    job.sh("touch go");
    let has_failed = !job.run("--threads 1").status.success();
    assert!(
        has_failed || job.sh("cat out/part-*") == "a\nb\n",
        "half a file was taken for the whole"
    );
}
