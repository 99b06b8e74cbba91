//! The haplotypes that a window's reads spell as they were aligned.

use std::{cmp::Reverse, ops::Range};

use super::{Window, event::Event};
use crate::{
    allele::Allele,
    pile::{Pile, Read},
    read::packed::Call,
};

/// The commonest versions of `span`, each with the number of reads that spell it.
pub fn from_reads(pile: &Pile, window: &Window, span: Range<i32>) -> Vec<(Vec<u8>, u32)> {
    let (mut proposals, mut bases) = (Vec::<(Vec<u8>, u32)>::new(), Vec::new());
    for (_, read) in pile.over(window.span.clone()) {
        if spell(pile, read, window, span.clone(), &mut bases) {
            match proposals.iter_mut().find(|(known, _)| *known == bases) {
                Some((_, reads)) => *reads += 1,
                None => proposals.push((bases.clone(), 1)),
            }
        }
    }
    proposals.sort_by_key(|&(_, reads)| Reverse(reads));
    proposals.truncate(MOST);
    proposals
}

const MOST: usize = 16;

/// The mismatches of a read with a gap may lie in columns of their own, since the aligner may have
/// put the gap elsewhere in other reads. They are taken at their word if they are this good.
const CREDIBLE_QUALITY: u8 = 20;

/// Makes `bases` the reference with the read's gaps and credible mismatches, if it has any.
fn spell(pile: &Pile, read: &Read, window: &Window, span: Range<i32>, bases: &mut Vec<u8>) -> bool {
    let gaps = pile.gaps(read).filter(|(position, gap)| {
        window.span.start < *position && position + i32::from(gap.deleted) < window.span.end
    });
    let gaps: Vec<_> = gaps.collect();
    let is_credible = |&(position, call): &(i32, Call)| {
        window.span.contains(&position)
            && (window.snps.contains(&Event { position, allele: Allele::Base(call.base()) })
                || (!gaps.is_empty() && call.quality() >= CREDIBLE_QUALITY))
    };
    let mut mismatches = pile.mismatches(read).filter(is_credible).peekable();
    if gaps.is_empty() && mismatches.peek().is_none() {
        return false;
    }

    bases.clear();
    bases.extend_from_slice(pile.reference.get(span.clone()));
    mismatches.for_each(|(position, call)| bases[(position - span.start) as usize] = call.base());
    for (position, gap) in gaps.iter().rev() {
        let index = (position - span.start) as usize;
        let inserted = gap.inserted.iter().map(|&call| Call(call).base());
        bases.splice(index..index + usize::from(gap.deleted), inserted);
    }
    true
}
