//! How long one call of the last reducer goes on.
//!
//! What a call has done can be saved only once it has returned. So a call that has had its share of
//! `--save-every` finds that its pairs end after the current key, and another call takes the rest.

mod ration;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use logstep_io::{sync::Mutex, time::Instant};

pub use self::ration::{Overrun, Ration};

/// The limits of one call of [`Job::reduce`](crate::Job::reduce). Only a job that passes its pairs on to another
/// process, far ahead of that one's work, needs to know of them.
pub struct Stint {
    takes_no_more_keys: AtomicBool,
    /// Since the last tick.
    has_read: AtomicBool,
    state: Mutex<State>,
    /// The call leaves in it what the next is to know.
    pub ration: Mutex<Ration>,
}

struct State {
    time: Duration,
    began: Instant,
    last_read: Instant,
    longest_pause: Duration,
    is_over: bool,
    is_job_stopping: bool,
    rest_from: Option<Vec<u8>>,
}

impl Stint {
    /// A call ends only between keys that differ within so many bytes, since the leader is told where.
    pub const KEY_BYTES: usize = 1024;

    /// Starts a call that should take no longer than `time`.
    pub fn new(time: Duration) -> Self {
        let (longest_pause, is_over, is_job_stopping, rest_from) = Default::default();
        let began = Instant::now();
        let state = State {
            time,
            began,
            last_read: began,
            longest_pause,
            is_over,
            is_job_stopping,
            rest_from,
        };
        let (takes_no_more_keys, has_read) = Default::default();
        Self { takes_no_more_keys, has_read, state: Mutex::new(state), ration: Mutex::default() }
    }

    /// How long the call should take at most.
    pub fn time(&self) -> Duration {
        self.state.lock().time
    }

    /// Ends it if its time is up, or if the job `is_stopping`.
    ///
    /// Its longest pause in reading may be a start that every call needs, such as the loading of a model. So that
    /// does not count, and it gets at least as long to work.
    pub fn handle_tick(&self, is_stopping: bool) {
        let state = &mut *self.state.lock();
        state.is_job_stopping = is_stopping;
        state.longest_pause = state.longest_pause.max(state.last_read.elapsed());
        if self.has_read.swap(false, Relaxed) {
            state.last_read = Instant::now();
        }
        let worked = state.began.elapsed().saturating_sub(state.longest_pause);
        if is_stopping || worked >= state.time.max(state.longest_pause) {
            state.is_over = true;
            self.take_no_more_keys();
        }
    }

    /// Whether the call should return soon, even if that takes [`end_after`](Self::end_after).
    pub fn is_over(&self) -> bool {
        self.state.lock().is_over
    }

    /// Whether the leader has said so. If the call fails now, that is held against nobody.
    pub fn is_job_stopping(&self) -> bool {
        self.state.lock().is_job_stopping
    }

    /// Has the call's pairs end with those of the current key.
    pub fn take_no_more_keys(&self) {
        self.takes_no_more_keys.store(true, Relaxed);
    }

    /// Whether they do.
    #[inline]
    pub fn takes_no_more_keys(&self) -> bool {
        self.takes_no_more_keys.load(Relaxed)
    }

    /// Notes that the reducer has got on with its input.
    #[inline]
    pub fn note_reading(&self) {
        self.has_read.store(true, Relaxed);
    }

    /// Says that the call reduces no key beyond this one, though it may have taken their pairs.
    ///
    /// # Panics
    /// Unless the key is shorter than [`Self::KEY_BYTES`].
    pub fn end_after(&self, key: &[u8]) {
        assert!(key.len() < Self::KEY_BYTES, "a call was ended after a long key");
        self.end_before([key, &[0]].concat());
    }

    /// Says that it reduces none from this one on.
    pub fn end_before(&self, key: Vec<u8>) {
        let rest_from = &mut self.state.lock().rest_from;
        *rest_from = rest_from.take().into_iter().chain([key]).min();
    }

    /// The key at which the next call goes on, if this one has ended early.
    pub fn rest_from(&self) -> Option<Vec<u8>> {
        self.state.lock().rest_from.clone()
    }
}
