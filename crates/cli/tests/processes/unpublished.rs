//! A job whose sealed output is not in place yet is only stopped: it takes an edit, and `undo`.

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
    last_copy::project,
    publishing::{change, edited_job},
    superseded::unfinished,
};

fn kill_at_the_rename(job: &Job, options: &str) {
    let _killed =
        job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, options).wait();
    assert!(job.matching_calls() > 0);
}

#[test]
fn a_job_that_was_killed_before_its_rename_takes_an_edit_as_an_unfinished_one_does() {
    for hosts in [1, 3] {
        let mut job = Job::grouping(b"b\na\n").args(["--reduce", "sed s/^/old/"]);
        kill_at_the_rename(&job, "");
        job.set("--reduce", "cat");
        job.run("--dry-run").assert_success();
        job.assert_no_output();
        job.finish(job.start_hosts(&vec![1; hosts], "--threads 1 --start-wait 5m"));
    }
}

#[test]
fn an_edit_that_is_refused_leaves_the_seal_alone() {
    let job = Job::grouping(b"b\na\n");
    kill_at_the_rename(&job, "");
    job.sh("cp -p in0 was; echo c >>in0");
    job.run("").assert_refused(&["the job has changed"]);
    job.sh("test -d out.state/out/*.staging && cp -p was in0");
    job.finish([job.start("")]);
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn a_campaign_that_only_awaits_its_rename_needs_no_reads() {
    for options in ["", "--overwrite"] {
        let job = project();
        kill_at_the_rename(&job, options);
        job.sh("cp -r out.state/out/*.staging sealed; rm -r reads");
        job.run(options).assert_success();
        job.sh("diff -r sealed out");
    }
}

#[test]
fn a_new_order_of_the_sheet_needs_no_reads_and_keeps_the_cram_files() {
    let job = project().args(["--cram"]);
    kill_at_the_rename(&job, "");
    job.sh("cp -r out.state/out/*.staging sealed; rm -r reads; sh sheet C A B");
    job.run("").assert_success();
    job.sh("logstep verify out && diff -r sealed/samples out/samples");
    assert_eq!(job.sh("zgrep -h -m1 '^#CHROM' out/*.vcf.gz | cut -f10-"), "C\tA\tB\n");
}

#[test]
fn an_overwrite_that_cannot_publish_is_undone() {
    let mut job = edited_job();
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("opendir", "*.staging"), Fault::Hold, "--overwrite");
    wait_until("it has sealed", || job.matching_calls() > 0);
    assert!(job.sh("! logstep undo out 2>&1").contains("stop it first"));
    job.sh("echo >out/notes; rm hold");
    host.wait().assert_refused(&["notes"]);
    job.sh("logstep undo out && rm out/notes");
    change(&mut job, "old");
    job.finish([job.start("")]);
    assert!(job.attempts().is_empty());
}

#[test]
fn so_is_one_that_was_killed_between_its_renames_and_its_last_cram_is_kept() {
    let job = project().args(["--cram", "--overwrite"]);
    job.sh("sh sheet A B");
    job.run("").assert_success();
    job.sh("cp -r out before; sh sheet A C");
    kill_at_the_rename(&job, "");
    job.sh("set -e; test ! -e out; cp -r out.state/out/*.staging sealed; rm -r reads
        logstep undo out.state; diff -r before out; cmp sealed/samples/C.cram *.undone*/samples/C.cram
        cp out/samples.csv sheet.csv");
    job.run("").assert_success();
    job.sh("diff -r before out");
}

#[test]
fn an_edit_between_those_renames_needs_overwrite_and_leaves_the_way_back() {
    let mut job = Job::grouping(b"b\na\n").args(["--reduce", "cat"]);
    job.finish([job.start("")]);
    job.set("--reduce", "sed s/^/new/");
    kill_at_the_rename(&job, "--overwrite");
    job.set("--reduce", "false");
    job.run("").assert_refused(&["give --overwrite"]);
    job.sh("logstep undo out.state");
    job.assert_answer();
}

#[test]
fn an_unfinished_job_gets_its_parts_back_after_the_seal_of_its_overwrite() {
    let old = "echo >>ran; cat";
    let mut job = Job::grouping(b"b\na\n").args(["--map", old, "--reduce", old]);
    let _killed = job.start_faulty(Calls::first("mkdir", "*.staging"), Fault::Kill, "").wait();
    job.set("--map", "sed s/^/new/");
    kill_at_the_rename(&job, "--overwrite --suspect-after 1s");
    job.sh("logstep undo out.state && cp ran before");
    job.set("--map", old);
    job.finish([job.start("")]);
    job.sh("cmp ran before");
}

#[test]
fn so_does_a_campaign_whose_reads_are_gone() {
    let job = unfinished("");
    job.sh("rm -r reads/A reads/B; sh sheet B C");
    // The draft of a kept folder is of epoch 0.
    let rename = Calls::first("rename", "*/out/[1-9]*.staging");
    let _killed = job.start_faulty(rename, Fault::Kill, "--overwrite").wait();
    job.sh("logstep undo out.state && sh sheet A B C");
    job.run("").assert_success();
    job.sh("diff -r fresh/samples out/samples");
}
