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

/// The sum of at least 16 letters.
#[inline(always)]
pub fn sum(text: &[u8]) -> u32 {
    let (whole, rest) = text.as_chunks();
    let last = text.last_chunk().map_or(0, |&last| u128::from_le_bytes(last));
    sum_of_vectors(whole, (last & !(u128::MAX >> (8 * rest.len()))).to_le_bytes())
}

/// A compiler does not find the one instruction that adds up eight bytes.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline(always)]
fn sum_of_vectors(whole: &[[u8; 16]], last: [u8; 16]) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: Every x86-64 processor has these instructions, and 16 bytes are loaded.
    unsafe {
        let halves =
            |it: &[u8; 16]| _mm_sad_epu8(_mm_loadu_si128(it.as_ptr().cast()), _mm_setzero_si128());
        let mut sums = halves(&last);
        for vector in whole {
            sums = _mm_add_epi64(sums, halves(vector));
        }
        _mm_cvtsi128_si32(_mm_add_epi64(sums, _mm_unpackhi_epi64(sums, sums))) as u32
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn sum_of_vectors(whole: &[[u8; 16]], last: [u8; 16]) -> u32 {
    whole.as_flattened().iter().chain(&last).map(|&letter| u32::from(letter)).sum()
}

/// The lanes that are set in some masks, from the lowest on. A loop over them has only one end to mispredict.
pub struct SetLanes {
    masks: [u64; 4],
    /// A bit for each mask that has any left.
    left: u32,
}

impl SetLanes {
    #[inline(always)]
    pub fn of(masks: [u64; 4]) -> Self {
        let [a, b, c, d] = masks;
        let bit = |mask| u32::from(mask != 0);
        Self { masks, left: bit(a) | bit(b) << 1 | bit(c) << 2 | bit(d) << 3 }
    }
}

impl Iterator for SetLanes {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let number = self.left.trailing_zeros() as usize;
        let mask = self.masks.get_mut(number)?;
        let lane = mask.trailing_zeros() as usize;
        *mask &= mask.wrapping_sub(1);
        self.left ^= u32::from(*mask == 0) << number;
        Some(number * LANES + lane)
    }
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
        for length in 16..=text.len() {
            fastrand::Rng::with_seed(length as u64).fill(&mut text);
            let expected: u32 = text[..length].iter().copied().map(u32::from).sum();
            assert_eq!(sum(&text[..length]), expected);
            let low = mask(|lane| text[lane] < 100);
            assert!((0..LANES).all(|lane| (low >> lane & 1 == 1) == (text[lane] < 100)));
        }
    }
}
