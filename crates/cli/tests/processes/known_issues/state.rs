use tempfile::TempDir;

use crate::{
    harness::{Signal, wait_until},
    publishing::{ON_ANOTHER_MACHINE, job},
    state_folder::{path_of, written_after_swap},
};

#[test]
#[should_panic(expected = "work was saved in a stranger's folder")]
fn no_work_is_saved_in_a_folder_that_has_taken_the_place_of_the_hidden_one() {
    let elsewhere = TempDir::new_in("/dev/shm").unwrap();
    let written = written_after_swap(".out.logstep-*", &format!("--state {}", path_of(&elsewhere)));
    assert!(written.is_empty(), "work was saved in a stranger's folder");
}

#[test]
#[should_panic(expected = "a job that was only paused has been overwritten")]
fn a_job_that_is_paused_on_another_machine_is_not_overwritten() {
    // Without root there is no other machine, and this can show nothing.
    assert!(
        crate::harness::machine::have_root(),
        "a job that was only paused has been overwritten"
    );
    let mut job = job("old");
    job.write("hold-old", "");
    let paused = job.start("--threads 1");
    wait_until("it maps", || job.path("ran").exists());
    paused.signal_all(Signal::STOP);
    job.set("--map", "sed s/^/new/");
    let mut second = job.start_under(&ON_ANOTHER_MACHINE, "--overwrite --suspect-after 1s");
    wait_until("it has decided", || {
        second.has_exited() || second.stderr().contains("hold this job")
    });
    assert!(!job.output().exists(), "a job that was only paused has been overwritten");
}
