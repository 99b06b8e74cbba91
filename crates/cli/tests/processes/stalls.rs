//! Work that stalls is done again, with no option set.

use crate::harness::{Job, wait_until};

#[test]
fn a_reducer_that_stalls_once_is_named_and_then_replaced() {
    let stall = "mkdir once 2>/dev/null && { echo $HOST >stalled; sleep 600; }";
    let layouts = [(3, "--threads 1"), (1, "--nodes 3 --threads 1"), (1, "--threads 1")];
    let jobs = layouts.map(|(hosts, options)| {
        let job = Job::numbered(30, "", stall);
        (job.start_numbered(hosts, options), job)
    });
    for (_, job) in &jobs {
        let longest = || job.status()["longest_running"].clone();
        wait_until("the status names it", || longest()["seconds"].as_u64() >= Some(3));
        let (longest, host) = (longest(), job.sh("cat stalled").trim().parse::<u8>().unwrap());
        assert!(longest["work"].as_str().unwrap().contains("reducer"), "{longest}");
        assert!(
            longest["host"].as_str().unwrap().ends_with(&format!(".{}", host + 1)),
            "{longest}"
        );
    }
    for (hosts, job) in jobs {
        job.finish(hosts);
        assert_eq!((job.count("epoch"), job.attempts().len(), job.excluded()), (2, 30, vec![]));
        assert!(job.sh("cat host-0.log").contains("longest: the reducer"));
    }
}
