//! An error that is no host's fault.

use std::{error::Error, fmt};

/// A call has failed, with this message, because the storage that all hosts share is full. The
/// engine does not hold that against the call's host.
#[derive(Debug)]
pub struct FullDisk(pub String);

impl fmt::Display for FullDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Error for FullDisk {}
