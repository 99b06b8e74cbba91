//! `--shards`

use crate::harness::Job;

const CALL: &str = "logstep call --reference sim/ref.fa --samples sim/samples.csv --quiet";

#[test]
fn shards_have_the_single_files_records_on_any_nodes_and_after_a_kill() {
    let job = Job::new().args(CALL.split(' '));
    // So many that some have no record.
    job.sh(&format!(
        "logstep simulate --output sim --patients 4 --genome-size 100k --depth 12 --task-pairs 2000
         logstep index sim/ref.fa
         {CALL} --serial --output single && {CALL} --serial --output serial --shards 150"
    ));
    let host = job.start("--shards 3 --nodes 1 --threads 1 --memory 32MiB --save-every 10ms");
    job.await_saved_over(0);
    host.kill();
    job.run("--shards 150 --nodes 3 --threads 2 --overwrite").assert_success();
    job.sh(r#"set -e
        diff -r -x evidence -x checksums.tsv serial out
        logstep verify out; logstep verify serial
        test ! -e out/cohort.vcf.gz; test $(ls out/cohort | wc -l) = 300
        gzip -dc single/cohort.vcf.gz >single.vcf
        (gzip -dc out/cohort/00149.vcf.gz | grep '^#'; gzip -dc out/cohort/*.gz | grep -v '^#') | cmp - single.vcf
        command -v bcftools || test -n "$CI" || exit 0
        region=$(tail -1 single.vcf | cut -f1):300-9000
        query() { for file; do bcftools query -f '%POS %ALT\n' -r $region $file; done; }
        query single/cohort.vcf.gz >found; test -s found
        query out/cohort/*.gz | cmp - found"#);
}
