//! The checksum of whole files in the output.
//!
//! It is a CRC, since the CRCs of neighbouring stretches can be combined into that of both. So many
//! nodes can write or check one file, and its sum does not depend on where they cut it.

use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
use serde::{Deserialize, Serialize};

/// The size and the checksum of some bytes. The default is that of no bytes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Sum {
    /// How many there are.
    pub bytes: u64,
    /// Their CRC-64/NVME.
    #[serde(with = "postcard::fixint::le")]
    pub crc: u64,
}

/// Works out the [`Sum`] of bytes as they pass.
pub struct Summer(Digest);

impl Sum {
    /// The sum of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        let mut summer = Summer::default();
        summer.add(bytes);
        summer.sum()
    }

    /// The sum of these bytes followed by those of `next`.
    #[must_use]
    pub fn followed_by(self, next: Self) -> Self {
        match (self.bytes, next.bytes) {
            (0, _) => next,
            (_, 0) => self,
            _ => Self {
                bytes: self.bytes.saturating_add(next.bytes),
                crc: shifted(self.crc, next.bytes) ^ next.crc,
            },
        }
    }
}

impl Summer {
    /// Takes the next bytes.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The sum of all that it has taken.
    pub fn sum(&self) -> Sum {
        Sum { bytes: self.0.get_amount(), crc: self.0.finalize() }
    }
}

impl Default for Summer {
    fn default() -> Self {
        Self(Digest::new(Crc64Nvme))
    }
}

/// The CRC's polynomial. Here the highest bit stands for the lowest power of x.
const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

/// `SHIFTS[place][digit]` is x to the power of the bits in `digit * 256^place` bytes.
static SHIFTS: [[u64; 256]; 8] = {
    let (mut table, mut step, mut at) = ([[1 << 63; 256]; 8], 1 << (63 - 8), 0);
    while at < 8 * 256 {
        let (place, digit) = (at / 256, at % 256);
        let next = multiply(table[place][digit], step);
        if digit < 255 {
            table[place][digit + 1] = next
        } else {
            step = next
        }
        at += 1;
    }
    table
};

/// What a CRC adds to that of a text with so many `bytes` after its own. The crate's way of combining
/// squares a matrix for each bit of the length, and the leader joins thousands of sums in one tick.
fn shifted(crc: u64, bytes: u64) -> u64 {
    let digits = bytes.to_le_bytes().into_iter().zip(&SHIFTS).filter(|(digit, _)| *digit > 0);
    digits.fold(crc, |crc, (digit, shifts)| multiply(crc, shifts[usize::from(digit)]))
}

/// The product of two polynomials, modulo the CRC's.
const fn multiply(mut a: u64, mut b: u64) -> u64 {
    let mut product = 0;
    while a != 0 {
        product ^= b & (a >> 63).wrapping_neg();
        b = (b >> 1) ^ (POLYNOMIAL & (b & 1).wrapping_neg());
        a <<= 1;
    }
    product
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_of_any_length_combine_as_the_crate_has_it() {
        let first = Sum::of(b"123456789");
        for bytes in (0..63).map(|shift| 0x7e3f_ff01_9ac4_80d7 >> shift) {
            let next = Sum { bytes, ..Sum::of(&bytes.to_le_bytes()) };
            let expected = crc_fast::checksum_combine(Crc64Nvme, first.crc, next.crc, bytes);
            assert_eq!(first.followed_by(next).crc, expected);
        }
    }

    #[test]
    fn it_is_the_standard_crc_wherever_the_bytes_are_cut() {
        let whole = Sum { bytes: 9, crc: 0xae8b_1486_0a79_9888 };
        for cut in 0..=9 {
            let (head, tail) = b"123456789".split_at(cut);
            assert_eq!(Sum::of(head).followed_by(Sum::of(tail)), whole);
        }
        assert_eq!(Sum::of(b""), Sum::default());
    }
}
