//! Files of the output that many reducers write together.

use rustix::io::Errno;

use crate::harness::{
    Job, Signal,
    file_faults::{Calls, Fault},
    procfs, wait_until,
};

fn job() -> Job {
    let job = Job::new().args(["appending"]).answered_by("cat part-*; cksum files/*");
    job.run("--serial").assert_success();
    assert_eq!(
        job.sh("uniq out/files/0 | sed -n '1p;$p'; wc -c <out/files/1"),
        "0    0\n0  139\n0\n"
    );
    job.sh("(cd out; cat part-*; cksum files/*) >expected; rm mapped reducing");
    job.reset();
    job
}

/// Starts the job, and gives its hosts once all its files are saved.
fn start_and_hold(job: &Job) -> Vec<crate::harness::Host> {
    job.write("hold", "");
    let hosts = job.start_hosts(&[2, 2], "--threads 2 --memory 1GiB");
    wait_until("the last stage runs", || job.path("reducing").exists());
    hosts
}

#[test]
fn each_byte_is_written_once_and_read_once() {
    let job = job();
    job.finish(job.start_hosts(&[3, 2, 3], "--threads 2 --memory 1GiB"));
    let output = job.reported("output_bytes");
    for traffic in ["storage_written_bytes", "storage_read_bytes"] {
        let (times, epochs) = (job.reported(traffic) / output, job.reported("epochs"));
        assert!((1.0..1.05).contains(&times), "{traffic}: {times} times, in {epochs} epochs");
    }
}

#[test]
fn a_wave_that_outlasts_save_every_makes_way_for_smaller_ones_which_give_the_same_files() {
    let job = job().args(["--ponder", "90"]);
    job.finish([job.start("--nodes 2 --threads 1 --memory 1GiB --save-every 1s")]);
    let waves = job.sh(r#"grep -Eo '"stage": ?1' out.state/report.json"#);
    assert!(waves.lines().count() > 2, "there was only one wave");
}

#[test]
fn a_range_that_hangs_on_one_host_is_overtaken_by_another_in_the_same_epoch() {
    let job = job().args(["--silence", "3600", "--once"]);
    job.finish(job.start_hosts(&[1, 1, 1], "--threads 1 --memory 1GiB"));
    assert!(job.path("silent").exists());
    assert_eq!(job.reported("epochs"), 1.0);
}

#[test]
fn a_sound_call_that_is_silent_for_longer_than_a_stall_ends_with_the_serial_answer() {
    let job = job().args(["--silence", "25"]);
    job.finish(job.start_hosts(&[1, 1, 1], "--threads 1 --memory 1GiB"));
}

#[test]
fn files_and_groups_may_be_larger_than_memory() {
    let job = job();
    job.args(["--values", "150"]).check("--nodes 2 --threads 1 --memory 16MiB");
}

#[test]
fn what_a_failed_call_has_had_written_ahead_does_not_count() {
    let job = Job::new().args(["appending", "--stumble"]).answered_by("cat part-*; cksum files/*");
    job.run("--serial").assert_success();
    job.sh("(cd out; cat part-*; cksum files/*) >expected; rm stumbled");
    job.reset();
    job.check("--nodes 1 --threads 4 --memory 256MiB");
    assert!(job.path("stumbled").exists());
}

#[test]
fn a_damaged_file_costs_only_its_own_group() {
    let job = job();
    let hosts = start_and_hold(&job);
    job.sh("printf x | dd conv=notrunc of=$(find out.state/out -name '*.part' -size 980000c); rm mapped hold");
    job.finish(hosts);
    assert_eq!(job.sh("cat mapped"), "3\n");
}

#[test]
fn so_it_does_after_the_seal_though_a_cached_listing_hides_the_withdrawn_folder() {
    let job = Job::new().args(["./logstep"]);
    job.sh("cp $(command -v appending) logstep");
    let options = "--nodes 1 --threads 2 --memory 1GiB";
    let _killed =
        job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, options).wait();
    job.sh("echo damage >>$(echo out.state/out/*.staging/files/3); rm mapped");
    job.start_under(&["env", &job.preload("stale_listings")], options).wait().assert_success();
    assert_eq!(job.sh("logstep verify out >&2; cat mapped"), "3\n");
}

#[test]
fn saved_files_outlive_their_hosts() {
    let job = job();
    start_and_hold(&job).into_iter().for_each(|host| host.kill());
    job.sh("rm hold mapped");
    job.check("--nodes 3 --threads 1");
    assert!(!job.path("mapped").exists());
}

/// In so little memory, [`joining_job`] joins over 128 MiB.
const TIGHT: &str = "--nodes 2 --threads 1 --memory 16MiB";

fn joining_job() -> Job {
    // Faults are met only by a program of that name.
    let job = Job::new().args(["./logstep", "--values", "150"]);
    job.sh("cp $(command -v appending) logstep");
    job
}

#[test]
fn a_later_launch_does_not_join_a_file_again() {
    let job = joining_job();
    let last = Calls::first("pwrite64", "*.staging/checksums.tsv");
    let _killed = job.start_faulty(last, Fault::Kill, TIGHT).wait();
    job.assert_no_output();
    let joins = Calls::all("pwrite64", "*.staging/files/*");
    job.start_faulty(joins, Fault::Error(Errno::IO), TIGHT).wait().assert_success();
    job.sh("logstep verify out; test ! -e out.state/out");
}

#[test]
fn after_a_failure_past_the_seal_no_joined_file_is_left_to_read() {
    let job = joining_job();
    // The second names go between the seal and the last check.
    let _killed = job.start_faulty(Calls::first("unlink", "*.joined"), Fault::Kill, TIGHT).wait();
    job.assert_no_output();
    job.write("hold", "");
    let mut host = job.start_faulty(Calls::all("pread64", "*.staging/files/0"), Fault::Hold, TIGHT);
    wait_until("it ends, or reads the file", || host.has_exited() || job.matching_calls() > 0);
    assert_eq!(job.matching_calls(), 0, "the host reads them alone");
    host.wait().assert_success();
    job.sh("logstep verify out");
}

#[test]
fn a_client_that_keeps_its_listing_does_not_lose_the_sound_files_of_a_withdrawn_output() {
    let job = Job::new().args(["./logstep"]);
    job.sh("cp $(command -v appending) logstep");
    let options = "--nodes 1 --threads 2 --memory 1GiB";
    let _killed =
        job.start_faulty(Calls::first("rename", "*.staging"), Fault::Kill, options).wait();
    job.sh("echo damage >>$(echo out.state/out/*.staging/files/3); rm mapped");
    let client = ["env", "KEEPS_LISTINGS=1", &job.preload("stale_listings")];
    job.start_under(&client, options).wait().assert_success();
    assert!(job.sh("logstep verify out >&2; cat mapped") == "3\n", "sound work was done again");
}

#[test]
fn a_lone_host_finds_a_bit_of_a_large_output_that_flips_after_the_seal() {
    let job = Job::new().args(["./logstep"]);
    job.sh("cp $(command -v appending) logstep");
    let last_check = Calls::first("pread64", "*.staging/checksums.tsv");
    let host = job.start_faulty(last_check, Fault::Stop, "--nodes 2 --threads 1 --memory 1GiB");
    wait_until("the last check begins", || procfs::is_stopped(host.pid()));
    job.sh("file=$(echo out.state/out/*.staging/files/0); touch -r $file date
            printf x | dd conv=notrunc of=$file; touch -r date $file");
    host.signal_all(Signal::CONT);
    host.wait().assert_success();
    assert!(job.reported("output_bytes") > f64::from(128 << 20));
    job.sh("logstep verify out");
}
