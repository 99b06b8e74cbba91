//! Files that an attempt was still writing when it was ended.

use crate::harness::{Job, Signal, wait_until};

/// Writes two lines, and waits between them until the test says `go`.
const MAKE: &str = "{ echo a; touch go.waits; until [ -e go ]; do sleep 0.1; done; echo b; }";
const REFUSAL: &str = "f may be only half written";

/// It has one task, in which `@` stands for [`MAKE`].
fn one_task(map: &str) -> Job {
    let map = map.replace('@', MAKE);
    let job = Job::grouping(b"key\n").args(["--map", &map]);
    job.args(["--host-path", "go", "--host-path", "go.waits"]).comparing()
}

/// Such a job, after a `signal` has ended it in the middle of `MAKE`.
fn ended(map: &str, signal: Signal) -> Job {
    let job = one_task(map);
    let host = job.start("--threads 1");
    wait_until("half is written", || job.path("go.waits").exists());
    host.signal_all(signal);
    _ = host.wait();
    job.sh("touch go");
    job
}

fn assert_whole(job: &Job, options: &str) {
    job.run(options).assert_success();
    assert_eq!(job.sh("cat out/part-*"), "a\nb\n");
}

#[test]
fn a_resume_refuses_half_a_file_and_says_how_to_go_on() {
    for (map, signal) in [
        ("[ -e f ] || @ >f; cat f", Signal::KILL),
        ("[ -e f ] || @ >f; cat f", Signal::TERM),
        (
            "[ -e f ] || { until [ -e f ]; do sleep 0.1; done; @; } | tee f >/dev/null; touch f; cat f",
            Signal::INT,
        ),
        ("mkdir -p d; ls d | grep -qx f || @ >d/f; cat d/f", Signal::KILL),
    ] {
        let job = ended(map, signal);
        job.run("--threads 1").assert_refused(&[REFUSAL, "out.state/used/begun/*"]);
        job.run("--threads 1 --overwrite").assert_refused(&[REFUSAL]);
        job.sh("cut -d' ' -f2- out.state/used/begun/* | xargs rm");
        assert_whole(&job, "--threads 1");
    }
}

#[test]
fn so_is_what_has_been_made_of_it() {
    for make in ["sort f >g", "sort f >g; rm f", "sort f >t; mv t g", "sort f >res; touch g"] {
        let job = ended(&format!("[ -e g ] || {{ [ -e f ] || @ >f; {make}; }}"), Signal::KILL);
        for _ in 0..2 {
            job.run("--threads 1").assert_refused(&["may be only half written"]);
        }
        job.sh("cut -d' ' -f2- out.state/used/begun/* | xargs rm");
        job.run("--threads 1").assert_success();
        assert_eq!(job.sh("cat res 2>/dev/null || cat g"), "a\nb\n");
    }
}

/// One that is killed once the sign of `name` says that its writer is slow.
fn ended_late(map: &str, name: &str) -> Job {
    let job = one_task(map);
    let host = job.start("--threads 1");
    let is_slow = format!(
        "cat out.state/used/begun/* 2>/dev/null | grep ' {name}$' | cut -d, -f8 | grep 1 || true"
    );
    wait_until("it has been open for a while", || {
        job.path("go.waits").exists() && !job.sh(&is_slow).is_empty()
    });
    host.kill();
    job.sh("touch go");
    job
}

#[test]
fn a_retry_may_pass_over_it_for_a_free_name() {
    let map = "n=0; while [ -e t$n ]; do n=$((n+1)); done; @ >t$n; mv t$n f; cat f";
    assert_whole(&ended_late(map, "t0"), "--threads 1");
}

#[test]
fn another_file_in_its_place_is_used() {
    let job = ended_late("[ -e f ] || @ >f; cat f", "f");
    job.sh(r"printf 'a\nb\n' >new; mv new f");
    assert_whole(&job, "--threads 1");
}

#[test]
fn but_not_a_copy_of_it_in_a_copy_of_the_project() {
    let job = ended_late("[ -e f ] || @ >f; cat f", "f");
    job.sh("cp f new; mv new f; sleep 1.1; cp -r out.state new; rm -r out.state; mv new out.state");
    job.run("--threads 1").assert_refused(&[REFUSAL]);
}

#[test]
fn and_one_that_is_only_looked_for() {
    let job = ended_late("[ -e f ] || @ >f", "f");
    job.run("--threads 1").assert_refused(&[REFUSAL]);
}

#[test]
fn the_user_may_vouch_for_one_that_is_mended() {
    let job = ended("[ -e f ] || @ >f; cat f", Signal::KILL);
    job.sh("echo b >>f");
    assert_whole(&job, "--threads 1 --assume-unchanged f");
}

#[test]
fn a_retry_may_write_it_again_or_go_on_with_it() {
    for map in [
        "@ >f; cat f",
        "[ -e f ]; @ >f; cat f",
        "[ -e f ]; rm -f f; @ >f; cat f",
        "[ -e go ] || [ -e f ]; rm -f f; @ >f; cat f",
        "grep -qs b f || @ >f; cat f",
        "[ -e f ] || { [ -e draft ]; @ >draft; mv draft f; }; cat f",
        "if [ -e f ]; then echo b >>f; else @ >f; fi; cat f",
        // It was closed in time.
        r"[ -e f ] || printf 'a\nb\n' >f; @ >/dev/null; cat f",
        "[ -e lock ]; exec 9>lock; flock 9; @",
        "if [ -e lock ]; then exec 9<lock; else exec 9>lock; fi; flock 9; @",
        "mkdir -p d; ls d >/dev/null; @ 2>d/$$.log; cat d/*.log",
        r"[ -e f ] || { exec 8>f; printf 'a\nb\n' >&8; exec 7<f 8>&-; }; @ >/dev/null; cat f",
        "[ -e notes ] || exec 2>notes; exec 2>>notes; echo begun >&2; @",
    ] {
        assert_whole(&ended(map, Signal::KILL), "--threads 1");
    }
}

#[test]
fn tasks_side_by_side_share_a_cache_and_see_each_others_open_files() {
    let map = r"{ flock 9; [ -e cache ] || { echo a; sleep 1; echo b; } >cache; } 9>>lock
        [ -e own$LOGSTEP_TASK ]; exec 8>own$LOGSTEP_TASK; sleep 0.5
        for n in $(seq 0 7); do [ -e own$n ] || :; done; [ $(wc -l <cache) = 2 ] && cat";
    let job = Job::numbered(8, map, "cat").comparing();
    job.finish(job.start_numbered(2, "--threads 2"));
}

#[test]
fn the_other_host_refuses_what_a_lost_one_has_left() {
    for signal in [Signal::KILL, Signal::TERM] {
        let make =
            "{ echo a; touch go/$LOGSTEP_TASK; until [ -e go/on ]; do sleep 0.1; done; echo b; }";
        let map = format!("f=$LOGSTEP_TASK.f; [ -e $f ] || {make} >$f; cat $f >/dev/null; cat");
        let job = Job::numbered(4, &map, "cat").args(["--host-path", "go"]).comparing();
        job.sh("mkdir go");
        let mut hosts = job.start_numbered(2, "--threads 1");
        wait_until("both have written half", || job.sh("ls go").lines().count() >= 2);
        let lost = hosts.remove(1);
        lost.signal_all(signal);
        _ = lost.wait();
        job.sh("touch go/on");
        hosts.remove(0).wait().assert_refused(&[REFUSAL]);
    }
}

#[test]
fn a_copy_that_a_stalled_attempt_has_left_in_tmp_is_not_used() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let copy = folder.path().join("f");
    let reduce = format!(
        "cat >/dev/null; c={}; [ -e $c ] || {{ echo a; mkdir once && sleep 600; echo b; }} >$c; cat $c",
        copy.display()
    );
    let job = Job::grouping(b"key\n").args(["--reduce", &reduce]);
    job.run("--threads 1").assert_refused(&["/f on ", "may be only half written"]);
}
