//! SIGTERM makes one host save and leave. The other signals stop the whole job.

use std::collections::HashSet;

use crate::harness::{Host, Job, Signal, wait_until};

const TASKS: usize = 60;
const HOSTS: usize = 4;

/// How many tasks are finished, and not saved, when the signals come.
const FINISHED: usize = 24;

/// Every host has finished tasks, and is held up in another.
fn start() -> (Job, Vec<Host>) {
    let input: String = (0..TASKS).map(|line| format!("{line:03}\n")).collect();
    let job = Job::paced(input.as_bytes(), TASKS).unbatched();
    job.allow(FINISHED);
    let hosts = job.start_numbered(HOSTS, "--threads 1 --save-every 1h");
    wait_until("every host is held up", || job.attempts().len() >= FINISHED + HOSTS);
    (job, hosts)
}

fn assert_finished_tasks_ran_once(job: &Job) {
    let attempts = job.attempts();
    let finished: HashSet<_> = attempts[..FINISHED].iter().collect();
    assert!(!attempts[FINISHED..].iter().any(|task| finished.contains(task)), "{attempts:?}");
}

#[test]
fn hosts_leave_one_by_one_and_lose_no_work_while_the_others_go_on() {
    let (job, mut hosts) = start();
    // A reboot signals every process. The second to go is the leader.
    for (place, signal) in [(2, Host::signal_all as fn(&Host, Signal)), (0, Host::signal)] {
        let host = hosts.remove(place);
        signal(&host, Signal::TERM);
        host.wait().assert_code(75);
        wait_until("the others go on", || job.count("live_hosts") == hosts.len());
        // After a second loss they expect more, and save early.
        assert!(hosts.len() < HOSTS - 1 || job.count("saved_tasks") < FINISHED, "all have saved");
    }
    job.allow_all();
    job.finish(hosts);
    assert_finished_tasks_ran_once(&job);
}

#[test]
fn the_last_host_to_leave_leaves_the_job_stopped_with_all_work_saved() {
    for is_at_once in [true, false] {
        let (job, hosts) = start();
        if is_at_once {
            hosts.iter().for_each(|host| host.signal_all(Signal::TERM));
        }
        for host in hosts {
            if !is_at_once {
                host.signal(Signal::TERM);
            }
            host.wait().assert_code(75);
        }
        assert_eq!(job.status()["state"], "stopped");
        assert_eq!(job.count("saved_tasks"), FINISHED);
        job.allow_all();
        job.finish([job.start("")]);
        assert_finished_tasks_ran_once(&job);
    }
}

#[test]
fn a_host_that_was_left_out_goes_on_once_the_last_member_has_left() {
    let job = Job::paced(b"b\na\n", 2);
    job.allow(0);
    let mut hosts = job.start_numbered(2, "--threads 1 --suspect-after 1s");
    wait_until("both work", || job.count("live_hosts") == 2);
    let sleeper = hosts.pop().unwrap();
    sleeper.signal_all(Signal::STOP);
    wait_until("it is left out", || job.count("live_hosts") == 1);
    let member = hosts.pop().unwrap();
    member.signal(Signal::TERM);
    member.wait().assert_code(75);
    sleeper.signal_all(Signal::CONT);
    job.allow_all();
    job.finish([sleeper]);
}

#[test]
fn a_schedulers_warning_to_one_host_stops_them_all() {
    for signal in [Signal::INT, Signal::USR1, Signal::USR2, Signal::XCPU] {
        let (job, hosts) = start();
        hosts[2].signal(signal);
        hosts.into_iter().for_each(|host| host.wait().assert_code(75));
        assert_eq!(job.status()["state"], "stopped");
        assert_eq!(job.count("saved_tasks"), FINISHED);
    }
}
