//! Files of the output that many reducers write together.

use crate::harness::{Job, machine, wait_until};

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
    let (_turn, job) = (machine::take_turn(4), job());
    job.finish(job.start_hosts(&[3, 2, 3], "--threads 2 --memory 1GiB"));
    let output = job.reported("output_bytes");
    for traffic in ["storage_written_bytes", "storage_read_bytes"] {
        assert!((1.0..1.05).contains(&(job.reported(traffic) / output)), "{traffic}");
    }
}

#[test]
fn files_and_groups_may_be_larger_than_memory() {
    let (_turn, job) = (machine::take_turn(2), job());
    job.args(["--values", "60"]).check("--nodes 2 --threads 1 --memory 16MiB");
}

#[test]
fn a_damaged_file_costs_only_its_own_group() {
    let (_turn, job) = (machine::take_turn(4), job());
    let hosts = start_and_hold(&job);
    job.sh("printf x | dd conv=notrunc of=$(find out.state/out -name '*.part' -size 980000c); rm mapped hold");
    job.finish(hosts);
    assert_eq!(job.sh("cat mapped"), "3\n");
}

#[test]
fn saved_files_outlive_their_hosts() {
    let (_turn, job) = (machine::take_turn(4), job());
    start_and_hold(&job).into_iter().for_each(|host| host.kill());
    job.sh("rm hold mapped");
    job.check("--nodes 3 --threads 1");
    assert!(!job.path("mapped").exists());
}
