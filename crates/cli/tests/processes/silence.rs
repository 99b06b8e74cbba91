//! While a host is silent and not yet suspected, the others go on with tasks that count.

use std::collections::HashSet;

use crate::harness::{Host, Job, Signal, wait_until};

const TASKS: usize = 900;

/// Enough for a tree in which some hosts hang below others.
const HOSTS: usize = 12;

/// A job whose tasks note their host, with all hosts at work.
fn start(options: &str) -> (Job, Vec<Host>) {
    let map = "echo $LOGSTEP_TASK $HOST >>ran; [ -e hurry ] || sleep 0.3; cat";
    let input: String = (0..TASKS).map(|line| format!("{line}\n")).collect();
    let job = Job::grouping(input.as_bytes()).args(["--task-lines", "1", "--map", map]);
    let common =
        format!("{} --threads 1 --suspect-after 10m {options}", Job::loopback_hosts(HOSTS));
    let start = |index| {
        job.start_under(
            &["env", &format!("HOST={index}")],
            &format!("{common} --host-index {index}"),
        )
    };
    let hosts = (0..HOSTS).map(start).collect();
    wait_until("every host is at work", || job.attempts().len() > 3 * HOSTS);
    (job, hosts)
}

/// Pauses a host until each of the others has started ten more tasks.
fn pause(job: &Job, hosts: &[Host], silent: usize) {
    hosts[silent].signal_all(Signal::STOP);
    let before = job.attempts().len();
    wait_until("the others have gone on", || {
        let started = job.sh(&format!("tail -n +{before} ran | cut -d ' ' -f 2"));
        let count = |host: usize| started.lines().filter(|it| it.parse() == Ok(host)).count();
        (0..HOSTS).all(|host| host == silent || count(host) >= 10)
    });
}

/// Wakes every host, and checks that hardly any of the work so far was in vain.
fn finish(job: &Job, hosts: Vec<Host>) {
    let early: HashSet<_> = job.attempts().into_iter().collect();
    hosts.iter().for_each(|host| host.signal_all(Signal::CONT));
    wait_until("it has caught up", || job.count("saved_tasks") >= early.len());
    job.write("hurry", "");
    job.finish(hosts);
    let again = job.attempts().iter().filter(|task| early.contains(task)).count() - early.len();
    assert!(again <= HOSTS, "{again} tasks were run again");
    assert_eq!(job.reported("epochs"), 1.0);
}

#[test]
fn the_others_start_and_save_tasks_while_a_host_with_a_child_is_silent() {
    let (job, hosts) = start("--save-every 500ms");
    pause(&job, &hosts, 1);
    job.await_saved_over(job.count("saved_tasks") + HOSTS);
    finish(&job, hosts);
}

#[test]
fn the_others_start_tasks_while_the_leader_is_silent() {
    let (job, hosts) = start("--save-every 500ms");
    pause(&job, &hosts, 0);
    finish(&job, hosts);
}
