//! Hands out room in the *packs*, the files that a host's nodes write together, and does their
//! small writes for them.
//!
//! Opening, writing and syncing a file costs the server the same few requests for one node's share
//! as for thirty. So shares are gathered for a short time, which grows with the number of hosts.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_io::{
    fs::MountId,
    task, thread,
    time::{Instant, timeout_at},
};
use logstep_store::{anchor::Anchor, run::open_to_write};
use logstep_timing::{ROUND, SYNC_GAP};
use rustix::io::Errno;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    messages::{RequestId, Segment, ToNode, WriteRequest},
    pipe::{self, Frame},
};

/// The answer if a pack is not on the shared storage, and so has not been written. No node admits it.
const NO_MOUNT: MountId = MountId(u64::MAX);

pub(super) struct WriteCoalescer {
    /// The end of each file.
    ends: HashMap<PathBuf, u64>,
    batching: Batching,
    shares: UnboundedSender<(Share, Batching)>,
}

/// Where the answer to a write request goes.
pub(super) struct Requester {
    pub request_id: RequestId,
    pub outbox: UnboundedSender<Frame>,
}

/// How many shares are worth waiting for, and for how long.
#[derive(Clone, Copy, Default)]
struct Batching {
    shares: usize,
    wait: Duration,
}

struct Share {
    path: PathBuf,
    segments: Vec<Segment>,
    requester: Requester,
}

impl WriteCoalescer {
    pub fn start(state: Anchor) -> Self {
        let (shares, queue) = unbounded_channel();
        task::spawn(serve(state, queue));
        Self { ends: HashMap::new(), batching: Batching::default(), shares }
    }

    /// An epoch of so many hosts has opened, with so many nodes on this one.
    pub fn enter(&mut self, hosts: usize, nodes: usize) {
        let wait = (SYNC_GAP * hosts as u32).min(ROUND);
        self.batching = Batching { shares: nodes, wait };
    }

    pub fn handle(&mut self, path: PathBuf, request: WriteRequest, requester: Requester) {
        match request {
            WriteRequest::Reserve(bytes) => {
                let end = self.ends.entry(path).or_default();
                requester.answer(Ok(*end));
                *end = end.saturating_add(bytes);
            }
            WriteRequest::Write(segments) => {
                let _ = self.shares.send((Share { path, segments, requester }, self.batching));
            }
        }
    }
}

impl Requester {
    fn answer(&self, answer: Result<u64, i32>) {
        let _ =
            self.outbox.send(pipe::encode(&ToNode::Answer { request_id: self.request_id, answer }));
    }
}

async fn serve(state: Anchor, mut queue: UnboundedReceiver<(Share, Batching)>) {
    while let Some((first, batching)) = queue.recv().await {
        let (mut shares, due) = (vec![first], Instant::now() + batching.wait);
        while shares.len() < batching.shares
            && let Ok(Some((share, _))) = timeout_at(due, queue.recv()).await
        {
            shares.push(share);
        }
        while let Some(path) = shares.first().map(|share| share.path.clone()) {
            let shares: Vec<_> = shares.extract_if(.., |share| share.path == path).collect();
            let state = state.clone();
            // A thread each time, so that a file which hangs holds up no other.
            thread::spawn("pack", move || {
                let code = |error: io::Error| Errno::from_io_error(&error).unwrap_or(Errno::IO);
                let answer =
                    write(&state, &path, &shares).map_err(|error| code(error).raw_os_error());
                shares.iter().for_each(|share| share.requester.answer(answer.map(|mount| mount.0)));
            })
            .expect("a host cannot do without threads");
        }
    }
}

/// Gives the mount that it wrote to, for the nodes to check.
fn write(state: &Anchor, path: &Path, shares: &[Share]) -> io::Result<MountId> {
    let mut segments: Vec<_> = shares.iter().flat_map(|share| &share.segments).collect();
    segments.sort_by_key(|segment| segment.offset);
    let file = open_to_write(path)?;
    let mount = file.place()?.mount;
    if state.admit(path, mount).is_err() {
        return Ok(NO_MOUNT);
    }
    for row in segments.chunk_by(|one, next| one.offset + one.bytes.len() as u64 == next.offset) {
        let bytes: Vec<_> = row.iter().map(|segment| &segment.bytes[..]).collect();
        file.write_all_at(&bytes.concat(), row[0].offset)?;
    }
    file.sync_all()?;
    Ok(mount)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has some nodes ask at once, and gives the answers.
    async fn ask(path: &Path, pending_writes: Vec<WriteRequest>) -> Vec<Result<u64, i32>> {
        let (mut write_coalescer, (outbox, mut frames)) =
            (WriteCoalescer::start(Anchor::new(path.parent().unwrap())), unbounded_channel());
        write_coalescer.enter(1000, pending_writes.len());
        for request in pending_writes {
            write_coalescer.handle(
                path.into(),
                request,
                Requester { request_id: RequestId(0), outbox: outbox.clone() },
            );
        }
        drop(outbox);
        let mut answers = Vec::new();
        while let Some(frame) = frames.recv().await {
            if let Ok(ToNode::Answer { answer, .. }) = pipe::read(&mut &frame[..]).await {
                answers.push(answer);
            }
        }
        answers
    }

    fn share(offset: u64, text: &str) -> WriteRequest {
        WriteRequest::Write(vec![Segment { offset, bytes: text.into() }])
    }

    #[tokio::test]
    async fn shares_land_in_their_places_and_leave_the_gaps_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "....kept").unwrap();
        let answers = ask(file.path(), vec![share(8, "ef"), share(2, "cd"), share(0, "ab")]).await;
        let mount = logstep_io::fs::File::open(&file).unwrap().place().unwrap().mount;
        assert_eq!(answers, [Ok(mount.0); 3]);
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "abcdkeptef");
    }

    #[tokio::test]
    async fn every_node_hears_of_a_failure() {
        let answers = ask("/dev/full".as_ref(), vec![share(0, "a"), share(1, "b")]).await;
        assert_eq!(answers, [Err(Errno::NOSPC.raw_os_error()); 2]);
    }
}
