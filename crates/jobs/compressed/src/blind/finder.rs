//! Guesses where decoding can start in the middle of a gzip file.

use crate::inflater::header;

/// What seems to start at some bit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guess {
    Member,
    /// One with codes of its own, and not a member's last. Other blocks have too short a header to
    /// be told from chance.
    Block,
}

/// The first guess among the first `limit` bytes, from bit `from` on, and its bit. The other bytes
/// are for its header.
pub fn find(bytes: &[u8], from: usize, limit: usize) -> Option<(Guess, usize)> {
    (from / 8..limit).find_map(|at| {
        let ahead = &bytes[at..];
        if matches!(ahead, [0x1f, 0x8b, 8, 0..32, ..]) && 8 * at >= from {
            return Some((Guess::Member, 8 * at));
        }
        let word = u128::from_le_bytes(*ahead.first_chunk()?);
        // The shifts at which the next three bits are 0, 0 and 1.
        let mut shifts = (!word & !word >> 1 & word >> 2) as u8;
        while shifts != 0 {
            let shift = shifts.trailing_zeros() as usize;
            shifts &= shifts - 1;
            let bit = 8 * at + shift;
            if bit >= from
                && has_complete_outer_code(word >> shift)
                && header::read(bytes, bit).is_some()
            {
                return Some((Guess::Block, bit));
            }
        }
        None
    })
}

/// A quick test that all but one in 250 false headers fail.
fn has_complete_outer_code(header: u128) -> bool {
    /// For four lengths of three bits each, the 128ths of all strings that their words take.
    static SHARES: [u16; 4096] = {
        let (mut shares, mut lengths) = ([0; 4096], 1);
        while lengths < shares.len() {
            shares[lengths] = shares[lengths >> 3] + (128 >> (lengths & 7) & 127);
            lengths += 1;
        }
        shares
    };
    let count = 4 + (header >> 13 & 15) as u32;
    let lengths = (header >> 17) as u64 & ((1 << (3 * count)) - 1);
    (0..5).map(|group| SHARES[(lengths >> (12 * group)) as usize & 4095]).sum::<u16>() == 128
}
