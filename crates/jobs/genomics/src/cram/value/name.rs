//! A read's name, in fewer bits than it has as text.
//!
//! Most end in digits and colons, which take four bits each. If what comes before those has no small letters,
//! it takes six bits a letter.

use std::ops::Range;

/// The length of its head, that of its tail with [`IS_NARROW`], and the bits of those two.
#[derive(Clone, Copy)]
pub struct Name<'a>(pub &'a [u8]);

/// Says that the head has six bits a letter.
const IS_NARROW: u8 = 0x80;

/// Multiplies a byte to eight.
const EACH: u64 = u64::from_le_bytes([1; 8]);

/// Room for a name or its bits, and for a whole word from any place in those.
pub struct Buffer([u8; 2 + 256 + 8]);

impl Default for Buffer {
    fn default() -> Self {
        Self([0; _])
    }
}

impl<'a> Name<'a> {
    /// That of a `text` of under 256 letters.
    #[inline(always)]
    pub fn pack(text: &[u8], Buffer(bytes): &'a mut Buffer) -> Self {
        let digits = text.iter().rev().take((!IS_NARROW).into()).take_while(|&it| it >> 4 == 3);
        let (head, tail) = text.split_at(text.len() - digits.count());
        let mut is_narrow = true;
        for at in (0..head.len()).step_by(8) {
            // The last word may be short. Each of its letters must have just one of the sixth and seventh bits.
            let (word, letters) =
                (eight(head, at), EACH >> (8 * 8usize.saturating_sub(head.len() - at)));
            is_narrow &= (word >> 5 ^ word >> 6) & !(word >> 7) & letters == letters;
        }
        let lengths = [head.len() as u8, tail.len() as u8 | (IS_NARROW * u8::from(is_narrow))];
        let [(_, head_bytes), (_, tail_bytes)] = sizes(lengths);
        bytes[..2].copy_from_slice(&lengths);
        match is_narrow {
            true => squeeze::<6>(head, &mut bytes[2..]),
            false => bytes[2..][..head_bytes].copy_from_slice(head),
        }
        squeeze::<4>(tail, &mut bytes[2 + head_bytes..]);
        Self(&bytes[..2 + head_bytes + tail_bytes])
    }

    /// Takes the one that `bytes` start with.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let [(_, head), (_, tail)] = sizes(*bytes.first_chunk()?);
        bytes.split_off(..2 + head + tail).map(Self)
    }

    /// Gives its text.
    #[inline(always)]
    pub fn unpack(self, Buffer(text): &mut Buffer) -> &[u8] {
        let lengths = [self.0[0], self.0[1]];
        let [(head, head_bytes), (tail, _)] = sizes(lengths);
        let (head_text, tail_text) = (0..head, head..head + tail);
        match lengths[1] & IS_NARROW {
            0 => text[head_text].copy_from_slice(&self.0[2..][..head]),
            // The capitals are those that lack the sixth bit.
            _ => self.spread::<6>(2, head_text, |low| low | (!low & (0x20 * EACH)) << 1, text),
        }
        self.spread::<4>(2 + head_bytes, tail_text.clone(), |low| low | (0x30 * EACH), text);
        &text[..tail_text.end]
    }

    /// Fills these `letters` of a `text`, and maybe a few after them, from its byte `first` on. `complete` adds
    /// their high bits, eight at a time.
    #[inline(always)]
    fn spread<const BITS: usize>(
        self,
        first: usize,
        letters: Range<usize>,
        complete: impl Fn(u64) -> u64,
        text: &mut [u8],
    ) {
        for number in 0..letters.len().div_ceil(8) {
            let mut word = eight(self.0, first + number * BITS);
            for letters in [4, 2, 1] {
                let low = first_halves(letters, BITS);
                word = word & low | (word >> (BITS * letters) & low) << (8 * letters);
            }
            text[letters.start + 8 * number..][..8].copy_from_slice(&complete(word).to_le_bytes());
        }
    }
}

/// The letters and the bytes of the head, and those of the tail.
#[inline(always)]
fn sizes([head, tail]: [u8; 2]) -> [(usize, usize); 2] {
    let bits = if tail & IS_NARROW == 0 { 8 } else { 6 };
    let (head, tail) = (usize::from(head), usize::from(tail & !IS_NARROW));
    [(head, (head * bits).div_ceil(8)), (tail, tail.div_ceil(2))]
}

/// Starts `out` with the low `BITS` of each letter, and then some zeros.
#[inline(always)]
fn squeeze<const BITS: usize>(text: &[u8], out: &mut [u8]) {
    for number in 0..text.len().div_ceil(8) {
        let mut word = eight(text, 8 * number);
        for letters in [1, 2, 4] {
            let low = first_halves(letters, BITS);
            word = word & low | (word >> (8 * letters) & low) << (BITS * letters);
        }
        out[BITS * number..][..8].copy_from_slice(&word.to_le_bytes());
    }
}

/// In each group of twice so many `letters`, the place of the first half's `bits` once those lie side by side.
#[inline(always)]
const fn first_halves(letters: usize, bits: usize) -> u64 {
    let groups = (u64::MAX as u128 / ((1 << (16 * letters)) - 1)) as u64;
    ((1 << (bits * letters)) - 1) * groups
}

/// The bytes from `at` on, of which there must be some, and zeros past the end.
#[inline(always)]
fn eight(bytes: &[u8], at: usize) -> u64 {
    let first = at.min(bytes.len().saturating_sub(8));
    match bytes[first..].first_chunk() {
        Some(&word) => u64::from_le_bytes(word) >> (8 * (at - first)),
        None => bytes[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
