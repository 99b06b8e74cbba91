//! Damage that the file system reports as an error, and outages that look like it.

use rustix::io::Errno;

use crate::harness::{
    Job, MIB, data,
    file_faults::{Calls, Fault},
    wait_until,
};

const OPTIONS: &str = "--nodes 4 --threads 1";

/// A job that was killed at its first call of this kind.
fn killed_at(name: &str, path: &str) -> Job {
    let job = Job::paced(&data::keyed(2 * MIB, |line, _| line.to_string()), 8);
    let _killed = job.start_faulty(Calls::first(name, path), Fault::Kill, OPTIONS).wait();
    job.assert_no_output();
    job
}

/// A pattern for the first file that has this path in the state folder.
fn one_of(job: &Job, path: &str) -> String {
    format!("*/{}", job.sh(&format!("cd out.state; ls {path} | sed -n 1p")).trim())
}

#[test]
fn a_part_that_no_host_can_read_is_made_again() {
    for count in [1, 2] {
        let job = killed_at("linkat", "*.staging/*");
        let (part, hosts) = (one_of(&job, "out/*/*/*.part"), Job::loopback_hosts(count));
        let start = |index| {
            let options = format!("{hosts} --host-index {index} --nodes 1 --threads 1");
            job.start_faulty(Calls::all("pread64", &part), Fault::Error(Errno::NXIO), &options)
        };
        job.finish((0..count).map(start));
    }
}

#[test]
fn a_part_whose_read_hangs_is_made_again() {
    let job = killed_at("linkat", "*.staging/*");
    let locked = format!("FAULT_LOCKED={}", one_of(&job, "out/*/*/*.part"));
    let host = job.start_faulty_under(&["env", &locked], Calls::all("", ""), Fault::Hold, OPTIONS);
    for stalls in 1..=3 {
        wait_until("the read is given up", || {
            host.stderr().matches("is done again").count() >= stalls
        });
    }
    job.finish([host]);
}

#[test]
fn so_it_is_beside_a_locked_file_that_the_job_does_not_need() {
    let job = killed_at("linkat", "*.staging/*");
    job.sh("echo text >out.state/runs/locked");
    let (part, outer) = (one_of(&job, "out/*/*/*.part"), ["env", "FAULT_LOCKED=*/runs/locked"]);
    let (reads, fault) = (Calls::all("pread64", &part), Fault::Error(Errno::NXIO));
    job.finish([job.start_faulty_under(&outer, reads, fault, OPTIONS)]);
}

#[test]
fn a_sealed_folder_with_an_unreadable_file_is_withdrawn() {
    let job = killed_at("rename", "*.staging");
    let file = one_of(&job, "out/*.staging/part-*");
    job.finish([job.start_faulty(Calls::all("pread64", &file), Fault::Error(Errno::IO), OPTIONS)]);
}

#[test]
fn a_leader_that_alone_cannot_read_what_it_seals_leaves_that_to_another() {
    let (job, hosts) = (Job::grouping(b"b\na\n"), Job::loopback_hosts(3));
    let options = |index| format!("{hosts} --host-index {index} --nodes 1 --start-wait 5m");
    let reads = Calls::all("pread64", "*.staging/checksums.tsv");
    let _sick = job.start_faulty(reads, Fault::Error(Errno::IO), &options(0));
    job.finish([1, 2].map(|index| job.start(&options(index))));
}

#[test]
fn a_short_outage_while_the_links_to_the_shared_files_are_made_fails_nothing() {
    let job = Job::grouping(b"b\na\n");
    // Up to three local folders fail, and then the one in the state folder, more than twice.
    let path = "@(*/logstep-shared-*|*/out.state/hosts/*)";
    let calls = Calls { name: "mkdir", path, numbers: 1..=6 };
    job.finish([job.start_faulty(calls, Fault::Error(Errno::IO), OPTIONS)]);
    assert!(job.matching_calls() > 6);
}

#[test]
fn a_short_outage_while_the_shared_files_load_fails_nothing() {
    let job = Job::paced(&data::keyed(MIB, |line, _| line.to_string()), 2);
    let calls = Calls { name: "pread64", path: "*.blueprint", numbers: 1..=3 };
    job.finish([job.start_faulty(calls, Fault::Error(Errno::IO), OPTIONS)]);
    assert!(job.sh("cat faults.log").len() > 3);
}

#[test]
fn an_outage_of_all_parts_discards_nothing() {
    let job = killed_at("linkat", "*.staging/*");
    let attempts = job.attempts().len();
    let host = job.start_faulty(Calls::all("pread64", "*.part"), Fault::Error(Errno::IO), OPTIONS);
    host.wait().assert_refused(&["cannot read", ".part"]);
    job.finish([job.start(OPTIONS)]);
    assert_eq!(job.attempts().len(), attempts);
}

#[test]
fn nor_does_an_outage_of_one_part_that_lasts_as_long_as_a_servers_restart() {
    let job = killed_at("linkat", "*.staging/*");
    job.sh("rm ran reducing");
    // Three readings, of five tries and four seconds each.
    let part = one_of(&job, "out/*/*/*.part");
    let reads = Calls { numbers: 1..=15, ..Calls::all("pread64", &part) };
    job.finish([job.start_faulty(reads, Fault::Error(Errno::IO), OPTIONS)]);
    assert!(job.matching_calls() > 15);
    assert!(job.attempts().is_empty() && !job.path("reducing").exists(), "saved work was lost");
}

#[test]
fn nor_a_longer_one_in_a_job_that_has_taken_long() {
    let job = killed_at("linkat", "*.staging/*");
    job.sh("rm ran reducing; touch -d yesterday out.state/log/*");
    let part = one_of(&job, "out/*/*/*.part");
    let over_a_minute = Calls { numbers: 1..=75, ..Calls::all("pread64", &part) };
    job.finish([job.start_faulty(over_a_minute, Fault::Error(Errno::IO), OPTIONS)]);
    assert!(job.attempts().is_empty() && !job.path("reducing").exists(), "saved work was lost");
    assert!(job.matching_calls() > 75);
}

/// Nobody has a reason to read the packs, until the part has been given up.
#[test]
fn an_outage_whose_files_are_met_one_by_one_discards_nothing() {
    let job = Job::paced(&data::keyed(2 * MIB, |line, _| line.to_string()), 10).unbatched();
    job.allow(0);
    let (last_step, saving) =
        (Calls::first("linkat", "*.staging/*"), "--nodes 1 --save-every 100ms");
    let host = job.start_faulty(last_step, Fault::Kill, &format!("{saving} --threads 1"));
    for tasks in 0..8 {
        job.allow(tasks + 1);
        job.await_saved_over(tasks);
    }
    job.allow_all();
    let _killed = host.wait();
    job.sh("rm ran reducing");
    let hidden = format!("@({}|*.pack)", one_of(&job, "out/*/*/*.part"));
    let host = job.start_faulty(Calls::all("pread64", &hidden), Fault::Error(Errno::IO), OPTIONS);
    let exit = host.wait();
    job.finish([job.start(OPTIONS)]);
    assert!(job.attempts().is_empty() && !job.path("reducing").exists(), "saved work was lost");
    exit.assert_refused(&["cannot read", "at least 8 other saved files"]);
}

/// A joined file's parts are gone by then, so a withdrawal may cost saved work.
#[test]
fn an_outage_that_ends_during_the_last_check_withdraws_nothing() {
    for name in ["part-*", "checksums.tsv"] {
        let job = killed_at("rename", "*.staging");
        let file = one_of(&job, &format!("out/*.staging/{name}"));
        // A read is tried five times before its file counts as unreadable.
        let one_reading = Calls { numbers: 1..=5, ..Calls::all("pread64", &file) };
        let folder = job.sh("stat -c %i out.state/out/*.staging");
        job.finish([job.start_faulty(one_reading, Fault::Error(Errno::IO), OPTIONS)]);
        assert_eq!(job.sh("stat -c %i out"), folder, "{name}");
    }
}

#[test]
fn a_failed_look_at_the_folder_above_a_new_state_folder_fails_nothing() {
    for number in 1..=4 {
        let job = Job::grouping(b"b\na\n");
        job.sh("mkdir above");
        let look = Calls { name: "statx", path: "*/above", numbers: number..=number };
        job.finish([job.start_faulty(look, Fault::Error(Errno::IO), "--state above/state")]);
    }
}

/// Nothing can tell it how the job has ended.
#[test]
fn a_host_that_can_read_nothing_in_the_state_folder_says_so_and_holds_up_no_other() {
    let job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    let hosts = Job::loopback_hosts(2);
    let options = |index| format!("{hosts} --host-index {index} --start-wait 100ms");
    let sound = job.start(&options(0));
    wait_until("the job runs", || !job.attempts().is_empty());
    let reads = Calls::all("open64", "*/out.state*");
    let sick = job.start_faulty(reads, Fault::Error(Errno::ACCESS), &options(1));
    wait_until("it has met the error", || job.matching_calls() > 0);
    job.write("go", "");
    job.finish([sound]);
    sick.wait().assert_refused(&["out.state", "Permission denied"]);
}
