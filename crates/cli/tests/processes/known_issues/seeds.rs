//! What fresh seeds of the simulator have found, in a form that does not depend on a seed.

use crate::harness::{Job, machine, wait_until};

#[test]
#[should_panic(expected = "the sound host has failed")]
fn a_copy_of_the_plans_on_one_host_of_two_does_not_end_the_launch() {
    assert!(machine::have_root(), "the sound host has failed, but it takes root to show");
    let job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    let first = job.start("--threads 1");
    wait_until("it maps", || !job.attempts().is_empty());
    first.kill();
    job.sh("cp -a out.state/plans copy; touch go");
    let script = r#"mount --bind copy out.state/plans && exec "$@""#;
    let list = format!("{} --threads 1 --start-wait 5m", Job::loopback_hosts(2));
    let on_the_copy = ["unshare", "--mount", "sh", "-c", script, "sh"];
    let _sick = job.start_under(&on_the_copy, &format!("{list} --host-index 1"));
    let exit = job.start(&format!("{list} --host-index 0")).wait();
    if !exit.status.success() {
        exit.assert_refused(&["it cannot be told which are right"]);
        panic!("the sound host has failed");
    }
}
