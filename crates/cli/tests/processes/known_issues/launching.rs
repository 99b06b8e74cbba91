//! Hosts that start long before the others, or long after.

use crate::{
    harness::{Job, machine, wait_until},
    views::ON_THE_COPY,
};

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
