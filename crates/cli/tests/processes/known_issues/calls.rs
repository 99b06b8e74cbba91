//! `logstep call`

use crate::harness::Job;

/// See `journal/bugs/call-one-lane-under-two-patients.md`.
#[test]
#[should_panic(expected = "nothing names the link")]
fn a_link_to_another_patients_lane_is_named() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 40k && logstep index ref.fa &&
        cat reads/*/*_R1.fq.gz >a.fq.gz && ln -s a.fq.gz b.fq.gz");
    job.write("sheet.csv", "patient,sample,fastq_1,fastq_2\na,a,a.fq.gz,\nb,b,b.fq.gz,\n");
    assert!(job.run("--serial").stderr.contains("b.fq.gz"), "nothing names the link");
}
