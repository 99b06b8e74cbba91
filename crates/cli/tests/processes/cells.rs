//! Cells reduce their groups side by side, and a new epoch restarts only the waves that lost a node.

use std::collections::HashSet;

use crate::harness::{Host, Job, Signal, wait_until};

const OPTIONS: &str = "--threads 1 --save-every 4s --start-wait 1s";

fn job() -> Job {
    let job = Job::new().args(["groups"]);
    job.run("--serial --threads 64").assert_success();
    job.sh("cat out/part-* >expected; rm chained");
    job.reset();
    job
}

/// The groups whose reduce has begun, once for each time that it has.
fn chained(job: &Job) -> Vec<String> {
    job.sh("cat chained || true").lines().map(str::to_owned).collect()
}

fn repeats(groups: &[String]) -> usize {
    groups.len() - groups.iter().collect::<HashSet<_>>().len()
}

fn is_doing(job: &Job, what: &str) -> bool {
    job.status()["activity"].as_str().is_some_and(|activity| activity.contains(what))
}

#[test]
fn uneven_cells_give_the_serial_answer() {
    let job = job();
    job.finish(job.start_hosts(&[2, 1, 3, 1, 2, 2, 1], &format!("{OPTIONS} --cell-size 2")));
}

#[test]
fn groups_too_large_for_a_cell_are_reduced_by_the_whole_cluster() {
    let job = job().args(["--bytes", "8000"]);
    job.finish(job.start_hosts(&[1; 6], &format!("{OPTIONS} --cell-size 2 --memory 16MiB")));
}

#[test]
fn a_killed_leader_restarts_the_wave_of_its_own_cell_alone() {
    let job = job();
    job.write("hold", "");
    let mut hosts = job.start_hosts(&[1; 6], &format!("{OPTIONS} --cell-size 2"));
    wait_until("every cell reduces", || is_doing(&job, "in 3 cells") && chained(&job).len() >= 3);
    let (epoch, begun) = (job.count("epoch"), chained(&job));
    hosts.remove(0).kill();
    wait_until("a new epoch opens", || job.count("epoch") > epoch);
    job.sh("rm hold");
    job.finish(hosts);
    let again = repeats(&chained(&job));
    assert!(again + 2 <= begun.len(), "{again} groups were reduced again, of {begun:?}");
}

#[test]
fn other_cells_save_their_waves_while_a_host_is_silent() {
    let job = job();
    let hosts =
        job.start_hosts(&[1; 6], "--threads 1 --save-every 20s --suspect-after 10m --cell-size 2");
    wait_until("the job maps", || job.count("done_tasks") > 0);
    hosts[5].signal_all(Signal::STOP);
    wait_until("half the groups are reduced", || chained(&job).len() >= 12);
    job.await_saved_over(100);
    hosts[5].signal_all(Signal::CONT);
    job.finish(hosts);
}

#[test]
fn hosts_join_during_a_reduce_without_restarting_it() {
    let (job, addresses) = (job(), Job::loopback_hosts(5));
    let start = |index| job.start(&format!("{addresses} --host-index {index} {OPTIONS}"));
    job.write("hold", "");
    let mut hosts: Vec<Host> = (0..3).map(start).collect();
    wait_until("all nodes reduce", || is_doing(&job, "reducing stage 1 on 3 of 3"));
    hosts.extend((3..5).map(start));
    wait_until("they have joined", || job.count("live_nodes") == 5);
    job.sh("rm hold");
    job.finish(hosts);
    assert_eq!(repeats(&chained(&job)), 0);
}
