//! Sorted runs: the one form that pairs take in memory, in a spill and in a checkpoint.
//!
//! A run is immutable. It is divided by keys and never by ranks, so any number of nodes can read
//! it. Each of its records says which *unit* of work made it, a map task or a reduced group, and a
//! [`Piece`] is a run together with the units that count. That is how the output of a failed,
//! duplicate or outdated attempt is left out without rewriting anything.

mod builder;
mod cursor;
mod folder;
mod keys;
mod large;
mod merge;
mod pool;
mod record;
mod sketch;
mod slab;
mod sorter;
mod stored;
#[cfg(test)]
mod tests;
mod varint;

use std::sync::Arc;

pub use builder::{BLOCK_BYTES, BlockPacker, MAX_BLOCK_BYTES};
use bytes::Bytes;
pub use folder::{
    Appender, Error, Extent, Flaw, Folder, MARKER, Medium, OwnedFile, Reader, Traffic,
    open_to_write,
};
pub use keys::{KeyList, KeyRange, KeyReader, KeyWriter};
pub use large::{LargeWriter, Resolved};
pub use merge::{Encoded, Merge, MergeLimits};
pub use pool::{Pool, Reservation};
pub use record::Record;
pub use sketch::{Resolution, Sketch};
pub use slab::Slab;
pub use sorter::Sorter;
pub use stored::{Index, StoredRun};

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
    sketch: Sketch,
    _reservation: Option<Reservation>,
}

impl MemoryRun {
    fn of(blocks: Vec<Bytes>, sketch: Sketch, reservation: Option<Reservation>) -> Run {
        let bytes = blocks.iter().map(|block| block.len() as u64).sum();
        Run::Memory(Arc::new(Self { blocks, bytes, sketch, _reservation: reservation }))
    }
}

impl Piece {
    /// A run whose records all count.
    pub fn whole(run: Run) -> Self {
        Self { run, units: RangeSet::from(0..u64::MAX) }
    }
}

impl Run {
    /// Blocks that a [`BlockPacker`] made, here or on another node. They have no sketch, and are
    /// the caller's to account for.
    pub fn from_blocks(blocks: Vec<Bytes>) -> Self {
        MemoryRun::of(blocks, Sketch::default(), None)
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

    /// Whether both are handles on one run in memory.
    pub fn shares_memory_with(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Memory(ours), Self::Memory(theirs)) if Arc::ptr_eq(ours, theirs))
    }

    /// A sample of its keys, by weight.
    pub fn sketch(&self, folder: &Folder) -> Result<Sketch, Error> {
        match self {
            Self::Memory(run) => Ok(run.sketch.clone()),
            Self::Stored { run, index, .. } => Ok(run.index(index, folder)?.sketch.clone()),
        }
    }
}
