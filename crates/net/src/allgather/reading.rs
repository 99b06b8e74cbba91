//! The threads that read this host's leases from storage.

use std::{collections::VecDeque, io, sync::Arc};

use logstep_collective::swarm::Chunk;
use logstep_io::{sync::mpsc, thread};

use super::{CHUNK_BYTES, Context, Event, Replica, replica};

/// A host that is alone reads everything, and one thread copies more slowly than a fast file system
/// serves. So its leases are shared out. Among several hosts, one thread each is enough.
const MOST_THREADS: usize = 16;
const SHARE_CHUNKS: usize = 2;

/// Where the originals lie. Calls may block. Each thread has a clone.
pub trait Storage: Clone + Send + 'static {
    /// Fills `buffer` from an offset in the file at this index of the [`Replica`]. Unless the read
    /// is `sequential`, the bytes after it are another host's, and should not be fetched.
    fn read(&mut self, file: usize, at: u64, buffer: &mut [u8], sequential: bool)
    -> io::Result<()>;
}

/// Some chunks, and whether their reading is sequential.
type Share = (Vec<Chunk>, bool);

/// The threads end after this is dropped, as soon as storage lets them.
pub(super) struct Reading {
    start_thread: Box<dyn Fn() -> io::Result<mpsc::Sender<Share>> + Send>,
    /// The one that is to get the next share comes first.
    threads: VecDeque<mpsc::Sender<Share>>,
}

impl Reading {
    pub fn start(storage: impl Storage, context: &Context) -> io::Result<Self> {
        let (replica, events) = (Arc::clone(&context.replica), context.events.clone());
        let start_thread = Box::new(move || {
            let (shares, queue) = mpsc::channel::<Share>();
            let (mut storage, replica, events) = (storage.clone(), replica.clone(), events.clone());
            thread::spawn("allgather-read", move || {
                let mut buffer = Vec::new();
                for (chunks, sequential) in queue {
                    let tell = |event| _ = events.send(event);
                    read_lease(&mut storage, &replica, &chunks, sequential, &mut buffer, tell)
                        .unwrap_or_else(|error| tell(Event::Failed(error)));
                }
            })?;
            Ok(shares)
        });
        Ok(Self { threads: [start_thread()?].into(), start_thread })
    }

    pub fn read(&mut self, lease: Vec<Chunk>, sequential: bool) {
        if !sequential || lease.len() <= SHARE_CHUNKS {
            _ = self.threads[0].send((lease, sequential));
            return;
        }
        for share in lease.chunks(SHARE_CHUNKS) {
            // If no more threads can be started, those that there are will do.
            if self.threads.len() < MOST_THREADS {
                self.threads.extend((self.start_thread)());
            }
            _ = self.threads[0].send((share.to_vec(), sequential));
            self.threads.rotate_left(1);
        }
    }
}

/// Makes one request of storage for each run of neighbouring chunks.
fn read_lease(
    storage: &mut impl Storage,
    replica: &Replica,
    lease: &[Chunk],
    sequential: bool,
    buffer: &mut Vec<u8>,
    tell: impl Fn(Event),
) -> io::Result<()> {
    let placed = lease.iter().filter_map(|&chunk| Some((chunk, replica.place(chunk)?)));
    let placed: Vec<_> = placed.collect();
    for run in
        placed.chunk_by(|(a, before), (b, after)| a.0 + 1 == b.0 && before.file == after.file)
    {
        let (_, first) = run[0];
        buffer.resize(run.iter().map(|(_, place)| place.bytes).sum(), 0);
        storage.read(first.file, first.offset, buffer, sequential)?;
        for (&(chunk, _), bytes) in run.iter().zip(buffer.chunks(CHUNK_BYTES)) {
            replica.store(chunk, bytes, replica::checksum(chunk, bytes), sequential)?;
            tell(Event::Read(chunk, bytes.len()));
        }
    }
    Ok(())
}
