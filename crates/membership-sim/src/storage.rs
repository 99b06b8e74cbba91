//! A shared file system that keeps only the promises which real ones keep.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    io::{self, ErrorKind},
    path::PathBuf,
    rc::Rc,
    task::Poll,
    time::Duration,
};

use logstep_engine::internals::Heartbeat;
use logstep_store::storage::Storage;

use crate::Machine;

/// The file server, and its clients' caches.
#[derive(Debug)]
pub struct Server {
    /// While set, every call hangs.
    pub stalled: bool,
    /// The machines whose calls hang.
    pub cut_off: BTreeSet<Machine>,
    /// The share of calls that fail. Half of them take effect all the same.
    pub error_rate: f64,
    /// For up to how long a client remembers that a name was not found.
    pub staleness: Duration,
    /// A fault that the protocols cannot survive, to prove that the checkers would notice.
    pub sabotage: Option<Sabotage>,
    /// How many calls it has served.
    pub requests: u64,
    pub(crate) now: Duration,
    heartbeat: Option<Heartbeat>,
    files: BTreeMap<String, File>,
    not_found_until: BTreeMap<(Machine, String), Duration>,
    sleep: Option<Duration>,
    rng: fastrand::Rng,
}

/// The same, to the protocols, as leaving out one of their steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Syncing a name does nothing.
    NoFsync,
    /// A link replaces whatever has its name.
    NoFence,
}

/// The file system as one machine sees it. Calls must be made within [`crate::World::spawn`].
#[derive(Clone, Debug)]
pub struct Mount {
    server: Rc<RefCell<Server>>,
    machine: Machine,
}

#[derive(Debug)]
struct File {
    bytes: Rc<[u8]>,
    name_is_durable: bool,
}

impl Server {
    pub(crate) fn new(rng: fastrand::Rng) -> Self {
        Self {
            stalled: false,
            cut_off: BTreeSet::new(),
            error_rate: 0.0,
            staleness: Duration::ZERO,
            sabotage: None,
            requests: 0,
            now: Duration::ZERO,
            heartbeat: None,
            files: BTreeMap::new(),
            not_found_until: BTreeMap::new(),
            sleep: None,
            rng,
        }
    }

    /// Loses any of the names that were not synced, and perhaps the heartbeat.
    pub fn crash(&mut self) {
        self.files.retain(|_, file| file.name_is_durable || self.rng.bool());
        self.heartbeat.take_if(|_| self.rng.bool());
    }

    /// Whether a machine's calls are answered.
    pub fn answers(&self, machine: Machine) -> bool {
        !self.stalled && !self.cut_off.contains(&machine)
    }

    /// A copy of what a crash would surely leave.
    pub(crate) fn durable_copy(&self) -> Self {
        let durable = self.files.iter().filter(|(_, file)| file.name_is_durable);
        let copy = |file: &File| File { bytes: Rc::clone(&file.bytes), name_is_durable: true };
        let files = durable.map(|(name, file)| (name.clone(), copy(file))).collect();
        Self { files, ..Self::new(fastrand::Rng::with_seed(0)) }
    }

    pub(crate) fn is_durable(&self, name: &str) -> bool {
        self.files.get(name).is_some_and(|file| file.name_is_durable)
    }

    pub(crate) fn take_sleep(&mut self) -> Duration {
        self.sleep.take().expect("a simulated thread can wait for nothing but its mount")
    }

    fn look_up(&mut self, machine: Machine, name: &str) -> Option<&mut File> {
        let key = (machine, name.to_owned());
        if self.not_found_until.get(&key).is_some_and(|&until| self.now < until) {
            return None;
        }
        if !self.files.contains_key(name) && !self.staleness.is_zero() {
            self.not_found_until.insert(key, self.now + self.staleness.mul_f64(self.rng.f64()));
        }
        self.files.get_mut(name)
    }
}

impl Mount {
    pub(crate) fn new(server: Rc<RefCell<Server>>, machine: Machine) -> Self {
        Self { server, machine }
    }

    pub(crate) async fn read_heartbeat(&self) -> io::Result<Option<Heartbeat>> {
        self.call(|server| Ok(server.heartbeat.clone())).await
    }

    pub(crate) async fn write_heartbeat(&self, heartbeat: Heartbeat) -> io::Result<()> {
        self.call(|server| Ok(server.heartbeat.replace(heartbeat))).await.map(drop)
    }

    async fn call<T>(&self, effect: impl FnOnce(&mut Server) -> io::Result<T>) -> io::Result<T> {
        self.travel().await;
        let result = {
            let server = &mut *self.server.borrow_mut();
            server.requests += 1;
            let fails = server.rng.f64() < server.error_rate;
            let result = (!fails || server.rng.bool()).then(|| effect(server));
            result.filter(|_| !fails).unwrap_or_else(|| Err(io::Error::other("simulated EIO")))
        };
        self.travel().await;
        result
    }

    /// Now and then a request or its reply is slow, which gives rivals time to come between.
    async fn travel(&self) {
        let micros = {
            let rng = &mut self.server.borrow_mut().rng;
            if rng.u8(..50) == 0 { rng.u64(..100_000) } else { rng.u64(100..3_000) }
        };
        self.pause(Duration::from_micros(micros)).await;
        while !self.server.borrow().answers(self.machine) {
            let retry_ms = self.server.borrow_mut().rng.u64(50..1_000);
            self.pause(Duration::from_millis(retry_ms)).await;
        }
    }
}

impl Storage for Mount {
    async fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let file = File { bytes: bytes.into(), name_is_durable: false };
        self.call(|server| Ok(server.files.insert(name.to_owned(), file))).await.map(drop)
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.call(|server| {
            let bytes = Rc::clone(&server.files.get(from).ok_or(ErrorKind::NotFound)?.bytes);
            if server.files.contains_key(to) && server.sabotage != Some(Sabotage::NoFence) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            server.files.insert(to.to_owned(), File { bytes, name_is_durable: false });
            server.not_found_until.remove(&(self.machine, to.to_owned()));
            // NFS sends a request again if its reply is lost.
            let echo = server.rng.f64() < server.error_rate;
            if echo { Err(ErrorKind::AlreadyExists.into()) } else { Ok(()) }
        })
        .await
    }

    async fn sync_name(&self, name: &str) -> io::Result<()> {
        self.call(|server| {
            let works = server.sabotage != Some(Sabotage::NoFsync);
            server.look_up(self.machine, name).ok_or(ErrorKind::NotFound)?.name_is_durable |= works;
            Ok(())
        })
        .await
    }

    async fn exists(&self, name: &str) -> io::Result<bool> {
        self.call(|server| Ok(server.look_up(self.machine, name).is_some())).await
    }

    async fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.call(|server| Ok(server.look_up(self.machine, name).map(|file| file.bytes.to_vec())))
            .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.call(|server| Ok(server.files.remove(name))).await.map(drop)
    }

    async fn pause(&self, time: Duration) {
        let mut time = Some(time);
        poll_fn(|_| {
            self.server.borrow_mut().sleep = time;
            if time.take().is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    fn path(&self, name: &str) -> PathBuf {
        name.into()
    }
}
