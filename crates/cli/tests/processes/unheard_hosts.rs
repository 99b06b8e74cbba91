//! Hosts that lack a mount make no output while one that has it has done no task, is silent, or has yet to start.

use crate::{
    harness::{Host, Job, Signal, machine, wait_until},
    views::{BARREN, start_without, two_folders},
};

const UNHEARD: &str = "has not said what it finds there";

/// Starts the last of a `list` of hosts, and pauses it before it has met another.
fn paused(job: &Job, list: &str, last: usize, hidden: &str) -> Host {
    let host = start_without(job, hidden, &format!("{list} --host-index {last} --start-wait 5m"));
    let table = format!("ls {}/mounts/host-{last}-of-? 2>&- | cat", job.state().display());
    wait_until("it has started", || !job.sh(&table).is_empty() && !host.nodes().is_empty());
    host.signal_all(Signal::STOP);
    host
}

/// Starts the first two of a `list`, with the folder `bare` in the place of `in/b`.
fn blind_pair(job: &Job, list: &str) -> [Host; 2] {
    let outer = ["unshare", "--mount", "sh", "-c", r#"mount --bind bare in/b && exec "$@""#, "sh"];
    [0, 1].map(|it| job.start_under(&outer, &format!("{list} --host-index {it} --start-wait 2s")))
}

fn list_of(hosts: usize) -> String {
    format!("{} --threads 1", Job::loopback_hosts(hosts))
}

#[test]
fn a_marker_does_not_pass_for_input_while_a_named_host_has_yet_to_start() {
    if !machine::have_root() {
        return;
    }
    let jobs =
        ["touch bare/nothing", "echo 'See the admins' >bare/NOT_MOUNTED.txt"].map(|marker| {
            let job = two_folders("cat");
            job.sh(&format!("mkdir bare; {marker}"));
            (blind_pair(&job, &list_of(3)), job)
        });
    for (hosts, job) in jobs {
        hosts.into_iter().for_each(|it| it.wait().assert_refused(&BARREN[..1]));
        job.assert_no_output();
    }
}

#[test]
fn a_paused_hosts_mount_counts_whatever_the_others_find_in_its_place() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (two_folders("cat"), list_of(3));
    job.sh("mkdir bare; seq 3 >bare/stray");
    let sound = paused(&job, &list, 2, "");
    blind_pair(&job, &list).into_iter().for_each(|it| it.wait().assert_refused(&[UNHEARD, "in/b"]));
    job.assert_no_output();
    sound.kill();
    job.sh("rm results/out.state/mounts/host-*");
    blind_pair(&job, &list).into_iter().for_each(|it| it.wait().assert_success());
}

#[test]
fn a_dead_hosts_mount_does_not_count_if_the_job_has_no_use_for_it() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (two_folders("cat"), list_of(2));
    job.sh("mkdir unrelated");
    paused(&job, &list, 1, "unrelated").kill();
    job.finish([job.start(&format!("{list} --host-index 0 --start-wait 100ms"))]);
}

#[test]
fn nor_does_it_once_that_host_has_been_found_to_lack_inputs() {
    if !machine::have_root() {
        return;
    }
    let job = two_folders("until [ -e go ]; do sleep 0.1; done; cat");
    let mut hosts = crate::views::start(&job, 3, (&[2], "in/b"), "");
    let blind = hosts.remove(2);
    wait_until("it is excluded", || blind.stderr().contains("is excluded"));
    blind.kill();
    job.write("go", "");
    job.finish(hosts);
}

/// Its only task adds the file `notes/all` by way of a link, if there is one.
fn job_with_notes() -> Job {
    let job = Job::numbered(1, "until [ -e go ]; do sleep 0.1; done; cat link", "");
    job.sh("mkdir notes; echo note >notes/all; ln -s notes/all link");
    job.args(["--host-path", "go", "--task-timeout", "1h"]).comparing()
}

#[test]
fn a_sound_host_is_heard_though_it_has_not_come_to_the_file() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (job_with_notes(), list_of(2));
    let options = |index| format!("{list} --host-index {index} --start-wait 100ms");
    let blind = start_without(&job, "notes", &options(0));
    wait_until("it has the only task", || !job.attempts().is_empty());
    let _sound = job.start(&options(1));
    wait_until("the other has joined", || job.sh("cat host-*.log").contains("2 hosts"));
    job.write("go", "");
    blind.wait().assert_refused(&["the hosts see different files", "link"]);
}

#[test]
fn or_though_it_has_died_before_the_job_began() {
    if !machine::have_root() {
        return;
    }
    let (job, list) = (job_with_notes(), list_of(2));
    paused(&job, &list, 1, "").kill();
    job.write("go", "");
    let blind = start_without(&job, "notes", &format!("{list} --host-index 0 --start-wait 100ms"));
    blind.wait().assert_refused(&[UNHEARD, "notes"]);
    job.assert_no_output();
}

#[test]
fn a_host_with_a_scratch_folder_of_its_own_may_work_and_then_die() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(200, "rm -f scratch/index; [ -e go ] || sleep 0.2", "");
    let job = job.args(["--host-path", "go"]).comparing();
    job.sh("mkdir scratch");
    let mut hosts = crate::views::start(&job, 3, (&[2], "scratch"), "");
    wait_until("it has done a task", || {
        job.sh("echo out.state/mounts/heard-*").split(' ').count() > 1
    });
    hosts.remove(2).kill();
    job.write("go", "");
    job.finish(hosts);
}
