//! The fast path without minibwa behind it, which must make do with what it would have left.
//!
//! | What minibwa would get | What happens instead |
//! | --- | --- |
//! | A read that is too long | Its end is clipped |
//! | A read that is too short | It is unmapped, and its mate is aligned alone |
//! | A read that runs off its contig | It is clipped there |
//! | A gap of 64 bases or more | The read is clipped there, for the caller to assemble |
//! | A read that only an ALT contig has | It is unmapped |

use std::ops::Range;

use crate::{
    Alignments, Genome, Hit, InsertSize, Method, Query,
    fast::{self, LONGEST_READ},
};

/// Aligns reads on one thread.
pub struct Aligner<'a> {
    pub fast: fast::Aligner<'a>,
    genome: &'a Genome,
    /// What the fast path made of a batch, and of the reads in it whose mates were too short.
    batch: Alignments,
    singles: Alignments,
}

impl<'a> Aligner<'a> {
    pub fn new(reference: fast::Reference<'a>) -> Self {
        let (batch, singles) = Default::default();
        let fast = fast::Aligner::new(reference, false);
        Self { fast, genome: reference.genome, batch, singles }
    }

    /// Aligns `reads`, for which `out` has been reset.
    pub fn align(&mut self, reads: &[Query], pairs: Option<InsertSize>, out: &mut Alignments) {
        let cut: Vec<_> = reads
            .iter()
            .map(|read| Query { bases: &read.bases[..read.bases.len().min(LONGEST_READ)], ..*read })
            .collect();
        self.batch.reset(cut.len());
        self.fast.align(&cut, pairs, &mut self.batch);
        let left = (0..cut.len()).filter(|&read| self.batch.method(read) == Method::Minibwa);
        let (numbers, left): (Vec<_>, Vec<_>) = left.map(|read| (read, cut[read])).unzip();
        self.singles.reset(left.len());
        self.fast.align(&left, None, &mut self.singles);
        for (single, &read) in numbers.iter().enumerate() {
            self.batch.methods[read] = Method::Search;
            self.singles.get(single).into_iter().for_each(|hit| self.batch.set(read, hit));
        }

        for read in 0..reads.len() {
            out.methods[read] = self.batch.method(read);
            let Some(mut hit) = self.batch.get(read) else { continue };
            hit.clipped[usize::from(!hit.reverse)] +=
                (reads[read].bases.len() - cut[read].bases.len()) as u32;
            let contig = contig_of(&hit, self.genome);
            let mate = self.batch.get(read ^ 1).filter(|_| hit.proper);
            hit.proper = mate.is_some_and(|mate| contig.contains(&middle(&mate)));
            out.set(read, hit);
            out.confine(read, contig);
        }
    }
}

/// The fast path's hits may start before the genome, and so have wrapped round.
fn middle(hit: &Hit) -> i64 {
    (hit.start as i64).midpoint(hit.end as i64)
}

/// The positions of the contig that has most of `hit`.
fn contig_of(hit: &Hit, genome: &Genome) -> Range<i64> {
    let span = genome.contig_at(middle(hit).clamp(0, genome.size() as i64 - 1) as u64).span;
    span.start as i64..span.end as i64
}
