//! Hosts that start long before the others, or long after.

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    views::{ON_THE_COPY, copied, two_folders},
};

#[test]
#[should_panic(expected = "it has announced a phase")]
fn a_host_that_is_alone_on_a_copy_of_the_state_folder_announces_no_phase() {
    assert!(machine::have_root(), "it has announced a phase, but it takes root to show");
    let job = copied();
    job.write("go", "");
    let options = format!("{} --host-index 0 --start-wait 100ms", Job::loopback_hosts(3));
    let exit = job.start_under(&ON_THE_COPY, &options).wait();
    assert!(!exit.stderr.contains("saved phase"), "it has announced a phase");
}

#[test]
#[should_panic(expected = "the late host has failed")]
fn a_late_host_that_cannot_read_the_launchs_inputs_at_the_end_exits_as_the_others_do() {
    let job = two_folders("touch mapping; until [ -e go ]; do sleep 0.1; done; cat");
    let list = format!("{} --threads 1", Job::loopback_hosts(3));
    let early = [0, 1].map(|at| job.start(&format!("{list} --host-index {at} --start-wait 5s")));
    wait_until("the job runs", || job.path("mapping").exists() && job.count("live_nodes") == 2);
    let (calls, fault) = (Calls::all("open*", "*.basis"), Fault::Error(Errno::NOENT));
    let mut late = job.start_faulty(calls, fault, &format!("{list} --host-index 2"));
    wait_until("it is in or out", || late.has_exited() || job.count("live_nodes") == 3);
    job.write("go", "");
    let exit = late.wait();
    assert!(exit.status.success(), "the late host has failed: {}", exit.stderr);
    job.finish(early);
}
