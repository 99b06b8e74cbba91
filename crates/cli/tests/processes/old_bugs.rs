//! Mended bugs that only rare seeds of the simulator show. `scripts/old-bugs.py` puts each back, and
//! sees its test fail.

use rustix::io::Errno;

use crate::{
    harness::{
        Job, Signal,
        file_faults::{Calls, Fault},
        machine, procfs, wait_until,
    },
    publishing::ON_ANOTHER_MACHINE,
};

const ONE: &str = "--nodes 1 --threads 2 --memory 1GiB";

/// A job whose output has a subfolder, `files`.
fn appending() -> Job {
    let job = Job::new().args(["./logstep"]);
    job.sh("cp $(command -v appending) logstep");
    job
}

#[test]
fn the_files_in_a_subfolder_of_an_abandoned_output_are_deleted_side_by_side() {
    let job = appending();
    let _killed = job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, ONE).wait();
    job.sh("echo damage >>$(echo out.state/out/*.staging/files/3)");
    // That folder is withdrawn, and is deleted once the next has been sealed.
    let _killed =
        job.start_faulty(Calls::first("unlink", "*.withdrawn/*"), Fault::Kill, ONE).wait();
    job.write("hold", "");
    let mut host = job.start_faulty(Calls::all("unlink", "*.withdrawn/files/*"), Fault::Hold, ONE);
    wait_until("two are being deleted", || job.matching_calls() > 1 || host.has_exited());
    assert!(job.matching_calls() > 1, "they are deleted in turn");
    job.sh("rm hold");
    host.wait().assert_success();
}

#[test]
fn a_leader_that_wakes_after_the_clean_up_does_not_make_its_staging_folder_again() {
    if !machine::have_root() {
        return;
    }
    let job = appending();
    let calls = Calls::first("@(mkdir|statx)", "*.staging/files");
    let old = job.start_faulty(calls, Fault::Stop, ONE);
    wait_until("it has stopped", || old.nodes().iter().any(|it| procfs::is_stopped(it.pid)));
    // On a busy machine the signal may take effect only after the call.
    let was_in_time = job.sh("find out.state/out -name files").is_empty() && !job.output().exists();
    job.start_under(&ON_ANOTHER_MACHINE, ONE).wait().assert_success();
    old.nodes().iter().for_each(|node| node.signal(Signal::CONT));
    wait_until("it has gone on", || job.matching_calls() > 1 || !was_in_time);
    assert!(!job.state().join("out").exists(), "the folder is made again");
}

#[test]
fn a_last_member_that_wakes_to_find_its_plan_gone_ends_as_the_job_did() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(2, "", "");
    let old = job.start_faulty(Calls::first("open64", "*/.logstep-plan"), Fault::Stop, ONE);
    wait_until("it has stopped", || procfs::is_stopped(old.pid()));
    job.finish([job.start_under(&ON_ANOTHER_MACHINE, ONE)]);
    // Its own links to the shared files go too.
    let links = format!("$(readlink /proc/{}/fd/* | grep /logstep-shared-)", old.pid());
    job.sh(&format!("for folder in {links}; do rm -f $folder/.logstep-plan; done"));
    old.signal_all(Signal::CONT);
    job.finish([old]);
}

#[test]
fn the_error_of_a_shared_file_names_the_host_that_has_met_it() {
    let job = Job::numbered(2, "", "").args(["--share", "table"]);
    job.sh("head -c 1M /dev/zero >table");
    let (reads, fault) = (Calls::all("pread64", "*/table"), Fault::Error(Errno::ACCESS));
    let exit = job.start_faulty_under(&["env", "FAULT_LEAST_READ=65536"], reads, fault, ONE).wait();
    exit.assert_refused(&["logstep: on host ", "table"]);
}

/// Or its NFS client would go on taking the output for absent.
#[test]
fn a_host_that_does_not_lead_opens_the_outputs_folder_before_it_exits() {
    // It waits only a moment for that call, which a busy machine may miss.
    assert!((0..5).any(|_| opens_the_outputs_folder()), "its cache may hide the output");
}

fn opens_the_outputs_folder() -> bool {
    let mut job = Job::numbered(2, "until [ -e go ]; do sleep 0.1; done", "");
    job.sh("mkdir results");
    job.store_in(&job.path("results"));
    let hosts = Job::loopback_hosts(2);
    let options = |index| format!("{hosts} --host-index {index} --threads 1 --start-wait 5m");
    // These are only counted.
    let opens = Calls { numbers: 0..=0, ..Calls::all("open64", "*/results") };
    let hosts = [job.start(&options(0)), job.start_faulty(opens, Fault::Kill, &options(1))];
    wait_until("both are at work", || job.attempts().len() >= 2);
    let before = job.matching_calls();
    job.write("go", "");
    job.finish(hosts);
    job.matching_calls() > before
}
