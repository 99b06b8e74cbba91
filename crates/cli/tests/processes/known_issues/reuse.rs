//! What `--reuse` cannot tell of a sample's files.

use crate::harness::Job;

#[test]
#[should_panic(expected = "the new file passed for the lost one")]
fn a_new_file_with_the_name_size_and_date_of_a_lost_one_is_not_ignored() {
    let call = "logstep call --reference ref.fa --samples sheet.csv";
    let job = Job::new().args(call.split(' '));
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,run*/L1.fq,\n");
    job.sh(&format!(
        "logstep simulate --output . --patients 1 --genome-size 20k --depth 5 && logstep index ref.fa &&
         mkdir run1 run2 && gzip -dc reads/*/*_R1.fq.gz >run1/L1.fq && {call} --serial --output old &&
         sed '2~4y/ACGT/CGTA/' run1/L1.fq >run2/L1.fq && touch -r run1/L1.fq run2/L1.fq && rm -r run1"
    ));
    assert!(
        !job.run("--serial --reuse old").status.success(),
        "the new file passed for the lost one"
    );
}
