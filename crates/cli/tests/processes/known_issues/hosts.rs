//! What hosts cannot tell of each other.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
};

use crate::harness::{Job, Signal, wait_until};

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
