//! A few seeds of each checker in `check/`, held to the promises that no timing can excuse.

use crate::harness::{Job, machine};

#[track_caller]
fn check(checker: &str, options: &str) {
    let checkers = concat!(env!("CARGO_MANIFEST_DIR"), "/../../check");
    let program = env!("CARGO_BIN_EXE_logstep");
    Job::new().sh(&format!("'{checkers}/{checker}' \"$PWD/work\" --binary '{program}' {options}"));
}

#[test]
fn odd_reads() {
    check("odd_reads.py", "--count 3");
}

#[test]
fn chores() {
    check("chores.py", "--count 64");
}

#[test]
fn campaigns_under_faults() {
    if machine::have_root() {
        let promises = "right_answer outputs_stay_whole saved_stays_saved finishes \
                        deliveries_are_right deliveries_are_final";
        check("campaigns.py", &format!("--count 3 --promises {promises}"));
    }
}
