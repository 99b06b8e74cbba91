//! Calls that may hang, and that an exiting host must not wait for.

use logstep_io::thread;
use tokio::sync::oneshot;

/// Runs a blocking call on a thread that nobody will wait for at exit.
pub(super) fn detached<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (result, receiver) = oneshot::channel();
    thread::spawn("detached", || result.send(call())).expect("a host cannot do without threads");
    receiver
}
