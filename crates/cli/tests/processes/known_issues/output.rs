//! Damage to the output at the very last moment, and files that stay locked or cannot be read.

use rustix::io::Errno;

use crate::{
    harness::{
        Job, MIB, Signal, data,
        file_faults::{Calls, Fault},
        procfs, wait_until,
    },
    last_copy::{CALL, project},
};

#[test]
#[should_panic(expected = "a damaged output was published")]
fn damage_between_the_last_check_and_the_rename_is_not_published() {
    let job = Job::grouping(&data::skewed(MIB));
    let host = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Stop, "--nodes 1");
    wait_until("the job is about to rename", || procfs::is_stopped(host.pid()));
    job.sh("file=$(ls -S out.state/out/*.staging/part-* | sed -n 1p)
            printf damage | dd conv=notrunc bs=1 seek=9 of=$file");
    host.signal_all(Signal::CONT);
    host.wait().assert_success();
    let verdict = job.sh("logstep verify out >/dev/null 2>&1 && echo sound || true");
    assert_eq!(verdict.trim(), "sound", "a damaged output was published");
}

/// A job that was killed at its first call of this kind in the staging folder.
fn killed(job: Job, name: &str, path: &str) -> Job {
    let _killed = job.start_faulty(Calls::first(name, path), Fault::Kill, "--nodes 2").wait();
    job.assert_no_output();
    job
}

/// One with all its parts saved, and a pattern for one of them.
fn with_a_saved_part(job_of: fn(&[u8]) -> Job) -> (Job, String) {
    let job =
        killed(job_of(&data::keyed(2 * MIB, |line, _| line.to_string())), "linkat", "*.staging/*");
    let part = job.sh("cd out.state; ls out/*/*/*.part | sed -n 1p");
    (job, format!("*/{}", part.trim()))
}

#[test]
#[should_panic(expected = "saved tasks were run again")]
fn an_outage_of_one_file_discards_nothing() {
    // With a reducer, the map's output would be saved, and the discarded parts would not show in its attempts.
    let (job, part) = with_a_saved_part(|input| {
        Job::grouping(input).args([
            "--task-size",
            "512KiB",
            "--map",
            "echo $LOGSTEP_TASK >>ran; cat",
        ])
    });
    let attempts = job.attempts().len();
    let _ended =
        job.start_faulty(Calls::all("pread64", &part), Fault::Error(Errno::IO), "--nodes 2").wait();
    assert!(job.attempts().len() == attempts, "saved tasks were run again");
}

#[test]
#[should_panic(expected = "it has come back open")]
fn a_closed_folder_that_is_moved_away_unasked_comes_back_closed() {
    let job = project();
    let call = format!("{CALL} --gvcf --output out --overwrite --deliver dir");
    job.sh(&format!("set -e; umask 022; {call}; chmod 710 dir/A; mv dir/A moved; {call}"));
    assert_eq!(job.sh("stat -c %a dir/A"), "710\n", "it has come back open");
}
