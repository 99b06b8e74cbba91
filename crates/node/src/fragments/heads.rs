//! Writing the files that start on this node, while its reducers still run.
//!
//! A fragment's place in its file is known only once all before it are made. But the first fragment of a
//! file, its *head*, starts at 0. So it need wait neither in memory nor for the leader. Every file is all
//! head on a lone node, and nearly every one among many small groups.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    ops::Range,
    sync::Arc,
};

use anyhow::Result;
use logstep_api::{Context, parallel};
use logstep_io::{
    sync::{
        Mutex,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
};
use logstep_protocol::{appended::OutputName, file_names::Own};
use logstep_store::run::{Appender, OwnedFile};

use super::{Chunk, Chunks, Fragments};
use crate::runtime::JobRuntime;

/// Writers mostly wait for a sync, so there are several for each thread, up to a limit.
const WRITERS_A_THREAD: usize = 4;
const MOST_WRITERS: usize = 32;

/// The files that one writer keeps open.
const MOST_UNSYNCED: usize = 16;

/// The kernel is told to start writing out a file whenever it has grown by this much.
const WRITEBACK_BYTES: u64 = 8 << 20;

/// And it is synced, so that the last sync finds little in the caches of the server or the disk. A striped file
/// is not, since each sync would wait for all its servers.
const SYNC_BYTES: u64 = 16 * WRITEBACK_BYTES;

/// Which files start on a node.
pub struct Starting {
    /// Those of these groups.
    pub groups: Range<u64>,
    /// What they are saved as.
    pub kind: Own,
}

/// Puts the fragments of a node's subranges in order, and has the heads among them written.
pub struct Heads {
    pub(super) runtime: Arc<JobRuntime>,
    /// Where all reducers spill their fragments. It is made when it is first needed.
    pub(super) spill: Mutex<Option<(Appender, Arc<OwnedFile>)>>,
    starting: Starting,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// All files of a group go to one writer.
    writers: Vec<Sender<Append>>,
    /// Of the subranges before the `next`.
    in_order: Fragments,
    next: usize,
    /// Of later subranges that are done.
    waiting: BTreeMap<usize, Fragments>,
}

/// More bytes for a file.
struct Append {
    group: u64,
    file: String,
    offset: u64,
    chunks: Vec<Chunk>,
}

impl Heads {
    /// Runs `reduce` beside the writers, and gives its result and all fragments. The heads are durable by then.
    pub fn write_during<T: Send>(
        starting: Starting,
        runtime: &Arc<JobRuntime>,
        cx: &Context,
        reduce: impl FnOnce(&Arc<Self>) -> Result<T> + Send,
    ) -> Result<(T, Fragments)> {
        let budget = runtime.node_state.budget;
        let most = (budget.open_runs / MOST_UNSYNCED).clamp(1, MOST_WRITERS);
        let count =
            starting.groups.clone().take(most.min(WRITERS_A_THREAD * budget.threads)).count();
        let (writers, queues): (_, Vec<_>) = (0..count).map(|_| channel()).unzip();
        let state = Mutex::new(State { writers, ..State::default() });
        let heads =
            Arc::new(Self { runtime: runtime.clone(), spill: Mutex::default(), starting, state });
        let ((reduced, fragments), written) = thread::join(
            || (reduce(&heads), mem::take(&mut *heads.state.lock()).in_order),
            || parallel::each(queues, |queue| write(&queue, runtime, cx)),
        );
        let reduced = reduced?;
        written.into_iter().collect::<Result<()>>().map(|()| (reduced, fragments))
    }

    /// Takes what the subrange with this index has appended.
    pub fn add(&self, index: usize, fragments: Fragments) {
        let State { writers, in_order, next, waiting } = &mut *self.state.lock();
        waiting.insert(index, fragments);
        while let Some(Fragments(fragments)) = waiting.remove(next) {
            *next += 1;
            for (name @ (group, _), more) in fragments {
                let all = in_order.0.entry(name).or_default();
                all.sum = all.sum.followed_by(more.sum);
                all.note.extend(more.note);
                all.list.extend(more.list);
                all.written_to = all.written_to.take().or(more.written_to);
                self.send(group, all, writers);
            }
        }
    }

    /// Has a long fragment written before its call has ended, if it is sure to be a head: if its group
    /// `has_begun_here`, in the subrange with this index, or all earlier ones are done without it. Should the
    /// attempt fail, the next makes a new file.
    pub(super) fn write_ahead(
        &self,
        (index, has_begun_here): (usize, bool),
        name: &OutputName,
        fragment: &mut Chunks,
    ) {
        let State { writers, in_order, next, .. } = &*self.state.lock();
        if has_begun_here || index == *next && !in_order.0.contains_key(name) {
            self.send(name.0, fragment, writers);
        }
    }

    /// Gives a writer the chunks that it lacks of a node's first fragment of a file, if that is a head.
    fn send(&self, group: u64, fragment: &mut Chunks, writers: &[Sender<Append>]) {
        if !self.starting.groups.contains(&group) || fragment.list.is_empty() || writers.is_empty()
        {
            return;
        }
        let name = || self.runtime.node_state.files.new_name(self.starting.kind);
        let file = fragment.written_to.get_or_insert_with(name).clone();
        let chunks = mem::take(&mut fragment.list);
        let offset = fragment.sum.bytes - chunks.iter().map(Chunk::bytes).sum::<u64>();
        // A writer that is gone has failed, and gives its error.
        _ = writers[group as usize % writers.len()].send(Append { group, file, offset, chunks });
    }
}

/// Writes and syncs the files of one group after another. While it is behind, it syncs many at a time, since
/// one commit of a file system's journal then does for all.
fn write(queue: &Receiver<Append>, runtime: &JobRuntime, cx: &Context) -> Result<()> {
    let (mut open, mut open_group) = (BTreeMap::new(), None);
    while let waiting = queue.try_recv().ok()
        && let batch = if waiting.is_some() { MOST_UNSYNCED } else { 1 }
        && let Some(Append { group, file, offset, chunks }) = waiting.or_else(|| queue.recv().ok())
    {
        if open_group.replace(group) != Some(group) && open.len() >= batch {
            sync(mem::take(&mut open))?;
        }
        cx.check_wanted()?;
        let file = match open.entry(file.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(runtime.folders.of(&file).write_from(file, offset)?)
            }
        };
        for chunk in chunks {
            cx.check_wanted()?;
            let start = file.append(&chunk.load(runtime)?)?;
            let border = (start + chunk.bytes()) / WRITEBACK_BYTES * WRITEBACK_BYTES;
            if border > start {
                file.start_writeback(border - WRITEBACK_BYTES..border);
                if border.is_multiple_of(SYNC_BYTES) && !file.is_striped() {
                    file.sync()?;
                }
            }
            runtime.node_state.monitor.note_progress();
        }
    }
    sync(open)
}

fn sync(files: BTreeMap<String, Appender>) -> Result<()> {
    files.values().for_each(|file| file.start_writeback(0..WRITEBACK_BYTES));
    Ok(files.values().try_for_each(Appender::sync)?)
}
