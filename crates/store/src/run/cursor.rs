//! Walking the records of one piece within a range of keys.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use super::{
    Error, Folder, KeyRange, MemoryRun, OwnedFile, Piece, Record, Run,
    block::{BlockDecoder, Place, first_key},
    record::Prefix,
    slab::prefetch,
    stored::BlockReader,
};
use crate::ranges::RangeSet;

/// What each record needs of it lies in its first two cache lines.
#[repr(C, align(64))]
pub(super) struct Cursor {
    /// Of the current record's key, or [`Prefix::END`] when there are no more.
    pub prefix: Prefix,
    decoder: BlockDecoder,
    block: Bytes,
    /// Whether the current record is of one of the `units`.
    counts: bool,
    units: RangeSet,
    blocks: Blocks,
}

enum Blocks {
    Memory { run: Arc<MemoryRun>, unread: Range<usize> },
    Stored { reader: Box<BlockReader>, _owner: Option<Arc<OwnedFile>> },
}

impl Cursor {
    /// A cursor on the first record from `range.from` on. It may go on a little past `range.to`.
    /// Gives nothing if the piece has no such record.
    pub fn open(
        piece: &Piece,
        range: &KeyRange,
        folder: &Folder,
        read_bytes: usize,
    ) -> Result<Option<Self>, Error> {
        let blocks = match &piece.run {
            Run::Memory(run) if run.last_prefix < Prefix::of(&range.from) => return Ok(None),
            Run::Memory(run) => {
                let starts_before = |block: &Bytes| *first_key(block) < *range.from;
                let first = run.blocks.partition_point(starts_before).saturating_sub(1);
                Blocks::Memory { run: run.clone(), unread: first..run.blocks.len() }
            }
            Run::Stored { run, index, owner } => {
                let index = run.index(index, folder)?;
                let blocks = index.blocks_of(range);
                if blocks.is_empty() {
                    return Ok(None);
                }
                let reader = run.open((&index, blocks), folder, read_bytes)?;
                Blocks::Stored { reader: Box::new(reader), _owner: owner.clone() }
            }
        };
        let (prefix, decoder, block) = Default::default();
        let units = piece.units.clone();
        let mut cursor = Self { prefix, decoder, block, blocks, units, counts: false };
        loop {
            cursor.advance()?;
            if cursor.prefix == Prefix::END || range.ends_by(cursor.key()) {
                return Ok(None);
            } else if *cursor.key() >= *range.from {
                return Ok(Some(cursor));
            }
        }
    }

    /// Moves to the next record that counts.
    #[inline]
    pub fn advance(&mut self) -> Result<(), Error> {
        loop {
            if self.decoder.end() == self.block.len() {
                if self.next_block()? {
                    continue;
                }
                self.prefix = Prefix::END;
                return Ok(());
            }
            let Some(changes) = self.decoder.advance(&self.block) else {
                return Err(Error::Malformed);
            };
            // Prefetch the next records. They will be in the cache by the time this cursor is next
            // advanced.
            let end = self.decoder.end();
            [64, 128, 192].into_iter().for_each(|ahead| prefetch(&self.block, end + ahead));
            if changes.has_key() {
                self.prefix = Prefix::of(self.key());
            }
            if changes.has_unit() {
                self.counts = self.units.contains(self.decoder.place.unit);
            }
            if self.counts {
                return Ok(());
            }
        }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.decoder.key(&self.block)
    }

    /// Words whose order never contradicts that of the records: the key's prefix and, if that is the
    /// whole key, the order and the unit.
    #[inline]
    pub fn position(&self) -> [u64; 4] {
        let ([high, low], Place { order, unit, .. }) = (self.prefix.words(), self.decoder.place);
        if self.prefix.is_whole_key() { [high, low, order, unit] } else { [high, low, 0, 0] }
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        self.decoder.record(&self.block)
    }

    #[cold]
    fn next_block(&mut self) -> Result<bool, Error> {
        // Let go first, so that two read buffers are never held at once.
        (self.block, self.decoder) = Default::default();
        (self.prefix, self.counts) = (Prefix::of(&[]), self.units.contains(0));
        let next = match &mut self.blocks {
            Blocks::Memory { run, unread } => unread.next().map(|at| run.blocks[at].clone()),
            Blocks::Stored { reader, .. } => reader.next()?,
        };
        Ok(next.map(|block| self.block = block).is_some())
    }
}
