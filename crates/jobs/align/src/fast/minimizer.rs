//! The k-mer that stands for a window: of its twelve, the one that a hash puts first.
//!
//! Overlapping windows mostly choose the same one, so the table holds two positions in thirteen.
//! Both strands choose alike.

/// Odd, so that no k-mer is its own reverse complement.
pub const K: usize = 21;
pub const WINDOW: usize = 32;

const MASK: u32 = (1 << K) - 1;
const LAST: u32 = (WINDOW - K) as u32;

/// The planes of 32 bases, and of their reverse complement.
#[derive(Clone, Copy)]
pub struct Window {
    forward: [u32; 2],
    reverse: [u32; 2],
}

/// A k-mer, whichever strand it is read from.
#[derive(Clone, Copy)]
pub struct Kmer {
    /// The lesser of it and its reverse complement.
    pub canonical: u64,
    /// Whether that is the reverse complement.
    pub flipped: bool,
}

impl Window {
    #[inline(always)]
    pub fn new(forward: [u32; 2]) -> Self {
        Self::with_reverse(forward, [!forward[0].reverse_bits(), !forward[1].reverse_bits()])
    }

    #[inline(always)]
    pub fn with_reverse(forward: [u32; 2], reverse: [u32; 2]) -> Self {
        Self { forward, reverse }
    }

    /// The offset of its minimizer, or of the first if several are equal.
    #[inline(always)]
    pub fn first_minimizer(self) -> usize {
        self.least(0)
    }

    #[inline(always)]
    pub fn last_minimizer(self) -> usize {
        self.least(15)
    }

    #[inline(always)]
    pub fn kmer(self, offset: usize) -> Kmer {
        let join = |[low, high]: [u32; 2], shift: u32| {
            u64::from(high >> shift & MASK) << K | u64::from(low >> shift & MASK)
        };
        let (forward, reverse) =
            (join(self.forward, offset as u32), join(self.reverse, LAST - offset as u32));
        Kmer { canonical: forward.min(reverse), flipped: reverse < forward }
    }

    /// Ties go to the least `offset ^ flip`. The loop has 16 rounds to fill a vector.
    #[inline(always)]
    fn least(self, flip: u32) -> usize {
        const OFFSETS: [u32; 16] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 11, 11, 11, 11];
        let mut least = u32::MAX;
        for &offset in std::hint::black_box(&OFFSETS) {
            // A sum over both strands is the same from either.
            let sum = |plane: usize| {
                (self.forward[plane] >> offset & MASK)
                    + (self.reverse[plane] >> (LAST - offset) & MASK)
            };
            let hash = sum(0).wrapping_mul(0x9e37_79b1) ^ sum(1).wrapping_mul(0x85eb_ca6b);
            least = least.min(hash & !15 | (offset ^ flip));
        }
        (least & 15 ^ flip) as usize
    }
}
