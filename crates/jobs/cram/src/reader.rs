//! The reads of a stretch of a BAM or CRAM file.

mod cram;
mod header;

use std::fs::File;

use anyhow::{Result, ensure};

use self::cram::Cram;
use crate::{StoredRead, flags, htslib::Handle};

/// The genome that a CRAM was aligned to.
pub trait Reference {
    /// The number, the length and the MD5 of the contig of this name.
    fn find(&self, name: &str) -> Option<(usize, u64, [u8; 16])>;

    /// Fills `letters` with a contig's, in upper case, from `start` on.
    fn fetch(&self, contig: usize, start: u64, letters: &mut [u8]);
}

/// The place of a read that starts a BGZF block's share of the reads, or a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark(pub u64);

/// Reads a BAM or CRAM file, whichever its content says that it is.
///
/// A read *lies before* a file offset if the BGZF block or the container in which it starts does.
pub struct Reader<'a> {
    format: Format<'a>,
    first: Bookmark,
    samples: Vec<String>,
}

enum Format<'a> {
    Bam(Handle),
    Cram(Box<Cram<'a>>),
}

impl<'a> Reader<'a> {
    /// Reads the header. `open` is called once or twice, and must open the file anew each time.
    pub fn open(open: impl Fn() -> Result<File>, reference: &'a dyn Reference) -> Result<Self> {
        let mut handle = Handle::open(open()?)?;
        let header = String::from_utf8_lossy(handle.header()).into_owned();
        let (first, samples) = (Bookmark(handle.tell()), header::samples(&header));
        let format = match handle.is_cram() {
            true => Format::Cram(Box::new(Cram::new(handle, open()?, &header, reference)?)),
            false => Format::Bam(handle),
        };
        Ok(Self { format, first, samples })
    }

    /// The place of the file's first read.
    pub fn first(&self) -> Bookmark {
        self.first
    }

    /// The samples that its read groups name.
    pub fn samples(&self) -> &[String] {
        &self.samples
    }

    /// Finds, as quickly as it can, the first read from `start` on that does not lie before `end`.
    pub fn skim(&mut self, start: Bookmark, end: u64) -> Result<Bookmark> {
        match &mut self.format {
            Format::Bam(handle) => read_bam(handle, start, end, |_| Ok(())),
            Format::Cram(cram) => cram.skim(start.0, end).map(Bookmark),
        }
    }

    /// Gives `take` each read from `start` on that lies before `end`.
    pub fn read(
        &mut self,
        start: Bookmark,
        end: u64,
        mut take: impl FnMut(StoredRead) -> Result<()>,
    ) -> Result<()> {
        match &mut self.format {
            Format::Bam(handle) => read_bam(handle, start, end, |it| take(it.read())).map(drop),
            Format::Cram(cram) => cram.read(start.0, end, &mut take),
        }
    }
}

impl StoredRead<'_> {
    /// Appends its bases and then its qualities, as FASTQ has them: in the order of sequencing.
    pub fn append_as_sequenced(&self, text: &mut Vec<u8>) -> Result<()> {
        let (name, length) = (self.name.escape_ascii(), self.qualities.len());
        ensure!(self.qualities.first() != Some(&255), "the read `{name}` has no qualities");
        let is_reversed = self.flags & flags::REVERSE != 0;
        let letters = if is_reversed { b"=TGKCYSBAWRDMHVN" } else { b"=ACMGRSVTWYHKDBN" };
        let both = |&pair: &u8| [pair >> 4, pair & 15].map(|code| letters[usize::from(code)]);
        let start = text.len();
        text.extend(self.packed_bases.iter().flat_map(both));
        text.truncate(start + length);
        text.extend(self.qualities.iter().map(|score| score.saturating_add(b'!')));
        if is_reversed {
            let (bases, qualities) = text[start..].split_at_mut(length);
            bases.reverse();
            qualities.reverse();
        }
        Ok(())
    }
}

fn read_bam(
    handle: &mut Handle,
    start: Bookmark,
    end: u64,
    mut take: impl FnMut(&Handle) -> Result<()>,
) -> Result<Bookmark> {
    handle.seek(start.0)?;
    while handle.tell() >> 16 < end && handle.advance()? {
        take(handle)?;
    }
    Ok(Bookmark(handle.tell()))
}
