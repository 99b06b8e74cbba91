//! Faults as a job ends, and after that.

use crate::{
    harness::{
        Signal,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    publishing::{ON_ANOTHER_MACHINE, job},
};

const ONE: &str = "--threads 1";

/// A power cut may undo whatever has happened in a folder since its last `fsync`.
#[test]
#[should_panic(expected = "the output is seen before it is durable")]
fn the_output_is_not_seen_while_a_power_cut_could_take_it_back() {
    let mut job = job("old");
    job.sh("mkdir results; touch hold");
    job.store_in(&job.path("results"));
    let syncs = Calls::all("fsync", "*/results");
    let host = job.start_faulty(syncs, Fault::Hold, &format!("{ONE} --state state"));
    wait_until("it is about to sync the output's name", || job.matching_calls() > 0);
    let is_seen = job.output().exists();
    job.sh("rm hold");
    job.finish([host]);
    assert!(!is_seen, "the output is seen before it is durable");
}

#[test]
#[should_panic(expected = "it has left a file behind")]
fn a_leader_that_wakes_after_the_end_and_is_killed_leaves_nothing() {
    assert!(machine::have_root(), "it has left a file behind, but it takes root to show");
    let job = job("old");
    let old = job.start_under(&["env", &job.preload("fatal_draft")], ONE);
    wait_until("it is about to write the report", || job.path("drafting").exists());
    old.signal_all(Signal::STOP);
    job.finish([job.start_under(&ON_ANOTHER_MACHINE, ONE)]);
    old.nodes().iter().for_each(|node| node.signal(Signal::CONT));
    job.write("wake", "");
    let _ = old.wait();
    let drafts = job.sh("find out.state -name 'report.json.*'");
    assert!(drafts.is_empty(), "it has left a file behind");
}
