//! The text that a task reads from one FASTQ file: all of it, or a slice.

use std::{
    num::Wrapping,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Context, FileStamp, InputFile, Receipt};
use logstep_compressed::{Lender, Reader};

/// Whole records of one file.
pub struct Source {
    pub file: InputFile,
    /// The task's share of the file's bytes. The shares of a lane's slices meet.
    pub share: Range<u64>,
    /// How many of the file's records come before these.
    pub records_before: u64,
    pub text: Text,
    /// Its share of [`Reader::seams`](super::Reader::seams).
    pub seams: Wrapping<u64>,
}

pub enum Text {
    /// The rest of a file, on its way from storage.
    Unread(Reader),
    Skimmed(logstep_compressed::Text),
}

impl Text {
    pub fn rest_of(mut reader: Reader, lender: &Lender) -> Self {
        reader.borrow_from(lender.clone());
        Self::Unread(reader.allow_missing_end())
    }
}

impl Source {
    /// All of a file in `folder`, which must still be the one that was listed.
    pub fn whole(
        folder: &Path,
        (name, listed): &(PathBuf, FileStamp),
        lender: &Lender,
        cx: &Context,
    ) -> Result<Self> {
        let (file, share) =
            (InputFile::open_even_if_touched(folder, name, *listed, cx)?, 0..listed.bytes);
        file.expect(share.clone());
        let reader = Reader::new(file.clone(), listed.bytes);
        let text = Text::rest_of(reader.with_context(|| unreadable(file.path()))?, lender);
        Ok(Self { file, share, records_before: 0, text, seams: Wrapping(0) })
    }

    /// Whether it has been read to the end of a BGZF file, and that has no end-of-file block.
    pub fn lacks_end(&self) -> bool {
        matches!(&self.text, Text::Unread(reader) if reader.lacks_end())
    }

    /// Puts some text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let read = match &mut self.text {
            Text::Unread(reader) => reader.read(out),
            Text::Skimmed(text) => text.read(out),
        };
        read.with_context(|| unreadable(self.file.path()))
    }

    /// Closes the file, and gives the receipt for the task's share of it.
    pub fn finish(&self) -> Result<Receipt> {
        let receipt = self.file.receipt_of(self.share.clone())?;
        self.file.close().map(|()| receipt)
    }
}

/// For the zstd windows of a lane of so many `files`.
pub fn lender(files: usize, cx: &Context) -> Lender {
    let borrower = cx.borrower(files);
    Arc::new(move |bytes, held| Ok(borrower.borrow(bytes, held, || {})?))
}

/// Refuses a file of no bytes, unless its name says that it was never compressed.
pub fn check_size(folder: &Path, (name, listed): &(PathBuf, FileStamp)) -> Result<()> {
    let ending = name.extension().unwrap_or_default();
    ensure!(
        listed.bytes > 0 || ["fq", "fastq", "txt"].iter().any(|it| ending.eq_ignore_ascii_case(it)),
        "{} is truncated: it has 0 bytes, and even a compressed file without reads has some. Copy it \
         again, or take it out of the sheet",
        folder.join(name).display()
    );
    Ok(())
}

/// How much of a slice of so many `bytes` a task keeps in memory, so as to fetch each byte once. That is
/// all of it, with a margin at each end, or else only a little.
pub fn room_for(bytes: u64, cx: &Context) -> u64 {
    const MARGIN_BYTES: u64 = 256 << 10;
    let wanted = bytes.saturating_add(bytes / 8 + MARGIN_BYTES);
    if wanted <= cx.scratch_bytes() as u64 / 3 { wanted } else { MARGIN_BYTES }
}

pub fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
