//! Panics, tight limits and `kill -9` end in an answer or a refusal, and leave nothing behind.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::harness::{Job, MIB, Signal, data, machine, wait_until};

fn panicking() -> Job {
    let job = Job::new().args(["panicking"]);
    job.sh("seq 0 19 >expected");
    job
}

#[test]
fn a_panic_fails_one_attempt_and_the_next_counts() {
    for options in ["--nodes 2", "--serial"] {
        let job = panicking();
        job.sh("touch map-once thread-once reduce-once");
        job.check(options);
        assert_eq!(job.sh("ls | grep -c once || true"), "0\n");
    }
}

#[test]
fn a_call_that_always_panics_fails_the_job_with_its_message() {
    for (call, name) in [("map", "task 7"), ("reduce", "reducer"), ("plan", "`plan`")] {
        let job = panicking();
        job.write(call, "");
        job.run("--nodes 2").assert_refused(&[name, &format!("panicked: {call} was told to")]);
        job.assert_no_output();
    }
}

#[test]
fn an_error_that_is_bound_to_recur_ends_the_launch_with_its_cause_and_keeps_the_saved_work() {
    for (fault, cause) in [
        ("huge-report", "bytes is over the limit of"),
        ("huge-error", "a record is wrong: xxx"),
        ("merge-notes", "the notes do not add up"),
        ("finish", "the job's `finish` panicked: there is no end to it"),
    ] {
        let job = Job::new().args(["doomed"]);
        job.sh(&format!("seq 0 39 >expected; touch {fault}"));
        let options = "--nodes 2 --threads 2 --memory 2GiB";
        job.run(options).assert_refused(&[cause]);
        job.assert_no_output();
        assert_eq!(job.count("saved_tasks"), 40, "after {fault}");
        job.sh(&format!("rm {fault}; touch map"));
        job.finish([job.start(options)]);
    }
}

/// See `journal/bugs/open/leaders-last-steps-need-one-epoch.md`.
#[test]
#[should_panic(expected = "the notes were merged again")]
fn a_later_leader_does_not_merge_the_notes_again() {
    let job = Job::new().args(["doomed"]);
    job.write("late-death", "");
    let exit = job.run("--nodes 2 --threads 2 --memory 2GiB");
    job.sh("test -e merge-notes");
    assert!(exit.status.success(), "the notes were merged again");
}

#[test]
fn a_job_fits_itself_to_its_address_space_or_says_what_it_needs() {
    let job = Job::grouping(&data::skewed(64 * MIB)).args(["--task-size", "1MiB", "--map", "cat"]);
    for limit in ["--as=4096000000", "--as=300000000", "--data=500000000"] {
        job.finish([job.start_under(&["prlimit", limit], "")]);
        assert_eq!(job.reported("epochs"), 1.0, "nodes crashed under {limit}");
        job.reset();
    }
    let greedy = job.start_under(&["prlimit", "--as=4096000000"], "--memory 8GiB");
    greedy.wait().assert_refused(&["ulimit -v", "4000000", "8 GiB"]);
}

#[test]
fn a_job_fits_itself_to_its_processes_or_says_what_it_needs() {
    if !machine::have_root() {
        return;
    }
    // Root has no such limit. Another user needs a copy of the program, in a folder that is open.
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(dir.path(), PermissionsExt::from_mode(0o777)).unwrap();
    let (place, user) = (dir.path().display(), fastrand::u32(100_000..200_000));
    let mut job = Job::grouping(&data::skewed(8 * MIB)).args(["--task-size", "64KiB"]);
    job = job.args(["--map", "cat | cat", "--reduce", "cat"]);
    job.sh(&format!("cp in0 \"$(command -v logstep)\" '{place}'"));
    job.store_in(dir.path());
    let run = |limit: u32| {
        let script = format!(
            "cd '{place}' && PATH=.:$PATH exec prlimit --nproc={limit} \
             setpriv --reuid={user} --regid={user} --clear-groups \"$@\""
        );
        job.start_under(&["sh", "-c", &script, "sh"], "")
    };
    run(30).wait().assert_refused(&["ulimit -u", "allows 30"]);
    job.finish([run(70)]);
}

#[test]
fn no_command_outlives_a_kill_of_its_host_and_nodes() {
    let map = "setsid sleep 1000 & echo $! >>pids; env -i sleep 1000 & echo $! $$ >>pids; wait";
    for options in ["--nodes 2 --threads 1", "--serial --threads 2"] {
        let job = Job::grouping(b"a\nb\n").args(["--task-lines", "1", "--map", map]);
        let host = job.start(options);
        let pids = || job.sh("cat pids || true");
        wait_until("both mappers run", || pids().lines().count() == 4);
        // Stopped first, so that none gets to clean up after another.
        let ours: Vec<_> = host.processes().into_iter().filter(|it| it.name == "logstep").collect();
        for signal in [Signal::STOP, Signal::KILL] {
            ours.iter().for_each(|process| process.signal(signal));
        }
        let lives = |pid: &str| {
            fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z"))
        };
        wait_until("every command is gone", || !pids().split_whitespace().any(lives));
    }
}
