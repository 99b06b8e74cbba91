//! A task that fails wherever it runs is named, and neither its neighbours nor its hosts are blamed.

use std::{collections::BTreeSet, fs};

use crate::harness::{Host, Job, Signal, machine, wait_until};

/// Kills the node that runs it, which is the nearest ancestor with the program's name. If that
/// node has been replaced meanwhile, the ancestor is its host, which is spared.
pub const CRASH: &str = r#"pid=$$; until [ "$(cat /proc/$pid/comm)" = logstep ]; do
    pid=$(cut -d' ' -f4 /proc/$pid/stat); done
    [ "$(cat /proc/$(cut -d' ' -f4 /proc/$pid/stat)/comm)" = logstep ] && kill -9 $pid; sleep 60"#;

fn job(tasks: usize, bad: &str, how: &str) -> Job {
    Job::numbered(
        tasks,
        &format!("case $LOGSTEP_TASK in {bad}) [ -e mended ] || {{ {how}; }}; esac"),
        "",
    )
}

/// The tasks that all these hosts name as they fail.
#[track_caller]
fn named(hosts: Vec<Host>, words: &[&str]) -> BTreeSet<u64> {
    let name = |line: &str| line.split_once("task ")?.1.split_once(" (in0")?.0.parse().ok();
    let mut answers = hosts.into_iter().map(|host| {
        let exit = host.wait();
        exit.assert_refused(words);
        exit.stderr.lines().filter_map(name).collect::<BTreeSet<u64>>()
    });
    let first = answers.next().unwrap();
    assert!(answers.all(|other| other == first));
    first
}

fn attempts_at(job: &Job, task: u64) -> usize {
    job.attempts().into_iter().filter(|&ran| ran == task).count()
}

#[test]
fn a_failing_task_is_tried_on_several_hosts_and_a_rerun_tries_afresh() {
    let job = job(40, "7", "echo corrupt >&2; exit 3");
    assert_eq!(named(job.start_numbered(3, "--threads 1"), &["corrupt"]), [7].into());
    assert_eq!(job.sh("grep '^7 ' ran | sort -u | wc -l").trim(), "3");
    assert!((4..=5).contains(&attempts_at(&job, 7)));
    assert_eq!((job.excluded(), job.count("epoch")), (vec![], 1));

    let (saved, attempts) = (job.count("saved_tasks"), job.attempts().len());
    job.write("mended", "");
    job.finish(job.start_numbered(2, "--threads 1"));
    assert_eq!(job.tasks_since(attempts), 40 - saved);
}

#[test]
fn a_task_that_crashes_its_node_is_named_within_ten_epochs() {
    for (hosts, options) in
        [(4, "--threads 2"), (2, "--threads 1"), (1, "--nodes 3 --threads 2"), (1, "--threads 4")]
    {
        let job = job(200, "150", CRASH);
        assert_eq!(named(job.start_numbered(hosts, options), &["signal 9"]), [150].into());
        assert!(job.count("epoch") <= 10, "{}", job.status());
        assert!(job.count("saved_tasks") > 0 && job.excluded().is_empty(), "{}", job.status());
    }
}

/// Stops the node that runs it, as a pause from outside would, and waits until that goes on.
fn pause() -> String {
    CRASH.replace("kill -9", "kill -STOP").replace(
        "sleep 60",
        r#"while [ "$(cut -d' ' -f3 /proc/$pid/stat)" = T ]; do sleep 0.1; done"#,
    )
}

#[test]
fn a_task_that_stops_its_node_costs_few_restarts_and_ends() {
    let job = job(10, "7", &pause());
    job.finish(job.start_numbered(3, "--nodes 1 --threads 1 --suspect-after 1s"));
    assert!(attempts_at(&job, 7) <= 6, "{}", job.status());
}

#[test]
fn one_that_holds_its_node_as_a_debugger_would_is_named() {
    if !machine::have_root() {
        return;
    }
    let job = job(1, "0", &CRASH.replace("kill -9", "./hold"));
    let hold = "int main(int count, char **words) {
        int node = atoi(words[1]);
        ptrace(PTRACE_SEIZE, node, 0, 0), ptrace(PTRACE_INTERRUPT, node, 0, 0);
        while (wait(0) > 0) {}
    }";
    job.write("hold.c", hold);
    job.sh("cc -include stdlib.h -include sys/ptrace.h -include sys/wait.h -o hold hold.c");
    let hosts = job.start_numbered(1, "--nodes 1 --threads 1 --suspect-after 1s");
    assert_eq!(named(hosts, &["fell silent"]), [0].into());
}

#[test]
fn any_number_of_pauses_counts_against_no_task() {
    let job = job(1, "0", &format!("for i in $(seq 14); do {}; done", pause()));
    job.finish([job.start("--nodes 1 --threads 1 --suspect-after 1s")]);
}

#[test]
fn the_time_for_which_a_job_is_suspended_does_not_count_towards_the_timeout() {
    let job = Job::numbered(1, "until [ -e woken ]; do sleep 0.05; done; sleep 1", "");
    let host = job.start("--nodes 1 --threads 1 --task-timeout 12s --suspect-after 5m");
    wait_until("the task runs", || job.path("ran").exists());
    host.signal_all(Signal::STOP);
    job.sh("sleep 13; touch woken");
    host.signal_all(Signal::CONT);
    job.finish([host]);
    assert_eq!(job.sh("wc -l <ran"), "1\n");
}

#[test]
fn keep_going_saves_all_else_and_names_every_bad_task() {
    let map =
        format!("[ -e mended ] || case $LOGSTEP_TASK in 3|4|5|41) exit 1;; 20) {CRASH};; esac");
    for (hosts, options) in [(3, "--threads 1"), (1, "--nodes 2 --threads 2")] {
        let job = Job::numbered(60, &map, "");
        let hosts = job.start_numbered(hosts, &format!("{options} --keep-going"));
        assert_eq!(named(hosts, &["5 tasks"]), [3, 4, 5, 20, 41].into());
        assert_eq!((job.count("saved_tasks"), job.excluded()), (55, vec![]));
        job.write("mended", "");
        job.finish([job.start("")]);
    }
}

#[test]
fn a_task_that_always_hangs_is_ended_by_the_timeout() {
    let job = job(20, "7", "sleep 600");
    let hosts = job.start_numbered(2, "--threads 2 --task-timeout 2s");
    assert_eq!(named(hosts, &["--task-timeout"]), [7].into());
}

#[test]
fn a_reducer_that_always_hangs_fails_or_crashes_fails_the_job() {
    for (how, word) in
        [("sleep 600", "--task-timeout"), ("exit 4", "exit status: 4"), (CRASH, "signal 9")]
    {
        let reduce = format!("all=$(cat); case $all in *00013*) {how};; esac; echo \"$all\"");
        let job = Job::numbered(30, "", &reduce);
        for host in job.start_numbered(3, "--threads 1 --task-timeout 2s") {
            host.wait().assert_refused(&["reducer", word]);
        }
        assert!(job.count("epoch") <= 10 && job.excluded().is_empty(), "{}", job.status());
        assert_eq!(job.count("saved_tasks"), 30);
    }
}

#[test]
fn a_wrong_command_fails_the_job_and_no_host_is_blamed() {
    for (map, reduce) in [("no-such-program || exit", ""), ("", "no-such-program || exit")] {
        let job = Job::numbered(500, map, reduce);
        for host in job.start_numbered(4, "--threads 1") {
            host.wait().assert_refused(&["no-such-program"]);
        }
        assert_eq!(job.excluded(), []);
    }
}

#[test]
fn a_task_that_takes_down_its_whole_host_is_named() {
    name_a_task_that_takes_down_its_host("true");
}

/// By then it is overdue, and has been started on another host too.
#[test]
fn so_is_one_that_runs_for_a_while_first() {
    name_a_task_that_takes_down_its_host("sleep 2");
}

fn name_a_task_that_takes_down_its_host(first: &str) {
    let node = CRASH.rsplit_once('\n').unwrap().0;
    let job = job(
        200,
        "150",
        &format!("{node}; {first}; kill -9 $(cut -d' ' -f4 /proc/$pid/stat) $pid; sleep 60"),
    );
    let exits: Vec<_> = job.start_numbered(12, "--threads 1").into_iter().map(Host::wait).collect();
    let survivors: Vec<_> =
        exits.iter().filter(|exit| exit.stderr.contains("task 150 failed")).collect();
    assert!(survivors.len() >= 4, "{} hosts lived to name it", survivors.len());
    survivors.iter().for_each(|exit| exit.assert_refused(&["its whole host was lost"]));
    assert!(job.count("saved_tasks") > 0 && job.excluded().is_empty(), "{}", job.status());
}

#[test]
fn a_commit_that_crashes_every_leader_is_named() {
    for count in [1, 3] {
        let job = Job::numbered(20, "", "");
        let (preload, hosts) = (job.preload("fatal_manifests"), Job::loopback_hosts(count));
        let start = |index| {
            job.start_under(&["env", &preload], &format!("{hosts} --host-index {index} --nodes 2"))
        };
        for host in (0..count).map(start).collect::<Vec<_>>() {
            host.wait().assert_refused(&["a commit failed: tried", "signal 6"]);
        }
        assert!(job.count("epoch") <= 20, "{}", job.status());
        job.finish([job.start("")]);
    }
}

#[test]
fn a_reducer_that_takes_down_its_whole_host_is_named() {
    let node = CRASH.rsplit_once('\n').unwrap().0;
    let kill = format!("{node}; kill -9 $(cut -d' ' -f4 /proc/$pid/stat) $pid; sleep 60");
    let reduce = format!("all=$(cat); case $all in *00150*) {kill};; esac; echo \"$all\"");
    let job = Job::numbered(200, "", &reduce);
    let exits: Vec<_> = job.start_numbered(12, "--threads 1").into_iter().map(Host::wait).collect();
    let survivors: Vec<_> =
        exits.iter().filter(|exit| exit.stderr.contains("failed: tried")).collect();
    assert!(survivors.len() >= 4, "{} hosts lived to name it", survivors.len());
    survivors.iter().for_each(|exit| exit.assert_refused(&["reducer", "its whole host was lost"]));
}

#[test]
fn over_a_thousand_long_errors_keep_the_leader_within_its_memory() {
    let job = job(1200, "*", &format!("printf %02000d 1 >&2; exit 1; : {}", "0".repeat(12_000)));
    let mut host = job.start("--nodes 1 --threads 4 --memory 16MiB --keep-going -q");
    let mut peak_kib = 0;
    wait_until("it ends", || {
        for node in host.nodes() {
            let status =
                fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap_or_default();
            let kib = status.split("RssAnon:").nth(1).and_then(|it| it.split_whitespace().next());
            peak_kib = kib.map_or(0, |kib| kib.parse().unwrap()).max(peak_kib);
        }
        host.has_exited()
    });
    host.wait().assert_refused(&["1200 tasks have failed"]);
    assert!(peak_kib <= (16 + 48) << 10, "{peak_kib} KiB");
}
