//! Reads bytes as deflate's bits, the lowest first.

/// Past the end of its bytes it reads zeros, so the caller must look at [`position`](Self::position).
#[derive(Clone, Copy)]
pub struct Bits<'a> {
    bytes: &'a [u8],
    /// The first byte that is not wholly in `word`.
    next: usize,
    word: u64,
    count: u32,
}

impl<'a> Bits<'a> {
    pub fn new(bytes: &'a [u8], position: usize) -> Self {
        let mut bits = Self { bytes, next: position / 8, word: 0, count: 0 };
        bits.take(position as u32 % 8);
        bits
    }

    /// How many bits lie before the next.
    pub fn position(&self) -> usize {
        8 * self.next - self.count as usize
    }

    /// Whether the bytes may run out within the next token.
    #[inline(always)]
    pub fn is_low(&self) -> bool {
        self.next + 8 > self.bytes.len()
    }

    /// Makes at least 56 bits of the [`word`](Self::word) valid.
    #[inline(always)]
    pub fn refill(&mut self) {
        let ahead = match self.bytes.get(self.next..self.next + 8).and_then(<[u8]>::first_chunk) {
            Some(ahead) => *ahead,
            None => padded(self.bytes, self.next),
        };
        self.word |= u64::from_le_bytes(ahead) << self.count;
        self.next += (63 - self.count as usize) / 8;
        self.count |= 56;
    }

    #[inline(always)]
    pub fn word(&self) -> u64 {
        self.word
    }

    /// Passes over bits that are valid.
    #[inline(always)]
    pub fn skip(&mut self, bits: u32) {
        self.word >>= bits;
        self.count -= bits;
    }

    /// The next `bits`, at most 32, as a number.
    pub fn take(&mut self, bits: u32) -> usize {
        self.refill();
        let value = self.word & ((1 << bits) - 1);
        self.skip(bits);
        value as usize
    }
}

#[cold]
fn padded(bytes: &[u8], start: usize) -> [u8; 8] {
    std::array::from_fn(|at| bytes.get(start + at).copied().unwrap_or(0))
}
