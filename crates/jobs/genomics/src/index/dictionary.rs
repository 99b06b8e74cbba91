//! What a CRAM must know of its reference beyond the aligner's four letters and `N`.

use std::{fs, io::BufRead, ops::Range, path::Path};

use anyhow::{Context, Result};
use logstep_align::with_suffix;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

/// Added to the reference's name.
pub const SUFFIX: &str = ".contigs";

/// A reference's checksums, and its rare letters.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Dictionary {
    /// The MD5 of each contig's letters in upper case, by which CRAM names a sequence.
    pub checksums: Vec<[u8; 16]>,
    /// Each letter other than `ACGTN`, after its position in the genome. GRCh38 has about a hundred.
    ambiguous: Vec<(u64, u8)>,
}

impl Dictionary {
    /// Reads through a FASTA file that has been found sound.
    pub fn of(mut fasta: impl BufRead) -> Result<Self> {
        let (mut dictionary, mut contig) = (Self::default(), None::<Md5>);
        let (mut line, mut position) = (Vec::new(), 0);
        loop {
            line.clear();
            let is_end = fasta.read_until(b'\n', &mut line)? == 0;
            if is_end || line.starts_with(b">") {
                let finished = contig.replace(Md5::new());
                dictionary.checksums.extend(finished.map(|md5| <[u8; 16]>::from(md5.finalize())));
            } else if let Some(md5) = &mut contig {
                line.make_ascii_uppercase();
                let letters = line.trim_ascii_end();
                md5.update(letters);
                let placed = (position..).zip(letters.iter().copied());
                let is_plain = |letter| matches!(letter, b'A' | b'C' | b'G' | b'T' | b'N');
                dictionary.ambiguous.extend(placed.filter(|&(_, letter)| !is_plain(letter)));
                position += letters.len() as u64;
            }
            if is_end {
                return Ok(dictionary);
            }
        }
    }

    /// Reads that of the index at `prefix`.
    pub fn load(prefix: &Path) -> Result<Self> {
        let path = &with_suffix(prefix, SUFFIX);
        let read = || anyhow::Ok(postcard::from_bytes(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds it to the index at `prefix`.
    pub fn save(&self, prefix: &Path) -> Result<()> {
        Ok(fs::write(with_suffix(prefix, SUFFIX), postcard::to_stdvec(self)?)?)
    }

    /// Puts the true letters into the `bases` of `span`, where the aligner's genome has `N`.
    pub fn restore(&self, span: &Range<u64>, bases: &mut [u8]) {
        let first = self.ambiguous.partition_point(|&(position, _)| position < span.start);
        for &(position, letter) in self.ambiguous[first..].iter().take_while(|it| it.0 < span.end) {
            bases[(position - span.start) as usize] = letter;
        }
    }
}
