//! Making files durable on shared storage, and getting past its caches and passing errors.

use std::{
    io::{self, ErrorKind, Write},
    path::Path,
};

use logstep_io::fs::{self, File, Metadata};

use crate::{anchor::Anchor, retry::Outlast, stuck::write_until_it_returns};

const EIO: i32 = 5;

/// Whether a path is on a local file system, whose cache and modification times are never stale. An
/// unknown kind of file system counts as remote.
pub fn is_local(path: &Path) -> bool {
    fs::volume(path).is_ok_and(|volume| volume.is_local)
}

/// Whether an error is `EIO`, which a file server in trouble gives at random.
pub fn is_io_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// Whether an error says that a disk or a quota is full.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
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
    let _ = file.touch_metadata();
    sync(file)
}

/// Makes a folder in one that exists, unless its name is taken. Even a name that only the caller uses may be:
/// NFS sends a request again if its reply is lost.
pub fn ensure_dir(path: impl AsRef<Path>) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made,
    }
}

/// What has this name, if anything does. It follows no link there.
pub fn describe(path: &Path) -> io::Result<Option<Metadata>> {
    fs::if_present(patiently(|| fs::symlink_metadata(path)))
}

/// NFS may fail a rename that it has carried out.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    let has_moved = || Ok(describe(from)?.is_none() && describe(to)?.is_some());
    fs::rename(from, to).or_else(|error| match has_moved() {
        io::Result::Ok(true) => Ok(()),
        _ => Err(error),
    })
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

/// Makes a whole file appear at once, unless another has come first. `create` makes its draft. Its
/// content is durable on return, but its name is not.
pub fn create_once(
    path: &Path,
    bytes: &[u8],
    create: impl Fn(&Path) -> io::Result<File>,
) -> io::Result<()> {
    let draft = path.with_added_extension(format!("{:016x}", fastrand::u64(..)));
    let file = create(&draft)?;
    let written = file.write_all_at(bytes, 0).and_then(|()| file.sync_all());
    drop(file);
    let checked = written.and_then(|()| check_reads_back(&draft, bytes, 0));
    let linked = checked.and_then(|()| fs::hard_link(&draft, path));
    _ = fs::remove_file(&draft);
    match linked {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        linked => linked,
    }
}

/// Fails as storage in trouble does, unless a file has the `bytes` that have just been written at an `offset`.
pub(crate) fn check_reads_back(path: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
    let mut found = vec![0; bytes.len()];
    match File::open(path)?.read_exact_at(&mut found, offset) {
        Ok(()) if found == bytes => Ok(()),
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        _ => Err(io::Error::from_raw_os_error(EIO)),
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
