//! Calls that may hang, and that an exiting host must not wait for.

use std::time::Duration;

use logstep_io::thread;
use tokio::sync::oneshot;

/// How long an exiting host waits for storage.
pub(super) const LAST_WAIT: Duration = Duration::from_secs(2);

/// Runs a blocking call on a thread that nobody will wait for at exit.
pub(super) fn detached<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (result, receiver) = oneshot::channel();
    thread::spawn(|| {
        drop(result.send(call()));
    });
    receiver
}
