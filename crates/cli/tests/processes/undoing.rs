//! `--overwrite` deletes nothing until its output is in place, and `logstep undo` takes it back.

use crate::{
    harness::{
        Host, Job, MIB, Signal, data,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    publishing::ON_ANOTHER_MACHINE,
};

pub const SMALL: &str = "--threads 1 --save-every 10ms --suspect-after 1s";
const TASKS: usize = 30;

/// Starts a job on so many hosts, which saves some of its tasks and then waits.
pub fn half_done(hosts: usize) -> (Job, Vec<Host>) {
    let job = Job::paced(&data::skewed(MIB), TASKS).unbatched();
    job.allow(10);
    let hosts = job.start_hosts(&vec![1; hosts], SMALL);
    job.await_saved_over(5);
    (job, hosts)
}

/// Starts another command in the job's place, and waits until that has saved two of its three tasks.
fn overwrite(job: &Job, wrapper: &[&str], word: &str) -> Host {
    let map = format!(
        "touch {word}; while [ $LOGSTEP_TASK = 2 ] && [ ! -e go ]; do sleep 0.1; done; sleep 0.1; sed s/^/{word}/"
    );
    job.write("three", "1\n2\n3\n");
    let mut command = job.command("/usr/bin/env");
    command.args(wrapper).args(["logstep", "stream", "--input", "three", "--task-lines", "1"]);
    command.args(["--map", &map, "--output", "out", "--overwrite"]).args(SMALL.split(' '));
    command.args(["--host-path", word]);
    let host = Host::spawn(&mut command, job.path(&format!("{word}.log")));
    wait_until("it has saved", || job.path(word).exists() && job.count("saved_tasks") == 2);
    assert!(host.stderr().contains("`logstep undo` takes that back"), "{}", host.stderr());
    host
}

/// Checks that the first command finishes without doing again what it had `saved`.
#[track_caller]
fn assert_resumes(job: &Job, saved: usize) {
    assert!(job.count("saved_tasks") >= saved);
    let attempts = job.attempts().len();
    job.allow_all();
    job.finish([job.start(SMALL)]);
    assert!(job.tasks_since(attempts) <= TASKS - saved);
}

#[test]
fn a_paused_job_is_left_alone_by_any_other_command() {
    for hosts in [1, 2] {
        let (mut job, paused) = half_done(hosts);
        paused.iter().for_each(|host| host.signal_all(Signal::STOP));
        job.set("--map", "cat");
        for how in [SMALL, "--dry-run", "--serial"] {
            job.run(&format!("--overwrite {how}"))
                .assert_refused(&["is paused at", "stop it first"]);
        }
        assert_eq!(job.status()["state"], "running");
        paused.iter().for_each(|host| host.signal_all(Signal::CONT));
        job.allow_all();
        job.finish(paused);
    }
}

#[test]
fn a_job_that_was_only_paused_on_other_machines_gets_its_work_back() {
    if !machine::have_root() {
        return;
    }
    let (job, paused) = half_done(2);
    paused.iter().for_each(|host| host.signal_all(Signal::STOP));
    let saved = job.count("saved_tasks");
    let mistake = overwrite(&job, &ON_ANOTHER_MACHINE, "new");
    job.sh("logstep undo out && touch go");
    mistake.wait().assert_refused(&["`logstep undo` has taken this run back"]);
    paused.into_iter().for_each(Host::kill);
    assert_resumes(&job, saved);
}

#[test]
fn a_silent_job_that_is_out_of_reach_keeps_its_work_until_the_user_says_that_it_is_dead() {
    if !machine::have_root() {
        return;
    }
    let (mut job, paused) = half_done(1);
    paused.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.set("--map", "cat");
    let script = r#"hostname elsewhere && ip link set lo up && exec "$@""#;
    let elsewhere = ["unshare", "--net", "--uts", "sh", "-c", script, "sh"];
    let start = |how| job.start_under(&elsewhere, &format!("--overwrite {SMALL} {how}"));
    start("--dry-run").wait().assert_refused(&["may be only paused"]);
    let refused = start("").wait();
    refused.assert_refused(&["may be only paused"]);
    assert!(job.count("saved_tasks") > 5);
    paused.into_iter().for_each(Host::kill);
    job.sh(refused.stderr.split('`').nth(1).unwrap());
    job.finish([start("")]);
}

#[test]
fn so_does_one_behind_a_firewall_that_rejects_the_knock() {
    if !machine::have_root() {
        return;
    }
    let (mut job, paused) = half_done(2);
    paused.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.set("--map", "cat");
    let script = r#"ip link set lo up && nft 'add table ip wall;
        add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in ip protocol tcp reject' && exec "$@""#;
    let behind_it = ["unshare", "--net", "sh", "-c", script, "sh"];
    let refused = job.start_under(&behind_it, &format!("--overwrite {SMALL}")).wait();
    refused.assert_refused(&["may be only paused"]);
    assert!(job.count("saved_tasks") > 5);
}

#[test]
fn a_paused_job_of_one_host_is_left_alone_by_another_machine_of_its_name() {
    if !machine::have_root() {
        return;
    }
    let (mut job, paused) = half_done(1);
    paused.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.set("--map", "cat");
    let ended = job.start_under(&ON_ANOTHER_MACHINE, &format!("--overwrite {SMALL}")).wait();
    ended.assert_refused(&["may be only paused"]);
    assert!(job.count("saved_tasks") > 5);
}

/// A heartbeat that is gone is the user's word that the job is dead.
#[test]
fn a_wrong_mount_that_hides_its_heartbeat_does_not_stand_for_that_word() {
    if !machine::have_root() {
        return;
    }
    let (mut job, paused) = half_done(1);
    paused.iter().for_each(|host| host.signal_all(Signal::STOP));
    job.set("--map", "cat");
    let script = r#"hostname elsewhere && ip link set lo up && exec "$@""#;
    let elsewhere = ["unshare", "--net", "--uts", "--mount", "sh", "-c", script, "sh"];
    let host = job.start_under(&elsewhere, "--overwrite --threads 1 --suspect-after 60s");
    wait_until("it watches the job", || host.stderr().contains("first watches it"));
    job.sh(&format!(r#"nsenter -t {} -m mount -t tmpfs none "$PWD/out.state""#, host.pid()));
    host.wait().assert_refused(&["mounts"]);
    assert!(job.count("saved_tasks") > 5);
}

/// So a command of one host that only starts late cannot be refused.
#[test]
fn a_rule_that_is_changed_back_replaces_the_finished_job() {
    let mut job = Job::grouping(b"a\n").args(["--overwrite", "--map", ""]);
    for word in ["old", "new", "old"] {
        job.set("--map", &format!("sed s/a/{word}/"));
        job.run("").assert_success();
        assert_eq!(job.sh("cat out/part-*").trim(), word);
    }
}

#[test]
fn a_host_that_was_held_up_as_it_started_does_not_replace_a_newer_job_that_has_finished() {
    let mut job = Job::grouping(b"a\n").args(["--overwrite", "--map", "sed s/a/old/"]);
    job.write("hold", "");
    let late = job.start_faulty(Calls::first("mkdir", "*/out.state"), Fault::Hold, "");
    wait_until("it waits for storage", || job.matching_calls() > 0);
    job.set("--map", "cat");
    job.finish([job.start("")]);
    job.sh("rm hold");
    late.wait().assert_refused(&["since this one was started"]);
    job.assert_answer();
}

#[test]
fn each_of_several_overwrites_is_undone_in_turn() {
    let (job, hosts) = half_done(1);
    hosts.into_iter().for_each(Host::kill);
    let saved = job.count("saved_tasks");
    // A new leader sweeps away all that it need not keep.
    let first = overwrite(&job, &[], "first");
    let epoch = job.count("epoch");
    first.nodes()[0].signal(Signal::KILL);
    wait_until("there is a new epoch", || job.count("epoch") > epoch);
    first.kill();
    overwrite(&job, &[], "second").kill();

    assert!(job.sh("logstep undo out 2>&1").contains("2 tasks are saved again"));
    job.run(SMALL).assert_refused(&["--map", "first"]);
    job.sh("logstep undo out");
    assert!(job.sh("! logstep undo out 2>&1").contains("no --overwrite has discarded"));
    assert_resumes(&job, saved);
}

#[test]
fn the_discarded_work_goes_once_the_new_output_is_in_place() {
    let (mut job, hosts) = half_done(1);
    hosts.into_iter().for_each(Host::kill);
    job.set("--map", "cat");
    job.finish([job.start(&format!("{SMALL} --overwrite"))]);
    assert_eq!(job.sh("find out.state -name '*.pack' -o -name '*.manifest'"), "");
    assert!(job.sh("! logstep undo out 2>&1").contains("is finished"));
}

#[test]
fn the_overwrite_of_a_finished_job_is_undone_though_undo_is_killed() {
    let (job, hosts) = half_done(1);
    job.allow_all();
    job.finish(hosts);
    let attempts = job.attempts().len();
    for (word, unwritten) in [("first", 0), ("second", 1), ("third", 2)] {
        let mistake = overwrite(&job, &[], word);
        job.sh("logstep undo out && touch go");
        mistake.wait().assert_code(1);
        job.sh("rm go");
        if unwritten > 0 {
            job.remove_spares();
            job.sh(&format!(
                "rm $(ls out.state/log/[0-9]* | tail -n {unwritten}) && logstep undo out"
            ));
        }
        assert_eq!(job.status()["state"], "complete");
        job.finish([job.start(SMALL)]);
        assert_eq!(job.attempts().len(), attempts);
        assert!(job.sh("! logstep undo out 2>&1").contains("is finished"));
    }
}

#[test]
fn an_undo_that_may_be_meant_for_a_refused_overwrite_takes_back_no_older_one() {
    let (mut job, hosts) = half_done(1);
    hosts.into_iter().for_each(Host::kill);
    overwrite(&job, &[], "intended").kill();
    job.set("--input", "mistyped");
    job.run(&format!("{SMALL} --overwrite")).assert_refused(&["mistyped"]);
    assert!(job.sh("! logstep undo out 2>&1").contains("was refused"));
    assert_eq!(job.count("saved_tasks"), 2);
    job.sh("logstep undo out");
    assert!(job.count("saved_tasks") > 5);
}

#[test]
fn a_late_host_with_the_earlier_command_does_not_replace_the_newer_job() {
    let (job, hosts) = half_done(1);
    hosts.into_iter().for_each(Host::kill);
    overwrite(&job, &[], "newer").kill();
    job.allow_all();
    job.run(&format!("{SMALL} --overwrite")).assert_refused(&["has replaced this command", "undo"]);
    assert_eq!(job.count("saved_tasks"), 2);
    job.sh("logstep undo out");
    assert_resumes(&job, 6);
}

#[test]
fn a_command_that_follows_half_an_undo_says_how_to_finish_that() {
    let mut job = Job::grouping(b"a\n").args(["--overwrite", "--map", "cat"]);
    job.run("").assert_success();
    job.set("--map", "false");
    job.run("").assert_code(1);
    job.sh("logstep undo out && rm $(ls out.state/log/[0-9]* | tail -n 1)");
    job.remove_spares();
    job.run("").assert_refused(&["an undo was cut short"]);
    job.sh("logstep undo out");
    job.set("--map", "cat");
    job.finish([job.start("")]);
}
