//! The minibwa aligner, reading an index that all processes of a host share.
//!
//! An index is three files with a common prefix: the packed sequence (`.l2b`), the FM-index
//! (`.mbw`) and a table of short k-mers (`.kmers`). All three are mapped, never copied.

mod alignment;
mod alt;
mod genome;
mod minibwa;

use std::{
    fs::File,
    path::{Path, PathBuf},
};

pub use alignment::{Alignments, Hit, InsertSize, Operation, Query};
pub use alt::AltContigs;
use anyhow::{Context, Result};
pub use genome::{Contig, Genome};
use memmap2::Mmap;
pub use minibwa::{Aligner, Index};

/// What follows the prefix in the names of an index's files.
pub const SUFFIXES: [&str; 3] = [".l2b", ".mbw", ".kmers"];

/// The path `prefix` with `suffix` appended.
pub fn with_suffix(prefix: &Path, suffix: &str) -> PathBuf {
    let mut path = prefix.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

#[allow(unsafe_code)]
fn map(path: &Path) -> Result<Mmap> {
    let unreadable = || format!("cannot read {}", path.display());
    let file = File::open(path).with_context(unreadable)?;
    // SAFETY: Index files are replaced by renaming and never written in place.
    unsafe { Mmap::map(&file) }.with_context(unreadable)
}
