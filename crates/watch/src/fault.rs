//! Why the work of some processes does not count.

use std::{os::unix::process::ExitStatusExt, process::ExitStatus};

/// Something that has happened to a watched process, at any depth.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// It may have caught the signal, and ended well with half its work done.
    #[error("`{program}` has had {}, from outside the task", ExitStatus::from_raw(*signal))]
    Signalled {
        /// Its name.
        program: String,
        /// The signal's number.
        signal: i32,
    },
    /// It has died of `SIGKILL`, which the kernel may well have sent.
    #[error("`{program}` was killed by signal 9 (SIGKILL), probably {reason}")]
    KilledByKernel {
        /// Its name.
        program: String,
        /// Why it would have.
        reason: &'static str,
    },
    /// It has died of a signal that no other process of the task has sent.
    #[error("`{program}` has crashed, {status}")]
    Crashed {
        /// Its name.
        program: String,
        /// How it ended.
        status: ExitStatus,
    },
    /// A stage of a pipeline has failed, and not because the next one had read enough.
    #[error("{stage} of a pipeline, {status}")]
    Stage {
        /// Which one, in words.
        stage: String,
        /// How it ended.
        status: ExitStatus,
    },
    /// It has tried to change something outside its own folders, and has been kept from that.
    #[error("`{program}` {refusal}")]
    Fenced {
        /// Its name.
        program: String,
        /// What it may not do, and what to do instead.
        refusal: String,
    },
    /// The watcher cannot see what it does, or would change that.
    #[error(
        "cannot watch the job's processes: {0}. To run without watching, give --unwatched, which is \
         your word that no file that they use will change"
    )]
    Unwatchable(String),
    /// A look at a path has failed, or the record of a change.
    #[error("{0}")]
    Storage(String),
}

impl Fault {
    /// Whether somebody has ended a process as `kill` does, so that nothing need be wrong with its work.
    pub fn is_kill(&self) -> bool {
        use libc::{SIGKILL, SIGTERM};
        matches!(self, Self::Signalled { signal: SIGKILL | SIGTERM, .. })
    }
}
