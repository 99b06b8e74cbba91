//! Why the work of some processes does not count.

use std::{io, os::unix::process::ExitStatusExt, path::PathBuf, process::ExitStatus};

use logstep_api::{Killed, Unwritable};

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
    /// A background job that has written a file has failed, and the command has not asked how it went.
    #[error(
        "`{program}` has written a file and failed in the background, {status}. To deal with that \
         yourself, test the status of a `wait` for it, as in `wait $! || ...`"
    )]
    Background {
        /// Its name.
        program: String,
        /// How it ended.
        status: ExitStatus,
    },
    /// Storage has failed a write to one of the attempt's own files, whether or not the program has noticed.
    #[error("`{program}` could not write {}: {}", path.display(), io::Error::from_raw_os_error(*errno))]
    Unwritten {
        /// Its name.
        program: String,
        /// The file.
        path: PathBuf,
        /// What the system said.
        errno: i32,
        /// Whether that is on the job's storage, and not in the host's own folders.
        is_shared: bool,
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
    /// Makes the `error` of a call that has met this one that the engine holds against the right thing. A kill from
    /// outside says nothing of the call, and the job's storage is waited for, as after the engine's own writes.
    pub fn attribute(&self, error: anyhow::Error) -> anyhow::Error {
        match self {
            Self::Signalled { signal: libc::SIGKILL | libc::SIGTERM, .. } => {
                Killed(format!("{error:#}")).into()
            }
            Self::Unwritten { path, errno, is_shared: true, .. } if *errno != libc::EFBIG => {
                let folder = path.parent().unwrap_or(path).to_owned();
                anyhow::Error::new(io::Error::from_raw_os_error(*errno))
                    .context(Unwritable(folder))
                    .context(format!("{error:#}"))
            }
            // Another host's disk may have room, so this is no failure of the command's own.
            Self::Unwritten { errno, .. } if *errno != libc::EFBIG => {
                anyhow::Error::new(io::Error::from_raw_os_error(*errno))
                    .context(format!("{error:#}"))
            }
            _ => error,
        }
    }
}
