//! Jobs as a scientist starts them: under a real Slurm, or under mpirun.

use std::{fs, os::unix::process::ExitStatusExt, process};

use rustix::{
    io::Errno,
    process::Signal,
    thread::{CpuSet, sched_getaffinity},
};

use crate::{
    harness::{
        Host, Job, MIB, Pipeline, data,
        file_faults::{Calls, Fault},
        machine, wait_until,
    },
    python::PYTHON,
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const COHORT: &str = "--patients 3 --genome-size 100000 --depth 10";
pub const MPIRUN: [&str; 3] = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"];

#[test]
fn hosts_that_are_signalled_before_all_have_met_are_not_waited_for() {
    let (job, step) = (Job::grouping(b"b\na\n"), Step::new(4, 1));
    let early = [0, 1, 2].map(|rank| step.start(&job, rank, "--start-wait 1h"));
    let answers = || job.sh("ls out.state/rendezvous/answers-* || true").lines().count();
    wait_until("they have answered", || answers() == 3);
    early.iter().for_each(|host| host.signal(Signal::TERM));
    early.into_iter().for_each(|host| host.wait().assert_code(75));
    job.finish([step.start(&job, 3, "--start-wait 2s")]);
}

#[test]
fn plain_srun_needs_no_list_of_hosts() {
    let Some(slurm) = Slurm::up(3) else { return };
    let job = Job::call(&slurm.home.path("cohort"), COHORT);
    // Two hosts get two tasks each, and the third gets one.
    let srun = ["env", &slurm.variable(), "srun", "--nodes=3", "--ntasks=5"];
    let exit = job.start_under(&srun, "").wait();
    exit.assert_success();
    assert!(exit.stderr.contains("5 nodes on 3 hosts"), "{}", exit.stderr);
    job.assert_answer();
    job.start_under(&srun, "").wait().assert_success();
}

#[test]
fn so_does_a_python_script_of_several_steps() {
    const SCRIPT: &str = "import logstep
with logstep.Job('out') as job:
    pairs = [(n, n) for n in range(1000)]
    for divisor in 100, 10, 2:
        pairs = job.run(pairs, map=lambda it: [(it[0] % divisor, it[1])], reduce=lambda _, v: sum(v))
    print(list(pairs))";
    let Some(slurm) = Slurm::up(3) else { return };
    slurm.home.write("job.py", SCRIPT);
    let (variable, python) = (slurm.variable(), PYTHON.join(" "));
    let said = slurm.home.sh(&format!("env {variable} srun --nodes=3 --ntasks=5 {python} job.py"));
    assert_eq!(said.lines().collect::<Vec<_>>(), ["[(0, 249500), (1, 250000)]"; 5]);
    assert!(slurm.home.sh("logstep status out.state").contains("complete"));
}

#[test]
fn a_python_script_outlives_its_first_host_and_no_later_step_waits_for_that() {
    const SCRIPT: &str = "import logstep, os, time
def wait_for_crash(n):
    open('mapping', 'w')
    while not os.path.exists('crashed'):
        time.sleep(0.01)
    yield 0, n
with logstep.Job('out', start_wait='1h', host_path=['mapping', 'crashed', 'answers']) as job:
    pairs = job.run(range(30), map=wait_for_crash, reduce=lambda _, v: sum(v))
    for _ in range(5):
        # One of each host's scripts is late, and so is one whole host.
        time.sleep(0.2 * (os.environ['SLURM_PROCID'] in '345'))
        pairs = job.run(pairs, map=lambda it: [(0, it[1] + 1)])
    answer = list(pairs)
print(answer, file=open('answers', 'a'))";
    let Some(slurm) = Slurm::up(3) else { return };
    slurm.home.write("job.py", SCRIPT);
    let srun = "srun --nodes=3 --ntasks=6 --no-kill --kill-on-bad-exit=0";
    // It waits for the crashed host until it is dropped.
    let _srun = slurm.start(&format!("{srun} {} job.py", PYTHON.join(" ")));
    wait_until("the first step runs", || slurm.home.path("mapping").exists());
    slurm.rig("crash", "h1");
    slurm.home.write("crashed", "");
    let answers = || fs::read_to_string(slurm.home.path("answers")).unwrap_or_default();
    wait_until("the other hosts' scripts end", || answers().lines().count() == 4);
    assert_eq!(answers(), "[(0, 440)]\n".repeat(4));
}

#[test]
fn the_batch_script_passes_on_its_path_under_export_none_and_asks_for_all_memory() {
    let Some(slurm) = Slurm::up(1) else { return };
    let job = Job::grouping(b"line\n");
    let script = format!("{ROOT}/examples/slurm/campaign.sbatch");
    let prelude =
        r"export PATH='$PATH'; scontrol show job 1 | sed -n 's/.*MinMemoryNode=0 .*/memory=0/p'";
    job.sh(&format!(r#"sed "/^most_in_vain=/i {prelude}" '{script}' >batch"#));
    let sbatch = r#"shift; exec sbatch --wait --export=NONE -o log "$0" "$@""#;
    job.finish([job.start_under(&["env", &slurm.variable(), "sh", "-c", sbatch, "batch"], "")]);
    assert!(job.sh("cat log").contains("memory=0\n"));
}

/// A batch script stands in for Nextflow's, which terminates its children on its own signal.
#[test]
fn with_the_nextflow_modules_advice_a_time_limit_loses_no_finished_task() {
    let Some(slurm) = Slurm::up(2) else { return };
    let module = include_str!("../../../../examples/nextflow/logstep.nf");
    let advice = |name| module.split_once(name).unwrap().1.split('\'').next().unwrap();
    let (options, launcher) = (advice("clusterOptions = '"), advice("ext.launcher = '"));
    let job = Job::paced(&data::skewed(MIB), 100).unbatched();
    job.allow(20);
    job.write("batch", format!("#!/bin/bash\ntrap 'kill $!' USR2\n{launcher} \"$@\" & wait $!"));
    let sbatch = format!(r#"exec sbatch --wait {options} --nodes=2 -o log batch "$@""#);
    let submit = ["env", &slurm.variable(), "sh", "-c", &sbatch, "sh"];
    let batch = job.start_under(&submit, "--save-every 30m");
    wait_until("the tasks are finished", || job.status()["done_tasks"] == 20);
    let asked = options.split_once("--signal=").and_then(|it| it.1.split_once('@'));
    let signal = asked.map_or("USR2 --batch", |it| it.0);
    slurm.sh(&format!("scancel --signal={signal} 1"));
    batch.wait().assert_code(75);
    assert_eq!(job.count("saved_tasks"), 20);
}

#[test]
fn a_batch_job_outlives_a_host_and_its_time_limit_and_ends_on_fewer_hosts() {
    let Some(slurm) = Slurm::up(4) else { return };
    let job = Job::paced(&data::skewed(MIB), 100);
    job.allow(20);
    let script = format!("{ROOT}/examples/slurm/campaign.sbatch");
    // The script names the program itself.
    let sbatch = r#"shift; exec sbatch --wait --nodes=2-4 --ntasks-per-node=2 -o log "$0" "$@""#;
    let submit = ["env", &slurm.variable(), "sh", "-c", sbatch, &script];
    let batch = job.start_under(&submit, "--save-every 200ms --suspect-after 5s");
    let await_members = |nodes, lost: &str| {
        wait_until("the members are right", || {
            let status = job.status();
            status["live_nodes"] == nodes && status["lost_hosts"] == lost
        });
    };
    await_members(8, "");
    job.await_saved_over(0);

    slurm.rig("crash", "h3");
    await_members(6, "h3");
    job.allow(60);
    job.await_saved_over(20);

    // Slurm looks at time limits twice a minute, so the test sends the warning itself.
    slurm.sh("scontrol update NodeName=h4 State=DRAIN Reason=test; scancel --signal=USR1 1");
    let log = || fs::read_to_string(job.path("log")).unwrap();
    wait_until("it is requeued", || log().contains("requeueing"));
    assert!(log().contains("Exited with exit code 75"), "{}", log());
    let saved = job.count("saved_tasks");
    await_members(4, "");

    let attempts = job.attempts().len();
    job.allow_all();
    job.finish([batch]);
    assert!(saved > 20 && job.tasks_since(attempts) <= 100 - saved);
}

#[test]
fn so_it_does_the_host_that_runs_its_script() {
    let Some(slurm) = Slurm::up(3) else { return };
    let job = Job::paced(&data::skewed(MIB), 100);
    job.allow(20);
    let script = format!("{ROOT}/examples/slurm/campaign.sbatch");
    let sbatch = r#"shift; exec sbatch --wait --nodes=2-3 -o log "$0" "$@""#;
    let submit = ["env", &slurm.variable(), "sh", "-c", sbatch, &script];
    let batch = job.start_under(&submit, "--save-every 200ms --suspect-after 5s");
    job.await_saved_over(0);
    let facts =
        || slurm.home.sh(&format!("export {}; squeue -hs; scontrol show job 1", slurm.variable()));
    wait_until("the host is watched", || facts().contains(" sh "));
    assert!(facts().contains("BatchHost=h1"));
    slurm.rig("crash", "h1");
    wait_until("it is requeued", || facts().contains("Restarts=1"));
    job.allow_all();
    job.finish([batch]);
}

#[test]
fn a_command_that_is_typed_in_sruns_shell_does_not_wait_for_that_steps_other_tasks() {
    let job = Job::grouping(b"a\n");
    let step = "SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_LOCALID=0 SLURM_NODEID=0 SLURM_STEP_NUM_TASKS=2 \
        SLURM_STEP_TASKS_PER_NODE=2 SLURMD_NODENAME=h1 SLURM_PTY_PORT=1";
    let typed = format!(r#"echo "${{@@Q}}; exit" | env {step} setsid --wait bash"#);
    job.finish([job.start_under(&["bash", "-c", &typed, "bash"], "")]);
}

#[test]
fn plain_mpirun_starts_a_node_for_each_task() {
    let home = Job::new();
    let job = Job::call(&home.path("cohort"), COHORT);
    let exit = job.start_under(&[&MPIRUN[..], &["-np", "3"]].concat(), "").wait();
    exit.assert_success();
    assert!(exit.stderr.contains("3 nodes on 1 host"), "{}", exit.stderr);
    job.assert_answer();
}

#[test]
fn a_task_that_mpirun_binds_to_one_core_uses_all_of_its_host() {
    let wrappers: [&[&str]; 2] = [&[], &["sh", "-c", r#"time "$@"; exit"#, "sh"]];
    for wrapper in wrappers {
        // `expected` has the count of cores that an unbound command sees.
        let job = Job::stream(&[b"line\n"], Pipeline { map: "cat; nproc", reduce: "" });
        let mpirun = mpirun_on_one_core();
        let bound = Vec::from_iter(mpirun.split(' ').chain(wrapper.iter().copied()));
        job.finish([job.start_under(&bound, "")]);
    }
}

#[test]
fn and_so_do_the_workers_of_a_python_script() {
    const SCRIPT: &str = "import logstep, os
with logstep.Job('out') as job:
    for cores, _ in job.run([0], map=lambda _: [(len(os.sched_getaffinity(0)), 0)]):
        print(cores)";
    let job = Job::new();
    job.write("job.py", SCRIPT);
    let said = job.sh(&format!("{} {} job.py", mpirun_on_one_core(), PYTHON.join(" ")));
    assert_eq!(said, job.sh("nproc"));
}

fn mpirun_on_one_core() -> String {
    // mpirun chooses the machine's first core, which may not be one of ours, and would then add to them.
    let ours = sched_getaffinity(None).unwrap();
    let core = (0..CpuSet::MAX_CPU).find(|&core| ours.is_set(core)).unwrap();
    format!("{} -np 1 --bind-to hwthread taskset --cpu-list {core}", MPIRUN.join(" "))
}

#[test]
fn the_components_of_a_heterogeneous_step_work_together() {
    let Some(slurm) = Slurm::up(3) else { return };
    let job = Job::grouping(b"line\n");
    job.write("batch", "#!/bin/sh\nexec srun --het-group=0,1 \"$@\"");
    let sbatch =
        ["env", &slurm.variable(), "sbatch", "--wait", "-o", "log", "-N1", ":", "-N2", "batch"];
    job.finish([job.start_under(&sbatch, "--start-wait 1h")]);
    assert!(job.sh("cat log").contains("on 3 hosts"), "{}", job.sh("cat log"));
}

#[test]
fn a_batch_job_is_no_task_of_the_step_that_has_submitted_it() {
    let Some(slurm) = Slurm::up(3) else { return };
    for hosts in ["--nodes=1", "--nodes=2"] {
        let job = Job::grouping(b"line\n");
        job.write("batch", "#!/bin/sh\n\"$@\"; exit");
        let submit = r#"[ $SLURM_PROCID = 1 ] || sbatch --wait -N1 -n1 -o log batch "$@""#;
        let srun =
            ["env", &slurm.variable(), "srun", hosts, "--ntasks=2", "sh", "-c", submit, "sh"];
        job.finish([job.start_under(&srun, "--start-wait 1h")]);
    }
}

#[test]
fn a_host_starts_without_one_of_its_tasks_that_never_comes() {
    for present in [0, 1] {
        let job = Job::grouping(b"line\n");
        let exit = Step::new(1, 2).start(&job, present, "--start-wait 100ms").wait();
        exit.assert_success();
        assert!(exit.stderr.contains("h0 starts with 1 of its 2 tasks"), "{}", exit.stderr);
        job.assert_answer();
    }
}

#[test]
fn and_one_that_is_only_late_exits_as_the_host_does() {
    for [early, late] in [[0, 1], [1, 0]] {
        let (job, step) = (Job::paced(&data::skewed(MIB), 4), Step::new(1, 2));
        job.allow(0);
        let early = step.start(&job, early, "--start-wait 100ms");
        wait_until("the job runs", || job.count("live_nodes") == 2);
        let late = step.start(&job, late, "--start-wait 100ms");
        // It blocks the signals that stop a job once it has connected.
        let look = "readlink exe; ls -l fd || true; grep SigBlk status";
        let stands_by = |said: String| {
            said.contains("logstep\n") && said.contains("socket:") && said.ends_with("804a02\n")
        };
        wait_until("it stands by", || {
            stands_by(job.sh(&format!("cd /proc/{}; {look}", late.pid())))
        });
        early.signal(Signal::USR1);
        [early, late].into_iter().for_each(|task| task.wait().assert_code(75));
    }
}

#[test]
fn a_python_script_that_falls_a_step_behind_its_hosts_first_fails_nothing() {
    const SCRIPT: &str = "import logstep, os, time
with logstep.Job('out') as job:
    pairs = [(0, 0)]
    for step in 1, 2, 3:
        while step == 2 and os.environ['SLURM_PROCID'] == '1' and not os.path.exists('out.state/step-2'):
            time.sleep(0.01)
        pairs = job.run(pairs, map=lambda it: [(0, it[1] + 1)])
    print(str(list(pairs)) + os.linesep, end='')";
    let (job, step, python) = (Job::new(), Step::new(1, 2), PYTHON.join(" "));
    job.write("job.py", SCRIPT);
    let [first, second] =
        [0, 1].map(|rank| format!("env {} {python} job.py", step.variables(rank)));
    assert_eq!(job.sh(&format!("{first} & {second}; wait $!")), "[(0, 3)]\n".repeat(2));
}

#[test]
fn every_task_of_a_host_exits_as_the_first_does() {
    let job = Job::stream(&[b"line\n"], Pipeline::default()).args(["--map", "false"]);
    let note = r#""$@"; echo $? >>statuses"#;
    let noted = [&MPIRUN[..], &["-np", "3", "sh", "-c", note, "sh"]].concat();
    job.start_under(&noted, "").wait().assert_success();
    assert_eq!(job.sh("cat statuses"), "1\n1\n1\n");
}

#[test]
fn tasks_that_were_given_different_jobs_are_all_refused() {
    let job = Job::grouping(b"line\n");
    job.sh("cp in0 in1 && cp in0 in2");
    let mpirun = MPIRUN.join(" ");
    for differing in ["--input in$r --output out", "--input in0 --output out$r"] {
        let task =
            format!("r=$OMPI_COMM_WORLD_RANK; logstep stream {differing} 2>&1; echo $? >>ends");
        let said = job.sh(&format!("rm -f ends; {mpirun} -np 3 sh -c '{task}'"));
        assert_eq!(job.sh("cat ends"), "1\n1\n1\n", "{said}");
        assert!(said.contains("different commands"), "{said}");
    }
    let threads = r#"exec "$@" --threads $((OMPI_COMM_WORLD_RANK + 1))"#;
    job.finish([
        job.start_under(&[&MPIRUN[..], &["-np", "2", "sh", "-c", threads, "sh"]].concat(), "")
    ]);
}

#[test]
fn a_host_that_cannot_leave_its_address_exits_with_the_others() {
    let (job, step) = (Job::paced(&data::skewed(MIB), 10), Step::new(3, 1));
    let options = "--threads 1 --start-wait 1s";
    job.allow(0);
    let mut hosts = Vec::from([0, 1].map(|rank| step.start(&job, rank, options)));
    wait_until("the others run the job", || job.count("live_nodes") == 2);
    let variables = format!("env {}", step.variables(2));
    let (calls, fault) = (Calls::all("open64", "*/rendezvous/*"), Fault::Error(Errno::STALE));
    hosts.push(job.start_faulty_under(
        &Vec::from_iter(variables.split(' ')),
        calls,
        fault,
        options,
    ));
    wait_until("it has met the error", || job.matching_calls() > 0);
    job.allow_all();
    job.finish(hosts);
}

#[test]
fn a_host_that_never_starts_is_left_out_and_a_late_one_joins() {
    for missing in [0, 2] {
        let (job, step) = (Job::paced(&data::skewed(MIB), 10), Step::new(3, 1));
        let start = |rank| step.start(&job, rank, "--threads 1 --start-wait 1s");
        job.allow(0);
        let mut hosts: Vec<_> = (0..3).filter(|&rank| rank != missing).map(start).collect();
        wait_until("the others run the job", || job.count("live_nodes") == 2);
        hosts.push(start(missing));
        wait_until("the late host has joined", || job.count("live_nodes") == 3);
        job.allow_all();
        job.finish(hosts);
    }
}

#[test]
fn a_restarted_host_and_a_second_allocation_join_and_finish_the_job_without_the_first() {
    let (job, first, second) =
        (Job::paced(&data::skewed(MIB), 20), Step::new(3, 1), Step::new(2, 1));
    job.allow(0);
    let mut hosts = Vec::from([0, 1, 2].map(|rank| first.start(&job, rank, "--threads 1")));
    wait_until("the job runs", || job.count("live_nodes") == 3);
    hosts.remove(1).kill();
    wait_until("it goes on without that host", || job.count("live_nodes") == 2);
    let restarted = first.start(&job, 1, "--threads 1");
    wait_until("that has joined", || job.count("live_nodes") == 3);
    let guests = [0, 1].map(|rank| second.start(&job, rank, "--threads 1"));
    wait_until("so has the second allocation", || job.count("live_nodes") == 5);

    for host in hosts.into_iter().chain([restarted]) {
        host.signal(Signal::TERM);
        host.wait().assert_code(75);
    }
    job.allow_all();
    job.finish(guests);
}

#[test]
fn under_overwrite_a_late_task_starts_nothing_and_a_new_step_runs_the_job_again() {
    const OPTIONS: &str = "--threads 1 --start-wait 1s --overwrite";
    let job = Job::paced(&data::skewed(MIB), 10);
    let step = Step::new(4, 1);
    job.allow(0);
    let early = [0, 1].map(|rank| step.start(&job, rank, OPTIONS));
    wait_until("the others run the job", || job.count("live_nodes") == 2);
    // One comes just before the end, and one after it.
    let late = step.start(&job, 2, OPTIONS);
    job.allow_all();
    job.finish(early.into_iter().chain([late]));
    job.sh("rm ran");
    job.finish([step.start(&job, 3, OPTIONS)]);
    assert!(job.attempts().is_empty());

    let step = Step::new(3, 1);
    job.finish([0, 1, 2].map(|rank| step.start(&job, rank, "--threads 1 --overwrite")));
    assert_eq!(job.tasks_since(0), 10);
}

#[test]
fn a_late_host_does_not_make_the_others_seem_absent_to_the_next_command() {
    let (job, step) = (Job::paced(&data::skewed(MIB), 10), Step::new(3, 1));
    let start = |rank| step.start(&job, rank, "--threads 1 --start-wait 1s");
    job.allow(0);
    let early = [0, 1].map(start);
    wait_until("the others run the job", || job.count("live_nodes") == 2);
    let late = start(2);
    wait_until("the late host has joined", || job.count("live_nodes") == 3);
    job.allow_all();
    job.finish(early.into_iter().chain([late]));

    job.sh("rm ran");
    job.finish([0, 1, 2].map(|rank| step.start(&job, rank, "--threads 1 --overwrite")));
    assert_eq!(job.tasks_since(0), 10);
}

#[test]
fn nor_does_a_lost_host_whose_name_they_share() {
    let job = Job::paced(&data::skewed(MIB), 10);
    let start = |rank: u32, options: &str| {
        let rank = format!("PMI_RANK={rank}");
        let mpich = ["env", &rank, "PMI_SIZE=3", "MPI_LOCALRANKID=0", "MPI_LOCALNRANKS=1"];
        job.start_under(&mpich, &format!("--threads 1 {options}"))
    };
    job.allow(0);
    let [first, second, lost] = [0, 1, 2].map(|rank| start(rank, ""));
    wait_until("the job runs", || job.count("live_nodes") == 3);
    lost.kill();
    wait_until("two hosts are left", || job.count("live_nodes") == 2);
    job.allow_all();
    job.finish([first, second]);

    job.sh("rm ran");
    job.finish([0, 1, 2].map(|rank| start(rank, "--overwrite")));
    assert!(job.path("ran").exists(), "it has given the earlier output");
}

#[test]
fn another_user_who_takes_the_socket_of_a_host_s_tasks_keeps_nobody_out() {
    const SQUAT: &str = "import socket, sys, time
taken = socket.socket(socket.AF_UNIX)
taken.bind('\\0' + sys.argv[1])
taken.listen(0)
print('taken', file=sys.stderr, flush=True)
time.sleep(3600)";
    if !machine::have_root() {
        return;
    }
    let (job, step) = (Job::grouping(b"line\n"), Step::new(1, 2));
    let first = step.start(&job, 0, "");
    let listed = format!("ss -Hxlp | grep pid={}, | grep -o 'logstep/[^ ]*' || true", first.pid());
    wait_until("the first task listens", || !job.sh(&listed).is_empty());
    let name = job.sh(&listed);
    first.kill();

    let mut squat = process::Command::new("/usr/bin/setpriv");
    squat.args(["--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=KILL"]);
    squat.args(["/usr/bin/python3", "-c", SQUAT, name.trim()]).current_dir("/");
    let _squatter = Host::spawn(&mut squat, job.path("squatter"));
    wait_until("the name is taken", || job.sh("cat squatter") == "taken\n");
    job.finish([1, 0].map(|rank| step.start(&job, rank, "")));
}

#[test]
fn a_task_can_be_stopped_while_it_waits_for_its_host_s_first() {
    let job = Job::grouping(b"line\n");
    let second = Step::new(1, 2).start(&job, 1, "");
    let status = format!("grep -E '^(Name|State):' /proc/{}/status", second.pid());
    wait_until("it waits", || job.sh(&status) == "Name:\tlogstep\nState:\tS (sleeping)\n");
    second.signal(Signal::TERM);
    assert_eq!(second.wait().status.signal(), Some(Signal::TERM.as_raw()));
}

#[test]
fn hosts_of_one_machine_go_by_slurm_s_names() {
    let said = Job::new().sh(&format!("env {} logstep python-host", Step::new(2, 1).variables(1)));
    assert!(said.contains(r#""name":"h1""#), "{said}");
}

/// What srun tells its tasks, so that a test can start them one by one.
pub struct Step {
    id: u32,
    hosts: u32,
    tasks_each: u32,
}

impl Step {
    pub fn new(hosts: u32, tasks_each: u32) -> Self {
        Self { id: fastrand::u32(..), hosts, tasks_each }
    }

    pub fn variables(&self, rank: u32) -> String {
        let Self { id, hosts, tasks_each } = self;
        let (host, local_rank, tasks) = (rank / tasks_each, rank % tasks_each, hosts * tasks_each);
        format!(
            "SLURM_JOB_ID={id} SLURM_PROCID={rank} SLURM_LOCALID={local_rank} SLURM_NODEID={host} \
             SLURM_STEP_NUM_TASKS={tasks} SLURM_STEP_TASKS_PER_NODE={} SLURMD_NODENAME=h{host}",
            vec![tasks_each.to_string(); *hosts as usize].join(",")
        )
    }

    pub fn start(&self, job: &Job, rank: u32, options: &str) -> Host {
        let command = format!("env {}", self.variables(rank));
        job.start_under(&command.split(' ').collect::<Vec<_>>(), options)
    }
}

/// Drives `rig/slurm.sh`.
struct Slurm {
    home: Job,
    /// Short, since it holds a Unix socket.
    dir: String,
}

impl Slurm {
    /// Nothing, without root.
    fn up(hosts: u16) -> Option<Self> {
        if !machine::have_root() {
            return None;
        }
        let dir = format!("/tmp/logstep-slurm-{}", fastrand::u64(..));
        let slurm = Self { home: Job::new(), dir };
        // Slurm finds no address to listen on if 127.0.0.1 is the only one.
        slurm.sh("ip address replace 127.0.0.2/8 dev lo");
        slurm.rig("up", &hosts.to_string());
        Some(slurm)
    }

    fn start(&self, line: &str) -> Host {
        let mut command = self.home.command("/usr/bin/env");
        command.arg(self.variable()).args(line.split(' '));
        Host::spawn(&mut command, self.home.path("log"))
    }

    fn variable(&self) -> String {
        format!("SLURM_CONF={}/slurm.conf", self.dir)
    }

    fn sh(&self, script: &str) {
        self.home.sh(&format!("export {} RIG_OWNER={}; {script}", self.variable(), process::id()));
    }

    fn rig(&self, action: &str, arguments: &str) {
        self.sh(&format!("'{ROOT}/rig/slurm.sh' {action} {} {arguments}", self.dir));
    }
}

impl Drop for Slurm {
    fn drop(&mut self) {
        let _ = process::Command::new(format!("{ROOT}/rig/slurm.sh"))
            .args(["down", &self.dir])
            .output();
    }
}
