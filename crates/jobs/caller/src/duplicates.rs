//! Remembers the molecules of the last few hundred bases.

use std::{
    collections::HashSet,
    hash::{BuildHasherDefault, Hasher},
};

use crate::read::Molecule;

/// Tells the first read of each molecule from its copies.
#[derive(Default)]
pub struct Duplicates {
    recent: Molecules,
    older: Molecules,
    /// Where `recent` was begun.
    since: Option<i32>,
}

impl Duplicates {
    /// Whether no earlier read was of `molecule`. Starts must ascend.
    pub fn is_new(&mut self, start: i32, molecule: Molecule) -> bool {
        let since = *self.since.get_or_insert(start);
        if start > since + MEMORY_BASES || self.recent.len() >= MEMORY_READS {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
            self.since = Some(start);
        }
        let molecule = molecule.id();
        self.recent.insert(molecule) && !self.older.contains(&molecule)
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        self.recent.clear();
        self.older.clear();
        self.since = None;
    }
}

/// Duplicates start apart by what was trimmed or clipped from them, which is less than this.
const MEMORY_BASES: i32 = 300;
const MEMORY_READS: usize = 14_000;

type Molecules = HashSet<u64, BuildHasherDefault<Spread>>;

/// Spreads every bit of a number over its hash, with one multiplication.
#[derive(Default)]
struct Spread(u64);

impl Hasher for Spread {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, word: u64) {
        let product = u128::from(self.0 ^ word) * 0x9e37_79b9_7f4a_7c15;
        self.0 = (product >> 64) as u64 ^ product as u64;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
