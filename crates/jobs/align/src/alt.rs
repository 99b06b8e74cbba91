//! ALT contigs: other versions of stretches that the primary assembly already has.
//!
//! A read that fits both would look ambiguous, and be lost to the caller. So a read goes to an ALT
//! contig only if neither it nor its mate aligns to the primary assembly.
//!
//! Y's copies of the pseudo-autosomal regions are other versions too, but a mate can lie beside them
//! on the same contig. So they are masked: read as `N`, and given no read at all.

use std::{
    collections::HashSet,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{Genome, with_suffix};

/// The contigs that a reference's `.alt` file lists. The file is no part of the index, so it may
/// appear or change at any time between two jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AltContigs {
    /// Their positions, ascending.
    spans: Vec<Range<u64>>,
    pub(crate) masked: Vec<Range<u64>>,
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
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
        let lines =
            text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.starts_with(b"@"));
        let names: HashSet<_> =
            lines.filter_map(|line| line.split(u8::is_ascii_whitespace).next()).collect();
        let listed = genome.contigs().filter(|contig| names.contains(contig.name));
        Ok(Self { spans: listed.map(|contig| contig.span).collect(), masked: Vec::new() })
    }

    /// Adds contigs that are not listed.
    pub fn add(&mut self, spans: impl IntoIterator<Item = Range<u64>>) {
        self.spans.extend(spans);
        self.spans.sort_unstable_by_key(|span| span.start);
    }

    /// Masks a few stretches of the primary assembly.
    pub fn mask(&mut self, spans: impl IntoIterator<Item = Range<u64>>) {
        self.masked.extend(spans);
    }

    /// The stretches that are read as `N`.
    pub fn masked(&self) -> &[Range<u64>] {
        &self.masked
    }

    /// Whether `position` is read as `N`, whatever the reference has.
    pub fn is_masked(&self, position: u64) -> bool {
        self.masked.iter().any(|span| span.contains(&position))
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
}
