//! The output's `evidence/` folder, which lets a later campaign do without a sample's reads.
//!
//! It has a file for each sample, in subfolders, and a manifest that says which is whose, and what they
//! were made from.

mod catalogue;
mod chunk;
mod comparison;
mod contents;
pub mod cram_files;
mod extent;
pub mod folders;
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

use std::io;

use anyhow::Result;

pub use self::{
    catalogue::{Archived, Candidate, Catalogue},
    chunk::Chunk,
    comparison::Comparison,
    contents::{Contents, Recogniser, Sorter, StoredContents, excerpts_vouch_for},
    extent::Extent,
    frames::{Frames, Stretches, read},
    maker::{Maker, OF_KEPT, Premises},
    manifest::{
        ALT_LIST, FAST_PATH, INDEX_DIGEST, Manifest, NO_TARGETS, Provenance, REFERENCE, TARGETS,
        TASK_SIZE, name_of_build,
    },
    pack::{LEAST_LINKED_BYTES, Receipt, Section},
    renamed::{ENDINGS, places_of, succession},
};
use crate::sheet::is_absence;

/// The folder's name within the output.
pub const FOLDER: &str = "evidence";

/// Fails only if storage has, so that an error says nothing of the files. Otherwise it gives the result.
pub fn unless_trouble<T>(result: Result<T>) -> Result<Result<T>> {
    let is_trouble = |cause: &io::Error| !is_absence(cause);
    match result {
        Err(error) if error.chain().any(|it| it.downcast_ref().is_some_and(is_trouble)) => {
            Err(error)
        }
        result => Ok(result),
    }
}
