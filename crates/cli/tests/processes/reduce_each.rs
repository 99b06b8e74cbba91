//! `stream --reduce-each` runs its command once for each key, whichever keys share a reducer.

use crate::harness::{Job, wait_until};

/// A job on some `lines`, whose output is to be `expected`.
fn each(lines: impl AsRef<[u8]>, command: &str, expected: impl AsRef<[u8]>) -> Job {
    let job = Job::new().args(["logstep", "stream", "--input", "in", "--reduce-each", command]);
    job.write("in", lines);
    job.write("expected", expected);
    job
}

/// The keys from 10 to 29, each with itself as its value.
fn twenty_keys(command: &str) -> Job {
    let line = |form: fn(u32) -> String| String::from_iter((10..30).map(form));
    each(line(|it| format!("{it}\t{it}\n")), command, line(|it| format!("{it}\n")))
}

#[test]
fn a_command_gets_one_key_as_it_is_and_its_values_in_the_order_of_the_input() {
    let lines = b"b\t2\n$(exit 1) *\tx\ty\nb\t1\n\tnone\nbare\nbare\t\n\xff\t\0\nb\t3";
    let expected = b"[]none,[$(exit 1) *]x\ty,[b]2,1,3,[bare],,[\xff]\0,";
    let job = each(lines, r#"printf '[%s]' "$LOGSTEP_KEY"; tr '\n' ,"#, expected);
    let job = job.args(["--task-lines", "2"]).comparing();
    ["--serial", "--nodes 2 --threads 2", "--unwatched"].into_iter().for_each(|it| job.check(it));
}

#[test]
fn a_key_may_outgrow_memory_and_its_command_need_not_read_it_all() {
    let job = each("", "[ $LOGSTEP_KEY = a ] && exec head -n 1; cksum", "");
    job.sh(r"for key in a b c; do seq 700000 | sed s/^/$key'\t'/; done >in
        { echo 1; seq 700000 | cksum; seq 700000 | cksum; } >expected");
    // No stint is shorter, and these values look like the lines of many keys.
    job.check("--threads 1 --memory 16MiB --save-every 1ms");
}

#[test]
fn each_key_has_folders_of_its_own() {
    let command = r#"ls -A $TMPDIR; ls -A $LOGSTEP_OUT; tee -a $TMPDIR/t >$LOGSTEP_OUT/$LOGSTEP_KEY; cat $TMPDIR/t"#;
    let job = twenty_keys(command).comparing();
    for options in ["--serial", "--threads 2"] {
        job.finish([job.start(options)]);
        job.sh("cat out/files/* | cmp - expected");
        job.reset();
    }
}

#[test]
fn what_cannot_be_done_is_refused_by_the_keys_name() {
    let long = "k".repeat(200_000);
    for (lines, command, said) in [
        ("a\nb\nc\n", "[ $LOGSTEP_KEY != b ]", "at the key `b`"),
        ("a\nb\n", "echo >$LOGSTEP_OUT/same", "files/same"),
        ("a\n", "echo >shared", "may not change shared"),
        ("a\0b\n", "cat", r"the key `a\x00b` does not fit in $LOGSTEP_KEY"),
        (&long, "cat", "does not fit in $LOGSTEP_KEY"),
    ] {
        let job = each(lines, command, "").comparing();
        job.run("--serial").assert_refused(&[said]);
        job.assert_no_output();
    }
    each("a\n", "cat", "").run("--reduce cat").assert_refused(&["--reduce-each"]);
}

#[test]
fn finished_keys_are_saved_and_a_killed_job_goes_on_from_them() {
    // Two keys outlast the shortest stint, of a second, so their calls end with them.
    let job = twenty_keys(
        "echo $LOGSTEP_KEY >>ran; tee $LOGSTEP_OUT/$LOGSTEP_KEY
        case $LOGSTEP_KEY in 14 | 19) sleep 1.1; esac
        while [ -e hold-$LOGSTEP_KEY ]; do sleep 0.05; done",
    );
    let options = "--nodes 1 --threads 1 --save-every 1ms";
    job.sh("touch hold-15 hold-20");
    let host = job.start(options);
    // The first phase may hold only the task. Any later one has keys.
    wait_until("a phase is saved", || job.count("saved_phases") > 0);
    job.sh("rm hold-15");
    wait_until("another is", || job.count("saved_phases") > 1);
    host.kill();
    job.sh("rm ran hold-20");
    job.finish([job.start(options)]);
    assert!(!job.attempts().contains(&10), "{:?}", job.attempts());
    job.sh("cat out/files/* | cmp - expected");
}

#[test]
fn another_kind_of_reducer_keeps_the_saved_tasks() {
    let job = Job::grouping(b"a\nb\n").args(["--map", "echo $LOGSTEP_TASK >>ran; cat"]);
    for failing in ["--reduce=false", "--reduce-each=false"] {
        job.run(&format!("--threads 1 {failing}")).assert_refused(&["`false`"]);
    }
    job.finish([job.start("--threads 1 --reduce cat")]);
    assert_eq!(job.attempts(), [0]);
}
