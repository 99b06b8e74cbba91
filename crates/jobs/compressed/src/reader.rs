//! The text of a file, through a buffer.

use std::{
    fs,
    io::{self, BufRead},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Result, ensure};

use crate::{Bookmark, Format, Lender, bookmark::Block, decoder::Decoder, input::File};

/// Reads a file's text. It holds about 450 KiB, and a zstd frame's window.
///
/// Damage is reported when it is reached, which for a gzip checksum is at the end of its member. So
/// the text can be trusted only once some reader has got to the end of the file.
pub struct Reader {
    decoder: Box<Decoder>,
    /// Of the decoder's text.
    unread: Range<usize>,
    needs_end: bool,
    /// Where it is to start in a zstd frame. It goes there only once text is wanted, since that takes the window.
    start: Option<u64>,
}

/// A [`Reader`] for code that takes the standard library's.
struct Stream(Reader);

impl io::Read for Stream {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.read(out).map_err(io::Error::other)
    }
}

impl BufRead for Stream {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.0.fill().map_err(io::Error::other)
    }

    fn consume(&mut self, bytes: usize) {
        self.0.consume(bytes);
    }
}

impl Reader {
    /// Reads the regular file at `path` from its start.
    pub fn open(path: &Path) -> Result<Self> {
        let file = fs::File::open(path)?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file");
        Self::new(file, metadata.len())
    }

    /// The rest of the text.
    pub fn into_stream(self) -> impl BufRead {
        Stream(self)
    }

    /// Reads a file of `size` bytes from its start.
    pub fn new(file: impl FileExt + Send + Sync + 'static, size: u64) -> Result<Self> {
        Self::at(file, size, &Bookmark::default())
    }

    /// Reads a file of `size` bytes from a bookmark that was made in it.
    pub fn at(
        file: impl FileExt + Send + Sync + 'static,
        size: u64,
        bookmark: &Bookmark,
    ) -> Result<Self> {
        Self::in_block(Arc::new(file), size, bookmark.unpack()?, bookmark.text_offset)
    }

    pub(crate) fn in_block(file: File, size: u64, block: Block, text_offset: u64) -> Result<Self> {
        let mut reader = Self {
            decoder: Decoder::new(file, size).into(),
            unread: 0..0,
            needs_end: true,
            start: None,
        };
        reader.decoder.restart(block)?;
        match reader.format() {
            Format::Zstd => reader.start = Some(text_offset),
            Format::Plain | Format::Gzip => reader.skip_to(text_offset)?,
        }
        Ok(reader)
    }

    /// Has it ask for the memory of any further zstd window.
    pub fn borrow_from(&mut self, lender: Lender) {
        self.decoder.window.lender = Some(lender);
    }

    /// Takes a BGZF file that has no end-of-file block, as bcl2fastq writes them. Such a file may also
    /// have been cut short between two blocks, so the caller must judge by its text.
    pub fn allow_missing_end(self) -> Self {
        Self { needs_end: false, ..self }
    }

    /// Whether it has come to the end of such a file.
    pub fn lacks_end(&self) -> bool {
        self.decoder.lacks_end
    }

    /// The file's format.
    pub fn format(&self) -> Format {
        self.decoder.format()
    }

    /// How much text lies before the next byte.
    pub fn text_offset(&self) -> u64 {
        self.start.unwrap_or(self.decoder.text_offset - self.unread.len() as u64)
    }

    /// How far into the file it has read, which is a little further.
    pub fn fetched_to(&self) -> u64 {
        self.decoder.input.filled_to()
    }

    /// Some of the next text, which stays unread. It is empty only at the end.
    pub fn fill(&mut self) -> Result<&[u8]> {
        self.start.take().map(|start| self.skip_to(start)).transpose()?;
        while self.unread.is_empty() {
            let goes_on = self.decoder.decode()?;
            self.unread = 0..self.decoder.text().len();
            let is_cut = self.needs_end && self.lacks_end();
            ensure!(!is_cut, "it is truncated: the BGZF end-of-file block is missing");
            if !goes_on {
                break;
            }
        }
        Ok(&self.decoder.text()[self.unread.clone()])
    }

    /// Marks text that [`fill`](Self::fill) gave as read.
    pub fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }

    /// Puts some of the next text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let text = self.fill()?;
        let bytes = text.len().min(out.len());
        out[..bytes].copy_from_slice(&text[..bytes]);
        self.consume(bytes);
        Ok(bytes)
    }

    /// Moves forward to `text_offset`, unless it is there or beyond.
    pub fn skip_to(&mut self, text_offset: u64) -> Result<()> {
        while let left @ 1.. = text_offset.saturating_sub(self.text_offset()) {
            let bytes = self.fill()?.len();
            ensure!(bytes > 0, "its text ends before byte {text_offset}");
            self.consume(left.min(bytes as u64) as usize);
        }
        Ok(())
    }

    /// The place of the next byte.
    pub fn bookmark(&mut self) -> Result<Bookmark> {
        // The next byte may lie in a later block than the last.
        self.fill()?;
        Ok(self.decoder.bookmark(self.text_offset()))
    }
}
