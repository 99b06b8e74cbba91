//! A job in a folder of its own, and the answer that it must give.

use std::{
    collections::HashSet,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use serde_json::Value;
use tempfile::TempDir;

use super::{Exit, Host, host::SETSID, machine, wait_until};

const LOGSTEP: &str = env!("CARGO_BIN_EXE_logstep");

/// Commands run in the job's folder. There `out` is the output, `out.state` the state, and
/// `expected` the right answer.
pub struct Job {
    dir: TempDir,
    /// The command line, less the output and the cluster options.
    command: Vec<String>,
    output: PathBuf,
    /// A shell command that prints the answer, run in the output folder.
    pub answer: &'static str,
    hosts_started: AtomicUsize,
    /// See [`Self::comparing`].
    compares: bool,
    /// See [`Self::with_fair_shares`].
    has_fair_shares: bool,
}

/// The commands of a `stream` job. An empty one is left out.
#[derive(Clone, Copy, Default)]
pub struct Pipeline<'a> {
    pub map: &'a str,
    pub reduce: &'a str,
}

/// Notes its task in `ran`, and waits until the test allows so many.
const PACED_MAP: &str = r#"echo $LOGSTEP_TASK $$ >>ran
place=$(sed -n "/^$LOGSTEP_TASK $$\$/=" ran)
until [ $place -le "$(cat allowed)" ]; do sleep 0.1; done; cat"#;

/// Waits half-way through its output for as long as there is a file `hold`.
const PACED_REDUCE: &str = r#"IFS= read -r line && printf '%s\n' "$line"; touch reducing
while [ -e hold ]; do sleep 0.1; done; cat"#;

impl Job {
    /// An empty folder. A thread's first job [sets it apart](machine::set_apart).
    pub fn new() -> Self {
        machine::set_apart();
        let test = thread::current().name().unwrap_or_default().replace("::", "-");
        let dir = TempDir::with_prefix_in(format!("{test}."), env!("CARGO_TARGET_TMPDIR")).unwrap();
        let output = dir.path().join("out");
        Self {
            dir,
            command: Vec::new(),
            output,
            answer: "cat part-*",
            hosts_started: 0.into(),
            compares: false,
            has_fair_shares: false,
        }
    }

    /// A `stream` job over files named `in0`, `in1` and so on. The Unix pipeline gives its answer.
    pub fn stream(files: &[&[u8]], Pipeline { map, reduce }: Pipeline) -> Self {
        let mut job = Self::new().args(["logstep", "stream"]);
        let mut names = String::new();
        for (index, bytes) in files.iter().enumerate() {
            job.write(&format!("in{index}"), bytes);
            job = job.args(["--input", &format!("in{index}")]);
            names += &format!(" in{index}");
        }
        let mut stages = ["cat"; 2];
        for (stage, (option, script)) in
            stages.iter_mut().zip([("--map", map), ("--reduce", reduce)])
        {
            if !script.is_empty() {
                job = job.args([option, script]);
                *stage = script;
            }
        }
        let [map, reduce] = stages;
        job.sh(&format!("cat{names} | ({map}) | sort -s -t '\t' -k1,1 | ({reduce}) >expected"));
        job
    }

    /// A `stream` job with no commands: it groups lines by key.
    pub fn grouping(input: &[u8]) -> Self {
        Self::stream(&[input], Pipeline::default())
    }

    /// A grouping of text in `tasks` tasks, which the test can follow and hold up at any point. It
    /// starts with every task allowed.
    pub fn paced(input: &[u8], tasks: usize) -> Self {
        let task_size = input.len().div_ceil(tasks).to_string();
        let job = Self::grouping(input).args(["--task-size", &task_size]);
        job.allow_all();
        job.args(["--map", PACED_MAP, "--reduce", PACED_REDUCE])
    }

    /// Makes each task of a paced job outlast a batch. Quicker tasks count only when their batch
    /// ends, so some would be held up along with the task after them.
    pub fn unbatched(mut self) -> Self {
        self.set("--map", &format!("sleep 0.1; {PACED_MAP}"));
        self
    }

    /// A `call` job on a small simulated cohort in `data`. The serial run gives its answer.
    pub fn call(data: &Path, simulate_options: &str) -> Self {
        let data = data.to_str().unwrap();
        let (reference, samples) = (format!("{data}/ref.fa"), format!("{data}/samples.csv"));
        let mut job = Self::new();
        job.answer =
            "gzip -dc cohort.vcf.gz && cksum cohort.* qc.tsv unreliable.bed | sed 's/^/#/'";
        job.sh(&format!(
            "logstep simulate --output '{data}' {simulate_options} && logstep index '{reference}' &&
             logstep call --reference '{reference}' --samples '{samples}' --output serial --serial &&
             (cd serial && {}) >expected",
            job.answer
        ));
        job.args(["logstep", "call", "--reference", &reference, "--samples", &samples])
    }

    /// Sets the shell command that prints the answer.
    pub fn answered_by(mut self, answer: &'static str) -> Self {
        self.answer = answer;
        self
    }

    /// Holds the commands of a `stream` job to one version of each file in its folder. By default they are
    /// watched, but that folder is a host path, so that a test can steer and follow them by files such as `go`. With
    /// this, they may change only `ran` and `waiting` there.
    pub fn comparing(mut self) -> Self {
        self.compares = true;
        self
    }

    /// Gives each host its own share of the processors. This is for light jobs whose tasks must be
    /// prompt. Mappers run at a low priority, so other tests could otherwise starve them for seconds.
    pub fn with_fair_shares(mut self) -> Self {
        self.has_fair_shares = true;
        self
    }

    /// Adds to the command line.
    pub fn args<'a>(mut self, args: impl IntoIterator<Item = &'a str>) -> Self {
        self.command.extend(args.into_iter().map(str::to_owned));
        self
    }

    /// Changes the value of an option that the command line already has.
    pub fn set(&mut self, option: &str, value: &str) {
        let at = self.command.iter().position(|arg| arg == option).unwrap();
        self.command[at + 1] = value.to_owned();
    }

    /// Puts the output and the state in another folder.
    pub fn store_in(&mut self, dir: &Path) {
        self.output = dir.join("out");
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn output(&self) -> &Path {
        &self.output
    }

    pub fn state(&self) -> PathBuf {
        self.output.with_extension("state")
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.path(name), bytes).unwrap();
    }

    /// Runs a script that has to succeed, and returns what it prints.
    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let output = self.command("/bin/sh").args(["-c", script]).output().unwrap();
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
        assert!(output.status.success(), "`{script}` failed: {stdout}{stderr}");
        stdout.into_owned()
    }

    /// Starts one host with these cluster options.
    pub fn start(&self, options: &str) -> Host {
        self.start_under(&[], options)
    }

    /// Starts one host by way of a command that ends by running its arguments.
    pub fn start_under(&self, wrapper: &[&str], options: &str) -> Host {
        let mut command = self.command(if self.has_fair_shares { SETSID } else { "/usr/bin/env" });
        // So that an interrupted test leaves nothing running.
        command.args(["/usr/bin/setpriv", "--pdeathsig", "KILL"]).args(wrapper).args(&self.command);
        command.arg("--output").arg(&self.output).args(options.split_whitespace());
        if self.command.get(1).is_some_and(|it| it == "stream") {
            match self.compares {
                true => command.args(["--host-path", "ran", "--host-path", "waiting"]),
                false => command.arg("--host-path").arg(self.dir.path()),
            };
            // What injects a fault is no change of the job, for which `--overwrite` would do its work again.
            let names = wrapper.iter().filter_map(|it| Some(it.split_once('=')?.0));
            let is_of_fault = |name: &&str| {
                ["LD_PRELOAD", "FAULT", "TRIP_"].iter().any(|it| name.starts_with(it))
            };
            command.args(names.filter(is_of_fault).map(|name| format!("--host-var={name}")));
        }
        let number = self.hosts_started.fetch_add(1, Ordering::Relaxed);
        Host::spawn(&mut command, self.path(&format!("host-{number}.log")))
    }

    /// Starts a host on a loopback address for each count of nodes.
    pub fn start_hosts(&self, nodes: &[u32], options: &str) -> Vec<Host> {
        let hosts = Self::loopback_hosts(nodes.len());
        let start = |(index, nodes)| {
            self.start(&format!("{hosts} --host-index {index} --nodes {nodes} {options}"))
        };
        nodes.iter().enumerate().map(start).collect()
    }

    /// `--hosts` and `--port` for addresses that no other test has: one chance in 10^8 aside.
    pub fn loopback_hosts(count: usize) -> String {
        let (a, b, port) = (fastrand::u8(1..255), fastrand::u8(..), fastrand::u16(19000..21500));
        let hosts: Vec<_> = (1..=count).map(|host| format!("127.{a}.{b}.{host}")).collect();
        format!("--hosts {} --port {port}", hosts.join(","))
    }

    #[track_caller]
    pub fn run(&self, options: &str) -> Exit {
        self.start(options).wait()
    }

    /// Waits for these hosts to succeed, and checks the answer.
    #[track_caller]
    pub fn finish(&self, hosts: impl IntoIterator<Item = Host>) {
        let hosts: Vec<_> = hosts.into_iter().collect();
        for host in hosts {
            host.wait().assert_success();
        }
        self.assert_answer();
    }

    /// Runs the job on one host, checks the answer, and deletes it and the state for the next run.
    #[track_caller]
    pub fn check(&self, options: &str) {
        println!("with {options}");
        self.finish([self.start(options)]);
        self.reset();
    }

    /// Leaves the state folder as earlier releases made it, where a damaged file has no spare.
    pub fn remove_spares(&self) {
        self.sh("find . -name '*-spare' -delete");
    }

    pub fn reset(&self) {
        for dir in [self.output.clone(), self.state()].iter().filter(|dir| dir.exists()) {
            fs::remove_dir_all(dir).unwrap();
        }
    }

    #[track_caller]
    pub fn assert_answer(&self) {
        self.sh(&format!("(cd '{}' && {}) | cmp - expected", self.output.display(), self.answer));
        self.sh(&format!("logstep verify '{}'", self.output.display()));
    }

    #[track_caller]
    pub fn assert_no_output(&self) {
        assert!(!self.output.exists(), "{} exists", self.output.display());
    }

    /// What `status --json` says, or null if it fails, as it may before the job has a state.
    pub fn status(&self) -> Value {
        let output = self.command(LOGSTEP).args(["status", "--json"]).arg(self.state()).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
    }

    /// One number from the status.
    pub fn count(&self, field: &str) -> usize {
        self.status()[field].as_u64().unwrap_or(0) as usize
    }

    /// One number from the report.
    #[track_caller]
    pub fn reported(&self, field: &str) -> f64 {
        let report = fs::read(self.state().join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        let number = report.pointer(&format!("/{field}")).and_then(Value::as_f64);
        number.unwrap_or_else(|| panic!("no number `{field}` in {report}"))
    }

    /// Lets the first `attempts` map attempts of a paced job finish, and holds up the rest.
    pub fn allow(&self, attempts: usize) {
        self.write("allowed.new", attempts.to_string());
        fs::rename(self.path("allowed.new"), self.path("allowed")).unwrap();
    }

    pub fn allow_all(&self) {
        self.allow(i32::MAX as usize);
    }

    /// The task of each map attempt so far, in order.
    pub fn attempts(&self) -> Vec<u64> {
        let ran = fs::read_to_string(self.path("ran")).unwrap_or_default();
        ran.lines().map(|line| line.split(' ').next().unwrap().parse().unwrap()).collect()
    }

    /// How many different tasks have been tried since the first `attempts`.
    pub fn tasks_since(&self, attempts: usize) -> usize {
        self.attempts()[attempts..].iter().collect::<HashSet<_>>().len()
    }

    /// Waits until more than `tasks` tasks are saved.
    #[track_caller]
    pub fn await_saved_over(&self, tasks: usize) {
        wait_until("more work is saved", || self.count("saved_tasks") > tasks);
    }

    /// Compiles `harness/NAME.c`, and returns the variable that preloads it.
    pub fn preload(&self, name: &str) -> String {
        let harness = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness");
        self.sh(&format!("[ -e {name}.so ] || cc -shared -fPIC -o {name}.so {harness}/{name}.c"));
        format!("LD_PRELOAD={}.so", self.path(name).display())
    }

    pub fn command(&self, program: &str) -> Command {
        // To search a `PATH` of the child's own, std would `fork`. That copies the page tables of
        // all the tests, and holds up their threads for seconds.
        assert!(program.starts_with('/'));
        let built = Path::new(LOGSTEP).parent().unwrap().display();
        let mut command = Command::new(program);
        command.current_dir(self.dir.path()).env("LC_ALL", "C");
        command.env("PATH", format!("{built}:{built}/examples:{}", env::var("PATH").unwrap()));
        command
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("kept {}", self.dir.path().display());
        }
    }
}

/// For tests of hosts that differ.
impl Job {
    /// Starts `count` hosts on loopback addresses. Their commands find each one's index in `$HOST`.
    pub fn start_numbered(&self, count: usize, options: &str) -> Vec<Host> {
        let hosts = Self::loopback_hosts(count);
        let start = |index| {
            let options = format!("{hosts} --host-index {index} {options}");
            self.start_under(&["env", &format!("HOST={index}")], &options)
        };
        (0..count).map(start).collect()
    }

    /// The index of each host that the status names as excluded, with the reason.
    pub fn excluded(&self) -> Vec<(usize, String)> {
        let parse = |entry: &Value| {
            let last_byte = entry["host"].as_str().unwrap().rsplit('.').next().unwrap();
            (last_byte.parse::<usize>().unwrap() - 1, entry["reason"].as_str().unwrap().to_owned())
        };
        self.status()["excluded_hosts"].as_array().into_iter().flatten().map(parse).collect()
    }

    /// Checks that just this host is excluded, for a reason with these words in it.
    #[track_caller]
    pub fn assert_excluded(&self, host: usize, words: &str) {
        let excluded = self.excluded();
        let is_right =
            matches!(&excluded[..], [(only, why)] if *only == host && why.contains(words));
        assert!(is_right, "{excluded:?}");
    }

    /// A job with a task for each of the numbers below `tasks`. Its commands run these scripts
    /// before they pass their input on. Each map attempt is noted in `ran`, with its `$HOST`.
    pub fn numbered(tasks: usize, map: &str, reduce: &str) -> Self {
        let input: String = (0..tasks).map(|task| format!("{task:05}\n")).collect();
        let map = format!("echo $LOGSTEP_TASK $HOST >>ran\n{map}\ncat");
        let reduce = format!("{reduce}\ncat");
        Self::grouping(input.as_bytes()).with_fair_shares().args([
            "--task-lines",
            "1",
            "--map",
            &map,
            "--reduce",
            &reduce,
        ])
    }
}
