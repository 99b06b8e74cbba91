//! Remembers the molecules of the last few hundred bases.

use crate::read::Molecule;

/// Tells the first read of each molecule from its copies.
///
/// It is a hash table with chains, as in deflate. Entries are numbered as they come, so the oldest are
/// forgotten without a touch to the table.
pub struct Duplicates {
    /// The number of the latest entry with each hash.
    latest: Box<[u16; 1 << HASH_BITS]>,
    /// Each molecule, and the number of the one before it with the same hash.
    entries: Vec<(u64, u16)>,
    /// The number of the first of those.
    first: u16,
    /// So many are from before position `since`, and go next.
    older: usize,
    since: Option<i32>,
}

/// Duplicates start apart by what was trimmed or clipped from them, which is less than this.
const MEMORY_BASES: i32 = 300;
const MEMORY_READS: usize = 14_000;

const HASH_BITS: u32 = 14;

impl Default for Duplicates {
    fn default() -> Self {
        Self { latest: Box::new([0; _]), entries: Vec::new(), first: 1, older: 0, since: None }
    }
}

impl Duplicates {
    /// Whether no earlier read was of `molecule`. Starts must ascend.
    #[inline(always)]
    pub fn is_new(&mut self, start: i32, molecule: Molecule) -> bool {
        self.is_new_id(start, molecule.id())
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        self.forget(self.entries.len());
        self.since = None;
    }

    #[inline(always)]
    fn is_new_id(&mut self, start: i32, id: u64) -> bool {
        let since = *self.since.get_or_insert(start);
        if start > since + MEMORY_BASES || self.entries.len() >= self.older + MEMORY_READS {
            self.forget(self.older);
            self.since = Some(start);
        }
        let hash = (id ^ id >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - HASH_BITS);
        let latest = &mut self.latest[hash as usize];
        // A chain only leads backwards, even once the numbers have wrapped round.
        let (mut earlier, mut number, mut is_new) = (&self.entries[..], *latest, true);
        while is_new
            && let index = usize::from(number.wrapping_sub(self.first))
            && let Some(&(other, previous)) = earlier.get(index)
        {
            (earlier, number, is_new) = (&earlier[..index], previous, other != id);
        }
        if is_new || earlier.len() < self.older {
            let number = self.first.wrapping_add(self.entries.len() as u16);
            self.entries.push((id, std::mem::replace(latest, number)));
        }
        is_new
    }

    /// Drops so many `entries`. The others then count as older.
    fn forget(&mut self, entries: usize) {
        self.entries.drain(..entries);
        (self.first, self.older) = (self.first.wrapping_add(entries as u16), self.entries.len());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn a_copy_nearby_is_found_and_one_far_back_is_forgotten_even_as_numbers_wrap() {
        let mut duplicates = Duplicates { first: u16::MAX - 5000, ..Duplicates::default() };
        let (mut rng, mut seen) = (fastrand::Rng::with_seed(1), HashMap::new());
        for start in (0..100_000).map(|read| read / 20) {
            let id = rng.u64(..20_000);
            let is_new = duplicates.is_new_id(start, id);
            let distance = seen.insert(id, start).map_or(i32::MAX, |last| start - last);
            assert!(if is_new { distance > MEMORY_BASES } else { distance < 2 * MEMORY_BASES + 2 });
        }
    }
}
