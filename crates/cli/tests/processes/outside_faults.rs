//! Faults that are not the work's own cost only time: outages, a disk that is full for a while, and kills.

use std::{thread, time::Duration};

use rustix::io::Errno;

use crate::{
    delivery,
    harness::{
        Host, Job, MIB, Signal, data,
        file_faults::{Calls, Fault},
        wait_until,
    },
    launchers::Step,
};

/// Starts `count` hosts, on all of which the `calls` meet a `fault`.
fn start_faulty(job: &Job, count: usize, calls: &Calls, fault: Fault, options: &str) -> Vec<Host> {
    let hosts = Job::loopback_hosts(count);
    let options = |index| format!("{hosts} --host-index {index} --threads 1 {options}");
    (0..count).map(|index| job.start_faulty(calls.clone(), fault, &options(index))).collect()
}

/// Each sync of such a `path` fails, on all hosts, for as long as several epochs take.
fn outlast(error: Errno, path: &str) {
    for count in [1, 3] {
        let job = Job::paced(&data::skewed(MIB), 8).unbatched();
        job.allow(0);
        job.write("calls-mended", "");
        let (calls, fault) = (Calls::all("fsync", path), Fault::Error(error));
        let hosts = start_faulty(&job, count, &calls, fault, "--save-every 1ms");
        wait_until("it maps", || !job.attempts().is_empty());
        job.sh("rm calls-mended");
        job.allow(4);
        wait_until("a call has failed", || job.matching_calls() > 0);
        thread::sleep(Duration::from_secs(8));
        job.write("calls-mended", "");
        job.allow_all();
        job.finish(hosts);
    }
}

#[test]
fn saves_outlast_an_outage() {
    outlast(Errno::NOTCONN, "*.pack");
}

#[test]
fn commits_outlast_an_outage() {
    outlast(Errno::IO, "*.manifest");
}

#[test]
fn commits_outlast_a_full_quota() {
    outlast(Errno::DQUOT, "*/log/.*");
}

#[test]
fn a_job_outlasts_a_full_disk() {
    outlast(Errno::NOSPC, "*/out.state/*");
}

#[test]
fn a_full_quota_is_reported_while_the_job_still_waits_for_room() {
    for path in ["*.pack", "*.manifest"] {
        let job = Job::paced(&data::skewed(MIB), 8).unbatched();
        job.allow(4);
        let (calls, fault) = (Calls::all("fsync", path), Fault::Error(Errno::DQUOT));
        let host = job.start_faulty(calls, fault, "--threads 1 --save-every 1ms");
        wait_until("the status says so", || {
            job.status()["waiting_for"] == "room on its storage, which is full"
        });
        job.write("calls-mended", "");
        job.allow_all();
        let exit = host.wait();
        exit.assert_success();
        assert!(exit.stderr.contains("warning: storage is full"), "{}", exit.stderr);
        job.assert_answer();
    }
}

#[test]
fn a_full_disk_under_the_table_of_used_files_counts_against_no_task() {
    let job = Job::numbered(1, "", "");
    let writes = Calls { name: "pwrite64", path: "*/used/*.uses*", numbers: 1..=4 };
    job.finish([job.start_faulty(writes, Fault::Error(Errno::NOSPC), "--threads 1")]);
    assert!(job.matching_calls() > 4);
}

#[test]
fn a_node_that_is_killed_as_it_writes_that_table_leaves_no_draft() {
    let job = Job::numbered(1, "", "");
    let sync = Calls::first("fsync", "*/first-map.uses.*");
    job.finish([job.start_faulty(sync, Fault::KillCaller, "--threads 1")]);
    assert!(job.matching_calls() > 0);
    assert_eq!(job.sh("find out.state -name '*.uses.*'"), "");
}

#[test]
fn a_lone_hosts_reducers_outlast_a_full_disk() {
    let job = Job::grouping(b"b\na\n");
    let hosts =
        start_faulty(&job, 1, &Calls::all("fsync", "*.part"), Fault::Error(Errno::NOSPC), "");
    wait_until("a call has failed", || job.matching_calls() > 0);
    thread::sleep(Duration::from_secs(12));
    job.write("calls-mended", "");
    job.finish(hosts);
}

#[test]
fn a_commit_outlasts_a_dozen_kills() {
    for count in [1, 3] {
        let job = Job::grouping(b"b\na\n");
        let calls = Calls { name: "mkdir", path: "*.staging", numbers: 1..=12 };
        job.finish(start_faulty(&job, count, &calls, Fault::KillCaller, ""));
        assert!(job.matching_calls() > 12);
    }
}

#[test]
fn a_lone_host_outlasts_fifty_kills_with_no_work_saved_between_them() {
    let job = Job::grouping(b"b\na\n");
    let calls = Calls { name: "mkdir", path: "*.staging", numbers: 1..=50 };
    job.finish(start_faulty(&job, 1, &calls, Fault::KillCaller, "--nodes 1"));
    assert!(job.matching_calls() > 50);
}

#[test]
fn a_task_and_a_reducer_each_outlast_thirty_kills_of_their_commands() {
    let work = "ulimit -t 86400; echo $$ >>began; while [ -e hold ]; do sleep 0.1; done; cat";
    for (option, signal) in [("--map", "KILL"), ("--reduce", "TERM")] {
        let job = Job::grouping(b"a\n").args([option, work]);
        job.sh("touch hold began");
        let mut host = job.start("--nodes 1 --threads 1");
        for attempts in 1..=30 {
            let has_begun = || job.sh("cat began").lines().count() >= attempts;
            wait_until("it runs", || has_begun() || host.has_exited());
            if has_begun() {
                job.sh(&format!("kill -{signal} $(tail -n 1 began)"));
            }
        }
        job.sh("rm hold");
        job.finish([host]);
    }
}

#[test]
fn but_a_command_that_the_kernel_kills_for_its_processor_time_is_named() {
    for map in ["ulimit -t 1; sha1sum /dev/zero", "ulimit -t 1; while :; do :; done"] {
        let job = Job::grouping(b"a\n").args(["--map", map]);
        job.start("").wait().assert_refused(&["tried 4 times", "processor time"]);
    }
}

#[test]
fn and_so_is_one_that_it_kills_as_a_container_ends() {
    if crate::harness::machine::have_root() {
        let map = "unshare -pf sh -c 'sleep 600 >/dev/null 2>&1 & cat'";
        let job = Job::grouping(b"a\n").args(["--map", map]);
        job.start("").wait().assert_refused(&["tried 4 times", "its container has ended"]);
    }
}

/// `find` is often at a stop of the tracer's when it is killed.
#[test]
fn even_if_that_comes_as_the_tracer_turns_to_it() {
    if crate::harness::machine::have_root() {
        let map =
            "unshare -pf sh -c 'for it in 1 2 3 4; do find /usr >/dev/null 2>&1 & done; exec cat'";
        let job = Job::grouping(&b"a\n".repeat(32)).args(["--map", map, "--task-lines", "1"]);
        let said = job.start("--nodes 1 --threads 16 --keep-going").wait().stderr;
        assert!(said.contains("container has ended") && !said.contains("from outside"), "{said}");
    }
}

#[test]
fn a_task_and_a_reducer_each_outlast_a_dozen_kills_from_outside() {
    let work = "echo >>began; while [ -e hold ]; do sleep 0.1; done; cat";
    for option in ["--map", "--reduce"] {
        let job = Job::grouping(b"a\n").args([option, work]);
        job.sh("touch hold began");
        let mut host = job.start("--nodes 1 --threads 1");
        for attempts in 1..=12 {
            wait_until("it runs", || job.sh("cat began").len() >= attempts || host.has_exited());
            host.nodes().iter().for_each(|node| node.signal(Signal::KILL));
        }
        job.sh("rm hold");
        job.finish([host]);
    }
}

#[test]
fn a_commit_outlasts_a_longer_outage_if_the_log_has_it_too() {
    let job = Job::paced(&data::skewed(MIB), 8).unbatched();
    job.write("calls-mended", "");
    let (calls, fault) =
        (Calls::all("fsync", "*/out.state/@(log|manifests)*"), Fault::Error(Errno::IO));
    job.allow(0);
    let hosts = start_faulty(&job, 1, &calls, fault, "");
    wait_until("it maps", || !job.attempts().is_empty());
    job.sh("rm calls-mended");
    job.allow_all();
    wait_until("a commit has failed", || hosts[0].stderr().contains("a commit has failed"));
    thread::sleep(Duration::from_secs(50));
    job.write("calls-mended", "");
    job.finish(hosts);
}

/// NFS sends any of these again if its reply is lost.
fn changes_of_names() -> Calls<'static> {
    Calls::all("@(mkdir|linkat|rename|unlink|rmdir)", "!(/tmp/logstep-*|/dev/shm/logstep-*)")
}

#[test]
fn a_campaign_is_delivered_and_overwritten_though_nfs_repeats_every_call() {
    for hosts in [1, 3] {
        let job = delivery::campaign_of("--patients 2 --genome-size 10k --depth 5");
        for edit in ["true", delivery::MAKE_P0001_A_MAN] {
            job.sh(&format!("{edit}; rm -rf dir/P0001"));
            delivery::run_afresh(&job);
            for host in start_faulty(&job, hosts, &changes_of_names(), Fault::Repeat, "--overwrite")
            {
                let exit = host.wait();
                exit.assert_success();
                assert!(!exit.stderr.contains("os error"), "{}", exit.stderr);
            }
            assert!(job.matching_calls() > 20);
            delivery::assert_as_fresh(&job);
        }
    }
}

#[test]
fn a_cohort_is_simulated_and_indexed_though_nfs_repeats_every_call() {
    let script =
        "logstep simulate --output . --patients 1 --genome-size 10k && logstep index ref.fa";
    let job = Job::new().args(["sh", "-c", script]);
    job.start_faulty(changes_of_names(), Fault::Repeat, "").wait().assert_success();
    assert!(job.matching_calls() > 10);
}

#[test]
fn a_launchers_hosts_meet_though_nfs_repeats_every_call() {
    let (job, step) = (Job::grouping(b"b\na\n"), Step::new(2, 1));
    let start = |rank| {
        let variables = format!("env {}", step.variables(rank));
        let variables = Vec::from_iter(variables.split(' '));
        job.start_faulty_under(&variables, changes_of_names(), Fault::Repeat, "--threads 1")
    };
    job.finish([0, 1].map(start));
}

#[test]
fn a_host_that_spoils_what_it_writes_is_excluded() {
    let job = Job::grouping(&data::skewed(16 * MIB));
    let options = format!("{} --threads 1 --memory 16MiB --host-index", Job::loopback_hosts(4));
    let writes = Calls::all("pwrite64", "*/out.state/*.@(pack|spill|part|probe)");
    let start = |index| match index {
        2 => job.start_faulty(writes.clone(), Fault::Spoil, &format!("{options} 2")),
        _ => job.start(&format!("{options} {index}")),
    };
    job.finish(Vec::from_iter((0..4).map(start)));
    job.assert_excluded(2, "the files that it writes keep being damaged");
}

/// GlusterFS deadlocks if several clients rename files to one name.
#[test]
fn hosts_that_wait_for_others_each_write_a_note_of_their_own() {
    let job = Job::grouping(b"b\na\n");
    let hosts = Job::loopback_hosts(4);
    let start = |index| job.start(&format!("{hosts} --host-index {index} --start-wait 10m"));
    let early = Vec::from_iter((0..3).map(start));
    let notes =
        || job.sh("ls out.state || true").lines().filter(|it| it.starts_with("waiting")).count();
    wait_until("each has a note", || notes() == 3);
    wait_until("the status has one", || job.status()["waiting_for"].is_string());
    job.finish(early.into_iter().chain([start(3)]));
}

#[test]
fn no_host_renames_a_draft_over_a_table_of_mounts_that_others_write_too() {
    let job = Job::grouping(b"b\na\n");
    let renames = Calls { name: "rename", path: "*/table-*", numbers: 1..=1 };
    job.finish([job.start_faulty(renames, Fault::Kill, "")]);
    job.sh("ls out.state/mounts/table-*");
}

/// The promise is of 30 s, and not of a number of attempts.
fn assert_outlasts_a_full_disk(job: &Job, calls: Calls, seconds: u64, options: &str) {
    let host = job.start_faulty(calls, Fault::Error(Errno::NOSPC), options);
    wait_until("the disk is found full", || job.matching_calls() > 0);
    thread::sleep(Duration::from_secs(seconds));
    assert!(job.matching_calls() > 1 && !job.output().exists());
    job.write("calls-mended", "");
    host.wait().assert_success();
}

#[test]
fn a_listing_outlasts_a_full_disk() {
    let job = delivery::campaign_of("--patients 1 --genome-size 10k --depth 5");
    assert_outlasts_a_full_disk(&job, Calls::all("pwrite64", "*.listing"), 25, "--threads 1");
}

#[test]
fn a_delivery_outlasts_a_full_disk() {
    let job = delivery::campaign_of("--patients 1 --genome-size 10k --depth 5");
    assert_outlasts_a_full_disk(&job, Calls::all("rename", "*.evidence"), 28, "--threads 1");
}

#[test]
fn the_scratch_files_of_a_sliced_bam_outlast_a_full_disk() {
    let data = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut job =
        Job::call(data.path(), "--patients 1 --genome-size 50k --depth 20 --task-pairs 999999");
    job.sh(&format!(
        "samtools import -1 {0}/reads/*/*R1* -2 {0}/reads/*/*R2* -o a.bam
        printf 'patient,sample,lane,bam\\nP,P,L,a.bam\\n' >sheet.csv",
        data.path().display()
    ));
    job.set("--samples", "sheet.csv");
    let writes = Calls::all("pwrite64", "*/scratch/strays/*");
    assert_outlasts_a_full_disk(&job, writes, 28, "--threads 1 --task-size 256KiB");
}

#[test]
fn a_part_is_linked_though_a_cache_says_for_a_moment_that_it_has_no_name() {
    let job = Job::grouping(b"b\na\n");
    let links = Calls { name: "linkat", path: "*.staging/part-*", numbers: 1..=3 };
    job.finish([job.start_faulty(links, Fault::Error(Errno::NOENT), "--threads 1")]);
    assert_eq!(job.matching_calls(), 4);
}

#[test]
fn the_same_command_takes_a_paused_job_over_though_a_shared_file_has_been_restored() {
    let job = Job::paced(&data::skewed(MIB), 8).unbatched().args(["--share", "table"]);
    job.write("table", "text");
    job.allow(4);
    let options = "--nodes 1 --threads 1 --save-every 1ms --suspect-after 2s";
    let paused = job.start(options);
    job.await_saved_over(0);
    paused.signal_all(Signal::STOP);
    job.sh("touch -d yesterday table");
    job.allow_all();
    job.start(options).wait().assert_success();
    job.assert_answer();
    paused.kill();
}
