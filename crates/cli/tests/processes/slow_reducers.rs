//! `--save-every` bounds the loss of what reducers have finished.

use crate::harness::{Job, Signal, wait_until};

const KEYS: usize = 400;

/// Each key takes its reducer a tenth of a second, until there is a file `hurry`, and is noted in `reduced`.
fn job() -> Job {
    let input: String = (0..KEYS).map(|key| format!("{key:05}\t{key:0300}\n")).collect();
    let reduce =
        r#"while read -r line; do [ -e hurry ] || sleep 0.1; echo "$line"; echo >>reduced; done"#;
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce]);
    job.write("reduced", "");
    job
}

fn reduced(job: &Job) -> usize {
    std::fs::metadata(job.path("reduced")).unwrap().len() as usize
}

/// Finishes the job, and gives how many keys have been reduced twice.
fn repeated(job: &Job) -> usize {
    job.write("hurry", "");
    job.finish([job.start("--threads 2")]);
    reduced(job) - KEYS
}

#[test]
fn a_crash_loses_no_more_of_the_reducers_work_than_save_every() {
    let job = job();
    let host = job.start("--threads 2 --save-every 8s");
    wait_until("most keys are reduced", || reduced(&job) >= KEYS * 7 / 8);
    host.kill();
    let (repeated, in_eight_seconds) = (repeated(&job), 2 * 80);
    assert!(repeated <= in_eight_seconds, "{repeated} keys were reduced again");
}

#[test]
fn a_stop_loses_none() {
    let job = job();
    let mut host = job.start("--threads 2");
    wait_until("some keys are reduced", || reduced(&job) >= 40);
    host.signal(Signal::USR1);
    wait_until("it is stopping", || {
        host.has_exited() || job.status()["activity"] == "saving before it stops"
    });
    job.write("hurry", "");
    let _ = host.wait();
    assert_eq!(repeated(&job), 0);
}
