//! The file that says what a command waits for before it has an epoch, and so before any pulse.
//!
//! Only `logstep status` reads it.

use std::{fs, io, path::Path};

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

    /// Writes over the last note, and never leaves the file empty.
    pub fn write(&self, state: &Path) -> io::Result<()> {
        let mut options = fs::File::options();
        let mut file =
            options.write(true).create(true).truncate(false).open(state.join("waiting"))?;
        io::Write::write_all(&mut file, format!("{} {}\n", self.unix_ms, self.cause).as_bytes())
    }
}
