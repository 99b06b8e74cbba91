//! Stretches of a FASTA file, read without reading the rest.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use noodles_fasta::fai;

/// An open, uncompressed FASTA file.
pub struct Fasta {
    path: PathBuf,
    file: File,
    index: fai::Index,
}

/// One sequence of a FASTA file.
pub struct Contig {
    pub name: String,
    pub length: usize,
}

impl Fasta {
    /// Uses the `.fai` beside the file, or scans the file if there is none. Writes nothing.
    pub fn open(path: &Path) -> Result<Self> {
        let context = || format!("reading the reference {}", path.display());
        let file = File::open(path).with_context(context)?;
        let index = fai::fs::read(path.with_added_extension("fai"))
            .or_else(|_| noodles_fasta::fs::index(path))
            .with_context(context)?;
        Ok(Self { path: path.to_owned(), file, index })
    }

    pub fn contigs(&self) -> Vec<Contig> {
        let contig = |record: &fai::Record| Contig {
            name: record.name().to_string(),
            length: record.length() as usize,
        };
        self.index.as_ref().iter().map(contig).collect()
    }

    /// The bases of `range`, in upper case, from the contig with this number.
    pub fn read(&self, contig: usize, range: Range<usize>) -> Result<Vec<u8>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let record = &self.index.as_ref()[contig];
        let (line_bases, line_width) = (record.line_base_count().get(), record.line_width().get());
        let offset = |base: usize| {
            record.position() + base as u64 / line_bases * line_width + base as u64 % line_bases
        };
        let (first, last) = (offset(range.start), offset(range.end - 1));
        let mut bases = vec![0; (last + 1).saturating_sub(first) as usize];
        let read = self.file.read_exact_at(&mut bases, first);
        bases.retain(u8::is_ascii_alphabetic);
        bases.make_ascii_uppercase();
        read.ok().filter(|()| bases.len() == range.len()).map(|()| bases).with_context(|| {
            format!("{} does not match its .fai: delete the .fai", self.path.display())
        })
    }
}
