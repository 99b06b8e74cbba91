//! What one host finds where the command leaves it to storage to say which files are inputs.
//!
//! Unlike a plan or a listing, a count needs no state folder, reads no input and refuses none. So even
//! a host that cannot take part can show that it has a mount which the others lack.

use std::{
    collections::HashSet,
    fmt,
    io::{self, ErrorKind},
    mem,
    path::{self, Path, PathBuf},
};

use anyhow::{Result, bail};
use logstep_api::{Input, Job};
use logstep_io::{sync::Mutex, thread};
use logstep_protocol::{coverage::Coverage, saved::ledger::Ledger};
use logstep_timing::UNSEEN;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    JobSpec,
    errors::{outlast_trouble, system_errors},
    listing::pages,
    panics,
};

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

/// Gives what this host finds, and any error of storage that may hide more.
pub fn take(job: &dyn Job) -> (Coverage, Result<()>) {
    fold(job, |inputs: &mut Coverage, file, bytes| {
        let mut one = Coverage { count: 1, bytes, ..Coverage::default() };
        one.folders.add(file);
        inputs.add(&one);
    })
}

/// Refuses any file that this host finds, and that a finished job has not read by that name and size. The
/// job has read the `inputs` of its plan, and those in its `saved` listings.
pub fn check_all_were_read(
    JobSpec { job, state, .. }: &JobSpec,
    inputs: &[Input],
    saved: &Ledger,
) -> Result<()> {
    let key = |name: &str, bytes| xxh3_64_with_seed(name.as_bytes(), bytes);
    let mut read = HashSet::<u64>::from_iter(inputs.iter().map(|it| key(&it.name, it.bytes)));
    // The size of the listings that cannot be read, if any. Unknown files may be theirs.
    let mut nameless_bytes = None;
    for listing in saved.listings() {
        for item in pages::items(listing, state) {
            let Ok((_, item)) = item else {
                *nameless_bytes.get_or_insert(0) += listing.totals.bytes;
                break;
            };
            for (file, stamp) in &item.files {
                read.insert(key(&absolute(&job.path_of(file)).to_string_lossy(), stamp.bytes));
            }
        }
    }
    let unread = outlast_trouble(|| {
        let ((example, bytes), looked) =
            fold(&**job, |(example, sum): &mut (Option<PathBuf>, u64), file, bytes| {
                if !read.contains(&key(&file.to_string_lossy(), bytes)) {
                    example.get_or_insert_with(|| file.to_owned());
                    *sum += bytes;
                }
            });
        match example.filter(|_| nameless_bytes.is_none_or(|nameless| bytes > nameless)) {
            None => looked.map(|()| None),
            unread => Ok(unread),
        }
    })?;
    let Some(file) = unread else { return Ok(()) };
    bail!("there are inputs that the job has not read as they are now, such as {}", file.display())
}

fn absolute(file: &Path) -> PathBuf {
    path::absolute(file).unwrap_or_else(|_| file.to_owned())
}

/// Has `add` take in each file that this host finds, with its size. It starts afresh for a few seconds
/// while something is absent, since its mount may be about to come.
fn fold<T: Default + Send>(
    job: &dyn Job,
    add: impl Fn(&mut T, &Path, u64) + Sync,
) -> (T, Result<()>) {
    let mut pauses = UNSEEN.pauses();
    loop {
        let inputs = Mutex::new(T::default());
        let found = |file: &Path, bytes| {
            let file = absolute(file);
            add(&mut inputs.lock(), &file, bytes);
        };
        let looked = panics::catch("find_inputs", || job.find_inputs(&found));
        let inputs = mem::take(&mut *inputs.lock());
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
