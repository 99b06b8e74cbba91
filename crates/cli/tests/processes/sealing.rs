//! Damage at the last moment: the output is sealed, and not yet in place.

use std::{fs, path::PathBuf};

use tempfile::TempDir;

use crate::harness::{
    Host, Job, MIB, Signal, data,
    file_faults::{Calls, Fault},
    procfs, wait_until,
};

const OPTIONS: &str = "--threads 1 --save-every 100ms";

const OVERWRITE: &str = "printf damage | dd conv=notrunc bs=1 seek=9 of=$file";
const DAMAGES: [&str; 4] = [OVERWRITE, "truncate -s -1 $file", "echo more >>$file", "rm $file"];

/// Holds the leader up after the seal, as its last check is about to read the list of checksums.
struct Gate(PathBuf);

impl Gate {
    /// Starts the host that is to lead.
    fn start_leader(job: &Job, options: &str) -> Host {
        job.write("hold", "");
        job.start_faulty(Calls::first("pread64", "*.staging/checksums.tsv"), Fault::Hold, options)
    }

    fn reach(job: &Job) -> Self {
        wait_until("the leader is at the gate", || job.matching_calls() > 0);
        assert!(job.state().join("report.json").exists(), "that comes after the seal");
        job.assert_no_output();
        Self(job.path("hold"))
    }

    fn open(self) {
        fs::remove_file(self.0).unwrap();
    }
}

/// A `stream` job on two hosts, at the gate.
fn sealed_job() -> (Job, Vec<Host>, Gate) {
    let mut job = Job::paced(&data::skewed(2 * MIB), 12).unbatched();
    // The paced one would wait for the gate's file.
    job.set("--reduce", "cat");
    job.allow(4);
    let list = Job::loopback_hosts(2);
    let options = |index| {
        format!("{list} --host-index {index} --nodes {} --start-wait 5m {OPTIONS}", index + 1)
    };
    let hosts = vec![Gate::start_leader(&job, &options(0)), job.start(&options(1))];
    job.await_saved_over(0);
    job.allow(8);
    job.await_saved_over(4);
    job.allow_all();
    let gate = Gate::reach(&job);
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
fn the_nodes_share_the_last_check_of_many_files_and_damage_in_one_is_still_found() {
    for how in [None, Some(OVERWRITE), Some("rm $file")] {
        let map = "cd $LOGSTEP_OUT; for n in $(seq 260); do echo $n >$LOGSTEP_TASK-$n; done";
        let job = Job::numbered(4, map, "");
        let list = Job::loopback_hosts(2);
        let options = |index| format!("{list} --host-index {index} --nodes 1 --start-wait 5m");
        let traced = job.start_under(&["env", "LOGSTEP_LOG=timeline"], &options(1));
        let leader = Gate::start_leader(&job, &options(0));
        let gate = Gate::reach(&job);
        assert_eq!(job.sh("find out.state/out -name '*.part'"), "");
        how.inspect(|how| damage(&job, "files/3-77", how));
        gate.open();
        leader.wait().assert_success();
        let exit = traced.wait();
        exit.assert_success();
        assert!(exit.stderr.contains("Unlink") && exit.stderr.contains("Check"), "{}", exit.stderr);
        assert_eq!(job.sh("logstep verify out >&2; cat out/files/3-77"), "77\n");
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
fn a_survivor_that_is_still_at_the_last_check_is_not_blamed_for_opening_no_epoch() {
    let (job, roster) = (Job::numbered(6, "", ""), Job::loopback_hosts(3));
    job.write("hold", "");
    let checks = Calls { name: "pread64", path: "*.staging/checksums.tsv", numbers: 1..=2 };
    let options = |index| format!("{roster} --host-index {index} --nodes 1 --start-wait 5m");
    let [leader, second, third] =
        [0, 1, 2].map(|index| job.start_faulty(checks.clone(), Fault::Hold, &options(index)));
    let gate = Gate::reach(&job);
    damage(&job, "part-00000", "echo damage >>$file");
    leader.kill();
    wait_until("an epoch opens without the second", || third.stderr().contains("logstep: epoch "));
    assert_eq!(job.excluded(), []);
    gate.open();
    job.finish([second, third]);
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
    let host = Gate::start_leader(&job, &format!("--nodes 1 {OPTIONS}"));
    let gate = Gate::reach(&job);
    damage(&job, "cohort.vcf.gz", OVERWRITE);
    gate.open();
    job.finish([host]);
    job.sh("test ! out/cohort.vcf.gz -nt out/cohort.vcf.gz.tbi");
}

#[test]
fn a_host_that_is_paused_while_it_joins_the_vcf_does_not_touch_the_output_when_it_wakes() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 4 --genome-size 300k --depth 20 --task-pairs 500");
    let list = Job::loopback_hosts(3);
    let start = |index| {
        let options = format!("{list} --host-index {index} --nodes 1 --start-wait 5m {OPTIONS}");
        let first_write = Calls::first("pwrite64", "*.staging/cohort.vcf.gz");
        job.start_faulty(first_write, Fault::Hold, &options)
    };
    job.write("hold", "");
    let mut hosts = Vec::from_iter((0..3).map(start));
    wait_until("the writer is about to write", || job.matching_calls() > 0);
    let has_it_open = |node: u32| {
        let files = job.sh(&format!("ls -l /proc/{node}/fd 2>&1 || true"));
        ["cohort.vcf.gz", ".swept"].iter().any(|name| files.contains(name))
    };
    let writer = hosts.iter().position(|host| has_it_open(host.nodes()[0].pid));
    let paused = hosts.remove(writer.unwrap());
    let node = paused.nodes().remove(0);
    paused.signal_all(Signal::STOP);
    job.finish(hosts);

    let describe = || job.sh("rm -f hold; find out -type f -printf '%p %i %s %T@ %C@\\n' | sort");
    let published = describe();
    // Its host would end it before it writes.
    node.signal(Signal::CONT);
    wait_until("the writer has ended", || !has_it_open(node.pid));
    paused.signal_all(Signal::CONT);
    job.finish([paused]);
    assert_eq!(describe(), published);
}

#[test]
fn a_loss_after_the_seal_does_not_have_the_leaders_host_publish_beside_it() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 16 --genome-size 10k --depth 5");
    let list = Job::loopback_hosts(4);
    let options =
        |index| format!("{list} --host-index {index} --nodes 1 --threads 1 --start-wait 5m");
    job.write("hold", "");
    let (traced, check) =
        (["env", "LOGSTEP_LOG=info"], Calls::first("pread64", "*.staging/checksums.tsv"));
    let mut hosts = vec![job.start_faulty_under(&traced, check, Fault::Hold, &options(0))];
    hosts.extend((1..4).map(|index| job.start(&options(index))));
    let gate = Gate::reach(&job);

    let proposals = |hosts: &[Host]| hosts[0].stderr().matches("proposing").count();
    let before = proposals(&hosts);
    hosts.pop().unwrap().kill();
    wait_until("its host has met the seal", || {
        proposals(&hosts) > before + 1 || job.output().exists()
    });
    job.assert_no_output();
    gate.open();
    job.finish(hosts);
}

#[test]
fn a_planner_that_wakes_at_the_seal_takes_none_of_the_jobs_files_for_those_of_a_lost_log() {
    let data = TempDir::new().unwrap();
    let job = Job::call(data.path(), "--patients 2 --genome-size 10k --depth 5");
    let list = Job::loopback_hosts(2);
    let options =
        |index| format!("{list} --host-index {index} --nodes 1 --threads 1 --start-wait 1s");
    let late = job.start_faulty(Calls::first("mkdir", "*.state/runs"), Fault::Stop, &options(0));
    wait_until("it is paused as it plans", || procfs::is_stopped(late.pid()));
    let other = Gate::start_leader(&job, &options(1));
    let gate = Gate::reach(&job);
    late.signal_all(Signal::CONT);
    wait_until("it has planned, and has met the seal", || job.output().exists());
    gate.open();
    job.finish([late, other]);
    assert_eq!(job.sh("find . -maxdepth 1 -name 'out.replaced*'"), "");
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

/// A job whose only node is killed as it links the last sample's evidence, once this `damage` is done.
fn finish_after_a_takeover(damage: &str) -> Job {
    let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let job = Job::call(data.path(), "--patients 6 --genome-size 10k --depth 2");
    job.write("hold", "");
    let last = Calls { name: "linkat", path: "*.staging/*.evidence", numbers: 6..=6 };
    let host = job.start_faulty(last, Fault::Hold, "--nodes 1 --threads 1 --save-every 1h");
    wait_until("all others are linked", || job.matching_calls() == 6);
    job.sh(&format!(
        "cd out.state/out/*.staging; file=$(find . -name '*.evidence' | sed -n 1p); {damage}"
    ));
    host.nodes().iter().for_each(|node| node.signal(Signal::KILL));
    job.finish([host]);
    job.sh("logstep verify out; test ! -e out.state/out");
    job
}

#[test]
fn a_later_epoch_does_not_link_all_files_again() {
    assert_eq!(finish_after_a_takeover("").matching_calls(), 7, "files were linked again");
}

#[test]
fn damage_to_a_folder_that_a_later_epoch_would_take_over_is_made_good() {
    let others = ["rm -r evidence", "rm cohort.vcf.gz", "echo >>checksums.tsv", "touch stray"];
    DAMAGES.into_iter().chain(others).for_each(|how| drop(finish_after_a_takeover(how)));
}
