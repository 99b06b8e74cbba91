//! A new date is no edit, and an edit need not bring a new date.

use std::process::Child;

use crate::{
    harness::{
        Exit, Host, Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    views::large_patterns,
};

/// Runs a `script` once all lanes are listed, and while this `lane` is open.
fn run_disturbed(job: &Job, lane: &str, script: &str) -> Exit {
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("pread64", lane), Fault::Hold, "--threads 1");
    wait_until("it reads the lane", || job.matching_calls() > 0);
    wait_until("all lanes are listed", || job.count("total_tasks") == 130);
    job.sh(&format!("{script}; rm hold"));
    host.wait()
}

#[test]
fn a_touch_of_unread_lanes_does_not_stop_the_job() {
    let (job, _data) = large_patterns();
    run_disturbed(&job, "*A/1.fq", "touch -d yesterday C/*").assert_success();
}

#[test]
fn nor_does_one_of_all_lanes_and_the_evidence_is_then_reused() {
    let (job, _data) = large_patterns();
    run_disturbed(&job, "*C/1.fq", "touch A/* C/*").assert_success();
    job.run("").assert_success();
    job.sh("mv out first; rm -r out.state");
    job.run("--reuse first").assert_success();
    assert!(job.count("total_tasks") < 65);
}

#[test]
fn an_edit_in_place_of_read_and_unread_lanes_does() {
    let (job, _data) = large_patterns();
    let edit = "for lane in A/* C/*; do printf @q 1<>$lane; done";
    run_disturbed(&job, "*C/30.fq", edit).assert_refused(&["changed while the job ran"]);
    job.assert_no_output();
}

#[test]
fn a_touch_of_lanes_that_one_host_has_listed_alone_is_no_dispute_with_another_that_joins() {
    let (job, _data) = large_patterns();
    job.write("hold", "");
    let list = format!("{} --threads 1 --start-wait 100ms", Job::loopback_hosts(2));
    let reads = Calls::first("pread64", "*A/1.fq");
    let first = job.start_faulty(reads, Fault::Hold, &format!("{list} --host-index 0"));
    wait_until("it reads a lane", || job.path("faults.log").exists() && job.matching_calls() > 0);
    wait_until("all lanes are listed", || job.count("total_tasks") == 130);
    job.sh("touch -d yesterday C/*");
    let mut second = job.start(&format!("{list} --host-index 1"));
    let has_joined = || job.sh("cat host-*.log").contains("2 hosts");
    wait_until("it has joined or ended", || second.has_exited() || has_joined());
    job.sh("rm hold");
    [first, second].map(Host::wait).iter().for_each(Exit::assert_success);
}

/// Keeps a dirty page of the file `table` mapped. Its first byte becomes a 9 once there is a file `edit`.
fn start_editor(job: &Job) -> Child {
    let script = "import mmap, os, time
file = open('table', 'r+b')
map = mmap.mmap(file.fileno(), 0)
map[:1] = b'1'
open('mapped', 'w')
while os.path.exists('mapped') and not os.path.exists('edit'): time.sleep(0.02)
map[:1] = b'9'";
    let editor = job.command("/usr/bin/env").args(["python3", "-c", script]).spawn().unwrap();
    wait_until("the file is mapped", || job.path("mapped").exists());
    editor
}

#[test]
fn an_edit_through_a_memory_map_that_was_dirty_already_is_noticed() {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let in_memory = format!("ln -s {}/table table", memory.path().display());
    for (set_up, input, reading) in [
        (":", "table", "cat"),
        (&*in_memory, "table", "cat"),
        ("truncate -s 65M table", "other", "head -c 1 table"),
    ] {
        let map = format!("[ $LOGSTEP_TASK = 0 -o -e go ] && {reading}");
        let job = Job::new().args(["logstep", "stream", "--input", input, "last", "--map", &map]);
        let job = job.args(["--host-path", "go"]).comparing();
        job.sh(&format!("{set_up}; seq 3 | tee -a table other last"));
        let mut editor = start_editor(&job);
        job.run("--threads 1 --keep-going").assert_refused(&["task 1"]);
        job.sh("touch edit go");
        assert!(editor.wait().unwrap().success());
        job.run("").assert_refused(&["table was"]);
    }
}
