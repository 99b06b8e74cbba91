//! An index is believed if its checksums and its counts are in order.

use std::fs;

use crate::harness::Job;

#[test]
#[should_panic(expected = "the aligner never came to an end")]
fn an_index_whose_rows_lead_round_in_circles_does_not_hang_the_aligner() {
    let job = Job::new().args(["logstep", "call", "--reference", "sim/ref.fa"]);
    job.sh("logstep simulate --output sim --patients 1 --genome-size 60k --depth 2 &&
            logstep index --no-fast-path sim/ref.fa");
    let mut index = fs::read(job.path("sim/ref.fa.mbw")).unwrap();
    let sound = crc32fast::hash(&index).to_string();
    // With its symbols sorted, and the primary row first, each other row leads to itself.
    let word = |at: usize| u64::from_le_bytes(index[8 * at..][..8].try_into().unwrap());
    let ends = [3, 4, 5, 6].map(word);
    index[16..24].copy_from_slice(&1u64.to_le_bytes());
    let mut counts = [0u64; 4];
    let blocks = index[64..].chunks_mut(64).take(ends[3].div_ceil(128) as usize);
    for (first, block) in (0..).step_by(128).zip(blocks) {
        let mut words = [counts, [0; 4]].concat();
        for row in first..ends[3].min(first + 128) {
            let (symbol, at) = (ends.partition_point(|&end| end <= row), (row - first) as usize);
            counts[symbol] += 1;
            words[symbol] += u64::from(at < 64) << 56;
            words[4 + at / 32] |= (symbol as u64) << (at % 32 * 2);
        }
        block.copy_from_slice(&words.iter().flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>());
    }
    let forged = crc32fast::hash(&index).to_string();
    job.write("sim/ref.fa.logstep", job.sh("cat sim/ref.fa.logstep").replace(&sound, &forged));
    job.write("sim/ref.fa.mbw", index);
    job.write("t.fq", format!("@t\n{}\n+\n{}\n", "T".repeat(50), "F".repeat(50)));
    job.write("sheet.csv", "patient,sample,lane,fastq_1,fastq_2\np,s,1,t.fq,\n");
    let limited = ["prlimit", "--core=0", "--cpu=3"];
    let exit = job.start_under(&limited, "--samples sheet.csv --serial --threads 1").wait();
    assert!(exit.status.code().is_some(), "the aligner never came to an end: {}", exit.status);
}
