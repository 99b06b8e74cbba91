//! Each file call of a small job in turn fails, or is its last. The same command must then finish the job.
//!
//! The Nth call is not the same one in every run, since threads race. What is checked holds for any.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use rustix::io::Errno;

use crate::{
    harness::{
        Job,
        file_faults::{Calls, Fault},
        machine,
    },
    publishing::{change, job},
};

/// The faults that take turns, each with the number of calls in a row that meet it.
const FAULTS: [(Fault, usize); 5] = [
    (Fault::Kill, 1),
    (Fault::Error(Errno::IO), 1),
    (Fault::Error(Errno::STALE), 3),
    (Fault::ErrorAfterwards(Errno::IO), 1),
    (Fault::Error(Errno::ACCESS), 1 << 20),
];

const THREADS: usize = 4;

/// `LOGSTEP_SWEEP=1`, and so on to 4, gives each call another of the faults.
fn fault_for(call: usize) -> (Fault, usize) {
    let turn = std::env::var("LOGSTEP_SWEEP").map_or(0, |it| it.parse().unwrap());
    FAULTS[(call + turn) % FAULTS.len()]
}

/// The word in the output, which must be whole if it is there.
fn word(job: &Job) -> Option<String> {
    let read = || job.sh("logstep verify out >&2 && cat out/part-* | cut -d' ' -f2 | uniq");
    job.output().exists().then(|| read().trim().to_owned())
}

/// Says whether the job has made so many calls.
fn spoil_and_resume(job: &mut Job, call: usize, old: Option<&str>) -> bool {
    job.reset();
    if let Some(old) = old {
        change(job, old);
        job.run("--threads 1").assert_success();
    }
    change(job, "new");
    let (fault, count) = fault_for(call);
    let path = "@(*/out|*/out[./]*|/proc/self/fd/*/*)";
    let calls = Calls { name: "*", path, numbers: call..=call + count - 1 };
    let exit = job.start_faulty(calls, fault, "--threads 1 --overwrite").wait();

    let (found, status) = (word(job), job.status());
    let case = format!("{fault:?} at call {call}: {found:?}, {status}, {}", exit.stderr);
    let is_new = found.as_deref() == Some("new");
    assert!(is_new || !exit.status.success(), "{case}");
    assert_ne!(exit.status.code(), Some(101), "{case}");
    let is_saved = status["saved_tasks"] == 1 && (old.is_none() || status["epoch"] != 1);
    assert!(found.as_deref() == old || is_saved, "{case}");
    assert!(is_saved || !exit.stderr.contains("saved phase"), "{case}");

    job.sh("rm -f ran");
    let exit = job.run(if is_new { "--threads 1" } else { "--threads 1 --overwrite" });
    assert!(exit.status.success(), "{case}, and then {}", exit.stderr);
    job.assert_answer();
    assert!(!is_saved || job.attempts().is_empty(), "{case}, and then {}", exit.stderr);
    assert_eq!(job.sh("find out.state -name '*part*' -o -name '*.pack'"), "", "{case}");
    job.matching_calls() >= call
}

fn sweep(old: Option<&str>) {
    let _turn = machine::take_turn(THREADS);
    let (next, name) = (AtomicUsize::new(1), thread::current().name().unwrap().to_owned());
    thread::scope(|scope| {
        for _ in 0..THREADS {
            let work = || {
                let mut job = job("new");
                while spoil_and_resume(&mut job, next.fetch_add(1, Relaxed), old) {}
            };
            thread::Builder::new().name(name.clone()).spawn_scoped(scope, work).unwrap();
        }
    });
    println!("{next:?} calls");
    assert!(next.into_inner() > 100);
}

#[test]
fn a_new_job_is_finished_after_a_fault_at_any_file_call() {
    sweep(None);
}

#[test]
fn an_overwritten_job_is_finished_after_a_fault_at_any_file_call() {
    sweep(Some("old"));
}
