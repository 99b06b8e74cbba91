//! What hosts cannot tell of each other.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
};

use crate::{
    harness::{Host, Job, Signal, wait_until},
    python::PYTHON,
};

#[test]
#[should_panic(expected = "a stranger has stopped the job")]
fn a_stranger_on_a_missing_hosts_port_does_not_stop_a_minority() {
    let job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    let list = Job::loopback_hosts(2);
    let words = Vec::from_iter(list.split([' ', ',']));
    let [missing, present] = [1, 2].map(|at| format!("{}:{}", words[at], words[4]));

    // The stranger has an earlier command turn a call away, and gives that answer to every caller.
    let earlier = job.start(&format!("{list} --host-index 1 --start-wait 5m"));
    wait_until("it listens", || TcpStream::connect(&present).is_ok());
    let mut message = [0; 96];
    message[..8].copy_from_slice(b"logstep\x04");
    let mut call = TcpStream::connect(present).unwrap();
    call.write_all(&message).and_then(|()| call.read_exact(&mut message)).unwrap();
    earlier.signal(Signal::TERM);
    let _ = earlier.wait();
    let stranger = TcpListener::bind(missing).unwrap();
    let (answered, answers) = mpsc::channel();
    thread::spawn(move || {
        for mut call in stranger.incoming().flatten() {
            let _ = call.read_exact(&mut [0; 96]).and_then(|()| call.write_all(&message));
            let _ = answered.send(());
        }
    });

    let mut host = job.start(&format!("{list} --host-index 1 --start-wait 1s"));
    let mut calls = 0;
    wait_until("it has stopped, or works though it has heard the stranger", || {
        calls += answers.try_iter().count();
        host.has_exited() || calls > 3 && !job.attempts().is_empty()
    });
    job.write("go", "");
    assert!(!host.wait().stderr.contains("sees another folder"), "a stranger has stopped the job");
}

#[test]
#[should_panic(expected = "the scripts have parted ways")]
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
