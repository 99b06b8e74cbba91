//! A read as the sequencer gave it.

use xxhash_rust::xxh3::xxh3_64;

/// One read.
#[derive(Clone, Copy, Debug)]
pub struct Read<'a> {
    /// Without its comment. Mates have the same one.
    pub name: &'a [u8],
    /// In upper case.
    pub bases: &'a [u8],
    /// Phred scores plus 33.
    pub qualities: &'a [u8],
    /// The library that its molecule is from.
    pub library: Library,
    /// Its number among the read groups that BAM and CRAM files add to the sheet's, or 0 for its row's.
    pub extra_group: u32,
}

/// A hash of a library's name. Only reads of one library can be duplicates of each other.
///
/// The default is the one library of all a sample's reads that name none.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Library(pub u32);

impl Library {
    /// Every read of a named library carries so many through the shuffle. Two libraries of a sample
    /// are taken for one with a chance of one in four million.
    pub const BITS: u32 = 22;

    /// The library of this name, which may be empty.
    pub fn named(name: &[u8]) -> Self {
        let hash = (xxh3_64(name) >> (u64::BITS - Self::BITS)) as u32;
        Self(if name.is_empty() { 0 } else { hash.max(1) })
    }

    /// Whether it is other than the default.
    pub fn is_named(self) -> bool {
        self.0 != 0
    }
}
