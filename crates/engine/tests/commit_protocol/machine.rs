//! A machine on which the engine's file calls go to the explorer, and no time passes but in sleep.

use std::{
    cell::RefCell,
    ffi::OsStr,
    io::{self, ErrorKind},
    mem,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    path::{Path, PathBuf},
    pin::Pin,
    rc::Rc,
    sync::{LazyLock, Mutex, Once},
    time::{Duration, Instant, SystemTime},
};

use logstep_io::{Machine, traits::*};
use logstep_store::spare::ENDING;

use crate::{
    invariants::Claim,
    isolation::Isolation,
    storage::{Bytes, Call, LISTINGS, Links, Reply, STATE, Storage, WORK, is_draft, is_modelled},
};

/// Answers a call, or gives nothing to stop the host just before it.
type Server = Box<dyn FnMut(Call) -> Option<Reply>>;

thread_local! {
    static SERVER: RefCell<Option<Server>> = const { RefCell::new(None) };
    static HOST: RefCell<Host> = RefCell::default();
}

/// What only the running host knows.
#[derive(Default)]
struct Host {
    slept: Duration,
    date: Duration,
    /// The draft of a record. No other host knows its name, so it need not be on storage.
    draft: Bytes,
    thread: Thread,
    /// Whether the committer waits for its [turn](let_the_committer_run).
    is_committer_slow: bool,
    /// What it is then to do.
    commit: Option<Routine<'static>>,
    /// While it clears up, the folder that it is at, and how often it has listed that.
    cleared: Option<(PathBuf, u32)>,
}

impl Host {
    /// Says how far the final clean-up has come, if it is about to list one of the job's folders. It
    /// then keeps nothing of what it has seen.
    fn point_of_clean_up(&mut self, folder: &Path) -> Option<String> {
        let is_last = folder == Path::new(STATE);
        if !is_last && !WORK.iter().any(|root| folder == Path::new(root)) {
            return None;
        }
        let (before, listings) = self.cleared.take()?;
        let listings = if before == folder { listings + 1 } else { 1 };
        self.cleared = (!is_last).then(|| (folder.into(), listings));
        Some(format!("{:?} {folder:?} {listings}", self.date))
    }
}

/// Which of a host's threads is running.
#[derive(Clone, Copy, Default, PartialEq)]
enum Thread {
    #[default]
    Main,
    Committer,
    /// One that the committer has started, to delete files. Nothing waits for it.
    Deleter,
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
        processes: &Isolation,
        transport: &Isolation,
    };
    INSTALL.call_once(|| logstep_io::install(machine));
    SERVER.set(Some(server));
    HOST.take();
    let result = panic::catch_unwind(AssertUnwindSafe(host));
    SERVER.set(None);
    drop(HOST.take());
    result.map_err(|panic| panic.downcast::<Stopped>().map_err(panic::resume_unwind)).ok()
}

/// Runs something to its end, with storage to itself.
pub fn run_alone<T>(storage: &mut Storage, host: impl FnOnce() -> T) -> T {
    let shared = Rc::new(RefCell::new(storage.clone()));
    let served = shared.clone();
    let server = move |call| Some(served.borrow_mut().apply(&call, Links::Exclusive));
    let result = run(Box::new(server), host).unwrap();
    *storage = shared.borrow().clone();
    result
}

/// Says that all that this host will do follows from `state`, however it came here.
pub fn checkpoint(state: String) {
    call(Call::Checkpoint(state)).unwrap();
}

pub fn claim(claim: Claim) {
    call(Call::Claim(claim)).unwrap();
}

pub fn set_date(since_1970: Duration) {
    HOST.with_borrow_mut(|host| host.date = since_1970);
}

/// From now on, what the leader hands to its committer waits for [`let_the_committer_run`].
pub fn slow_the_committer() {
    HOST.with_borrow_mut(|host| host.is_committer_slow = true);
}

pub fn is_committer_waiting() -> bool {
    HOST.with_borrow(|host| host.commit.is_some())
}

pub fn let_the_committer_run() {
    HOST.with_borrow_mut(|host| host.commit.take()).into_iter().for_each(run_on_a_thread);
}

fn run_on_a_thread(routine: Routine<'static>) {
    let switch = |to| HOST.with_borrow_mut(|host| mem::replace(&mut host.thread, to));
    let caller = switch(Thread::Committer);
    if caller == Thread::Main {
        routine();
    } else {
        switch(Thread::Deleter);
        call(Call::Detach).unwrap();
        routine();
        call(Call::Forget).unwrap();
    }
    switch(caller);
}

/// Makes a call that changes a path. Reports and the like are written to no effect.
fn change(path: &Path, request: impl FnOnce() -> Call) -> io::Result<()> {
    if is_modelled(path) && !is_draft(path) { call(request()).map(drop) } else { Ok(()) }
}

/// The record that a path is the spare of.
fn record_of_spare(path: &Path) -> Option<PathBuf> {
    let name = path.file_name()?.to_str()?.strip_prefix('.')?.strip_suffix(ENDING)?;
    is_draft(path).then(|| path.with_file_name(name))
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
            true => change(path, || Call::Create(path.into())).map(|()| (false, Vec::new()))?,
            // A spare is taken to appear with its record. It is looked for only just after that was found absent,
            // so one that comes later gives what a reader gets that is quicker.
            false if let Some(record) = record_of_spare(path) => return self.open(&record, flags),
            // No other file with a spare is damaged here.
            false if path.to_string_lossy().ends_with(ENDING) => {
                return Err(ErrorKind::NotFound.into());
            }
            false if is_draft(path) => (false, HOST.with_borrow(|host| host.draft.to_vec())),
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
        // `cleanup::remove_all` begins so. Only a sweep, on a thread of its own, lists the same.
        if path == Path::new(LISTINGS) && HOST.with_borrow(|host| host.thread != Thread::Deleter) {
            call(Call::CleanUp(HOST.with_borrow(|host| host.date)))?;
            HOST.with_borrow_mut(|host| host.cleared = Some((path.into(), 0)));
        }
        if let Some(point) = HOST.with_borrow_mut(|host| host.point_of_clean_up(path)) {
            call(Call::Clearing(point))?;
        }
        match call(Call::List(path.into()))? {
            Reply::Folder(names) => Ok(Box::new(names.into_iter().map(Ok))),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        change(path, || Call::CreateFolder(path.into()))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        change(path, || Call::Remove(path.into()))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        change(path, || Call::RemoveIfEmpty(path.into()))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        change(from, || Call::Rename(from.into(), to.into()))
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        change(link, || match is_draft(original) {
            true => Call::Append(link.into(), HOST.with_borrow(|host| host.draft.clone())),
            false => Call::Link(original.into(), link.into(), HOST.with_borrow(|host| host.date)),
        })
    }

    fn set_modified(&self, _: &Path, _: SystemTime) -> io::Result<()> {
        Ok(())
    }

    fn symlink(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn volume(&self, _: &Path) -> io::Result<Volume> {
        Ok(Volume { device: 0, mount: MountId(0), is_local: true })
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
        if let Some(record) = record_of_spare(&self.path) {
            call(Call::Spare(record, bytes[..].into()))?;
        } else if is_draft(&self.path) {
            HOST.with_borrow_mut(|host| host.draft = bytes[..].into());
        }
        change(&self.path, || Call::Write(self.path.clone(), bytes[..].into())).map(|()| more.len())
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let kind = if self.is_folder { FileKind::Folder } else { FileKind::File };
        let bytes = self.bytes.lock().unwrap().0.len() as u64;
        Ok(Metadata {
            kind,
            bytes,
            modified: SystemTime::UNIX_EPOCH,
            mode: 0o600,
            owner: (0, 0),
            identity: (0, 0),
            mount: logstep_io::mounts::Nature::Plain,
            is_offline: false,
            links: 1,
        })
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
        Ok(Box::new(self.bytes.lock().unwrap().0.clone()))
    }
}

impl Clock for Model {
    fn now(&self) -> Instant {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        *START + HOST.with_borrow(|host| host.slept)
    }

    fn date(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + HOST.with_borrow(|host| host.date)
    }

    fn timer(&self, _: Instant) -> Pin<Box<dyn Future<Output = ()> + Send + Sync>> {
        unreachable!("{NO_EVENT_LOOP}")
    }

    /// Oversleeps, so that a wait for something that never comes takes few steps.
    fn sleep(&self, time: Duration) {
        HOST.with_borrow_mut(|host| host.slept += time + Duration::from_secs(3));
    }
}

/// A host's threads run one after another.
impl Threads for Model {
    fn spawn(&self, _: &str, routine: Routine<'static>) -> io::Result<()> {
        routine();
        Ok(())
    }

    fn run_all(&self, routines: Vec<Routine<'_>>) {
        routines.into_iter().for_each(|routine| routine());
    }

    fn spawn_blocking(&self, routine: Routine<'static>) {
        if HOST.with_borrow(|host| host.is_committer_slow && host.thread == Thread::Main) {
            assert!(!is_committer_waiting(), "two commits at once");
            HOST.with_borrow_mut(|host| host.commit = Some(routine));
        } else {
            run_on_a_thread(routine);
        }
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        Machine::real().threads.block_on(future);
    }

    fn abort_on_panic(&self, _: bool) -> bool {
        false
    }

    fn with_pulse(&self, _: &mut dyn FnMut(&mut Option<logstep_io::pulse::Pulse>)) {}

    fn lower_priority(&self, _: i32) {}

    fn run_event_loop(&self, _: Pin<&mut dyn Future<Output = ()>>) -> io::Result<()> {
        unreachable!("{NO_EVENT_LOOP}")
    }

    /// A node's tasks serve its links, and it has none here.
    fn spawn_task(&self, _: Pin<Box<dyn Future<Output = ()> + Send>>) {}

    fn yield_now(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        unreachable!("{NO_EVENT_LOOP}")
    }
}

const NO_EVENT_LOOP: &str = "the commit protocol runs on no event loop";
