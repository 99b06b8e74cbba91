//! ALT contigs: other versions of stretches that the primary assembly already has.
//!
//! A read that fits both would look ambiguous, and be lost to the caller. So a read goes to an ALT
//! contig only if neither it nor its mate aligns to the primary assembly.

use std::{
    collections::HashSet,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{Contig, Genome, with_suffix};

/// The contigs that a reference's `.alt` file lists. The file is no part of the index, so it may
/// appear or change at any time between two jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AltContigs {
    /// Their positions, ascending.
    spans: Vec<Range<u64>>,
}

impl AltContigs {
    /// Where the list for `reference` is, if it has one.
    pub fn path(reference: &Path) -> PathBuf {
        with_suffix(reference, ".alt")
    }

    /// Reads the list as bwa does: the first word of each line that does not start with `@`.
    /// Names that `genome` lacks are passed over, since GRCh38's file also lists optional contigs.
    pub fn read(reference: &Path, genome: &Genome) -> Result<Self> {
        let path = Self::path(reference);
        // A link that leads nowhere is a list that cannot be read.
        let text = match fs::symlink_metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            found => found.and_then(|_| fs::read(&path)),
        };
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        let lines = text.split(|&byte| byte == b'\n').filter(|line| !line.starts_with(b"@"));
        let names: HashSet<_> =
            lines.filter_map(|line| line.split(u8::is_ascii_whitespace).next()).collect();
        let listed = genome.contigs().filter(|contig| names.contains(contig.name));
        Ok(Self { spans: listed.map(|contig| contig.span).collect() })
    }

    /// The positions of each.
    pub fn spans(&self) -> &[Range<u64>] {
        &self.spans
    }

    /// Whether `position` lies on one of them.
    pub fn contains(&self, position: u64) -> bool {
        // They usually follow the whole primary assembly.
        self.spans.first().is_some_and(|first| first.start <= position) && {
            let next = self.spans.partition_point(|span| span.start <= position);
            position < self.spans[next - 1].end
        }
    }

    /// The contigs that are not listed, though their names mark them as ALT.
    pub fn overlooked<'a>(&self, genome: &'a Genome) -> impl Iterator<Item = Contig<'a>> {
        genome
            .contigs()
            .filter(|contig| is_alt_name(contig.name) && !self.contains(contig.span.start))
    }
}

/// The conventions of UCSC (`_alt`, `_fix`, `_hap1`), of bwakit (`HLA-`) and of Ensembl.
fn is_alt_name(name: &[u8]) -> bool {
    let name = String::from_utf8_lossy(name).to_ascii_lowercase();
    let stem = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
    ["_alt", "_fix", "_hap", "_patch"].iter().any(|suffix| stem.ends_with(suffix))
        || ["hla-", "chr_hschr", "chr_hg"].iter().any(|prefix| name.starts_with(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alt_names_are_told_from_unplaced_contigs_and_decoys() {
        for name in ["chr6_GL000250v2_alt", "chr6_cox_hap2", "HLA-A*01:01", "CHR_HSCHR6_MHC_COX"] {
            assert!(is_alt_name(name.as_bytes()), "{name}");
        }
        for name in ["chr6", "chr1_KI270706v1_random", "chrUn_JTFH01000001v1_decoy", "hs37d5"] {
            assert!(!is_alt_name(name.as_bytes()), "{name}");
        }
    }
}
