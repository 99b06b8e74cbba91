//! What a job cannot tell of its inputs.

use crate::{
    harness::{Job, machine},
    views::{is_hidden_edit_refused, start_without, two_folders},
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
