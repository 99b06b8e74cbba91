//! How the mates of a sample's pairs lie to each other.

use derive_more::AddAssign;
use logstep_align::Hit;
use serde::{Deserialize, Serialize};

/// Counts of pairs. Those of which neither mate maps are only in `all`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, AddAssign)]
pub struct PairCounts {
    all: u64,
    proper: u64,
    /// The lengths of the proper pairs' fragments, added up.
    proper_bases: u64,
    half_mapped: u64,
    outward: u64,
    same_strand: u64,
    distant: u64,
}

impl PairCounts {
    /// Fewer pairs than this say nothing about their library.
    const ENOUGH: u64 = 16;

    /// No library has longer fragments, so mates that lie further apart have no orientation.
    const LONGEST_FRAGMENT: u64 = 100_000;

    #[inline(always)]
    /// Counts a pair.
    pub fn add(&mut self, mates: [Option<Hit>; 2]) {
        self.all += 1;
        let [forward, reverse] = match mates {
            [None, None] => return,
            [None, _] | [_, None] => return self.half_mapped += 1,
            [Some(first), Some(second)] if first.reverse => [second, first],
            [Some(first), Some(second)] => [first, second],
        };
        if forward.proper && reverse.proper {
            self.proper += 1;
            self.proper_bases += reverse.end.saturating_sub(forward.start);
        } else if forward.start.abs_diff(reverse.start) > Self::LONGEST_FRAGMENT {
            self.distant += 1;
        } else if forward.reverse == reverse.reverse {
            self.same_strand += 1;
        } else if reverse.end <= forward.start {
            self.outward += 1;
        } else {
            self.distant += 1;
        }
    }

    /// Whether most pairs that map are improper. The library is then to blame, so being improper
    /// is no sign that a read is misplaced.
    pub fn are_mostly_improper(&self) -> bool {
        let improper = self.half_mapped + self.outward + self.same_strand + self.distant;
        improper > self.proper && improper >= Self::ENOUGH
    }

    /// What is most often wrong with an improper pair, and what may have caused it.
    pub fn commonest_fault(&self) -> &'static str {
        let faults = [
            (self.half_mapped, "only one mate maps, as when one read of a run has failed"),
            (self.outward, "the mates face outwards, as in a mate-pair library"),
            (self.same_strand, "the mates lie on one strand, as when one file was reversed"),
            (self.distant, "the mates lie far apart, as with long inserts or mismatched files"),
        ];
        faults.into_iter().max().unwrap_or_default().1
    }

    /// NaN if there are no pairs.
    pub fn proper_fraction(&self) -> f64 {
        self.proper as f64 / self.all as f64
    }

    /// The mean over the proper pairs, or NaN if there are none.
    pub fn insert_size(&self) -> f64 {
        self.proper_bases as f64 / self.proper as f64
    }
}
