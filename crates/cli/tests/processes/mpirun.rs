//! Open MPI with several hosts on one machine, and the launchers that only their variables stand in for.

use std::{fs, time::Instant};

use rustix::process::Signal;

use crate::{
    harness::{Host, Job, MIB, data, machine, wait_until},
    last_copy::project,
    launchers::MPIRUN,
};

/// Starts a task on each of three hosts, whose daemons all run here. It returns once they work.
fn on_three_hosts(job: &Job, flags: &str) -> Host {
    start_on(job, "10.88.0.2,10.88.0.3,10.88.0.4", ["022"; 2], flags)
}

/// The same on these three `hosts`, with the umasks of the user and of a login.
fn start_on(job: &Job, hosts: &str, [users, logins]: [&str; 2], flags: &str) -> Host {
    job.write("logins", logins);
    // Open MPI's daemons do not talk over loopback.
    job.sh(r#"ip link add eth0 type veth peer name eth1; ip address add 10.88.0.1/24 dev eth0
        ip link set eth0 up; ip link set eth1 up
        printf '#!/bin/sh\nwhile [ "${1#-}" != "$1" ]; do shift; done; shift; umask %s; exec sh -c "$*"\n' $(cat logins) >here
        printf '#!/bin/sh\necho $$ >pid$OMPI_COMM_WORLD_RANK; exec "$@"\n' >task; chmod +x here task"#);
    let flags = format!(
        "--mca plm_rsh_agent {} --mca plm_rsh_no_tree_spawn 1 --mca rtc ^hwloc --bind-to none \
         --host {hosts} --map-by ppr:1:node {flags} ./task",
        job.path("here").display()
    );
    let shell = ["sh", "-c", r#"umask $0 && exec "$@""#, users];
    let mpirun = Vec::from_iter(shell.into_iter().chain(MPIRUN).chain(flags.split_whitespace()));
    // On a crowded machine, mpirun itself now and then hangs before it has started anything. With `echo`
    // as its program, it did so once in 300 starts.
    let start = |_| {
        let (mpirun, began) = (job.start_under(&mpirun, "--threads 1"), Instant::now());
        let has_task = || (0..3).any(|rank| job.path(&format!("pid{rank}")).exists());
        wait_until("it starts a task", || has_task() || began.elapsed().as_secs() > 90);
        has_task().then_some(mpirun)
    };
    let mpirun = (0..3).find_map(start).expect("mpirun starts no task");
    wait_until("all work", || job.count("live_nodes") == 3);
    mpirun
}

#[test]
fn with_the_guides_flag_a_job_outlives_a_lost_task() {
    const FLAG: &str = "--enable-recovery";
    assert!(include_str!("../../../../docs/clusters.md").contains(FLAG));
    if !machine::have_root() {
        return;
    }
    let job = Job::paced(&data::skewed(MIB), 10);
    job.allow(0);
    let mpirun = on_three_hosts(&job, FLAG);
    job.sh("kill -KILL $(cat pid2)");
    wait_until("two go on", || job.count("live_nodes") == 2);
    job.allow_all();
    let _ = mpirun.wait();
    job.assert_answer();
}

#[test]
fn a_schedulers_warning_to_mpirun_saves_the_work() {
    if !machine::have_root() {
        return;
    }
    let job = Job::paced(&data::skewed(MIB), 20);
    job.allow(8);
    let mpirun = on_three_hosts(&job, "");
    wait_until("tasks have finished", || job.attempts().len() > 8);
    mpirun.signal(Signal::USR2);
    mpirun.wait().assert_code(75);
    assert!(job.count("saved_tasks") > 0 && job.status()["state"] == "stopped");
}

#[test]
fn the_umask_of_mpiruns_own_host_holds_on_those_that_it_logs_in_to() {
    if !machine::have_root() {
        return;
    }
    for (users, logins, modes) in [("077", "022", "600 700\n"), ("002", "077", "664 775\n")] {
        let job = Job::paced(&data::skewed(MIB), 10);
        job.allow(0);
        let mpirun = start_on(&job, "10.88.0.2,localhost,10.88.0.3", [users, logins], "");
        job.allow_all();
        job.finish([mpirun]);
        assert_eq!(job.sh("find out -printf '%m\\n' | sort -u | xargs"), modes);
    }
}

/// Runs a `job` under a shell that has loaded a module. The other hosts have a login's variables.
fn run_with_module(job: &Job, options: &str) -> String {
    job.sh(r#"ip link add eth0 type veth peer name eth1; ip address add 10.88.0.1/24 dev eth0
        ip link set eth0 up; ip link set eth1 up; mkdir -p module; echo 'echo $WORD $0' >module/nproc
        printf '#!/bin/sh\nwhile [ "${1#-}" != "$1" ]; do shift; done; shift; PATH=${PATH#*:} exec env -u WORD sh -c "$*"\n' >here
        chmod +x here module/nproc"#);
    let flags = format!(
        "--mca plm_rsh_agent {} --mca plm_rsh_no_tree_spawn 1 --mca rtc ^hwloc --bind-to none \
         --host 10.88.0.2,localhost,10.88.0.3 --map-by ppr:1:node",
        job.path("here").display()
    );
    let shell = ["sh", "-c", r#"WORD=own PATH=$PWD/module:$PATH exec "$@""#, "sh"];
    let mpirun = Vec::from_iter(shell.into_iter().chain(MPIRUN).chain(flags.split_whitespace()));
    let exit = job.start_under(&mpirun, options).wait();
    exit.assert_success();
    job.sh("! ls out.state/rendezvous/variables-*");
    exit.stderr
}

#[test]
fn every_host_runs_commands_with_the_variables_of_mpiruns_own() {
    if !machine::have_root() {
        return;
    }
    let job = project().args(["--each", "n=echo $(nproc) $WORD >{out}/word"]);
    for options in ["", "", "--overwrite"] {
        let said = run_with_module(&job, options);
        assert!(!said.contains("exclud"), "{said}");
        let words = job.sh("cat out/samples/*/n/word | sed \"s|$PWD/||\"");
        assert_eq!(words, "own module/nproc own\n".repeat(3));
    }
}

/// Runs a task with each set of variables, expects so many nodes, and gives what the tasks have said.
fn run_tasks(tasks: impl IntoIterator<Item = String>, options: &str, nodes: usize) -> String {
    let job = Job::paced(&data::skewed(MIB), 10);
    fs::write(job.path("nodefile"), "a\na\nb\nb\n").unwrap();
    job.allow(0);
    let start = |variables: String| {
        job.start_under(&Vec::from_iter(format!("env {variables}").split_whitespace()), options)
    };
    let tasks = Vec::from_iter(tasks.into_iter().map(start));
    wait_until("all work", || job.count("live_nodes") == nodes);
    job.allow_all();
    let exits = Vec::from_iter(tasks.into_iter().map(Host::wait));
    exits.iter().for_each(|exit| exit.assert_success());
    job.assert_answer();
    exits.into_iter().map(|exit| exit.stderr).collect()
}

#[test]
fn flux_is_known_by_its_variables() {
    let id = fastrand::u32(..);
    let task = |size, hosts, rank, local| {
        format!(
            "FLUX_JOB_ID={id} FLUX_JOB_SIZE={size} FLUX_JOB_NNODES={hosts} FLUX_TASK_RANK={rank} \
             FLUX_TASK_LOCAL_ID={local}"
        )
    };
    run_tasks((0..3).map(|rank| task(3, 3, rank, 0)), "--threads 1", 3);
    run_tasks((0..3).map(|rank| task(3, 1, rank, rank)), "--threads 1", 3);
}

#[test]
fn so_is_pals_whether_or_not_it_counts_the_tasks() {
    for (count, wait) in [("PMI_SIZE=2", "1h"), ("PBS_NODEFILE=nodefile", "1h"), ("", "2s")] {
        let task = |rank| {
            format!("{count} PALS_APID=a PALS_RANKID={rank} PALS_LOCAL_RANKID=0 PALS_LOCAL_SIZE=1")
        };
        run_tasks((0..2).map(task), &format!("--threads 1 --start-wait {wait}"), 2);
    }
}

#[test]
fn a_launch_says_what_it_leaves_idle() {
    let mpich = "PMI_RANK=0 PMI_SIZE=1 MPI_LOCALRANKID=0 MPI_LOCALNRANKS=1";
    for (variables, words) in [
        ("PBS_NODEFILE=nodefile".to_owned(), "2 hosts are allocated, but this job runs on 1"),
        (format!("{mpich} SLURM_JOB_NUM_NODES=4"), "4 hosts are allocated, but this job runs on 1"),
        (format!("{mpich} SLURM_JOB_CPUS_PER_NODE=9000(x2)"), "9000 cores a host are allocated"),
        ("PMIX_RANK=1".to_owned(), "this launcher is unknown"),
    ] {
        let said = run_tasks([variables], "--memory 32MiB", 1);
        assert!(said.contains(&format!("warning: {words}")), "{said}");
    }
}

#[test]
fn two_launches_of_mpich_on_one_host_leave_each_other_alone() {
    // Such a process on each host starts the tasks, and nothing in their variables names the launch.
    const PROXY: &str = r#"for rank in 0 1; do
            PMI_RANK=$rank PMI_SIZE=2 MPI_LOCALRANKID=$rank MPI_LOCALNRANKS=2 "$@" & tasks="$tasks $!"
        done
        for task in $tasks; do wait $task || exit; done"#;
    let start =
        |job: &Job| job.start_under(&["sh", "-c", PROXY, "proxy"], "--threads 1 --start-wait 1m");
    let (first, second) = (Job::paced(&data::skewed(MIB), 10), Job::grouping(b"b\na\n"));
    first.allow(0);
    let running = start(&first);
    wait_until("it works", || first.count("live_nodes") == 2);
    second.finish([start(&second)]);
    first.allow_all();
    first.finish([running]);
}
