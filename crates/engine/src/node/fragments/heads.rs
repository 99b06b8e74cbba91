//! Writing the files that start on this node, while its reducers still run.
//!
//! A fragment's place in its file is known only once all before it are made. But the first fragment of a
//! file, its *head*, starts at 0. So it need wait neither in memory nor for the leader. Every file is all
//! head on a lone node, and nearly every one among many small groups.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
};

use anyhow::Result;
use logstep_api::{Context, parallel};
use logstep_io::sync::{
    Mutex,
    mpsc::{Receiver, Sender, channel},
};
use logstep_protocol::file_names::Own;
use logstep_store::run::Appender;

use super::{Chunk, Fragments};
use crate::node::runtime::JobRuntime;

/// Writers mostly wait for a sync, so there are several for each thread, up to a limit.
const WRITERS_A_THREAD: usize = 2;
const MOST_WRITERS: usize = 32;

/// The kernel is told to start writing out a file whenever it has grown by this much.
const WRITEBACK_BYTES: u64 = 8 << 20;

/// Which files start on a node.
pub struct Starting {
    /// Those of this group and all later ones.
    pub group: u64,
    /// What they are saved as.
    pub kind: Own,
}

/// Puts the fragments of a node's subranges in order, and has the heads among them written.
pub struct Heads<'a> {
    runtime: &'a JobRuntime,
    starting: Starting,
    /// All files of a group go to one writer.
    writers: Vec<Sender<Append>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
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
    chunks: Vec<Chunk>,
}

enum Role<R> {
    Reduce(R),
    Write(Receiver<Append>),
}

impl<'a> Heads<'a> {
    /// Runs `reduce` beside the writers, and gives its result and all fragments. The heads are durable by then.
    pub fn write_during<T: Send>(
        starting: Starting,
        runtime: &'a JobRuntime,
        cx: &Context,
        reduce: impl FnOnce(&Self) -> Result<T> + Send,
    ) -> Result<(T, Fragments)> {
        let count = (WRITERS_A_THREAD * runtime.node_state.budget.threads).min(MOST_WRITERS);
        let (writers, queues): (_, Vec<_>) = (0..count).map(|_| channel()).unzip();
        let heads = Self { runtime, starting, writers, state: Mutex::default() };
        let reduce =
            move || anyhow::Ok((reduce(&heads)?, mem::take(&mut heads.state.lock().in_order)));
        let roles = [Role::Reduce(reduce)].into_iter().chain(queues.into_iter().map(Role::Write));
        let results = parallel::each(roles, |role| match role {
            Role::Reduce(reduce) => reduce().map(Some),
            Role::Write(queue) => write(&queue, runtime, cx).map(|()| None),
        });
        let mut results = results.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(results.swap_remove(0).expect("the first role gives a result"))
    }

    /// Takes what the subrange with this index has appended.
    pub fn add(&self, index: usize, fragments: Fragments) {
        let State { in_order, next, waiting } = &mut *self.state.lock();
        waiting.insert(index, fragments);
        while let Some(Fragments(fragments)) = waiting.remove(next) {
            *next += 1;
            for (name @ (group, _), more) in fragments {
                let all = in_order.0.entry(name).or_default();
                all.sum = all.sum.followed_by(more.sum);
                all.note.extend(more.note);
                if more.written_to.is_some() {
                    all.written_to = more.written_to;
                    continue;
                }
                if group < self.starting.group {
                    all.list.extend(more.list);
                    continue;
                }
                let name = || self.runtime.node_state.files.new_name(self.starting.kind);
                let file = all.written_to.get_or_insert_with(name).clone();
                // A writer that is gone has failed, and gives its error.
                let writer = &self.writers[group as usize % self.writers.len()];
                let _ = writer.send(Append { group, file, chunks: more.list });
            }
        }
    }
}

/// Writes and syncs the files of one group after another.
fn write(queue: &Receiver<Append>, runtime: &JobRuntime, cx: &Context) -> Result<()> {
    let (mut open, mut open_group) = (BTreeMap::new(), None);
    while let Ok(Append { group, file, chunks }) = queue.recv() {
        if open_group.replace(group) != Some(group) {
            mem::take(&mut open).values().try_for_each(Appender::sync)?;
        }
        cx.check_wanted()?;
        let file = match open.entry(file.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(runtime.folders.of(&file).write_from(file, 0)?),
        };
        for chunk in chunks {
            cx.check_wanted()?;
            let start = file.append(&chunk.load(runtime)?)?;
            let border = (start + chunk.bytes()) / WRITEBACK_BYTES * WRITEBACK_BYTES;
            if border > start {
                file.start_writeback(border - WRITEBACK_BYTES..border);
            }
            runtime.node_state.monitor.note_progress();
        }
    }
    Ok(open.values().try_for_each(Appender::sync)?)
}
