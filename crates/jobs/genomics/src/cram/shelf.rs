//! Second mates that wait for their turn outside the backlog, since a deep pile has too many for its memory.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result};

use super::{
    batch::{Batch, Entry, Slot},
    value::DAMAGED,
};
use crate::spool::Spool;

/// Mates in bundles, each of which has some that start at one offset.
pub struct Shelf<'a> {
    bundles: Spool<'a>,
    /// The offset and the number of each bundle that has not been taken.
    waiting: BTreeSet<(u64, usize)>,
    count: usize,
}

/// The second record of a value that has been judged.
pub struct Mate<'a> {
    pub part: &'a [u8],
    pub start: u64,
    pub is_duplicate: bool,
}

impl<'a> Shelf<'a> {
    /// Holds about `memory_limit`, and spills into `folder`.
    pub fn new(memory_limit: usize, folder: &'a Path) -> Self {
        Self { bundles: Spool::new(memory_limit, folder), waiting: BTreeSet::new(), count: 0 }
    }

    /// Takes the second mates in these `slots` of a batch, which must be sorted.
    pub fn put(&mut self, batch: &Batch, slots: &[Slot]) -> Result<()> {
        for slots in slots.chunk_by(|a, b| a.offset() == b.offset()) {
            let mut bundle = Vec::new();
            for slot in slots {
                let Entry { start, is_duplicate, .. } = batch.entries[slot.entry()];
                Mate { part: batch.part(slot.entry()), start, is_duplicate }.write(&mut bundle);
            }
            self.bundles.push(&bundle)?;
            self.waiting.insert((slots[0].offset(), self.count));
            self.count += 1;
        }
        Ok(())
    }

    /// Where the first mates start.
    #[inline(always)]
    pub fn first_offset(&self) -> Option<u64> {
        self.waiting.first().map(|&(offset, _)| offset)
    }

    /// Hands `take` each mate of the first bundle.
    pub fn take_first(&mut self, mut take: impl FnMut(Mate) -> Result<()>) -> Result<()> {
        let Some((_, number)) = self.waiting.pop_first() else { return Ok(()) };
        self.bundles.for_each(number..number + 1, |_, mut bundle| {
            while !bundle.is_empty() {
                take(Mate::read(&mut bundle).context(DAMAGED)?)?;
            }
            Ok(())
        })?;
        if self.waiting.is_empty() {
            self.bundles.clear();
            self.count = 0;
        }
        Ok(())
    }
}

impl<'a> Mate<'a> {
    fn write(&self, bundle: &mut Vec<u8>) {
        bundle.extend(self.start.to_le_bytes());
        bundle.extend((self.part.len() as u32).to_le_bytes());
        bundle.push(self.is_duplicate.into());
        bundle.extend(self.part);
    }

    fn read(bundle: &mut &'a [u8]) -> Option<Self> {
        let start = u64::from_le_bytes(bundle.split_off(..8)?.try_into().ok()?);
        let length = u32::from_le_bytes(bundle.split_off(..4)?.try_into().ok()?);
        let is_duplicate = *bundle.split_off_first()? != 0;
        Some(Self { part: bundle.split_off(..length as usize)?, start, is_duplicate })
    }
}
