//! The few file system calls that the commit log rests on.

use std::{
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    pin::pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use logstep_io::{
    fs::{self, File},
    thread,
};

use crate::{
    anchor::Anchor,
    retry::Outlast,
    stuck::{Patience, write_until_it_returns},
};

/// One folder of a shared file system.
///
/// Any call may fail though it took effect, and "not found" may be stale. The calls are `async`
/// only so that a simulator can interleave processes between them. [`Folder`] simply blocks.
#[allow(async_fn_in_trait, reason = "these futures never change threads")]
pub trait Storage {
    /// Makes the folder durably, unless it exists.
    async fn make(&self) -> io::Result<()> {
        Ok(())
    }
    /// Creates a file that must not exist yet. Its content is durable on return, its name is not.
    async fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// Gives a file a second name, unless that name is taken. It may lie in a new subfolder.
    async fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes a name durable, whoever created it.
    async fn sync_name(&self, name: &str) -> io::Result<()>;
    /// Whether a name is taken.
    async fn exists(&self, name: &str) -> io::Result<bool>;
    /// Reads a whole file, if it is found.
    async fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// Removes a name.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// Lets time pass before another try.
    async fn pause(&self, time: Duration);
    /// Where a file lies, for error messages.
    fn path(&self, name: &str) -> PathBuf;
}

/// A real folder. Nothing in it is read, written or made durable unless it lies on the shared storage.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    anchor: Anchor,
    purpose: Purpose,
    patience: Patience,
}

/// What a process does with the files that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It acts on them, so they must be durable.
    Act,
    /// It only tells the user, and does so even from a file system that has turned read-only.
    Report,
}

/// Whether a path is on a local file system, whose cache and modification times are never stale. An
/// unknown kind of file system counts as remote.
pub fn is_local(path: &Path) -> bool {
    fs::volume(path).is_ok_and(|volume| volume.is_local)
}

/// Whether an error is `EIO`, which a file server in trouble gives at random.
pub fn is_io_error(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    error.raw_os_error() == Some(EIO)
}

/// Makes the names in a folder durable.
pub fn sync_dir(path: &Path) -> io::Result<()> {
    sync(&File::open(path)?)
}

/// Has the server of a file's metadata commit what it holds, a new name of the file or of its folder
/// included. Since 2.16, Lustre ignores fsync on a folder, and passes it on for a file only if that
/// file's metadata has just changed.
pub fn sync_metadata(file: &File) -> io::Result<()> {
    // A reader may lack the right to change it.
    let _ = file.set_mode(file.metadata()?.mode);
    sync(file)
}

/// Creates a folder and its parents, and makes their names durable. They are synced even if they
/// exist, since whoever made them may not have got that far.
pub fn create_dir_durably(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    for parent in std::path::absolute(path)?.ancestors().skip(1) {
        match sync_dir(parent) {
            // A folder that we may not even list was not made for this job.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
            result => result?,
        }
    }
    Ok(())
}

/// Writes a file and renames it over `path`. `prepare` may change the new file before it is synced.
/// Its content is durable on return, but its name is not.
pub fn replace(
    path: &Path,
    bytes: Vec<u8>,
    prepare: fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    replace_by(|draft| File::create_new(draft), path, bytes, prepare)
}

/// The same for bytes that must not come to lie anywhere but in an anchor's folder.
pub fn replace_within(
    anchor: &Anchor,
    path: &Path,
    bytes: Vec<u8>,
    prepare: fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    let anchor = anchor.clone();
    replace_by(move |draft| anchor.create_new(draft), path, bytes, prepare)
}

fn replace_by(
    create: impl Fn(&Path) -> io::Result<File> + Send + Sync + 'static,
    path: &Path,
    bytes: Vec<u8>,
    prepare: fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    let beside = path.to_owned();
    let (draft, place) = write_until_it_returns(move || {
        let draft = beside.with_added_extension(format!("{:016x}", fastrand::u64(..)));
        let mut file = create(&draft)?;
        let written =
            file.write_all(&bytes).and_then(|()| prepare(&file)).and_then(|()| file.sync_all());
        let place = written.and_then(|()| file.place());
        place.inspect_err(|_| _ = fs::remove_file(&draft)).map(|place| (draft, place))
    })?;
    fs::rename(&draft, path).or_else(|error| {
        let _ = fs::remove_file(&draft);
        // NFS sends a rename again if its reply is lost, and the second finds the draft gone.
        match File::open(path).and_then(|file| file.place()) {
            Ok(found) if found == place => Ok(()),
            Err(cause) if is_trouble(&cause) => Err(cause),
            _ => Err(error),
        }
    })
}

impl Folder {
    /// Touches nothing. The folder above it counts as shared.
    pub fn new(path: PathBuf, purpose: Purpose) -> Self {
        Self { purpose, ..Self::anchored(Anchor::new(path.parent().unwrap_or(&path)), path) }
    }

    /// Touches nothing.
    pub fn anchored(anchor: Anchor, path: PathBuf) -> Self {
        Self { path, anchor, purpose: Purpose::Act, patience: Patience::default() }
    }

    fn sync_up_from(&self, name: &str) -> io::Result<()> {
        sync_metadata(&self.anchor.open(&self.path(name))?)?;
        if let Some((subfolder, _)) = name.split_once('/') {
            self.anchor.sync_dir(&self.path(subfolder))?;
        }
        self.anchor.sync_dir(&self.path)
    }
}

impl Storage for Folder {
    async fn make(&self) -> io::Result<()> {
        create_dir_durably(&self.path)
    }

    async fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (path, bytes, anchor) = (self.path(name), bytes.to_vec(), self.anchor.clone());
        let written = self.patience.wait_for(move || {
            let mut file = anchor.create_new(&path)?;
            file.write_all(&bytes)?;
            file.sync_all()
        });
        let written = written.inspect_err(|error| self.anchor.note(error));
        written?.ok_or_else(|| io::Error::new(ErrorKind::TimedOut, "a write did not return"))
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        if let Some((subfolder, _)) = to.split_once('/') {
            // Not its parents too. If those have been removed, they must stay so.
            match fs::create_dir(self.path(subfolder)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                created => created?,
            }
        }
        fs::hard_link(self.path(from), self.path(to)).inspect_err(|error| self.anchor.note(error))
    }

    async fn sync_name(&self, name: &str) -> io::Result<()> {
        self.sync_up_from(name).or_else(|error| match (error.kind(), self.purpose) {
            (ErrorKind::ReadOnlyFilesystem, Purpose::Report) => Ok(()),
            _ => Err(error).inspect_err(|error| self.anchor.note(error)),
        })
    }

    async fn exists(&self, name: &str) -> io::Result<bool> {
        fs::try_exists(self.path(name)).inspect_err(|error| self.anchor.note(error))
    }

    async fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.anchor.open(&self.path(name)).and_then(File::read_all) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).inspect_err(|error| self.anchor.note(error)),
        }
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path(name))
    }

    async fn pause(&self, time: Duration) {
        thread::sleep(time);
    }

    fn path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }
}

/// Runs calls on a [`Folder`], which never yield.
pub fn block_on<T>(calls: impl Future<Output = T>) -> T {
    match pin!(calls).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(value) => value,
        Poll::Pending => unreachable!("a real folder blocks instead of yielding"),
    }
}

/// Some mounts have nothing to sync, and say so with an error. "Read-only" is no such error: a file
/// system turns so when it fails, and drops what it had not yet written.
pub(crate) fn sync(file: &File) -> io::Result<()> {
    use ErrorKind::{InvalidInput, Unsupported};
    match file.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported) => Ok(()),
        result => result,
    }
}

/// Looks for something that is known to have been written. A client may go on saying "not found"
/// for a while after another host has made the name.
pub fn until_seen<T, E>(look: impl Fn() -> Result<Option<T>, E>) -> Result<Option<T>, E> {
    Outlast::Moment.repeat(look, |found| matches!(found, Ok(None)))
}

/// Repeats a call for a few seconds while it fails as a file server in trouble makes calls fail.
pub fn patiently<T>(call: impl Fn() -> io::Result<T>) -> io::Result<T> {
    Outlast::Moment.errors(is_trouble, call)
}

/// Whether an error is one that a file server in trouble gives, and so says nothing of the file.
pub fn is_trouble(error: &io::Error) -> bool {
    use ErrorKind::{Interrupted, TimedOut};
    is_io_error(error) || is_cut_off(error) || matches!(error.kind(), Interrupted | TimedOut)
}

/// Whether a client has lost its server, or its place there. FUSE and GlusterFS say `ENOTCONN`, Lustre
/// `ESHUTDOWN`, CIFS `EHOSTDOWN` and NFS `ESTALE`, or they pass on what the network has told them.
pub fn is_cut_off(error: &io::Error) -> bool {
    const ENOLINK: i32 = 67;
    const ECOMM: i32 = 70;
    // Each number between these two is an error of a connection.
    const ENETDOWN: i32 = 100;
    const EHOSTUNREACH: i32 = 113;
    const EREMOTEIO: i32 = 121;
    error.kind() == ErrorKind::StaleNetworkFileHandle
        || matches!(
            error.raw_os_error(),
            Some(ENOLINK | ECOMM | ENETDOWN..=EHOSTUNREACH | EREMOTEIO)
        )
}

/// Whether listing a path's folder shows it. That often bypasses a client's cache of absent names.
pub fn is_listed(path: &Path) -> io::Result<bool> {
    let Some((folder, name)) = path.parent().zip(path.file_name()) else { return Ok(false) };
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        names => names?.try_fold(false, |found, it| Ok(found | (it?.file_name() == name))),
    }
}

/// Makes one empty round trip to the server, by asking for a name that no cache can know.
pub fn knock(dir: &Path) -> io::Result<()> {
    fs::try_exists(dir.join(format!("knock-{:x}", fastrand::u64(..)))).map(drop)
}

/// Has an NFS client check a folder with its server. If the folder has changed, the client forgets
/// which names it took to be there, or not there.
pub fn refresh(dir: &Path) {
    let _ = File::open(dir);
}
