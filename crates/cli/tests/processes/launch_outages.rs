//! An outage costs only time, even if it strikes before any task runs, or takes the mount away.

use std::{thread, time::Duration};

use rustix::io::Errno;

use crate::{
    harness::{
        Job, Signal,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    last_copy::{call, project},
};

/// Runs a campaign whose `calls` fail, from the first on, for longer than a hiccup.
fn outlast(job: &Job, calls: &Calls, error: Errno, hosts: usize, options: &str) {
    call(job, &format!("--output serial --serial {options}"));
    let list = Job::loopback_hosts(hosts);
    let start = |index| {
        let options = format!("{list} --host-index {index} {options}");
        job.start_faulty(calls.clone(), Fault::Error(error), &options)
    };
    let hosts = Vec::from_iter((0..hosts).map(start));
    wait_until("a call has failed", || job.matching_calls() > 0);
    thread::sleep(Duration::from_secs(8));
    job.write("calls-mended", "");
    hosts.into_iter().for_each(|host| host.wait().assert_success());
    job.sh("cmp serial/cohort.vcf.gz out/cohort.vcf.gz");
}

#[test]
fn planning_outlasts_a_full_disk() {
    for hosts in [1, 3] {
        outlast(&project(), &Calls::all("open64", "*/plans/*"), Errno::NOSPC, hosts, "");
    }
}

#[test]
fn the_making_of_the_state_folder_outlasts_a_full_quota() {
    outlast(&project(), &Calls::all("mkdir", "*/out.state"), Errno::DQUOT, 1, "");
}

#[test]
fn an_index_that_cannot_be_read_for_a_while_is_not_missing() {
    outlast(&project(), &Calls::all("open64", "*ref.fa.logstep"), Errno::IO, 1, "");
}

#[test]
fn loading_outlasts_an_outage() {
    outlast(&project(), &Calls::all("pread64", "*.blueprint"), Errno::IO, 1, "");
}

#[test]
fn the_slices_of_a_bam_file_outlast_an_outage_of_their_scratch_files() {
    let job = project();
    job.sh("samtools import -1 reads/A/00000_R1.fq.gz -2 reads/A/00000_R2.fq.gz -u -o a.bam
        printf 'patient,sample,lane,bam\\nA,A,1,a.bam\\n' >sheet.csv");
    outlast(&job, &Calls::all("open64", "*/strays/*/.tmp*"), Errno::IO, 1, "--task-size 64KiB");
}

#[test]
fn relative_paths_work_again_once_their_file_system_is_mounted_again() {
    if !machine::have_root() {
        return;
    }
    let job = Job::numbered(8, "until [ -e go ]; do sleep 0.1; done", "");
    job.write("enter", "mkdir m && mount --bind . m && cd m && exec \"$@\"");
    let host = job.start_under(&["unshare", "--mount", "sh", "enter"], "--threads 1");
    wait_until("it maps", || !job.attempts().is_empty());
    host.signal_all(Signal::STOP);
    let remount = "umount -l $PWD/m && mount --bind $PWD $PWD/m";
    job.sh(&format!("nsenter --target {} --mount sh -c \"{remount}\"; touch go", host.pid()));
    host.signal_all(Signal::CONT);
    job.finish([host]);
}

#[test]
fn a_command_with_absolute_paths_does_not_wait_for_a_working_folder_that_is_gone() {
    let job = project();
    // So a node is started, whose host has noted that folder.
    job.sh(r#"top=$PWD; mkdir gone; cd gone; rmdir ../gone
        LOGSTEP_WORKING_FOLDER=1:$top/gone strace -o $top/calls -e trace=%%stat logstep call --dry-run \
            --reference $top/ref.fa --samples $top/sheet.csv --output $top/out"#);
    let looks = job.sh("cat calls").lines().filter(|it| it.contains("/gone\"")).count();
    assert!((1..15).contains(&looks), "{looks}");
}

#[test]
fn a_touch_of_the_plan_as_it_loads_does_no_harm() {
    let job = project();
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("pread64", "*.blueprint"), Fault::Hold, "");
    wait_until("it loads", || job.matching_calls() > 0);
    job.sh("touch -d tomorrow out.state/plans/*; rm hold");
    host.wait().assert_success();
}

/// To a map of the file, a cut would be the same as an error.
#[test]
fn an_index_that_fails_to_be_read_in_planning_kills_no_host() {
    let job = project();
    job.write("hold", "");
    job.write("ref.fa.alt", "");
    let host = job.start_faulty(Calls::first("open64", "*ref.fa.alt"), Fault::Hold, "");
    wait_until("it plans", || job.matching_calls() > 0);
    job.sh(": >ref.fa.l2b; rm hold");
    assert!(host.wait().status.code().is_some(), "it has died of a signal");
}

#[test]
fn planning_outlasts_errors_in_reading_the_references_bases() {
    let job = project();
    job.sh(
        r###"awk 'NR == 1 { name = substr($1, 2) } NR == 2 { base = substr($0, 1, 1); exit } END {
        print "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT"
        print name "\t1\t.\t" base "\t" (base == "A" ? "C" : "A") }' ref.fa >sites.vcf"###,
    );
    call(&job, "--output serial --serial --sites sites.vcf");
    // The layout takes three reads, and is read twice.
    for number in 1..=7 {
        let read = Calls { numbers: number..=number, ..Calls::all("pread64", "*/ref.fa.l2b") };
        job.start_faulty(read, Fault::Error(Errno::IO), "--sites sites.vcf")
            .wait()
            .assert_success();
        job.sh("cmp serial/cohort.vcf.gz out/cohort.vcf.gz && rm -r out out.state");
    }
}

#[test]
fn a_launch_outlasts_a_moment_in_which_storage_is_read_only() {
    for (call, path) in [("mkdir", "*/out.state"), ("open64", "*/plans/*.basis*")] {
        let job = project();
        let host = job.start_faulty(Calls::first(call, path), Fault::Error(Errno::ROFS), "");
        assert!(host.wait().status.success() && job.matching_calls() > 1, "it has not waited");
    }
}
