//! Those of the changelog's steps from 0.2.0 that no test of their own feature takes.

use super::{CALL, from_0_2_0::restore};
use crate::{
    harness::Job,
    last_copy::{call, project},
    python::PYTHON,
};

#[test]
fn indexing_again_rebuilds_nothing_and_costs_no_saved_work() {
    let Some(project) = restore("call") else { return };
    let tables = "stat -c '%n %i %y' ref.fa.kmers ref.fa.mbw ref.fa.seeds";
    let before = project.sh(tables);
    assert_eq!(project.sh(&format!("logstep index ref.fa >&2 && {tables}")), before);
    project.sh(&format!("{CALL} --cram --gvcf --mix-callers --output half"));
    assert!(project.tasks_run("half.state") <= 2);
}

#[test]
fn simulate_replaces_that_releases_files_only_once_they_are_removed() {
    let Some(project) = restore("call") else { return };
    let simulate = "logstep simulate --output . --patients 1 --genome-size 10k";
    project.sh(&format!("cp ref.fa before && ! {simulate} && cmp ref.fa before"));
    project
        .sh(&format!("rm -r ref.fa* reads samples.csv truth.vcf.gz* simulated.txt && {simulate}"));
}

#[test]
fn its_evidence_is_reused_beside_an_empty_list_of_alt_contigs() {
    let job = project().args(["--reuse", "old", "--mix-callers"]);
    job.sh("sed -n 2,9p ref.fa | sed '1i>chr1_KI270762v1_alt' >copy; cat copy >>ref.fa
            logstep index ref.fa && touch ref.fa.alt");
    call(&job, "--output old");
    job.sh(
        "sed -i 's/the set of ALT contigs known by name/--task-size/' old/evidence/manifest.json; rm old/checksums.tsv",
    );
    job.run("").assert_refused(&["known by name was unknown"]);
    // d638dbd3 did record an empty list.
    pass_off_as(&job, D638DBD3);
    job.run("").assert_refused(&["known by name was unknown"]);
    pass_off_as(&job, RELEASE_0_2_0);
    job.run("").assert_success();
}

/// The digests of two releases' evidence.
const RELEASE_0_2_0: &str = "d7eb994c85bac272";
const D638DBD3: &str = "c19e54e1ede573b7";

fn pass_off_as(job: &Job, digest: &str) {
    job.sh(&format!(
        r#"sed -i '/evidence.*": "/s/": "[^"]*/": "{digest}/' old/evidence/manifest.json; rm -f old/checksums.tsv"#
    ));
}

#[test]
fn evidence_that_took_a_chromosome_for_an_alt_contig_is_reused_only_as_that() {
    let job = project().args(["--reuse", "old", "--mix-callers"]);
    job.sh(
        "sed -n 2,9p ref.fa | sed '1i>Chr09_hap1' >copy; cat copy >>ref.fa; logstep index ref.fa",
    );
    // d638dbd3 went by the suffix, and did not record that.
    job.write("ref.fa.roles", "Chr09_hap1 ALT");
    call(&job, "--output old");
    job.sh("! grep 'known by name' old/evidence/manifest.json");
    pass_off_as(&job, D638DBD3);
    job.write("ref.fa.roles", "");
    job.run("").assert_refused(&["run from scratch", "ALT contigs"]);
    job.write("ref.fa.roles", "Chr09_hap1 ALT");
    job.run("").assert_success();
}

#[test]
fn tasks_share_a_counter_under_host_path() {
    let job = Job::numbered(3, "echo $(($(cat counter) + 1)) >counter", "").comparing();
    job.write("counter", "0\n");
    job.run("--threads 1").assert_refused(&["counter", "--host-path"]);
    job.reset();
    job.finish([job.start("--threads 1 --host-path counter")]);
}

#[test]
fn a_last_stages_status_is_an_answer_in_the_two_ways_that_are_advised() {
    for map in [
        "if echo a | grep -q b; then exit 1; fi",
        "it='echo a | { grep -q b || :; }'; eval \"$it\"",
    ] {
        let job = Job::numbered(1, map, "");
        job.finish([job.start("")]);
    }
}

#[test]
fn a_script_resumes_with_a_hand_written_log_that_it_vouches_for() {
    let job = Job::new();
    job.write(
        "job.py",
        "import logstep, os
def count(task):
    assert task == 0 or os.path.exists('go')
    yield task, 1
print('started', file=open('diary', 'a'), flush=True)
with logstep.Job('out', threads=1, host_path=['go'], assume_unchanged=['diary']) as job:
    job.run([0], map=count)
    print('one step', file=open('diary', 'a'), flush=True)
    job.run([1], map=count)
",
    );
    let script = format!("{} job.py", PYTHON.join(" "));
    job.sh(&format!("! {script} && touch go && {script} && logstep verify out"));
    assert_eq!(job.sh("grep -c started diary"), "2\n");
}
