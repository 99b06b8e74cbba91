//! Holds a bin's records back until they can be sorted, and are known to be duplicates or not.
//!
//! Where a batch ends depends on the values alone, and it is encoded without regard to any other. So
//! the file is the same however many threads encode it.

use anyhow::{Context, Result};

use super::{
    batch::{Batch, Entry, Slot},
    duplicates::{self, Candidate, Rivals},
    shelf::{Mate, Shelf},
    value::{DAMAGED, Records},
    verbatim::Head,
};
use crate::read::Rank;

/// A batch is cut when any of these has been added since the last.
const MOST: Load = Load { records: 20_000, bases: 3 << 20, bytes: 2 << 20 };

/// If the second mates that start after all values so far take more than this, they are shelved.
const MOST_BYTES_AHEAD: usize = 2 << 20;

/// The records that are in no batch yet.
#[derive(Default)]
pub struct Backlog {
    held: Batch,
    rivals: Rivals,
    /// The entries that have yet to be judged, in order.
    unjudged: std::collections::VecDeque<(usize, Candidate)>,
    added: Load,
}

#[derive(Default)]
struct Load {
    records: usize,
    bases: u32,
    bytes: usize,
}

impl Backlog {
    /// Starts on a bin whose records start from `origin` on.
    pub fn begin(&mut self, origin: u64) {
        self.held.clear(origin);
        self.rivals.clear();
        self.unjudged.clear();
        self.added = Load::default();
    }

    /// Takes the bid of a read that is elsewhere, or is yet to come.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        self.rivals.add(candidate, false);
    }

    /// Takes the file's `part` of a value, which holds these `records`. They have a `rank` if duplicates are flagged.
    #[inline(always)]
    pub fn add(&mut self, part: &[u8], records: &Records, rank: Option<Rank>) {
        let start = records.placements[0].start;
        // In a deep pile an entry is judged before it can be forgotten.
        let oldest = self.held.entries.len().saturating_sub(duplicates::MEMORY.molecules / 3);
        self.judge_while(|number, it| {
            number < oldest || it.start + duplicates::LONGEST_WAIT < start
        });
        self.rivals.offset = (start - self.held.origin) as i32;

        if let Some(rank) = rank
            && let Some(candidate) = Candidate::of(records, 0, rank)
        {
            self.unjudged.push_back((self.held.entries.len(), candidate));
            self.rivals.add(candidate, records.has_both());
        }
        let entry = self.held.push(part, start, false);
        for which in 0..1 + usize::from(records.has_both()) {
            let placement = &records.placements[which];
            self.held.slots.push(Slot::new(placement.start - self.held.origin, entry, which));
            self.held.longest_span = self.held.longest_span.max(placement.span);
            self.added.records += 1;
            self.added.bases += placement.length;
        }
        self.added.bytes += part.len();
    }

    /// Takes a `part` that is a copy with this `head`.
    pub fn add_copy(&mut self, part: &[u8], start: u64, head: &Head) {
        let (entry, offset) = (self.held.push(part, start, false), start - self.held.origin);
        self.rivals.offset = offset as i32;
        self.held.slots.push(Slot::new(offset, entry, 0));
        self.held.longest_span = self.held.longest_span.max(head.span);
        self.added.records += 1;
        self.added.bases += head.length;
        self.added.bytes += part.len();
    }

    /// Takes back some shelved mates, if any start no later than `start`.
    #[inline(always)]
    pub fn take_back(&mut self, shelf: &mut Shelf, start: u64) -> Result<bool> {
        let due = shelf.first_key().filter(|offset| self.held.origin + offset <= start);
        let Some(offset) = due else { return Ok(false) };
        self.rivals.offset = offset as i32;
        shelf.take_first_mates(|Mate { part, start, is_duplicate }| {
            let entry = self.held.push(part, start, is_duplicate);
            self.held.slots.push(Slot::new(offset, entry, 1));
            self.added.records += 1;
            self.added.bases += Records::read(part, start).context(DAMAGED)?.placements[1].length;
            self.added.bytes += part.len();
            Ok(())
        })?;
        Ok(true)
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        let Load { records, bases, bytes } = self.added;
        records >= MOST.records || bases >= MOST.bases || bytes >= MOST.bytes
    }

    /// Replaces `batch` with the first records, or with all if no value is to come.
    ///
    /// In a pile of over 10,000 reads or so, some go before their last rivals can have come. So some
    /// duplicates are left unflagged there, and the memory is bounded.
    pub fn cut(&mut self, is_last: bool, batch: &mut Batch, shelf: &mut Shelf) -> Result<()> {
        // No value that is still to come starts before this offset.
        let (slots, offset) = (&mut self.held.slots, self.rivals.offset as u64);
        radsort::sort_by_key(slots, |slot| slot.offset() as u32);
        let before = |end: u64| slots.partition_point(|slot| slot.offset() < end);
        let settled = before(offset.saturating_sub(duplicates::LONGEST_WAIT));
        let count = match is_last {
            true => slots.len(),
            false => settled.max(before(offset + 1) * 2 / 3),
        };
        let last_entry = slots[..count].iter().map(|slot| slot.entry()).max();
        self.judge_while(|number, _| Some(number) <= last_entry);

        batch.clear(self.held.origin);
        std::mem::swap(batch, &mut self.held);
        shelve_if_many(batch, count, offset, shelf)?;
        self.keep_rest(batch, count);
        self.added = Load::default();
        Ok(())
    }

    /// Takes back all but the first `count` records of `batch`.
    fn keep_rest(&mut self, batch: &mut Batch, count: usize) {
        let rest = &mut batch.slots[count..];
        rest.sort_unstable_by_key(|slot| (slot.entry(), slot.which()));
        let mut unjudged = self.unjudged.iter_mut().map(|(entry, _)| entry).peekable();
        for slots in batch.slots[count..].chunk_by(|a, b| a.entry() == b.entry()) {
            let old = slots[0].entry();
            let Entry { start, is_duplicate, .. } = batch.entries[old];
            let new = self.held.push(batch.part(old), start, is_duplicate);
            self.held.slots.extend(slots.iter().map(|it| Slot::new(it.offset(), new, it.which())));
            if let Some(entry) = unjudged.next_if(|entry| **entry == old) {
                *entry = new;
            }
        }
        self.held.longest_span = batch.longest_span;
        batch.slots.truncate(count);
    }

    #[inline(always)]
    fn judge_while(&mut self, is_due: impl Fn(usize, &Entry) -> bool) {
        let entries = &mut self.held.entries;
        while let Some((number, bid)) =
            self.unjudged.pop_front_if(|(number, _)| is_due(*number, &entries[*number]))
        {
            entries[number].is_duplicate = self.rivals.have_beaten(bid);
        }
    }
}

/// Moves to the `shelf` the records of a batch that start after `offset`, and whose first mates are among its
/// first `count` or in an earlier batch. Their entries have been judged.
fn shelve_if_many(batch: &mut Batch, count: usize, offset: u64, shelf: &mut Shelf) -> Result<()> {
    let bytes = |slots: &[Slot]| slots.iter().map(|it| batch.part(it.entry()).len()).sum::<usize>();
    let rest = &batch.slots[count..];
    let (behind, ahead) = rest.split_at(rest.partition_point(|slot| slot.offset() <= offset));
    if bytes(ahead) <= MOST_BYTES_AHEAD {
        return Ok(());
    }
    let first_whole = behind.iter().filter(|it| it.which() == 0).map(|it| it.entry()).min();
    let (mut alone, whole): (Vec<Slot>, Vec<Slot>) =
        ahead.iter().partition(|slot| first_whole.is_none_or(|first| slot.entry() < first));
    alone.sort_unstable();
    shelf.put_mates(batch, &alone)?;
    batch.slots.truncate(count + behind.len());
    batch.slots.extend(whole);
    Ok(())
}
