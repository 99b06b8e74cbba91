//! The text that a task reads from one FASTQ file: all of it, or a slice.

use std::{
    fs::File,
    io,
    num::{NonZero, Wrapping},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use logstep_api::{Context, FileStamp};
use logstep_compressed::Reader;
use rustix::fs::{Advice, fadvise};

/// The room in which [`Source::read`] is quickest: one BGZF block.
pub const LEAST_ROOM: usize = 64 << 10;

const READ_AHEAD_BYTES: u64 = 2 << 20;

/// The kernel cuts each piece of advice down to its read-ahead window, which may be this small.
const PIECE_BYTES: u64 = 128 << 10;

/// Whole records of one file.
pub struct Source<'a> {
    pub path: PathBuf,
    /// How many of the file's records come before these.
    pub records_before: u64,
    pub text: Text<'a>,
    /// Its share of [`Reader::seams`](super::Reader::seams).
    pub seams: Wrapping<u64>,
}

pub enum Text<'a> {
    /// The rest of a file, on its way from storage.
    Unread {
        reader: Reader,
        requested: u64,
        cx: &'a Context,
    },
    Skimmed(logstep_compressed::Text),
}

impl<'a> Source<'a> {
    /// All of the file at `path`, which must still be as it was stamped.
    pub fn whole(path: PathBuf, stamp: FileStamp, cx: &'a Context) -> Result<Self> {
        let reader = Reader::new(open(&path, stamp)?, stamp.bytes);
        let text = Text::rest(reader.with_context(|| unreadable(&path))?, cx);
        Ok(Self { path, records_before: 0, text, seams: Wrapping(0) })
    }

    /// Puts some text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        self.text.read(out).with_context(|| unreadable(&self.path))
    }
}

impl<'a> Text<'a> {
    pub fn rest(reader: Reader, cx: &'a Context) -> Self {
        Self::Unread { requested: reader.file_offset(), reader, cx }
    }

    fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        match self {
            Self::Unread { reader, requested, cx } => {
                if *requested < reader.file_offset() + READ_AHEAD_BYTES / 2 {
                    // The kernel fetches while the aligner works. A refusal does no harm.
                    let length = NonZero::new(READ_AHEAD_BYTES);
                    let _ = fadvise(reader.file(), *requested, length, Advice::WillNeed);
                    *requested += READ_AHEAD_BYTES;
                }
                let bytes = reader.read(out)?;
                cx.count_read(reader.take_read_bytes());
                Ok(bytes)
            }
            Self::Skimmed(text) => text.read(out),
        }
    }
}

/// Opens a file, which must still be as it was stamped.
pub fn open(path: &Path, stamp: FileStamp) -> Result<File> {
    let file = File::open(path).with_context(|| unreadable(path))?;
    stamp.check(&file, path)?;
    Ok(file)
}

/// Brings bytes into the kernel's cache, so that later tasks need not wait while this one reads them.
///
/// It leaves the kernel's own read-ahead off, which would fetch the start of another host's slice.
pub fn prefetch(file: &File, bytes: Range<u64>, cx: &Context) -> io::Result<()> {
    set_read_ahead(file, false);
    let (mut requested, mut buffer) = (bytes.start, vec![0; PIECE_BYTES as usize]);
    for start in bytes.clone().step_by(buffer.len()) {
        let ahead = bytes.end.min(start + READ_AHEAD_BYTES);
        request(file, std::mem::replace(&mut requested, ahead)..ahead);
        let length = PIECE_BYTES.min(bytes.end - start) as usize;
        if cx.is_cancelled() || file.read_at(&mut buffer[..length], start)? == 0 {
            break;
        }
    }
    Ok(())
}

/// Asks the kernel to fetch bytes, and does not wait for them. A refusal does no harm.
pub fn request(file: &File, bytes: Range<u64>) {
    for start in bytes.clone().step_by(PIECE_BYTES as usize) {
        let length = NonZero::new(PIECE_BYTES.min(bytes.end - start));
        let _ = fadvise(file, start, length, Advice::WillNeed);
    }
}

/// Turns the kernel's read-ahead on or off. A refusal does no harm.
pub fn set_read_ahead(file: &File, is_on: bool) {
    let _ = fadvise(file, 0, None, if is_on { Advice::Normal } else { Advice::Random });
}

pub fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
