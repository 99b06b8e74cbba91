//! What a job cannot tell of its inputs.

use crate::harness::{Job, Signal, wait_until};

#[test]
#[should_panic(expected = "the edit went unnoticed")]
fn an_edit_that_keeps_a_files_size_date_and_excerpts_is_refused() {
    let map = "[ $LOGSTEP_TASK = 0 -o -e go ] && cat";
    let input: String = (10_000..20_000).map(|line| format!("{line}\n")).collect();
    let job = Job::grouping(input.as_bytes()).args(["--task-lines", "5000", "--map", map]);
    job.run("--keep-going").assert_refused(&["task 1"]);
    job.sh("sed s/12000/xxxxx/ in0 >edited; touch -r in0 edited; mv edited in0; touch go");
    assert!(!job.run("").status.success(), "the edit went unnoticed");
}

#[test]
#[should_panic(expected = "the sound host gave up too")]
fn a_host_that_wakes_takes_over_from_a_last_member_that_could_not_read_its_inputs() {
    let job = Job::numbered(4, "until [ -e go ]; do sleep 0.1; done; [ $HOST = 1 ] || exit 1", "");
    let mut hosts = job.start_numbered(2, "--threads 1 --start-wait 5m --suspect-after 2s");
    wait_until("the job runs", || job.count("live_nodes") == 2);
    hosts[1].signal_all(Signal::STOP);
    wait_until("one host is left", || job.count("live_nodes") == 1);
    job.write("go", "");
    hosts.remove(0).wait().assert_refused(&["failed"]);
    hosts[0].signal_all(Signal::CONT);
    assert!(hosts.remove(0).wait().status.success(), "the sound host gave up too");
}
