//! The slices of a BAM file compare only their strays, and a few of their pairs.

use crate::harness::Job;

#[test]
#[should_panic(expected = "a pair that two slices have was not refused")]
fn one_pair_that_comes_again_in_another_slice_is_refused() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            for m in 1 2; do gzip -dc reads/*/*_R$m.fq.gz >$m.fq; head -n 4 $m.fq >>$m.fq; done &&
            samtools import -1 1.fq -2 2.fq -o in.bam");
    job.write("sheet.csv", "patient,sample,lane,bam\np,s,1,in.bam\n");
    job.run("--serial").assert_refused(&["two primary records"]);
    let exit = job.run("--serial --task-size 20KiB");
    assert!(!exit.status.success(), "a pair that two slices have was not refused");
}
