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

/// See `journal/bugs/call-cram-ties-follow-the-lanes.md`.
#[test]
#[should_panic(expected = "the records come in another order")]
fn a_reused_cram_equals_a_fresh_one_after_its_lanes_have_changed_places() {
    let job = Job::new();
    job.sh(
        r#"logstep simulate --output . --patients 1 --genome-size 40k && logstep index ref.fa &&
        mkdir a b && gzip -dc reads/*/*_R1.fq.gz >a/1.fq && sed '1~4s/^@/@x/' a/1.fq >b/2.fq &&
        printf 'patient,sample,lane,fastq_1,fastq_2\np,s,1,a/1.fq,\np,s,2,b/2.fq,\n' >sheet.csv &&
        call() { logstep call --reference ref.fa --samples sheet.csv --serial --cram "$@"; } &&
        call --output old && mv a c && sed -i s,a/,c/, sheet.csv &&
        call --output reused --reuse old && call --output fresh"#,
    );
    let are_equal = |filter: &str| {
        let view = |it| format!("samtools view -T ref.fa {it}/samples/s.cram | {filter} | cksum");
        job.sh(&view("reused")) == job.sh(&view("fresh"))
    };
    assert!(are_equal("sort"), "the records differ");
    assert!(are_equal("cat"), "the records come in another order");
}
