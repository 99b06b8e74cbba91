//! Small numbers in few bits.

use anyhow::{Result, ensure};

/// Appends bits to a vector, lowest first.
pub struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    pending: u64,
    filled: u32,
}

/// Reads what a [`Writer`] wrote.
#[derive(Clone)]
pub struct Reader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, pending: 0, filled: 0 }
    }

    /// Writes `value`, which must fit in `bits`, of which there are at most 32.
    #[inline]
    pub fn fixed(&mut self, value: u32, bits: u32) {
        self.pending |= u64::from(value) << self.filled;
        self.filled += bits;
        if self.filled >= 32 {
            self.bytes.extend_from_slice(&(self.pending as u32).to_le_bytes());
            (self.pending, self.filled) = (self.pending >> 32, self.filled - 32);
        }
    }

    pub fn flag(&mut self, flag: bool) {
        self.fixed(flag.into(), 1);
    }

    /// Writes an exponential Golomb code, which is shortest for values of about `2^order`.
    #[inline(always)]
    pub fn number(&mut self, value: u32, order: u32) {
        let shifted = value.saturating_add(1 << order);
        let bits = shifted.ilog2();
        let (prefix, rest) = (bits - order + 1, shifted ^ 1 << bits);
        if prefix + bits <= 32 {
            return self.fixed((rest << 1 | 1) << (prefix - 1), prefix + bits);
        }
        self.fixed(1 << (prefix - 1), prefix);
        self.fixed(rest, bits);
    }

    /// Writes two [numbers](Self::number) of these `orders` again and again, but faster.
    #[inline(always)]
    pub fn pairs(&mut self, pairs: impl ExactSizeIterator<Item = [u16; 2]>, orders: [u32; 2]) {
        let (mut pending, mut filled, mut end) = (self.pending, self.filled, self.bytes.len());
        self.bytes.resize(end + 9 * pairs.len() + 16, 0);
        let bytes = &mut self.bytes[..];
        for pair in pairs {
            for (value, order) in [(pair[0], orders[0]), (pair[1], orders[1])] {
                let shifted = u64::from(value) + (1 << order);
                let (bits, zeros) = (shifted.ilog2(), shifted.ilog2() - order);
                pending |= ((shifted ^ 1 << bits) << 1 | 1) << zeros << filled;
                filled += zeros + 1 + bits;
                // The word is stored whether or not it is full, which spares a branch.
                bytes[end..end + 8].copy_from_slice(&pending.to_le_bytes());
                end += filled as usize / 8;
                (pending, filled) = (pending.unbounded_shr(filled & !7), filled % 8);
            }
        }
        self.bytes.truncate(end);
        (self.pending, self.filled) = (pending, filled);
    }

    pub fn finish(self) {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.filled.div_ceil(8) as usize]);
    }
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    #[inline]
    pub fn fixed(&mut self, bits: u32) -> Result<u32> {
        let value = self.peek() & ((1 << bits) - 1);
        self.position += bits as usize;
        ensure!(self.position <= self.bytes.len() * 8, DAMAGED);
        Ok(value as u32)
    }

    pub fn is_at_end(&self) -> bool {
        self.position == self.bytes.len() * 8
    }

    #[inline]
    pub fn flag(&mut self) -> Result<bool> {
        Ok(self.fixed(1)? == 1)
    }

    #[inline(always)]
    pub fn number(&mut self, order: u32) -> Result<u32> {
        let word = self.peek();
        let zeros = word.trailing_zeros();
        let end = self.position + (2 * zeros + order + 1) as usize;
        if zeros + order > 24 || end > self.bytes.len() * 8 {
            return self.long_number(zeros, order);
        }
        self.position = end;
        let top = 1 << (zeros + order);
        Ok(((word >> (zeros + 1)) as u32 & (top - 1) | top) - (1 << order))
    }

    /// Reads so many of [`Writer::pairs`], several from each word that it loads.
    #[inline(always)]
    pub fn pairs(
        &mut self,
        mut count: usize,
        orders: [u32; 2],
        mut take: impl FnMut([u32; 2]),
    ) -> Result<()> {
        while count > 0 {
            let (mut word, mut used) = (self.peek(), 0);
            let mut next = |order: u32| {
                let zeros = (word | 1 << 63).trailing_zeros();
                let (top, length) = (1u32.wrapping_shl(zeros + order), 2 * zeros + order + 1);
                let shifted = word.wrapping_shr(zeros + 1) as u32 & (top - 1) | top;
                word = word.wrapping_shr(length);
                (shifted.wrapping_sub(1 << order), length)
            };
            for _ in 0..count.min(5) {
                let (first, second) = (next(orders[0]), next(orders[1]));
                if used + first.1 + second.1 > 50 {
                    break;
                }
                (used, count) = (used + first.1 + second.1, count - 1);
                take([first.0, second.0]);
            }
            self.position += used as usize;
            if used == 0 {
                take([self.number(orders[0])?, self.number(orders[1])?]);
                count -= 1;
            }
        }
        ensure!(self.position <= self.bytes.len() * 8, DAMAGED);
        Ok(())
    }

    /// One that may not fit in a single [`peek`](Self::peek), or is damaged.
    #[cold]
    fn long_number(&mut self, zeros: u32, order: u32) -> Result<u32> {
        ensure!(zeros + order < 32, DAMAGED);
        self.position += zeros as usize + 1;
        Ok((self.fixed(zeros + order)? | 1 << (zeros + order)) - (1 << order))
    }

    /// At least the next 57 bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }
}

const DAMAGED: &str = "some packed numbers are damaged";
