//! A job ends though hosts keep being lost. `bench/many-hosts` shows the same of a campaign on 250 hosts.

use std::{thread, time::Duration};

use crate::harness::{Job, wait_until};

/// Each host's reducers need 20 s. One host after another is killed and started again, and each is the leader by then.
#[test]
fn a_job_ends_though_a_host_is_lost_every_five_seconds() {
    let (count, gap) = (8, Duration::from_secs(5));
    let input: String = (0..200 * count).map(|key| format!("{key:05}\n")).collect();
    let reduce = "while read -r key; do sleep 0.1; echo $key; done";
    let job = Job::grouping(input.as_bytes()).args(["--task-lines", "100", "--reduce", reduce]);
    let roster = Job::loopback_hosts(count);
    let start = |index| job.start(&format!("{roster} --host-index {index} --threads 1"));
    let (mut hosts, mut losses) = (Vec::from_iter((0..count).map(start)), 0);
    wait_until("the output appears", || {
        thread::sleep(gap);
        job.output().exists() || {
            hosts.remove(0).kill();
            hosts.push(start(losses % count));
            losses += 1;
            false
        }
    });
    job.finish(hosts);
    assert!(losses >= 3, "it ended before the losses could matter");
}
