//! An open file.

use std::{
    ffi::OsStr,
    io::{self, Read, Write},
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use crate::{
    machine, pulse,
    traits::{Advice, Filler, Mapping, Metadata, OpenFile, OpenFlags, Place},
};

/// An open file, as in [`std::fs::File`].
#[derive(Debug)]
pub struct File(Box<dyn OpenFile>);

/// A file that is read past every cache of its host.
#[derive(Debug)]
pub struct DirectFile(Box<dyn OpenFile>);

/// How to open a file, as in [`std::fs::OpenOptions`].
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions(OpenFlags);

impl DirectFile {
    /// See [`File::read_exact_at`].
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        /// GPFS uses its cache after all, unless the offset, the size and the memory are multiples of its sectors.
        const SECTOR: usize = 4096;
        let skipped = (offset % SECTOR as u64) as usize;
        let (start, needed) = (offset - skipped as u64, skipped + buffer.len());
        let mut room = vec![0; needed.next_multiple_of(SECTOR) + SECTOR];
        let first = room.as_ptr().align_offset(SECTOR);
        let (sectors, mut filled) = (&mut room[first..][..needed.next_multiple_of(SECTOR)], 0);
        while filled < needed {
            match beating(&*self.0).read(&mut sectors[filled..], Some(start + filled as u64)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
                // Only the file's last sector is partial.
                Ok(bytes) if (bytes == 0 || bytes % SECTOR != 0) && filled + bytes < needed => {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                Ok(bytes) => filled += bytes,
            }
        }
        buffer.copy_from_slice(&sectors[skipped..needed]);
        Ok(())
    }
}

impl File {
    /// Reads all of a file that has just been opened.
    pub fn read_all(mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        // One more, so that the read which finds the end needs no new room.
        bytes.try_reserve_exact(self.metadata()?.len() as usize + 1)?;
        self.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Opens a file to read it, or a folder to sync it.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().read(true).open(path)
    }

    /// Creates or empties a file, to write it.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().write(true).create(true).truncate(true).open(path)
    }

    /// Creates a file, unless its name is taken.
    pub fn create_new(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::options().read(true).write(true).create_new(true).open(path)
    }

    /// See [`FileSystem::create_in_memory`](crate::traits::FileSystem::create_in_memory).
    pub fn create_in_memory(bytes: u64) -> io::Result<(Self, PathBuf)> {
        machine::files().create_in_memory(bytes).map(|(file, path)| (Self(file), path))
    }

    /// See [`FileSystem::create_local_dir`](crate::traits::FileSystem::create_local_dir).
    pub fn create_local_dir(label: &str) -> io::Result<(Self, PathBuf)> {
        machine::files().create_local_dir(label).map(|(file, path)| (Self(file), path))
    }

    /// Options with nothing set.
    pub fn options() -> OpenOptions {
        OpenOptions::default()
    }

    /// Reads at an offset, and says how many bytes there were.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        beating(&*self.0).read(buffer, Some(offset))
    }

    /// Fills a buffer from an offset, or fails with [`io::ErrorKind::UnexpectedEof`].
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        At(self, offset).read_exact(buffer)
    }

    /// Writes all of `bytes` at an offset.
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        At(self, offset).write_all(bytes)
    }

    /// Makes a file's bytes durable, or the names in a folder.
    pub fn sync_all(&self) -> io::Result<()> {
        beating(&*self.0).sync()
    }

    /// Describes the file.
    pub fn metadata(&self) -> io::Result<Metadata> {
        self.0.metadata()
    }

    /// Where the file lies. This asks nothing of the file server.
    pub fn place(&self) -> io::Result<Place> {
        self.0.place()
    }

    /// Whether this folder has a name in it, whatever has been mounted over the folder since.
    pub fn holds(&self, name: &OsStr) -> io::Result<bool> {
        self.0.holds(name)
    }

    /// See [`OpenFile::inode_below`].
    pub fn inode_below(&self, path: &Path) -> io::Result<Option<u64>> {
        self.0.inode_below(path)
    }

    /// See [`OpenFile::lasting_path`].
    pub fn lasting_path(&self) -> Option<PathBuf> {
        self.0.lasting_path()
    }

    /// Sets when the file was last written.
    pub fn set_modified(&self, date: SystemTime) -> io::Result<()> {
        self.0.set_modified(date)
    }

    /// Sets the file's permission bits.
    pub fn set_mode(&self, mode: u32) -> io::Result<()> {
        self.0.set_mode(mode)
    }

    /// See [`OpenFile::touch_metadata`].
    pub fn touch_metadata(&self) -> io::Result<()> {
        self.0.touch_metadata()
    }

    /// See [`OpenFile::is_striped`].
    pub fn is_striped(&self) -> bool {
        self.0.is_striped()
    }

    /// Has later readings come from storage, and not from this host's cache. Gives what they must go through, if
    /// this file will not do.
    pub fn bypass_cache(&self) -> Option<DirectFile> {
        self.advise(None, Advice::DontNeed);
        self.0.reopen_direct().map(DirectFile)
    }

    /// Tells the client's cache how some bytes will be used, or all of them. Advice that is not
    /// taken costs time and nothing else, so a failure is not reported.
    pub fn advise(&self, bytes: Option<Range<u64>>, advice: Advice) {
        _ = self.0.advise(bytes, advice);
    }

    /// Opens a file for reading, so that any later edit will [move its times](OpenFile::write_back).
    pub fn open_input(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = Self::open(path)?;
        file.0.write_back().map(|()| file)
    }

    /// See [`OpenFile::request_huge_pages`].
    pub fn request_huge_pages(&self) -> Option<Filler> {
        self.0.request_huge_pages()
    }

    /// Makes a file from [`create_in_memory`](Self::create_in_memory) unchangeable.
    pub fn seal(&self) -> io::Result<()> {
        self.0.seal()
    }

    /// The bytes of a sealed file, without a copy.
    pub fn map_sealed(&self) -> io::Result<Mapping> {
        self.0.map_sealed()
    }
}

macro_rules! flag_setters {
    ($($flag:ident),*) => {$(
        #[doc = concat!("See [`std::fs::OpenOptions::", stringify!($flag), "`].")]
        #[must_use]
        pub fn $flag(self, $flag: bool) -> Self {
            Self(OpenFlags { $flag, ..self.0 })
        }
    )*};
}

impl OpenOptions {
    flag_setters!(read, write, append, truncate, create, create_new);

    /// The permission bits of a file that is created.
    #[must_use]
    pub fn mode(self, mode: u32) -> Self {
        Self(OpenFlags { mode: Some(mode), ..self.0 })
    }

    /// Fails if the path's last name is a symbolic link.
    #[must_use]
    pub fn no_follow(self) -> Self {
        Self(OpenFlags { no_follow: true, ..self.0 })
    }

    /// Opens a file.
    pub fn open(self, path: impl AsRef<Path>) -> io::Result<File> {
        machine::files().open(path.as_ref(), self.0).map(File)
    }
}

impl From<std::fs::File> for File {
    fn from(file: std::fs::File) -> Self {
        Self(Box::new(file))
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        beating(&*self.0).read(buffer, None)
    }
}

impl Write for &File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        beating(&*self.0).write(bytes, None)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A `file`, for a call that moves its bytes.
fn beating(file: &dyn OpenFile) -> &dyn OpenFile {
    pulse::beat();
    file
}

/// A file with a position of its own.
struct At<'a>(&'a File, u64);

impl Read for At<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|&bytes| self.1 += bytes as u64)
    }
}

impl Write for At<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        beating(&*self.0.0).write(bytes, Some(self.1)).inspect(|&bytes| self.1 += bytes as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
