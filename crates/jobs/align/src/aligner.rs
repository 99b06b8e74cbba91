//! A batch of reads in, their alignments out.

use crate::{
    Alignments, Hit, Index, InsertSize, Method, Query, Sensitivity, Simd, fast, index::Tables,
    lean, minibwa,
};

/// Aligns reads on one thread.
pub struct Aligner<'a> {
    index: &'a Index,
    aligners: Aligners<'a>,
}

/// One for each [`IndexKind`](crate::IndexKind).
enum Aligners<'a> {
    Both(fast::Aligner<'a>, minibwa::Aligner<'a>),
    Minibwa(minibwa::Aligner<'a>),
    Lean(lean::Aligner<'a>),
}

impl<'a> Aligner<'a> {
    /// An aligner that uses all that `index` has.
    pub fn new(index: &'a Index, simd: Simd) -> Self {
        let (genome, alt) = (index.genome(), &index.alt);
        let reference = |seeds| fast::Reference {
            table: fast::SeedFile::table(seeds),
            genome,
            alt,
            ordinary: &index.ordinary,
            arrays: &index.arrays,
            simd,
        };
        let general = |fm_index| minibwa::Aligner::new(fm_index, alt, genome);
        let aligners = match &index.tables {
            Tables::Both(seeds, fm_index) => {
                Aligners::Both(fast::Aligner::new(reference(seeds), true), general(fm_index))
            }
            Tables::FmIndex(fm_index) => Aligners::Minibwa(general(fm_index)),
            Tables::Seeds(seeds) => Aligners::Lean(lean::Aligner::new(reference(seeds))),
        };
        Self { index, aligners }
    }

    /// Whether a `hit` touches an [array of satellite](Index::arrays_within).
    pub fn is_in_array(&self, hit: &Hit) -> bool {
        hit.quality == 0 && !self.index.arrays_within(hit.start..hit.end).is_empty()
    }

    /// Sets the fast path's sensitivity, which is high at first. Returns what it was.
    pub fn set_sensitivity(&mut self, sensitivity: Sensitivity) -> Sensitivity {
        match &mut self.aligners {
            Aligners::Both(fast, _) | Aligners::Lean(lean::Aligner { fast, .. }) => {
                std::mem::replace(fast.sensitivity(), sensitivity)
            }
            Aligners::Minibwa(_) => Sensitivity::High,
        }
    }

    /// Aligns `reads`. With an insert size, they are pairs, mate after mate.
    pub fn align(&mut self, reads: &[Query], pairs: Option<InsertSize>, out: &mut Alignments) {
        out.reset(reads.len());
        self.place(reads, pairs, out);
        // A few bases may match a mask by chance, and minibwa extends its seeds into one.
        for mask in &self.index.alt.masked {
            for read in 0..reads.len() {
                match out.get(read) {
                    Some(hit) if hit.end <= mask.start || mask.end <= hit.start => {}
                    Some(hit) if hit.start < mask.start => out.confine(read, 0..mask.start as i64),
                    _ => out.confine(read, mask.end as i64..self.index.genome().size() as i64),
                }
            }
        }
        if let Some(table) = self.index.seed_table() {
            out.doubt_where(|position| self.index.arrays.contains(position, &table));
        }
    }

    fn place(&mut self, reads: &[Query], pairs: Option<InsertSize>, out: &mut Alignments) {
        let general = match &mut self.aligners {
            Aligners::Lean(lean) => return lean.align(reads, pairs, out),
            Aligners::Minibwa(general) => general,
            Aligners::Both(fast, general) => {
                fast.align(reads, pairs, out);
                general
            }
        };
        let left = (0..reads.len()).filter(|&read| out.method(read) == Method::Minibwa);
        let (numbers, left): (Vec<_>, Vec<_>) = left.map(|read| (read, reads[read])).unzip();
        general.align(&left, pairs, |read, hit| out.set(numbers[read], hit));
    }
}
