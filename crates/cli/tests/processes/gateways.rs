//! An edit is noticed on a mount that makes up change times or counts of blocks.

use crate::{
    harness::{Job, machine},
    used_files::{assert_resumes, partly_saved},
};

pub const GATEWAY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/gateway.py");

#[test]
fn an_edit_that_keeps_an_inputs_size_date_and_inode_is_noticed() {
    if !machine::have_root() {
        return;
    }
    for (field, cut) in [
        ("times", "--task-size 64KiB"),
        ("times", "--task-lines 9000"),
        ("blocks", "--task-size 64KiB"),
    ] {
        let map = "[ ! -e fail-$LOGSTEP_TASK ] && cat";
        let job = Job::new().args(["logstep", "stream", "--input", "mount/file", "--map", map]);
        job.sh(
            "mkdir mount; seq 100000 130000 | tee real >expected; touch -d 2020-01-01 real fail-3",
        );
        let outer = ["unshare", "--mount", "python3", GATEWAY, field];
        let start = || job.start_under(&outer, &format!("{cut} --keep-going"));
        let begin_with =
            |digit| job.sh(&format!("printf {digit} 1<>real; touch -d 2020-01-01 real"));
        start().wait().assert_refused(&["task 3"]);
        job.sh("rm fail-3");
        begin_with(7);
        start().wait().assert_refused(&["cannot resume", "mount/file"]);
        begin_with(1);
        job.finish([start()]);
    }
}

#[test]
fn a_large_table_without_a_checksum_takes_the_users_word() {
    if !machine::have_root() {
        return;
    }
    let outer = ["unshare", "--mount", "python3", GATEWAY, "times"];
    let map = "[ $LOGSTEP_TASK != 1 ] || head -c 1 mount/file >/dev/null; cat";
    let job = partly_saved(map, "mkdir mount; truncate -s 100M real", &outer);
    job.start_under(&outer, "").wait().assert_refused(&["mount/file may have been edited"]);
    assert_resumes(&job, &outer, "--trust-dates");
}

#[test]
fn a_clients_cache_does_not_hide_another_machines_edit() {
    if machine::have_root() {
        assert_eq!(rerun_after_an_edit("cache"), "new\n");
    }
}

/// The output of a job that is run again with `--overwrite`, once the file behind a gateway of this `kind` has been edited.
pub fn rerun_after_an_edit(kind: &str) -> String {
    let job = Job::new();
    job.write(
        "script",
        "set -e; put() { echo $1 1<>real; touch -d 2020-01-01 real; }
         run() { logstep stream --input mount/file --output out --map cat \"$@\"; }
         put old; run; cat mount/file >/dev/null; put new
         run || run --overwrite; cat out/part-*",
    );
    job.sh(&format!("mkdir mount; unshare --mount python3 {GATEWAY} {kind} sh script"))
}
