//! The reference's companions: its list of ALT contigs, and its index.

use tempfile::TempDir;

use crate::harness::Job;

#[test]
fn alt_contigs_need_a_list_and_a_finished_job_notices_a_new_one() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 40k");
    let in_data = |script: &str| job.sh(&format!("cd '{}' && {script}", data.path().display()));
    in_data("sed -n '2,80p' ref.fa | sed '1i>chr1_KI270762v1_alt' >copy && cat copy >>ref.fa");
    in_data("logstep index ref.fa");
    let unlisted = job.run("--nodes 2");
    unlisted.assert_success();
    assert!(
        unlisted.stderr.contains("logstep: warning:") && unlisted.stderr.contains("ref.fa.alt")
    );

    in_data("echo chr1_KI270762v1_alt >ref.fa.alt");
    job.run("--nodes 2").assert_refused(&["ALT contigs"]);
    job.reset();
    let listed = job.run("--nodes 2");
    listed.assert_success();
    assert!(!listed.stderr.contains("ref.fa.alt"), "{}", listed.stderr);
    job.sh("gzip -dc out/cohort.vcf.gz | grep -v '^#' | cut -f1,2,4,5 >calls");
    job.sh("grep -v '^#' expected | cut -f1,2,4,5 | cmp - calls");
}
