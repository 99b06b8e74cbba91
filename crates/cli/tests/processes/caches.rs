//! Changes that a client's cache would hide from a rerun.

use tempfile::TempDir;

use crate::{harness::Job, publishing::job};

#[test]
fn a_rerun_notices_a_moved_output_though_its_client_keeps_both_the_name_and_the_listing() {
    let mut job = job("old");
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    job.finish([job.start("--threads 1")]);
    job.sh("mv results/out results/old");
    let exit = job.start_under(&["env", &job.preload("cached_names")], "--threads 1").wait();
    assert!(!exit.status.success(), "it has exited 0 with no output");
}

#[test]
fn a_rerun_notices_an_edited_lane_of_a_large_sheet_though_its_client_keeps_the_attributes() {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 1 --genome-size 30000 --depth 5");
    std::os::unix::fs::symlink(data.path(), job.path("data")).unwrap();
    // A source with only a few lanes that hold reads would have them all opened.
    job.sh("mkdir cache data/many; cd data
            gzip -dc reads/*/*_R1.fq.gz | sed -n 1,4p | tee $(seq -f many/%g.lane.fq 100)
            touch -d yesterday many/* $(seq -f many/%g.fq 1000)
            echo $(sed -n 2p samples.csv | cut -d, -f1,2)',E,many/*,' >>samples.csv");
    let client = ["env", &job.preload("cached_attributes")];
    job.start_under(&client, "--threads 2").wait().assert_success();
    job.sh("echo edit >>data/many/50.lane.fq");
    let exit = job.start_under(&client, "--threads 2").wait();
    assert!(!exit.status.success(), "an edited lane has passed");
}
