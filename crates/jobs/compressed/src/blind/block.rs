//! A deflate block's header and its tokens (RFC 1951, 3.2.3 to 3.2.7). Whatever zlib refuses is
//! refused here, but without a reason: zlib will come to the same bytes, and give one.

use super::{
    bits::Bits,
    huffman::{Code, Entry, is_complete},
    window::Token,
};

/// No header is longer.
pub const HEADER_BYTES: usize = 600;

/// The start of a block.
pub enum Header {
    /// The last of its member. The rest of its header is unread.
    Last,
    /// So many bytes of text follow.
    Stored(usize),
    Coded(Box<Codes>),
}

/// The codes of one block.
pub struct Codes {
    lengths: Code<2048>,
    distances: Code<512>,
}

/// Why [`Codes::decode`] returned.
#[derive(PartialEq, Eq)]
pub enum Pause {
    InBlock,
    EndOfBlock,
}

impl Header {
    pub fn read(bits: &mut Bits) -> Option<Self> {
        let codes = match bits.take(3) {
            0b000 => {
                bits.take(bits.position().wrapping_neg() as u32 % 8);
                let bytes = bits.take(16);
                return (bytes ^ bits.take(16) == 0xffff).then_some(Self::Stored(bytes));
            }
            0b010 => Codes::new(&[&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat(), &[5; 32]),
            0b100 => Codes::read(bits)?,
            0b110 => return None,
            _ => return Some(Self::Last),
        };
        Some(Self::Coded(codes))
    }
}

impl Codes {
    fn new(lengths: &[u8], distances: &[u8]) -> Box<Self> {
        let (lengths, distances) = (Code::new(lengths, length), Code::new(distances, distance));
        Box::new(Self { lengths, distances })
    }

    /// Reads the codes of a dynamic block.
    fn read(bits: &mut Bits) -> Option<Box<Self>> {
        const ORDER: [usize; 19] =
            [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
        let (lengths, distances) = (257 + bits.take(5), 1 + bits.take(5));
        let mut outer = [0; ORDER.len()];
        ORDER[..4 + bits.take(4)].iter().for_each(|&symbol| outer[symbol] = bits.take(3) as u8);
        if lengths > 286 || distances > 30 || !is_complete(&outer) {
            return None;
        }
        let outer = Code::<128>::new(&outer, |symbol| Entry::new(Entry::LITERAL, symbol, 0));

        let (mut all, mut filled) = ([0; 286 + 30], 0);
        let all = &mut all[..lengths + distances];
        while filled < all.len() {
            bits.refill();
            let entry = outer.decode(bits.word());
            bits.skip(entry.bits());
            let (length, times) = match entry.base() {
                16 => (all[filled.checked_sub(1)?], 3 + bits.take(2)),
                17 => (0, 3 + bits.take(3)),
                18 => (0, 11 + bits.take(7)),
                length => (length as u8, 1),
            };
            all.get_mut(filled..filled + times)?.fill(length);
            filled += times;
        }
        let (lengths, distances) = all.split_at(lengths);
        let is_trivial = distances.iter().map(|&length| u32::from(length)).sum::<u32>() <= 1;
        let is_valid = is_complete(lengths) && (is_trivial || is_complete(distances));
        (is_valid && lengths[256] > 0).then(|| Self::new(lengths, distances))
    }

    /// Gives `take` one token or more, until it returns false or the bits run low.
    #[inline(always)]
    pub fn decode(&self, bits: &mut Bits, mut take: impl FnMut(Token) -> bool) -> Option<Pause> {
        // A copy can stay in registers.
        let mut ahead = *bits;
        let pause = loop {
            ahead.refill();
            let word = ahead.word();
            let first = self.lengths.decode(word);
            ahead.skip(first.bits());
            let wants_more = if first.is(Entry::COPY) {
                let second = self.distances.decode(ahead.word());
                if !second.is(Entry::COPY) {
                    return None;
                }
                let token = Token::copy(first.value(word), second.value(ahead.word()));
                ahead.skip(second.bits());
                take(token)
            } else if first.is(Entry::LITERAL) {
                take(Token::literal(first.base() as u8))
            } else {
                break first.is(Entry::END_OF_BLOCK).then_some(Pause::EndOfBlock);
            };
            if !wants_more || ahead.is_low() {
                break Some(Pause::InBlock);
            }
        };
        *bits = ahead;
        pause
    }
}

/// What a symbol of the code for literals and lengths stands for.
fn length(symbol: usize) -> Entry {
    match symbol {
        0..256 => Entry::new(Entry::LITERAL, symbol, 0),
        256 => Entry::new(Entry::END_OF_BLOCK, 0, 0),
        257..265 => Entry::new(Entry::COPY, symbol - 254, 0),
        265..285 => {
            let extra_bits = (symbol - 261) / 4;
            Entry::new(Entry::COPY, 3 + ((4 + (symbol - 261) % 4) << extra_bits), extra_bits)
        }
        285 => Entry::new(Entry::COPY, 258, 0),
        _ => Entry::default(),
    }
}

fn distance(symbol: usize) -> Entry {
    match symbol {
        0..4 => Entry::new(Entry::COPY, symbol + 1, 0),
        4..30 => {
            let extra_bits = symbol / 2 - 1;
            Entry::new(Entry::COPY, 1 + ((2 + symbol % 2) << extra_bits), extra_bits)
        }
        _ => Entry::default(),
    }
}
