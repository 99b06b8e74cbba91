//! Threads, event loops and clocks, as the executor provides them.

use std::{
    io, mem,
    pin::Pin,
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use logstep_io::pulse::Pulse;
use logstep_io::traits::{Clock, Routine, Threads};

use super::{
    machines::{self, Health},
    storage,
};
use crate::executor::{self, Role, Timer};

/// Stands for the start of the simulation. Only differences from it are ever seen.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

const WORKER: Role = Role { is_event_loop: false, aborts_on_panic: true };

pub struct VirtualClock;

pub struct Coroutines;

impl Clock for VirtualClock {
    fn now(&self) -> Instant {
        *ORIGIN + executor::now()
    }

    fn date(&self) -> SystemTime {
        storage::server_date() + machines::health(machines::current()).clock_skew - Health::MAX_SKEW
    }

    fn timer(&self, deadline: Instant) -> Pin<Box<dyn Future<Output = ()> + Send + Sync>> {
        Box::pin(Timer::at(deadline - *ORIGIN))
    }

    fn sleep(&self, time: Duration) {
        executor::sleep(time);
    }
}

impl Threads for Coroutines {
    fn spawn(&self, _name: &str, routine: Routine<'static>) -> io::Result<()> {
        self.spawn_blocking(routine);
        Ok(())
    }

    fn run_all(&self, routines: Vec<Routine<'_>>) {
        executor::run_all(routines);
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        executor::block_on(future);
    }

    fn abort_on_panic(&self, aborts: bool) -> bool {
        executor::change_role(|role| mem::replace(&mut role.aborts_on_panic, aborts))
    }

    fn with_pulse(&self, visit: &mut dyn FnMut(&mut Option<Pulse>)) {
        executor::with_pulse(visit);
    }

    fn lower_priority(&self, _niceness: i32) {}

    fn run_event_loop(&self, main: Pin<&mut dyn Future<Output = ()>>) -> io::Result<()> {
        executor::change_role(|role| role.is_event_loop = true);
        executor::block_on(main);
        executor::change_role(|role| role.is_event_loop = false);
        Ok(())
    }

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let role = Role { is_event_loop: true, ..WORKER };
        executor::spawn_thread(executor::current_pid(), role, || executor::block_on(task));
    }

    fn yield_now(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(Timer::after(Duration::from_micros(10)))
    }

    fn spawn_blocking(&self, routine: Routine<'static>) {
        executor::spawn_thread(executor::current_pid(), WORKER, routine);
    }
}
