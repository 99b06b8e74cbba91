//! Writing a node's fragments: into its own stripes, or by way of the node that owns the stripe.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, parallel};
use logstep_io::thread;
use logstep_net::Block;
use logstep_protocol::{appended::Placement, message::health::Work};
use logstep_store::run::{Appender, BLOCK_BYTES, Error};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{Receiver, Sender};

use super::{Chunk, Fragments};
use crate::runtime::JobRuntime;

// Otherwise two nodes would share one of Lustre's stripes.
const _: () = assert!(logstep_protocol::appended::STRIPE_BYTES == logstep_io::traits::STRIPE_BYTES);

/// One thread writes so many chunks of a file in a row.
const CHUNKS_A_THREAD: usize = 512;

/// One node's part in writing the files of a wave.
pub struct Stripes {
    /// Each fragment's chunks, with their offsets in the file.
    placed: Vec<(Placement, Vec<(u64, Chunk)>)>,
    runtime: Arc<JobRuntime>,
    cx: Context,
}

/// What precedes the bytes in a block.
#[derive(Serialize, Deserialize)]
struct Label<'a> {
    file: &'a str,
    offset: u64,
}

impl Stripes {
    pub fn new(
        Fragments(mut fragments): Fragments,
        placements: impl Iterator<Item = Placement>,
        runtime: Arc<JobRuntime>,
        cx: Context,
    ) -> Result<Self> {
        let place = |placement: Placement| {
            let mut end = placement.offset;
            let place = |chunk: Chunk| {
                let next = end.saturating_add(chunk.bytes());
                (std::mem::replace(&mut end, next), chunk)
            };
            let chunks = fragments.remove(&placement.of)?.list.into_iter().map(place).collect();
            Some((placement, chunks))
        };
        let placed: Option<_> = placements.map(place).collect();
        let placed = placed.filter(|_| fragments.is_empty());
        Ok(Self {
            placed: placed.context("the leader placed other fragments than it was told of")?,
            runtime,
            cx,
        })
    }

    /// Sends the bytes that lie in other nodes' stripes, and then writes the rest durably.
    pub fn send_and_write(&self, router: Sender<Vec<Block>>) -> Result<()> {
        let monitor = &self.runtime.node_state.monitor;
        let sending = monitor.watch(Work::Send);
        for (Placement { file, own_from, neighbour, .. }, chunks) in &self.placed {
            for (start, chunk) in chunks.iter().take_while(|(start, _)| start < own_from) {
                let bytes = chunk.load(&self.runtime)?;
                let theirs = &bytes[..(own_from - start).min(chunk.bytes()) as usize];
                let block = |(bytes, offset): (&[u8], u64)| {
                    let label = postcard::to_stdvec(&Label { file, offset })?;
                    anyhow::Ok(Block { peer: *neighbour, bytes: [&label, bytes].concat() })
                };
                let blocks = theirs.chunks(BLOCK_BYTES).zip((*start..).step_by(BLOCK_BYTES));
                // The router is gone only if the epoch has ended, so the error can be ignored.
                let _ =
                    monitor.wait_for_router(router.send(blocks.map(block).collect::<Result<_>>()?));
            }
        }
        drop((router, sending));

        let _writing = monitor.watch(Work::Store);
        let mut files = Vec::new();
        for (placement, chunks) in &self.placed {
            // Whoever starts a file makes it, even if it is empty.
            let is_theirs = |(start, chunk): &(u64, Chunk)| {
                placement.own_from > 0 && start.saturating_add(chunk.bytes()) <= placement.own_from
            };
            let own = &chunks[chunks.partition_point(is_theirs)..];
            files.extend((!own.is_empty()).then_some((placement, own)));
        }
        parallel::map(&files, |(placement, chunks)| self.write(placement, chunks))
            .into_iter()
            .collect()
    }

    /// Writes the bytes that other nodes send, durably. They are for the few files that go on past
    /// this node's last key.
    pub fn receive(&self, mut router: Receiver<Vec<Block>>) -> Result<()> {
        let mut open = BTreeMap::new();
        for block in std::iter::from_fn(|| thread::block_on(router.recv())).flatten() {
            let _writing = self.runtime.node_state.monitor.watch(Work::Store);
            let (Label { file, offset }, bytes) = postcard::take_from_bytes(&block.bytes)?;
            let file = match open.entry(file.to_owned()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let placed = self.placed.iter().rfind(|(it, _)| it.file == file);
                    entry.insert(
                        self.open(&placed.context("a node sent bytes of no known file")?.0)?,
                    )
                }
            };
            file.write_at(bytes, offset)?;
            self.runtime.node_state.monitor.note_progress();
        }
        let _syncing = self.runtime.node_state.monitor.watch(Work::Store);
        Ok(open.values().try_for_each(Appender::sync)?)
    }

    /// Opens and syncs the file once, since on Lustre either is a request to each of its targets.
    fn write(&self, placement: &Placement, chunks: &[(u64, Chunk)]) -> Result<()> {
        let file = self.open(placement)?;
        let write_share = |share: &&[(u64, Chunk)]| {
            for (start, chunk) in *share {
                self.cx.check_wanted()?;
                let skipped = placement.own_from.saturating_sub(*start);
                file.write_at(&chunk.load(&self.runtime)?[skipped as usize..], start + skipped)?;
                self.runtime.node_state.monitor.note_progress();
            }
            if let [(first, _), .., (last, _)] = share {
                file.start_writeback(placement.own_from.max(*first)..*last);
            }
            anyhow::Ok(())
        };
        let shares = Vec::from_iter(chunks.chunks(CHUNKS_A_THREAD));
        parallel::map(&shares, write_share).into_iter().collect::<Result<()>>()?;
        Ok(file.sync()?)
    }

    fn open(&self, Placement { file, .. }: &Placement) -> Result<Appender, Error> {
        self.runtime.folders.of(file).write_from(file.clone(), 0)
    }
}
