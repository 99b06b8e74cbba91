//! How a job says that a source has no files at all.

use std::{error::Error, fmt};

/// The error of [`Job::list`](crate::Job::list) for a source that should have files, and has none.
///
/// If all the source's tasks are saved, its files may simply have been archived. The work then stands as it
/// was read, with a warning. Otherwise the listing fails with the error in here.
#[derive(Debug)]
pub struct NoFiles(pub anyhow::Error);

impl fmt::Display for NoFiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Error for NoFiles {
    fn source(&self) -> Option<&(dyn Error + 'static)> {
        self.0.source()
    }
}
