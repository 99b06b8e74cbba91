//! A reused sample's file of evidence is a hard link, if a new one would hold the same.

use crate::harness::Job;

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv";

#[test]
fn evidence_is_linked_unless_it_or_its_permissions_would_differ() {
    let job = Job::new().args(CALL.split(' ')).args(["--reuse", "old"]);
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 6m --depth 11 && logstep index ref.fa &&
         {CALL} --serial --output old && test $(stat -c %s old/evidence/*/*) -gt 1060000"
    ));
    let facts = "stat -c '%n %s %y' old/evidence/*/*";
    let before = job.sh(facts);
    let names_after = |options: &str| {
        job.reset();
        job.run(options).assert_success();
        job.sh("logstep verify out");
        assert_eq!(job.sh(facts), before);
        job.sh("stat -c %h out/evidence/*/*").trim().parse::<u32>().unwrap()
    };
    assert_eq!(names_after("--serial"), 2);
    assert_eq!(names_after("--nodes 2 --deliver dir"), 3);
    job.sh("diff -r -x provenance.json old/evidence out/evidence && cmp old/cohort.vcf.gz out/cohort.vcf.gz");
    job.run("--nodes 2 --deliver dir").assert_success();
    job.sh("logstep verify dir && grep P0001 dir/P0001/qc.tsv && rm -r dir");

    job.write("targets.bed", "chr1\t0\t9000\n");
    assert_eq!(names_after("--serial --targets targets.bed"), 1);
    job.sh("chmod u-w old/evidence/*/*");
    assert_eq!(names_after("--nodes 2"), 1);
    job.sh("diff -r -x provenance.json old/evidence out/evidence && chmod u+w old/evidence/*/* && touch reads/*/*");
    assert_eq!(names_after("--serial"), 1);
}
