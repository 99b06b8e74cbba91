//! What the map sends to a [`Bin`](super::bin::Bin).

use serde::{Deserialize, Serialize};

use super::duplicates::Candidate;

/// A value of a bin. Its order is twice a position, plus one for a read.
#[derive(Serialize, Deserialize)]
pub enum Value<'a> {
    /// Comes before every read that it competes with.
    Candidate(Candidate),
    #[serde(borrow)]
    Read(Read<'a>),
    /// A task has no more.
    End,
}

/// A read with all that its record needs. Positions count through the whole genome.
#[derive(Serialize, Deserialize)]
pub struct Read<'a> {
    pub name: &'a [u8],
    pub flags: u16,
    pub position: Option<u64>,
    pub mapping_quality: u8,
    /// In BAM's encoding.
    pub cigar: Vec<u32>,
    pub mate_position: Option<u64>,
    /// As text, for the `MC` tag. Empty unless the mate is mapped.
    pub mate_cigar: &'a [u8],
    /// The `SA` tag: the read's other alignments. Empty unless it is split.
    pub splits: &'a [u8],
    pub template_length: i64,
    pub bases: &'a [u8],
    /// Phred scores, without an offset.
    pub qualities: &'a [u8],
    /// Its place among its sample's read groups.
    pub read_group: u32,
    /// Missing where it can be no duplicate.
    pub candidate: Option<Candidate>,
}
