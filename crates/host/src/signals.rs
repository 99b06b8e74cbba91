//! The signals that ask a host to leave, or the whole job to stop. Either way, work is saved first.

use std::io;

use logstep_io::process::{Signal, Signals};

/// SIGINT, SIGTERM, and the signals by which a scheduler warns of the time limit.
pub(super) struct StopSignals {
    interrupt: Signals,
    terminate: Signals,
    warning: Signals,
}

/// What a signal asks for. A later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stop {
    /// This host is to leave, as before a reboot or a preemption. The others go on.
    Host,
    /// The job is to stop.
    Job,
    /// The same, and a second one ends this host at once.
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
            _ = self.terminate.recv() => Stop::Host,
            _ = self.warning.recv() => Stop::Job,
        }
    }
}
