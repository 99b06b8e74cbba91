//! Clocks and timers, as in [`std::time`] and [`tokio::time`].

use std::{
    fmt,
    future::poll_fn,
    io,
    ops::{Add, AddAssign, Sub},
    pin::{Pin, pin},
    task::{Poll, ready},
    time::{Duration, SystemTime},
};

use logstep_timing::FOR_EVER;

use crate::machine;

/// A reading of the monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(std::time::Instant);

/// A deadline passed before a future was ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct Elapsed;

/// Ticks at once, and then every period. A late tick delays all that follow.
pub struct Interval {
    period: Duration,
    timer: Pin<Box<dyn Future<Output = ()> + Send + Sync>>,
}

/// The date by this machine's clock.
pub fn date() -> SystemTime {
    machine::current().clock.date()
}

/// How long ago a date was by this machine's clock, or zero if it has yet to come.
pub fn age(then: SystemTime) -> Duration {
    date().duration_since(then).unwrap_or_default()
}

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    machine::current().clock.thread_time()
}

/// The processor time that this process has used.
pub fn process_time() -> Duration {
    machine::current().clock.process_time()
}

/// Waits for some time, counted from this call.
pub fn sleep(time: Duration) -> impl Future<Output = ()> + Send + Sync {
    sleep_until(Instant::now() + time.min(FOR_EVER))
}

/// Waits for a deadline.
pub async fn sleep_until(deadline: Instant) {
    machine::current().clock.timer(deadline.0).await;
}

/// Gives a future some time, counted from this call.
pub fn timeout<F: IntoFuture>(
    time: Duration,
    future: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    timeout_at(Instant::now() + time.min(FOR_EVER), future)
}

/// Gives a future until a deadline. If both are due, the future wins.
pub async fn timeout_at<F: IntoFuture>(deadline: Instant, future: F) -> Result<F::Output, Elapsed> {
    let (mut future, mut timer) = (pin!(future.into_future()), pin!(sleep_until(deadline)));
    poll_fn(|cx| match future.as_mut().poll(cx) {
        Poll::Ready(output) => Poll::Ready(Ok(output)),
        Poll::Pending => timer.as_mut().poll(cx).map(|()| Err(Elapsed)),
    })
    .await
}

/// Starts an interval.
pub fn interval(period: Duration) -> Interval {
    Interval { period, timer: machine::current().clock.timer(Instant::now().0) }
}

impl Instant {
    /// The time now.
    pub fn now() -> Self {
        Self(machine::current().clock.now())
    }

    /// The time since then.
    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }
}

impl Interval {
    /// Waits for the next tick. It is cancel safe.
    pub async fn tick(&mut self) {
        poll_fn(|cx| {
            ready!(self.timer.as_mut().poll(cx));
            self.timer = machine::current().clock.timer((Instant::now() + self.period).0);
            Poll::Ready(())
        })
        .await;
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self(self.0 + time)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, time: Duration) {
        self.0 += time;
    }
}

/// The difference is zero if the second is the later.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_duration_since(earlier.0)
    }
}

impl fmt::Debug for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Interval({:?})", self.period)
    }
}

impl From<Elapsed> for io::Error {
    fn from(_: Elapsed) -> Self {
        io::ErrorKind::TimedOut.into()
    }
}
