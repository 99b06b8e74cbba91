//! The output's `evidence/` folder, which lets a later campaign do without a sample's reads.
//!
//! It has a file for each sample, and a manifest that says what they were made from.

mod catalogue;
mod chunk;
mod file;
mod manifest;

pub use self::{
    catalogue::{Archived, Catalogue},
    chunk::Chunk,
    file::{Receipt, Writer, read},
    manifest::Manifest,
};

/// The folder's name within the output.
const FOLDER: &str = "evidence";
