//! Reads the text of a plain, gzip, BGZF or zstd file, from its start or from a [`Bookmark`].
//!
//! Decoding can start afresh only at the start of a *block*: a deflate block of gzip, a frame of
//! zstd, or any byte of a plain file. A bookmark holds what the decoder needs there, the running
//! checksum included. So whoever reads the end of a gzip member verifies all of it, even if other
//! processes read the rest.
//!
//! A [`Skim`] lets many processes work on one file at once, each on a slice of it.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod blind;
mod bookmark;
mod decoder;
pub mod deflater;
mod format;
mod frame;
mod gzip;
mod inflater;
mod input;
mod reader;
mod skim;
#[cfg(test)]
mod tests;

pub use bookmark::Bookmark;
pub use format::{Format, binary_format};
pub use frame::Lender;
pub use reader::Reader;
pub use skim::{End, Skim, Skimmed, Text};
