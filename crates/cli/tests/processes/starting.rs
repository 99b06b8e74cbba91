//! How nodes and commands are started: by threads that have a table of descriptors of their own.

use std::fs;

use rustix::process::{Pid, kill_process};

use crate::harness::{Job, Signal, wait_until};

#[test]
fn a_node_or_command_that_asks_to_die_with_its_parent_lives_on() {
    let job = Job::numbered(2, "", "");
    job.finish([job.start_under(&["env", &job.preload("parent_death")], "--threads 1")]);
    assert_eq!((job.attempts().len(), job.count("epoch")), (2, 1));
}

/// The kernel may give a signal to any thread, and prefers the one whose number it was sent to.
#[test]
fn a_request_to_stop_is_heeded_whichever_thread_takes_it() {
    let job = Job::numbered(1, "sleep 600", "");
    let host = job.start("--threads 1");
    wait_until("the task runs", || !job.attempts().is_empty());
    let is_starter = |thread: &fs::DirEntry| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name == "starter\n")
    };
    let mut threads = fs::read_dir(format!("/proc/{}/task", host.pid())).unwrap().flatten();
    // There is none where a sandbox forbids it.
    let thread = threads.find(is_starter).and_then(|it| it.file_name().to_str()?.parse().ok());
    let thread = Pid::from_raw(thread.unwrap_or(host.pid() as i32)).unwrap();
    kill_process(thread, Signal::INT).unwrap();
    wait_until("the request is taken", || host.stderr().contains("then stopping"));
    host.kill();
}

#[test]
fn a_command_starts_where_the_site_has_made_its_shells_time_limit_read_only() {
    let job = Job::numbered(1, "", "");
    job.write("start", "set -e; readonly TMOUT=900\n");
    job.finish([job.start_under(&["env", "BASH_ENV=./start"], "--threads 1")]);
}

#[test]
fn hosts_do_not_race_to_make_the_folder_of_receipts() {
    let job = Job::numbered(2, "", "");
    job.finish(job.start_hosts(&[1, 1], "--threads 1"));
    assert!(job.state().join("receipts").is_dir());
}
