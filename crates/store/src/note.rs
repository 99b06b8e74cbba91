//! Notes of progress, from which a later epoch goes on. One that is lost, torn or late must cost only time.

use std::{
    io::{self, Write},
    path::Path,
    time::Duration,
};

use logstep_io::{
    fs::{self, File},
    time::Instant,
};
use logstep_timing::ROUND;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// When notes are due: each time that the work has lasted twice as long. So they are few, and a failure costs at
/// most half of the work.
pub struct Pace {
    began: Instant,
    due: Duration,
}

impl Pace {
    /// For work that begins now.
    pub fn start() -> Self {
        Self { began: Instant::now(), due: ROUND }
    }

    /// Says so once for each note.
    pub fn is_due(&mut self) -> bool {
        let lasted = self.began.elapsed();
        let is_due = lasted >= self.due;
        self.due = if is_due { 2 * lasted } else { self.due };
        is_due
    }
}

/// What [`put`] has stored, if that is whole.
pub fn find<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let (note, rest) = postcard::take_from_bytes(&bytes).ok()?;
    let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some(note)
}

/// Writes a note over the last, so that a kill leaves one of the two. See [`open`] for the `work`.
pub fn put(path: &Path, note: &impl Serialize, work: &Path) {
    if let Ok(mut bytes) = postcard::to_stdvec(note) {
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let _ = open(path, work).and_then(|mut file| file.write_all(&bytes));
    }
}

/// Opens a file to write. It makes the folder only while the file or folder `work` exists, since a process
/// that wakes after the job has ended must leave nothing behind.
pub fn open(path: &Path, work: &Path) -> io::Result<File> {
    let open = || File::options().write(true).create(true).truncate(false).open(path);
    open().or_else(|error| match fs::try_exists(work)? {
        true => fs::create_dir_all(path.with_file_name("")).and_then(|()| open()),
        false => Err(error),
    })
}
