//! The files that runs lie in: written once, in checksummed extents.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use logstep_io::{
    fs::{self, Advice, DirectFile, File, MountId},
    thread, time,
};
use logstep_timing::{OVERDUE, UNSEEN};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Traffic, Unpacker, rot};
use crate::{
    anchor::{Anchor, Lookup, WrongMount},
    storage::{ensure_dir, is_listed, is_local, patiently, refresh, sync},
    sum::{Sum, Summer},
};

/// The most levels of subfolders in a [nested](Folder::nested) folder.
const NESTING: usize = 2;

/// A subfolder of each [marked](Folder::marked) folder. A host that sees the folder and not this
/// is no judge of what else is missing there. It holds nothing but [leases](Folder::make).
pub const MARKER: &str = ".logstep";

/// Why a run could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system refused, or this host has a [wrong mount](crate::anchor::WrongMount). What was saved before is intact.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        /// What was tried.
        action: &'static str,
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// So many files cannot be read that they may well come back, and none is to be given up.
    #[error(
        "cannot read {} and at least {} other saved files ({cause}): have the storage checked, delete \
         any that are lost for good, then run the same command again",
        path.display(),
        rot::MAX_UNREADABLE
    )]
    Outage {
        /// The one that was wanted.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file is missing, or not what was written. Its content must be computed again.
    #[error("{} is damaged: {flaw}", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        flaw: Flaw,
    },
    /// A block in memory is not a row of records.
    #[error("a block of pairs is malformed")]
    Malformed,
    /// A stored pair is more than its reader may hold.
    #[error(
        "a pair of {} MiB is too large: the limit is {} MiB, a quarter of this node's --memory. It \
         needs at least --memory {}MiB",
        bytes.div_ceil(1 << 20),
        limit >> 20,
        4 * bytes.div_ceil(1 << 20)
    )]
    TooLarge {
        /// Its size.
        bytes: usize,
        /// The most that the reader may hold.
        limit: usize,
    },
    /// The caller has stopped a long read.
    #[error("the reading was cancelled")]
    Cancelled,
}

/// What is wrong with a damaged file, in enough detail for another host to look for the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Flaw {
    /// There is no such file.
    #[error("it is missing")]
    Missing,
    /// It has fewer bytes than these.
    #[error("it is cut short")]
    ShorterThan(u64),
    /// It has more or fewer bytes than these.
    #[error("its size is wrong")]
    SizeIsNot(u64),
    /// These bytes are not what was written.
    #[error("its checksum is wrong")]
    Checksum(Extent),
    /// The bytes from this offset on do not have this sum.
    #[error("its checksum is wrong")]
    WrongSum(u64, Sum),
    /// It holds a checksum of itself, which does not match.
    #[error("it is not what was written")]
    NotAsWritten,
    /// Its index is what was written, and cannot be decoded.
    #[error("its index is malformed")]
    MalformedIndex,
    /// It was written to each time that it was checked.
    #[error("it keeps changing")]
    Changing,
    /// The file system keeps refusing so many bytes at this offset, while it serves other files.
    #[error("the file system cannot read it")]
    Unreadable {
        /// Where they start.
        offset: u64,
        /// How many were asked for.
        bytes: u64,
    },
}

impl Flaw {
    /// Whether an outage can cause it too, so that the file may yet come back.
    pub fn may_pass(self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }
}

/// A folder on shared storage, with a count of the bytes that pass. Clones share the count.
///
/// It opens no file that is not on the shared storage. So what it has written is there, and what it
/// calls damaged is damaged there.
#[derive(Clone)]
pub struct Folder {
    path: Arc<Path>,
    anchor: Anchor,
    /// The [`MARKER`] of this folder or of the one around it, if there is one.
    marker: Option<Arc<Path>>,
    /// Gives the subfolder that a file lies in, from its name.
    subfolder: fn(&str) -> PathBuf,
    traffic: Arc<Traffic>,
    unpacker: Option<Arc<dyn Unpacker>>,
}

/// Bytes in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Where they start.
    pub offset: u64,
    /// How many there are.
    pub bytes: u64,
    /// Their XXH3.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

/// How bytes get into a file that is being written: directly, or by way of the host.
pub trait Medium: Send + Sync {
    /// Takes `bytes` in one piece, and says where they will lie.
    fn append(&self, bytes: &[u8]) -> io::Result<u64>;

    /// Makes all that it has taken durable.
    fn sync(&self) -> io::Result<()>;

    /// The file, if this process has it open.
    fn file(&self) -> Option<&File>;
}

/// A file being written.
pub struct Appender {
    folder: Folder,
    name: String,
    medium: Box<dyn Medium>,
}

/// A stretch of a file that nobody else writes.
struct Stretch {
    file: File,
    end: AtomicU64,
}

/// A file being read.
pub struct Reader {
    folder: Folder,
    name: String,
    file: File,
    /// What it is read through, once its cache is [distrusted](Self::distrust_cache).
    direct: OnceLock<DirectFile>,
}

/// A file that is deleted with its last handle, unless it has been made durable for a commit.
pub struct OwnedFile {
    folder: Folder,
    name: String,
    kept: AtomicBool,
}

/// Starts a file that lies two subfolders deep, or joins its other writers. It is for the caller to
/// have the file's mount [admitted](Folder::admit).
pub fn open_to_write(path: &Path) -> io::Result<File> {
    open_below(path, NESTING)
}

/// Makes at most so many of the folders above the file. A node that wakes after the job has ended
/// must not make again a folder that the clean-up has removed, nor one that has become the output.
fn open_below(path: &Path, subfolders: usize) -> io::Result<File> {
    let open = || File::options().write(true).create(true).truncate(false).open(path);
    let opened = open().or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            let folders: Vec<_> = path.ancestors().skip(1).take(subfolders).collect();
            // Others may be making the same, so an error matters only if opening fails too.
            let errors = folders.into_iter().rev().filter_map(|it| fs::create_dir(it).err());
            let causes: Vec<_> =
                errors.filter(|error| error.kind() != io::ErrorKind::AlreadyExists).collect();
            open().map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => causes.into_iter().next().unwrap_or(error),
                _ => error,
            })
        }
        _ => Err(error),
    });
    match opened {
        // A network file system's client may look the name up, try to create it, and lose to
        // another host in between. Open it again.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => open(),
        opened => opened,
    }
}

impl Folder {
    /// A folder that exists already, and counts as shared.
    pub fn new(path: &Path, traffic: Arc<Traffic>) -> Self {
        let anchor = Anchor::new(path);
        Self {
            path: path.into(),
            anchor,
            marker: None,
            subfolder: |_| PathBuf::new(),
            traffic,
            unpacker: None,
        }
    }

    /// A folder below an anchor's home, which has been or will be [made](Self::make).
    pub fn marked(path: &Path, anchor: Anchor, traffic: Arc<Traffic>) -> Self {
        Self { anchor, marker: Some(path.join(MARKER).into()), ..Self::new(path, traffic) }
    }

    /// Makes the folder and its marker durably, unless they exist. A [confined](Anchor::confine) folder
    /// is for the caller to make.
    ///
    /// The `lease` names an empty file in the marker. While that is there neither can be removed, however
    /// late another process tries. This fails with "not found" if such a removal comes first.
    pub fn make(&self, lease: &str) -> io::Result<()> {
        if !self.anchor.is_confined() {
            fs::create_dir_all(&self.path)?;
        }
        if let Some(marker) = &self.marker {
            ensure_dir(marker)?;
            open_below(&marker.join(lease), 0)?;
        }
        self.anchor.sync_dir(&self.path)?;
        self.anchor.sync_dir(self.anchor.home())
    }

    /// Whether the shared storage is seen to have the folder, whatever is mounted over it here.
    pub fn is_on_shared_storage(&self) -> bool {
        let holds = |name| self.anchor.open(self.anchor.home())?.holds(name);
        self.path.file_name().is_some_and(|name| holds(name).unwrap_or(false))
    }

    /// Fails if this host sees something else in the folder's place. It may have been deleted.
    pub fn check_mount(&self) -> io::Result<()> {
        let (Some(marker), Some(_)) = (&self.marker, self.anchor.find(&self.path)?) else {
            return Ok(());
        };
        if self.anchor.find(marker)?.is_some() {
            return Ok(());
        }
        // A purge of old files may have taken it. A client that is only blind to it cannot make it again.
        let _ = fs::create_dir(marker);
        // The marker goes just before its folder does.
        let folder = marker.parent().unwrap_or(marker);
        match self.anchor.find(marker)?.is_none() && self.anchor.find(folder)?.is_some() {
            true => Err(self.anchor.refuse(marker)),
            false => Ok(()),
        }
    }

    /// Fails unless a file that has been opened on `mount` is on the shared storage.
    pub fn admit(&self, name: &str, mount: MountId) -> io::Result<()> {
        self.anchor.admit(&self.path_of(name), mount)
    }

    /// Starts a file on the shared storage, or joins its other writers.
    pub fn open_to_write(&self, name: &str) -> io::Result<File> {
        let subfolders = (self.subfolder)(name).components().count();
        let path = self.path_of(name);
        let file = open_below(&path, subfolders).map_err(|error| self.explain(error))?;
        self.admit(name, file.place()?.mount)?;
        self.anchor.check_holds(&path, &file).map(|()| file).map_err(|error| self.explain(error))
    }

    /// Gives the cause of a failure to write, if that is a wrong mount or a deleted folder, and
    /// otherwise the failure itself.
    pub fn explain(&self, error: io::Error) -> io::Error {
        match self.check_mount() {
            Err(wrong) if WrongMount::of(&wrong).is_some() => wrong,
            Ok(())
                if error.kind() == io::ErrorKind::NotFound
                    && matches!(fs::try_exists(&self.path), Ok(false)) =>
            {
                let folder = self.path.display();
                let remedy = "run the same command again, and what it held will be made again";
                io::Error::new(error.kind(), format!("{folder} has been removed: {remedy}"))
            }
            _ => error,
        }
    }

    /// Makes the names in the folder or one of its subfolders durable. If that has been deleted,
    /// whoever reads its files will find them missing.
    pub fn sync_names(&self, folder: &Path) -> io::Result<()> {
        self.anchor.find(folder)?.map_or_else(|| self.check_mount(), |folder| sync(&folder))
    }

    /// Keeps each file in the subfolder that its name leads to, which is made when it is needed.
    #[must_use]
    pub fn nested(self, subfolder: fn(&str) -> PathBuf) -> Self {
        Self { subfolder, ..self }
    }

    /// Lets its [linked runs](super::LinkedPairs) be read.
    #[must_use]
    pub fn unpacked_by(self, unpacker: Arc<dyn Unpacker>) -> Self {
        Self { unpacker: Some(unpacker), ..self }
    }

    pub(super) fn unpacker(&self) -> Result<Arc<dyn Unpacker>, Error> {
        self.unpacker.clone().ok_or(Error::Malformed)
    }

    /// Where a file lies.
    pub fn path_of(&self, name: &str) -> PathBuf {
        self.path.join((self.subfolder)(name)).join(name)
    }

    /// What it holds its files against.
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// Where it counts its bytes.
    pub fn traffic(&self) -> &Arc<Traffic> {
        &self.traffic
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Starts a file of this process's own.
    pub fn create(&self, name: String) -> Result<(Appender, Arc<OwnedFile>), Error> {
        let file = self.write_from(name.clone(), 0)?;
        Ok((file, Arc::new(OwnedFile { folder: self.clone(), name, kept: AtomicBool::new(false) })))
    }

    /// Starts or joins a file, to write a stretch of it that nobody else does.
    pub fn write_from(&self, name: String, offset: u64) -> Result<Appender, Error> {
        let file = self.open_to_write(&name).map_err(self.failed("create", &name))?;
        Ok(self.write_through(name, Stretch { file, end: AtomicU64::new(offset) }))
    }

    /// A folder within this one.
    #[must_use]
    pub fn child(&self, name: &str) -> Self {
        Self { path: self.path.join(name).into(), subfolder: |_| PathBuf::new(), ..self.clone() }
    }

    /// Writes a file through the caller's own [`Medium`].
    pub fn write_through(&self, name: String, medium: impl Medium + 'static) -> Appender {
        Appender { folder: self.clone(), name, medium: Box::new(medium) }
    }

    /// Sets when a file was last written, if the file system allows it. This goes by the name and not by an open
    /// file, so a process that wakes late cannot reach a file that has been published since.
    pub fn set_date(&self, name: &str, date: SystemTime) {
        let _ = fs::set_modified(self.path_of(name), date);
    }

    /// Opens a file that should be there.
    pub fn open(&self, name: &str) -> Result<Reader, Error> {
        let path = self.path_of(name);
        let look = || {
            // Look twice, since a client may stop being blind between the file and the marker.
            for _ in 0..2 {
                match self.anchor.look(&path)? {
                    Lookup::Absent => self.check_mount()?,
                    sight => return Ok(sight),
                }
            }
            // A client may find only the files that it made itself, and the marker may be one of
            // them. So a file is not missing while its folder lists it.
            Ok(if is_listed(&path)? { Lookup::Hidden } else { Lookup::Absent })
        };
        let found = self.traffic.reading(name, || self.anchor.until_clear(&path, look));
        match found.map_err(self.failed("read", name))? {
            Some(file) => Ok(Reader {
                folder: self.clone(),
                name: name.to_owned(),
                file,
                direct: OnceLock::new(),
            }),
            None => Err(self.damaged(name, Flaw::Missing)),
        }
    }

    /// The error for a file that is not what was written.
    pub fn damaged(&self, name: &str, flaw: Flaw) -> Error {
        Error::Damaged { path: self.path_of(name), flaw }
    }

    /// Fails if this host too finds the flaw that another has reported.
    pub fn look_for(&self, name: &str, flaw: Flaw) -> Result<(), Error> {
        let path = self.path_of(name);
        let folders: Vec<_> = path.ancestors().skip(1).take(1 + NESTING).collect();
        folders.into_iter().rev().for_each(refresh);
        let file = self.open(name)?;
        file.distrust_cache();
        let is_there = match flaw {
            Flaw::Missing => false,
            Flaw::ShorterThan(bytes) => file.size()? < bytes,
            Flaw::SizeIsNot(bytes) => file.size()? != bytes,
            Flaw::Checksum(extent) => return file.read(extent).map(drop),
            Flaw::WrongSum(offset, sum) => return file.verify(offset, sum, |_| Ok(())),
            Flaw::Unreadable { offset, bytes } => {
                return file.stream(offset..offset.saturating_add(bytes), |_| Ok(())).map(drop);
            }
            Flaw::MalformedIndex | Flaw::NotAsWritten | Flaw::Changing => true,
        };
        if is_there { Err(self.damaged(name, flaw)) } else { Ok(()) }
    }

    /// Whether the job's other files can be read just now. An unmarked folder holds no saved work, so
    /// an error there stays an error.
    fn serves_others_than(&self, name: &str) -> bool {
        let Some(root) = self.marker.as_deref().and_then(Path::parent) else { return false };
        rot::are_others_readable(&self.path_of(name), &[root, &self.anchor.home().join("log")])
    }

    /// Whether so many of the job's files cannot be read that a part of the storage may be down.
    fn hides_many_with(&self, name: &str) -> bool {
        let own = self.marker.as_deref().and_then(Path::parent);
        let mut roots = Vec::from_iter(own.map(Path::to_owned));
        if !self.anchor.is_confined() {
            let list = || fs::read_dir(self.anchor.home())?.collect::<io::Result<Vec<_>>>();
            let Ok(beside) = patiently(list) else { return true };
            let is_marked = |path: &PathBuf| {
                Some(&**path) != own && fs::try_exists(path.join(MARKER)).unwrap_or(true)
            };
            roots.extend(beside.iter().map(|entry| entry.path()).filter(is_marked));
        }
        rot::is_one_of_many(&self.path_of(name), &roots)
    }

    fn failed<'a>(
        &'a self,
        action: &'static str,
        name: &'a str,
    ) -> impl Fn(io::Error) -> Error + 'a {
        move |cause| Error::Io { action, path: self.path_of(name), cause }
    }
}

impl Extent {
    /// Describes `bytes`, which lie at `offset`.
    pub fn of(bytes: &[u8], offset: u64) -> Self {
        Self { offset, bytes: bytes.len() as u64, checksum: xxh3_64(bytes) }
    }

    /// Where the next byte would lie.
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes)
    }
}

impl Appender {
    /// The file's name in its folder.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Writes `bytes` in one piece, and says where.
    pub fn append(&self, bytes: &[u8]) -> Result<u64, Error> {
        let offset = self.medium.append(bytes).map_err(self.folder.failed("write", &self.name))?;
        self.folder.traffic.add(&self.folder.traffic.written, bytes.len());
        Ok(offset)
    }

    /// Writes `bytes` at `offset` of a file from [`Folder::write_from`], where no other host does.
    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), Error> {
        let file = self.medium.file().ok_or(io::ErrorKind::Unsupported.into());
        file.and_then(|file| file.write_all_at(bytes, offset))
            .map_err(self.folder.failed("write", &self.name))?;
        self.folder.traffic.add(&self.folder.traffic.written, bytes.len());
        Ok(())
    }

    /// Has the kernel start to write out some bytes that will not be read here again, so that a
    /// later sync finds little left to do.
    pub fn start_writeback(&self, range: Range<u64>) {
        if let Some(file) = self.medium.file() {
            file.advise(Some(range), Advice::DontNeed);
        }
    }

    /// See [`File::is_striped`].
    pub fn is_striped(&self) -> bool {
        self.medium.file().is_some_and(File::is_striped)
    }

    /// Makes what was written durable. After a failure the file must not be used, since the kernel
    /// may have dropped the pages and a second call would succeed.
    pub fn sync(&self) -> Result<(), Error> {
        self.medium.sync().map_err(self.folder.failed("write", &self.name))
    }
}

impl Medium for Stretch {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(bytes, offset).map(|()| offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn file(&self) -> Option<&File> {
        Some(&self.file)
    }
}

impl Reader {
    /// The file's name in its folder.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The file's size.
    pub fn size(&self) -> Result<u64, Error> {
        Ok(self.file.metadata().map_err(self.folder.failed("read", &self.name))?.len())
    }

    /// The file's size, and when it was last written.
    pub fn size_and_date(&self) -> Result<(u64, SystemTime), Error> {
        let found = self.file.metadata().map(|metadata| (metadata.bytes, metadata.modified));
        found.map_err(self.folder.failed("read", &self.name))
    }

    /// Has the file read past this host's cache, which would hide damage on
    /// storage. It does nothing for a new file on a local disk, since every write to that goes
    /// through the same cache.
    pub fn distrust_cache(&self) {
        let is_new = |(_, date): (u64, SystemTime)| time::age(date) < OVERDUE;
        if !(self.size_and_date().is_ok_and(is_new) && is_local(self.folder.path())) {
            _ = self.file.bypass_cache().map(|it| self.direct.set(it));
        }
    }

    /// Reads an extent, and checks it.
    pub fn read(&self, extent: Extent) -> Result<Vec<u8>, Error> {
        // Check a large length against the file first, so that a corrupt one cannot cause a huge
        // allocation.
        if extent.bytes > 1 << 24 && extent.end() > self.size()? {
            return Err(self.folder.damaged(&self.name, Flaw::ShorterThan(extent.end())));
        }
        let mut bytes = vec![0; extent.bytes as usize];
        self.fill(&mut bytes, extent.offset)?;
        self.check(xxh3_64(&bytes), extent)?;
        Ok(bytes)
    }

    /// Hands `take` a range of any size, a little at a time, and gives its sum.
    pub fn stream(
        &self,
        range: Range<u64>,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<Sum, Error> {
        const STEP: u64 = 1 << 20;
        let (mut buffer, mut summer) = (Vec::new(), Summer::default());
        for offset in range.clone().step_by(STEP as usize) {
            buffer.resize((range.end - offset).min(STEP) as usize, 0);
            self.fill(&mut buffer, offset)?;
            summer.add(&buffer);
            take(&buffer)?;
        }
        Ok(summer.sum())
    }

    /// Streams the bytes at `offset`, and then fails unless they had this sum.
    pub fn verify(
        &self,
        offset: u64,
        sum: Sum,
        take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.stream(offset..offset.saturating_add(sum.bytes), take)? == sum {
            return Ok(());
        }
        Err(self.folder.damaged(&self.name, Flaw::WrongSum(offset, sum)))
    }

    /// Reads bytes that the caller will check.
    pub fn fill(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.folder.traffic.add(&self.folder.traffic.read, bytes.len());
        let (count, mut pauses) = (bytes.len() as u64, UNSEEN.pauses().peekable());
        let flaw = loop {
            let read = || match self.direct.get() {
                Some(direct) => direct.read_exact_at(bytes, offset),
                None => self.file.read_exact_at(bytes, offset),
            };
            let Err(cause) = self.folder.traffic.reading(&self.name, read) else { return Ok(()) };
            if cause.kind() == io::ErrorKind::UnexpectedEof {
                break Flaw::ShorterThan(offset.saturating_add(count));
            }
            if !(rot::may_cause(&cause) && self.folder.serves_others_than(&self.name)) {
                return Err(self.folder.failed("read", &self.name)(cause));
            }
            let Some(pause) = pauses.next() else {
                break Flaw::Unreadable { offset, bytes: count };
            };
            thread::sleep(pause);
            // This comes before the last try, so that an outage which ends meanwhile costs nothing.
            if pauses.peek().is_none() && self.folder.hides_many_with(&self.name) {
                return Err(Error::Outage { path: self.folder.path_of(&self.name), cause });
            }
        };
        Err(self.folder.damaged(&self.name, flaw))
    }

    /// Fails unless `checksum` is the extent's.
    pub fn check(&self, checksum: u64, extent: Extent) -> Result<(), Error> {
        if checksum == extent.checksum {
            return Ok(());
        }
        Err(self.folder.damaged(&self.name, Flaw::Checksum(extent)))
    }
}

impl OwnedFile {
    /// The file's name in its folder.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Keeps the file from being deleted on drop, since a record of the log may be about to name
    /// it. Its writer has synced it.
    pub fn keep(&self) {
        self.kept.store(true, Relaxed);
    }
}

impl Drop for OwnedFile {
    fn drop(&mut self) {
        if !*self.kept.get_mut() {
            // Delete on another thread, since storage may stall and this may be an event loop. If
            // that fails, a later epoch sweeps the file up.
            let path = self.folder.path_of(&self.name);
            let _ = thread::spawn("delete", || fs::remove_file(path));
        }
    }
}
