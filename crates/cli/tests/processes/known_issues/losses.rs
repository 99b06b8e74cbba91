//! Work that starts from nothing at each loss of a node, so that a large job may never end.

use crate::harness::{Job, wait_until};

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
