//! Work that stalls is done again, with no option set.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{
    Job, MIB, data,
    file_faults::{Calls, Fault},
    wait_until,
};

#[test]
fn a_reducer_that_stalls_once_is_named_and_then_replaced() {
    name_and_replace_a_reducer(3, "--threads 1");
}

#[test]
fn so_it_is_on_one_host() {
    name_and_replace_a_reducer(1, "--nodes 3 --threads 1");
}

#[test]
fn so_it_is_if_it_has_the_only_thread() {
    name_and_replace_a_reducer(1, "--threads 1");
}

fn name_and_replace_a_reducer(hosts: usize, options: &str) {
    let stall = "mkdir once 2>/dev/null && { echo $HOST >stalled; sleep 600; }";
    let job = Job::numbered(30, "", stall);
    let hosts = job.start_numbered(hosts, options);
    wait_until("it stalls", || fs::read(job.path("stalled")).is_ok_and(|it| !it.is_empty()));
    let mut longest = Value::Null;
    wait_until("the status names it", || {
        longest = job.status()["longest_running"].take();
        let is_a_reducer = longest["work"].as_str().is_some_and(|it| it.contains("reducer"));
        is_a_reducer && longest["seconds"].as_u64() >= Some(3)
    });
    let host = job.sh("cat stalled").trim().parse::<u8>().unwrap();
    assert!(longest["host"].as_str().unwrap().ends_with(&format!(".{}", host + 1)), "{longest}");

    // During the map, a late task may rightly have been dealt twice. The stall must add none.
    let attempts = job.attempts();
    job.finish(hosts);
    assert_eq!((job.count("epoch"), job.attempts(), job.excluded()), (2, attempts, vec![]));
    assert_eq!(job.tasks_since(0), 30);
    assert!(job.sh("cat host-0.log").contains("longest: the reducer"));
}

#[test]
fn a_save_whose_write_never_returns_is_done_again() {
    let job = Job::numbered(
        40,
        "touch ${LOGSTEP_SHARED##*/}; until [ -e go ]; do sleep 0.1; done; [ $LOGSTEP_TASK != 39 ] || until [ -e end ]; do sleep 0.1; done",
        "",
    );
    let hosts = job.start_numbered(3, "--threads 1 --save-every 500ms");
    wait_until("every host is at work", || job.sh("ls").matches("logstep-shared-").count() == 3);
    // Opening a pipe that nobody reads never returns. A host writes nothing in a save that finds
    // none of its tasks finished, so there is one for each pack that it may write in this epoch.
    job.sh("host=$(ls logstep-shared-* | head -n 1 | cut -d- -f3)
        for save in $(seq 40); do
            mkdir -p out.state/runs/1/$save && mkfifo out.state/runs/1/$save/1-$save-$host.pack
        done && touch go");
    wait_until("the status names it", || job.status()["longest_running"].is_object());
    job.await_saved_over(38);
    job.write("end", "");
    job.finish(hosts);
    assert_eq!((job.count("epoch"), job.excluded()), (2, vec![]));
}

/// A file server may keep the file locked like this if its writer has vanished.
#[test]
fn a_heartbeat_that_cannot_be_read_holds_up_neither_a_successor_nor_a_rerun_nor_the_status() {
    for survivors in [2, 0] {
        let job = Job::numbered(6, "until [ -e go ]; do sleep 0.1; done", "");
        let mut hosts = job.start_numbered(survivors + 1, "--threads 1");
        wait_until("the leader beats", || job.state().join("heartbeat").exists());
        job.sh("cd out.state; mkfifo pipe; mv pipe heartbeat");
        hosts.remove(0).kill();
        job.sh("timeout 200 logstep status out.state");
        job.write("go", "");
        hosts.extend((survivors == 0).then(|| job.start("")));
        job.finish(hosts);
    }
}

#[test]
fn a_job_that_is_stopped_as_its_leader_dies_saves_what_the_other_hosts_hold() {
    let job = Job::numbered(2, "sleep 0.1; [ $HOST = 1 ] && mkdir once || sleep 600", "");
    let hosts = job.start_numbered(2, "--threads 1 --suspect-after 300s");
    wait_until("host 1 holds a task", || job.count("done_tasks") == 1);
    let leader = hosts[0].nodes().remove(0);
    leader.signal(Signal::STOP);
    hosts[0].signal(Signal::INT);
    wait_until("the request is taken", || job.sh("cat host-0.log").contains("then stopping"));
    leader.signal(Signal::KILL);
    hosts.into_iter().for_each(|host| host.wait().assert_code(75));
    assert_eq!(job.count("saved_tasks"), 1);
}

/// To start a command closes a copy of each file that it inherits, and a close waits for the lock.
#[test]
fn a_locked_file_of_runs_cannot_hold_up_the_start_of_a_command() {
    const MAP: &str = "mkdir first 2>/dev/null || until [ -e locked ]; do sleep 0.1; done; cat";
    let job = Job::grouping(&data::skewed(4 * MIB)).args(["--task-size", "512KiB", "--map", MAP]);
    let options = "--nodes 1 --threads 1 --save-every 1ms";
    let host = job.start_under(&["env", &job.preload("locked_runs")], options);
    let is_inherited = || job.path("inherited").exists();
    wait_until("a command starts beside the locked file", || {
        is_inherited() || job.path("free").exists()
    });
    host.kill();
    assert!(!is_inherited(), "a command has inherited a locked file");
}

#[test]
fn a_stop_whose_record_hangs_before_the_shared_files_are_loaded_is_tried_again() {
    let job = Job::numbered(2, "", "").args(["--share", "table"]);
    job.sh("echo data >table; touch hold");
    // The first two opens are the planning's.
    let path = "@(*table|*/log/0000000001)";
    let calls = Calls { name: "@(open64|linkat)", path, numbers: 3..=1000 };
    let host = job.start_faulty(calls, Fault::Hold, "--nodes 1");
    wait_until("the epoch has opened", || host.stderr().contains("epoch 1"));
    host.signal(Signal::TERM);
    wait_until("the stall is found", || host.stderr().contains("made no progress"));
    job.sh("rm hold");
    host.wait().assert_code(75);
}
