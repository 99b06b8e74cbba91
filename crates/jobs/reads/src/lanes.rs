//! Tests on 64 letters at a time. Within [`Simd::run`](logstep_align::Simd::run) they compile to a
//! few vector instructions.

/// The letters that are compared at once.
pub const LANES: usize = 64;

/// A bit for each lane that passes the test.
#[inline(always)]
pub fn mask(test: impl Fn(usize) -> bool) -> u64 {
    let mut passed = [0; LANES];
    for (lane, passed) in passed.iter_mut().enumerate() {
        *passed = if test(lane) { u8::MAX } else { 0 };
    }
    let mut mask = 0;
    for (quarter, &passed) in passed.as_chunks().0.iter().enumerate() {
        mask |= u64::from(top_bits(passed)) << (16 * quarter);
    }
    mask
}

/// The highest bit of each byte. A compiler does not find the one instruction for this.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline(always)]
fn top_bits(bytes: [u8; 16]) -> u16 {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
    // SAFETY: Every x86-64 processor has these instructions, and 16 bytes are loaded.
    unsafe { _mm_movemask_epi8(_mm_loadu_si128(bytes.as_ptr().cast())) as u16 }
}

/// The highest bit of each byte. A multiplication gathers eight.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn top_bits(bytes: [u8; 16]) -> u16 {
    let gather =
        |eight: u64| (eight & 0x8080_8080_8080_8080).wrapping_mul(0x0002_0408_1020_4081) >> 56;
    let all = u128::from_le_bytes(bytes);
    (gather(all as u64) | gather((all >> 64) as u64) << 8) as u16
}

/// Clears the lowest bit that is set, and gives its lane.
#[inline(always)]
pub fn pop_lowest(mask: &mut u64) -> Option<usize> {
    let lane = std::num::NonZero::new(*mask)?.trailing_zeros() as usize;
    *mask &= *mask - 1;
    Some(lane)
}

/// The letters of `text` from `first` on, which must have a vector's worth.
#[inline(always)]
pub fn padded(text: &[u8], first: usize) -> &[u8; LANES] {
    text[first..].first_chunk().expect("the text is padded")
}

/// The sum of 8 to 256 letters.
#[inline(always)]
pub fn sum(text: &[u8]) -> u32 {
    const EVEN: u64 = 0x00ff_00ff_00ff_00ff;
    // Four sums of 16 bits share a word.
    let in_pairs = |word: u64| (word & EVEN) + (word >> 8 & EVEN);
    let (words, rest) = text.as_chunks();
    let last = text.last_chunk().map_or(0, |&word| u64::from_le_bytes(word));
    let mut sums = in_pairs(last & !(u64::MAX >> (8 * rest.len())));
    for &word in words {
        sums += in_pairs(u64::from_le_bytes(word));
    }
    (sums.wrapping_mul(0x0001_0001_0001_0001) >> 48) as u32
}

/// A vector that holds the letters of `text` from `at` on, the index of its first lane in the text,
/// and a bit for each lane from `at` on. Near the end it starts early, and a short text is padded.
#[inline(always)]
pub fn load(text: &[u8], at: usize) -> ([u8; LANES], usize, u64) {
    let start = at.min(text.len().saturating_sub(LANES));
    match text[start..].first_chunk() {
        Some(&whole) => (whole, start, u64::MAX << (at - start)),
        None => {
            let mut padded = [0; LANES];
            padded[..text.len()].copy_from_slice(text);
            (padded, 0, (1 << text.len()) - 1)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_and_masks_are_those_of_the_letters_one_by_one() {
        let mut text = [0; 256];
        for length in 8..=text.len() {
            fastrand::Rng::with_seed(length as u64).fill(&mut text);
            let expected: u32 = text[..length].iter().copied().map(u32::from).sum();
            assert_eq!(sum(&text[..length]), expected);
            let low = mask(|lane| text[lane] < 100);
            assert!((0..LANES).all(|lane| (low >> lane & 1 == 1) == (text[lane] < 100)));
        }
    }
}
