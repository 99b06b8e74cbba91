//! Walking the records of one piece within a range of keys.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use super::{
    Error, Folder, KeyRange, MemoryRun, OwnedFile, Piece, Record, Run, record::Prefix,
    slab::prefetch, stored::BlockReader,
};
use crate::ranges::RangeSet;

pub(super) struct Cursor {
    /// Of the current record's key, or [`Prefix::END`] when there are no more.
    pub prefix: Prefix,
    head: Head,
    block: Bytes,
    blocks: Blocks,
    units: RangeSet,
}

/// The current record, decoded, as places in its block.
#[derive(Default)]
struct Head {
    start: usize,
    key: Range<usize>,
    end: usize,
    order: u64,
    unit: u64,
    sequence: u64,
    large: bool,
}

enum Blocks {
    Memory { run: Arc<MemoryRun>, unread: Range<usize> },
    Stored { reader: BlockReader, _owner: Option<Arc<OwnedFile>> },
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
            Run::Memory(run) => {
                let starts_before = |block: &Bytes| {
                    Record::decode(&mut &block[..]).is_some_and(|first| *first.key < *range.from)
                };
                let first = run.blocks.partition_point(starts_before).saturating_sub(1);
                Blocks::Memory { run: run.clone(), unread: first..run.blocks.len() }
            }
            Run::Stored { run, index, owner } => {
                let blocks = run.index(index, folder)?.blocks_of(range);
                if blocks.is_empty() {
                    return Ok(None);
                }
                let reader = BlockReader::new(folder.open(&run.file)?, blocks, read_bytes);
                Blocks::Stored { reader, _owner: owner.clone() }
            }
        };
        let (head, units) = (Head::default(), piece.units.clone());
        let mut cursor =
            Self { prefix: Prefix::default(), head, block: Bytes::new(), blocks, units };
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
            let start = self.head.end;
            let mut rest = &self.block[start..];
            if rest.is_empty() {
                if self.next_block()? {
                    continue;
                }
                self.prefix = Prefix::END;
                return Ok(());
            }
            let Some(record) = Record::decode(&mut rest) else { return Err(Error::Malformed) };
            let Record { key, order, unit, sequence, large, value } = record;
            let end = self.block.len() - rest.len();
            // Prefetch the next records. They will be in the cache by the time this cursor is next
            // advanced.
            [64, 128, 192].into_iter().for_each(|ahead| prefetch(&self.block, end + ahead));
            let key_end = end - value.len();
            let key_span = key_end - key.len()..key_end;
            self.head = Head { start, key: key_span, end, order, unit, sequence, large };
            if self.units.contains(unit) {
                self.prefix = Prefix::of(key);
                return Ok(());
            }
        }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.block[self.head.key.clone()]
    }

    /// What orders the records of one key, short of their values.
    #[inline]
    pub fn place(&self) -> (u64, u64, u64) {
        (self.head.order, self.head.unit, self.head.sequence)
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        let Head { order, unit, sequence, large, .. } = self.head;
        let value = &self.block[self.head.key.end..self.head.end];
        Record { key: self.key(), order, unit, sequence, large, value }
    }

    #[inline]
    pub fn encoded(&self) -> &[u8] {
        &self.block[self.head.start..self.head.end]
    }

    #[cold]
    fn next_block(&mut self) -> Result<bool, Error> {
        // Let go first, so that two read buffers are never held at once.
        (self.block, self.head) = (Bytes::new(), Head::default());
        let next = match &mut self.blocks {
            Blocks::Memory { run, unread } => unread.next().map(|at| run.blocks[at].clone()),
            Blocks::Stored { reader, .. } => reader.next()?,
        };
        Ok(next.map(|block| self.block = block).is_some())
    }
}
