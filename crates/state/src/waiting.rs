//! The file that says what a command waits for before it has an epoch, and so before any heartbeat.
//!
//! Only `logstep status` reads it.

use std::{io, path::Path};

use logstep_io::fs;

/// A sign of life from a host that is in no epoch yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waiting {
    /// What it waits for, in a few words.
    pub cause: String,
    /// When it was written, in milliseconds since 1970.
    pub unix_ms: u64,
}

impl Waiting {
    /// The latest note, unless there is none or it is half written.
    pub fn read(state: &Path) -> Option<Self> {
        let text = fs::read_to_string(state.join("waiting")).ok()?;
        let (unix_ms, cause) = text.split_once('\n')?.0.split_once(' ')?;
        Some(Self { cause: cause.to_owned(), unix_ms: unix_ms.parse().ok()? })
    }

    /// Replaces the last note. Writing over it could wait for a lock that a dead host holds.
    pub fn write(&self, state: &Path) -> io::Result<()> {
        let draft = state.join(format!("waiting.{:016x}", fastrand::u64(..)));
        fs::write(&draft, format!("{} {}\n", self.unix_ms, self.cause))
            .and_then(|()| fs::rename(&draft, state.join("waiting")))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    }
}
