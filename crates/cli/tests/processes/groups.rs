//! A job whose groups are reduced as they become complete.

use std::collections::HashSet;

use crate::harness::{Host, Job, ms, procfs::Process, wait_until};

const OPTIONS: &str = "--threads 1 --save-every 4s --start-wait 1s";

fn job() -> Job {
    let job = Job::new().args(["groups"]);
    job.run("--serial --threads 64").assert_success();
    job.sh("cat out/part-* >expected; rm chained");
    job.reset();
    job
}

#[test]
fn uneven_hosts_give_the_serial_answer() {
    let job = job();
    job.finish(job.start_hosts(&[2, 1, 3, 1, 2, 2, 1], OPTIONS));
}

#[test]
fn so_do_groups_that_overflow_the_nodes() {
    let job = job().args(["--bytes", "8000"]);
    job.finish(job.start_hosts(&[1; 2], &format!("{OPTIONS} --memory 16MiB")));
}

#[test]
fn hosts_that_arrive_during_a_reduce_do_not_restart_it() {
    let (job, addresses) = (job(), Job::loopback_hosts(5));
    let start = |index| job.start(&format!("{addresses} --host-index {index} {OPTIONS}"));
    job.write("hold", "");
    let mut hosts: Vec<Host> = (0..3).map(start).collect();
    wait_until("all nodes reduce", || {
        job.status()["activity"]
            .as_str()
            .is_some_and(|it| it.contains("reducing stage 1 on 3 of 3"))
    });
    let epoch = job.count("epoch");
    hosts.extend((3..5).map(start));
    for host in &hosts[3..] {
        let is_linked = |it: &Process| it.pid == host.pid() && it.is_connected();
        wait_until("it has reached the job", || host.processes().iter().any(is_linked));
    }
    // Time for the leader to make the mistake of letting them in now.
    std::thread::sleep(ms(3000));
    job.sh("rm hold");
    job.finish(hosts);
    assert!(job.count("epoch") > epoch, "they never joined");
    let chained = job.sh("cat chained");
    assert_eq!(chained.lines().count(), chained.lines().collect::<HashSet<_>>().len());
}
