//! Files, as in [`std::fs`]. See [`FileSystem`](crate::traits::FileSystem) for what is not promised.

mod file;

use std::{
    ffi::OsString,
    fmt,
    io::{self, ErrorKind, Write},
    path::{self, Component, Path, PathBuf},
    time::SystemTime,
};

pub use file::{DirectFile, File, OpenOptions};

pub use crate::linux::temp_folder::{TempFolder, remove_tree};
pub use crate::traits::{
    Advice, FileKind, Filler, Mapping, Metadata, MountId, Place, Striping, Volume,
};
use crate::{access::Access, machine, traits::Names};

/// The entries of a folder.
pub struct ReadDir {
    folder: PathBuf,
    names: Names,
}

/// A name in a folder.
#[derive(Debug)]
pub struct DirEntry(PathBuf);

/// Another folder has taken the place of this one. It travels inside an [`io::Error`].
#[derive(Debug)]
pub struct Replaced(pub PathBuf);

impl fmt::Display for Replaced {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} has been replaced", self.0.display())
    }
}

impl std::error::Error for Replaced {}

impl Iterator for ReadDir {
    type Item = io::Result<DirEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.names.next()?.map(|name| DirEntry(self.folder.join(name))))
    }
}

impl DirEntry {
    /// The folder's path, with the name.
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    /// The name.
    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().to_owned()
    }
}

/// Reads a whole file.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    File::open(path)?.read_all()
}

/// Reads a whole file of text.
pub fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read(path)?).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

/// Creates or overwrites a file, without syncing it.
pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    File::create(path)?.write_all(bytes.as_ref())
}

/// Describes what a path leads to.
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    machine::files().metadata(path.as_ref(), true)
}

/// See [`FileSystem::revalidate`](crate::traits::FileSystem::revalidate).
pub fn revalidate(path: &Path) {
    machine::files().revalidate(path);
}

/// See [`FileSystem::fresh_metadata`](crate::traits::FileSystem::fresh_metadata).
pub fn fresh_metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    machine::files().fresh_metadata(path.as_ref())
}

/// Describes a name, without following a symbolic link.
pub fn symlink_metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    machine::files().metadata(path.as_ref(), false)
}

/// Whether a path leads anywhere. The answer may come from the client's cache.
pub fn try_exists(path: impl AsRef<Path>) -> io::Result<bool> {
    Ok(if_present(metadata(path))?.is_some())
}

/// Whether a path leads to a folder.
pub fn try_is_dir(path: impl AsRef<Path>) -> io::Result<bool> {
    Ok(if_present(metadata(path))?.is_some_and(|found| found.is_dir()))
}

/// Whether a path leads to a regular file.
pub fn try_is_file(path: impl AsRef<Path>) -> io::Result<bool> {
    Ok(if_present(metadata(path))?.is_some_and(|found| found.is_file()))
}

/// What a look at a path has found. It is nothing only if storage says that there is no such name,
/// or that a file is in the place of one of its folders. What cannot be read is not absent.
pub fn if_present<T>(looked: io::Result<T>) -> io::Result<Option<T>> {
    match looked {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
        looked => unless_absent(looked),
    }
}

/// Turns a call's "not found" into nothing.
pub fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// The context for an error of reading.
pub fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// Lists a folder, in any order.
pub fn read_dir(path: impl AsRef<Path>) -> io::Result<ReadDir> {
    let folder = path.as_ref().to_owned();
    Ok(ReadDir { names: machine::files().list(&folder)?, folder })
}

/// Like [`read_dir`], but fails if the path's last name is a symbolic link.
pub fn read_dir_unless_link(path: impl AsRef<Path>) -> io::Result<ReadDir> {
    let folder = path.as_ref().to_owned();
    Ok(ReadDir { names: machine::files().list_unless_link(&folder)?, folder })
}

/// What a symbolic link holds.
pub fn read_link(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    machine::files().read_link(path.as_ref())
}

/// Where a path leads, with no symbolic link and no `..` in it. Its last names need not exist.
pub fn resolve(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    match (machine::files().canonicalize(&path), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
            let mut resolved = resolve(parent)?;
            match path.components().next_back() {
                Some(Component::ParentDir) => drop(resolved.pop()),
                last => resolved.extend(last),
            }
            Ok(resolved)
        }
        (resolved, _) => resolved,
    }
}

/// The account that this process runs as.
pub fn user() -> u32 {
    machine::files().user()
}

/// See [`FileSystem::create_private_dir`](crate::traits::FileSystem::create_private_dir).
pub fn create_private_dir(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().create_private_dir(path.as_ref())
}

/// See [`FileSystem::access`](crate::traits::FileSystem::access).
pub fn access(path: impl AsRef<Path>) -> io::Result<Option<Access>> {
    machine::files().access(path.as_ref())
}

/// See [`FileSystem::set_access`](crate::traits::FileSystem::set_access).
pub fn set_access(path: impl AsRef<Path>, access: &Access) -> io::Result<()> {
    machine::files().set_access(path.as_ref(), access)
}

/// Whether two files are known to have the same owner, group, mode and ACLs.
pub fn have_same_access(one: impl AsRef<Path>, other: impl AsRef<Path>) -> io::Result<bool> {
    Ok(access(one)?
        .zip(access(other)?)
        .is_some_and(|(one, other)| one == other && one.grants_as(&other)))
}

/// See [`FileSystem::stripe`](crate::traits::FileSystem::stripe).
pub fn stripe(folder: impl AsRef<Path>, model: impl AsRef<Path>) -> io::Result<Striping> {
    machine::files().stripe(folder.as_ref(), model.as_ref())
}

/// See [`FileSystem::is_shut_out_by_project`](crate::traits::FileSystem::is_shut_out_by_project).
pub fn is_shut_out_by_project(folder: &Path, into: &Path) -> io::Result<bool> {
    machine::files().is_shut_out_by_project(folder, into)
}

/// See [`FileSystem::look_up_afresh`](crate::traits::FileSystem::look_up_afresh).
pub fn look_up_afresh(path: impl AsRef<Path>) {
    machine::files().look_up_afresh(path.as_ref());
}

/// See [`FileSystem::remove_below`](crate::traits::FileSystem::remove_below).
pub fn remove_below(root: &Path, name: impl AsRef<Path>, kind: FileKind) -> io::Result<()> {
    machine::files().remove_below(root, name.as_ref(), kind)
}

/// See [`FileSystem::guard`](crate::traits::FileSystem::guard).
pub fn guard(folder: &Path, place: Place) -> io::Result<()> {
    machine::files().guard(folder, place)
}

/// See [`FileSystem::guarded_path`](crate::traits::FileSystem::guarded_path).
pub fn guarded_path(path: &Path) -> PathBuf {
    machine::files().guarded_path(path)
}

/// The path that the user knows, for one that may have come from [`guarded_path`].
pub fn plain_path(path: &Path) -> PathBuf {
    crate::linux::guard::plain(path)
}

/// Makes a folder in one that exists.
pub fn create_dir(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().create_dir(path.as_ref())
}

/// Makes a folder and its parents, unless they exist.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().create_dir_all(path.as_ref())
}

/// Removes a name that is not a folder's.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().remove_file(path.as_ref())
}

/// Removes an empty folder.
pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().remove_dir(path.as_ref())
}

/// Removes a folder with all that it holds.
pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    machine::files().remove_dir_all(path.as_ref())
}

/// Renames atomically.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    machine::files().rename(from.as_ref(), to.as_ref())
}

/// Gives a file a second name, unless that name is taken.
pub fn hard_link(original: impl AsRef<Path>, link: impl AsRef<Path>) -> io::Result<()> {
    machine::files().hard_link(original.as_ref(), link.as_ref())
}

/// Sets when the file was last written that a path leads to, if it still does.
pub fn set_modified(path: impl AsRef<Path>, date: SystemTime) -> io::Result<()> {
    machine::files().set_modified(path.as_ref(), date)
}

/// Makes a symbolic link.
pub fn symlink(target: impl AsRef<Path>, link: impl AsRef<Path>) -> io::Result<()> {
    machine::files().symlink(target.as_ref(), link.as_ref())
}

/// See [`FileSystem::take_request_count`](crate::traits::FileSystem::take_request_count).
pub fn take_request_count() -> u64 {
    machine::current().files.take_request_count()
}

/// Describes the mount that a path lies on.
pub fn volume(path: impl AsRef<Path>) -> io::Result<Volume> {
    machine::files().volume(path.as_ref())
}

/// See [`FileSystem::mounts`](crate::traits::FileSystem::mounts).
pub fn all_mounts() -> Vec<crate::mounts::Mount> {
    machine::files().mounts()
}

/// The points at which `/etc/fstab` has a file system, and this machine has none.
pub fn missing_mounts() -> Vec<PathBuf> {
    let declared = machine::files().declared_mounts();
    let mounted = if declared.is_empty() { Vec::new() } else { all_mounts() };
    let is_in_table = |point: &PathBuf| mounted.iter().any(|it| it.point == *point);
    // The table of mounts has no links. Nor is a point that is in it looked at, since its server may hang.
    let points = declared.into_iter().filter(|it| !mounted.is_empty() && !is_in_table(it));
    points.filter_map(|it| resolve(it).ok()).filter(|it| !is_in_table(it)).collect()
}

/// Those mounts in which inputs may lie, in the order of their points. An automounter stands for all of its own.
pub fn mounts() -> Vec<crate::mounts::Mount> {
    crate::mounts::that_may_hold_inputs(&all_mounts())
}
