//! Files that an attempt was still writing when it was ended. No later attempt takes one for whole.

use crate::{
    harness::{Job, Signal, wait_until},
    used_files::side_by_side,
};

/// Writes two lines, and waits between them until the test says `go`.
const MAKE: &str = "{ echo a; touch waiting; until [ -e go ]; do sleep 0.1; done; echo b; }";

/// Mappers that make a file unless it is there, and then print it. `@` stands for [`MAKE`].
const MAKERS: &[&str] = &[
    "[ -e f ] || @ >f; cat f",
    "[ -e f ] || { until [ -e f ]; do sleep 0.1; done; @; } | tee f >/dev/null; touch f; cat f",
    "mkdir -p d; ls d | grep -qx f || @ >d/f; cat d/f",
    "[ -e g ] || { [ -e f ] || @ >f; sort f >t; mv t g; }; cat g",
    "n=0; while [ -e t$n ]; do n=$((n+1)); done; @ >t$n; mv t$n f; cat f",
    "[ -e f ] || { echo a >f; @ >/dev/null; echo b >>f; }; cat f",
    "grep -qs b f || @ >f; cat f",
    "if [ -e f ]; then echo b >>f; else @ >f; fi; cat f",
    "[ -e lock ]; exec 9>lock; flock 9; @",
];

fn one_task(map: &str) -> Job {
    let map = map.replace('@', MAKE);
    Job::grouping(b"key\n").args(["--map", &map, "--host-path", "go"]).comparing()
}

/// Such a job, after a `signal` has ended it in the middle of `MAKE`.
fn ended(map: &str, signal: Signal) -> Job {
    let job = one_task(map);
    let host = job.start("--threads 1");
    wait_until("half is written", || job.path("waiting").exists());
    host.signal_all(signal);
    _ = host.wait();
    job.sh("touch go");
    job
}

fn assert_whole(job: &Job) {
    job.run("--threads 1").assert_success();
    assert_eq!(job.sh("cat out/part-*"), "a\nb\n");
}

#[test]
fn none_is_begun_in_a_shared_folder() {
    side_by_side(MAKERS, |map| {
        let job = one_task(map);
        job.run("--threads 1").assert_refused(&["may not change", "$LOGSTEP_OUT"]);
        job.sh("! ls -d f d t0 lock 2>/dev/null | grep .");
    });
}

#[test]
fn one_in_the_attempts_own_folder_is_gone_at_a_resume() {
    side_by_side(MAKERS, |map| {
        for (folder, signal) in [("$LOGSTEP_OUT", Signal::KILL), ("$TMPDIR", Signal::TERM)] {
            let map = map.replace('@', "(cd $OLDPWD; @)");
            assert_whole(&ended(&format!("cd {folder}; {map}"), signal));
        }
    });
}

#[test]
fn and_for_the_host_that_takes_over() {
    for signal in [Signal::KILL, Signal::TERM] {
        let make =
            "{ echo a; touch go/$LOGSTEP_TASK; until [ -e go/on ]; do sleep 0.1; done; echo b; }";
        let map = format!("f=$LOGSTEP_OUT/$LOGSTEP_TASK; [ -e $f ] || {make} >$f");
        let job = Job::numbered(4, &map, "").args(["--host-path", "go"]).comparing();
        job.sh("mkdir go");
        let mut hosts = job.start_numbered(2, "--threads 1");
        wait_until("both have written half", || job.sh("ls go").lines().count() >= 2);
        let lost = hosts.remove(1);
        lost.signal_all(signal);
        _ = lost.wait();
        job.sh("touch go/on");
        job.finish(hosts);
        assert_eq!(job.sh("cat out/files/*"), "a\nb\n".repeat(4));
    }
}

/// A name directly in `/tmp` that nothing has yet.
fn free_name() -> String {
    format!("/tmp/half-{:016x}", fastrand::u64(..))
}

#[test]
fn one_in_tmp_is_refused_if_its_watcher_was_killed_too_and_the_message_says_how_to_go_on() {
    for uses in ["cat $f", "echo a; echo b"] {
        let name = free_name();
        let job = ended(&format!("f={name}; [ -e $f ] || @ >$f; {uses}; rm $f"), Signal::KILL);
        job.run("--threads 1 --overwrite").assert_refused(&[&name, "another attempt has made"]);
        let said = job.run("--threads 1").stderr;
        job.sh(said.split('`').find(|it| it.starts_with("rm -r ")).unwrap());
        assert_whole(&job);
    }
}

#[test]
fn a_later_launchs_patterns_do_not_find_it() {
    let name = free_name();
    let map =
        format!("f=$(mktemp {name}.XXXXXX); @ >$f; set -- {name}.*; cat $f; [ $# = 1 ] && rm $f");
    assert_whole(&ended(&map, Signal::KILL));
}

#[test]
fn and_is_thrown_away_if_only_its_attempt_was_ended() {
    let reduce = format!(
        "cat >/dev/null; c={}; [ -e $c ] || {{ echo a; mkdir once && sleep 600; echo b; }} >$c; cat $c; rm $c",
        free_name()
    );
    assert_whole(&Job::grouping(b"key\n").args(["--reduce", &reduce]));
}

#[test]
fn two_attempts_do_not_share_a_name_there() {
    let name = free_name();
    let map = format!("echo $LOGSTEP_TASK >>{name}");
    let job = Job::numbered(2, &map, "");
    let exit = job.run("--threads 1");
    exit.assert_refused(&[&name, "another attempt", "$TMPDIR"]);
    assert_eq!(job.sh(&format!("cat {name}")), "0\n");
    job.sh(exit.stderr.split('`').find(|it| it.starts_with("rm -r ")).unwrap());

    let job =
        Job::numbered(3, &format!("{map}; [ $(cat {name}) = $LOGSTEP_TASK ] && rm {name}"), "");
    job.finish([job.start("--threads 1")]);
}
