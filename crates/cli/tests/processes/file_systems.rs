//! A job whose leader is killed, on other people's file systems. `rig/file-systems` has the scenario.

use std::process::Command;

use crate::harness::{Job, machine};

const RIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rig");
const LOGSTEP: &str = env!("CARGO_BIN_EXE_logstep");

#[test]
fn gluster() {
    if machine::have_root() {
        Job::new().sh(&format!("'{RIG}/file-systems/gluster.sh' work '{LOGSTEP}'"));
    }
}

/// It is no [`Job`], whose network is only a loopback: the script fetches its guests' kernel from Debian,
/// and keeps that for the next run.
#[test]
fn nfs() {
    if machine::have_root() {
        let work = concat!(env!("CARGO_TARGET_TMPDIR"), "/nfs");
        let mut script = Command::new(format!("{RIG}/file-systems/nfs.sh"));
        assert!(script.args([work, LOGSTEP]).status().unwrap().success());
    }
}
