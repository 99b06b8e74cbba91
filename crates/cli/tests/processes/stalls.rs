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

#[test]
fn a_save_whose_write_never_returns_is_done_again() {
    let job = Job::numbered(
        40,
        "until [ -e go ]; do sleep 0.1; done; [ $LOGSTEP_TASK != 39 ] || until [ -e end ]; do sleep 0.1; done",
        "",
    );
    let hosts = job.start_numbered(3, "--threads 1 --save-every 500ms");
    wait_until("every host is at work", || job.attempts().len() >= 3);
    // Opening a pipe that nobody reads never returns. This one has the name of a host's first pack.
    job.sh("host=$(ls out.state/hosts | head -n 1 | cut -d- -f1)
        mkdir -p out.state/runs/1/1 && mkfifo out.state/runs/1/1/1-1-$host.pack && touch go");
    wait_until("the status names it", || job.status()["longest_running"].is_object());
    job.await_saved_over(38);
    job.write("end", "");
    job.finish(hosts);
    assert_eq!((job.count("epoch"), job.excluded()), (2, vec![]));
}
