//! Files that reducers add to the output under their own names.

use crate::harness::*;

const CHECK: &str = r#"test "$(find out/keys -type f | wc -l)" = 20 && seq 0 19 | cmp - <(cat out/part-*) &&
    for key in $(seq 0 19); do seq $key 20 99 | cmp - out/keys/$key/tasks || exit; done"#;

fn check(job: &Job) {
    job.write("check", CHECK);
    job.sh("bash check");
}

#[test]
fn they_are_those_of_the_serial_run() {
    for options in ["--serial", "--nodes 1", "--nodes 5 --threads 2"] {
        let job = Job::new().args(["file_per_key"]);
        job.run(options).assert_success();
        check(&job);
    }
}

#[test]
fn so_they_are_if_calls_are_ended_early() {
    let job = Job::new().args(["file_per_key"]);
    job.run("--nodes 2 --threads 1 --save-every 1s --milliseconds 100").assert_success();
    check(&job);
    job.sh("logstep verify out");
    assert!(job.sh("ls out/part-*").lines().count() > 2, "no call was ended early");
}

#[test]
fn a_killed_reducers_files_do_not_count() {
    let job = Job::new().args(["file_per_key"]);
    job.write("hold", "");
    let mut hosts = job.start_hosts(&[1, 1, 1], "--threads 1");
    let files = || job.sh("find out.state -name '*.part' 2>/dev/null || true").lines().count();
    let held = || job.sh("ls").lines().filter(|it| it.starts_with("held-")).count();
    wait_until("each reducer has finished files, and an open one", || held() == 3 && files() > 6);
    hosts.remove(0).kill();
    job.sh("rm hold");
    hosts.into_iter().for_each(|host| host.wait().assert_success());
    check(&job);
}

#[test]
fn a_name_used_twice_or_outside_the_output_is_refused() {
    let mistakes = [
        ("--name=same", "two files named same"),
        ("--name=../KEY", "cannot name a file within the output"),
        ("--forget-to-finish", "did not finish its output file"),
    ];
    for (mistake, refusal) in mistakes {
        // With twenty reducers, each call has one key.
        for options in ["--serial", "--nodes 2 --threads 10"] {
            let job = Job::new().args(["file_per_key", mistake]);
            job.run(options).assert_refused(&[refusal]);
            job.assert_no_output();
        }
    }
}

#[test]
fn an_output_of_many_files_leaves_no_work_behind() {
    let job = Job::new().args(["file_per_key", "--keys", "100"]);
    job.start_hosts(&[2, 3], "--threads 2").into_iter().for_each(|it| it.wait().assert_success());
    job.sh("seq 0 99 >all; for key in $(cat all); do cat out/keys/$key/tasks; done | cmp - all");
    assert_eq!(job.sh("find out -type f -links +1; find out.state -name '*.part'"), "");
    let complaints = job.sh("logstep verify out && rm -r out/keys/7 && ! logstep verify out 2>&1");
    assert!(complaints.contains("out/keys/7/tasks is missing"), "{complaints}");
}

#[test]
fn a_file_that_many_nodes_join_has_the_serial_checksum_and_no_record_grows_with_it() {
    let largest_record = |bytes_a_key: &str| {
        let job = Job::new().args(["file_per_key", "--joined", bytes_a_key]);
        job.run("--serial").assert_success();
        job.sh("mv out serial");
        job.run("--nodes 3 --threads 2").assert_success();
        job.sh("logstep verify out && cmp out/checksums.tsv serial/checksums.tsv");
        job.sh("stat -c %s out.state/log/[0-9]* | sort -n | tail -n 1").trim().parse().unwrap()
    };
    let (small, large): (usize, usize) = (largest_record("1"), largest_record("7000001"));
    assert!(large < small + 100, "{small} and {large} bytes");
}
