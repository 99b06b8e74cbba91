//! Who sends to whom in each round of a shuffle.

mod radix;

pub use radix::Radix;
