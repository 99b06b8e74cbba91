//! The output's `evidence/` folder, which lets a later campaign do without a sample's reads.
//!
//! It has a file for each sample, and a manifest that says what they were made from.

mod chunk;
mod file;
mod manifest;

pub use self::{
    chunk::Chunk,
    file::{Receipt, Writer},
    manifest::Manifest,
};

/// The folder's name within the output.
const FOLDER: &str = "evidence";
