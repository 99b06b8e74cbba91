//! Jobs as a scientist starts them: under a real Slurm, or under mpirun.

use std::{fs, process};

use crate::{
    harness::{Job, MIB, Pipeline, data, machine, wait_until},
    python::PYTHON,
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const COHORT: &str = "--patients 3 --genome-size 100000 --depth 10";
const MPIRUN: [&str; 3] = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"];

#[test]
fn plain_srun_needs_no_list_of_hosts() {
    let Some(slurm) = Slurm::up(3, 17_100) else { return };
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
    let Some(slurm) = Slurm::up(3, 17_900) else { return };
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
with logstep.Job('out', start_wait='1h') as job:
    pairs = job.run(range(30), map=wait_for_crash, reduce=lambda _, v: sum(v))
    for _ in range(5):
        # One of each host's scripts is late, and so is one whole host.
        time.sleep(0.2 * (os.environ['SLURM_PROCID'] in '345'))
        pairs = job.run(pairs, map=lambda it: [(0, it[1] + 1)])
    answer = list(pairs)
print(answer, file=open('answers', 'a'))";
    let Some(slurm) = Slurm::up(3, 17_800) else { return };
    slurm.home.write("job.py", SCRIPT);
    let srun = "srun --nodes=3 --ntasks=6 --no-kill --kill-on-bad-exit=0";
    slurm.sh(&format!("{srun} {} job.py >log 2>&1 </dev/null &", PYTHON.join(" ")));
    wait_until("the first step runs", || slurm.home.path("mapping").exists());
    slurm.rig("crash", "h1");
    slurm.home.write("crashed", "");
    let answers = || fs::read_to_string(slurm.home.path("answers")).unwrap_or_default();
    wait_until("the other hosts' scripts end", || answers().lines().count() == 4);
    assert_eq!(answers(), "[(0, 440)]\n".repeat(4));
}

#[test]
fn a_batch_job_outlives_a_host_and_its_time_limit_and_ends_on_fewer_hosts() {
    let Some(slurm) = Slurm::up(4, 17_200) else { return };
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
    // `expected` has the count of cores that an unbound command sees.
    let job = Job::stream(&[b"line\n"], Pipeline { map: "cat; nproc", reduce: "" });
    let bound = [&MPIRUN[..], &["-np", "1", "--bind-to", "hwthread"]].concat();
    job.finish([job.start_under(&bound, "")]);
}

#[test]
fn every_task_of_a_host_exits_as_the_first_does() {
    let job = Job::stream(&[b"line\n"], Pipeline::default()).args(["--map", "false"]);
    let note = r#""$@"; echo $? >>statuses"#;
    let noted = [&MPIRUN[..], &["-np", "3", "sh", "-c", note, "sh"]].concat();
    job.start_under(&noted, "").wait().assert_success();
    assert_eq!(job.sh("cat statuses"), "1\n1\n1\n");
}

/// Drives `rig/slurm.sh`.
struct Slurm {
    home: Job,
    /// Short, since it holds a Unix socket.
    dir: String,
}

impl Slurm {
    /// Nothing, without root.
    fn up(hosts: u16, ports: u16) -> Option<Self> {
        let dir = format!("/tmp/logstep-slurm-{}-{ports}", process::id());
        let slurm = machine::have_root().then(|| Self { home: Job::new(), dir })?;
        // Another run of the tests on this machine most likely takes other ports.
        slurm.rig("up", &format!("{hosts} {}", ports + fastrand::u16(..20) * 5));
        Some(slurm)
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
