//! Inputs that are large in one odd way cost no more than their size, or are refused before any work.

use crate::harness::Job;

const CALL: &str = "logstep call --reference ref.fa --samples samples.csv --output out";

/// Each process gets so many seconds of a processor. The square of an input would need minutes.
const BRIEFLY: &str = "prlimit --cpu=20";

fn one_sample() -> Job {
    let job = Job::new();
    job.sh("logstep simulate --output . --patients 1 --genome-size 20k --depth 5 &&
            logstep index ref.fa");
    job
}

#[test]
fn each_of_very_many_read_groups_gets_its_own_id() {
    const GROUPS: usize = 40_000;
    let job = one_sample();
    let bases = job.sh("sed -n 2,3p ref.fa | tr -d '\n' | head -c 50");
    let header = (0..GROUPS).map(|it| format!("@RG\tID:{it}\tSM:s\tPU:unit{it}\n"));
    let read = |it| format!("r{it}\t4\t*\t0\t0\t*\t*\t0\t0\t{bases}\t{:F<50}\tRG:Z:{it}\n", ":");
    job.write("in.sam", String::from_iter(header.chain((0..GROUPS).map(read))));
    job.write("samples.csv", "patient,sample,lane,bam\np,s,1,in.bam\n");
    let ids = job.sh(&format!(
        "export REF_PATH=/nonexistent; samtools view -o in.bam in.sam &&
         {BRIEFLY} {CALL} --cram --serial && samtools view -H out/samples/s.cram | grep ^@RG | cut -f 2"
    ));
    let numbered = (2..=GROUPS).map(|number| format!("ID:s.1.{number}\n"));
    assert!(ids == format!("ID:s.1\n{}", String::from_iter(numbered)), "{ids:.100}");
}

#[test]
fn a_name_that_is_too_long_for_its_files_is_refused_before_any_work() {
    let job = one_sample();
    for (option, most) in [("--gvcf", 242), ("--cram", 245)] {
        let call = |letters| {
            let name = "x".repeat(letters);
            job.sh(&format!(
                "rm -rf out out.state; sed -i 's/^P0001,[^,]*/P0001,{name}/' samples.csv
                 {CALL} {option} --threads 1 2>&1 || :"
            ))
        };
        let said = call(most + 1);
        assert!(said.contains(&format!("over {most} bytes")) && !said.contains("epoch"), "{said}");
        let said = call(most);
        assert!(job.output().exists(), "{said}");
    }
}
