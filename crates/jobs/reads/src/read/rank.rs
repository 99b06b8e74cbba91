//! Which of a molecule's copies stands for it.

use xxhash_rust::xxh3::xxh3_64;

use super::Aligned;
use crate::lanes;

/// The merit of a fragment, which both its reads share. The highest wins.
///
/// From the top bit down, it says whether two mates are aligned, gives the logarithm of the sum of their
/// qualities, and ends in a lot that their bases have drawn. Every read carries it through the shuffle,
/// so it is coarse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rank(pub u16);

const QUALITY_BITS: u32 = 5;
const LOT_BITS: u32 = 5;

/// Sums of qualities are told apart from this one up, in eight steps for each doubling.
const LEAST_SUM: u32 = 1 << 10;

impl Rank {
    pub const BITS: u32 = 1 + QUALITY_BITS + LOT_BITS;
    pub const BEST: Self = Self((1 << Self::BITS) - 1);

    /// That of a fragment of which these reads are aligned.
    #[inline(always)]
    pub fn of(reads: [Option<&Aligned>; 2]) -> Self {
        let (mut sum, mut hash) = (0, 0u64);
        for Aligned { read, .. } in reads.into_iter().flatten() {
            let letters = match read.qualities {
                few if few.len() < 16 => few.iter().copied().map(u32::from).sum(),
                many => lanes::sum(many),
            };
            sum += letters.saturating_sub(u32::from(b'!') * read.qualities.len() as u32);
            hash = hash.wrapping_add(xxh3_64(read.bases));
        }
        let lot = (hash as u32 ^ sum).wrapping_mul(0x9e37_79b9) >> (u32::BITS - LOT_BITS);
        let sum = sum.max(LEAST_SUM);
        let steps = 8 * (sum / LEAST_SUM).ilog2() + (sum >> (sum.ilog2() - 3) & 7);
        let quality = steps.min((1 << QUALITY_BITS) - 1);
        let is_pair = u32::from(reads.iter().all(Option::is_some));
        Self(((is_pair << QUALITY_BITS | quality) << LOT_BITS | lot) as u16)
    }
}
