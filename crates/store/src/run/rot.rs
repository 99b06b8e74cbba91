//! Telling a file that has gone bad from an outage of storage.
//!
//! A file system with checksums of its own answers a bad block with an error, and with the same one
//! that it gives in an outage. What differs is that other files can still be read.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
};

use logstep_io::{
    fs::{self, Advice, File},
    thread,
};

use crate::{storage::is_io_error, stuck::Patience};

/// More unreadable files than these are taken for an outage of a part of the storage.
pub const MAX_UNREADABLE: usize = 8;

/// How many other files are tried after each failed read.
const SAMPLE: usize = 8;

/// How many files of each folder are tried before one is given up, and on how many threads.
const CENSUS: usize = 4096;
const THREADS: usize = 16;

/// Whether a bad block is answered with this error: by most file systems, by MooseFS, or by those
/// that name a wrong checksum or a corrupt structure.
pub fn may_cause(error: &io::Error) -> bool {
    const ENXIO: i32 = 6;
    const EBADMSG: i32 = 74;
    const EUCLEAN: i32 = 117;
    is_io_error(error) || matches!(error.raw_os_error(), Some(ENXIO | EBADMSG | EUCLEAN))
}

/// Whether the first few files below `roots` can be read. One may fail, since it may be the
/// `suspect` by another name.
pub fn are_others_readable(suspect: &Path, roots: &[&Path]) -> bool {
    let others = roots.iter().flat_map(|root| files_below(root.into())).filter(|it| it != suspect);
    let (mut read, mut failed) = (0, 0);
    for path in others {
        match try_to_read(&path) {
            Ok(0) => {}
            Ok(_) => read += 1,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(_) => failed += 1,
        }
        if failed > 1 || read == SAMPLE {
            break;
        }
    }
    failed <= 1 && read > failed
}

/// Whether too many files below `roots` cannot be read, with the `suspect`. Readers may meet them one
/// by one, and would give up the first few before the outage showed.
pub fn is_one_of_many(suspect: &Path, roots: &[PathBuf]) -> bool {
    let others = roots.iter().flat_map(|root| files_below(root.clone()).take(CENSUS));
    let others = Vec::from_iter(others.filter(|path| path != suspect));
    // A file may have several names.
    let identify = |path: &Path| {
        fs::symlink_metadata(path).map(|found| found.identity.0).map_err(|_| path.to_owned())
    };
    let mut unreadable = BTreeSet::from([identify(suspect)]);
    let is_unreadable = |path: &PathBuf| {
        try_to_read(path).is_err_and(|it| may_cause(&it) || it.kind() == io::ErrorKind::TimedOut)
    };
    others.chunks(THREADS).any(|paths| {
        let failed = paths.iter().zip(thread::each(paths, is_unreadable)).filter(|it| it.1);
        unreadable.extend(failed.map(|(path, _)| identify(path)));
        unreadable.len() > MAX_UNREADABLE
    })
}

/// What cannot be described counts as a file, since an outage may hide its size too.
fn files_below(path: PathBuf) -> Box<dyn Iterator<Item = PathBuf>> {
    match fs::symlink_metadata(&path) {
        Ok(found) if found.is_dir() => {
            let entries = fs::read_dir(path).into_iter().flatten().map_while(Result::ok);
            Box::new(entries.flat_map(|entry| files_below(entry.path())))
        }
        Ok(found) if !found.is_file() => Box::new(std::iter::empty()),
        _ => Box::new([path].into_iter()),
    }
}

/// Gives up on a file that stays locked, which the job may never need.
fn try_to_read(path: &Path) -> io::Result<usize> {
    let path = path.to_owned();
    Patience::default().wait_for(move || read_a_byte(&path))?.ok_or(io::ErrorKind::TimedOut.into())
}

/// It is the middle one, since some file systems keep the start of a file with its name.
fn read_a_byte(path: &Path) -> io::Result<usize> {
    let file = File::open(path)?;
    file.advise(None, Advice::DontNeed);
    file.read_at(&mut [0], file.metadata()?.bytes / 2)
}
