//! The fast path: look seeds up in a hash table, and compare reads with the genome by XOR.
//!
//! Any place that matches a window of 32 bases exactly is in the table's list for that window's
//! minimizer. So once the lists of `n` disjoint windows have been checked, every other place differs
//! from the read at least `n` times. For most pairs that is proof enough. For the others, `search`
//! goes on to all their minimizers, rarest first, and looks for each mate beside the other.
//! A pair that still fits poorly may be of a divergent haplotype, so other k-mers are guessed for it.
//!
//! | Module | What it knows |
//! | --- | --- |
//! | `planes`, `minimizer`, `table` | Sequences as bits, and the table's file |
//! | `penalty`, `place`, `extension` | How well a read fits one place, without gaps and with them |
//! | `seeds`, `mate`, `rescue` | Where one read might lie |
//! | `pairing`, `search` | Where the pair lies, how surely, and when to stop looking |

mod extension;
mod mate;
pub mod minimizer;
mod pairing;
mod penalty;
mod place;
mod planes;
mod reference;
mod rescue;
mod search;
mod seeds;
pub mod table;

pub use self::{planes::LONGEST_READ, reference::Reference, table::SeedTable};
use self::{search::Search, seeds::Seeds};
use crate::{Alignments, InsertSize, Query};

/// A look-up waits for memory three times: for the directory, the list, and the genome. Each is
/// prefetched this many reads before it is needed.
const LEAD: usize = 8;

/// Runs the fast path on one thread.
pub struct Aligner<'a> {
    reference: Reference<'a>,
    /// The reads that are on their way through the look-up, by their number modulo its length.
    ring: Box<[Seeds<'a>; 4 * LEAD]>,
    search: Search<'a>,
}

impl<'a> Aligner<'a> {
    pub fn new(reference: Reference<'a>) -> Self {
        Self { reference, ring: Box::default(), search: Search::new(reference) }
    }

    /// One that answers for every read of a length that it takes. Its hits may leave their contigs.
    pub fn without_fallback(reference: Reference<'a>) -> Self {
        let mut this = Self::new(reference);
        this.search.has_fallback = false;
        this
    }

    pub fn set_thorough(&mut self, is_thorough: bool) {
        self.search.is_thorough = is_thorough;
    }

    /// Aligns what it can of `reads`, and marks those in `out` with their method.
    pub fn align(&mut self, reads: &[Query], insert: Option<InsertSize>, out: &mut Alignments) {
        self.reference.simd.specialize(
            #[inline(always)]
            |simd| self.pipeline(Reference { simd, ..self.reference }, reads, insert, out),
        );
    }

    #[inline(always)]
    fn pipeline(
        &mut self,
        reference: Reference<'a>,
        reads: &[Query],
        insert: Option<InsertSize>,
        out: &mut Alignments,
    ) {
        let ring = &mut *self.ring;
        let mates = if insert.is_some() { 2 } else { 1 };
        for step in 0..reads.len() + 3 * LEAD {
            let behind =
                |stages: usize| step.checked_sub(stages * LEAD).filter(|&read| read < reads.len());
            if let Some(read) = behind(0) {
                ring[read % (4 * LEAD)].start(reads[read].bases, reference);
            }
            if let Some(read) = behind(1) {
                ring[read % (4 * LEAD)].find_buckets(reference.table);
            }
            if let Some(read) = behind(2) {
                ring[read % (4 * LEAD)].find_lists(reference.table);
            }
            if let Some(read) =
                behind(3).filter(|read| read % mates == 0 && read + mates <= reads.len())
            {
                let seeds = &mut ring[read % (4 * LEAD)..][..mates];
                if let Some(method) = self.search.run(seeds, reads[read].name, insert) {
                    for mate in 0..mates {
                        out.set_method(read + mate, method);
                        if let Some(hit) = self.search.hit(mate) {
                            out.set(read + mate, hit);
                        }
                    }
                }
            }
        }
    }
}
