//! The one loop that repeats a call on storage. Only the log has its own.

use std::{sync::LazyLock, time::Duration};

use logstep_io::{sync::Mutex, thread, time::Instant};
use logstep_timing::{OUTAGE, POLL, UNSEEN};

static LAST_ERROR: LazyLock<Mutex<Option<Instant>>> = LazyLock::new(Mutex::default);

/// Whether this process has lately waited out the errors of a call, on any file system. Nothing else
/// may show why it was slow.
pub fn has_lately_met_errors() -> bool {
    LAST_ERROR.lock().is_some_and(|then| then.elapsed() < OUTAGE)
}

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
        self.repeat(call, |result| {
            let may_pass = result.as_ref().is_err_and(&may_pass);
            if may_pass {
                *LAST_ERROR.lock() = Some(Instant::now());
            }
            may_pass
        })
    }
}
