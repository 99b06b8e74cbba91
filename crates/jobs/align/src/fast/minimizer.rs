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

/// Finds the first minimizer of each of many windows, with a window in each lane of a vector.
#[derive(Default)]
pub struct Minimizers {
    windows: Vec<[u32; 2]>,
    /// Each k-mer, a bit for whether it is flipped, and four for its offset.
    found: Vec<u64>,
}

impl Minimizers {
    #[inline(always)]
    pub fn add(&mut self, window: [u32; 2]) {
        self.windows.push(window);
    }

    /// The offset and the k-mer for each window that has been added, and then some padding.
    #[inline(always)]
    pub fn take(&mut self) -> impl Iterator<Item = (usize, Kmer)> {
        self.windows.resize(self.windows.len().next_multiple_of(16), [0; 2]);
        self.found.resize(self.windows.len(), 0);
        for (&planes, found) in self.windows.iter().zip(&mut self.found) {
            let window = Window::new(planes);
            let offset = window.minimizer(false);
            let Kmer { canonical, flipped } = window.kmer(offset);
            *found = canonical << 5 | u64::from(flipped) << 4 | offset as u64;
        }
        self.windows.clear();
        let kmer = |found: u64| Kmer { canonical: found >> 5, flipped: found & 16 != 0 };
        self.found.iter().map(move |&found| (found as usize & 15, kmer(found)))
    }
}

impl Window {
    #[inline(always)]
    pub fn new(forward: [u32; 2]) -> Self {
        Self { forward, reverse: [!forward[0].reverse_bits(), !forward[1].reverse_bits()] }
    }

    /// The offset of its minimizer. Of equals it is the first, or the last if it is read `backwards`.
    #[inline(always)]
    pub fn minimizer(self, backwards: bool) -> usize {
        let (mut least, flip) = (u32::MAX, if backwards { 15 } else { 0 });
        for offset in 0..LAST + 1 {
            least = least.min(self.hash(offset) & !15 | (offset ^ flip));
        }
        (least & 15 ^ flip) as usize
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

    /// The window with A for G or C for T at `offset`, or the other way round.
    #[inline(always)]
    pub fn with_transition(mut self, offset: usize) -> Self {
        self.forward[1] ^= 1 << offset;
        self.reverse[1] ^= 1 << (WINDOW - 1 - offset);
        self
    }

    /// A bit for each offset, set if that k-mer's hash is in the lowest one of so many `parts`. The
    /// lower it is, the likelier is the k-mer to be a minimizer, whatever its neighbours.
    #[inline(always)]
    pub fn lowest(self, parts: u32) -> u32 {
        let (mut bits, limit) = (0, u32::MAX / parts);
        for offset in 0..LAST + 1 {
            bits |= u32::from(self.hash(offset) < limit) << offset;
        }
        bits
    }

    #[inline(always)]
    fn hash(self, offset: u32) -> u32 {
        // A sum over both strands is the same from either.
        let sum = |plane: usize| {
            (self.forward[plane] >> offset & MASK) + (self.reverse[plane] >> (LAST - offset) & MASK)
        };
        sum(0).wrapping_mul(0x9e37_79b1) ^ sum(1).wrapping_mul(0x85eb_ca6b)
    }
}
