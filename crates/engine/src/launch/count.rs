//! What one host finds where the command leaves it to storage to say which files are inputs.
//!
//! Unlike a plan or a listing, a count needs no state folder, reads no input and refuses none. So even
//! a host that cannot take part can show that it has a mount which the others lack.

use std::{
    fmt,
    io::{self, ErrorKind},
    path::{self, Path},
};

use anyhow::Result;
use logstep_api::Job;
use logstep_io::{sync::Mutex, thread};
use logstep_protocol::coverage::Coverage;
use logstep_timing::UNSEEN;
use serde::{Deserialize, Serialize};

use crate::{errors::system_errors, panics};

/// The files that [`Job::find_inputs`] has given on one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    /// What they come to.
    pub inputs: Coverage,
    /// What has kept the host from seeing whether there are more.
    pub error: Option<String>,
}

impl Count {
    /// This host's.
    pub fn take(job: &dyn Job) -> Self {
        let (inputs, looked) = take(job);
        Self { inputs, error: looked.err().map(|error| format!("{error:#}")) }
    }
}

/// Gives what this host finds, and any error of storage that may hide more. It counts again for a few
/// seconds while something is absent, since its mount may be about to come.
pub fn take(job: &dyn Job) -> (Coverage, Result<()>) {
    let mut pauses = UNSEEN.pauses();
    loop {
        let inputs = Mutex::new(Coverage::default());
        let found = |file: &Path, bytes| {
            let mut one = Coverage { count: 1, bytes, ..Coverage::default() };
            one.folders.add(&path::absolute(file).unwrap_or_else(|_| file.to_owned()));
            inputs.lock().add(&one);
        };
        let looked = panics::catch("find_inputs", || job.find_inputs(&found));
        let inputs = *inputs.lock();
        let cause = looked.as_ref().err().and_then(|error| system_errors(error).last());
        match cause.map(io::Error::kind) {
            Some(ErrorKind::NotFound | ErrorKind::NotADirectory) => match pauses.next() {
                Some(pause) => thread::sleep(pause),
                None => return (inputs, Ok(())),
            },
            Some(_) => return (inputs, looked),
            // Looking again does not mend what the job itself refuses.
            None => return (inputs, Ok(())),
        }
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} inputs of {} bytes", self.inputs.count, self.inputs.bytes)?;
        self.error.iter().try_for_each(|error| write!(f, ", and then {error}"))
    }
}
