//! The checksum of whole files in the output.
//!
//! It is a CRC, since the CRCs of neighbouring stretches can be combined into that of both. So many
//! nodes can write or check one file, and its sum does not depend on where they cut it.

use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
use serde::{Deserialize, Serialize};

/// The size and the checksum of some bytes. The default is that of no bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
                crc: crc_fast::checksum_combine(Crc64Nvme, self.crc, next.crc, next.bytes),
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

#[cfg(test)]
mod tests {
    use super::*;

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
