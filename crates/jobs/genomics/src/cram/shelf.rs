//! Second mates that wait for their turn in a spool, since a deep pile has too many for the memory.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result};

use super::{
    batch::{Batch, Entry, Slot},
    value::DAMAGED,
};
use crate::spool::Spool;

/// Bundles of mates, each of which has a key that says when it is due.
pub struct Shelf<'a> {
    bundles: Spool<'a>,
    /// The key and the number of each bundle that has not been taken.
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

    pub fn put(&mut self, key: u64, bundle: &[u8]) -> Result<()> {
        self.bundles.push(bundle)?;
        self.waiting.insert((key, self.count));
        self.count += 1;
        Ok(())
    }

    /// Takes the second mates in these `slots` of a batch, which must be sorted. Their keys are their offsets.
    pub fn put_mates(&mut self, batch: &Batch, slots: &[Slot]) -> Result<()> {
        for slots in slots.chunk_by(|a, b| a.offset() == b.offset()) {
            let mut bundle = Vec::new();
            for slot in slots {
                let Entry { start, is_duplicate, .. } = batch.entries[slot.entry()];
                Mate { part: batch.part(slot.entry()), start, is_duplicate }.write(&mut bundle);
            }
            self.put(slots[0].offset(), &bundle)?;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn first_key(&self) -> Option<u64> {
        self.waiting.first().map(|&(key, _)| key)
    }

    /// Hands `take` each mate of the first bundle.
    pub fn take_first_mates(&mut self, mut take: impl FnMut(Mate) -> Result<()>) -> Result<()> {
        self.take_first(|mut bundle| {
            while !bundle.is_empty() {
                take(Mate::read(&mut bundle).context(DAMAGED)?)?;
            }
            Ok(())
        })
    }

    /// Hands `take` the earliest bundle of the least key.
    pub fn take_first(&mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let Some((_, number)) = self.waiting.pop_first() else { return Ok(()) };
        self.bundles.for_each(number..number + 1, |_, bundle| take(bundle))?;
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
