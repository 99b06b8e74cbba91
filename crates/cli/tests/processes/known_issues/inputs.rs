//! What a job cannot tell of its inputs.

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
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
