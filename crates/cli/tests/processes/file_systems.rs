//! A job whose leader is killed, on other people's file systems. `rig/file-systems` has the scenario.

use std::process::Command;

use crate::harness::{Job, machine};

const RIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rig");
const LOGSTEP: &str = env!("CARGO_BIN_EXE_logstep");

/// With this status a script says that its file system has not come up.
const NO_RIG: i32 = 3;

/// A scenario that fails is never tried again. A rig that does not start is, once.
#[track_caller]
fn assert_passes(script: &mut Command) {
    let mut statuses = (0..2).map(|_| script.status().unwrap());
    let status = statuses.find(|it| it.code() != Some(NO_RIG));
    assert!(status.expect("the rig did not start, so logstep was not tested").success());
}

#[test]
fn gluster() {
    if machine::have_root() {
        let job = Job::new();
        assert_passes(
            job.command(&format!("{RIG}/file-systems/gluster.sh")).args(["work", LOGSTEP]),
        );
    }
}

/// It is no [`Job`], whose network is only a loopback: the script fetches its guests' kernel from Debian,
/// and keeps that for the next run.
#[test]
fn nfs() {
    if machine::have_root() {
        let work = concat!(env!("CARGO_TARGET_TMPDIR"), "/nfs");
        assert_passes(Command::new(format!("{RIG}/file-systems/nfs.sh")).args([work, LOGSTEP]));
    }
}
