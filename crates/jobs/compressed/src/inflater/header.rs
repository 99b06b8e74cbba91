//! The header of a deflate block (RFC 1951, 3.2.3 to 3.2.7).

use super::code::Code;

/// No header is longer.
pub const HEADER_BYTES: usize = 600;

pub const LONGEST_WORD: usize = 15;

pub struct Header {
    pub is_last: bool,
    pub body: Body,
    /// Where the body starts.
    pub end_bit: usize,
}

pub enum Body {
    /// So many bytes of text.
    Stored(usize),
    /// The length of each symbol's word, in the code of literals and lengths, and in that of distances.
    Coded { lengths: Vec<u8>, distances: Vec<u8> },
}

/// The header at this `bit`, if it is whole and sound.
pub fn read(bytes: &[u8], bit: usize) -> Option<Header> {
    let mut bits = Bits { bytes, position: bit };
    let is_last = bits.take(1)? == 1;
    let body = match bits.take(2)? {
        0 => {
            bits.position = bits.position.next_multiple_of(8);
            let (length, complement) = (bits.take(16)?, bits.take(16)?);
            (length ^ complement == 0xffff).then_some(Body::Stored(length))?
        }
        1 => {
            let lengths = [&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat();
            Body::Coded { lengths, distances: vec![5; 32] }
        }
        2 => own_codes(&mut bits)?,
        _ => return None,
    };
    Some(Header { is_last, body, end_bit: bits.position })
}

fn own_codes(bits: &mut Bits) -> Option<Body> {
    const ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
    let (lengths, distances) = (257 + bits.take(5)?, 1 + bits.take(5)?);
    let mut outer = [0; ORDER.len()];
    for &symbol in &ORDER[..4 + bits.take(4)?] {
        outer[symbol] = bits.take(3)? as u8;
    }
    if lengths > 286 || distances > 30 || !is_complete(&outer) {
        return None;
    }

    let mut code = Code::<_, 7, 128>::filled((0, 0));
    code.build(&outer, (0, 0), |symbol, word_bits| (symbol as u8, word_bits as u8));
    let mut all = Vec::with_capacity(lengths + distances);
    while all.len() < lengths + distances {
        let (symbol, word_bits) = code.table[bits.take(7)?];
        bits.position -= usize::from(7 - word_bits);
        let (length, times) = match symbol {
            16 => (*all.last()?, 3 + bits.take(2)?),
            17 => (0, 3 + bits.take(3)?),
            18 => (0, 11 + bits.take(7)?),
            length => (length, 1),
        };
        all.resize(all.len() + times, length);
    }
    let fits = all.len() == lengths + distances;
    let (distances, lengths) = (all.split_off(lengths), all);
    // A code of no word, or of one word of one bit, may be incomplete.
    let is_trivial = |code: &[u8]| code.iter().map(|&length| u32::from(length)).sum::<u32>() <= 1;
    let is_sound =
        fits && [&lengths, &distances].iter().all(|it| is_complete(it) || is_trivial(it));
    (is_sound && lengths[256] > 0).then_some(Body::Coded { lengths, distances })
}

/// Whether words of these lengths use up every string of bits, and none twice.
fn is_complete(lengths: &[u8]) -> bool {
    let share = |&length: &u8| if length == 0 { 0 } else { 1u32 << LONGEST_WORD >> length };
    lengths.iter().map(share).sum::<u32>() == 1 << LONGEST_WORD
}

/// Reads bytes as deflate's bits, the lowest first.
struct Bits<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl Bits<'_> {
    /// The next `count`, at most 16, as a number.
    fn take(&mut self, count: usize) -> Option<usize> {
        let word = u32::from_le_bytes(*self.bytes.get(self.position / 8..)?.first_chunk()?);
        let value = word as usize >> (self.position % 8) & ((1 << count) - 1);
        self.position += count;
        Some(value)
    }
}
