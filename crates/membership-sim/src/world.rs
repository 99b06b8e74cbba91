//! The clock, the queue of things to come, and all that they happen to.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    time::Duration,
};

use logstep_collective::view::HostId;

use crate::{HostProcess, Machine, Network, Pid, host::Life, storage::Server};

/// What stays the same throughout a simulation.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// The nodes that each host starts.
    pub nodes_per_host: u32,
    /// As on the command line.
    pub suspect_after: Duration,
    /// As on the command line.
    pub start_wait: Duration,
    /// The longest that the first packet between two machines can take.
    pub first_contact: Duration,
    /// Whether to print what happens.
    pub trace: bool,
}

/// A simulated cluster.
pub struct World {
    /// What stays the same.
    pub setup: Setup,
    /// The only source of chance.
    pub rng: fastrand::Rng,
    /// Who can reach whom.
    pub network: Network,
    /// Every command that was ever started, by [`Pid`].
    pub hosts: Vec<HostProcess>,
    /// Once set, the leader seals the output.
    pub is_work_done: bool,
    /// When an epoch last worked, and how many hosts it had.
    pub(crate) last_work: Option<(Duration, usize)>,
    pub(crate) server: Server,
    pub(crate) pids: HashMap<HostId, Pid>,
    pub(crate) latest_on: HashMap<Machine, Pid>,
    pub(crate) starvation: Duration,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Deed>,
    scheduled: u64,
}

pub(crate) type Deed = Box<dyn FnOnce(&mut World)>;

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            nodes_per_host: 8,
            suspect_after: Duration::from_secs(10),
            start_wait: Duration::from_secs(30),
            first_contact: Duration::ZERO,
            trace: false,
        }
    }
}

impl World {
    /// An empty state folder, and nothing running.
    pub fn new(setup: Setup) -> Self {
        Self {
            setup,
            network: Network::default(),
            server: Server::default(),
            rng: fastrand::Rng::with_seed(setup.seed),
            hosts: Vec::new(),
            is_work_done: false,
            last_work: None,
            pids: HashMap::new(),
            latest_on: HashMap::new(),
            starvation: Duration::ZERO,
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            scheduled: 0,
        }
    }

    /// The time since the start.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// How many things have been scheduled. Two runs that agree in this took the same course.
    pub fn events(&self) -> u64 {
        self.scheduled
    }

    /// Lets time pass.
    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((time, _), deed) = next.remove_entry();
            self.now = time;
            deed(self);
        }
        self.now = end;
    }

    /// Lets time pass until `done`, and returns how much did, unless that exceeds `limit`.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            if self.now > start + limit {
                return None;
            }
            self.run_for(Duration::from_millis(50));
        }
        Some(self.now - start)
    }

    /// Schedules something that no process does, such as a fault or a packet's arrival.
    pub fn after(&mut self, delay: Duration, deed: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), Box::new(deed));
    }

    /// Schedules something for a host or its nodes to do. It waits while they are paused, and is
    /// forgotten if they die.
    pub fn after_on(&mut self, pid: Pid, delay: Duration, deed: impl FnOnce(&mut Self) + 'static) {
        let delay = delay + self.wait_for_core(pid, self.now + delay);
        self.after(delay, move |world| match &mut world.hosts[pid].life {
            Life::Running => deed(world),
            Life::Paused(backlog) => backlog.push(Box::new(deed)),
            Life::Killed | Life::Exited(_) => {}
        });
    }

    /// A time of up to `most`.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.f64())
    }

    /// Prints a line, if the setup asks for them.
    pub fn trace(&self, line: fmt::Arguments<'_>) {
        if self.setup.trace {
            println!("{:9.3} {line}", self.now.as_secs_f64());
        }
    }

    /// Each host loses the start of every period, by a share of its own that keeps changing.
    fn wait_for_core(&self, pid: Pid, at: Duration) -> Duration {
        let period = 2 * self.starvation.as_nanos() as u64;
        if period == 0 {
            return Duration::ZERO;
        }
        let id = self.hosts[pid].id.0;
        let time = at.as_nanos() as u64 + id % period;
        let frozen = fastrand::Rng::with_seed(id ^ (time / period)).u64(..period / 2);
        Duration::from_nanos(frozen.saturating_sub(time % period))
    }
}
