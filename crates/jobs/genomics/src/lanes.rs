//! Tests on 64 letters at a time. Within [`Simd::run`](logstep_align::Simd::run) they compile to a
//! few vector instructions.

/// The letters that are compared at once.
pub const LANES: usize = 64;

/// A bit for each lane that passes the test.
#[inline(always)]
pub fn mask(test: impl Fn(usize) -> bool) -> u64 {
    let mut mask = 0;
    for lane in 0..LANES {
        mask |= u64::from(test(lane)) << lane;
    }
    mask
}

/// Clears the lowest bit that is set, and gives its lane.
#[inline(always)]
pub fn pop_lowest(mask: &mut u64) -> Option<usize> {
    let lane = std::num::NonZero::new(*mask)?.trailing_zeros() as usize;
    *mask &= *mask - 1;
    Some(lane)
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
