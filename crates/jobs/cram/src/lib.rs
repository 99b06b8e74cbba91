//! Writes one CRAM file from containers that many processes have encoded, and reads BAM and CRAM.
//!
//! A CRAM file is a header, containers that each stand alone, and an end marker. An [`Encoder`]
//! turns some sorted reads into containers. Those of all encoders make a file, between
//! what [`write_start`] writes and the [`END_MARKER`], and their [`IndexEntry`]s make its index. A
//! [`Reader`] gives the reads of any stretch of a BAM or CRAM file.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod encoder;
mod layout;
mod reader;
mod record;
mod tags;

pub use encoder::{Containers, Encoder};
pub use layout::{END_MARKER, IndexEntry, Version, write_start};
pub use reader::index::read_index;
pub use reader::{
    Bookmark, History, Limits, Reader, Reference, StoredAlignment, StoredContig, StoredGroup,
    StoredMate, StoredRead,
};
pub use record::{Feature, Mate, Position, Record, flags};
pub use tags::Tag;

/// How the name starts that a [`Reader`] makes up for a read that was stored without one.
pub const MADE_UP_NAME: &str = "logstep:";
