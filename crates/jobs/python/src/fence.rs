//! Keeps the tasks of a host that wakes from a pause from changing the files of later steps.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    time::{Duration, Instant},
};

use logstep_api::FileStamp;
use logstep_io::{fs::if_present, sync::Mutex};
use rustix::io::Errno;

/// In so short a time, the other hosts cannot have given up on this one, and finished the step.
const LEASE: Duration = Duration::from_millis(500);

pub struct Fence {
    /// The step's.
    output: PathBuf,
    /// What was there as the node began, and when it last saw that.
    found: Mutex<Option<(Option<FileStamp>, Instant)>>,
}

impl Fence {
    pub fn new(output: PathBuf) -> Self {
        Self { output, found: Mutex::default() }
    }

    /// Before a task changes a file. Fails if the step has been finished since the first call.
    pub fn pass(&self) -> io::Result<()> {
        let (mut found, now) = (self.found.lock(), Instant::now());
        if found.is_some_and(|(_, at)| now < at + LEASE) {
            return Ok(());
        }
        // An NFS client remembers that a name was absent, until its folder is opened.
        _ = self.output.parent().map(File::open);
        let index = if_present(fs::metadata(self.output.join("index.json")))?;
        let (index, first) = (index.as_ref().map(FileStamp::from), found.map(|it| it.0));
        let is_new =
            |it: FileStamp| first.is_some_and(|was| !was.is_some_and(|was| was.is_like(it)));
        if index.is_some_and(is_new) {
            return Err(Errno::ROFS.into());
        }
        *found = Some((first.unwrap_or(index), now));
        Ok(())
    }
}
