//! Python scripts on several hosts. The module's own tests are in `python/tests`.

use crate::harness::{Host, Job, Signal, wait_until};

/// Debian's interpreter, since that is the one that finds Debian's packages.
pub const PYTHON: [&str; 4] = [
    "env",
    concat!("PYTHONPATH=", env!("CARGO_MANIFEST_DIR"), "/../../python"),
    "PYTHONDONTWRITEBYTECODE=1",
    "/usr/bin/python3",
];

#[test]
fn a_script_that_catches_its_last_members_failure_ends_as_the_host_that_took_over() {
    const SCRIPT: &str = "import logstep, os, sys, time
def wait_for(name):
    while not os.path.lexists(name):
        time.sleep(0.05)
def first(n):
    wait_for('go')
    assert os.path.lexists('mended')
    yield n, 1
_, _, hosts, _, port, index = sys.argv
options = dict(hosts=hosts, port=int(port), host_index=int(index), nodes=1, threads=1)
with logstep.Job('out', suspect_after='2s', start_wait='1s', host_path='.', **options) as job:
    try:
        job.run(range(2), map=first)
    except logstep.JobFailed:
        open('caught', 'w')
        wait_for('end')
        job.run(range(2), map=lambda n: [(n, 0)])";
    let (job, list) = (Job::new(), Job::loopback_hosts(2));
    job.write("job.py", SCRIPT);
    let [first, second] = ["0", "1"].map(|index| {
        let mut command = job.command("/usr/bin/env");
        command.args(PYTHON).arg("job.py").args(list.split(' ')).arg(index);
        Host::spawn(&mut command, job.path(&format!("host-{index}.log")))
    });
    wait_until("both are at work", || job.count("live_nodes") == 2);
    second.signal_all(Signal::STOP);
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.write("go", "");
    wait_until("the step has failed", || job.path("caught").exists());
    job.write("mended", "");
    second.signal_all(Signal::CONT);
    second.wait().assert_success();
    job.write("end", "");
    assert!(first.wait().status.success(), "the scripts have parted ways");
}
