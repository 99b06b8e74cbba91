//! What a node's reducers append to files of the output, until the leader says where it goes.
//!
//! See [`logstep_protocol::appended`].

mod heads;
mod stripes;

use std::{borrow::Cow, collections::BTreeMap, mem, sync::Arc};

use anyhow::{Result, ensure};
pub use heads::{Heads, Starting};
use logstep_api::AppendSink;
use logstep_io::sync::Mutex;
use logstep_protocol::{
    appended::{Fragment, OutputName},
    file_names::Own,
    saved::files::Content,
};
use logstep_store::{
    run::{Error, Extent, OwnedFile, Reservation},
    sum::Sum,
};
pub use stripes::Stripes;

use super::{pair_memory::Purpose, runtime::JobRuntime};

/// Small appends are gathered to this size, and large ones are cut to it.
const CHUNK_BYTES: usize = 128 << 10;

/// A node's fragments, or those of one of its reducers.
#[derive(Default)]
pub struct Fragments(BTreeMap<OutputName, Chunks>);

#[derive(Default)]
struct Chunks {
    list: Vec<Chunk>,
    sum: Sum,
    /// The file that has them instead of the list, if they are its [head](heads).
    written_to: Option<String>,
    note: Vec<u8>,
}

enum Chunk {
    InMemory(Box<[u8]>, #[expect(dead_code, reason = "it is released on drop")] Reservation),
    Spilled(Arc<OwnedFile>, Extent),
}

/// Takes what one attempt at a range of keys appends. What does not fit in memory is spilled.
pub struct Gatherer {
    heads: Arc<Heads>,
    /// Of its subrange.
    index: usize,
    state: Mutex<Gathered>,
}

#[derive(Default)]
struct Gathered {
    fragments: Fragments,
    /// The file of the last append, and the bytes for it that are in no chunk yet.
    latest: Option<OutputName>,
    pending: Vec<u8>,
    group: u64,
    first_group: Option<u64>,
    has_failed: bool,
}

impl Fragments {
    /// What the leader needs to know. `place` is that of the node's range of keys.
    pub fn describe(&self, place: u32, runtime: &JobRuntime) -> Vec<Fragment> {
        let holder = runtime.node_state.uplink.id;
        let describe = |(of, chunks): (&OutputName, &Chunks)| Fragment {
            of: of.clone(),
            holder,
            place,
            sum: chunks.sum,
            written_to: chunks.written_to.clone(),
            note: chunks.note.clone(),
        };
        self.0.iter().map(describe).collect()
    }
}

impl Chunk {
    fn bytes(&self) -> u64 {
        match self {
            Self::InMemory(bytes, _) => bytes.len() as u64,
            Self::Spilled(_, extent) => extent.bytes,
        }
    }

    fn load(&self, runtime: &JobRuntime) -> Result<Cow<'_, [u8]>, Error> {
        Ok(match self {
            Self::InMemory(bytes, _) => Cow::Borrowed(bytes),
            Self::Spilled(file, extent) => {
                runtime.folders.runs.open(file.name())?.read(*extent)?.into()
            }
        })
    }
}

impl Gatherer {
    pub fn new(heads: Arc<Heads>, index: usize) -> Arc<Self> {
        Arc::new(Self { heads, index, state: Mutex::default() })
    }

    /// Appends from now on are this group's.
    pub fn begin_group(&self, group: u64) {
        let state = &mut *self.state.lock();
        (state.group, state.first_group) = (group, state.first_group.or(Some(group)));
    }

    /// Takes files of the group's that a call has made whole, and durable.
    pub fn adopt(&self, files: Vec<(String, Content)>) {
        let Gathered { fragments, group, .. } = &mut *self.state.lock();
        for (name, Content { file, sum, .. }) in files {
            let chunks = fragments.0.entry((*group, name)).or_default();
            (chunks.sum, chunks.written_to) = (sum, Some(file));
        }
    }

    pub fn finish(&self) -> Result<Fragments> {
        let mut state = mem::take(&mut *self.state.lock());
        ensure!(!state.has_failed, "the job ignored an error while it appended to a file");
        self.make_chunk(&mut state)?;
        Ok(state.fragments)
    }

    fn gather(&self, name: &str, mut bytes: &[u8], state: &mut Gathered) -> Result<(), Error> {
        if state.latest.as_ref().is_none_or(|it| (it.0, it.1.as_str()) != (state.group, name)) {
            self.make_chunk(state)?;
            state.latest = Some((state.group, name.to_owned()));
        }
        while let Some(fitting) = bytes.split_off(..CHUNK_BYTES - state.pending.len()) {
            state.pending.extend_from_slice(fitting);
            self.make_chunk(state)?;
        }
        state.pending.reserve_exact(CHUNK_BYTES - state.pending.len());
        state.pending.extend_from_slice(bytes);
        Ok(())
    }

    fn make_chunk(&self, state: &mut Gathered) -> Result<(), Error> {
        let Gathered { fragments, latest: Some(name), pending, first_group, .. } = state else {
            return Ok(());
        };
        let JobRuntime { node_state, folders, .. } = &*self.heads.runtime;
        let chunks = fragments.0.entry(name.clone()).or_default();
        chunks.sum = chunks.sum.followed_by(Sum::of(pending));
        let bytes = size_of::<Chunk>() + pending.len();
        chunks.list.push(match node_state.map_output.reserve(bytes, Purpose::Wave) {
            Some(reservation) => Chunk::InMemory(mem::take(pending).into(), reservation),
            None => {
                let spill = &mut *self.heads.spill.lock();
                let (file, owner) = match spill {
                    Some(spill) => spill,
                    none => {
                        none.insert(folders.runs.create(node_state.files.new_name(Own::Spill))?)
                    }
                };
                node_state.uplink.usage().spilled_bytes += pending.len() as u64;
                Chunk::Spilled(owner.clone(), Extent::of(pending, file.append(pending)?))
            }
        });
        pending.clear();
        if chunks.list.len() * CHUNK_BYTES > node_state.budget.sorter / 2 {
            self.heads.write_ahead((self.index, *first_group != Some(name.0)), name, chunks);
        }
        Ok(())
    }
}

impl AppendSink for Gatherer {
    fn append(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let state = &mut *self.state.lock();
        Ok(self.gather(name, bytes, state).inspect_err(|_| state.has_failed = true)?)
    }

    fn note(&self, name: &str, bytes: &[u8]) {
        let Gathered { fragments, group, .. } = &mut *self.state.lock();
        fragments.0.entry((*group, name.to_owned())).or_default().note.extend_from_slice(bytes);
    }
}
