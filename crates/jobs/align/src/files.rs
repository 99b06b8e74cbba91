//! The files of an index. Their names are the reference's, with a suffix.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// The contigs, at two bits a base.
pub const SEQUENCE: &str = ".l2b";
/// minibwa's FM-index.
pub const FM_INDEX: &str = ".mbw";
/// Where the FM-index has each short k-mer, which saves the first steps of a search.
pub const KMERS: &str = ".kmers";
/// The fast path's seed table.
pub const SEEDS: &str = ".seeds";

/// Which aligners an index serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    /// The fast path, and minibwa for what it leaves.
    #[default]
    Fast,
    /// minibwa alone: smaller, and several times slower.
    Compact,
    /// The fast path alone: the smallest, for reads that it takes whole.
    Lean,
}

impl IndexKind {
    /// The files of such an index.
    pub fn files(self, prefix: &Path) -> Vec<PathBuf> {
        let suffixes: &[&str] = match self {
            Self::Fast => &[SEQUENCE, FM_INDEX, KMERS, SEEDS],
            Self::Compact => &[SEQUENCE, FM_INDEX, KMERS],
            Self::Lean => &[SEQUENCE, SEEDS],
        };
        suffixes.iter().map(|suffix| with_suffix(prefix, suffix)).collect()
    }
}

/// The path `prefix` with `suffix` appended.
pub fn with_suffix(prefix: &Path, suffix: &str) -> PathBuf {
    let mut path = prefix.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
