//! A POSIX file system, as one of its clients sees it.

use std::{
    ffi::{OsStr, OsString},
    fmt::Debug,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    time::SystemTime,
};

use crate::access::Access;

/// The names in a folder, in any order.
pub type Names = Box<dyn Iterator<Item = io::Result<OsString>> + Send>;

/// The bytes of a file that cannot change.
pub type Mapping = Box<dyn AsRef<[u8]> + Send + Sync>;

/// Writes bytes at an offset of a file in memory, or says that it cannot. Unlike calls of `write`, many
/// can do so at once. The flag says whether it may block until the pages are granted.
pub type Filler = std::sync::Arc<dyn Fn(&[u8], u64, bool) -> bool + Send + Sync>;

/// The calls that take a path.
///
/// Any call may block for ever, or fail though it took effect. What it says of a name, a listing or
/// a date may come from the client's cache. Nothing is durable before it is synced.
///
/// The provided methods suit a simulated machine, which has one account and no links to folders.
pub trait FileSystem: Sync {
    /// Opens a file, or a folder in order to sync it.
    fn open(&self, path: &Path, flags: OpenFlags) -> io::Result<Box<dyn OpenFile>>;

    /// Describes what a path leads to, or a symbolic link itself unless `follow` is set.
    fn metadata(&self, path: &Path, follow: bool) -> io::Result<Metadata>;

    /// Describes what a path leads to, as the file server has it now and not as the client's cache does.
    fn fresh_metadata(&self, path: &Path) -> io::Result<Metadata> {
        metadata_after_opening(self, path)
    }

    /// Has the client drop what it has cached of a path that another machine has changed. Call it before an
    /// input is first opened or listed, which will meet any error again.
    fn revalidate(&self, _path: &Path) {}

    /// Opens a folder, and lists it.
    fn list(&self, path: &Path) -> io::Result<Names>;

    /// Makes a folder in one that exists.
    fn create_dir(&self, path: &Path) -> io::Result<()>;

    /// Removes a name that is not a folder's.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Removes an empty folder.
    fn remove_dir(&self, path: &Path) -> io::Result<()>;

    /// Moves a name at one stroke, over a file or an empty folder if there is one.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Gives a file a second name, unless that name is taken.
    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()>;

    /// Sets when the file was last written that a path leads to, if it still does.
    fn set_modified(&self, path: &Path, date: SystemTime) -> io::Result<()>;

    /// Makes a symbolic link.
    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()>;

    /// Describes the mount that a path lies on.
    fn volume(&self, path: &Path) -> io::Result<Volume>;

    /// What this machine has mounted where, in the order of mounting. It asks nothing of any file server,
    /// and gives nothing if it cannot tell.
    fn mounts(&self) -> Vec<crate::mounts::Mount> {
        Vec::new()
    }

    /// Where it is meant to have something mounted from its start. It gives nothing if it cannot tell.
    fn declared_mounts(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Makes a nameless file of zeros in this process's memory. Gives it with a path by which the
    /// machine's other processes can open it, for as long as this one has it open.
    fn create_in_memory(&self, bytes: u64) -> io::Result<(Box<dyn OpenFile>, PathBuf)>;

    /// Makes a private folder for symbolic links on a file system of this machine, if it has one. Once
    /// the file that comes with it is closed, a later call may remove it. Its name has the `label`.
    fn create_local_dir(&self, _label: &str) -> io::Result<(Box<dyn OpenFile>, PathBuf)> {
        Err(ErrorKind::Unsupported.into())
    }

    /// How many calls this process has made since it last asked that may have to reach a file server.
    /// It is only reported, so a simulated machine need not count.
    fn take_request_count(&self) -> u64 {
        0
    }

    /// The account that this process runs as.
    fn user(&self) -> u32 {
        0
    }

    /// What a symbolic link holds.
    fn read_link(&self, _path: &Path) -> io::Result<PathBuf> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The absolute path of something that exists, with no symbolic link and no `..` in it.
    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        std::path::absolute(path)
    }

    /// As [`Self::list`], but fails if the path's last name is a symbolic link.
    fn list_unless_link(&self, path: &Path) -> io::Result<Names> {
        self.list(path)
    }

    /// Removes a regular file or an empty folder, by a relative path below `root`. It follows no
    /// symbolic link from `root` on, even one that appears meanwhile.
    fn remove_below(&self, root: &Path, name: &Path, kind: FileKind) -> io::Result<()> {
        match kind {
            FileKind::Folder => self.remove_dir(&root.join(name)),
            _ => self.remove_file(&root.join(name)),
        }
    }

    /// Makes a folder that no other account can enter, whatever the umask or a default ACL says.
    fn create_private_dir(&self, path: &Path) -> io::Result<()> {
        self.create_dir(path)
    }

    /// Who may use a regular file or a folder. It gives nothing for anything else, such as a symbolic link.
    fn access(&self, _path: &Path) -> io::Result<Option<Access>> {
        Ok(None)
    }

    /// Sets the group, mode and ACLs of something that this user owns. If the user is not in that group, or
    /// the file system has no ACLs, it is left as near to that as can be, and never more open.
    fn set_access(&self, _path: &Path, _access: &Access) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    /// Has large files that are made below a `folder` spread over many servers, where that must be asked
    /// for. It builds on what they would get in the folder `model`, and keeps any striping that is set there.
    fn stripe(&self, _folder: &Path, _model: &Path) -> io::Result<Striping> {
        Ok(Striping::NotOffered)
    }

    /// Whether a `folder` cannot be renamed `into` another, since that takes only what is of its own project quota.
    fn is_shut_out_by_project(&self, _folder: &Path, _into: &Path) -> io::Result<bool> {
        Ok(false)
    }

    /// Has the client ask its server whether it still has a name, however long it would have cached that.
    fn look_up_afresh(&self, _path: &Path) {}

    /// From now on, this process changes nothing below `folder` if that is not the one at `place`, or the
    /// same on a new mount. This call touches no storage. A simulated machine has no other accounts to fear.
    fn guard(&self, _folder: &Path, _place: Place) -> io::Result<()> {
        Ok(())
    }

    /// For code that goes round this trait: a path that leads this machine's processes into the
    /// [guarded](Self::guard) folder itself, for as long as this one lives.
    fn guarded_path(&self, path: &Path) -> PathBuf {
        path.to_owned()
    }

    /// Makes a folder and its parents, unless they exist.
    fn create_dir_all(&self, path: &Path) -> io::Result<()> {
        if path.as_os_str().is_empty() {
            return Ok(());
        }
        let created = match (self.create_dir(path), path.parent()) {
            (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
                self.create_dir_all(parent).and_then(|()| self.create_dir(path))
            }
            (created, _) => created,
        };
        created.or_else(|error| match self.metadata(path, true) {
            Ok(found) if found.is_dir() => Ok(()),
            // It may well be a folder, so the cause is that it cannot be looked at.
            Err(cause) if error.kind() == ErrorKind::AlreadyExists => Err(cause),
            _ => Err(error),
        })
    }

    /// Removes a folder with all that it holds.
    fn remove_dir_all(&self, path: &Path) -> io::Result<()> {
        for name in self.list(path)? {
            let entry = path.join(name?);
            match self.remove_file(&entry) {
                Err(error) if error.kind() == ErrorKind::IsADirectory => {
                    self.remove_dir_all(&entry)?;
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.remove_dir(path)
    }
}

/// The stripes that [`FileSystem::stripe`] asks for are of this size.
pub const STRIPE_BYTES: u64 = 64 << 20;

/// The calls on an open file. Dropping it closes the file.
pub trait OpenFile: Debug + Send + Sync {
    /// Reads at an offset, or else at the file's own position.
    fn read(&self, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize>;

    /// Writes at an offset, or else at the file's own position.
    fn write(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<usize>;

    /// Makes a file's bytes durable, or the names in a folder.
    fn sync(&self) -> io::Result<()>;

    /// Describes the file.
    fn metadata(&self) -> io::Result<Metadata>;

    /// Where the file lies. This asks nothing of the file server.
    fn place(&self) -> io::Result<Place>;

    /// Whether this folder has a name in it, whatever has been mounted over the folder since.
    fn holds(&self, name: &OsStr) -> io::Result<bool>;

    /// The inode that a relative path leads to from this folder, if any. A simulated machine cannot tell.
    fn inode_below(&self, _path: &Path) -> io::Result<Option<u64>> {
        Err(ErrorKind::Unsupported.into())
    }

    /// A path that leads this process to the file for as long as it is open, whatever becomes of its
    /// name. A simulated machine has none.
    fn lasting_path(&self) -> Option<PathBuf> {
        None
    }

    /// Sets when the file was last written.
    fn set_modified(&self, date: SystemTime) -> io::Result<()>;

    /// Sets the file's permission bits.
    fn set_mode(&self, mode: u32) -> io::Result<()>;

    /// Has the next sync reach the server of the file's metadata, which on Lustre takes a `chmod`. Elsewhere that
    /// is needless, and may discard an ACL.
    fn touch_metadata(&self) -> io::Result<()> {
        self.set_mode(self.metadata()?.mode)
    }

    /// Whether each sync of it is a request to many servers, whichever bytes were written.
    fn is_striped(&self) -> bool {
        false
    }

    /// The file once more, for direct reading, if its file system has a cache that takes no [advice](Self::advise).
    fn reopen_direct(&self) -> Option<Box<dyn OpenFile>> {
        None
    }

    /// Tells the client's cache how some bytes will be used, or all of them.
    fn advise(&self, bytes: Option<Range<u64>>, advice: Advice) -> io::Result<()>;

    /// Writes out what this machine's processes have changed in it. A write through a memory map moves a file's
    /// times only if its page is clean, so without this an edit could keep them.
    fn write_back(&self) -> io::Result<()> {
        Ok(())
    }

    /// Starts to give a file from [`FileSystem::create_in_memory`] huge pages.
    fn request_huge_pages(&self) -> Option<Filler> {
        None
    }

    /// Makes a file from [`FileSystem::create_in_memory`] unchangeable.
    fn seal(&self) -> io::Result<()>;

    /// The bytes of a sealed file, without a copy.
    fn map_sealed(&self) -> io::Result<Mapping>;
}

/// How to open a file. The flags are those of [`std::fs::OpenOptions`].
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "they are the standard library's")]
pub struct OpenFlags {
    pub read: bool,
    pub write: bool,
    pub append: bool,
    pub truncate: bool,
    pub create: bool,
    pub create_new: bool,
    pub mode: Option<u32>,
    /// Fail if the path's last name is a symbolic link.
    pub no_follow: bool,
}

/// How the bytes of a file will be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// In order, so read ahead.
    Sequential,
    /// Here and there, so do not read ahead.
    Random,
    /// Soon, so fetch them now.
    WillNeed,
    /// Not again, so write them out and drop them from the cache.
    DontNeed,
}

/// What is known of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// What it is.
    pub kind: FileKind,
    /// Its size.
    pub bytes: u64,
    /// When it was last written.
    pub modified: SystemTime,
    /// Its inode's number, and when that last changed. No user can set these, so while they are the same,
    /// so is the content. A `chmod` or a copy changes them too, and two clients may number differently.
    pub identity: (u64, i64),
    /// How many names it has.
    pub links: u64,
    /// Its permission bits.
    pub mode: u32,
    /// Its owner's user and group.
    pub owner: (u32, u32),
    /// Whether none of its bytes are on disk, as when they have been moved to tape.
    pub is_offline: bool,
    /// That of its mount.
    pub mount: crate::mounts::Nature,
}

/// Opening a file makes NFS drop the attributes that it has cached.
pub(crate) fn metadata_after_opening(
    files: &(impl FileSystem + ?Sized),
    path: &Path,
) -> io::Result<Metadata> {
    match files.metadata(path, true)? {
        // Opening a pipe would wait for a writer.
        found if found.kind != FileKind::File => Ok(found),
        _ => files.open(path, OpenFlags { read: true, ..OpenFlags::default() })?.metadata(),
    }
}

/// What [`FileSystem::stripe`] has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Striping {
    /// Nothing, since the file system is not Lustre.
    NotOffered,
    /// The model has more than one stripe already, and the folder is like it.
    Kept,
    /// Files get more stripes as they grow.
    Progressive,
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// A regular file.
    File,
    /// A folder.
    Folder,
    /// A symbolic link, a pipe, a device or a socket.
    Other,
}

/// Where an open file lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The mount that it was reached by.
    pub mount: MountId,
    /// Its number in the file system.
    pub inode: u64,
}

/// Tells one of a machine's mounts from the others, for as long as it is in use. Before Linux 3.15,
/// two mounts of one file system have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MountId(pub u64);

/// A mounted file system. A rename works only between paths with equal volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Volume {
    /// The file system.
    pub device: u64,
    /// Which mount of it.
    pub mount: MountId,
    /// Whether it is this machine's own, so that its cache and its dates are never behind.
    pub is_local: bool,
}

#[expect(clippy::len_without_is_empty, reason = "as in the standard library")]
impl Metadata {
    /// Whether it is a regular file.
    pub fn is_file(&self) -> bool {
        self.kind == FileKind::File
    }

    /// Whether it is a folder.
    pub fn is_dir(&self) -> bool {
        self.kind == FileKind::Folder
    }

    /// Its size.
    pub fn len(&self) -> u64 {
        self.bytes
    }
}
