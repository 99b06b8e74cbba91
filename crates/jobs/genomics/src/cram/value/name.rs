//! A read's name, in fewer bits than it has as text.
//!
//! Most end in digits and colons, which take four bits each. If what comes before those has no small letters,
//! it takes six bits a letter.

/// The length of its head, that of its tail with [`IS_NARROW`], and the bits of those two.
#[derive(Clone, Copy)]
pub struct Name<'a>(pub &'a [u8]);

/// Says that the head has six bits a letter.
const IS_NARROW: u8 = 0x80;

/// Multiplies a byte to eight.
const EACH: u64 = u64::from_le_bytes([1; 8]);

impl<'a> Name<'a> {
    /// Replaces `bytes` with a `text` of under 256 letters.
    #[inline(always)]
    pub fn pack(text: &[u8], bytes: &'a mut Vec<u8>) -> Self {
        let digits = text.iter().rev().take((!IS_NARROW).into()).take_while(|&it| it >> 4 == 3);
        let (head, tail) = text.split_at(text.len() - digits.count());
        let mut is_narrow = true;
        for letter in head {
            is_narrow &= (b' '..=b'_').contains(letter);
        }
        bytes.clear();
        bytes.extend_from_slice(&[
            head.len() as u8,
            tail.len() as u8 | (IS_NARROW * u8::from(is_narrow)),
        ]);
        match is_narrow {
            true => squeeze::<6>(head, bytes),
            false => bytes.extend_from_slice(head),
        }
        squeeze::<4>(tail, bytes);
        Self(bytes)
    }

    /// Takes the one that `bytes` start with.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let [(_, head), (_, tail)] = sizes(*bytes.first_chunk()?);
        bytes.split_off(..2 + head + tail).map(Self)
    }

    /// Replaces `text`, and gives it.
    #[inline(always)]
    pub fn unpack(self, text: &mut Vec<u8>) -> &[u8] {
        let (lengths, bits) = ([self.0[0], self.0[1]], &self.0[2..]);
        let [(head, head_bytes), (tail, _)] = sizes(lengths);
        text.clear();
        match lengths[1] & IS_NARROW {
            0 => text.extend_from_slice(&bits[..head]),
            // The capitals are those that lack the sixth bit.
            _ => spread::<6>(bits, head, |low| low | (!low & (0x20 * EACH)) << 1, text),
        }
        spread::<4>(&bits[head_bytes..], tail, |low| low | (0x30 * EACH), text);
        text
    }
}

/// The letters and the bytes of the head, and those of the tail.
#[inline(always)]
fn sizes([head, tail]: [u8; 2]) -> [(usize, usize); 2] {
    let bits = if tail & IS_NARROW == 0 { 8 } else { 6 };
    let (head, tail) = (usize::from(head), usize::from(tail & !IS_NARROW));
    [(head, (head * bits).div_ceil(8)), (tail, tail.div_ceil(2))]
}

/// Appends the low `BITS` of each letter.
#[inline(always)]
fn squeeze<const BITS: usize>(text: &[u8], out: &mut Vec<u8>) {
    let end = out.len() + (text.len() * BITS).div_ceil(8);
    for at in (0..text.len()).step_by(8) {
        let mut word = eight(text, at);
        for letters in [1, 2, 4] {
            let low = first_halves(letters, BITS);
            word = word & low | (word >> (8 * letters) & low) << (BITS * letters);
        }
        out.extend_from_slice(&word.to_le_bytes());
        out.truncate(out.len() - (8 - BITS));
    }
    out.truncate(end);
}

/// Appends so many `letters`, to which `complete` adds the high bits, eight at a time.
#[inline(always)]
fn spread<const BITS: usize>(
    bits: &[u8],
    letters: usize,
    complete: impl Fn(u64) -> u64,
    out: &mut Vec<u8>,
) {
    let end = out.len() + letters;
    for number in 0..letters.div_ceil(8) {
        let mut word = eight(bits, number * BITS);
        for letters in [4, 2, 1] {
            let low = first_halves(letters, BITS);
            word = word & low | (word >> (BITS * letters) & low) << (8 * letters);
        }
        out.extend_from_slice(&complete(word).to_le_bytes());
    }
    out.truncate(end);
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
