//! A read with its alignment, in the terms of the SAM specification.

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
    pub const DUPLICATE: u16 = 0x400;
    pub const SUPPLEMENTARY: u16 = 0x800;
}

/// One read.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// At most 254 bytes.
    pub name: &'a [u8],
    /// See [`flags`].
    pub flags: u16,
    /// Where it starts. An unmapped read has the position of its mate, if that is mapped.
    pub position: Option<Position>,
    /// Its mapping quality.
    pub mapping_quality: u8,
    /// In BAM's encoding: a length, shifted left by four bits, and an operation.
    pub cigar: &'a [u32],
    /// Where its mate starts.
    pub mate: Option<Position>,
    /// The fragment's length, negative for its rightmost read.
    pub template_length: i64,
    /// Letters, as the reference runs.
    pub bases: &'a [u8],
    /// Phred scores, one for each base.
    pub qualities: &'a [u8],
    /// The `NM` tag. htslib could work it out when it reads the file, but Picard cannot.
    pub edit_distance: Option<u32>,
    /// The `MQ` tag.
    pub mate_mapping_quality: Option<u8>,
    /// Tags of text, such as `RG`.
    pub tags: &'a [([u8; 2], &'a [u8])],
}

/// A place on the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The contig's place in the header, from 0.
    pub contig: u32,
    /// From 0.
    pub offset: u64,
}
