//! A batch of reads in, their alignments out.

use crate::{Alignments, Index, InsertSize, Method, Query, Simd, fast, minibwa};

/// Aligns reads on one thread.
pub struct Aligner<'a> {
    fast: Option<fast::Aligner<'a>>,
    general: minibwa::Aligner<'a>,
}

impl<'a> Aligner<'a> {
    /// An aligner that uses the fast path if `index` has one.
    pub fn new(index: &'a Index, simd: Simd) -> Self {
        let fast = |table| {
            fast::Aligner::new(fast::Reference {
                table,
                genome: index.genome(),
                alt: &index.alt,
                simd,
            })
        };
        Self { fast: index.seeds.as_ref().map(fast), ..Self::without_fast_path(index) }
    }

    /// An aligner that gives every read to minibwa.
    pub fn without_fast_path(index: &'a Index) -> Self {
        Self { fast: None, general: minibwa::Aligner::new(&index.fm_index, &index.alt) }
    }

    /// Sets whether a pair that is found nowhere gets the most sensitive search, as it does at first.
    /// That is worth its price only if few reads are foreign to the genome.
    pub fn set_thorough(&mut self, is_thorough: bool) {
        self.fast.iter_mut().for_each(|fast| fast.set_thorough(is_thorough));
    }

    /// Aligns `reads`. With an insert size, they are pairs, mate after mate.
    pub fn align(&mut self, reads: &[Query], pairs: Option<InsertSize>, out: &mut Alignments) {
        out.reset(reads.len());
        if let Some(fast) = &mut self.fast {
            fast.align(reads, pairs, out);
        }
        let left = (0..reads.len()).filter(|&read| out.method(read) == Method::Minibwa);
        let (numbers, left): (Vec<_>, Vec<_>) = left.map(|read| (read, reads[read])).unzip();
        self.general.align(&left, pairs, |read, hit| out.set(numbers[read], hit));
    }
}
