//! Errors and hung calls of storage that a job should outlast.

use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    python::PYTHON,
};

/// Has these `calls` of a lone host give an `error`.
fn outlast(calls: Calls, error: Errno) {
    let job = Job::grouping(b"line\n");
    let exit = job.start_faulty(calls, Fault::Error(error), "--threads 1").wait();
    assert!(job.matching_calls() > 0, "no call has failed");
    assert!(exit.status.success(), "it was not outlasted: {}", exit.stderr);
    job.assert_answer();
}

#[test]
#[should_panic(expected = "it was not outlasted")]
fn a_commit_outlasts_a_moment_of_read_only_storage() {
    outlast(Calls::first("fsync", "*.manifest"), Errno::ROFS);
}

#[test]
#[should_panic(expected = "it was not outlasted")]
fn a_commit_outlasts_one_want_of_memory() {
    outlast(Calls::first("fsync", "*.manifest"), Errno::NOMEM);
}

/// A client answers from its cache for seconds, which is time for many calls.
#[test]
#[should_panic(expected = "it was not outlasted")]
fn a_new_folder_is_waited_for_while_a_cache_has_it_absent() {
    outlast(Calls { name: "open64", path: "*.@(pack|part)", numbers: 1..=40 }, Errno::NOENT);
}

#[test]
#[should_panic(expected = "it was not outlasted")]
fn a_python_script_outlasts_one_error_as_it_opens_a_step() {
    const SCRIPT: &str = "import logstep, sys
_, _, output, _, hosts, _, port, index = sys.argv
with logstep.Job(output, hosts=hosts, port=int(port), host_index=int(index), threads=1) as job:
    for _ in range(2):
        job.run(range(2), map=lambda n: [(n, 1)])";
    let (job, list) = (Job::new().args(PYTHON).args(["job.py"]), Job::loopback_hosts(2));
    job.write("job.py", SCRIPT);
    let hosts = [0, 1].map(|index| {
        let note = Calls::first("linkat", "*/note-2");
        job.start_faulty(note, Fault::Error(Errno::IO), &format!("{list} {index}"))
    });
    let exits = hosts.map(|host| host.wait());
    assert!(job.matching_calls() > 0, "no call has failed");
    for exit in exits {
        assert!(exit.status.success(), "it was not outlasted: {}", exit.stderr);
    }
}

#[test]
#[should_panic(expected = "the heartbeat stands still")]
fn the_heartbeat_goes_on_after_a_write_that_hangs() {
    const HUNG: usize = 3;
    let job = Job::numbered(1, "until [ -e go ]; do sleep 0.2; done", "");
    job.write("hold", "");
    let write = Calls { name: "pwrite64", path: "*/heartbeat", numbers: HUNG..=HUNG };
    let host = job.start_faulty(write, Fault::Hold, "--threads 1");
    wait_until("the write hangs", || job.matching_calls() >= HUNG);
    let overdue = Instant::now() + Duration::from_secs(25);
    wait_until("another is due", || job.matching_calls() > HUNG || Instant::now() > overdue);
    assert!(job.matching_calls() > HUNG, "the heartbeat stands still");
    job.sh("rm hold; touch go");
    job.finish([host]);
}
