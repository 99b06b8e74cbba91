//! The one loop that repeats a call on storage. Only the log has its own.

use std::time::Duration;

use logstep_io::{thread, time::Instant};
use logstep_timing::{OUTAGE, POLL, UNSEEN};

/// What a call is repeated to outlast.
#[derive(Clone, Copy, Debug)]
pub enum Outlast {
    /// A stale cache or a hiccup, of a few seconds. Work that can be tried elsewhere waits no longer.
    Moment,
    /// A file server's restart. That counts from the first failure, so a long call is repeated too.
    Outage,
}

impl Outlast {
    /// Makes a `call` until its result is not one that `may_pass`, or time is up. Returns the last.
    pub fn repeat<T>(self, mut call: impl FnMut() -> T, may_pass: impl Fn(&T) -> bool) -> T {
        let (mut short_pauses, mut first_failure) = (UNSEEN.pauses(), None);
        let mut next_pause = || -> Option<Duration> {
            match self {
                Self::Moment => short_pauses.next(),
                Self::Outage => {
                    let lasted = first_failure.get_or_insert_with(Instant::now).elapsed();
                    (lasted < OUTAGE).then_some(POLL.limit)
                }
            }
        };
        loop {
            let result = call();
            let Some(pause) = may_pass(&result).then(&mut next_pause).flatten() else {
                return result;
            };
            drop(result);
            thread::sleep(pause);
        }
    }

    /// Makes a `call` for as long as it fails with an error that `may_pass`.
    pub fn errors<T, E>(
        self,
        may_pass: impl Fn(&E) -> bool,
        call: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        self.repeat(call, |result| result.as_ref().is_err_and(&may_pass))
    }
}
