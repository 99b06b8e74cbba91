//! Kills from outside. See `journal/bugs/new-control-pauses-blame-a-sound-task.md`.

use crate::harness::{Job, wait_until};

#[test]
#[should_panic(expected = "the kills have failed the job")]
fn a_task_outlasts_six_kills_of_its_command() {
    let work = "echo $$ >>began; while [ -e hold ]; do sleep 0.1; done; cat";
    let job = Job::grouping(b"a\n").args(["--map", work]);
    job.sh("touch hold began");
    let mut host = job.start("--nodes 1 --threads 1");
    for attempts in 1..=6 {
        let has_begun = || job.sh("cat began").lines().count() >= attempts;
        wait_until("it runs", || has_begun() || host.has_exited());
        if has_begun() {
            job.sh("kill -KILL $(tail -n 1 began)");
        }
    }
    job.sh("rm hold");
    assert!(host.wait().status.success(), "the kills have failed the job");
}
