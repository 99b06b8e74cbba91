//! Channels to one thread, as in [`std::sync::mpsc`].

pub use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TryRecvError, TrySendError};
use std::{
    iter,
    sync::{Arc, mpsc},
    time::Duration,
};

use super::waiters::Waiters;
use crate::machine;

/// Sends without waiting.
#[derive(Debug)]
pub struct Sender<T>(mpsc::Sender<T>, End);

/// Sends into a queue of limited length.
#[derive(Debug)]
pub struct SyncSender<T>(mpsc::SyncSender<T>, End);

/// Takes the messages of a channel.
#[derive(Debug)]
pub struct Receiver<T>(mpsc::Receiver<T>, End);

/// The messages of a channel, until its last sender has gone.
#[derive(Debug)]
pub struct IntoIter<T>(Receiver<T>);

/// Wakes whoever waits on the channel when it is dropped, since that may close it.
#[derive(Clone, Debug, Default)]
struct End(Arc<Waiters>);

/// A channel without a limit.
pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let ((sender, receiver), end) = (mpsc::channel(), End::default());
    (Sender(sender, end.clone()), Receiver(receiver, end))
}

/// A channel that holds `bound` messages, or one if that is 0.
pub fn sync_channel<T>(bound: usize) -> (SyncSender<T>, Receiver<T>) {
    let ((sender, receiver), end) = (mpsc::sync_channel(bound.max(1)), End::default());
    (SyncSender(sender, end.clone()), Receiver(receiver, end))
}

impl<T> Sender<T> {
    /// Fails only if the receiver has gone.
    pub fn send(&self, message: T) -> Result<(), SendError<T>> {
        self.0.send(message).inspect(|()| self.1.0.wake_all())
    }
}

impl<T> SyncSender<T> {
    /// Sends unless the queue is full.
    pub fn try_send(&self, message: T) -> Result<(), TrySendError<T>> {
        self.0.try_send(message).inspect(|()| self.1.0.wake_all())
    }
}

impl<T> Receiver<T> {
    /// The next message, if one has come.
    pub fn try_recv(&self) -> Result<T, TryRecvError> {
        self.0.try_recv().inspect(|_| self.1.0.wake_all())
    }

    /// Waits for the next message, and fails if every sender has gone.
    pub fn recv(&self) -> Result<T, RecvError> {
        if machine::is_simulated() { self.1.0.wait_for(|| self.look()) } else { self.0.recv() }
    }

    /// The same, for a limited time.
    pub fn recv_timeout(&self, limit: Duration) -> Result<T, RecvTimeoutError> {
        if !machine::is_simulated() {
            return self.0.recv_timeout(limit);
        }
        Ok(self.1.0.wait_at_most(limit, || self.look()).ok_or(RecvTimeoutError::Timeout)??)
    }

    /// The messages that have come.
    pub fn try_iter(&self) -> impl Iterator<Item = T> {
        iter::from_fn(|| self.try_recv().ok())
    }

    fn look(&self) -> Option<Result<T, RecvError>> {
        match self.try_recv() {
            Err(TryRecvError::Empty) => None,
            received => Some(received.map_err(|_| RecvError)),
        }
    }
}

impl<T> IntoIterator for Receiver<T> {
    type Item = T;
    type IntoIter = IntoIter<T>;

    fn into_iter(self) -> IntoIter<T> {
        IntoIter(self)
    }
}

impl<T> Iterator for IntoIter<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.0.recv().ok()
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<T> Clone for SyncSender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.0.wake_all();
    }
}
