//! The kernel's files.

use std::{
    ffi::OsStr,
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    num::NonZero,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use memmap2::Mmap;
use nix::libc;
use rustix::{
    fs::{
        AtFlags, CWD, FileType, MemfdFlags, OFlags, SealFlags, Statx, StatxFlags, StatxTimestamp,
        Timespec, Timestamps, UTIME_OMIT, fadvise, fcntl_add_seals, fcntl_get_seals, memfd_create,
        statat, statfs, statx, utimensat,
    },
    io::Errno,
};

use super::{
    Linux, access, folders, guard, huge_pages, nfs_names,
    storage_kinds::{self, StorageKind},
};
use crate::access::Access;
use crate::mounts::{Mount, Nature};
use crate::traits::{
    Advice, FileKind, FileSystem, Filler, Mapping, Metadata, MountId, Names, OpenFile, OpenFlags,
    Place, Striping, Volume, metadata_after_opening,
};

/// ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs. Any other kind is taken to be a file server's.
const LOCAL_KINDS: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630];

static REQUESTS: AtomicU64 = AtomicU64::new(0);

fn count_request() {
    REQUESTS.fetch_add(1, Relaxed);
}

pub(super) fn is_local(path: &Path) -> bool {
    statfs(path).is_ok_and(|found| LOCAL_KINDS.contains(&(found.f_type as u32)))
}

impl FileSystem for Linux {
    fn open(&self, path: &Path, flags: OpenFlags) -> io::Result<Box<dyn OpenFile>> {
        count_request();
        let entry = (flags.write || flags.append).then(|| guard::enter(path)).transpose()?;
        let mut options = File::options();
        options.read(flags.read).write(flags.write).append(flags.append);
        options.create(flags.create).create_new(flags.create_new).mode(flags.mode.unwrap_or(0o666));
        if flags.no_follow {
            options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
        }
        let Some(entry) = entry.filter(guard::Entry::is_guarded) else {
            return Ok(Box::new(options.truncate(flags.truncate).open(path)?));
        };
        // Its owner may just have diverted the plain path, so the file is neither emptied nor given out until it is
        // seen to be the entry's.
        let file = options.open(entry.unless_exposed(path))?;
        let file = if entry.names(&file) { file } else { options.open(&entry.path)? };
        if flags.truncate && File::metadata(&file)?.len() > 0 {
            file.set_len(0)?;
        }
        Ok(Box::new(file))
    }

    fn metadata(&self, path: &Path, follow: bool) -> io::Result<Metadata> {
        count_request();
        let found = if follow { fs::metadata(path) } else { fs::symlink_metadata(path) };
        Ok((&found?).into())
    }

    fn fresh_metadata(&self, path: &Path) -> io::Result<Metadata> {
        count_request();
        nfs_names::revalidate(path);
        match statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS) {
            Ok(found) => Ok(metadata_of(&found)),
            // An old kernel cannot be told to ask the server, and a container may forbid the call.
            Err(Errno::NOSYS | Errno::PERM) => metadata_after_opening(self, path),
            Err(error) => Err(error.into()),
        }
    }

    fn revalidate(&self, path: &Path) {
        if *nfs_names::HAS_NFS {
            let _ = self.fresh_metadata(path);
        }
    }

    fn list(&self, path: &Path) -> io::Result<Names> {
        count_request();
        Ok(Box::new(fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()))))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        count_request();
        fs::create_dir(guard::enter(path)?.unless_exposed(path))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        count_request();
        fs::remove_file(guard::enter(path)?.unless_exposed(path))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        count_request();
        fs::remove_dir(guard::enter(path)?.unless_exposed(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        count_request();
        fs::rename(guard::enter(from)?.unless_exposed(from), &guard::enter(to)?.path)
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        count_request();
        fs::hard_link(guard::enter(original)?.unless_exposed(original), &guard::enter(link)?.path)
    }

    fn set_modified(&self, path: &Path, date: SystemTime) -> io::Result<()> {
        count_request();
        let since = date.duration_since(UNIX_EPOCH).map_err(io::Error::other)?;
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: since.try_into().map_err(io::Error::other)?,
        };
        Ok(utimensat(CWD, guard::enter(path)?.unless_exposed(path), &times, AtFlags::empty())?)
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        count_request();
        guard::enter(link).and_then(|link| std::os::unix::fs::symlink(target, &link.path))
    }

    fn volume(&self, path: &Path) -> io::Result<Volume> {
        // This goes first, since it has the automounter do its work.
        let is_local = is_local(path);
        let file =
            File::options().read(true).custom_flags(OFlags::PATH.bits() as i32).open(path)?;
        Ok(Volume { device: File::metadata(&file)?.dev(), mount: file.place()?.mount, is_local })
    }

    fn mounts(&self) -> Vec<Mount> {
        let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
        Mount::all_in(&table)
    }

    fn declared_mounts(&self) -> Vec<PathBuf> {
        crate::mounts::declared_in(&fs::read("/etc/fstab").unwrap_or_default())
    }

    fn create_in_memory(&self, bytes: u64) -> io::Result<(Box<dyn OpenFile>, PathBuf)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let memfd = File::from(memfd_create("logstep-shared", flags)?);
        memfd.set_len(bytes)?;
        let path = format!("/proc/{}/fd/{}", std::process::id(), memfd.as_raw_fd());
        Ok((Box::new(memfd), path.into()))
    }

    fn create_local_dir(&self, label: &str) -> io::Result<(Box<dyn OpenFile>, PathBuf)> {
        let places = super::local_dir::PLACES.into_iter().map(Path::new);
        let mut local = places.filter(|place| self.volume(place).is_ok_and(|it| it.is_local));
        let made = local.find_map(|place| super::local_dir::create(place, label).ok());
        let (lock, path) = made.ok_or(io::ErrorKind::Unsupported)?;
        Ok((Box::new(lock), path))
    }

    fn take_request_count(&self) -> u64 {
        REQUESTS.swap(0, Relaxed)
    }

    fn user(&self) -> u32 {
        rustix::process::geteuid().as_raw()
    }

    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        count_request();
        fs::read_link(path)
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        count_request();
        fs::canonicalize(path)
    }

    fn list_unless_link(&self, path: &Path) -> io::Result<Names> {
        match fs::symlink_metadata(path)?.is_dir() {
            true => self.list(path),
            false => Err(Errno::NOTDIR.into()),
        }
    }

    fn remove_below(&self, root: &Path, name: &Path, kind: FileKind) -> io::Result<()> {
        count_request();
        folders::remove_below(root, name, kind)
    }

    fn create_private_dir(&self, path: &Path) -> io::Result<()> {
        count_request();
        fs::DirBuilder::new().mode(0o700).create(guard::enter(path)?.unless_exposed(path))
    }

    fn access(&self, path: &Path) -> io::Result<Option<Access>> {
        count_request();
        access::read(path)
    }

    fn set_access(&self, path: &Path, access: &Access) -> io::Result<()> {
        count_request();
        guard::enter(path).and_then(|entry| access::set(&entry.path, access))
    }

    fn guard(&self, folder: &Path, place: Place) -> io::Result<()> {
        guard::add(folder, place)
    }

    fn guarded_path(&self, path: &Path) -> PathBuf {
        guard::through_door(path)
    }

    fn stripe(&self, folder: &Path, model: &Path) -> io::Result<Striping> {
        count_request();
        super::lustre::stripe(folder, model)
    }

    fn is_shut_out_by_project(&self, folder: &Path, into: &Path) -> io::Result<bool> {
        count_request();
        super::projects::is_shut_out(folder, into)
    }

    /// NFS and FUSE do not go by their caches for a name that is about to be made. None is: a folder
    /// cannot be linked, which Linux finds only after the lookup.
    fn look_up_afresh(&self, path: &Path) {
        count_request();
        let _ = fs::hard_link("/", path);
    }

    fn remove_dir_all(&self, path: &Path) -> io::Result<()> {
        guard::enter(path).and_then(|entry| fs::remove_dir_all(&entry.path))
    }
}

/// The number of an open file's mount, which `/proc` has told since Linux 3.15.
fn mount_by_proc(file: &File) -> io::Result<Option<u64>> {
    let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    Ok(facts.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok()))
}

impl OpenFile for File {
    fn read(&self, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
        count_request();
        match offset {
            Some(offset) => self.read_at(buffer, offset),
            None => Read::read(&mut &*self, buffer),
        }
    }

    fn write(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<usize> {
        count_request();
        match offset {
            Some(offset) => self.write_at(bytes, offset),
            None => Write::write(&mut &*self, bytes),
        }
    }

    fn sync(&self) -> io::Result<()> {
        count_request();
        self.sync_all()
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let found = File::metadata(self)?;
        // GlusterFS gives a file a new name by way of such a stub, and a client that looks just then
        // shows that for a second. It is a name that has yet to appear, and not a damaged file.
        if found.mode() == libc::S_IFREG | libc::S_ISVTX && found.len() == 0 {
            return Err(Errno::NOENT.into());
        }
        Ok((&found).into())
    }

    fn place(&self) -> io::Result<Place> {
        let wanted = StatxFlags::MNT_ID | StatxFlags::INO;
        match statx(self, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted) {
            Ok(found) if found.stx_mask & StatxFlags::MNT_ID.bits() != 0 => {
                Ok(Place { mount: MountId(found.stx_mnt_id), inode: found.stx_ino })
            }
            // An old kernel does not tell, and a container may forbid the question.
            Ok(_) | Err(Errno::NOSYS | Errno::PERM) => {
                let found = File::metadata(self)?;
                let mount = mount_by_proc(self)?.unwrap_or(found.dev());
                Ok(Place { mount: MountId(mount), inode: found.ino() })
            }
            Err(error) => Err(error.into()),
        }
    }

    fn holds(&self, name: &OsStr) -> io::Result<bool> {
        Ok(self.inode_below(name.as_ref())?.is_some())
    }

    fn inode_below(&self, path: &Path) -> io::Result<Option<u64>> {
        match statat(self, path, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?.st_ino)),
        }
    }

    fn lasting_path(&self) -> Option<PathBuf> {
        Some(format!("/proc/self/fd/{}", self.as_raw_fd()).into())
    }

    fn set_modified(&self, date: SystemTime) -> io::Result<()> {
        File::set_modified(self, date)
    }

    fn set_mode(&self, mode: u32) -> io::Result<()> {
        self.set_permissions(Permissions::from_mode(mode))
    }

    fn touch_metadata(&self) -> io::Result<()> {
        match storage_kinds::of(self) {
            Some(StorageKind::Lustre) => self.set_permissions(File::metadata(self)?.permissions()),
            _ => Ok(()),
        }
    }

    fn is_striped(&self) -> bool {
        storage_kinds::of(self) == Some(StorageKind::Lustre)
    }

    fn reopen_direct(&self) -> Option<Box<dyn OpenFile>> {
        storage_kinds::of(self).filter(|&kind| kind == StorageKind::Gpfs)?;
        let direct = OFlags::DIRECT.bits() as i32;
        Some(Box::new(
            File::options().read(true).custom_flags(direct).open(self.lasting_path()?).ok()?,
        ))
    }

    fn advise(&self, bytes: Option<Range<u64>>, advice: Advice) -> io::Result<()> {
        let advice = match advice {
            Advice::Sequential => rustix::fs::Advice::Sequential,
            Advice::Random => rustix::fs::Advice::Random,
            Advice::WillNeed => rustix::fs::Advice::WillNeed,
            Advice::DontNeed => rustix::fs::Advice::DontNeed,
        };
        let Range { start, end } = bytes.unwrap_or_default();
        Ok(fadvise(self, start, NonZero::new(end - start), advice)?)
    }

    #[allow(unsafe_code)]
    fn write_back(&self) -> io::Result<()> {
        let all = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let written = match OpenFile::metadata(self)?.mount {
            // Only this call reaches the file below.
            Nature::Overlay => self.sync_data(),
            // Unlike that one, this asks nothing of a server or a disk if all is clean.
            // SAFETY: it takes only numbers.
            _ if unsafe { libc::sync_file_range(self.as_raw_fd(), 0, 0, all) } == 0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        match written.as_ref().err().and_then(Errno::from_io_error) {
            // Read-only file systems, and some sandboxes, have no such call.
            Some(Errno::INVAL | Errno::ROFS | Errno::NOSYS | Errno::PERM) => Ok(()),
            _ => written,
        }
    }

    fn request_huge_pages(&self) -> Option<Filler> {
        huge_pages::request(self)
    }

    fn seal(&self) -> io::Result<()> {
        fcntl_add_seals(self, SealFlags::SHRINK | SealFlags::GROW)?;
        // `WRITE` would fail while any socket holds one of the pages.
        match fcntl_add_seals(self, SealFlags::FUTURE_WRITE) {
            // Before Linux 5.1, the file's permissions must do.
            Ok(()) | Err(Errno::INVAL) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn map_sealed(&self) -> io::Result<Mapping> {
        if !fcntl_get_seals(self)?.contains(SealFlags::SHRINK) {
            return Err(io::Error::other("it is not sealed"));
        }
        #[expect(unsafe_code)]
        // SAFETY: a sealed file can neither change nor shrink.
        Ok(Box::new(unsafe { Mmap::map(self) }?))
    }
}

impl From<&fs::Metadata> for Metadata {
    fn from(found: &fs::Metadata) -> Self {
        let kind = match (found.is_file(), found.is_dir()) {
            (true, _) => FileKind::File,
            (_, true) => FileKind::Folder,
            _ => FileKind::Other,
        };
        let given = Self {
            kind,
            bytes: found.len(),
            modified: found.modified().unwrap_or(UNIX_EPOCH),
            identity: (
                found.ino(),
                found.ctime().wrapping_mul(1_000_000_000).wrapping_add(found.ctime_nsec()),
            ),
            mode: found.mode() & 0o7777,
            owner: (found.uid(), found.gid()),
            mount: Nature::Plain,
            is_offline: is_offline(found.len(), found.blocks()),
            links: found.nlink(),
        };
        super::gateways::believable(given, found.dev(), found.blocks())
    }
}

fn metadata_of(found: &Statx) -> Metadata {
    let kind = match FileType::from_raw_mode(found.stx_mode.into()) {
        FileType::RegularFile => FileKind::File,
        FileType::Directory => FileKind::Folder,
        _ => FileKind::Other,
    };
    let StatxTimestamp { tv_sec, tv_nsec, .. } = found.stx_mtime;
    let seconds = Duration::from_secs(tv_sec.unsigned_abs());
    let second = if tv_sec < 0 { UNIX_EPOCH - seconds } else { UNIX_EPOCH + seconds };
    let changed = found.stx_ctime;
    let given = Metadata {
        kind,
        bytes: found.stx_size,
        modified: second + Duration::from_nanos(tv_nsec.into()),
        identity: (
            found.stx_ino,
            changed.tv_sec.wrapping_mul(1_000_000_000).wrapping_add(changed.tv_nsec.into()),
        ),
        mode: u32::from(found.stx_mode) & 0o7777,
        owner: (found.stx_uid, found.stx_gid),
        mount: Nature::Plain,
        is_offline: is_offline(found.stx_size, found.stx_blocks),
        links: found.stx_nlink.into(),
    };
    let device = rustix::fs::makedev(found.stx_dev_major, found.stx_dev_minor);
    super::gateways::believable(given, device, found.stx_blocks)
}

/// A small file may have no blocks because its bytes lie in its inode. Lustre gives a released file one.
fn is_offline(bytes: u64, blocks: u64) -> bool {
    blocks <= 1 && bytes > 64 << 10
}
