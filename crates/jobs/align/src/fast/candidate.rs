//! Diagonals that have been compared with a read, but not yet aligned.
//!
//! A repeat has hundreds. Each is a single number here, and only the best few become places.

use super::{place::Diagonal, table::PADDING};

/// A diagonal, and what is known of it.
#[derive(Clone, Copy)]
pub struct Candidate {
    /// Roughly its penalty.
    pub estimate: i32,
    /// Whether the mate fits beside it too, at the same distance as in the best pair.
    pub has_mate: bool,
    pub diagonal: Diagonal,
}

/// Some candidates.
#[derive(Default)]
pub struct Candidates(Vec<i64>);

impl Candidates {
    /// The bits of a number that hold the diagonal.
    const DIAGONAL: u32 = 36;

    #[inline(always)]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline(always)]
    pub fn add(&mut self, Candidate { estimate, has_mate, diagonal }: Candidate) {
        let origin = (diagonal.origin + PADDING as i64).max(0);
        let rank = i64::from(estimate) << 1 | i64::from(!has_mate);
        self.0.push(rank << Self::DIAGONAL | origin << 1 | i64::from(diagonal.reverse));
    }

    /// All, in the order of their estimates.
    #[inline(always)]
    pub fn best_first(&mut self) -> impl Iterator<Item = Candidate> {
        if self.0.len() > 1 {
            self.0.sort_unstable();
            self.0.dedup();
        }
        self.0.iter().map(|&number| Self::decode(number))
    }

    #[inline(always)]
    fn decode(number: i64) -> Candidate {
        let (rank, diagonal) = (number >> Self::DIAGONAL, number & ((1 << Self::DIAGONAL) - 1));
        let origin = (diagonal >> 1) - PADDING as i64;
        let diagonal = Diagonal { origin, reverse: diagonal & 1 == 1 };
        Candidate { estimate: (rank >> 1) as i32, has_mate: rank & 1 == 0, diagonal }
    }
}
