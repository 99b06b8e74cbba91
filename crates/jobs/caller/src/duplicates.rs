//! Tells the reads that stand for their molecules from their copies.

use crate::read::{Envelope, Mate, Rank};

/// Judges one region's reads. As in a CRAM file's flags, fragments are copies if they have the same two ends,
/// and a read without a mate is also a copy of any pair that starts as it does.
pub struct Duplicates {
    /// By molecule, and by each end of a pair.
    winners: Recent<Winner>,
}

/// The fragment that stands for a molecule: the first to come, and so the best of those that start first.
#[derive(Clone, Copy, Default)]
struct Winner {
    rank: Rank,
    /// A bit for each end of the molecule whose read has come.
    ends: u8,
}

/// What a read is to its molecule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It stands for its end of it.
    New,
    Duplicate,
    /// It begins where its own mate does, on the same strand. It is no duplicate, but adds nothing.
    Echo,
}

const BOTH_ENDS: u8 = 0b11;

impl Default for Duplicates {
    fn default() -> Self {
        // A copy's last read starts within this of the first, wherever some copy's mates can be merged.
        Self { winners: Recent::new(Memory { bases: 600, molecules: 30_000 }) }
    }
}

impl Duplicates {
    /// Reads must come by start, and then best first.
    #[inline(always)]
    pub fn judge(&mut self, start: i32, envelope: Envelope, rank: Rank) -> Standing {
        let (own, mate) = envelope.molecule.ends();
        let Some(mate) = mate else {
            return if self.winners.meet(start, own).0 {
                Standing::New
            } else {
                Standing::Duplicate
            };
        };
        let (is_first, winner) = self.winners.meet(start, own.wrapping_add(mate));
        let is_echo = own == mate && !is_first;
        let ends = if envelope.mate == Mate::Merged {
            BOTH_ENDS
        } else {
            1 << u8::from(own < mate || is_echo)
        };
        if !is_first && (winner.rank != rank || winner.ends & ends != 0) {
            return Standing::Duplicate;
        }
        *winner = Winner { rank, ends: winner.ends | ends };
        self.winners.meet(start, own);
        self.winners.meet(start, mate);
        if is_echo { Standing::Echo } else { Standing::New }
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        self.winners.clear();
    }
}

/// Remembers something of each molecule of the last few hundred bases.
///
/// It is a hash table with chains, as in deflate. Entries are numbered as they come, so the oldest are
/// forgotten without a touch to the table.
pub struct Recent<Note> {
    /// The number of the latest entry with each hash.
    latest: Box<[u16; 1 << HASH_BITS]>,
    /// Each molecule, the number of the one before it with the same hash, and what is noted of it.
    entries: Vec<(u64, u16, Note)>,
    /// The number of the first of those.
    first: u16,
    /// So many are from before position `since`, and go next.
    older: usize,
    since: Option<i32>,
    memory: Memory,
}

/// A molecule is remembered for so many bases after its last read, or until so many others have come.
#[derive(Clone, Copy)]
pub struct Memory {
    /// The bases.
    pub bases: i32,
    /// The others, of which twice as many must fit 16 bits.
    pub molecules: usize,
}

const HASH_BITS: u32 = 14;

impl<Note: Copy + Default> Recent<Note> {
    /// One that has met no molecule.
    pub fn new(memory: Memory) -> Self {
        Self {
            latest: Box::new([0; _]),
            entries: Vec::new(),
            first: 1,
            older: 0,
            since: None,
            memory,
        }
    }

    /// Whether the molecule of this `id` is new, and what its reads have noted of it. Starts must ascend.
    #[inline(always)]
    pub fn meet(&mut self, start: i32, id: u64) -> (bool, &mut Note) {
        let (since, Memory { bases, molecules }) = (*self.since.get_or_insert(start), self.memory);
        if start > since + bases || self.entries.len() >= self.older + molecules {
            self.forget(self.older);
            self.since = Some(start);
        }
        let hash = (id ^ id >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - HASH_BITS);
        let latest = &mut self.latest[hash as usize];
        // A chain only leads backwards, even once the numbers have wrapped round.
        let (mut earlier, mut number, mut is_new) = (&self.entries[..], *latest, true);
        while is_new
            && let index = usize::from(number.wrapping_sub(self.first))
            && let Some(&(other, previous, _)) = earlier.get(index)
        {
            (earlier, number, is_new) = (&earlier[..index], previous, other != id);
        }
        let mut index = earlier.len();
        if is_new || index < self.older {
            let note = if is_new { Note::default() } else { self.entries[index].2 };
            index = self.entries.len();
            let number = self.first.wrapping_add(index as u16);
            self.entries.push((id, std::mem::replace(latest, number), note));
        }
        (is_new, &mut self.entries[index].2)
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        self.forget(self.entries.len());
        self.since = None;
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
        let memory = Memory { bases: 300, molecules: 14_000 };
        let mut duplicates = Recent::<()> { first: u16::MAX - 5000, ..Recent::new(memory) };
        let (mut rng, mut seen) = (fastrand::Rng::with_seed(1), HashMap::new());
        let bases = duplicates.memory.bases;
        for start in (0..100_000).map(|read| read / 20) {
            let id = rng.u64(..20_000);
            let is_new = duplicates.meet(start, id).0;
            let distance = seen.insert(id, start).map_or(i32::MAX, |last| start - last);
            assert!(if is_new { distance > bases } else { distance < 2 * bases + 2 });
        }
    }
}
