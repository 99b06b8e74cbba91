//! To lack an `N` of the reference is no variant.
//!
//! Nobody has a base at chrM:3107, whose `N` only keeps an old numbering. Reads show that as a gap.

use logstep_align::Genome;

use super::{Evidence, Site, genotype_index, genotypes};
use crate::grid;

/// An aligner takes an `N` for some base, and may move the gap to the start of a repeat this long.
const FARTHEST_SHIFT: usize = 64;

impl Evidence {
    /// Counts each deletion of nothing but `N` as the reference's allele. This is done after decoding,
    /// so it holds for the evidence of any version.
    pub fn ignore_deleted_unknown_bases(&mut self, genome: &Genome, window: u32) {
        let mut after = Vec::new();
        for site in self.sites.iter_mut().filter(|it| it.stated.is_none()) {
            let start = grid::window_start(window) + u64::from(site.offset) + 1;
            for index in (1..site.alleles.len()).rev() {
                let length = site.alleles[index].0.deleted();
                if length > 0 && start < genome.size() {
                    let end = genome.size().min(start + (length + FARTHEST_SHIFT) as u64);
                    genome.fetch(start..end, &mut after);
                    if deletes_only_unknown_bases(length, &after) {
                        site.merge_with_reference(index);
                    }
                }
            }
        }
    }
}

/// Whether a gap of this `length` at the start of `bases` could as well lie on nothing but `N`.
fn deletes_only_unknown_bases(length: usize, bases: &[u8]) -> bool {
    for (start, deleted) in bases.windows(length).enumerate() {
        if deleted.iter().all(|&base| base == b'N') {
            return true;
        }
        let (first, next) = (deleted[0], bases.get(start + length));
        if next.is_none_or(|&next| next != first && next != b'N' && first != b'N') {
            break;
        }
    }
    false
}

impl Site {
    fn merge_with_reference(&mut self, gone: usize) {
        let moved = |old: usize| if old == gone { 0 } else { old - usize::from(old > gone) };
        let mut likelihoods = vec![u16::MAX; genotypes(self.alleles.len()).count()];
        for (pair, &likelihood) in genotypes(self.alleles.len() + 1).zip(&self.likelihoods) {
            let least = &mut likelihoods[genotype_index(pair.map(moved))];
            *least = likelihood.min(*least);
        }
        self.likelihoods = likelihoods.into();
        let (_, support) = self.alleles.remove(gone);
        self.alleles[0].1.add(support);
        self.phase =
            self.phase.and_then(|it| it.renumbered(|old| Some(moved(old as usize) as u32)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gap_that_can_move_onto_unknown_bases_deletes_them() {
        for (length, bases) in [(1, "NTT"), (1, "CNT"), (1, "CCCNT"), (3, "ACNNNG"), (1, "NNG")] {
            assert!(deletes_only_unknown_bases(length, bases.as_bytes()), "{bases}");
        }
        for (length, bases) in [(1, "ACNT"), (2, "CNTG"), (4, "ANNNG"), (1, "AAAA"), (3, "NN")] {
            assert!(!deletes_only_unknown_bases(length, bases.as_bytes()), "{bases}");
        }
    }
}
