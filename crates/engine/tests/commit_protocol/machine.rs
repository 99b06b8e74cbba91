//! A machine on which the engine's file calls go to the explorer, and no time passes but in sleep.

use std::{
    cell::{Cell, RefCell},
    ffi::OsStr,
    io::{self, ErrorKind},
    ops::Range,
    panic::{self, AssertUnwindSafe},
    path::{Path, PathBuf},
    pin::Pin,
    sync::{LazyLock, Mutex, Once},
    time::{Duration, Instant, SystemTime},
};

use logstep_io::{Machine, traits::*};

use crate::{
    processes::NoProcesses,
    storage::{Call, Reply},
};

/// Answers a call, or gives nothing to stop the host just before it.
type Server = Box<dyn FnMut(Call) -> Option<Reply>>;

thread_local! {
    static SERVER: RefCell<Option<Server>> = const { RefCell::new(None) };
    static SLEPT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

struct Model;

/// What a host that is stopped unwinds with.
struct Stopped;

/// An open file, which keeps the bytes that it had when it was opened.
#[derive(Debug)]
struct Handle {
    path: PathBuf,
    is_folder: bool,
    /// With the position of the next read.
    bytes: Mutex<(Vec<u8>, usize)>,
}

/// Runs a host from its start, and gives its result unless the server has stopped it.
pub fn run<T>(server: Server, host: impl FnOnce() -> T) -> Option<T> {
    static INSTALL: Once = Once::new();
    let machine = Machine {
        files: &Model,
        clock: &Model,
        threads: &Model,
        processes: &NoProcesses,
        ..Machine::real()
    };
    INSTALL.call_once(|| logstep_io::install(machine));
    SERVER.set(Some(server));
    SLEPT.set(Duration::ZERO);
    let result = panic::catch_unwind(AssertUnwindSafe(host));
    SERVER.set(None);
    result.map_err(|panic| panic.downcast::<Stopped>().map_err(panic::resume_unwind)).ok()
}

fn call(call: Call) -> io::Result<Reply> {
    match SERVER.with_borrow_mut(|server| server.as_mut()?(call)) {
        Some(Reply::Failed(kind)) => Err(kind.into()),
        Some(reply) => Ok(reply),
        None => panic::resume_unwind(Box::new(Stopped)),
    }
}

impl FileSystem for Model {
    fn open(&self, path: &Path, flags: OpenFlags) -> io::Result<Box<dyn OpenFile>> {
        let (is_folder, bytes) = match flags.create || flags.create_new {
            true => (false, Vec::new()),
            false => match call(Call::Read(path.into()))? {
                Reply::File(bytes) => (false, bytes.to_vec()),
                _ => (true, Vec::new()),
            },
        };
        Ok(Box::new(Handle { path: path.into(), is_folder, bytes: Mutex::new((bytes, 0)) }))
    }

    fn metadata(&self, path: &Path, _: bool) -> io::Result<Metadata> {
        self.open(path, OpenFlags::default())?.metadata()
    }

    fn list(&self, path: &Path) -> io::Result<Names> {
        match call(Call::List(path.into()))? {
            Reply::Folder(names) => Ok(Box::new(names.into_iter().map(Ok))),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        call(Call::CreateFolder(path.into())).map(drop)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        call(Call::Remove(path.into())).map(drop)
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.remove_file(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        call(Call::Rename(from.into(), to.into())).map(drop)
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        call(Call::Link(original.into(), link.into())).map(drop)
    }

    fn symlink(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn volume(&self, _: &Path) -> io::Result<Volume> {
        Ok(Volume { device: 0, mount: None, is_local: true })
    }

    fn create_in_memory(&self, _: u64) -> io::Result<(Box<dyn OpenFile>, PathBuf)> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl OpenFile for Handle {
    fn read(&self, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
        let (bytes, position) = &mut *self.bytes.lock().unwrap();
        let start = offset.map_or(*position, |offset| offset as usize).min(bytes.len());
        let count = io::Read::read(&mut &bytes[start..], buffer)?;
        *position = start + count;
        Ok(count)
    }

    fn write(&self, more: &[u8], _: Option<u64>) -> io::Result<usize> {
        let (bytes, _) = &mut *self.bytes.lock().unwrap();
        bytes.extend(more);
        call(Call::Write(self.path.clone(), bytes[..].into())).map(|_| more.len())
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let kind = if self.is_folder { FileKind::Folder } else { FileKind::File };
        let bytes = self.bytes.lock().unwrap().0.len() as u64;
        Ok(Metadata { kind, bytes, modified: Model.date(), mode: 0o600, owner: (0, 0) })
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn place(&self) -> io::Result<Place> {
        Ok(Place { mount: MountId(0), inode: 0 })
    }

    fn holds(&self, name: &OsStr) -> io::Result<bool> {
        logstep_io::fs::try_exists(self.path.join(name))
    }

    fn set_modified(&self, _: SystemTime) -> io::Result<()> {
        Ok(())
    }

    fn set_mode(&self, _: u32) -> io::Result<()> {
        Ok(())
    }

    fn advise(&self, _: Option<Range<u64>>, _: Advice) -> io::Result<()> {
        Ok(())
    }

    fn seal(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn map_sealed(&self) -> io::Result<Mapping> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Clock for Model {
    fn now(&self) -> Instant {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        *START + SLEPT.get()
    }

    fn uptime(&self) -> Duration {
        SLEPT.get()
    }

    fn date(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn timer(&self, _: Instant) -> Pin<Box<dyn Future<Output = ()> + Send + Sync>> {
        unreachable!("{NO_EVENT_LOOP}")
    }

    /// Oversleeps, so that a wait for something that never comes takes few steps.
    fn sleep(&self, time: Duration) {
        SLEPT.set(SLEPT.get() + time + Duration::from_secs(3));
    }
}

/// A host's threads run one after another.
impl Threads for Model {
    fn spawn(&self, _: Option<String>, routine: Routine<'static>) -> io::Result<()> {
        routine();
        Ok(())
    }

    fn run_all(&self, routines: Vec<Routine<'_>>) {
        routines.into_iter().for_each(|routine| routine());
    }

    fn spawn_blocking(&self, routine: Routine<'static>) {
        routine();
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        Machine::real().threads.block_on(future);
    }

    fn abort_on_panic(&self, _: bool) -> bool {
        false
    }

    fn lower_priority(&self, _: i32) {}

    fn run_event_loop(&self, _: Pin<&mut dyn Future<Output = ()>>) -> io::Result<()> {
        unreachable!("{NO_EVENT_LOOP}")
    }

    fn spawn_task(&self, _: Pin<Box<dyn Future<Output = ()> + Send>>) {
        unreachable!("{NO_EVENT_LOOP}")
    }

    fn yield_now(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        unreachable!("{NO_EVENT_LOOP}")
    }
}

const NO_EVENT_LOOP: &str = "the commit protocol runs on no event loop";
