//! A reused CRAM file is a hard link where that is as good as a copy, and the old output stays as it is.

use crate::harness::{Job, machine};

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv --cram";

/// A job that reuses `old`, whose one CRAM file is large enough for a bookmark.
fn reusing() -> Job {
    let job = Job::new().args(CALL.split(' ')).args(["--reuse", "old"]);
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 400k --depth 30 && logstep index ref.fa &&
         {CALL} --serial --output old && test $(stat -c %s old/samples/P0001.cram) -gt 1048576 &&
         touch -d yesterday old/samples/* && rm -r reads && cp old/samples.csv ."
    ));
    job
}

/// Runs it afresh, checks its output, and says whether that has the old file itself.
#[track_caller]
fn links(job: &Job, options: &str) -> bool {
    let facts = "stat -c '%n %s %y %a %u %g' old/samples/*";
    job.reset();
    let before = job.sh(facts);
    job.run(options).assert_success();
    assert_eq!(job.sh(facts), before);
    job.sh("diff -r old/samples out/samples && logstep verify out && logstep verify old &&
            test ! out/samples/P0001.cram -nt out/samples/P0001.cram.crai");
    job.sh("stat -c %h out/samples/P0001.cram").trim() != "1"
}

#[test]
fn a_reused_cram_is_linked_unless_a_copy_would_have_other_permissions() {
    let job = reusing();
    for options in ["--serial", "--nodes 2"] {
        assert!(links(&job, options));
        assert_eq!(job.sh("stat -c %h old/samples/P0001.cram"), "2\n");
        let mode = job.sh("stat -c %a old/samples/P0001.cram; chmod 400 old/samples/P0001.cram");
        assert!(!links(&job, options));
        assert_eq!(job.sh("stat -c %a out/samples/P0001.cram"), mode);
        job.sh("chmod --reference out/samples/P0001.cram old/samples/P0001.cram");
    }
    if machine::have_root() {
        job.sh("chgrp 12345 old/samples/P0001.cram");
        assert!(!links(&job, "--nodes 2"));
    }
}

#[test]
fn a_linked_cram_is_read_once_and_not_at_all_if_dates_are_trusted() {
    let job = reusing();
    let size: f64 = job.sh("stat -c %s old/samples/P0001.cram").trim().parse().unwrap();
    let [checked, trusted] = ["", "--trust-dates"].map(|option| {
        assert!(links(&job, &format!("--nodes 1 {option}")));
        assert!(job.reported("storage_written_bytes") < size);
        job.reported("storage_read_bytes")
    });
    assert!(
        (0.9..1.1).contains(&((checked - trusted) / size)),
        "{checked} and {trusted} for {size}"
    );
}

#[test]
fn a_damaged_cram_is_not_linked() {
    let job = reusing();
    job.sh("printf damage | dd of=old/samples/P0001.cram bs=1 seek=9000 conv=notrunc
            touch -d tomorrow old/samples/P0001.cram");
    let refusal = ["old/samples/P0001.cram is damaged"];
    job.run("--nodes 2 --trust-dates").assert_refused(&refusal);
    job.sh("touch -d yesterday old/samples/P0001.cram");
    for options in ["--serial", "--nodes 2"] {
        job.run(options).assert_refused(&refusal);
        assert_eq!(job.sh("stat -c %h old/samples/P0001.cram"), "1\n");
    }
}

#[test]
fn a_cram_is_not_taken_unchecked_if_the_list_is_gone_or_is_of_another_manifest() {
    let job = reusing();
    for (change, refusal) in [
        ("echo >>old/evidence/manifest.json", "manifest.json is damaged"),
        ("rm old/checksums.tsv", "has lost its checksums.tsv"),
    ] {
        job.sh(change);
        job.run("--serial").assert_refused(&[refusal]);
    }
}
