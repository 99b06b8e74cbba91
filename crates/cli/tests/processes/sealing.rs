//! Damage at the last moment: the output is sealed, and not yet in place.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use rustix::fs::{Mode, OFlags};
use tempfile::TempDir;

use crate::harness::{
    Host, Job, MIB, Signal, data,
    file_faults::{Calls, Fault},
    wait_until,
};

const OPTIONS: &str = "--threads 1 --save-every 100ms";

const OVERWRITE: &str = "printf damage | dd conv=notrunc bs=1 seek=9 of=$file";
const DAMAGES: [&str; 4] = [OVERWRITE, "truncate -s -1 $file", "echo more >>$file", "rm $file"];

/// Holds the leader up after the seal. It then reads the whole log for the report, and finds a pipe
/// in the place of a record that nobody else needs any more.
struct Gate {
    pipe: fs::File,
    record: Vec<u8>,
}

impl Gate {
    /// Lets a job that has been held up since its second phase run on to the gate.
    fn reach(job: &Job, go_on: impl FnOnce()) -> Self {
        let path = PathBuf::from(job.sh("ls $PWD/out.state/log/[0-9]* | sed -n 2p").trim());
        let record = fs::read(&path).unwrap();
        job.sh(&format!("cd out.state; mkfifo pipe; cp {0} record; mv pipe {0}", path.display()));
        go_on();
        // The leader reads to the end, so no command that is started meanwhile may inherit it.
        let (flags, mut pipe) = (OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, None);
        wait_until("the leader reads the log", || {
            pipe = rustix::fs::open(&path, flags, Mode::empty()).ok();
            pipe.is_some()
        });
        // The host reads the log too, for its report of the running job, and may have come first.
        wait_until("the reader is a node", || is_open_in_a_node(job, &path));
        fs::rename(job.state().join("record"), path).unwrap();
        job.assert_no_output();
        Self { pipe: pipe.unwrap().into(), record }
    }

    fn open(mut self) {
        self.pipe.write_all(&self.record).unwrap();
    }
}

fn is_open_in_a_node(job: &Job, file: &Path) -> bool {
    let [file, home] = [file, &job.path("")].map(|it| fs::canonicalize(it).unwrap());
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let is_node = |process: &PathBuf| {
        let variables = fs::read(process.join("environ")).unwrap_or_default();
        variables.split(|&byte| byte == 0).any(|it| it.starts_with(b"LOGSTEP_NODE="))
    };
    // Reading a process's variables waits for a lock of that process, so other tests' are left out.
    let is_the_jobs = |it: &PathBuf| fs::read_link(it.join("cwd")).is_ok_and(|cwd| cwd == home);
    let mut descriptors = entries("/proc".into())
        .filter(is_the_jobs)
        .filter(is_node)
        .flat_map(|it| entries(it.join("fd")));
    descriptors.any(|descriptor| fs::read_link(descriptor).is_ok_and(|target| target == file))
}

/// A `stream` job on two hosts, at the gate.
fn sealed_job() -> (Job, Vec<Host>, Gate) {
    let job = Job::paced(&data::skewed(2 * MIB), 12).unbatched();
    job.allow(4);
    let hosts = job.start_hosts(&[1, 2], OPTIONS);
    job.await_saved_over(0);
    job.allow(8);
    job.await_saved_over(4);
    let gate = Gate::reach(&job, || job.allow_all());
    (job, hosts, gate)
}

fn damage(job: &Job, name: &str, how: &str) {
    job.sh(&format!("file=$(ls out.state/out/*.staging/{name}) && {how}"));
}

#[test]
fn a_part_that_is_damaged_after_the_seal_is_made_again() {
    for how in DAMAGES {
        let (job, hosts, gate) = sealed_job();
        damage(&job, "part-00001", how);
        gate.open();
        job.finish(hosts);
        assert_eq!(job.status()["state"], "complete");
        assert!(!job.state().join("out").exists());
    }
}

#[test]
fn a_sealed_folder_that_is_deleted_is_made_again() {
    let (job, hosts, gate) = sealed_job();
    job.sh("rm -r out.state/out/*.staging");
    gate.open();
    job.finish(hosts);
}

#[test]
fn a_stray_file_keeps_the_folder_from_being_published() {
    let (job, hosts, gate) = sealed_job();
    job.sh("cd out.state/out/*.staging && echo stray >part-99999");
    gate.open();
    hosts.into_iter().for_each(|host| host.wait().assert_refused(&["part-99999"]));
    job.assert_no_output();
    job.sh("rm out.state/out/*.staging/part-99999");
    job.finish([job.start("--nodes 1")]);
}

#[test]
fn the_output_has_no_second_name_when_it_is_last_checked() {
    let (job, hosts, gate) = sealed_job();
    assert_eq!(job.sh("find out.state/out -type f -links +1"), "");
    gate.open();
    job.finish(hosts);
}

#[test]
fn a_survivor_finds_damage_that_the_leader_did_not_live_to_see() {
    let (job, mut hosts, _gate) = sealed_job();
    damage(&job, "part-00001", OVERWRITE);
    hosts.remove(0).kill();
    job.finish(hosts);
}

/// The last check may read the whole output, so thousands of hosts must not make it at once.
#[test]
fn survivors_take_turns_to_publish() {
    let (job, mut hosts, _gate) = sealed_job();
    hosts.remove(0).kill();
    job.finish(hosts);
    job.sh("test -e out.state/reruns/*/1/verdict");
}

#[test]
fn so_does_the_next_launch_even_if_the_date_hides_it() {
    let (job, hosts, _gate) = sealed_job();
    hosts.iter().for_each(|host| host.signal_all(Signal::STOP));
    hosts.into_iter().for_each(Host::kill);
    damage(&job, "part-00001", &format!("cp -p $file old && {OVERWRITE} && touch -r old $file"));
    job.finish([job.start("--nodes 2")]);
}

#[test]
fn a_leader_whose_seal_was_withdrawn_by_another_launch_goes_on() {
    let (job, hosts, gate) = sealed_job();
    damage(&job, "part-00001", OVERWRITE);
    let second = job.start("--nodes 1");
    let is_withdrawn = || !job.sh("find out.state/out -name '*.withdrawn'").is_empty();
    wait_until("the folder is withdrawn", is_withdrawn);
    assert_eq!(job.status()["state"], "running");
    gate.open();
    job.finish(hosts.into_iter().chain([second]));
}

#[test]
fn a_vcf_that_is_damaged_after_the_seal_is_joined_again() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 4 --genome-size 300k --depth 20 --task-pairs 500");
    let host = job.start(&format!("--nodes 1 {OPTIONS}"));
    // Paused for each look, so that it cannot finish first.
    wait_until("two phases are saved", || {
        host.signal_all(Signal::STOP);
        let saved = job.sh("ls out.state/log/[0-9]* | wc -l").trim().parse::<u32>().unwrap() > 2;
        if !saved {
            host.signal_all(Signal::CONT);
        }
        saved
    });
    let gate = Gate::reach(&job, || host.signal_all(Signal::CONT));
    damage(&job, "cohort.vcf.gz", OVERWRITE);
    gate.open();
    job.finish([host]);
    job.sh("test ! out/cohort.vcf.gz -nt out/cohort.vcf.gz.tbi");
}

#[test]
fn status_says_that_a_new_launch_is_at_the_last_check() {
    let job = Job::grouping(&data::keyed(5 * MIB, |_, _| "key".into()));
    let _killed =
        job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, "--nodes 1").wait();
    job.sh("ln -s $(ls -S out.state/out/*.staging/part-* | sed -n 1p) R1; touch hold");
    let host = job.start_under(&["env", &job.preload("held_reads")], "--nodes 1");
    wait_until("status names the last check", || {
        let status = job.status();
        let cause = status["waiting_for"].as_str().unwrap_or_default();
        status["state"] == "running" && cause.contains("the last check of the output")
    });
    job.sh("rm hold");
    job.finish([host]);
}

#[test]
fn a_cached_listing_that_lacks_a_file_is_no_damage() {
    let job = Job::grouping(b"b\na\n");
    job.finish([job.start_under(&["env", &job.preload("early_listings")], "--nodes 1")]);
}

#[test]
fn a_commit_that_a_later_epoch_has_cleared_away_does_not_end_that_epoch() {
    let (job, hosts) = (Job::numbered(2, "", ""), Job::loopback_hosts(2));
    let options = |index| format!("{hosts} --host-index {index} --nodes 1 --start-wait 5m");
    job.write("hold", "");
    // Each epoch is held as it writes its list.
    let lists = Calls { name: "open64", path: "*.staging/checksums.tsv", numbers: 1..=2 };
    let leader = job.start_faulty(lists, Fault::Hold, &options(0));
    let other = job.start(&options(1));
    wait_until("the first epoch is held", || job.matching_calls() == 1);
    other.kill();
    let is_swept = || job.sh("ls out.state/out | grep -c staging") == "1\n";
    wait_until("the second has swept its folder", || job.matching_calls() == 2 && is_swept());
    job.sh("rm hold");
    job.finish([leader]);
}
