//! `--save-every` bounds the loss of what reducers have finished.

use crate::harness::{Job, Signal, wait_until};

const KEYS: usize = 200;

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

#[test]
fn neither_a_crash_nor_a_stop_loses_what_reducers_have_long_finished() {
    for signal in [Signal::KILL, Signal::USR1] {
        let job = job();
        let host = job.start("--threads 2 --save-every 4s");
        wait_until("most keys are reduced", || reduced(&job) >= KEYS * 3 / 4);
        match signal {
            Signal::KILL => host.kill(),
            _ => {
                host.signal(signal);
                let _ = host.wait();
            }
        }
        let before = reduced(&job);
        job.write("hurry", "");
        job.finish([job.start("--threads 2")]);
        // On a loaded machine waves are longer, and a stop may not await a late one.
        let repeated = reduced(&job) - KEYS;
        assert!(repeated < before * 3 / 4, "{repeated} of {before} keys were reduced again");
    }
}
