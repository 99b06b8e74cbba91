//! Telling a file that has gone bad from an outage of storage.
//!
//! A file system with checksums of its own answers a bad block with an error, and with the same one
//! that it gives in an outage. What differs is that other files can still be read.

use std::{
    io,
    path::{Path, PathBuf},
};

use logstep_io::fs::{self, Advice, File};

use crate::storage::is_io_error;

/// More unreadable files than these are taken for an outage of a part of the storage.
pub const MAX_UNREADABLE: usize = 8;

/// How many other files are tried.
const SAMPLE: usize = 8;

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
        match read_a_byte(&path) {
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

fn files_below(path: PathBuf) -> Box<dyn Iterator<Item = PathBuf>> {
    match fs::symlink_metadata(&path) {
        Ok(found) if found.is_file() => Box::new([path].into_iter()),
        Ok(found) if found.is_dir() => {
            let entries = fs::read_dir(path).into_iter().flatten().map_while(Result::ok);
            Box::new(entries.flat_map(|entry| files_below(entry.path())))
        }
        _ => Box::new(std::iter::empty()),
    }
}

fn read_a_byte(path: &Path) -> io::Result<usize> {
    let file = File::open(path)?;
    file.advise(None, Advice::DontNeed);
    file.read_at(&mut [0], 0)
}
