//! The signals that ask a job to save and stop.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Ctrl-C, a scheduler's warning, or its notice to quit.
pub(super) struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    warning: Signal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    CtrlC,
    Other,
}

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            warning: signal(SignalKind::user_defined1())?,
        })
    }

    pub async fn next(&mut self) -> Stop {
        tokio::select! {
            _ = self.interrupt.recv() => Stop::CtrlC,
            _ = self.terminate.recv() => Stop::Other,
            _ = self.warning.recv() => Stop::Other,
        }
    }
}
