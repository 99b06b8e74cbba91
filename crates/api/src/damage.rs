//! How a task says that its input is damaged.

use std::{error::Error, fmt, io};

/// The error of a task that has found damage in its input.
///
/// Earlier tasks of its [sequence](crate::Item::sequence) may have read the damage and passed it, as
/// when a checksum comes only at the end. So a resumed job does all of them again, even if the files
/// have their old stamps.
#[derive(Debug)]
pub struct Damage(anyhow::Error);

impl Damage {
    /// Marks an `error` of reading as damage, unless it is the system that has failed.
    pub fn unless_io(error: anyhow::Error) -> anyhow::Error {
        let is_the_systems = |it: &io::Error| it.raw_os_error().is_some();
        if error.chain().any(|link| link.downcast_ref().is_some_and(is_the_systems)) {
            error
        } else {
            Self(error).into()
        }
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#}", self.0)
    }
}

impl Error for Damage {}

/// The error of a reducer that has found the input of its named group unusable, as any other host would.
/// Under `--keep-going`, the other groups are finished without it.
#[derive(Debug)]
pub struct BadGroup {
    /// The group.
    pub slot: u32,
    /// What is wrong, for the user.
    pub cause: String,
}

impl fmt::Display for BadGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.cause)
    }
}

impl Error for BadGroup {}
