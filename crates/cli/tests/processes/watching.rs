//! Seeing a job while it runs, and after it has failed: logs, the live view and the report.

use crate::harness::{Job, wait_until};

fn job(map: &str) -> Job {
    let job = Job::new().args(["logstep", "stream", "--input", "lines", "--task-lines", "1"]);
    job.sh("seq 0 19 >lines");
    job.args(["--map", map, "--reduce", "echo from a reducer >&2; cat"])
}

#[test]
fn logs_have_the_stderr_of_every_attempt_even_of_those_that_succeed() {
    let job = job(
        "echo seen $LOGSTEP_TASK >&2; if [ $LOGSTEP_TASK = 7 ] && mkdir once; then exit 3; fi; cat",
    );
    for host in job.start_hosts(&[2, 2], "--threads 1") {
        host.wait().assert_success();
    }
    let (all, seventh) =
        (job.sh("logstep logs out.state"), job.sh("logstep logs out.state --task 7"));
    assert!((0..20).all(|task| all.contains(&format!("task {task}: seen {task}\n"))), "{all}");
    assert!(all.contains("from a reducer") && all.contains("epoch 1: 4 nodes"), "{all}");
    assert!(
        seventh.matches("task 7: seen 7").count() >= 2 && seventh.contains("exit status: 3"),
        "{seventh}"
    );
    assert!(seventh.lines().all(|line| line.contains(" task 7: ")), "{seventh}");
    assert!(job.sh("ls out.state/logs").lines().count() <= 2);
}

#[test]
fn logs_have_what_a_node_prints() {
    let job = Job::new().args(["panicking"]);
    job.run("--nodes 2").assert_success();
    assert!(job.sh("logstep logs out.state").contains("this is task 7"));
}

#[test]
fn a_running_job_has_a_live_view_and_a_report_and_so_has_a_failed_one() {
    // The view has a rate only if it sees tasks end, so most wait for its first frame.
    let job = job(
        "until [ $LOGSTEP_TASK -lt 4 ] || grep -qs progress view; do sleep 0.1; done
        sleep 0.3; while [ $LOGSTEP_TASK = 19 ] && [ ! -e go ]; do sleep 0.1; done; [ $LOGSTEP_TASK != 19 ] && cat",
    );
    let host = job.start("--nodes 2 --threads 1 --save-every 200ms");
    job.await_saved_over(0);
    job.sh("logstep status out.state --watch >view 2>&1 &");
    let holds =
        |file, words| std::fs::read_to_string(job.path(file)).is_ok_and(|it| it.contains(words));
    wait_until("the view has a rate", || holds("view", "a second"));
    wait_until("the view names the oldest task", || holds("view", "task 19 on"));
    wait_until("there is a report", || holds("out.state/report.html", "The job is running"));
    job.write("go", "");
    host.wait().assert_refused(&["task 19"]);
    for words in ["The job has failed", "task 19", "How long tasks took", "one command held"] {
        assert!(holds("out.state/report.html", words), "{words}");
    }
    wait_until("the view shows the end", || holds("view", "failed"));
    assert!(!job.path("out.state/report.json").exists());
}
