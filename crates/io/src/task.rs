//! Event loops and their tasks, as in [`tokio::task`].

use std::{
    fmt, io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
};

use futures_util::{
    FutureExt, StreamExt,
    future::{self, Abortable},
    stream::FuturesUnordered,
};
use tokio::sync::oneshot;

use crate::machine;

/// The result of a task. If this is dropped, the task goes on.
pub struct JoinHandle<T> {
    result: oneshot::Receiver<Result<T, JoinError>>,
    abort: AbortHandle,
}

/// The right to end a task.
#[derive(Clone, Debug)]
pub struct AbortHandle {
    handle: future::AbortHandle,
    finished: Arc<AtomicBool>,
}

/// Tasks that are aborted when this is dropped.
pub struct JoinSet<T>(FuturesUnordered<JoinHandle<T>>);

/// A task ended without a result: it was aborted, or its event loop has ended.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a task was aborted")]
pub struct JoinError;

/// Makes the calling thread an event loop, until `main` is ready. Its tasks then end too.
pub fn run_event_loop<T>(main: impl Future<Output = T>) -> io::Result<T> {
    let mut output = None;
    machine::current().threads.run_event_loop(pin!(async { output = Some(main.await) }))?;
    Ok(output.expect("the future has ended"))
}

/// Starts a task on the calling event loop.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    let (report, joining, registration) = JoinHandle::new();
    machine::current().threads.spawn_task(Box::pin(async move {
        let result = Abortable::new(task, registration).await;
        report.send(result.map_err(|_| JoinError));
    }));
    joining
}

/// Runs blocking work off the calling event loop. It starts at once, and cannot be aborted.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let (report, joining, _) = JoinHandle::new();
    machine::current().threads.spawn_blocking(Box::new(move || report.send(Ok(work()))));
    joining
}

/// Lets the calling event loop run its other tasks, and look at its sockets.
pub async fn yield_now() {
    machine::current().threads.yield_now().await;
}

impl<T> JoinHandle<T> {
    fn new() -> (Report<T>, Self, future::AbortRegistration) {
        let ((sender, result), finished) = (oneshot::channel(), Arc::<AtomicBool>::default());
        let (handle, registration) = future::AbortHandle::new_pair();
        let report = Report { sender, finished: Arc::clone(&finished) };
        (report, Self { result, abort: AbortHandle { handle, finished } }, registration)
    }

    /// The right to end the task, apart from its result.
    pub fn abort_handle(&self) -> AbortHandle {
        self.abort.clone()
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.result.poll_unpin(cx).map(|result| result.unwrap_or(Err(JoinError)))
    }
}

impl AbortHandle {
    /// Ends the task, the next time that its event loop turns.
    pub fn abort(&self) {
        self.handle.abort();
    }

    /// Whether the task has ended.
    pub fn is_finished(&self) -> bool {
        self.finished.load(Ordering::Acquire)
    }
}

impl<T: Send + 'static> JoinSet<T> {
    /// No tasks.
    pub fn new() -> Self {
        Self(FuturesUnordered::new())
    }

    /// Starts a task on the calling event loop.
    pub fn spawn(&mut self, task: impl Future<Output = T> + Send + 'static) -> AbortHandle {
        let joining = spawn(task);
        let abort = joining.abort_handle();
        self.0.push(joining);
        abort
    }

    /// The tasks whose results have not been taken.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether every result has been taken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits for any task's result, unless none is left. It is cancel safe.
    pub async fn join_next(&mut self) -> Option<Result<T, JoinError>> {
        self.0.next().await
    }

    /// The result of any task that has ended.
    pub fn try_join_next(&mut self) -> Option<Result<T, JoinError>> {
        self.0.next().now_or_never()?
    }

    /// Waits for all tasks, and gives the results of those that were not aborted.
    pub async fn join_all(mut self) -> Vec<T> {
        let mut results = Vec::new();
        while let Some(result) = self.join_next().await {
            results.extend(result.ok());
        }
        results
    }
}

impl<T: Send + 'static> Default for JoinSet<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: Send + 'static, F: Future<Output = T> + Send + 'static> FromIterator<F> for JoinSet<T> {
    fn from_iter<I: IntoIterator<Item = F>>(tasks: I) -> Self {
        Self(tasks.into_iter().map(spawn).collect())
    }
}

impl<T> Drop for JoinSet<T> {
    fn drop(&mut self) {
        self.0.iter().for_each(|task| task.abort.abort());
    }
}

impl<T> fmt::Debug for JoinSet<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JoinSet({})", self.0.len())
    }
}

/// A task's end of its handle.
struct Report<T> {
    sender: oneshot::Sender<Result<T, JoinError>>,
    finished: Arc<AtomicBool>,
}

impl<T> Report<T> {
    fn send(self, result: Result<T, JoinError>) {
        self.finished.store(true, Ordering::Release);
        // Nobody need be waiting.
        _ = self.sender.send(result);
    }
}
