//! A node's connections to its host's Python workers. `python/logstep/_worker.py` has the protocol.

use std::{
    collections::HashSet,
    io::{self, BufReader, BufWriter, ErrorKind, Read, Write},
    net::Shutdown,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixStream},
    },
    sync::{Mutex, PoisonError},
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, ensure};
use logstep_api::{Context, Pairs, TaskId};

/// How often a call that waits for its worker looks whether it is still wanted.
const CANCEL_PERIOD: Duration = Duration::from_millis(100);

const BUFFER_BYTES: usize = 64 << 10;

/// Each connection has a worker to itself. Closing it ends that worker.
pub struct Workers {
    address: String,
    idle: Mutex<Vec<Worker>>,
}

struct Worker {
    stream: UnixStream,
    /// A function may change its task, so a second attempt needs a new fork of the script.
    mapped: HashSet<u64>,
}

/// What a worker is to do.
#[derive(Clone, Copy)]
pub enum Request {
    Map { task: u64 },
    Reduce,
}

/// The sending half of a call.
pub struct Requests<'a>(BufWriter<&'a UnixStream>);

/// The receiving half of a call.
pub struct Replies<'a> {
    stream: BufReader<Patient<'a>>,
    request: Request,
    cx: &'a Context,
}

/// Reads for as long as the call is wanted.
struct Patient<'a>(&'a UnixStream, &'a Context);

impl Workers {
    pub fn new(address: &str) -> Self {
        Self { address: address.to_owned(), idle: Mutex::default() }
    }

    /// Sends a request to a worker, and leaves the rest of the call to `converse`.
    pub fn call(
        &self,
        request: Request,
        cx: &Context,
        converse: impl FnOnce(Requests, Replies) -> Result<()>,
    ) -> Result<()> {
        let task = match request {
            Request::Map { task } => task,
            Request::Reduce => u64::MAX,
        };
        let idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner).pop();
        let Worker { stream, mut mapped } = match idle.filter(|it| !it.mapped.contains(&task)) {
            Some(worker) => worker,
            None => self.connect().context("cannot reach the script's Python workers")?,
        };
        if let Request::Map { task } = request {
            mapped.insert(task);
        }
        (&stream).write_all(&task.to_le_bytes()).context(DIED)?;
        let replies = BufReader::with_capacity(BUFFER_BYTES, Patient(&stream, cx));
        converse(
            Requests(BufWriter::with_capacity(BUFFER_BYTES, &stream)),
            Replies { stream: replies, request, cx },
        )?;
        self.idle.lock().unwrap_or_else(PoisonError::into_inner).push(Worker { stream, mapped });
        Ok(())
    }

    fn connect(&self) -> io::Result<Worker> {
        let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&self.address)?)?;
        stream.set_read_timeout(Some(CANCEL_PERIOD))?;
        Ok(Worker { stream, mapped: HashSet::new() })
    }
}

impl Requests<'_> {
    /// Sends every pair, with its key only where that changes. Fails only if the pairs do: if the
    /// worker has stopped listening, its reply says why.
    pub fn feed(mut self, pairs: &mut Pairs) -> Result<()> {
        let fed = self.send_all(pairs);
        if fed.is_err() {
            let _ = self.0.get_ref().shutdown(Shutdown::Both);
        }
        fed
    }

    fn send_all(&mut self, pairs: &mut Pairs) -> Result<()> {
        while let Some(mut values) = pairs.next_key()? {
            let mut is_first = true;
            while let Some(pair) = values.next_pair()? {
                let key = if std::mem::take(&mut is_first) { pair.key } else { &[] };
                if write_frame(&mut self.0, key, pair.value).is_err() {
                    return Ok(());
                }
            }
        }
        let _ = write_frame(&mut self.0, &[], &[]).and_then(|()| self.0.flush());
        Ok(())
    }
}

impl Replies<'_> {
    /// Hands over each key and value, up to the end of the call.
    pub fn each(mut self, take: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        let received = self.receive(take);
        if received.is_err() {
            // Whoever feeds the worker must not wait for it to read on.
            let _ = self.stream.get_ref().0.shutdown(Shutdown::Both);
        }
        received
    }

    fn receive(&mut self, mut take: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        let mut frame = Vec::new();
        loop {
            let mut lengths = [[0; 4]; 2];
            self.stream.read_exact(lengths.as_flattened_mut()).context(DIED)?;
            let [key_bytes, value_bytes] = lengths.map(|bytes| u32::from_le_bytes(bytes) as usize);
            let (bytes, limit) = (key_bytes + value_bytes, self.cx.max_pair_bytes());
            ensure!(
                bytes <= limit,
                "a value pickles to {bytes} bytes, and the limit is {limit}: raise `memory`"
            );
            frame.resize(bytes, 0);
            self.stream.read_exact(&mut frame).context(DIED)?;
            match frame.split_at(key_bytes) {
                ([], []) => return Ok(()),
                ([], [0, stderr @ ..]) => {
                    let task =
                        if let Request::Map { task } = self.request { Some(task) } else { None };
                    self.cx.log(task.map(TaskId), &String::from_utf8_lossy(stderr));
                }
                ([], traceback) => return Err(anyhow!("{}", String::from_utf8_lossy(traceback))),
                (key, value) => take(key, value)?,
            }
        }
    }
}

impl Read for Patient<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.1.is_cancelled() => {}
                result => return result,
            }
        }
    }
}

const DIED: &str = "its Python worker died, as it does if it crashes or runs out of memory";

fn write_frame(stream: &mut impl Write, key: &[u8], value: &[u8]) -> io::Result<()> {
    let lengths = [key.len(), value.len()].map(|bytes| (bytes as u32).to_le_bytes());
    [lengths.as_flattened(), key, value].iter().try_for_each(|bytes| stream.write_all(bytes))
}
