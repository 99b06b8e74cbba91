//! Second copies of the small files that all saved work rests on.
//!
//! Damaged work is done again, but nothing can make a lost plan, listing, manifest or table again. So each has a *spare*
//! beside it or in another folder, which is read only if the file itself fails. Spares are not synced, and may be cut short: their
//! readers go by checksums.

use std::{
    io,
    path::{Path, PathBuf},
};

use logstep_io::fs::{self, File};

use crate::{
    anchor::Anchor,
    run::{Error, Extent, Flaw, Folder, Reader},
    storage::check_reads_back,
    stuck::Patience,
};

/// A spare has its file's name, and then this.
pub const ENDING: &str = "-spare";

/// Where the spare of a file lies.
pub fn path_of(file: &Path) -> PathBuf {
    let mut path = file.as_os_str().to_owned();
    path.push(ENDING);
    path.into()
}

/// Adds some `bytes` to the spare of a `file`, and reads them back. Call it before the file itself gets them, so
/// that a host which spoils all that it writes never gets that far.
pub fn write_at(anchor: &Anchor, file: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
    let path = path_of(file);
    let spare = match offset {
        0 => Some(anchor.create_new(&path).inspect(|it| _ = it.set_mode(0o600))?),
        // A purge may have taken it.
        _ => fs::if_present(File::options().write(true).no_follow().open(&path))?,
    };
    let Some(spare) = spare else { return Ok(()) };
    let written = spare.write_all_at(bytes, offset);
    drop(spare);
    let checked = written.and_then(|()| fs::if_present(check_reads_back(&path, bytes, offset)));
    if checked.is_err() && offset == 0 {
        _ = fs::remove_file(&path);
    }
    checked.map(drop)
}

/// The same for a whole file. It gives up a write that does not return, and leaves a spare that is there.
pub fn write(anchor: &Anchor, file: &Path, bytes: &[u8]) -> io::Result<()> {
    let (anchor, file, bytes) = (anchor.clone(), file.to_owned(), bytes.to_vec());
    match Patience::default().wait_for(move || write_at(&anchor, &file, &bytes, 0)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        written => written.map(drop),
    }
}

/// Has `read` read a `file`, or else its spare. Any error is that of the file itself.
pub fn read_either<T, E>(file: &Path, read: impl Fn(&Path) -> Result<T, E>) -> Result<T, E> {
    read(file).or_else(|error| read(&path_of(file)).map_err(|_| error))
}

/// A file that is read by extents, with its spare for any that is damaged.
pub struct Copies {
    /// It is the spare if the file itself is gone.
    first: Reader,
    folder: Folder,
    spares: Folder,
    name: String,
}

impl Copies {
    /// Opens the file of this `name`.
    pub fn open(folder: &Folder, name: &str) -> Result<Self, Error> {
        Self::open_apart(folder, folder, name)
    }

    /// The same for one whose spare lies in the folder `spares`.
    pub fn open_apart(folder: &Folder, spares: &Folder, name: &str) -> Result<Self, Error> {
        let first = or_spare(folder.open(name), (spares, name), Ok)?;
        Ok(Self { first, folder: folder.clone(), spares: spares.clone(), name: name.to_owned() })
    }

    /// As [`Reader::read`].
    pub fn read(&self, extent: Extent) -> Result<Vec<u8>, Error> {
        or_spare(self.first.read(extent), (&self.spares, &self.name), |spare| spare.read(extent))
    }

    /// The error for a `flaw` in the file.
    pub fn damaged(&self, flaw: Flaw) -> Error {
        self.folder.damaged(&self.name, flaw)
    }
}

fn or_spare<T>(
    own: Result<T, Error>,
    (folder, name): (&Folder, &str),
    read: impl Fn(Reader) -> Result<T, Error>,
) -> Result<T, Error> {
    let Err(damage @ Error::Damaged { .. }) = own else { return own };
    let spare = format!("{name}{ENDING}");
    // Opening would wait for one that is absent to show.
    match fs::try_exists(folder.path_of(&spare)) {
        Ok(false) => Err(damage),
        _ => folder.open(&spare).and_then(read).map_err(|_| damage),
    }
}
