//! Writes one CRAM file from containers that many processes have encoded.
//!
//! A CRAM file is a header, containers that each stand alone, and an end marker. An [`Encoder`]
//! turns the sorted reads of one region into containers, with htslib. A [`Joiner`] puts the
//! containers of all regions into one file, and makes its index.

mod container;
mod encoder;
mod htslib;
mod joiner;
mod record;

pub use encoder::Encoder;
pub use joiner::Joiner;
pub use record::{Position, Record, flags};
