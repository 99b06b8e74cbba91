//! Each kind of fault by itself, on the rig. The rest go on without waiting for it to heal.

use crate::harness::{Host, Job, MIB, Rig, Signal, data, ms, wait_until};
use std::path::PathBuf;

const HOSTS: usize = 4;
const TASKS: usize = 120;
const OPTIONS: &str = "--nodes 2 --threads 1 --memory 64MiB --save-every 300ms --suspect-after 2s";

/// A job with all its hosts at work, held up at a known point.
struct Scene {
    hosts: Vec<Host>,
    job: Job,
    rig: Rig,
}

/// Where the job is when the fault strikes.
#[derive(Clone, Copy)]
enum Moment {
    Mapping,
    Reducing,
}

impl Scene {
    fn new(moment: Moment, hosts: usize) -> Option<Self> {
        let rig = Rig::up(HOSTS)?;
        let mut job = Job::paced(&data::skewed(8 * MIB), TASKS).args(["--share", "expected"]);
        job.store_in(&rig.shared());
        job.write("hold", "");
        job.allow(30);
        let options = format!("{OPTIONS} --start-wait 3s");
        let hosts: Vec<_> = (0..hosts).map(|host| rig.start(&job, host, &options)).collect();
        job.await_saved_over(0);
        let scene = Self { hosts, job, rig };
        scene.await_live_nodes(2 * scene.hosts.len());
        if let Moment::Reducing = moment {
            scene.job.allow_all();
            wait_until("a reducer runs", || scene.job.path("reducing").exists());
        }
        Some(scene)
    }

    #[track_caller]
    fn await_live_nodes(&self, nodes: usize) {
        wait_until(&format!("{nodes} nodes are live"), || self.job.count("live_nodes") == nodes);
    }

    /// Lets the job go, and waits for the right output with the fault still in place.
    #[track_caller]
    fn complete(&self) {
        self.job.allow_all();
        self.job.sh("rm hold");
        wait_until("the output appears", || self.job.output().exists());
        self.job.assert_answer();
    }

    /// Ends the fault. Every host, however long it was away, then exits with 0 and spoils nothing.
    #[track_caller]
    fn heal(self) {
        self.rig.act("heal");
        self.hosts.iter().for_each(|host| host.signal_all(Signal::CONT));
        self.job.finish(self.hosts);
    }
}

/// Strikes once while the job maps, and in a second job while it reduces.
fn survives(fault: impl Fn(&mut Scene)) {
    for moment in [Moment::Mapping, Moment::Reducing] {
        let Some(mut scene) = Scene::new(moment, HOSTS) else { return };
        fault(&mut scene);
        scene.complete();
        scene.heal();
    }
}

#[test]
fn the_first_host_is_killed() {
    survives(|scene| scene.hosts.remove(0).kill());
}

#[test]
fn a_killed_hosts_links_to_the_shared_files_are_gone_once_the_job_is_complete() {
    let job = Job::paced(&data::skewed(MIB), 20).args(["--share", "expected"]);
    job.allow(0);
    let mut hosts = job.start_hosts(&[1, 1, 1], "--threads 1 --suspect-after 60s");
    wait_until("every host is at work", || job.attempts().len() >= 3);
    let links_of = |host: &Host| {
        let open = job.sh(&format!("readlink /proc/{}/fd/* | grep /logstep-shared-", host.pid()));
        PathBuf::from(open.trim())
    };
    let folders = Vec::from_iter(hosts.iter().map(links_of));
    assert!(folders.iter().all(|folder| folder.join("expected").is_symlink()));
    let killed = hosts.remove(0);
    killed.signal(Signal::KILL);
    job.allow_all();
    job.finish(hosts);
    wait_until("the links are gone", || !folders.iter().any(|folder| folder.exists()));
}

#[test]
fn but_nothing_goes_with_them_that_is_in_a_folder_of_a_like_name() {
    let job = Job::paced(&data::skewed(MIB), 20);
    job.allow(0);
    let host = job.start("--threads 1");
    wait_until("it is at work", || !job.attempts().is_empty());
    let open = job.sh(&format!("readlink /proc/{}/fd/* | grep /logstep-shared-", host.pid()));
    let links = PathBuf::from(open.trim());
    // Any account can see the mark, and give a folder this name.
    let (_, mark) = open.trim().rsplit_once('-').unwrap();
    let planted = links.with_file_name(format!("logstep-shared-0-{mark}")).display().to_string();
    let draft = links.with_file_name(format!("logstep-draft-{mark}")).display().to_string();
    job.sh(&format!("mkdir -p {draft}/private; touch {draft}/private/data; mv {draft} {planted}"));
    host.signal(Signal::KILL);
    let guards = format!("grep -lszx 'LOGSTEP_RU[N]={mark}' /proc/[0-9]*/cmdline; true");
    wait_until("its guard is done", || job.sh(&guards).is_empty());
    job.sh(&format!("rm {planted}/private/data && rm -r {planted}"));
}

#[test]
fn nor_a_link_in_a_folder_to_which_that_name_leads_a_moment_later() {
    let job = Job::paced(&data::skewed(MIB), 20);
    job.allow(0);
    job.sh("mkdir bin inputs; ln -s data inputs/lane");
    let wrapper = ["sh", "-c", r#"PATH=$PWD/bin:$PATH exec "$@""#, "sh"];
    let host = job.start_under(&wrapper, "--threads 1");
    wait_until("it is at work", || !job.attempts().is_empty());
    let open = job.sh(&format!("readlink /proc/{}/fd/* | grep /logstep-shared-", host.pid()));
    let (_, mark) = open.trim().rsplit_once('-').unwrap();
    let planted = PathBuf::from(open.trim()).with_file_name(format!("logstep-shared-0-{mark}"));
    let (planted, inputs) = (planted.display(), job.path("inputs"));
    // The name is swapped after every check, just as the guard deletes.
    let swap = format!("mv {planted} {planted}.old; ln -s {} {planted}", inputs.display());
    let rm = job.sh("command -v rm");
    let script = format!("#!/bin/sh\ncase $2 in */lane) {swap};; esac\n{} \"$@\"\n", rm.trim());
    job.write("rm.txt", script);
    // Any host that starts meanwhile would sweep it away, were it not locked.
    let draft = planted.to_string().replace("logstep-shared-", "logstep-draft-");
    job.sh(&format!("install rm.txt bin/rm; mkdir {draft}; ln -s data {draft}/lane"));
    let lock = std::fs::File::open(&draft).unwrap();
    lock.lock().unwrap();
    job.sh(&format!("mv {draft} {planted}"));
    host.signal(Signal::KILL);
    let guards = format!("grep -lszx 'LOGSTEP_RU[N]={mark}' /proc/[0-9]*/cmdline; true");
    wait_until("its guard is done", || job.sh(&guards).is_empty());
    job.sh(&format!("rm -r {planted} {planted}.old"));
    assert!(inputs.join("lane").is_symlink());
}

#[test]
fn all_hosts_but_the_last_are_killed() {
    survives(|scene| scene.hosts.drain(..HOSTS - 1).for_each(Host::kill));
}

#[test]
fn the_first_host_is_paused_until_the_job_is_over() {
    survives(|scene| scene.hosts[0].signal_all(Signal::STOP));
}

#[test]
fn one_node_is_paused() {
    survives(|scene| scene.hosts[2].nodes()[1].signal(Signal::STOP));
}

#[test]
fn a_host_is_cut_off_from_everything() {
    survives(|scene| drop(scene.rig.act("cut 0 1,2,3,fs")));
}

#[test]
fn it_ends_as_the_others_did_though_the_input_is_gone_by_then() {
    let Some(mut scene) = Scene::new(Moment::Mapping, HOSTS) else { return };
    scene.rig.act("cut 3 0,1,2");
    scene.await_live_nodes(6);
    let late = scene.hosts.remove(3);
    late.signal_all(Signal::STOP);
    scene.complete();
    scene.job.finish(scene.hosts);
    scene.job.sh("mv expected archived");
    late.signal_all(Signal::CONT);
    late.wait().assert_success();
}

#[test]
fn the_first_host_is_cut_off_from_storage_alone() {
    survives(|scene| drop(scene.rig.act("cut 0 fs")));
}

#[test]
fn another_host_is_cut_off_from_storage_alone() {
    survives(|scene| drop(scene.rig.act("cut 2 fs")));
}

#[test]
fn a_host_hears_but_is_not_heard() {
    survives(|scene| drop(scene.rig.act("mute 0 1,2,3")));
}

#[test]
fn two_hosts_cannot_reach_each_other_but_reach_the_rest() {
    survives(|scene| drop(scene.rig.act("cut 1 2")));
}

#[test]
fn the_cluster_is_cut_in_halves_that_both_reach_storage() {
    survives(|scene| drop(scene.rig.act("cut 0,1 2,3")));
}

#[test]
fn the_larger_side_of_a_cut_goes_on_undisturbed_and_the_other_rejoins() {
    let Some(scene) = Scene::new(Moment::Mapping, HOSTS) else { return };
    scene.rig.act("cut 0 1,2,3");
    scene.await_live_nodes(6);
    let epoch = scene.job.count("epoch");
    std::thread::sleep(ms(8000));
    assert_eq!((scene.job.count("epoch"), scene.job.count("live_nodes")), (epoch, 6));
    scene.rig.act("heal");
    scene.await_live_nodes(8);
    scene.complete();
    scene.heal();
}

#[test]
fn a_killed_node_is_restarted_and_the_survivors_keep_their_unsaved_work() {
    let job = Job::paced(&data::skewed(MIB), 100);
    job.allow(80);
    let host = job.start("--nodes 8 --threads 1 --save-every 1h --suspect-after 60s");
    wait_until("every node is held up", || job.attempts().len() >= 88);
    let (epoch, attempts) = (job.count("epoch"), job.attempts().len());
    host.nodes()[0].signal(Signal::KILL);
    wait_until("it is back", || job.count("epoch") > epoch && job.count("live_nodes") == 8);
    job.allow_all();
    job.finish([host]);
    let again = job.tasks_since(attempts);
    assert!(again < 70, "{again} tasks ran after the loss of one node in eight");
}

#[test]
fn the_jobs_counters_count_each_task_once_though_leaders_die() {
    let job = Job::new().args(["counting"]);
    job.sh("seq 0 99 >expected");
    let mut hosts = job.start_hosts(&[1, 1, 1], "--threads 1 --save-every 500ms");
    for _ in 0..2 {
        job.await_saved_over(job.count("saved_tasks").min(99));
        std::thread::sleep(ms(300));
        hosts.remove(0).kill();
    }
    job.finish(hosts);
    let report = job.sh("cat out.state/report.json");
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["all_launches"]["counters"]["tasks"], 100);
}

#[test]
fn a_host_that_never_starts_is_left_out_and_a_late_one_joins() {
    let Some(mut scene) = Scene::new(Moment::Mapping, 2) else { return };
    scene.hosts.push(scene.rig.start(&scene.job, 3, OPTIONS));
    scene.await_live_nodes(6);
    scene.complete();
    scene.heal();
}

#[test]
fn a_woken_host_and_a_restarted_one_take_work_again() {
    let Some(mut scene) = Scene::new(Moment::Mapping, HOSTS) else { return };
    scene.hosts[0].signal_all(Signal::STOP);
    scene.hosts.remove(2).kill();
    scene.await_live_nodes(4);
    scene.hosts[0].signal_all(Signal::CONT);
    scene.hosts.push(scene.rig.start(&scene.job, 2, OPTIONS));
    scene.await_live_nodes(8);
    scene.complete();
    scene.heal();
}

#[test]
fn a_stalled_file_server_is_a_delay() {
    for moment in [Moment::Mapping, Moment::Reducing] {
        let Some(scene) = Scene::new(moment, HOSTS) else { return };
        scene.rig.act("stall");
        scene.job.allow_all();
        scene.job.sh("rm hold");
        std::thread::sleep(ms(12_000));
        scene.heal();
    }
}

#[test]
fn the_same_job_started_twice_commits_once() {
    let Some(mut scene) = Scene::new(Moment::Mapping, 2) else { return };
    let epoch = scene.job.count("epoch");
    scene.hosts.push(scene.rig.start_alone(&scene.job, 3, OPTIONS));
    std::thread::sleep(ms(8000));
    assert!(scene.job.count("epoch") <= epoch + 1, "they take turns: {}", scene.job.status());
    scene.complete();
    scene.heal();
}

#[test]
fn a_task_that_fails_while_its_node_is_out_of_touch_counts_once() {
    let map =
        "echo >>ran; until [ -e fail ]; do sleep 0.1; done; cat; ! mkdir failed-$LOGSTEP_TASK";
    let job = Job::grouping(&data::skewed(MIB)).args(["--task-size", "256KiB", "--map", map]);
    let host = job.start("--nodes 2 --threads 1 --suspect-after 2s");
    let attempts = || job.sh("cat ran || true").len();
    wait_until("both nodes are held up", || attempts() == 2);
    // With their host paused too, nobody replaces the node that stops the ticks.
    let paused = &host.nodes()[0];
    host.signal(Signal::STOP);
    paused.signal(Signal::STOP);
    std::thread::sleep(ms(2000));
    job.write("fail", "");
    std::thread::sleep(ms(1000));
    host.signal_all(Signal::CONT);
    job.finish([host]);
}
