//! A read with its alignment, in the terms of the SAM specification.

use std::ops::Range;

/// The bits of [`Record::flags`].
#[expect(missing_docs, reason = "they are the SAM specification's")]
pub mod flags {
    pub const PAIRED: u16 = 0x1;
    pub const PROPER_PAIR: u16 = 0x2;
    pub const UNMAPPED: u16 = 0x4;
    pub const MATE_UNMAPPED: u16 = 0x8;
    pub const REVERSE: u16 = 0x10;
    pub const MATE_REVERSE: u16 = 0x20;
    pub const FIRST_OF_PAIR: u16 = 0x40;
    pub const SECOND_OF_PAIR: u16 = 0x80;
    pub const SECONDARY: u16 = 0x100;
    pub const FAILED_QC: u16 = 0x200;
    pub const DUPLICATE: u16 = 0x400;
    pub const SUPPLEMENTARY: u16 = 0x800;
}

/// One read, less its bases and qualities.
#[derive(Clone, Debug)]
pub struct Record<'a> {
    /// From 1 to 254 bytes, none of which is zero.
    pub name: &'a [u8],
    /// See [`flags`].
    pub flags: u16,
    /// The offsets that it covers in its contig. An unmapped read covers none, at its mate's start or at 0.
    pub span: Range<u64>,
    /// The number of its bases.
    pub length: u32,
    /// Its mapping quality.
    pub mapping_quality: u8,
    /// Its place among the header's read groups.
    pub read_group: u32,
    /// It has no position unless the read is paired.
    pub mate: Mate<'a>,
    /// The `SA` tag, unless it is empty.
    pub splits: &'a [u8],
}

/// What a [`Record`] says of its mate.
#[derive(Clone, Copy, Debug)]
pub struct Mate<'a> {
    /// Where it starts.
    pub position: Option<Position>,
    /// The fragment's length, negative for its rightmost read.
    pub template_length: i64,
    /// How many records later it comes in the same container, or 0 if that is not known.
    pub distance: i32,
    /// Whether a reader that knows the distance can work out the position and the length.
    pub is_implied: bool,
    /// The `MQ` tag.
    pub mapping_quality: u8,
    /// The `MC` tag. If it is empty, there is neither.
    pub cigar: &'a [u8],
}

/// A way in which a read differs from the reference. Bases are IUPAC's letters, as the reference runs.
#[derive(Clone, Copy, Debug)]
pub enum Feature<'a> {
    /// One that may not be the reference's.
    Base(u8),
    /// Bases that only the read has.
    Insertion(&'a [u8]),
    /// So many that only the reference has.
    Deletion(u32),
    /// A soft clip, or all of an unmapped read.
    Clip(&'a [u8]),
    /// So many of the reference that it passes over, as at an intron.
    Skip(u32),
    /// So many that have been cut from the read.
    HardClip(u32),
    /// So many that only other reads have.
    Padding(u32),
}

/// A place on the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The contig's place in the header, from 0.
    pub contig: u32,
    /// From 0.
    pub offset: u64,
}
