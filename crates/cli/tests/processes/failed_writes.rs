//! An attempt counts only if all its writes have succeeded, whatever its programs say.

use crate::{
    harness::{Job, machine, wait_until},
    last_copy::project,
    used_files::side_by_side,
};

/// A job of one task, which runs a `script`.
fn running(script: &str) -> Job {
    Job::grouping(b"key\n").args(["--map", script, "--host-path", "signs"]).comparing()
}

/// Each puts more than a kilobyte into a file in `$FOLDER`, and exits with 0 whether or not that has worked.
const CARELESS: &[&str] = &[
    "seq 1000 >$FOLDER/f",
    "for i in {1..1000}; do echo $i; done >$FOLDER/f",
    "{ seq 1000 | cat; } >$FOLDER/f",
    "exec 5>$FOLDER/f; sh -c 'seq 1000 | cat >&5'",
    "seq 1000 | tee $FOLDER/f | wc",
    "cp /bin/sh $FOLDER/f",
    "fallocate -l 2000 $FOLDER/f",
    "perl -e 'open F, q(>), $ARGV[0]; syswrite F, 1 x 2000' $FOLDER/f",
    "python3 -c 'import os, sys; os.dup2(os.open(sys.argv[1], 65), 1); print(\"x\" * 2000)' $FOLDER/f",
    "python3 -c 'import os, sys, tempfile; os.pwrite(tempfile.mkstemp(dir=sys.argv[1])[0], b\"x\", 2000)' $FOLDER",
    "python3 -c 'import sys, tempfile; tempfile.TemporaryFile(dir=sys.argv[1]).write(bytes(99999))' $FOLDER",
    "python3 -c 'import os, queue, sys, threading; q = queue.Queue()
threading.Thread(target=lambda: os.write(q.get(), bytes(2000))).start(); q.put(os.open(sys.argv[1], 65))' $FOLDER/f",
];

#[test]
fn a_write_that_fails_fails_its_task_though_its_program_says_nothing() {
    side_by_side(CARELESS, |script| {
        let script = format!("FOLDER=$TMPDIR; trap '' XFSZ; ulimit -f 1; {script}; true");
        let job = running(&script);
        job.run("--threads 1").assert_refused(&["task 0", "could not write"]);
        job.assert_no_output();
        running(&script.replace("ulimit -f 1;", "")).run("--threads 1").assert_success();
    });
}

/// Notes each attempt, and waits for the test before its first write.
const AT_A_SIGN: &str = "until [ -e signs/go ]; do echo >signs/ready; sleep 0.02; done";

/// Leaves a disk with one MiB of room from when a `job`'s command is ready until it has been begun five more times, which is more
/// than a command's own errors are given.
fn run_through_a_full_disk(job: &mut Job, options: &str) {
    job.sh("mkdir signs disk; mount -t tmpfs -o size=16m none disk");
    job.store_in(&job.path("disk"));
    let mut host = job.start(options);
    wait_until("it is ready", || job.path("signs/ready").exists());
    job.sh("cat /dev/zero >disk/ballast; truncate -s -1M disk/ballast; : >signs/go");
    let attempts = || job.sh("cat signs/attempts").len();
    wait_until("it has been tried often", || host.has_exited() || attempts() > 5);
    job.sh("rm disk/ballast");
    host.wait().assert_success();
}

#[test]
fn a_full_disk_is_waited_out_whether_or_not_a_mapper_notices_it() {
    if !machine::have_root() {
        return;
    }
    for ending in ["", "; true"] {
        let write = format!("seq 400000 >$LOGSTEP_OUT/f{ending}");
        let mut job = running(&format!("echo >>signs/attempts; {AT_A_SIGN}; {write}"));
        run_through_a_full_disk(&mut job, "--threads 1");
        job.sh("seq 400000 | cmp - disk/out/files/f && umount disk");
    }
}

#[test]
fn so_it_is_under_each() {
    if !machine::have_root() {
        return;
    }
    let each = format!("n=echo >>signs/attempts; {AT_A_SIGN}; seq 400000 >{{out}}/f; true");
    let mut job = project().args(["--each", &each, "--host-path", "signs"]);
    job.sh("sh sheet A");
    run_through_a_full_disk(&mut job, "");
    job.sh("seq 400000 | cmp - disk/out/samples/A/n/f && umount disk");
}

#[test]
fn an_error_that_storage_gives_only_to_close_has_the_task_run_again() {
    if !machine::have_root() {
        return;
    }
    let writers = [
        "echo whole >$f",
        "perl -e 'syswrite STDOUT, qq(whole\\n); syscall 231, 0' >$f",
        "perl -e 'open F, q(>), $ARGV[0]; syswrite F, qq(whole\\n); exec q(true)' $f",
    ];
    side_by_side(&writers, |writer| {
        let job = running(&format!(
            "f=$TMPDIR/f; : >$f; echo $f >signs/file; {AT_A_SIGN}; {writer}; cp $f $LOGSTEP_OUT; true"
        ));
        job.write("late.py", include_str!("harness/late_error.py"));
        job.sh("mkdir signs");
        let host = job.start("--threads 1");
        wait_until("it is ready", || job.path("signs/ready").exists());
        job.sh("cp signs/file covered; python3 late.py $(cat covered) && : >signs/go");
        let exit = host.wait();
        job.sh("umount $(cat covered)");
        exit.assert_success();
        assert_eq!(job.sh("cat out/files/f"), "whole\n", "{writer}");
    });
}

const HALF: &str = "sh -c 'seq 5; exit 3'";

#[test]
fn a_background_job_that_writes_a_file_and_fails_fails_its_task() {
    let scripts = [
        "HALF >$LOGSTEP_OUT/f & cat; wait",
        "HALF >$LOGSTEP_OUT/f &",
        "cd $TMPDIR && HALF >f & wait; cp $TMPDIR/f $LOGSTEP_OUT",
        "make() { HALF >$LOGSTEP_OUT/f; }; make & wait",
        "{ HALF & wait; } >$LOGSTEP_OUT/f",
        "HALF >$LOGSTEP_OUT/f & seq 3 >$LOGSTEP_OUT/g & wait $!; wait",
        "(HALF >$LOGSTEP_OUT/f & wait) & wait $!",
        "HALF >$LOGSTEP_OUT/f & a=$!; true & wait $a $!",
        "HALF >$LOGSTEP_OUT/f & wait -n; wait",
        "HALF >$LOGSTEP_OUT/f & a=$!; true & for job in $a $!; do wait $job; done",
        "HALF >$LOGSTEP_OUT/f & a=$!; true & wait $a $! || exit",
        "true & wait -n || exit; HALF >$LOGSTEP_OUT/f & wait",
        "HALF >$LOGSTEP_OUT/f & wait %1 || true; HALF >$LOGSTEP_OUT/g & wait",
        "exec 3>$LOGSTEP_OUT/f; (echo a >&3; exit 3) & wait",
    ];
    side_by_side(&scripts, |script| {
        let exit = running(&script.replace("HALF", HALF)).run("--threads 1");
        exit.assert_refused(&["task 0", "failed in the background", "status: 3"]);
    });
}

#[test]
fn so_does_one_that_runs_out_of_time_or_has_more_than_a_tests_no() {
    let scripts = [
        "timeout 0.2 sleep 600 >$f & wait",
        "(sh -c 'seq 5; exit 1' >$f; [ ! -s $f ] && rm $f) & wait",
        "([ ! -e $f ] && sh -c 'seq 5; exit 1' >$f) & wait",
        "(seq 5 >$f; [ -s $f ] && exit 1) & wait",
        "die() { exit 1; }; (seq 5 >$f; [ -s $f ] && die) & wait",
        "(: >$f; [ -s $f ]) & wait",
    ];
    side_by_side(&scripts, |script| {
        let exit = running(&format!("f=$LOGSTEP_OUT/f; {script}")).run("--threads 1");
        exit.assert_refused(&["task 0", "failed in the background"]);
    });
}

#[test]
fn a_tests_no_is_no_failure_and_nor_is_a_reader_that_has_had_enough() {
    let scripts = [
        "(seq 5 >$f; [ ! -s $f ] && rm $f) & wait",
        "seq 5 >$f && test ! -s $f && rm $f & wait",
        "for n in 1 2; do [[ $n = 1 ]] && echo $n; done >$f & wait",
        "make() { seq 5 >$1; (( 0 )) && rm $1; }; make $f & wait",
        "f=$TMPDIR/f; mkfifo $f; python3 -c 'while True: print(1)' >$f & head -1 $f; wait",
    ];
    side_by_side(&scripts, |script| {
        running(&format!("f=$LOGSTEP_OUT/f; {script}")).run("--threads 1").assert_success();
    });
}

#[test]
fn unless_the_command_deals_with_that() {
    let scripts = [
        "HALF >$LOGSTEP_OUT/f & wait $! || rm $LOGSTEP_OUT/f",
        "cd $TMPDIR && HALF >f & job=$!; sleep 0.2; wait $job || echo failed",
        "HALF >$TMPDIR/f & wait -n || echo failed",
        "cd $TMPDIR && HALF >f & wait -n; [ $? = 3 ]",
        "set -eu; HALF >$TMPDIR/f & wait %1 || echo failed; wait",
        "true & a=$!; HALF >$TMPDIR/f & wait $a $! || echo failed",
        "get() { HALF >$TMPDIR/f & wait $!; }; get || echo failed",
        "HALF >$TMPDIR/f || true & wait",
        "grep absent >$LOGSTEP_OUT/f & wait",
        "sh -c 'trap \"exit 1\" TERM; echo; while :; do :; done' >$TMPDIR/log & until [ -s $TMPDIR/log ]; do :; done; kill $!",
    ];
    side_by_side(&scripts, |script| {
        running(&script.replace("HALF", HALF)).run("--threads 1").assert_success();
    });
}
