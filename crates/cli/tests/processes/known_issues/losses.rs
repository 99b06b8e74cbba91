//! Work that starts from nothing at each loss of a node, so that a large job may never end.

use crate::harness::{
    Job, Signal,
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
    let job = Job::new().args(["logstep", "stream", "--input", "in"]);
    // So many have their receipts in a file.
    job.sh("mkdir in; seq 3000 | split -l 1 -a 4 - in/; touch hold");
    let host = job.start_faulty(Calls::first("mkdir", "*.staging"), Fault::Hold, "--threads 1");
    wait_until("the check is passed", || job.matching_calls() > 0);
    // Only a check that begins again fails to read them.
    job.sh("for file in out.state/receipts/*/*; do rm $file && mkdir $file; done");
    host.nodes().iter().for_each(|node| node.signal(Signal::KILL));
    assert!(host.wait().status.success(), "the last check of the inputs began again");
}
