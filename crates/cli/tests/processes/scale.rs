//! Nothing grows with the square of the nodes.

use crate::harness::{Job, MIB, Signal, data, machine, procfs::Process, wait_until};

/// Runs a job, and counts every process's sockets while the shuffle's links are all open.
fn assert_few_sockets(nodes: usize) {
    let job = Job::paced(&data::skewed(16 * MIB), nodes);
    job.write("hold", "");
    let host = job.start(&format!("--nodes {nodes} --memory 32MiB --suspect-after 60s"));
    wait_until("a reducer runs", || job.path("reducing").exists());
    assert_eq!((host.nodes().len(), job.count("live_nodes")), (nodes, nodes));
    // The command's pipe to each of its own children is a pair of sockets.
    let pipes = |process: &Process| match process.parent == std::process::id() {
        true => process.unix_socket_count().min(nodes),
        false => 0,
    };
    let links = |process: &Process| process.sockets().len() - pipes(process);
    // The held reducers keep starting short commands, whose numbers soon pass to strangers. While
    // the job is stopped, none of its processes is reaped.
    host.signal_all(Signal::STOP);
    let counts = host.processes().into_iter().map(|process| (links(&process), process));
    let (most, process) = counts.max_by_key(|(count, _)| *count).unwrap();
    host.signal_all(Signal::CONT);
    println!("at most {most} sockets in a process");
    // A node sends to at most 150 peers, and as many send to it.
    assert!((2..=300).contains(&most) && most < nodes / 2, "{most} sockets in {process:?}");

    job.sh("rm hold");
    job.finish([host]);
    assert!(job.reported("max_peers") <= 150.0);
}

#[test]
fn no_process_of_200_has_a_socket_for_each_of_the_others() {
    assert_few_sockets(200);
}

#[test]
fn no_process_of_1024_has_a_socket_for_each_of_the_others() {
    if machine::cores() >= 16 || machine::skip("it needs 16 cores") {
        assert_few_sockets(1024);
    }
}

#[test]
fn a_budget_too_small_for_the_radix_is_refused_with_the_need_and_the_limit() {
    if machine::cores() >= 16 || machine::skip("it needs 16 cores") {
        let job = Job::grouping(b"a\n");
        let exit = job.run("--nodes 1024 --memory 16MiB --radix direct --suspect-after 60s");
        exit.assert_refused(&["1023 links", "which need", "raise --memory"]);
        job.assert_no_output();
    }
}
