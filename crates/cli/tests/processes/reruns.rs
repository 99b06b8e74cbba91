//! A finished job's command, run again by hosts that cannot all check its inputs, or as a dry run.

use rustix::io::Errno;

use crate::harness::{
    Exit, Host, Job,
    file_faults::{Calls, Fault},
    machine, wait_until,
};
use crate::pinning::GONE;

/// A finished campaign of two patients. A third's reads lie beside theirs.
pub fn finished_campaign() -> Option<Job> {
    machine::have_root().then(|| {
        let call = ["logstep", "call", "--reference", "ref.fa", "--samples", "samples.csv"];
        let job = Job::new().args(call).args(["--threads", "1"]);
        job.sh("logstep simulate --output . --patients 3 --genome-size 20k --depth 5 &&
                logstep index ref.fa && sed -i /P0003/d samples.csv && mkdir other");
        job.run("").assert_success();
        job
    })
}

/// Starts a host from which an empty mount hides a folder.
pub fn start_without(job: &Job, hidden: &str, options: &str) -> Host {
    let hide = format!(r#"mount -t tmpfs none {hidden} && exec "$@""#);
    job.start_under(&["unshare", "--mount", "sh", "-c", &hide, "sh"], options)
}

/// Runs a host for each of some folders, which an empty mount hides from it.
fn run_without<const N: usize>(job: &Job, hidden: [&str; N], options: &str) -> [Exit; N] {
    let hosts = Job::loopback_hosts(N.max(2));
    let start = |index: usize| {
        start_without(job, hidden[index], &format!("{hosts} --host-index {index} {options}"))
    };
    std::array::from_fn(start).map(|host| host.wait())
}

#[test]
fn a_host_without_the_reads_mount_does_not_call_a_stale_output_complete() {
    let Some(job) = finished_campaign() else { return };
    // The words of this run do not count for the next.
    run_without(&job, ["other", "other"], "--start-wait 5s").iter().for_each(Exit::assert_success);
    job.sh("cp reads/P0003/* reads/P0001");
    let [alone] = run_without(&job, ["reads"], "--start-wait 5s");
    alone.assert_refused(&["has another mount at", "reads"]);
    for options in ["--start-wait 2s", "--start-wait 2s --overwrite"] {
        run_without(&job, ["other", "reads"], options).iter().for_each(|it| it.assert_code(1));
    }
}

#[test]
fn nor_does_it_if_it_is_the_only_host_or_comes_just_after_an_earlier_rerun() {
    let Some(job) = finished_campaign() else { return };
    let hosts = Job::loopback_hosts(2);
    let [first, second] = [0, 1].map(|it| format!("{hosts} --host-index {it} --start-wait 5s"));
    start_without(&job, "other", &first).wait().assert_success();
    job.sh("cp reads/P0003/* reads/P0001");
    for options in [&second, "", "--overwrite", "--dry-run"] {
        start_without(&job, "reads", options).wait().assert_refused(&["has another mount at"]);
    }
    for options in ["--overwrite --gvcf", "--assume-unchanged reads"] {
        start_without(&job, "reads", options).wait().assert_refused(&GONE);
    }
}

#[test]
fn nor_does_it_resume_a_job_whose_saved_lanes_it_takes_for_archived() {
    let Some(job) = finished_campaign() else { return };
    job.reset();
    job.sh("mv reads/P0001 other; ln -s ../other/P0001 reads; cp reads/P0002/00000_R1.fq.gz .
            truncate -s -9 reads/P0002/00000_R1.fq.gz");
    job.run("--keep-going").assert_refused(&["truncated"]);
    job.sh("mv 00000_R1.fq.gz reads/P0002");
    start_without(&job, "other", "").wait().assert_refused(&["has another mount at", "other"]);
    job.sh("rm -r other/P0001");
    job.run("").assert_success();
}

#[test]
fn hosts_that_find_the_reads_pinned_or_unchanged_speak_for_those_without_the_mount() {
    let Some(job) = finished_campaign() else { return };
    for chore in ["true", "cp out/samples.csv .; rm -r reads/*"] {
        for options in ["--start-wait 10m", "--start-wait 10m --overwrite"] {
            job.sh(&format!("{chore} || true; rm -rf out.state/reruns"));
            let options = format!("{} {options} --host-index", Job::loopback_hosts(3));
            let start = |(index, hidden): (usize, &str)| {
                let mut host = start_without(&job, hidden, &format!("{options} {index}"));
                let verdicts = "ls out.state/reruns/*/*/verdict 2>/dev/null || true";
                // With a pinned sheet it misses nothing, and may take the first host's verdict.
                wait_until("it has looked", || {
                    host.has_exited() || job.sh(verdicts).lines().count() > index
                });
                host
            };
            let hosts =
                Vec::from_iter(["reads", "reads", "other"].into_iter().enumerate().map(start));
            hosts.into_iter().for_each(|host| host.wait().assert_success());
        }
    }
    for _ in 0..3 {
        run_without(&job, ["other"], "--start-wait 10m").iter().for_each(Exit::assert_success);
        run_without(&job, ["other"; 2], "--start-wait 10m").iter().for_each(Exit::assert_success);
    }
    assert_eq!(job.count("epoch"), 1);
}

#[test]
fn so_they_do_after_one_without_the_mount_was_started_alone_and_killed() {
    let Some(job) = finished_campaign() else { return };
    let hosts = Job::loopback_hosts(2);
    let verdicts = || job.sh("ls out.state/reruns/*/*/verdict 2>/dev/null || true").lines().count();
    let start = |index: usize, hidden| {
        let before = verdicts();
        let host =
            start_without(&job, hidden, &format!("{hosts} --host-index {index} --start-wait 4m"));
        wait_until("it has looked", || verdicts() > before);
        host
    };
    start(0, "reads").kill();
    let first = start(0, "reads");
    start(1, "other").wait().assert_success();
    first.wait().assert_success();
}

#[test]
fn a_dry_run_gives_the_verdict_of_the_real_one() {
    let job =
        Job::new().args(["logstep", "call", "--reference", "ref.fa", "--samples", "samples.csv"]);
    job.sh("logstep simulate --output . --patients 3 --genome-size 20k --depth 5 && logstep index ref.fa &&
            cp reads/P0003/00000_R1.fq.gz . && truncate -s -100 reads/P0003/00000_R1.fq.gz");
    job.run("--keep-going").assert_code(1);
    for (change, code) in [
        ("mv 00000_R1.fq.gz reads/P0003 && rm -r reads/P0001", 0),
        ("true", 1),
        ("cp out/samples.csv .", 0),
        ("rm -r out", 1),
    ] {
        job.sh(change);
        job.run("--dry-run").assert_code(code);
        job.run("").assert_code(code);
    }
}

#[test]
fn the_rerun_of_a_finished_stream_job_reads_no_input() {
    let job = Job::grouping(b"a\n");
    job.finish([job.start("")]);
    let rerun = job.start_faulty(Calls::all("open64", "*in0"), Fault::Error(Errno::ACCESS), "");
    assert!(rerun.wait().status.success(), "an unchanged input was read");
}

/// The kernel need not have an automounter: the host is shown a table of mounts with one.
#[test]
fn a_failed_automount_does_not_pass_for_archived_reads() {
    let Some(job) = finished_campaign() else { return };
    let run = |kinds: &str, options| {
        let script = format!(
            r#"cat /proc/self/mountinfo >table
               for kind in {kinds}; do echo "1 1 0:1 / $(pwd -P)/reads rw - $kind map rw"; done >>table
               mount --bind table /proc/$$/mountinfo && exec "$@""#
        );
        job.start_under(&["unshare", "--mount", "sh", "-c", &script, "sh"], options).wait()
    };
    job.reset();
    run("autofs nfs", "").assert_success();
    job.sh("rm -r reads/*");
    run("autofs", "").assert_refused(&["has another mount at", "reads"]);
    for (kinds, options) in [
        ("autofs", "--overwrite --gvcf"),
        ("autofs", "--assume-unchanged reads"),
        ("autofs nfs", ""),
    ] {
        run(kinds, options).assert_refused(&GONE);
    }
    job.sh("cp out/samples.csv .");
    for kinds in ["autofs", "autofs nfs"] {
        run(kinds, "").assert_success();
    }
}

#[test]
fn a_cache_that_still_shows_the_replaced_output_is_waited_out() {
    let Some(job) = finished_campaign() else { return };
    job.sh("cp -a out old; sed -i /P0002/d samples.csv; cp reads/P0003/* reads/P0001");
    job.run("--overwrite").assert_success();
    job.sh("mv out new; mv old out; touch hold");
    let second_look = Calls { name: "open64", path: "*/out/checksums.tsv", numbers: 2..=2 };
    let mut host = job.start_faulty(second_look, Fault::Hold, "");
    wait_until("it looks again", || job.matching_calls() > 1 || host.has_exited());
    job.sh("mv out old; mv new out; rm hold");
    host.wait().assert_success();
}
