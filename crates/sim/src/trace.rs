//! What a run leaves behind: lines for a person, counts of what it reached, and a fingerprint.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How much is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Nothing.
    Silent,
    /// Faults, processes, and what they print.
    Events,
    /// Every call to storage and into the job too.
    Calls,
}

thread_local! {
    static DETAIL: Cell<Detail> = const { Cell::new(Detail::Silent) };
    static FINGERPRINT: Cell<u64> = const { Cell::new(0) };
    static COUNTS: RefCell<BTreeMap<String, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Prints a line with the simulated time, if so much [`Detail`] is wanted.
macro_rules! note {
    ($detail:ident, $($format:tt)*) => {
        if $crate::trace::detail() >= $crate::trace::Detail::$detail {
            println!("{:10.4} {}", $crate::executor::now().as_secs_f64(), format_args!($($format)*));
        }
    };
}
pub(crate) use note;

/// Sets how much is printed.
pub fn set_detail(detail: Detail) {
    DETAIL.set(detail);
}

/// How much is printed.
pub fn detail() -> Detail {
    DETAIL.get()
}

/// Notes that the run has reached something.
pub fn count(what: &str, times: u64) {
    COUNTS.with_borrow_mut(|counts| *counts.entry(what.to_owned()).or_default() += times);
}

/// What the run has reached.
pub fn counts() -> BTreeMap<String, u64> {
    COUNTS.with_borrow(Clone::clone)
}

/// Adds a number to the fingerprint.
pub fn mix(number: u64) {
    mix_bytes(&number.to_le_bytes());
}

/// Adds bytes to the fingerprint.
pub fn mix_bytes(bytes: &[u8]) {
    FINGERPRINT.set(xxh3_64_with_seed(bytes, FINGERPRINT.get()));
}

/// A digest of every turn that was taken, and every byte that was sent, written or printed.
pub fn fingerprint() -> u64 {
    FINGERPRINT.get()
}
