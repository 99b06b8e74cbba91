//! Work that starts from nothing at each loss of a node, so that a large job may never end.

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
    wait_until,
};

#[test]
#[should_panic(expected = "a sound host's reducers ran again")]
fn what_the_other_hosts_have_reduced_outlives_the_loss_of_one() {
    let reduce =
        "if [ $HOST = 2 ]; then touch held; sleep 600; fi; tee -a reduced$HOST; touch done$HOST";
    let job = Job::numbered(3, "", reduce);
    let mut hosts = job.start_numbered(3, "--threads 1 --start-wait 5m");
    wait_until("one host holds up a wave", || {
        job.path("held").exists() && job.path("done0").exists()
    });
    hosts.pop().unwrap().kill();
    job.finish(hosts);
    assert!(job.sh("sort reduced* | uniq -d").is_empty(), "a sound host's reducers ran again");
}

#[test]
#[should_panic(expected = "the last check of the inputs began again")]
fn a_new_leader_goes_on_with_the_last_check_of_the_inputs() {
    // A save of so many tasks has its receipts in a file.
    let reads_of_receipts = |killed_at| {
        let job = Job::new().args(["logstep", "stream", "--input", "in"]);
        job.sh("mkdir in; seq 3000 | split -l 1 -a 4 - in/");
        let reads = Calls { name: "pread64", path: "*/receipts/*", numbers: killed_at..=killed_at };
        job.start_faulty(reads, Fault::KillCaller, "--threads 1").wait().assert_success();
        job.matching_calls()
    };
    let in_calm = reads_of_receipts(0);
    assert!(in_calm > 1);
    assert!(reads_of_receipts(in_calm) <= in_calm + 1, "the last check of the inputs began again");
}
