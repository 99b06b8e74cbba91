//! The clock, the queue of things to come, and all that they happen to.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use crate::{
    HostProcess, Network, NodeSide, Pid,
    check::Witness,
    host::Life,
    storage::{Mount, Server},
};

/// What stays the same throughout a simulation.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Decides all that is left to chance.
    pub seed: u64,
    /// The nodes that each host starts.
    pub nodes_per_host: u32,
    /// The worker threads of each.
    pub threads: u16,
    /// The memory budget of each.
    pub memory_bytes: u64,
    /// As on the command line.
    pub suspect_after: Duration,
    /// As on the command line.
    pub start_wait: Duration,
    /// The longest that the first packet between two machines can take.
    pub first_contact: Duration,
    /// Whether to print what happens.
    pub trace: bool,
}

/// A simulated cluster, whose nodes are `N`.
pub struct World<N> {
    /// What stays the same.
    pub setup: Setup,
    /// The only source of chance, but for the file server's.
    pub rng: fastrand::Rng,
    /// Who can reach whom.
    pub network: Network,
    /// The shared file system.
    pub server: Rc<RefCell<Server>>,
    /// Every command that was ever started, by [`Pid`].
    pub hosts: Vec<HostProcess<N>>,
    /// The state of the nodes.
    pub nodes: N,
    /// What the checkers have seen.
    pub witness: Witness,
    pub(crate) starvation: Duration,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Deed<N>>,
    scheduled: u64,
}

pub(crate) type Deed<N> = Box<dyn FnOnce(&mut World<N>)>;

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            nodes_per_host: 8,
            threads: 1,
            memory_bytes: 1 << 30,
            suspect_after: Duration::from_secs(10),
            start_wait: Duration::from_secs(30),
            first_contact: Duration::ZERO,
            trace: false,
        }
    }
}

impl<N: NodeSide> World<N> {
    /// An empty state folder, and nothing running.
    pub fn new(setup: Setup, nodes: N) -> Self {
        let mut rng = fastrand::Rng::with_seed(setup.seed);
        Self {
            setup,
            network: Network::default(),
            server: Rc::new(RefCell::new(Server::new(rng.fork()))),
            rng,
            hosts: Vec::new(),
            nodes,
            witness: Witness::default(),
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

    /// The file system, as a host and its nodes see it.
    pub fn mount(&self, pid: Pid) -> Mount {
        Mount::new(Rc::clone(&self.server), self.hosts[pid].machine)
    }

    /// Runs a thread that makes calls on a [`Mount`]. Anything may happen between two calls.
    pub fn spawn<T: 'static>(
        &mut self,
        pid: Pid,
        thread: impl Future<Output = T> + 'static,
        then: impl FnOnce(&mut Self, T) + 'static,
    ) {
        self.resume(pid, Duration::ZERO, Box::pin(thread), Box::new(then));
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

    fn resume<T: 'static>(
        &mut self,
        pid: Pid,
        delay: Duration,
        mut thread: Pin<Box<dyn Future<Output = T>>>,
        then: Box<impl FnOnce(&mut Self, T) + 'static>,
    ) {
        self.after_on(pid, delay, move |world| {
            world.server.borrow_mut().now = world.now;
            match thread.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => then(world, result),
                Poll::Pending => {
                    let delay = world.server.borrow_mut().take_sleep();
                    world.resume(pid, delay, thread, then);
                }
            }
        });
    }
}
