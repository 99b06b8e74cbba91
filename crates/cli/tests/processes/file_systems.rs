//! A job whose leader is killed, on other people's file systems. `rig/file-systems` has the scenario.

use crate::harness::{Job, machine};

#[track_caller]
fn run_scenario_on(file_system: &str) {
    let scripts = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rig/file-systems");
    let program = env!("CARGO_BIN_EXE_logstep");
    if machine::have_root() {
        Job::new().sh(&format!("'{scripts}/{file_system}.sh' work '{program}'"));
    }
}

#[test]
fn gluster() {
    run_scenario_on("gluster");
}

#[test]
fn nfs() {
    run_scenario_on("nfs");
}
