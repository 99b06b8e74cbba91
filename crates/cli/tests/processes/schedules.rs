//! Random, overlapping faults on the rig, while a witness holds what a user sees to the promises.
//!
//! `LOGSTEP_SEEDS=100..200` runs those seeds in place of the usual few, as many at once as the
//! machine has room for. A seed fixes the faults and their times, but not where the job is by then.

use std::{
    env, fs,
    ops::Range,
    os::unix::fs::MetadataExt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use fastrand::Rng;

use crate::harness::{Host, Job, MIB, Rig, Signal, data, machine, ms};

const HOSTS: usize = 4;
const FAULTS: usize = 10;

#[test]
fn stream_keeps_its_promises() {
    for_each_seed(|rig, rng| {
        let map = "echo $LOGSTEP_TASK >>ran; sleep 0.2; cat";
        let reduce = "sleep 1; cat";
        let mut job = Job::grouping(&data::skewed(rng.usize(24 * MIB..48 * MIB)));
        job.sh(&format!("mv in0 '{0}'; head -c 8M expected >'{0}/table'", rig.shared().display()));
        job.set("--input", rig.shared().join("in0").to_str().unwrap());
        let job = job.args(["--share", rig.shared().join("table").to_str().unwrap()]);
        job.args(["--task-size", "256KiB", "--map", map, "--reduce", reduce])
    });
}

#[test]
fn call_keeps_its_promises() {
    for_each_seed(|rig, rng| {
        let cohort =
            format!("--patients 24 --genome-size 200000 --depth 20 --seed {}", rng.u32(..));
        let job = Job::call(&rig.shared().join("cohort"), &cohort);
        // Slow storage stretches a small campaign over the whole schedule.
        rig.act("throttle 40");
        job
    });
}

fn for_each_seed(make_job: impl Fn(&Rig, &mut Rng) -> Job + Sync) {
    if !machine::have_root() {
        return;
    }
    let (seeds, failed) = (Mutex::new(seeds()), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next_seed() {
            if catch_unwind(AssertUnwindSafe(|| run(seed, &make_job))).is_err() {
                failed.lock().unwrap().push(seed);
            }
        }
    };
    // A job's folder is named after its thread.
    let test = thread::current().name().unwrap_or_default().to_owned();
    thread::scope(|scope| {
        for _ in 0..machine::cores().div_ceil(4) {
            thread::Builder::new().name(test.clone()).spawn_scoped(scope, work).unwrap();
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [0u64; 0], "these seeds failed");
}

fn seeds() -> Range<u64> {
    let Ok(text) = env::var("LOGSTEP_SEEDS") else { return 0..3 };
    let (first, end) = text.split_once("..").expect("LOGSTEP_SEEDS is a range, such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

fn run(seed: u64, make_job: impl Fn(&Rig, &mut Rng) -> Job) {
    let mut rng = Rng::with_seed(seed);
    let rig = Rig::up(HOSTS).unwrap();
    let mut job = make_job(&rig, &mut rng);
    job.store_in(&rig.shared());
    println!("seed {seed} runs in {}", job.path("").display());

    let (working, over) = mpsc::channel();
    thread::scope(|scope| {
        let _working = working;
        let mut cluster = Cluster::new(&rig, &job, rng);
        scope.spawn(|| witness(&job, over));
        for _ in 0..FAULTS {
            thread::sleep(ms(cluster.rng.u64(..2000)));
            cluster.mend(Instant::now());
            let fault = cluster.strike();
            println!("seed {seed}: {fault}");
        }
        cluster.finish();
    });
    println!("seed {seed} passed, in {} epochs", job.reported("epochs"));
}

/// Watches the status and the output folder until `over` closes.
fn witness(job: &Job, over: mpsc::Receiver<()>) {
    let mut announced = 0;
    let mut committed = None;
    loop {
        let last_look = over.recv_timeout(ms(100)) == Err(mpsc::RecvTimeoutError::Disconnected);
        let status = job.status();
        if let Some(saved) = status["saved_tasks"].as_u64() {
            assert!(saved >= announced, "{announced} tasks were saved, and now: {status}");
            announced = saved;
        }
        let output = fs::metadata(job.output()).ok().map(|out| (out.ino(), out.mtime()));
        assert!(status["state"] != "complete" || output.is_some(), "complete, but no output");
        assert!(committed.is_none() || output == committed, "the output was replaced");
        if output != committed {
            job.assert_answer();
            committed = output;
        }
        if last_look {
            return;
        }
    }
}

/// The hosts of one job, and the faults that are in force.
struct Cluster<'a> {
    rig: &'a Rig,
    job: &'a Job,
    rng: Rng,
    hosts: [Option<Host>; HOSTS],
    repairs: Vec<(Instant, Repair)>,
    /// For each time that everything was killed: the map attempts so far, and the tasks unsaved.
    blackouts: Vec<(usize, usize)>,
}

enum Repair {
    Restart(usize),
    Wake(usize),
    Heal,
}

impl<'a> Cluster<'a> {
    fn new(rig: &'a Rig, job: &'a Job, rng: Rng) -> Self {
        let (hosts, repairs, blackouts) = Default::default();
        let mut cluster = Self { rig, job, rng, hosts, repairs, blackouts };
        (0..HOSTS).for_each(|host| cluster.start(host));
        cluster
    }

    /// Starts a host, unless it runs. Each time it has other options.
    fn start(&mut self, host: usize) {
        let options = format!(
            "--nodes {} --threads 1 --memory 32MiB --save-every 500ms --suspect-after 1500ms \
             --start-wait 3s",
            Rng::with_seed(self.rng.get_seed() + host as u64).u8(1..=3)
        );
        self.hosts[host].get_or_insert_with(|| self.rig.start(self.job, host, &options));
    }

    /// Brings about one fault, plans its repair, and says what it was.
    fn strike(&mut self) -> String {
        let mut order: Vec<_> = (0..HOSTS).collect();
        self.rng.shuffle(&mut order);
        let (victim, pick) = (order[0], self.rng.usize(..1000));
        let list = |hosts: &[usize]| hosts.iter().map(|h| format!("{h},")).collect::<String>();
        let (some, others) = order.split_at(self.rng.usize(1..HOSTS));
        let (some, others) = (list(some), list(others));
        let until = Instant::now() + ms(self.rng.u64(200..6000));

        let (fault, repair) = match self.rng.u8(..12) {
            0 | 1 => {
                self.kill(victim);
                (format!("kill host {victim}"), Repair::Restart(victim))
            }
            2 | 3 => {
                self.signal_node(victim, pick, Signal::KILL);
                return format!("kill a node of host {victim}");
            }
            4 => {
                self.signal_node(victim, pick, Signal::STOP);
                (format!("pause a node of host {victim}"), Repair::Wake(victim))
            }
            5 => {
                self.hosts[victim].iter().for_each(|host| host.signal_all(Signal::STOP));
                (format!("pause host {victim}"), Repair::Wake(victim))
            }
            6 => {
                self.black_out();
                return "kill everything, and start again".to_owned();
            }
            kind => {
                let action = match kind {
                    7 => format!("cut {some} {others}"),
                    8 => format!("mute {some} {others}"),
                    9 => format!("cut {victim} {}", order[1]),
                    10 => format!("cut {some} fs"),
                    _ => "stall".to_owned(),
                };
                self.rig.act(&action);
                (action, Repair::Heal)
            }
        };
        self.repairs.push((until, repair));
        fault
    }

    /// Makes the repairs that are due by `now`.
    fn mend(&mut self, now: Instant) {
        let due: Vec<_> = self.repairs.extract_if(.., |(when, _)| *when <= now).collect();
        for (_, repair) in due {
            match repair {
                Repair::Restart(host) => self.start(host),
                Repair::Wake(host) => {
                    self.hosts[host].iter().for_each(|h| h.signal_all(Signal::CONT))
                }
                Repair::Heal => drop(self.rig.act("heal")),
            }
        }
    }

    fn signal_node(&self, host: usize, pick: usize, signal: Signal) {
        let nodes = self.hosts[host].as_ref().map(Host::nodes).unwrap_or_default();
        if !nodes.is_empty() {
            nodes[pick % nodes.len()].signal(signal);
        }
    }

    /// Drops a host, which kills it without waiting: a process that waits for storage may linger.
    fn kill(&mut self, host: usize) {
        if let Some(mut host) = self.hosts[host].take()
            && host.has_exited()
        {
            host.wait().assert_success();
        }
    }

    fn black_out(&mut self) {
        (0..HOSTS).for_each(|host| self.kill(host));
        self.rig.act("heal");
        let total = self.job.count("total_tasks");
        if total > 0 {
            self.blackouts.push((self.job.attempts().len(), total - self.job.count("saved_tasks")));
        }
        (0..HOSTS).for_each(|host| self.start(host));
    }

    /// Repairs everything, after which the job has to finish by itself.
    fn finish(mut self) {
        self.mend(Instant::now() + Duration::from_secs(3600));
        self.job.finish(self.hosts.iter_mut().filter_map(Option::take));
        for &(attempts, unsaved) in &self.blackouts {
            let run = self.job.tasks_since(attempts);
            assert!(run <= unsaved, "{run} tasks ran when only {unsaved} were unsaved");
        }
    }
}

impl Drop for Cluster<'_> {
    /// Frees the witness, which may be waiting for a stalled server when a check fails.
    fn drop(&mut self) {
        self.rig.act("heal");
    }
}
