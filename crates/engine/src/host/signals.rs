//! The signals that ask a job to save and stop.

use std::io;

use logstep_io::process::{Signal, Signals};

/// SIGINT, SIGTERM, and the signal by which a scheduler warns of the time limit.
pub(super) struct StopSignals {
    interrupt: Signals,
    terminate: Signals,
    warning: Signals,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stop {
    Other,
    CtrlC,
}

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self {
            interrupt: Signals::catch(Signal::Interrupt)?,
            terminate: Signals::catch(Signal::Terminate)?,
            warning: Signals::catch(Signal::Warning)?,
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
