//! An index is believed if its checksums are in order.

use std::fs;

use crate::harness::Job;

#[test]
#[should_panic(expected = "a forged index was not refused")]
fn an_index_whose_checksums_were_forged_is_refused() {
    let job = Job::new().args(["logstep", "call", "--reference", "sim/ref.fa"]);
    job.sh("logstep simulate --output sim --patients 1 --genome-size 60k --depth 2 &&
            logstep index --no-fast-path sim/ref.fa");
    let mut blocks = fs::read(job.path("sim/ref.fa.mbw")).unwrap();
    let sound = crc32fast::hash(&blocks).to_string();
    blocks[64..60_000].fill(0x11);
    let manifest = job.sh("cat sim/ref.fa.logstep");
    assert!(manifest.contains(&sound));
    job.write(
        "sim/ref.fa.logstep",
        manifest.replace(&sound, &crc32fast::hash(&blocks).to_string()),
    );
    job.write("sim/ref.fa.mbw", blocks);
    let limited = ["prlimit", "--core=0", "--cpu=20"];
    let exit = job.start_under(&limited, "--samples sim/samples.csv --serial --threads 1").wait();
    assert!(exit.status.code() == Some(1), "a forged index was not refused: {}", exit.status);
}
