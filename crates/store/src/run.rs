//! Sorted runs: the one form that pairs take in memory, in a spill and in a checkpoint.
//!
//! A run is immutable. It is divided by keys and never by ranks, so any number of nodes can read
//! it. Each of its records says which *unit* of work made it, a map task or a reduced group, and a
//! [`Piece`] is a run together with the units that count. That is how the output of a failed,
//! duplicate or outdated attempt is left out without rewriting anything.

mod block;
mod builder;
mod cursor;
mod folder;
mod key_set;
mod keys;
mod large;
mod linked;
mod merge;
mod pool;
mod record;
mod rot;
mod sketch;
mod slab;
mod slices;
mod sorter;
mod stored;
#[cfg(test)]
mod tests;
mod traffic;
mod varint;
mod writer;

use std::sync::Arc;

pub use block::{BLOCK_BYTES, BlockPacker, MAX_BLOCK_BYTES};
use bytes::Bytes;
pub use folder::{
    Appender, Error, Extent, Flaw, Folder, MARKER, Medium, OwnedFile, Reader, open_to_write,
};
pub use key_set::KeySet;
pub use keys::{KeyList, KeyRange, KeyReader, KeyWriter};
pub use large::{LargeWriter, Resolved, each_fragment, is_large};
pub use linked::{LinkedPairs, TakePair, Unpacker};
pub use merge::{Merge, MergeLimits};
pub use pool::{Pool, Reservation};
pub use record::Record;
pub use rot::MAX_UNREADABLE;
pub use sketch::{Resolution, Sketch};
pub use slab::Slab;
pub use slices::Slices;
pub use sorter::{Sorter, Ties};
pub use stored::{Index, StoredRun};
pub use traffic::Traffic;

use crate::ranges::RangeSet;

/// The records of a run that count.
#[derive(Clone)]
pub struct Piece {
    /// The run.
    pub run: Run,
    /// Records of any other unit are skipped.
    pub units: RangeSet,
}

/// A handle on a sorted run, cheap to clone.
#[derive(Clone)]
pub enum Run {
    /// In this process.
    Memory(Arc<MemoryRun>),
    /// On shared storage.
    Stored {
        /// Where it lies.
        run: StoredRun,
        /// Its index, if that was worth keeping in memory.
        index: Option<Arc<Index>>,
        /// Keeps a spill's file from being deleted.
        owner: Option<Arc<OwnedFile>>,
    },
}

/// A run in memory, which is charged to a pool until its last reader lets go.
pub struct MemoryRun {
    blocks: Vec<Bytes>,
    bytes: u64,
    /// No key of the run has a higher one.
    last_prefix: record::Prefix,
    /// Nothing if the run was not sorted here.
    sketch: Option<Sketch>,
    _reservation: Option<Reservation>,
}

impl MemoryRun {
    /// The memory that it takes, with its sketch and its handles.
    pub fn footprint(&self) -> usize {
        let sketch = self.sketch.as_ref().map_or(0, Sketch::bytes);
        self.bytes as usize + sketch + size_of_val(&*self.blocks) + 1024
    }

    /// A handle on it, which keeps the reservation for as long as the run is read.
    pub fn share(self, reservation: Reservation) -> Run {
        Run::Memory(Arc::new(Self { _reservation: Some(reservation), ..self }))
    }

    fn new(blocks: Vec<Bytes>, sketch: Option<Sketch>) -> Self {
        let bytes = blocks.iter().map(|block| block.len() as u64).sum();
        Self { blocks, bytes, last_prefix: record::Prefix::END, sketch, _reservation: None }
    }

    fn sketch(&self) -> Sketch {
        let first_keys = self.blocks.iter().map(|it| (block::first_key(it), it.len() as u64));
        self.sketch.clone().unwrap_or_else(|| first_keys.collect())
    }
}

impl Piece {
    /// A run whose records all count.
    pub fn whole(run: Run) -> Self {
        Self { run, units: RangeSet::from(0..u64::MAX) }
    }
}

impl Run {
    /// Blocks that [`BlockPacker`]s made, here or on another node. Those of one packer must be in
    /// its order, and no two packers may have had keys of the same range. The blocks are the
    /// caller's to account for.
    pub fn from_blocks(mut blocks: Vec<Bytes>) -> Self {
        blocks.sort_by(|a, b| block::first_key(a).cmp(block::first_key(b)));
        Self::Memory(Arc::new(MemoryRun::new(blocks, None)))
    }

    /// A run that a commit record names.
    pub fn saved(run: StoredRun) -> Self {
        Self::Stored { run, index: None, owner: None }
    }

    /// The size of its records.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Memory(run) => run.bytes,
            Self::Stored { run, .. } => run.bytes,
        }
    }

    /// Whether it takes memory that a spill would free.
    pub fn in_memory(&self) -> bool {
        matches!(self, Self::Memory(_))
    }

    /// If this is the last handle on a run in memory, ends its reservation and gives its blocks.
    pub fn into_blocks(self) -> Option<Vec<Bytes>> {
        let Self::Memory(run) = self else { return None };
        Arc::into_inner(run).map(|run| run.blocks)
    }

    /// Whether both are handles on one run in memory.
    pub fn shares_memory_with(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Memory(ours), Self::Memory(theirs)) if Arc::ptr_eq(ours, theirs))
    }

    /// Whether its [sketch](Self::sketch) was drawn from its records, and not only from its blocks.
    pub fn has_sketch(&self) -> bool {
        !matches!(self, Self::Memory(run) if run.sketch.is_none())
    }

    /// A sample of its keys, by weight.
    pub fn sketch(&self, folder: &Folder) -> Result<Sketch, Error> {
        match self {
            Self::Memory(run) => Ok(run.sketch()),
            Self::Stored { run, index, .. } => Ok(run.index(index, folder)?.sketch.clone()),
        }
    }
}
