//! `--save-every` bounds the loss of what reducers have finished.

use crate::harness::{Job, Signal, wait_until};

const KEYS: usize = 400;

/// Each key takes its reducer a tenth of a second, until there is a file `hurry`, and is noted in `reduced`.
fn job() -> Job {
    job_behind("")
}

/// The same, with some earlier stages of a `pipeline`.
fn job_behind(pipeline: &str) -> Job {
    let input: String = (0..KEYS).map(|key| format!("{key:05}\t{key:0300}\n")).collect();
    let reduce =
        r#"while read -r line; do [ -e hurry ] || sleep 0.1; echo "$line"; echo >>reduced; done"#;
    let job = Job::grouping(input.as_bytes()).args(["--reduce", &format!("{pipeline}{reduce}")]);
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
    assert_a_crash_loses_little(job());
}

#[test]
fn nor_if_the_reducer_reads_in_blocks() {
    let mut job = job();
    job.write(
        "reduce.py",
        "import os, time
for line in open(0, buffering=1 << 20, mode='rb'):
    time.sleep(0.1 * (not os.path.exists('hurry')))
    os.write(1, line)
    with open('reduced', 'a') as file: print(file=file)
",
    );
    job.set("--reduce", "python3 reduce.py");
    assert_a_crash_loses_little(job);
}

#[test]
fn a_quick_reducer_is_called_once_for_each_range() {
    let input: String = (10_000..60_000).map(|key| format!("{key}\n")).collect();
    let job = Job::grouping(input.as_bytes()).args(["--reduce", "grep 999$ | wc -l"]);
    job.run("--nodes 1 --threads 1").assert_success();
    assert_eq!(job.sh("cat out/part-*"), "50\n");
}

#[test]
fn a_crash_loses_as_little_if_the_reducer_reads_all_its_input_first() {
    let input: String = (1000..1200).map(|key| format!("{key}\n")).collect();
    // It leaves no trace until seven eighths are done.
    let reduce = "sort | while read -r key; do
        if [ -e hurry ]; then echo >>reduced; else sleep 0.1; fi; echo $key; [ $key != 1174 ] || touch most
    done";
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce, "--threads", "1"]);
    let host = job.start("--save-every 8s");
    wait_until("most keys are reduced", || job.path("most").exists());
    host.kill();
    job.sh("touch hurry reduced");
    job.finish([job.start("")]);
    let repeated = reduced(&job).saturating_sub(25);
    assert!(repeated <= 80, "{repeated} keys were reduced again");
}

/// One of the README's known issues.
#[test]
#[should_panic(expected = "keys were reduced again")]
fn and_as_little_if_such_a_reducer_keeps_a_log() {
    assert_a_crash_loses_little(job_behind("sort | "));
}

/// A job of 30 keys, each of which takes a tenth of a second behind a `sort`, and is then given to a `command`.
fn behind_sort(command: &str, rest: &str) -> Job {
    let input: String = (10..40).map(|key| format!("{key}\n")).collect();
    let reduce = format!("sort | while read -r key; do sleep 0.1; {command}; done {rest}");
    Job::grouping(input.as_bytes()).comparing().with_fair_shares().args([
        "--reduce",
        &reduce,
        "--threads",
        "1",
        "--save-every",
        "1s",
    ])
}

#[test]
fn such_a_reducer_is_started_again_with_fewer_keys() {
    let mut job = behind_sort(":", "");
    let spilling = "sed 'p;p;p;p;p;p;p;p;p' | sort -S 1K";
    let padding = r#"awk '{ printf "%s %999s\n", $0, "" }'"#;
    job.set(
        "--reduce",
        &format!(
            "{padding} | {spilling} | while read -r key; do sleep 0.01; echo $key; done | uniq |
             while read -r key; do echo $key | tee -a $LOGSTEP_OUT/$key; done"
        ),
    );
    job.finish([job.start("")]);
    assert!(job.sh("ls out/part-*").lines().count() > 1);
    job.sh("cat out/files/* | cmp - in0");
}

#[test]
fn but_not_once_it_has_changed_a_host_path_or_called_a_server() {
    let job = behind_sort("echo $key | tee -a results", "");
    job.finish([job.start("--host-path results")]);
    job.sh("cmp results in0");

    // Another call would take half of such a cache for the whole.
    let job = behind_sort("echo $key | tee -a own/cache", "");
    job.sh("mkdir own");
    job.finish([job.start("--host-path own")]);
    assert_eq!(job.sh("ls out/part-*").lines().count(), 1);

    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.local_addr().unwrap().port();
    let job = behind_sort("echo $key", &format!("3>/dev/tcp/127.0.0.1/{port}"));
    job.finish([job.start("")]);
    server.set_nonblocking(true).unwrap();
    assert_eq!(server.incoming().map_while(Result::ok).count(), 1);
}

#[test]
fn one_that_fails_on_so_few_keys_gets_them_all_again() {
    for (filter, found) in
        [("| awk '/25/ { print; n++ } END { exit !n }'", "25\n"), ("| grep 10", "10\n")]
    {
        let job = behind_sort("echo $key", filter);
        job.run("").assert_success();
        assert_eq!(job.sh("cat out/part-*"), found);
    }
}

fn assert_a_crash_loses_little(job: Job) {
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

#[test]
fn reducers_that_turn_slow_are_saved_in_time() {
    let input: String = (1000..4000).map(|key| format!("{key}\n")).collect();
    let reduce = r#"while read -r key; do
        [ $key -lt 3700 ] || [ -e hurry ] || sleep 0.1; echo $key; echo $key >>reduced
    done"#;
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce, "--threads", "1"]);
    job.write("reduced", "");
    let host = job.start("--save-every 8s");
    wait_until("slow keys have taken ten seconds", || reduced(&job) >= 2800 * "1000\n".len());
    host.kill();
    job.sh("touch hurry");
    job.finish([job.start("")]);
    let repeated = job.sh("sort reduced | uniq -d").lines().count();
    assert!(repeated <= 80, "{repeated} keys were reduced again");
}

#[test]
fn a_reducer_that_is_slow_to_start_is_started_once() {
    let input: String = (1000..4000).map(|key| format!("{key}\n")).collect();
    let job = Job::grouping(input.as_bytes()).args(["--reduce", "echo >>reduced; sleep 5; cat"]);
    job.finish([job.start("--nodes 1 --threads 2 --save-every 1s")]);
    assert_eq!(reduced(&job), 2);
}

#[test]
fn so_is_one_behind_a_stage_that_reads_at_once() {
    let input: String = (100_000..300_000).map(|key| format!("{key}\n")).collect();
    let reduce = "echo >>reduced; cut -f1 | { sleep 8; cat; }";
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce]);
    job.finish([job.start("--nodes 1 --threads 1 --save-every 20s")]);
    assert_eq!(reduced(&job), 1);
}

#[test]
fn one_that_waits_for_each_key_is_not_taken_for_stalled() {
    let input: String = (10..35).map(|key| format!("{key}\n")).collect();
    let reduce = "while read -r key; do sleep 1; echo $key; echo >>reduced; done";
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce]);
    job.finish([job.start("--nodes 1 --threads 1 --save-every 1h")]);
    assert_eq!(reduced(&job), 25);
}

#[test]
fn no_key_is_divided_between_two_calls() {
    let lines = (1000..1400).flat_map(|key| (0..key % 7).map(move |it| format!("{key}\t{it}\n")));
    let reduce = r#"sleep 1.1; while read -r line; do sleep 0.01; echo "$line"; done"#;
    let job = Job::grouping(String::from_iter(lines).as_bytes()).args(["--reduce", reduce]);
    job.finish([job.start("--nodes 2 --threads 1 --save-every 1s")]);
    assert!(job.sh("ls out/part-*").lines().count() > 2, "no call was ended early");
    assert_eq!(job.sh("for part in out/part-*; do cut -f1 $part | uniq; done | uniq -d"), "");
}

#[test]
fn what_the_other_hosts_have_reduced_outlives_the_loss_of_one() {
    let input: String = (1000..4000).map(|key| format!("{key}\n")).collect();
    let reduce = "sleep 1.1; if [ $HOST = 1 ]; then touch held; sleep 600; fi
        tee -a reduced$HOST; touch done$HOST";
    let job = Job::grouping(input.as_bytes()).args(["--reduce", reduce]);
    let mut hosts = job.start_numbered(3, "--threads 1 --start-wait 5m --save-every 30s");
    wait_until("one host holds up a wave", || {
        ["done0", "held", "done2"].iter().all(|sign| job.path(sign).exists())
    });
    wait_until("the tasks and the others' parts are saved", || job.count("saved_phases") >= 2);
    hosts.remove(1).kill();
    job.finish(hosts);
    assert!(job.sh("sort reduced* | uniq -d").is_empty(), "a sound host's reducers ran again");
}
