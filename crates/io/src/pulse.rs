//! Telling whose work gets on.
//!
//! A process does several things at once, so its traffic says nothing of any one of them. A piece of work
//! therefore has a *pulse*, which beats with each file call that its threads begin. Threads that they start
//! through this crate have the same pulse. So a call that never returns stops the pulse of just its own work.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::machine;

/// The signs of life of one piece of work.
#[derive(Clone, Debug, Default)]
pub struct Pulse(Arc<AtomicU64>);

/// Gives the thread its earlier pulse back when it is dropped.
struct Earlier(Option<Pulse>);

impl Pulse {
    /// That of the work which the calling thread is doing, if it has one.
    pub fn current() -> Option<Self> {
        let mut current = None;
        machine::current().threads.with_pulse(&mut |pulse| current.clone_from(pulse));
        current
    }

    /// How often it has beaten so far.
    pub fn beats(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Does some `work` on the calling thread, which has this `pulse` meanwhile.
pub fn during<T>(pulse: Option<Pulse>, work: impl FnOnce() -> T) -> T {
    let _earlier = Earlier(replace(pulse));
    work()
}

/// Notes that the calling thread's work gets on, and says whether that has a pulse.
pub fn beat() -> bool {
    let mut has_one = false;
    machine::current().threads.with_pulse(&mut |pulse| {
        has_one = pulse.as_ref().map(|it| it.0.fetch_add(1, Relaxed)).is_some();
    });
    has_one
}

/// Makes some `work` a part of the calling thread's, on whichever thread it is done.
pub(crate) fn passed_on<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let pulse = Pulse::current();
    move || during(pulse, work)
}

fn replace(mut pulse: Option<Pulse>) -> Option<Pulse> {
    machine::current().threads.with_pulse(&mut |current| mem::swap(current, &mut pulse));
    pulse
}

impl Drop for Earlier {
    fn drop(&mut self) {
        replace(self.0.take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fs, thread};

    #[test]
    fn it_beats_with_the_calls_of_its_own_threads_and_of_no_other() {
        let (own, other) = (Pulse::default(), Pulse::default());
        let look = || fs::metadata("/").is_ok();
        during(Some(own.clone()), || {
            thread::each(0..3, |_| thread::join(look, || during(Some(other.clone()), look)));
            look()
        });
        look();
        assert_eq!((own.beats(), other.beats()), (4, 3));
    }
}
