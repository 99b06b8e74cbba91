//! A node's part in planning: listing batches of sources, beside its map tasks.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_io::sync::mpsc;
use logstep_protocol::saved::listing::{Batch, BatchResult, Listing};

use super::{
    blocking::blocking,
    node_state::NodeState,
    runtime::{JobRuntime, RuntimeSlot},
};
use crate::listing::{changes, pages::Writer};

/// Pages are written in pieces of about this size.
const WRITE_BYTES: usize = 256 << 10;

/// The batches that a node lists in one epoch.
pub struct Lister {
    launch: u64,
    finished: mpsc::Sender<BatchResult>,
    results: mpsc::Receiver<BatchResult>,
}

impl Lister {
    pub fn new(launch: u64) -> Self {
        let (finished, results) = mpsc::channel();
        Self { launch, finished, results }
    }

    /// Starts on a batch as soon as the node has the plan. The leader sends only a few at a time.
    pub fn start(&self, batch: Batch, node_state: Arc<NodeState>, runtime: RuntimeSlot) {
        let (launch, finished) = (self.launch, self.finished.clone());
        drop(blocking(move || {
            let runtime = logstep_io::thread::block_on(runtime.wait());
            let listings = list(&batch, launch, runtime).map_err(|error| format!("{error:#}"));
            node_state.measure_memory();
            let _ = finished.send(BatchResult { id: batch.id, listings });
            node_state.news.notify_one();
        }));
    }

    /// The results since this was last asked.
    pub fn take_results(&self) -> Vec<BatchResult> {
        self.results.try_iter().collect()
    }
}

/// Lists the sources into one file, and makes it durable.
fn list(batch: &Batch, launch: u64, runtime: &JobRuntime) -> Result<Vec<Listing>> {
    let (name, state) = (batch.id.file(), &runtime.node_state.spec.state);
    let file = runtime.folders.listings.write_from(name.clone(), 0)?;
    let (mut writer, mut listings) = (Writer::new(), Vec::new());
    let write = |bytes: Vec<u8>| if bytes.is_empty() { Ok(0) } else { file.append(&bytes) };
    let sources = runtime.sources.select(batch.sources.iter().map(|(place, _)| *place))?;
    for (place, expected) in &batch.sources {
        let source = sources.get(place).context("the leader named a source that the plan lacks")?;
        let (mut count, mut bytes, mut sequences) = (0, 0, Vec::new());
        let (job, expected) = (runtime.job(), expected.as_ref());
        changes::list_checked(job, (*place, source), expected, state, |tasks, item| {
            (count, bytes) = (count + item.tasks, bytes + item.bytes());
            sequences.extend(item.is_sequence.then(|| tasks.clone()));
            writer.add(tasks, item)?;
            Ok(write(writer.take_bytes(WRITE_BYTES)).map(drop)?)
        })?;
        let (source, directory) = (*place, writer.end_listing()?);
        let (batch, tasks) = (batch.id, count);
        listings.push(Listing { source, launch, batch, directory, tasks, bytes, sequences });
    }
    write(writer.take_bytes(0))?;
    file.sync()?;
    runtime.folders.sync_names([&name].into_iter())?;
    Ok(listings)
}
