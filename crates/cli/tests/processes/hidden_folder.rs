//! Saved samples that lie beside the output are neither overlooked nor deleted.

use tempfile::TempDir;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    last_copy::{CALL, MEND_C, SPOIL_C, SWAP, call, project},
    pinning::pin,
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
fn a_job_with_another_state_folder_names_them() {
    let (job, _far) = unfinished();
    let hidden = job.sh("sh sheet C; ls -A results");
    for _run in 0..2 {
        let said = call(&job, "--cram --output results/out --state far/other");
        let named = Vec::from_iter(said.lines().filter(|it| it.contains("another --state")));
        assert!(matches!(named[..], [line] if line.contains(hidden.trim())), "{said}");
    }
}

#[test]
fn they_outlive_a_purge_of_the_state_folder() {
    let (job, _far) = unfinished();
    job.sh("rm -r far/state; cp fresh/samples.csv sheet.csv");
    assert!(refusal(&job, "results/out", "far/state --reuse fresh").contains("does not know of"));
    job.sh("sh sheet C");
    assert!(refusal(&job, "results/out", "far/state").contains("does not know of"));
    job.sh("mv results/out.replaced-* kept");
    call(&job, "--cram --output results/out --state far/state");
    job.sh("for it in kept/unnamed/*; do cmp -s $it fresh/samples/A.cram && exit; done");
}

#[test]
fn a_serial_run_calls_no_sample_from_less_than_an_unfinished_job_has_saved() {
    let job = project();
    job.sh(&format!("{SPOIL_C}; ! {CALL} --output out --keep-going; {MEND_C}; mkdir archive"));
    job.sh("mv reads/B/00000_* archive");
    assert!(job.sh(&format!("! {CALL} --output out --serial 2>&1")).contains("are gone"));
    job.sh("mv archive/* reads/B");
    call(&job, "--output out --serial");
}

#[test]
fn they_outlive_the_restore_of_a_log_from_the_middle_of_their_launch() {
    let (job, _far) = unfinished();
    let saved = job.sh("ls results/.out.logstep-*/.logstep/*-saved-* | sed 's/.*-//' | sort -n");
    let first: u64 = saved.lines().next().unwrap().parse().unwrap();
    job.sh(&format!(
        "find far/state/log -type f | grep -F \"$(seq -f %010g {first} 99)\" | xargs rm"
    ));
    job.sh("sh sheet C");
    let said = refusal(&job, "results/out", "far/state --overwrite");
    assert!(said.contains("does not know of some finished samples"), "{said}");
    job.sh("mv results/out.replaced-*.forgotten.* kept");
    call(&job, "--cram --output results/out --state far/state --overwrite");
    for sample in ["A", "B"] {
        job.sh(&format!(
            "for it in kept/unnamed/*; do cmp -s $it fresh/samples/{sample}.cram && exit; done"
        ));
    }
}

#[test]
fn and_of_one_from_before_their_launch() {
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    call(&job, "--cram --output fresh");
    job.sh(&format!("ln -s {} far; {SPOIL_C}; sh sheet A C", far.path().display()));
    refusal(&job, "out", "far/state --keep-going");
    job.sh("cp -a far/state far/backup; sh sheet A B C");
    refusal(&job, "out", "far/state --keep-going");
    job.sh(&format!("rm -r reads/B/00000_* far/state; cp -a far/backup far/state; {MEND_C}"));
    assert!(refusal(&job, "out", "far/state --serial").contains("without --serial"));
    for _launch in 0..2 {
        assert!(refusal(&job, "out", "far/state").contains("restore any reads"));
    }
    job.sh("mv out.replaced-* kept; sh sheet A C");
    call(&job, "--cram --output out --state far/state");
    job.sh("set -- kept/unnamed/*; for it; do cmp -s $it fresh/samples/A.cram && exit 1; done
            for it; do cmp -s $it fresh/samples/B.cram && exit; done");
}

#[test]
fn undo_in_a_restored_state_folder_keeps_them_too() {
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    call(&job, "--cram --output fresh");
    job.sh(&format!("ln -s {} far; {SPOIL_C}; sh sheet A", far.path().display()));
    call(&job, "--cram --output out --state far/state");
    job.sh("sh sheet A C");
    refusal(&job, "out", "far/state --keep-going --overwrite");
    job.sh("cp -a far/state far/backup; sh sheet A B C");
    refusal(&job, "out", "far/state --keep-going --overwrite");
    job.sh("rm -r reads/B far/state; cp -a far/backup far/state; logstep undo far/state");
    job.sh("for it in out.replaced-*/unnamed/*; do cmp -s $it fresh/samples/B.cram && exit; done");
}

#[test]
fn a_sealed_output_outlives_the_loss_of_its_seal() {
    for loss in [
        "rm -r far/state",
        "find far/state/log -type f | grep -F \"$(seq -f %010g $(ls far/state/log | tail -1) 99)\" | xargs rm",
    ] {
        let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
        call(&job, "--cram --output fresh");
        job.sh(&format!("ln -s {} far", far.path().display()));
        let job = job.args(["--cram", "--state", "far/state"]);
        let _ = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, "").wait();
        job.assert_no_output();
        job.sh(&format!("rm -r reads/B; {loss}; sh sheet A C"));
        call(&job, "--cram --output out --state far/state --overwrite");
        job.sh("for it in out.replaced-*; do cmp $it/samples/B.cram fresh/samples/B.cram && logstep verify $it && exit; done");
    }
}

#[test]
fn what_is_left_of_a_purged_jobs_later_epochs_is_named() {
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    job.sh(&format!("ln -s {} far; {SPOIL_C}", far.path().display()));
    for samples in ["A C", "A B C"] {
        job.sh(&format!("sh sheet {samples}"));
        refusal(&job, "out", "far/state --keep-going");
    }
    job.sh("rm -r reads/B far/state; sh sheet A");
    refusal(&job, "out", "far/state");
    job.sh("rm -r out.replaced-*");
    let said = call(&job, "--cram --output out --state far/state");
    for advice in said.lines().filter_map(|it| it.split_once("remove it: ")) {
        job.sh(advice.1);
    }
    assert_eq!(job.sh("grep -rlaP 'SM:B\\b' . || true"), "", "{said}");
    assert!(!call(&job, "--cram --output out --state far/state").contains("warning"));
}

#[test]
fn a_command_that_forgets_the_state_does_not_take_the_output_of_an_unfinished_overwrite() {
    let (job, _far) = unfinished();
    assert_resumes(&job, "results/out", "far/state");
    pin(&job, "--reuse results/out --only-gone");
    job.sh(SPOIL_C);
    assert!(refusal(&job, "results/out", "far/state --overwrite").contains("truncated"));
    let said = job.sh(&format!("{MEND_C}; ! {CALL} --cram --output results/out --overwrite 2>&1"));
    assert!(said.contains("is not this job's output"), "{said}");
}

#[test]
fn undo_needs_no_mount_of_the_deliveries() {
    if !machine::have_root() {
        return;
    }
    let (job, far) = (project(), tempfile::tempdir_in("/dev/shm").unwrap());
    let job = job.args(["--deliver", "far/dir", "--overwrite", "--keep-going"]);
    job.sh(&format!("ln -s {} far", far.path().display()));
    job.run("").assert_success();
    job.sh(&format!("rm -r far/dir/*; {SWAP}; {SPOIL_C}"));
    job.run("").assert_refused(&["truncated"]);
    job.sh("set -e; cp -r far/dir/A before
            unshare --mount sh -c 'mount -t tmpfs none far && logstep undo out.state'
            diff -r before far/dir/A");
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
