//! The fast path: look seeds up in a hash table, and compare reads with the genome by XOR.
//!
//! Any place that matches a window of 32 bases exactly is in the table's list for that window's
//! minimizer. Most pairs are `plain`: two such lists have one place each, and the pair fits there.
//! For the others, `search` goes on to all their minimizers, rarest first, and looks for each mate
//! beside the other.
//! A pair that still fits poorly may be of a divergent haplotype, so other k-mers are guessed for it.
//!
//! | Module | What it knows |
//! | --- | --- |
//! | `planes`, `minimizer`, `table` | Sequences as bits, and the table's file |
//! | `penalty`, `place`, `extension`, `gaps` | How well a read fits one place, without gaps and with them |
//! | `seeds`, `lookup`, `queues`, `rescue` | Where one read might lie |
//! | `candidate`, `mate`, `findings` | Which of those places matter |
//! | `arrays` | Where no effort would tell a read's place |
//! | `plain`, `pairing`, `search` | Where the pair lies, how surely, and when to stop looking |

mod arrays;
mod candidate;
mod extension;
mod findings;
mod gaps;
mod lookup;
mod mate;
pub mod minimizer;
mod pairing;
mod penalty;
mod place;
mod plain;
pub mod planes;
mod queues;
mod reference;
mod rescue;
mod search;
mod seeds;
pub mod table;

pub use self::{
    arrays::Arrays,
    penalty::{MATCH, MISMATCH},
    planes::LONGEST_READ,
    reference::{Ordinary, Reference},
    table::SeedFile,
};
use self::{
    candidate::Candidates, lookup::Lookup, plain::Lack, search::Search, seeds::Seeds,
    table::SeedTable,
};
use crate::{Alignments, InsertSize, Method, Query, Sensitivity};

/// So many reads go through the table together.
const GROUP: usize = 128;

/// Each wave looks up more windows of the pairs that are left: those whose bits are set here.
const WAVES: [u64; 4] = [0b001, 0b100, 0b010, !0b111];

/// Runs the fast path on one thread.
pub struct Aligner<'a> {
    reference: Reference<'a>,
    group: Box<Group<'a>>,
}

/// Some reads on their way through the fast path.
#[derive(Default)]
struct Group<'a> {
    reads: Vec<Seeds<'a>>,
    /// The numbers of those that have no place yet, and why their pairs have none.
    pending: Vec<(usize, Lack)>,
    /// Positions to prefetch.
    origins: Vec<i64>,
    lookup: Lookup,
    candidates: Candidates,
    search: Search,
}

impl<'a> Aligner<'a> {
    /// Unless it `has_fallback`, it answers for every read of a length that it takes, and its hits may
    /// leave their contigs.
    pub fn new(reference: Reference<'a>, has_fallback: bool) -> Self {
        let mut group = Box::<Group>::default();
        group.reads.resize_with(GROUP, Seeds::default);
        group.search.has_fallback = has_fallback;
        Self { reference, group }
    }

    pub fn sensitivity(&mut self) -> &mut Sensitivity {
        &mut self.group.search.sensitivity
    }

    /// Aligns what it can of `reads`, and marks those in `out` with their method.
    pub fn align(&mut self, reads: &[Query], insert: Option<InsertSize>, out: &mut Alignments) {
        self.reference.simd.specialize(
            #[inline(always)]
            |simd| {
                let reference = Reference { simd, ..self.reference };
                for (number, group) in reads.chunks(GROUP).enumerate() {
                    self.group.align(group, insert, &reference, (out, number * GROUP));
                }
            },
        );
    }
}

impl<'a> Group<'a> {
    /// Aligns `queries`, as the reads from number `first` on.
    #[inline(always)]
    fn align(
        &mut self,
        queries: &[Query],
        insert: Option<InsertSize>,
        reference: &Reference<'a>,
        (out, first): (&mut Alignments, usize),
    ) {
        let mates = 1 + usize::from(insert.is_some());
        for (read, query) in self.reads.iter_mut().zip(queries) {
            read.start(query.bases, reference.simd);
        }
        self.pending.clear();
        self.pending.extend((0..queries.len() / mates * mates).map(|read| (read, Lack::Seeds)));
        for windows in WAVES {
            let numbers = self.pending.iter().map(|&(read, _)| read);
            self.lookup.add_windows(&mut self.reads, numbers, windows, reference);
            if let Some(insert) = insert {
                self.place_plain_pairs(insert, reference, (out, first));
            }
        }
        self.prefetch_short_lists(&reference.table);
        for &(read, _) in &self.pending {
            queries[read].qualities.clone_into(&mut self.reads[read].qualities);
        }
        for &(read, _) in self.pending.iter().step_by(mates) {
            // The mate of a read that failed is sought alone.
            let is_dark = |mate: usize| usize::from(self.reads[read + mate].strands[0].is_dark());
            let lit = read + is_dark(0)..read + mates - is_dark(mates - 1);
            let (insert, name) = (insert.filter(|_| lit.len() == mates), queries[read].name);
            let method = match self.reads.get_mut(lit.clone()) {
                Some(reads @ [_, ..]) => self.search.run(reads, name, insert, reference),
                _ => Some(Method::Search),
            };
            let Some(method) = method else { continue };
            out.methods[first + read..][..mates].fill(method);
            for (mate, read) in lit.enumerate() {
                self.search.report(mate, &self.reads[read], reference, (out, first + read));
            }
        }
    }

    /// Places the pending pairs that their seeds so far show to be plain.
    #[inline(always)]
    fn place_plain_pairs(
        &mut self,
        insert: InsertSize,
        reference: &Reference,
        (out, first): (&mut Alignments, usize),
    ) {
        self.origins.clear();
        for [(read, _), _] in self.pending.as_chunks().0 {
            plain::add_origins(&self.reads[*read..][..2], insert, &mut self.origins);
        }
        reference.table.prefetch_planes(self.origins.iter().copied());

        let (pairs, mut left) = (self.pending.as_chunks_mut().0, 0);
        for index in 0..pairs.len() {
            let [(read, lack), _] = pairs[index];
            let (reads, out) = (&self.reads[read..][..2], (&mut *out, first + read));
            let placed = match lack {
                Lack::Seeds => plain::place(reads, insert, reference, &mut self.candidates, out),
                Lack::Fit => Err(lack),
            };
            if let Err(lack) = placed {
                pairs[left] = [(read, lack), (read + 1, lack)];
                left += 1;
            }
        }
        self.pending.truncate(2 * left);
    }

    /// Prefetches the places that the first round of each search will check.
    #[inline(always)]
    fn prefetch_short_lists(&mut self, table: &SeedTable) {
        self.origins.clear();
        for read in self.pending.iter().map(|&(read, _)| &self.reads[read]) {
            for seed in read.seeds.iter().filter(|seed| seed.list.len() <= 2) {
                for entry in seed.list {
                    self.origins.push(seed.diagonal(entry, read.len()).origin);
                }
            }
        }
        table.prefetch_planes(self.origins.iter().copied());
    }
}
