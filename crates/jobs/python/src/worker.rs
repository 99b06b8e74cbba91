//! A node's connections to its host's Python workers. `python/logstep/_worker.py` has the protocol.

use std::{
    collections::{BTreeMap, HashSet},
    ffi::OsString,
    fs,
    io::{self, BufReader, BufWriter, ErrorKind, IoSlice, Read, Write},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{AsFd, OwnedFd},
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixStream},
    },
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, ensure};
use logstep_api::{Context, CpuWatch, FullDisk, Pairs, Stint, TaskFolders, TaskId};
use logstep_io::{
    fs::{TempFolder, if_present},
    sync::Mutex,
};
use logstep_watch::{Interim, Watcher};
use rustix::{
    event::{EventfdFlags, eventfd},
    net::{
        SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg, sockopt::socket_peercred,
    },
    process::geteuid,
};

use crate::watch::Watch;

/// How often a call that waits for its worker looks whether it is still wanted.
const CANCEL_PERIOD: Duration = Duration::from_millis(100);

const BUFFER_BYTES: usize = 64 << 10;

/// How the names start of what pools keep in `$TMPDIR` for as long as they live.
const OF_POOLS: [&str; 2] = ["pymp-", "joblib_"];

/// Each connection has a worker to itself. Closing it ends that worker.
pub struct Workers {
    address: String,
    pub watch: Watch,
    idle: Mutex<Vec<Worker>>,
}

struct Worker {
    stream: UnixStream,
    /// Asks it to end a reduce after its current key. The stream may hold hours of further ones.
    bell: OwnedFd,
    /// A function may change its task, so a second attempt needs a new fork of the script.
    mapped: HashSet<u64>,
    /// Likewise, it may change what `shared` has for its key. This is the greatest so far.
    reduced: Vec<u8>,
    pid: u32,
    watcher: Option<Watcher>,
    /// Its `$TMPDIR`. Pools outlast a call, and remember that. A worker that leaves other files there retires.
    temporary: TempFolder,
    earlier_folders: EarlierFolders,
}

/// The folders for files of an unwatched worker's earlier calls.
///
/// A cache or a pool may remember one, and make it again. No fence stops that, and nothing would publish those files.
#[derive(Default)]
struct EarlierFolders {
    /// By the folders that hold them.
    names: BTreeMap<PathBuf, HashSet<OsString>>,
    latest: Weak<TaskFolders>,
}

/// The worker's end of a connection has closed.
#[derive(Debug, thiserror::Error)]
#[error("its Python worker died")]
struct Died;

/// What a worker is to do.
#[derive(Clone, Copy)]
pub enum Request<'a> {
    Map {
        task: u64,
    },
    Reduce {
        first_key: &'a [u8],
    },
    /// Fail with an account of how another worker has died.
    Inquest {
        pid: u32,
    },
}

/// The sending half of a call.
pub struct Requests<'a> {
    stream: BufWriter<&'a UnixStream>,
    last_key: &'a mut Vec<u8>,
}

/// The receiving half of a call.
pub struct Replies<'a> {
    stream: BufReader<Patient<'a>>,
    request: Request<'a>,
    cx: &'a Context,
    /// Set if the worker should take no more calls, as when it has grown too much.
    retires: &'a mut bool,
    /// The key after which it has obeyed the bell.
    stopped_after: &'a mut Option<Vec<u8>>,
}

/// Reads for as long as the call is wanted.
struct Patient<'a> {
    stream: &'a UnixStream,
    bell: &'a OwnedFd,
    cx: &'a Context,
    cpu: Option<CpuWatch>,
    watcher: Option<&'a Watcher>,
    interim: Interim,
}

impl Workers {
    pub fn new(address: &str, watch: Watch) -> Self {
        Self { address: address.to_owned(), watch, idle: Mutex::default() }
    }

    /// Sends a request to a worker, and leaves the rest of the call to `converse`.
    pub fn call(
        &self,
        request: Request,
        cx: &Context,
        converse: impl FnOnce(Requests, Replies) -> Result<()>,
    ) -> Result<()> {
        let is_new = |it: &Worker| match request {
            Request::Map { task } => !it.mapped.contains(&task),
            Request::Reduce { first_key } => *it.reduced < *first_key,
            Request::Inquest { .. } => true,
        };
        // A worker's watcher goes by the call that it was started for.
        let idle = (!cx.is_trial()).then(|| self.take_idle()).flatten();
        let mut worker = idle.filter(is_new).map_or_else(|| self.connect(cx), Ok)?;
        ensure!(!cx.is_untried(), "the script has a file open for writing");
        worker.watcher.iter().try_for_each(|it| it.begin_attempt(cx))?;
        let judge = |worker: &Worker| {
            worker.watcher.as_ref().map_or(Ok(()), |it| self.watch.judge_call(it, cx))
        };
        let fault = |worker: &Worker| worker.watcher.as_ref().and_then(Watcher::fault);
        let retires = match worker.call(request, cx, converse) {
            Ok(retires) => judge(&worker).map(|()| retires),
            Err(error) if error.is::<Died>() && !cx.is_cancelled() => {
                let inquest = Request::Inquest { pid: worker.pid };
                worker.watcher.as_ref().inspect(|it| it.end_attempt());
                let mut other = self.connect(cx).context(Died)?;
                other.call(inquest, cx, |_, it| it.each(|_, _| Ok(())).map(drop)).and(Err(error))
            }
            // A change that was refused, or a program that was killed, explains what the function raised.
            Err(error) => {
                Err(match (fault(&worker), worker.watcher.as_ref().and_then(Watcher::hint)) {
                    (Some(fault), _) => error.context(fault),
                    (None, Some(hint)) if !error.is::<FullDisk>() => anyhow!("{error:#}\n{hint}"),
                    (None, _) => error,
                })
            }
        };
        worker.watcher.as_ref().inspect(|it| it.end_attempt());
        match retires {
            Ok(retires) if retires || cx.is_trial() => {}
            Ok(_) => self.idle.lock().push(worker),
            Err(error) => match fault(&worker) {
                Some(fault) => return Err(fault.attribute(error)),
                None => return Err(error),
            },
        }
        Ok(())
    }

    fn take_idle(&self) -> Option<Worker> {
        let mut idle = self.idle.lock();
        let at = idle.iter().rposition(|it| it.earlier_folders.are_deleted())?;
        Some(idle.remove(at))
    }

    fn connect(&self, cx: &Context) -> Result<Worker> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let connect = || {
            let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&self.address)?)?;
            // Once the script's dispatcher has died, anyone can bind its name.
            let peer = socket_peercred(&stream)?.uid;
            ensure!(peer == geteuid(), "another user has taken their socket");
            stream.set_read_timeout(Some(CANCEL_PERIOD))?;
            let mut pid = [0; 4];
            Patient {
                stream: &stream,
                bell: &bell,
                cx,
                cpu: None,
                watcher: None,
                interim: Interim::default(),
            }
            .read_exact(&mut pid)?;
            Ok((stream, u32::from_le_bytes(pid)))
        };
        let (mut stream, pid) = connect().context("cannot reach the script's Python workers")?;
        let temporary =
            TempFolder::new().context("cannot make a folder in $TMPDIR, /tmp or /dev/shm")?;
        let watcher = self.watch.attach(pid)?;
        stream.write_all(&[0]).context(Died)?;
        send_descriptor(&stream, &bell).context(Died)?;
        Ok(Worker {
            stream,
            bell,
            mapped: HashSet::new(),
            reduced: Vec::new(),
            pid,
            watcher,
            temporary,
            earlier_folders: EarlierFolders::default(),
        })
    }
}

impl EarlierFolders {
    /// Until then, the node is still reading the latest.
    fn are_deleted(&self) -> bool {
        self.latest.strong_count() == 0
    }

    /// After a call that had these `folders`. Fails if an earlier one is back.
    fn add(&mut self, folders: &Arc<TaskFolders>) -> Result<()> {
        for (holder, names) in &self.names {
            for entry in if_present(fs::read_dir(holder))?.into_iter().flatten() {
                ensure!(
                    !names.contains(&entry?.file_name()),
                    "a function has written in the folder of an earlier call. Take logstep.out() anew \
                     in each call, and pass its path to a pool that is kept, such as joblib's"
                );
            }
        }
        let out = folders.name_of_out();
        if let Some((holder, name)) = out.parent().zip(out.file_name()) {
            self.names.entry(holder.to_owned()).or_default().insert(name.to_owned());
        }
        self.latest = Arc::downgrade(folders);
        Ok(())
    }
}

impl Worker {
    /// Says whether the worker retires.
    fn call(
        &mut self,
        request: Request,
        cx: &Context,
        converse: impl FnOnce(Requests, Replies) -> Result<()>,
    ) -> Result<bool> {
        let (kind, number, cpu) = match request {
            Request::Map { task } => {
                self.mapped.insert(task);
                (b'm', task, Some(CpuWatch::new(self.pid)))
            }
            Request::Reduce { .. } => {
                (b'r', Stint::KEY_BYTES as u64, Some(CpuWatch::new(self.pid)))
            }
            Request::Inquest { pid } => (b'i', pid.into(), None),
        };
        let (mut stream, bell) = (&self.stream, &self.bell);
        let (mut retires, mut stopped_after) = (false, None);
        let out = match request {
            Request::Inquest { .. } => PathBuf::new(),
            _ => logstep_watch::out_dir(cx, self.watcher.is_some())?,
        };
        let mut head = [&[kind][..], &number.to_le_bytes()].concat();
        let [out, temporary] =
            [&out, self.temporary.path()].map(|it| it.as_os_str().as_encoded_bytes());
        write_frame(&mut head, out, temporary)?;
        stream.write_all(&head).context(Died)?;
        let (watcher, interim) = (self.watcher.as_ref(), Interim::default());
        let replies = BufReader::with_capacity(
            BUFFER_BYTES,
            Patient { stream, bell, cx, cpu, watcher, interim },
        );
        converse(
            Requests {
                stream: BufWriter::with_capacity(BUFFER_BYTES, stream),
                last_key: &mut self.reduced,
            },
            Replies {
                stream: replies,
                request,
                cx,
                retires: &mut retires,
                stopped_after: &mut stopped_after,
            },
        )?;
        if self.watcher.is_none() && !matches!(request, Request::Inquest { .. }) {
            self.earlier_folders.add(&cx.folders()?)?;
        }
        if let Some(key) = stopped_after {
            let stint = cx.stint().filter(|_| key.len() < Stint::KEY_BYTES);
            stint.context("its Python worker stopped unasked")?.end_after(&key);
            self.reduced = key;
        }
        Ok(retires || self.has_left_temporary_files())
    }

    /// A watched worker would take far longer to look.
    fn has_left_temporary_files(&self) -> bool {
        let is_a_pools = |entry: io::Result<fs::DirEntry>| {
            let name = entry.map(|it| it.file_name()).unwrap_or_default();
            OF_POOLS.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()))
        };
        !fs::read_dir(self.temporary.path()).is_ok_and(|mut entries| entries.all(is_a_pools))
    }
}

impl Requests<'_> {
    /// Sends every pair, with its key only where that changes. Fails only if the pairs do: if the
    /// worker has stopped listening, its reply says why.
    pub fn feed(mut self, first: (&[u8], &[u8]), pairs: &mut Pairs) -> Result<()> {
        let fed = self.send_all(first, pairs);
        if fed.is_err() {
            let _ = self.stream.get_ref().shutdown(Shutdown::Both);
        }
        fed
    }

    fn send_all(&mut self, (key, value): (&[u8], &[u8]), rest: &mut Pairs) -> Result<()> {
        let mut sent = self.send(key, value);
        while sent.is_ok()
            && let Some(pair) = rest.next_pair()?
        {
            sent = self.send(pair.key, pair.value);
        }
        _ = sent
            .and_then(|()| write_frame(&mut self.stream, &[], &[]))
            .and_then(|()| self.stream.flush());
        Ok(())
    }

    fn send(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        let new_key = if key == *self.last_key { &[] } else { key };
        if !new_key.is_empty() {
            key.clone_into(self.last_key);
        }
        write_frame(&mut self.stream, new_key, value)
    }
}

impl Replies<'_> {
    /// Hands over each key and value, up to the end of the call. Returns how many pairs a reduce's records hold.
    pub fn each(mut self, take: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<u64> {
        let received = self.receive(take);
        if received.is_err() {
            // Whoever feeds the worker must not wait for it to read on.
            let _ = self.stream.get_ref().stream.shutdown(Shutdown::Both);
        }
        received
    }

    fn receive(&mut self, mut take: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<u64> {
        let (mut frame, mut is_disk_full, mut pairs) = (Vec::new(), false, 0);
        loop {
            let mut lengths = [[0; 4]; 2];
            self.stream.read_exact(lengths.as_flattened_mut()).context(Died)?;
            let [key_bytes, value_bytes] = lengths.map(|bytes| u32::from_le_bytes(bytes) as usize);
            let (bytes, limit) = (key_bytes + value_bytes, self.cx.max_pair_bytes());
            ensure!(
                bytes <= limit,
                "a value pickles to {bytes} bytes, and the limit is {limit}: raise `memory`"
            );
            frame.resize(bytes, 0);
            self.stream.read_exact(&mut frame).context(Died)?;
            match frame.split_at(key_bytes) {
                ([], []) => return Ok(pairs),
                ([], [0, stderr @ ..]) => {
                    let task =
                        if let Request::Map { task } = self.request { Some(task) } else { None };
                    self.cx.log(task.map(TaskId), &String::from_utf8_lossy(stderr));
                }
                ([], [1]) => *self.retires = true,
                ([], [2]) => is_disk_full = true,
                ([], [3, key @ ..]) => *self.stopped_after = Some(key.to_vec()),
                ([], [4, count @ ..]) => pairs = u64::from_le_bytes(count.try_into()?),
                ([], traceback) => {
                    let text = String::from_utf8_lossy(traceback).into_owned();
                    return Err(if is_disk_full { FullDisk(text).into() } else { anyhow!(text) });
                }
                (key, value) => take(key, value)?,
            }
        }
    }
}

impl Read for Patient<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        loop {
            if self.cx.stint().is_some_and(Stint::is_over) {
                rustix::io::write(self.bell, &1u64.to_ne_bytes())?;
            }
            match self.stream.read(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.cx.is_cancelled() => {
                    self.cpu.iter_mut().for_each(|cpu| cpu.poll(self.cx));
                    self.interim.poll(self.watcher, self.cx);
                }
                result => return result,
            }
        }
    }
}

fn send_descriptor(stream: &UnixStream, descriptor: &OwnedFd) -> io::Result<()> {
    let descriptors = [descriptor.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn write_frame(stream: &mut impl Write, key: &[u8], value: &[u8]) -> io::Result<()> {
    let lengths = [key, value].map(|bytes| (bytes.len() as u32).to_le_bytes());
    [lengths.as_flattened(), key, value].iter().try_for_each(|bytes| stream.write_all(bytes))
}
