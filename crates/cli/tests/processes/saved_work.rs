//! What one host sees, or fails to write, never costs saved work or the output.

use std::{fs, time::Instant};

use rustix::io::Errno;

use crate::harness::{
    Host, Job, MIB, Signal, data,
    file_faults::{Calls, Fault},
    machine, ms, procfs, wait_until,
};

const TASKS: usize = 60;

/// Runs its arguments with an empty folder in the place of the checkpoints.
const BLIND: [&str; 6] =
    ["unshare", "--mount", "sh", "-c", r#"mount -t tmpfs none out.state/runs && exec "$@""#, "sh"];

/// A job with all its tasks saved, whose reducers were killed.
fn saved_job() -> Job {
    let job = Job::paced(&data::skewed(4 * MIB), TASKS).unbatched();
    job.write("hold", "");
    let host = job.start("--nodes 4 --threads 1 --save-every 100ms");
    job.await_saved_over(TASKS - 1);
    host.kill();
    job.sh("rm hold");
    job
}

#[test]
fn a_host_that_cannot_see_the_checkpoints_is_excluded_and_none_is_discarded() {
    if !machine::have_root() {
        return;
    }
    for (count, blind) in [(3, 2), (3, 0), (2, 0), (2, 1)] {
        let job = saved_job();
        let (attempts, list) = (job.attempts().len(), Job::loopback_hosts(count));
        let start = |index| {
            let wrapper: &[&str] = if index == blind { &BLIND } else { &[] };
            job.start_under(wrapper, &format!("{list} --host-index {index} --threads 1"))
        };
        let mut hosts: Vec<Host> = (0..count).map(start).collect();
        let _blind = hosts.remove(blind);
        job.finish(hosts);

        assert_eq!(job.attempts().len(), attempts, "saved tasks ran again");
        let excluded = &job.status()["excluded_hosts"];
        assert_eq!(excluded.as_array().unwrap().len(), 1, "{excluded}");
        assert!(excluded[0]["host"].as_str().unwrap().ends_with(&format!(".{}", blind + 1)));
        assert!(excluded[0]["reason"].as_str().unwrap().contains("out.state/runs"));
    }
}

#[test]
fn a_checkpoint_that_no_host_can_read_is_made_again_and_nobody_is_blamed() {
    let job = saved_job();
    job.sh("rm $(find out.state/runs -type f -name '*.pack' | head -n 1)");
    job.finish(job.start_hosts(&[1, 1, 1], "--threads 1"));
    assert_eq!(job.status()["excluded_hosts"], serde_json::json!([]));
}

#[test]
fn an_output_that_shows_late_is_waited_for_and_no_deletion_is_advised() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start("")]);
    job.sh("mv out hidden");
    let (began, exit) = (Instant::now(), job.run(""));
    assert!(began.elapsed() > ms(2000), "it did not wait");
    exit.assert_refused(&["out", "--overwrite"]);
    assert!(!exit.stderr.contains("remove "), "{}", exit.stderr);

    // It is stopped in the first look of its wait, which is the third in all, so no clock decides this.
    let look = Calls { numbers: 3..=3, ..Calls::all("opendir", "*/out") };
    let host = job.start_faulty(look, Fault::Stop, "");
    wait_until("it has looked in vain", || procfs::is_stopped(host.pid()));
    fs::rename(job.path("hidden"), job.path("out")).unwrap();
    host.signal_all(Signal::CONT);
    job.finish([host]);
}

#[test]
fn a_report_that_cannot_be_written_does_not_hold_back_the_output() {
    let job = Job::paced(&data::skewed(MIB), 4);
    job.allow(0);
    let host = job.start("--nodes 2");
    wait_until("a task runs", || !job.attempts().is_empty());
    let report = job.state().join("report.html");
    wait_until("a folder has the report's name", || {
        _ = fs::remove_file(&report);
        fs::create_dir(&report).is_ok()
    });
    job.allow_all();
    let exit = host.wait();
    exit.assert_success();
    job.assert_answer();
    assert!(exit.stderr.contains("logstep: warning:") && exit.stderr.contains("report.html"));
    assert_eq!(job.reported("total_tasks"), 4.0);
}

#[test]
fn blind_hosts_discard_nothing_alone_or_together() {
    if !machine::have_root() {
        return;
    }
    let job = saved_job();
    let attempts = job.attempts().len();
    let [two, three] = [2, 3].map(Job::loopback_hosts);
    let start = |wrapper, list, index| {
        job.start_under(wrapper, &format!("{list} --host-index {index} --threads 1"))
    };
    let blind = [start(&BLIND, &two, 0), start(&BLIND, &two, 1)];
    for exit in blind.map(Host::wait).into_iter().chain([job.start_under(&BLIND, "").wait()]) {
        exit.assert_refused(&["out.state/runs", "mount"]);
    }
    let _blind = [start(&BLIND, &three, 0), start(&BLIND, &three, 2)];
    job.finish([start(&[], &three, 1)]);
    assert_eq!(job.attempts().len(), attempts, "saved tasks ran again");
}

#[test]
fn checkpoints_whose_folder_has_been_deleted_are_made_again() {
    for deletion in
        ["rm -r runs", "rm -r runs/*", "find runs -type f -delete", "rm -r manifests out"]
    {
        let job = saved_job();
        job.sh(&format!("cd out.state && {deletion}"));
        job.finish(job.start_hosts(&[2, 2], "--threads 2"));
        assert_eq!(job.excluded(), []);
    }
}

#[test]
fn a_spill_that_is_lost_together_with_its_manifest_is_made_again() {
    // Each task alone is more than the node can hold.
    let job = Job::paced(&data::keyed(66 * MIB, |line, _| line.to_string()), 3);
    job.allow(2);
    let host = job.start("--nodes 1 --threads 1 --memory 32MiB --save-every 100ms");
    job.await_saved_over(1);
    job.sh("cd out.state; rm runs/*/*/*.spill manifests/*/*.manifest");
    job.allow_all();
    job.finish([host]);
}

#[test]
fn so_are_any_number_of_packs_that_a_merge_meets_one_by_one() {
    let job = Job::paced(&data::keyed(4 * MIB, |line, _| line.to_string()), 25).unbatched();
    job.allow(0);
    let host = job.start("--nodes 1 --threads 1 --save-every 10ms");
    for tasks in 0..24 {
        job.allow(tasks + 1);
        job.await_saved_over(tasks);
    }
    host.kill();
    job.sh("for pack in out.state/runs/*/*/*.pack; do
                printf damage | dd of=$pack bs=1 seek=9999 conv=notrunc; done");
    job.allow_all();
    job.finish([job.start("--nodes 1 --threads 1")]);
}

#[test]
fn a_lone_host_saves_again_after_one_error() {
    let job = Job::paced(&data::skewed(MIB), 8).unbatched();
    job.allow(4);
    let (calls, fault) = (Calls::first("fsync", "*.pack"), Fault::Error(Errno::IO));
    let mut host = job.start_faulty(calls, fault, "--nodes 2 --threads 1 --save-every 100ms");
    wait_until("it has saved or failed", || job.count("saved_tasks") > 0 || host.has_exited());
    job.allow_all();
    job.finish([host]);
    assert!(job.matching_calls() > 1);
}

/// Calls of the leader's: in a phase's commit, before the seal, and after it.
const COMMIT_CALLS: [(&str, &str); 3] =
    [("fsync", "*.manifest"), ("mkdir", "*.staging"), ("rename", "*.staging")];

#[test]
fn a_lone_host_commits_again_after_one_error() {
    for (name, path) in COMMIT_CALLS {
        for fault in [Fault::Error(Errno::IO), Fault::ErrorAfterwards(Errno::STALE)] {
            let job = Job::grouping(b"b\na\n");
            job.finish([job.start_faulty(Calls::first(name, path), fault, "--nodes 1")]);
            assert!(job.matching_calls() > 0);
        }
    }
}

#[test]
fn so_it_does_in_each_phase() {
    let job = Job::paced(&data::skewed(MIB), 8).unbatched();
    job.allow(4);
    // The calls are counted by the size of a file, so each cut of that file brings one more error.
    let (sync, fault) = (Calls::first("fsync", "*.manifest"), Fault::Error(Errno::IO));
    let mut host = job.start_faulty(sync, fault, "--nodes 1 --threads 1 --save-every 100ms");
    wait_until("it has saved or failed", || job.count("saved_tasks") > 3 || host.has_exited());
    job.write("faults.log", "");
    job.allow_all();
    let exit = host.wait();
    exit.assert_success();
    job.assert_answer();
    assert_eq!(exit.stderr.matches("a commit has failed").count(), 2);
}

#[test]
fn but_an_error_that_lasts_fails_its_job() {
    for (name, path) in COMMIT_CALLS {
        let job = Job::grouping(b"b\na\n");
        let host = job.start_faulty(Calls::all(name, path), Fault::Error(Errno::IO), "--nodes 1");
        host.wait().assert_refused(&["os error 5"]);
        assert!(job.count("epoch") <= 2);
        job.finish([job.start("--nodes 1")]);
    }
}

/// Each epoch takes the manifests for damaged, and saves the same work again before it gives up.
#[test]
fn so_does_one_that_outlasts_the_repairs() {
    let job = Job::grouping(b"b\na\n");
    let (reads, fault) = (Calls::all("pread64", "*.manifest"), Fault::Error(Errno::IO));
    let mut host = job.start_faulty(reads, fault, "--nodes 1");
    wait_until("it has failed or gone on", || host.has_exited() || job.count("epoch") > 2);
    assert!(host.has_exited(), "it tries for ever");
    host.wait().assert_refused(&[".manifest"]);
}

#[test]
fn a_running_job_makes_good_a_purge_of_its_packs_and_markers() {
    let job = Job::paced(&data::skewed(MIB), 8).unbatched();
    job.allow(4);
    let host = job.start("--nodes 1 --threads 1 --save-every 100ms");
    job.await_saved_over(3);
    job.sh("cd out.state; rm -r */.logstep runs/*/*/*.pack manifests/*/*.manifest");
    host.nodes()[0].signal(Signal::KILL);
    job.allow_all();
    job.finish([host]);
}
