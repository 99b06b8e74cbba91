//! A node's part in planning: listing batches of sources, beside its map tasks.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use logstep_inputs::listing::{changes, pages::Writer};
use logstep_io::sync::{Mutex, mpsc};
use logstep_protocol::{
    saved::listing::{Batch, BatchId, BatchResult, Listing, SEQUENCE_RANGES, Unlisted},
    sequences::Sequences,
};
use logstep_state::errors::{may_be_an_outage, wrong_mount_in};
use logstep_store::{run::Appender, spare, storage::patiently};

use super::{
    blocking::blocking,
    node_state::NodeState,
    runtime::{JobRuntime, RuntimeSlot},
};

/// Pages are written in pieces of about this size.
const WRITE_BYTES: usize = 256 << 10;

/// The batches that a node lists in one epoch.
pub struct Lister {
    launch: u64,
    finished: mpsc::Sender<BatchResult>,
    results: mpsc::Receiver<BatchResult>,
    /// Files that no batch is writing. A node has only as many as it has listed batches at once.
    idle: Arc<Mutex<Vec<ListingFile>>>,
}

/// A file of listings, all durable.
struct ListingFile {
    id: BatchId,
    file: Appender,
    bytes: u64,
}

impl Lister {
    pub fn new(launch: u64) -> Self {
        let (finished, results) = mpsc::channel();
        Self { launch, finished, results, idle: Arc::default() }
    }

    /// Starts on a batch as soon as the node has the plan. The leader sends only a few at a time.
    pub fn start(&self, batch: Batch, node_state: Arc<NodeState>, runtime: RuntimeSlot) {
        let (launch, finished, idle) = (self.launch, self.finished.clone(), self.idle.clone());
        drop(blocking(move || {
            let runtime = logstep_io::thread::block_on(runtime.wait());
            let review =
                || list(&batch, launch, (batch.id, &mut Writer::after(0)), |_| Ok(()), runtime);
            let listings = match batch.is_review {
                true => review(),
                false => list_durably(&batch, launch, &idle, runtime),
            };
            // That says nothing of the inputs, and must not count against a sound host. It has raised the
            // alarm, so this host is about to leave the view.
            let is_wrong_mount = listings.as_ref().is_err_and(|it| wrong_mount_in(it).is_some());
            if is_wrong_mount && node_state.uplink.has_company {
                return;
            }
            let listings = listings.map_err(|error| Unlisted {
                message: format!("{error:#}"),
                may_be_an_outage: may_be_an_outage(&error),
            });
            node_state.uplink.measure_memory();
            let _ = finished.send(BatchResult { id: batch.id, listings });
            node_state.uplink.news.notify_one();
        }));
    }

    /// The results since this was last asked.
    pub fn take_results(&self) -> Vec<BatchResult> {
        self.results.try_iter().collect()
    }
}

/// Lists the sources into one file, and makes it durable. After a failure the file is not added to.
fn list_durably(
    batch: &Batch,
    launch: u64,
    idle: &Mutex<Vec<ListingFile>>,
    runtime: &JobRuntime,
) -> Result<Vec<Listing>> {
    let reused = idle.lock().pop();
    let begin = || {
        let file = runtime.folders.listings.write_from(batch.id.file(), 0)?;
        // A later job in the same place would have a file of this name.
        patiently(|| runtime.folders.listings.anchor().check_is_not_replaced())?;
        anyhow::Ok(file)
    };
    let ListingFile { id, file, bytes: start } = match reused {
        Some(file) => file,
        None => ListingFile { id: batch.id, file: begin()?, bytes: 0 },
    };
    let mut writer = Writer::after(start);
    let folder = &runtime.folders.listings;
    let write = |bytes: Vec<u8>| {
        if !bytes.is_empty() {
            let offset = file.append(&bytes)?;
            // Without it, a damaged listing is made again from the files, if they are still there.
            _ = spare::write_at(folder.anchor(), &folder.path_of(&id.file()), &bytes, offset);
        }
        Ok(())
    };
    let listings = list(batch, launch, (id, &mut writer), write, runtime)?;
    write(writer.take_bytes(0))?;
    file.sync()?;
    if id == batch.id {
        runtime.folders.sync_names([&id.file()].into_iter())?;
    }
    idle.lock().push(ListingFile { id, file, bytes: writer.end() });
    Ok(listings)
}

/// Lists the sources as pages for the file `id`, and has those that are full written.
fn list(
    batch: &Batch,
    launch: u64,
    (id, writer): (BatchId, &mut Writer),
    write: impl Fn(Vec<u8>) -> Result<()>,
    runtime: &JobRuntime,
) -> Result<Vec<Listing>> {
    let (state, mut listings) = (&runtime.node_state.spec.state, Vec::new());
    let sources = runtime.sources.select(batch.sources.iter().map(|(place, _)| *place))?;
    for (place, expected) in &batch.sources {
        let source = sources.get(place).context("the leader named a source that the plan lacks")?;
        let mut sequences = Vec::new();
        let (job, expected) = (runtime.job(), expected.as_ref());
        let totals =
            changes::list_checked(job, (*place, source), expected, state, |tasks, item| {
                sequences.extend(item.sequence.map(|width| (tasks.clone(), width)));
                writer.add(tasks, item)?;
                write(writer.take_bytes(WRITE_BYTES))
            })?;
        let source_digest = changes::digest_of(job, source)?;
        let (source, directory) = (*place, writer.end_listing()?);
        let sequences = Sequences::summary(&sequences, SEQUENCE_RANGES);
        listings.push(Listing {
            source,
            source_digest,
            lone_lister: None,
            launch,
            batch: id,
            directory,
            totals,
            sequences,
        });
    }
    Ok(listings)
}
