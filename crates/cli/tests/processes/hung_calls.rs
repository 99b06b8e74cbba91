//! One file call never returns, in a campaign whose other work goes on. Saves and deliveries must keep coming.
//!
//! Each case waits out a stall, so `make test` has one of each kind of work. With `LOGSTEP_SWEEP=N`, `any_call` hangs
//! the Nth of all that the campaign makes in its state folder and its deliveries.

use std::fs;

use crate::{
    delivery,
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
};

/// With slow reads, they outlast several stalls.
const PATIENTS: usize = 400;

/// So many are delivered after the call, to show that nothing waits for it.
const LATER: usize = 20;

fn delivered(job: &Job) -> usize {
    let is_sample = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with('P');
    fs::read_dir(job.path("dir")).map_or(0, |it| it.flatten().filter(is_sample).count())
}

/// Has the call of this `number` hang, among those with this `name` and `path`.
fn outlast(name: &str, path: &str, number: usize) {
    let job = delivery::campaign_of(&format!("--patients {PATIENTS} --genome-size 2k --depth 2"));
    job.write("hold", "");
    let calls = Calls { name, path, numbers: number..=number };
    let options = "--nodes 2 --threads 1 --save-every 1s";
    let host = job.start_faulty_under(&["env", "FAULT_SLOW=*.gz"], calls, Fault::Hold, options);
    wait_until("the call hangs", || job.matching_calls() >= number);
    let before = delivered(&job);
    wait_until("later samples are delivered", || delivered(&job) >= before + LATER);
    let status = job.status();
    assert!(status["done_tasks"].as_u64() < Some(PATIENTS as u64 - 20), "it took until {status}");

    job.sh("rm hold");
    host.wait().assert_success();
    job.sh("logstep verify out && logstep verify dir");
    assert_eq!(delivered(&job), PATIENTS);
}

#[test]
fn a_commits_sync() {
    outlast("fsync", "*.manifest", 3);
}

#[test]
fn a_deliverys_rename() {
    outlast("rename", "*.outbox/*", 3);
}

#[test]
fn a_teams_sync() {
    outlast("fsync", "*.part", 5);
}

#[test]
#[ignore = "it takes LOGSTEP_SWEEP"]
fn any_call() {
    let number = std::env::var("LOGSTEP_SWEEP").unwrap().parse().unwrap();
    outlast("*", "@(dir/*|*/dir/*|*out.state/*|/proc/self/fd/*/*)", number);
}
