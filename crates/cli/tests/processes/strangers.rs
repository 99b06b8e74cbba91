//! Whoever does not know the job's secret can close their own connection, and nothing else.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
};

use rustix::process::Signal;

use crate::harness::{Job, MIB, data, ms, wait_until};

#[test]
fn a_strangers_bytes_close_that_connection_and_nothing_else() {
    let job = Job::paced(&data::skewed(MIB), 20);
    job.allow(0);
    let host = job.start("--nodes 4 --suspect-after 60s");
    wait_until("the job runs", || !job.attempts().is_empty() && job.count("live_nodes") == 4);
    let secret = fs::metadata(job.state().join("secret")).unwrap();
    assert_eq!(secret.permissions().mode() & 0o077, 0);

    let epoch = job.count("epoch");
    let mut ports: Vec<_> = host
        .processes()
        .iter()
        .filter(|p| p.name == "logstep")
        .flat_map(|p| p.listening_ports())
        .collect();
    ports.dedup();
    assert!(ports.len() >= 4, "{ports:?}");
    let noise =
        [b"GET / HTTP/1.1\r\n\r\n".repeat(50), vec![0xff; MIB], vec![0; 999], data::arbitrary(MIB)];
    let mut loiterers = Vec::new();
    for port in ports {
        let connect = || TcpStream::connect(("127.0.0.1", port)).unwrap();
        loiterers.extend((0..20).map(|_| connect()));
        for bytes in &noise {
            let mut stranger = connect();
            stranger.set_read_timeout(Some(ms(120_000))).unwrap();
            let _ = stranger.write_all(bytes);
            if let Err(error) = stranger.read_to_end(&mut Vec::new()) {
                assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
            }
        }
    }

    job.allow_all();
    job.finish([host]);
    assert_eq!(job.count("epoch"), epoch);
}

#[test]
fn two_jobs_that_take_each_other_for_their_own_host_stay_apart() {
    let hosts = Job::loopback_hosts(2);
    let jobs = [MIB, 2 * MIB].map(|bytes| Job::paced(&data::skewed(bytes), 20));
    let started = [0, 1].map(|index| {
        jobs[index].allow(5);
        jobs[index].start(&format!("{hosts} --host-index {index} --nodes 2 --start-wait 1s"))
    });
    for job in &jobs {
        wait_until("the job runs", || job.attempts().len() > 5 && job.count("live_nodes") > 0);
    }
    for (job, host) in jobs.iter().zip(started) {
        assert_eq!(job.count("live_nodes"), 2);
        job.allow_all();
        job.finish([host]);
    }
}

#[test]
fn a_stranger_who_takes_a_dead_node_s_port_costs_only_time() {
    let job = Job::paced(&data::skewed(MIB), 20);
    job.allow(0);
    let hosts = Job::loopback_hosts(1);
    let host = job.start(&format!("{hosts} --nodes 2 --threads 1 --suspect-after 60s"));
    wait_until("the job runs", || !job.attempts().is_empty() && job.count("live_nodes") == 2);
    let nodes = host.nodes();
    let (node, port) = nodes.iter().find_map(|it| Some((it, it.listening_ports().pop()?))).unwrap();

    // While the host is paused, it cannot start the next node first.
    host.signal(Signal::STOP);
    let state = format!("cut -d ' ' -f 3 /proc/{}/stat", host.pid());
    wait_until("the host is paused", || job.sh(&state) == "T\n");
    node.signal(Signal::KILL);
    let mut taken = None;
    wait_until("the port is taken", || {
        taken = TcpListener::bind((hosts.split(' ').nth(1).unwrap(), port)).ok();
        taken.is_some()
    });
    host.signal(Signal::CONT);
    let said = || fs::read_to_string(job.path("host-0.log")).unwrap();
    wait_until("the next node finds that out", || said().contains("in use"));
    job.allow_all();
    job.finish([host]);
}

#[test]
fn a_limit_on_open_files_that_strangers_could_use_up_is_refused() {
    let job = Job::grouping(b"line\n");
    let run = |files| job.start_under(&["prlimit", files], "--nodes 1 --threads 1");
    run("--nofile=260").wait().assert_refused(&["ulimit -Hn", "513"]);
    job.finish([run("--nofile=513")]);
}
