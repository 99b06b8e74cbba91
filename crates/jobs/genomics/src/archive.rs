//! The output's `evidence/` folder, which lets a later campaign do without a sample's reads.
//!
//! It has a file for each sample, in subfolders, and a manifest that says which is whose, and what they
//! were made from.

mod catalogue;
mod chunk;
mod comparison;
mod contents;
mod extent;
pub mod format_1;
mod frames;
pub mod losses;
mod maker;
mod manifest;
mod pack;
pub mod provenance;
mod renamed;
#[cfg(test)]
mod tests;

pub use self::{
    catalogue::{Archived, Candidate, Catalogue},
    chunk::Chunk,
    comparison::Comparison,
    contents::{Contents, Recogniser, Sorter, StoredContents, excerpts_vouch_for},
    extent::Extent,
    frames::{Frames, Stretches, read},
    maker::Maker,
    manifest::{ALT_LIST, FAST_PATH, INDEX_DIGEST, Manifest, REFERENCE},
    pack::{LEAST_LINKED_BYTES, Receipt, Section},
    renamed::{ENDINGS, former_files},
};

/// The folder's name within the output.
pub const FOLDER: &str = "evidence";
