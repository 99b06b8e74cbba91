//! Saved samples that lie beside the output are neither overlooked nor deleted.

use tempfile::TempDir;

use crate::{
    harness::{Job, machine, wait_until},
    last_copy::{CALL, MEND_C, SPOIL_C, SWAP, call, project},
    views::ON_THE_COPY,
};

/// A job that has saved A and B, whose reads are gone. Its state is `far/state`, on another file system.
fn unfinished() -> (Job, TempDir) {
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    call(&job, "--cram --output fresh");
    job.sh(&format!("ln -s {} far; mkdir results; {SPOIL_C}", far.path().display()));
    assert!(refusal(&job, "results/out", "far/state --keep-going").contains("truncated"));
    job.sh(&format!("{MEND_C}; rm -r reads/A reads/B"));
    (job, far)
}

fn refusal(job: &Job, output: &str, state: &str) -> String {
    job.sh(&format!("! {CALL} --cram --output {output} --state {state} 2>&1"))
}

#[track_caller]
fn assert_resumes(job: &Job, output: &str, state: &str) {
    call(job, &format!("--cram --output {output} --state {state}"));
    job.sh("diff -r fresh/samples results/out/samples");
}

#[test]
fn the_state_and_the_output_may_be_spelt_otherwise() {
    let (job, _far) = unfinished();
    job.sh("ln -s results alias");
    assert_resumes(&job, "alias/out", "$(realpath far)/state");
    assert_eq!(job.sh("ls -A results"), "out\n");
}

#[test]
fn a_launch_that_does_not_find_them_gives_up_nothing() {
    let (job, _far) = unfinished();
    job.sh("mv results unmounted; mkdir results");
    assert!(refusal(&job, "results/out", "far/state").contains("Check its mounts"));
    job.sh("rmdir results; mv unmounted results; sh sheet C");
    assert!(refusal(&job, "results/other", "far/state --overwrite").contains("has had them in"));
    job.sh("mv far/state near; sh sheet A B C");
    assert!(refusal(&job, "results/out", "near").contains("move that folder's contents"));
    job.sh("mv results/.out.logstep-* near/out");
    assert_resumes(&job, "results/out", "near");
}

#[test]
fn they_outlive_a_purge_of_the_state_folder() {
    let (job, _far) = unfinished();
    job.sh("rm -r far/state");
    assert!(
        refusal(&job, "results/out", "far/state --reuse fresh")
            .contains("may have a later version")
    );
    job.sh("sh sheet C");
    let said = call(&job, "--cram --output results/out --state far/state");
    assert!(said.contains("files whose names are lost"), "{said}");
    job.sh("for it in results/out.replaced-*/unnamed/*; do cmp -s $it fresh/samples/A.cram && exit; done");
}

#[test]
fn a_command_that_forgets_the_state_does_not_take_the_output_of_an_unfinished_overwrite() {
    let (job, _far) = unfinished();
    assert_resumes(&job, "results/out", "far/state");
    job.sh(SPOIL_C);
    assert!(refusal(&job, "results/out", "far/state --overwrite").contains("truncated"));
    let said = job.sh(&format!("{MEND_C}; ! {CALL} --cram --output results/out --overwrite 2>&1"));
    assert!(said.contains("is not this job's output"), "{said}");
}

#[test]
fn undo_refuses_where_the_deliveries_are_not_mounted() {
    if !machine::have_root() {
        return;
    }
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    let job = job.args(["--deliver", "far/dir", "--overwrite", "--keep-going"]);
    job.sh(&format!("ln -s {} far", far.path().display()));
    job.run("").assert_success();
    job.sh(&format!("cp -r far/dir/A before; {SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    let said =
        job.sh("! unshare --mount sh -c 'mount -t tmpfs none far && logstep undo out.state' 2>&1");
    assert!(said.contains("another mount"), "{said}");
    job.sh("logstep undo out.state && diff -r before far/dir/A");
}

#[test]
fn a_command_for_one_host_publishes_on_a_copy_only_at_the_users_word() {
    if !machine::have_root() {
        return;
    }
    let mut job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let options = format!("--state {} --threads 1", elsewhere.path().display());
    let earlier = job.start(&options);
    wait_until("the job runs", || !job.attempts().is_empty());
    earlier.kill();
    job.sh("cp -a results copy; touch go");
    job.start_under(&ON_THE_COPY, &options).wait().assert_refused(&["may be a copy"]);
    assert!(!job.path("copy/out").exists(), "it has published on the copy");
    let vouching = format!("{options} --assume-unchanged results");
    job.start_under(&ON_THE_COPY, &vouching).wait().assert_success();
    job.sh("logstep verify copy/out");
}
