//! A node that has been left out, and has no way to know, may waste its own time. But nothing that
//! it makes counts, and no saved task is dealt again, to it or to anyone.
//!
//! A stray's attempts hang until all tasks are saved. They then succeed, with the wrong output.

use std::thread::sleep;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::harness::{Host, Job, MIB, Signal, data, ms, wait_until};

const TASKS: usize = 16;
const MAP: &str = r#"[ -z "$(printenv STRAY)" ] && { echo >>ran; until [ -e go ]; do sleep 0.1; done; exec cat; }
echo >>strayed; until [ -e stray ]; do sleep 0.02; done; echo wrong"#;
/// Keeps the job from ending.
const REDUCE: &str = "until [ -e end ]; do sleep 0.1; done; cat";

#[test]
fn a_host_is_dropped_long_before_suspect_after() {
    drop_a_host(Waking::DuringTheJob);
}

#[test]
fn the_job_finishes_while_a_dropped_host_sleeps_and_its_node_runs() {
    drop_a_host(Waking::AfterTheCommit);
}

#[test]
fn a_whole_launch_wakes_after_another_has_taken_over() {
    take_over(Waking::DuringTheJob);
}

#[test]
fn the_job_finishes_while_a_replaced_launch_has_only_its_nodes_awake() {
    take_over(Waking::AfterTheCommit);
}

/// When the strays' host wakes, and so learns that they have been left out.
#[derive(Clone, Copy, PartialEq)]
enum Waking {
    DuringTheJob,
    AfterTheCommit,
}

fn drop_a_host(waking: Waking) {
    let job = job();
    let options = "--nodes 1 --threads 1 --save-every 10ms --suspect-after 60s";
    let addresses = Job::loopback_hosts(7);
    let start = |index| {
        let wrapper: &[_] = if index == 2 { &["env", "STRAY=1"] } else { &[] };
        job.start_under(wrapper, &format!("{addresses} --host-index {index} {options}"))
    };
    let mut hosts: Vec<_> = (0..7).map(start).collect();
    wait_until("the stray is at work", || attempts(&job) == 1);
    // With its neighbours dead, nobody vouches for it.
    hosts[2].signal(Signal::STOP);
    [3, 1].into_iter().for_each(|neighbour| hosts.remove(neighbour).kill());
    save_every_task(&job);
    expect_no_saved_task_dealt(&job, hosts, waking);
}

fn take_over(waking: Waking) {
    let job = job();
    let options = "--nodes 2 --threads 1 --save-every 10ms --suspect-after 2s";
    let stray = job.start_under(&["env", "STRAY=1"], options);
    wait_until("both strays are at work", || attempts(&job) == 2);
    stray.signal_all(Signal::STOP);
    let second = job.start(&format!("{} --host-index 0 {options}", Job::loopback_hosts(1)));
    save_every_task(&job);
    // Their host stays asleep, as if it were slow to read the log.
    let woken = stray.processes().into_iter().filter(|it| it.parent != std::process::id());
    woken.for_each(|process| process.signal(Signal::CONT));
    expect_no_saved_task_dealt(&job, vec![stray, second], waking);
}

fn job() -> Job {
    let input = data::skewed(MIB);
    let task_size = input.len().div_ceil(TASKS).to_string();
    let job = Job::grouping(&input).args(["--host-var", "STRAY"]);
    job.args(["--task-size", &task_size, "--map", MAP, "--reduce", REDUCE])
}

fn attempts(job: &Job) -> usize {
    job.sh("cat strayed || true").len()
}

fn save_every_task(job: &Job) {
    job.write("go", "");
    job.await_saved_over(TASKS - 1);
}

/// Lets the strays go on by themselves, and then wakes their host.
#[track_caller]
fn expect_no_saved_task_dealt(job: &Job, hosts: Vec<Host>, waking: Waking) {
    let by_members = job.sh("cat ran").len();
    job.write("stray", "");
    wait_until("the strays have run out of the tasks that they held", || {
        let before = attempts(job);
        sleep(ms(2000));
        attempts(job) == before
    });
    let by_strays = attempts(job);
    assert!(by_strays <= TASKS, "the strays were dealt a task again");
    let wake = || hosts.iter().for_each(|host| host.signal_all(Signal::CONT));
    if waking == Waking::DuringTheJob {
        wake();
        sleep(ms(2000));
    }
    assert_eq!(job.count("saved_tasks"), TASKS);
    job.write("end", "");
    wait_until("the output appears", || job.output().exists());
    wake();
    job.finish(hosts);
    assert_eq!((job.sh("cat ran").len(), attempts(job)), (by_members, by_strays));
}

#[test]
fn a_node_that_outlives_its_hosts_shared_files_gives_no_result() {
    // Without its shared file this mapper gives nothing, and succeeds.
    let map = r#"[ $LOGSTEP_TASK -lt 8 ] || until [ -e go ]; do touch "held-${LOGSTEP_SHARED##*/}"; sleep 0.05; done
sleep 0.2; grep -vf "$LOGSTEP_SHARED/none" | cat"#;
    let input: String = (0..40).map(|line| format!("{line}\n")).collect();
    let job = Job::grouping(input.as_bytes());
    let job = job.args(["--task-lines", "1", "--share", "none", "--map", map]);
    job.write("none", "no line has this");
    let mut hosts = job.start_hosts(&[1, 1], "--threads 2 --save-every 100ms --suspect-after 2s");
    job.await_saved_over(0);
    wait_until("both hosts hold a task", || job.sh("ls").matches("held-").count() == 2);

    // As a thread that waits for storage would, this keeps the dead command's sockets open.
    let mut doomed = hosts.remove(1);
    let command = Pid::from_raw(doomed.nodes()[0].parent as i32).unwrap();
    let command = pidfd_open(command, PidfdFlags::empty()).unwrap();
    let held: Vec<_> =
        (0..256).flat_map(|fd| pidfd_getfd(&command, fd, PidfdGetfdFlags::empty())).collect();
    doomed.signal(Signal::KILL);
    wait_until("the command is dead", || doomed.has_exited());
    job.write("go", "");
    job.finish(hosts);
    drop(held);
}
