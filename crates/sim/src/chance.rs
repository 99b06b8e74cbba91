//! All that is left to chance, drawn from the seed.
//!
//! That includes what the engine's libraries draw: `fastrand`'s numbers, the order of a `HashMap`,
//! and the branch that `tokio::select!` tries first. The last two come from the C library's
//! `getrandom`, so this program defines its own.

use std::{cell::RefCell, ops::RangeInclusive, time::Duration};

use fastrand::Rng;

thread_local!(static RNG: RefCell<Rng> = const { RefCell::new(Rng::with_seed(0)) });

/// Call this before anything is hashed, and once in a process's life: tokio also mixes in a count
/// of its own.
pub fn seed(seed: u64) {
    RNG.set(Rng::with_seed(seed));
    fastrand::seed(number(0..=u64::MAX));
}

/// A number in a range.
pub fn number(range: RangeInclusive<u64>) -> u64 {
    RNG.with_borrow_mut(|rng| rng.u64(range))
}

/// A place in a list that is not empty.
pub fn index(len: usize) -> usize {
    RNG.with_borrow_mut(|rng| rng.usize(..len))
}

/// One of some items, if there are any.
pub fn choose<T>(items: impl IntoIterator<Item = T>) -> Option<T> {
    let mut items: Vec<_> = items.into_iter().collect();
    (!items.is_empty()).then(|| items.swap_remove(index(items.len())))
}

/// One of a few items.
pub fn among<T: Copy, const N: usize>(items: [T; N]) -> T {
    items[index(N)]
}

/// True once in so many times.
pub fn one_in(times: u32) -> bool {
    index(times as usize) == 0
}

/// True with a probability.
pub fn happens(probability: f64) -> bool {
    probability > 0.0 && RNG.with_borrow_mut(Rng::f64) < probability
}

/// A time of up to `most`.
pub fn up_to(most: Duration) -> Duration {
    Duration::from_nanos(number(0..=most.as_nanos() as u64))
}

/// Fills a buffer.
pub fn fill(buffer: &mut [u8]) {
    RNG.with_borrow_mut(|rng| rng.fill(buffer));
}

/// The standard library looks this up at run time, so that it can be replaced.
///
/// # Safety
/// `buffer` must have room for `bytes`.
#[expect(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, bytes: usize, _flags: u32) -> isize {
    for at in 0..bytes {
        // SAFETY: the caller vouches for the room.
        unsafe { buffer.add(at).write(number(0..=255) as u8) };
    }
    bytes as isize
}
