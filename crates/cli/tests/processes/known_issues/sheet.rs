//! The files of each pattern are found apart from those of all others.

use crate::harness::Job;

#[test]
#[should_panic(expected = "nothing says that two rows have one file")]
fn a_file_that_two_patterns_reach_by_way_of_a_link_is_named() {
    let job = Job::new().args("logstep call --reference ref.fa --samples sheet.csv".split(' '));
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 20 && logstep index ref.fa &&
            ln -s reads/P0001 again");
    let row = |folder| format!("p,s,1,{folder}/*_R1.fq.gz,{folder}/*_R2.fq.gz\n");
    let rows = row("reads/P0001") + &row("again");
    job.write("sheet.csv", format!("patient,sample,lane,fastq_1,fastq_2\n{rows}"));
    let exit = job.run("--serial");
    exit.assert_success();
    assert!(exit.stderr.contains("come twice"), "nothing says that two rows have one file");
}
