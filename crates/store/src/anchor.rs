//! Knowing that a file lies on the storage that all hosts share.
//!
//! A path leads to different places on two hosts only by way of a mount: one has dropped away, or
//! another lies over it. So a process finds out once which mount is the shared one, and holds every
//! file that it opens against that. The kernel knows the mount of an open file, so this asks
//! nothing of the file server, and no mount can change between the check and the use.

use std::{
    fmt,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use logstep_io::{
    fs::{self, File, MountId, Place, Replaced},
    process,
    sync::Mutex,
};

use crate::storage::{is_full, is_trouble, patiently, refresh, sync, until_seen};

/// This host does not see the shared storage at some path. That says nothing about the files there.
///
/// It travels inside an [`io::Error`]. Its text names the host, since other hosts may print it.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "on host {}, {} is not on the storage that the job shares: check that host's mounts, then run \
     the same command again",
    process::machine_name(),
    .0.display()
)]
pub struct WrongMount(pub PathBuf);

/// A folder that all hosts share, by whose mount the files below it are judged.
#[derive(Clone)]
pub struct Anchor(Arc<Inner>);

struct Inner {
    home: PathBuf,
    sentinel: OnceLock<PathBuf>,
    /// Where another process of this machine has found the shared folder.
    inherited: OnceLock<Place>,
    /// The shared folder. It is kept open so that the kernel gives no other mount the same number.
    held: Mutex<Option<(Place, Arc<File>)>>,
    has_met_trouble: AtomicBool,
    confinement: OnceLock<Confinement>,
    alarm: Alarm,
}

/// See [`Anchor::confine`].
struct Confinement {
    path: PathBuf,
    open: OpenOwn,
    /// What `open` has last given.
    held: Mutex<Option<Arc<File>>>,
}

type OpenOwn = fn(&Path) -> io::Result<Option<File>>;

/// What one look for a name has shown.
pub(crate) enum Lookup {
    Found(File),
    /// The shared storage has no such name.
    Absent,
    /// It has the name, but a cache or a mount is in the way.
    Hidden,
}

type Alarm = Arc<dyn Fn(&WrongMount) + Send + Sync>;

impl WrongMount {
    /// The one inside an error, if that is what it is.
    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl Anchor {
    /// Touches nothing. Whatever is at `home` when it is first used counts as the shared folder.
    pub fn new(home: &Path) -> Self {
        Self::with_alarm(home, |_| {})
    }

    /// As [`Self::new`], and calls `alarm` whenever it finds a wrong mount.
    pub fn with_alarm(home: &Path, alarm: impl Fn(&WrongMount) + Send + Sync + 'static) -> Self {
        Self::at(home, Arc::new(alarm))
    }

    /// An anchor with the same alarm, for a folder on another file system.
    #[must_use]
    pub fn elsewhere(&self, home: &Path) -> Self {
        Self::at(home, self.0.alarm.clone())
    }

    /// The folder.
    pub fn home(&self) -> &Path {
        &self.0.home
    }

    /// Names a file that is known to be in the shared folder, so that a folder without it is not
    /// taken for that one. A new file tells an old copy from the original too. Only the first call
    /// counts.
    pub fn expect(&self, sentinel: PathBuf) {
        let _ = self.0.sentinel.set(sentinel);
    }

    /// Takes the [`place`](Self::place) of an anchor that another process of this machine holds.
    /// A sentinel alone does not tell the shared folder from a copy that was made after it.
    pub fn inherit(&self, place: Place) {
        let _ = self.0.inherited.set(place);
    }

    /// Where the shared folder lies, once it has been found.
    pub fn place(&self) -> Option<Place> {
        self.0.held.lock().as_ref().map(|(place, _)| *place)
    }

    /// The shared folder itself, once it has been found. Unlike its path, this never comes to mean
    /// another folder.
    pub fn held(&self) -> Option<Arc<File>> {
        self.0.held.lock().as_ref().map(|(_, folder)| Arc::clone(folder))
    }

    /// Finds the shared folder now, before a mount can change. If that fails, the next use tries
    /// again and reports it.
    pub fn settle(&self) {
        if self.place().is_none() {
            let _ = self.find_home();
        }
    }

    /// The same, and fails if another folder has just taken the place of the one that was `checked`.
    pub fn settle_on(&self, checked: Place) -> Result<(), Replaced> {
        self.settle();
        match self.place().is_some_and(|held| held.mount == checked.mount && held != checked) {
            true => Err(Replaced(self.home().to_owned())),
            false => Ok(()),
        }
    }

    /// Fails unless what was opened at `path`, and lies on `mount`, is on the shared storage.
    pub fn admit(&self, path: &Path, mount: MountId) -> io::Result<()> {
        if self.place().is_some_and(|held| held.mount == mount) || self.find_home()? == Some(mount)
        {
            return Ok(());
        }
        // Until the sentinel has been seen nothing is admitted, though the wrong mount may be over it alone.
        let unseen = self.0.sentinel.get().filter(|_| self.place().is_none());
        Err(self.refuse(unseen.map_or(path, PathBuf::as_path)))
    }

    /// Opens a file or a folder to read it, if it is on the shared storage.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        let open = || {
            let file = File::open(path)?;
            self.admit(path, file.place()?.mount).map(|()| file)
        };
        open().inspect_err(|error| self.note(error))
    }

    /// Whether a call has failed as on a file server in trouble, since this was last asked. Such calls
    /// are made again, so nothing else may show why this process was slow.
    pub fn take_trouble(&self) -> bool {
        self.0.has_met_trouble.swap(false, Relaxed)
    }

    /// As [`patiently`], and [notes](Self::take_trouble) the errors that it has waited out.
    pub fn patiently<T>(&self, call: impl Fn() -> io::Result<T>) -> io::Result<T> {
        patiently(|| call().inspect_err(|error| self.note(error)))
    }

    pub(crate) fn note(&self, error: &io::Error) {
        self.0.has_met_trouble.fetch_or(is_trouble(error) || is_full(error), Relaxed);
    }

    /// Makes the names in a folder durable, if it is on the shared storage.
    pub fn sync_dir(&self, path: &Path) -> io::Result<()> {
        sync(&self.open(path)?)
    }

    /// Opens a file or a folder below the home. It gives nothing only if the shared storage has no
    /// such name, whereas [`Self::open`] may be looking at another mount when it finds none.
    pub fn find(&self, path: &Path) -> io::Result<Option<File>> {
        self.until_clear(path, || self.look(path))
    }

    /// One look for a name below the home.
    pub(crate) fn look(&self, path: &Path) -> io::Result<Lookup> {
        match self.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            opened => return opened.map(Lookup::Found),
        }
        let below_home = path.parent().zip(path.file_name()).filter(|_| path != self.home());
        let (parent, name) = below_home.ok_or_else(|| self.refuse(path))?;
        // Ask the open folder and not the path, since a mount may come and go at any moment.
        Ok(match self.look(parent)? {
            Lookup::Found(folder) if folder.holds(name)? => Lookup::Hidden,
            Lookup::Found(_) => Lookup::Absent,
            parents => parents,
        })
    }

    /// Looks again while a name is hidden. A cache soon lets go, so what lasts is a wrong mount.
    pub(crate) fn until_clear(
        &self,
        path: &Path,
        look: impl Fn() -> io::Result<Lookup>,
    ) -> io::Result<Option<File>> {
        let clear = || look().map(|it| Some(it).filter(|it| !matches!(it, Lookup::Hidden)));
        match until_seen(clear)?.ok_or_else(|| self.refuse(path))? {
            Lookup::Found(file) => Ok(Some(file)),
            _ => Ok(None),
        }
    }

    /// Fails if the shared folder has been moved or removed, and another has been made in its place.
    pub fn check_is_not_replaced(&self) -> io::Result<()> {
        let now = self.open(self.home())?.place()?;
        match self.place().is_some_and(|held| held.inode != now.inode) {
            false => Ok(()),
            true => Err(io::Error::other(Replaced(self.home().to_owned()))),
        }
    }

    /// Says that the job's files lie in a `folder` below the home, which is not itself the job's. `open`
    /// gives that folder if it is there, and refuses one of another account's. Only the first call counts.
    pub fn confine(&self, folder: PathBuf, open: OpenOwn) {
        let _ = self.0.confinement.set(Confinement { path: folder, open, held: Mutex::default() });
    }

    /// Whether the home is not itself the job's.
    pub(crate) fn is_confined(&self) -> bool {
        self.0.confinement.get().is_some()
    }

    /// Fails if a `file` that has just been opened at `path` is not in the folder that the job is
    /// [confined](Self::confine) to. That may be made again, so it cannot be [guarded](fs::guard) as the
    /// state folder is.
    pub(crate) fn check_holds(&self, path: &Path, file: &File) -> io::Result<()> {
        let confinement = self.0.confinement.get().filter(|_| file.lasting_path().is_some());
        confinement.map_or(Ok(()), |it| it.check_holds(path, file))
    }

    /// Makes a file that must not exist yet, and gives it only if it is in the job's own folder.
    pub fn create_new(&self, path: &Path) -> io::Result<File> {
        let file = File::create_new(path)?;
        let checked = file.place().and_then(|place| self.admit(path, place.mount));
        let checked = checked.and_then(|()| self.check_holds(path, &file));
        checked.inspect_err(|_| _ = fs::remove_file(path)).map(|()| file)
    }

    /// Raises the alarm, and gives the error.
    pub fn refuse(&self, path: &Path) -> io::Error {
        let wrong = WrongMount(path.to_owned());
        (self.0.alarm)(&wrong);
        io::Error::other(wrong)
    }

    fn at(home: &Path, alarm: Alarm) -> Self {
        let (sentinel, inherited, held, has_met_trouble, confinement) = Default::default();
        Self(Arc::new(Inner {
            home: home.to_owned(),
            sentinel,
            inherited,
            held,
            has_met_trouble,
            confinement,
            alarm,
        }))
    }

    /// Gives the mount of what is at the home now, if that is the shared folder. After the storage
    /// has been mounted afresh the folder has the inode number that it had, and a copy has another.
    fn find_home(&self) -> io::Result<Option<MountId>> {
        let Some(home) = fs::unless_absent(File::open(self.home()))? else { return Ok(None) };
        let place = home.place()?;
        let is_another = |known: &Place| known.mount != place.mount && known.inode != place.inode;
        let is_shared = match self.place() {
            Some(held) if held.mount == place.mount => return Ok(Some(place.mount)),
            known if known.as_ref().or(self.0.inherited.get()).is_some_and(is_another) => false,
            _ => self.has_sentinel_on(place.mount)?,
        };
        if is_shared {
            let _released = self.0.held.lock().replace((place, Arc::new(home)));
        }
        Ok(is_shared.then_some(place.mount))
    }

    fn has_sentinel_on(&self, mount: MountId) -> io::Result<bool> {
        let Some(sentinel) = self.0.sentinel.get() else { return Ok(true) };
        let look = || {
            let found = fs::unless_absent(File::open(sentinel))?;
            if found.is_none() {
                sentinel.ancestors().skip(1).take(2).for_each(refresh);
            }
            io::Result::Ok(found)
        };
        until_seen(look)?.map_or(Ok(false), |file| Ok(file.place()?.mount == mount))
    }
}

impl Confinement {
    fn check_holds(&self, path: &Path, file: &File) -> io::Result<()> {
        let last = self.held.lock().clone();
        if last.is_some_and(|it| lies_in((&self.path, &it), path, file).unwrap_or(false)) {
            return Ok(());
        }
        // The job may have made the folder again, or storage may have been mounted afresh.
        let folder = Arc::new((self.open)(&self.path)?.ok_or(ErrorKind::NotFound)?);
        let _released = self.held.lock().replace(Arc::clone(&folder));
        lies_in((&self.path, &folder), path, file)?.then_some(()).ok_or(ErrorKind::NotFound.into())
    }
}

/// Whether an open folder, which was found at `root`, has this very `file` under the name in `path`.
fn lies_in((root, folder): (&Path, &File), path: &Path, file: &File) -> io::Result<bool> {
    let Ok(below) = path.strip_prefix(root) else { return Ok(true) };
    Ok(patiently(|| folder.inode_below(below))? == Some(file.place()?.inode))
}

impl fmt::Debug for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Anchor").field(&self.home()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_folder_in_the_place_of_the_shared_one_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let anchor = Anchor::new(dir.path());
        anchor.check_is_not_replaced().unwrap();
        std::fs::remove_dir(dir.path()).and_then(|()| std::fs::create_dir(dir.path())).unwrap();
        assert!(anchor.check_is_not_replaced().is_err());
    }

    #[test]
    fn a_sentinel_that_is_hidden_is_named_and_not_the_first_file_that_is_opened() {
        let dir = tempfile::tempdir().unwrap();
        let (anchor, sentinel) = (Anchor::new(dir.path()), dir.path().join("log/record"));
        anchor.expect(sentinel.clone());
        let refused = anchor.create_new(&dir.path().join("spill")).err().unwrap();
        assert_eq!(WrongMount::of(&refused).unwrap().0, sentinel);
    }

    #[test]
    fn a_folder_with_the_sentinel_is_still_refused_if_the_host_knows_another() {
        let dir = tempfile::tempdir().unwrap();
        let sentinel = dir.path().join("record");
        std::fs::write(&sentinel, "").unwrap();
        let Place { mount, inode } = File::open(dir.path()).unwrap().place().unwrap();
        let other = Place { mount: MountId(mount.0 + 1), inode: inode + 1 };
        for (hosts, is_shared) in
            [(Place { mount, ..other }, true), (Place { inode, ..other }, true), (other, false)]
        {
            let anchor = Anchor::new(dir.path());
            anchor.expect(sentinel.clone());
            anchor.inherit(hosts);
            assert_eq!(anchor.open(&sentinel).is_ok(), is_shared);
        }
    }
}
