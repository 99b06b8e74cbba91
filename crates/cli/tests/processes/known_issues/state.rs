use tempfile::TempDir;

use crate::{
    harness::{Signal, machine},
    publishing::job,
    publishing::{ON_ANOTHER_MACHINE, start_locking},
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
fn a_job_that_is_paused_on_a_mount_without_locks_is_not_overwritten() {
    // Without root there is no other machine, and this can show nothing.
    assert!(machine::have_root(), "a job that was only paused has been overwritten");
    let mut job = job("old");
    let paused = start_locking(&job, 1);
    paused[0].signal_all(Signal::STOP);
    // Others then see no lock, as on such a mount.
    job.sh("cd out.state/plans; rm lock; touch lock");
    job.set("--map", "sed s/^/new/");
    let _ = job.start_under(&ON_ANOTHER_MACHINE, "--overwrite --suspect-after 1s").wait();
    assert!(!job.output().exists(), "a job that was only paused has been overwritten");
}
