//! Each file call of a small job in turn fails, or is its last. The same command must then finish the job.
//!
//! The Nth call is not the same one in every run, since threads race. What is checked holds for any.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use rustix::io::Errno;

use crate::{
    delivery,
    harness::{
        Job,
        file_faults::{Calls, Fault},
    },
    last_copy::{self, project},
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

/// They wait for most of their time, so two share a core.
const THREADS: usize = 8;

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

/// The same for the calls by which a job delivers a sample, in the place of an empty folder.
fn spoil_a_delivery(job: &mut Job, call: usize) -> bool {
    job.reset();
    job.sh("rm -rf dir; mkdir -p dir/P0001");
    let (fault, count) = fault_for(call);
    let path = "@(dir|dir/*|*/dir|*/dir/*|*.outbox*|*.closed*)";
    let calls = Calls {
        name: "@(mkdir|rmdir|rename|pwrite64|fsync)",
        path,
        numbers: call..=call + count - 1,
    };
    let exit = job.start_faulty(calls, fault, "--threads 1 --overwrite").wait();
    println!("{fault:?} at call {call}: {}", exit.stderr);
    assert_ne!(exit.status.code(), Some(101));
    job.sh("test -z \"$(ls -A dir/P0001)\" || logstep verify dir/P0001");
    if !exit.status.success() {
        job.run("--threads 1 --overwrite").assert_success();
    }
    delivery::assert_as_fresh(job);
    job.matching_calls() >= call
}

/// The same for the calls of a resume. The launch before has dropped an archived sample, and was killed at the first call
/// of some `name` on a `path`. That sample's files must be kept, and the new one delivered.
fn spoil_a_resume(job: &mut Job, call: usize, (name, path): (&str, &str)) -> bool {
    job.sh("rm -rf out out.* dir; cp -a old out; cp -a old.state out.state");
    let killed = job.start_faulty(Calls::first(name, path), Fault::Kill, "").wait();
    assert_eq!(killed.status.code(), None, "{}", killed.stderr);
    let (fault, count) = fault_for(call);
    let calls = Calls { name: "*", path: OF_A_RESUME, numbers: call..=call + count - 1 };
    let exit = job.start_faulty(calls, fault, "").wait();
    let (has_met_it, case) =
        (job.matching_calls() >= call, format!("{fault:?} at call {call}: {}", exit.stderr));
    println!("{case}");
    assert_ne!(exit.status.code(), Some(101));
    if !exit.status.success() {
        job.run("").assert_success();
    }
    job.sh("set -e; rm -r out.state; logstep verify out; logstep verify dir/B
            cmp fresh/cohort.vcf.gz out/cohort.vcf.gz; diff -r old out.replaced-*");
    has_met_it
}

/// The paths by which it finds out what has become of the outputs and the deliveries.
const OF_A_RESUME: &str = "@(*.replaced*|*.staging|*.outbox*|*.closed*|*/out|*/dir|dir)";

/// Gives the number of calls that it has spoilt.
fn sweep(make: impl Fn() -> Job + Sync, spoil: impl Fn(&mut Job, usize) -> bool + Sync) -> usize {
    let (next, name) = (AtomicUsize::new(1), thread::current().name().unwrap().to_owned());
    thread::scope(|scope| {
        for _ in 0..THREADS {
            let work = || {
                let mut job = make();
                while spoil(&mut job, next.fetch_add(1, Relaxed)) {}
            };
            thread::Builder::new().name(name.clone()).spawn_scoped(scope, work).unwrap();
        }
    });
    println!("{next:?} calls");
    next.into_inner()
}

#[test]
fn a_new_job_is_finished_after_a_fault_at_any_file_call() {
    assert!(sweep(|| job("new"), |job, call| spoil_and_resume(job, call, None)) > 100);
}

#[test]
fn an_overwritten_job_is_finished_after_a_fault_at_any_file_call() {
    assert!(sweep(|| job("new"), |job, call| spoil_and_resume(job, call, Some("old"))) > 100);
}

#[test]
fn a_sample_is_delivered_whole_after_a_fault_at_any_change_to_its_folder() {
    let make = || {
        let job = delivery::campaign_of("--patients 1 --genome-size 10k --depth 5");
        delivery::run_afresh(&job);
        job
    };
    assert!(sweep(make, spoil_a_delivery) > 30);
}

#[test]
fn a_last_copy_is_kept_after_a_kill_and_a_fault_at_any_call_by_which_the_resume_recovers() {
    let make = || {
        let job = project().args(["--overwrite", "--deliver", "dir"]);
        job.sh("rm reads/*/0000[12]*; sh sheet A");
        last_copy::call(&job, "--output out");
        job.sh("mv out old; mv out.state old.state; rm -r reads/A; sh sheet B");
        last_copy::call(&job, "--output fresh --serial");
        job
    };
    // As the sample is delivered, as the new output takes the old one's place, and as that is moved beside it.
    for kill in [("rename", "*.outbox/*"), ("rename", "*.staging"), ("rename", "*.replaced/*")] {
        assert!(sweep(make, |job, call| spoil_a_resume(job, call, kill)) > 20);
    }
}
