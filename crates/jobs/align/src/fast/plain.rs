//! The straight path, for the many pairs that need no search.
//!
//! Each mate fits without a gap or a clip, and two seeds that the genome has nowhere else lead to the
//! pair. Another place could be the true one only if an error or a variant had made each of those seeds.

use super::{
    candidate::Candidates,
    penalty::{self, DECISIVE, MISMATCH, UNPAIRED},
    place::{Diagonal, Place, may_cluster},
    planes::Bits,
    reference::Reference,
    rescue,
    seeds::Seeds,
};
use crate::{Alignments, Hit, InsertSize, Method, Operation};

/// Why a pair has not been placed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// More seeds may yet show that it is plain.
    Seeds,
    /// It has a gap, a clip, or a mate that is not where it should be.
    Fit,
}

/// One mate on its diagonal.
struct Fit {
    diagonal: Diagonal,
    end: i64,
    mismatches: Bits,
    penalty: i32,
}

/// Adds the `origins` at which [`place`] will probably compare this pair with the genome.
#[inline(always)]
pub fn add_origins(reads: &[Seeds], insert: InsertSize, origins: &mut Vec<i64>) {
    match [reads[0].only_diagonal(), reads[1].only_diagonal()] {
        [Some(one), Some(two)] => origins.extend([one.origin, two.origin]),
        [Some(anchor), None] | [None, Some(anchor)]
            if reads[0].single_seeds + reads[1].single_seeds >= 2 =>
        {
            let (Diagonal { origin, reverse }, len) = (anchor, reads[0].len());
            let start = rescue::origins(origin..origin + len as i64, reverse, len, insert).start;
            origins.extend([start, start + 512, start + 1024]);
        }
        _ => {}
    }
}

/// If this pair is plain, puts it in `out` as the reads from number `first` on.
#[inline(always)]
pub fn place(
    reads: &[Seeds],
    insert: InsertSize,
    reference: &Reference,
    candidates: &mut Candidates,
    (out, first): (&mut Alignments, usize),
) -> Result<(), Lack> {
    if reads[0].single_seeds + reads[1].single_seeds < 2 {
        return Err(Lack::Seeds);
    }
    let fits = match [Fit::by_seeds(&reads[0], reference)?, Fit::by_seeds(&reads[1], reference)?] {
        [Some(one), Some(two)] => [one, two],
        [None, None] => return Err(Lack::Seeds),
        [one, two] => {
            let sought = usize::from(one.is_some());
            let (anchor, read) = (one.or(two).ok_or(Lack::Seeds)?, &reads[sought]);
            if reads[1 - sought].single_seeds < 2 || read.len() == 0 {
                return Err(Lack::Seeds);
            }
            let found = anchor.find_mate(read, insert, reference, candidates).ok_or(Lack::Fit)?;
            if sought == 0 { [found, anchor] } else { [anchor, found] }
        }
    };
    let [one, two] = [fits[0].diagonal, fits[1].diagonal];
    let length = if one.reverse { fits[0].end - two.origin } else { fits[1].end - one.origin };
    let is_likely = penalty::fragment(length, insert).is_some_and(|it| it <= UNPAIRED);
    let span = one.origin.min(two.origin)..fits[0].end.max(fits[1].end);
    if one.reverse == two.reverse || !is_likely || !reference.ordinary.contains(span) {
        return Err(Lack::Fit);
    }

    for (mate, fit) in fits.iter().enumerate() {
        let Diagonal { origin, reverse } = fit.diagonal;
        let (start, end) = (origin as u64, fit.end as u64);
        let cigar = &[Operation::Match((end - start) as u32)];
        let hit = Hit { start, end, clipped: [0; 2], reverse, proper: true, quality: 60, cigar };
        out.methods[first + mate] = Method::Proof;
        out.set(first + mate, hit);
        out.mismatches[first + mate] =
            (!reads[mate].strands[0].has_unknown).then_some(fit.mismatches.0);
    }
    Ok(())
}

impl Fit {
    /// The read where its single seeds lead, if it has enough of them for how well it fits there.
    #[inline(always)]
    fn by_seeds(read: &Seeds, reference: &Reference) -> Result<Option<Self>, Lack> {
        let Some(diagonal) = read.only_diagonal() else { return Ok(None) };
        let fit = Self::new(read, diagonal, reference).ok_or(Lack::Fit)?;
        // Any other place differs in the window of each unique seed. That proof is only asked for if
        // some seed shows a repeat.
        let is_in_repeat = read.unique_seeds < read.windows as i32;
        let allowed = if is_in_repeat { read.unique_seeds - 1 } else { 2 * read.unique_seeds };
        Ok((fit.penalty <= MISMATCH * allowed).then_some(fit))
    }

    /// The mate `read`, if it has just one place beside this, and none elsewhere could do as well.
    #[inline(always)]
    fn find_mate(
        &self,
        read: &Seeds,
        insert: InsertSize,
        reference: &Reference,
        candidates: &mut Candidates,
    ) -> Option<Self> {
        let Diagonal { origin, reverse } = self.diagonal;
        let origins = rescue::origins(origin..self.end, reverse, read.len(), insert);
        let most = DECISIVE + MISMATCH * read.unique_seeds;
        rescue::scan(read, (origins, !reverse), most + DECISIVE, None, reference, candidates);
        let mut found = candidates.best_first();
        let fit = Self::new(read, found.next()?.diagonal, reference)?;
        let is_alone = found.next().is_none_or(|it| it.estimate > read.len() as i32);
        (is_alone && fit.penalty <= most).then_some(fit)
    }

    /// The read on `diagonal`, unless a gap or a clip might pay.
    #[inline(always)]
    fn new(read: &Seeds, diagonal: Diagonal, reference: &Reference) -> Option<Self> {
        let mismatches = read.mismatches(diagonal, &reference.table);
        let penalty = MISMATCH * mismatches.count();
        let is_whole = !may_cluster(mismatches)
            || penalty <= 8 * MISMATCH
                && Place::ungapped(diagonal, mismatches, read.len() as i32).hope() == penalty;
        is_whole.then_some(Self {
            diagonal,
            end: diagonal.origin + read.len() as i64,
            mismatches,
            penalty,
        })
    }
}
