//! Nodes that hold more than `--memory` and its allowance.

use crate::{harness::Job, memory::assert_fits};

#[test]
#[should_panic(expected = "a process held")]
fn a_sample_of_very_many_lanes() {
    let data = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 10k --depth 1");
    let mut job = job.answered_by("tail -n 1 qc.tsv | cut -f2");
    job.sh(r"mkdir lanes; echo 150000 >expected
        seq -f '@r%.0f GATTACA + FFFFFFF' 150000 | tr ' ' '\n' | split -l 4 -a 5 --additional-suffix .fq - lanes/
        printf 'patient,sample,lane,fastq_1,fastq_2\nP,P,1,lanes/*.fq,\n' >sheet.csv");
    job.set("--samples", "sheet.csv");
    assert_fits(&job, "--nodes 1 --threads 2");
}
