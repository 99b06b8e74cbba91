//! The thread that reads this host's leases from storage.

use std::{io, sync::Arc};

use logstep_collective::swarm::Chunk;
use logstep_io::{sync::mpsc, thread};

use super::{CHUNK_BYTES, Context, Event, Replica, replica};

/// Storing takes longer than reading from a fast file system, so each thread stores only so many
/// chunks of a lease.
const THREAD_CHUNKS: usize = 4;

/// Where the originals lie. Calls may block.
pub trait Storage: Send + 'static {
    /// Fills `buffer` from an offset in the file at this index of the [`Replica`]. Unless the read
    /// is `sequential`, the bytes after it are another host's, and should not be fetched.
    fn read(&mut self, file: usize, at: u64, buffer: &mut [u8], sequential: bool)
    -> io::Result<()>;
}

/// The thread ends after this is dropped, as soon as storage lets it.
pub(super) struct Reading {
    leases: mpsc::Sender<(Vec<Chunk>, bool)>,
}

impl Reading {
    pub fn start(mut storage: impl Storage, context: &Context) -> io::Result<Self> {
        let (leases, queue) = mpsc::channel::<(Vec<Chunk>, bool)>();
        let (replica, events) = (Arc::clone(&context.replica), context.events.clone());
        thread::Builder::new().name("allgather-read".into()).spawn(move || {
            let mut buffer = Vec::new();
            for (lease, sequential) in queue {
                let tell = |event| _ = events.send(event);
                read_lease(&mut storage, &replica, &lease, sequential, &mut buffer, tell)
                    .unwrap_or_else(|error| tell(Event::Failed(error)));
            }
        })?;
        Ok(Self { leases })
    }

    pub fn read(&self, lease: Vec<Chunk>, sequential: bool) {
        _ = self.leases.send((lease, sequential));
    }
}

/// Makes one request of storage for each run of neighbouring chunks.
fn read_lease(
    storage: &mut impl Storage,
    replica: &Replica,
    lease: &[Chunk],
    sequential: bool,
    buffer: &mut Vec<u8>,
    tell: impl Fn(Event) + Sync,
) -> io::Result<()> {
    let placed = lease.iter().filter_map(|&chunk| Some((chunk, replica.place(chunk)?)));
    let placed: Vec<_> = placed.collect();
    for run in
        placed.chunk_by(|(a, before), (b, after)| a.0 + 1 == b.0 && before.file == after.file)
    {
        let (_, first) = run[0];
        buffer.resize(run.iter().map(|(_, place)| place.bytes).sum(), 0);
        storage.read(first.file, first.offset, buffer, sequential)?;
        let store = |(chunks, bytes): (&[(Chunk, _)], &[u8])| {
            for (&(chunk, _), bytes) in chunks.iter().zip(bytes.chunks(CHUNK_BYTES)) {
                replica.store(chunk, bytes, replica::checksum(chunk, bytes))?;
                tell(Event::Read(chunk, bytes.len()));
            }
            io::Result::Ok(())
        };
        if run.len() <= THREAD_CHUNKS {
            store((run, buffer))?;
        } else {
            let shares = run.chunks(THREAD_CHUNKS).zip(buffer.chunks(THREAD_CHUNKS * CHUNK_BYTES));
            thread::each(shares, store).into_iter().collect::<io::Result<()>>()?;
        }
    }
    Ok(())
}
