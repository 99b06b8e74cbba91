//! What a job cannot tell of its inputs.

use crate::{
    gateways::rerun_after_an_edit,
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine,
    },
    last_copy::{CALL, SWAP, call, project},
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
#[should_panic(expected = "the other person's evidence was pinned")]
fn pin_does_not_take_evidence_of_reads_that_were_replaced_and_archived_unseen() {
    let job = project();
    call(&job, "--output batch");
    job.sh(&format!("{SWAP}; mv reads archive"));
    let pinned = job.sh("logstep pin sheet.csv --reuse batch || :");
    assert!(pinned.is_empty(), "the other person's evidence was pinned");
}

#[test]
#[should_panic(expected = "it was called from some of its lanes")]
fn a_sample_that_is_put_back_without_a_lane_is_refused_though_no_record_is_left() {
    let job = project();
    call(&job, "--output first");
    job.sh("sh sheet A B");
    call(&job, "--output second --reuse first");
    job.sh("rm -r first first.state reads/C/00002*; sh sheet A B C");
    job.sh(&format!("{CALL} --output out --reuse second || :"));
    assert!(!job.output().exists(), "it was called from some of its lanes");
}

#[test]
#[should_panic(expected = "the old bytes are in the output")]
fn a_file_with_other_bytes_and_the_very_same_stamp_is_noticed() {
    let is_noticed = machine::have_root() && rerun_after_an_edit("snapshot") == "new\n";
    assert!(is_noticed, "the old bytes are in the output");
}
