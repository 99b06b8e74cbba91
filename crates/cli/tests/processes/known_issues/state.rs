use rustix::fs::{FlockOperation, fcntl_lock};

use crate::{
    harness::{
        Signal,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    publishing::{ON_ANOTHER_MACHINE, job, start_locking},
};

#[test]
#[should_panic(expected = "a stranger's link was followed")]
fn nothing_is_made_by_way_of_a_folder_that_has_taken_the_place_of_the_state_folder() {
    let job = job("old");
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("open64", "*.part"), Fault::Hold, "");
    wait_until("it is about to write a part", || job.matching_calls() > 0);
    job.sh("mv out.state real; mkdir out.state home; ln -s ../home out.state/out; rm hold");
    let _ = host.wait();
    assert!(job.sh("ls home").is_empty(), "a stranger's link was followed");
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

#[test]
#[should_panic(expected = "a dead job could not be overwritten")]
fn a_job_whose_lock_has_outlived_it_is_overwritten() {
    assert!(machine::have_root(), "a dead job could not be overwritten, but it takes root to show");
    let mut job = job("old");
    start_locking(&job, 1).remove(0).kill();
    // This process stands for a server that keeps the lock of a machine that has crashed.
    let lock = std::fs::File::open(job.path("out.state/plans/lock")).unwrap();
    fcntl_lock(&lock, FlockOperation::LockShared).unwrap();
    job.set("--map", "sed s/^/new/");
    let exit = job.start_under(&ON_ANOTHER_MACHINE, "--overwrite --suspect-after 1s").wait();
    assert!(!exit.stderr.contains("still holds a lock"), "a dead job could not be overwritten");
    exit.assert_success();
}

#[test]
#[should_panic(expected = "the purge has failed the launch")]
fn a_launch_outlives_a_purge_that_takes_its_witness_before_any_host_has_seen_it() {
    let (job, elsewhere) = (job("old"), tempfile::tempdir_in("/dev/shm").unwrap());
    let options = format!("--threads 1 --state {}", elsewhere.path().display());
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("linkat", "*/log/*"), Fault::Hold, &options);
    wait_until("it is about to open its epoch", || job.matching_calls() > 0);
    job.sh("rm -r .out.logstep-*/.logstep && rm hold");
    let exit = host.wait();
    job.finish([job.start(&options)]);
    assert!(exit.status.success(), "the purge has failed the launch");
}
