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
use logstep_api::{Context, Damage, FileStamp, KnownFile};
use logstep_compressed::{Format, Reader};
use rustix::fs::{Advice, fadvise};

use crate::slice::Slice;

/// The room in which [`Source::read`] is quickest: one BGZF block.
pub const LEAST_ROOM: usize = 64 << 10;

const READ_AHEAD_BYTES: u64 = 2 << 20;

/// The kernel cuts each piece of advice down to its read-ahead window, which may be this small.
const PIECE_BYTES: u64 = 128 << 10;

/// Whole records of one file.
pub struct Source<'a> {
    pub path: PathBuf,
    /// The version that is being read.
    pub known: KnownFile,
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
    pub fn whole(path: PathBuf, listed: KnownFile, cx: &'a Context) -> Result<Self> {
        let (file, known) = open(&path, listed, Slice::WHOLE, cx)?;
        let reader = Reader::new(file, known.stamp.bytes);
        let text = Text::rest(reader.with_context(|| unreadable(&path))?, cx);
        Ok(Self { path, known, records_before: 0, text, seams: Wrapping(0) })
    }

    /// Whether it has been read to the end of a BGZF file, and that has no end-of-file block.
    pub fn lacks_end(&self) -> bool {
        matches!(&self.text, Text::Unread { reader, .. } if reader.lacks_end())
    }

    /// Puts some text into `out`, and says how much: 0 only at the end.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let bytes = self.text.read(out).with_context(|| unreadable(&self.path))?;
        if let (0, Text::Unread { reader, cx, .. }) = (bytes, &self.text) {
            check(reader.file(), &self.path, self.known, cx)?;
        }
        Ok(bytes)
    }
}

impl<'a> Text<'a> {
    pub fn rest(reader: Reader, cx: &'a Context) -> Self {
        Self::Unread { requested: reader.file_offset(), reader: reader.allow_missing_end(), cx }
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

/// Opens a file, and gives the version that the task must see to its end. The slices of a lane must all
/// see the one that was `listed`.
pub fn open(
    path: &Path,
    listed: KnownFile,
    slice: Slice,
    cx: &Context,
) -> Result<(File, KnownFile)> {
    let file = File::open(path).with_context(|| unreadable(path))?;
    let now = FileStamp::of_open(&file, path)?;
    let known = match slice.count {
        1 => listed.as_of(now, path)?,
        _ => listed.check(now, path, cx.scratch_dir()).map(|()| listed)?,
    };
    Ok((file, known))
}

/// Fails unless an open file is still that version.
pub fn check(file: &File, path: &Path, known: KnownFile, cx: &Context) -> Result<()> {
    known.check(FileStamp::of_open(file, path)?, path, cx.scratch_dir())
}

/// Whether a file ends with the checksum of all its text. One of several members ends with the last's.
pub fn is_one_sound_gzip_stream(path: &Path) -> Result<bool> {
    let read = || {
        let mut reader = Reader::open(path)?;
        if reader.format() != Format::Gzip {
            return Ok(false);
        }
        let (mut sum, mut trailer) = (crc32fast::Hasher::new(), [0; 8]);
        while let text @ [_, ..] = reader.fill()? {
            sum.update(text);
            let bytes = text.len();
            reader.consume(bytes);
        }
        let file = reader.file();
        file.read_exact_at(&mut trailer, file.metadata()?.len().saturating_sub(8))?;
        let expected = [sum.finalize(), reader.text_offset() as u32].map(u32::to_le_bytes);
        anyhow::Ok(trailer == expected.as_flattened())
    };
    match read().map_err(Damage::unless_io) {
        Err(error) if error.is::<Damage>() => Ok(false),
        read => read.with_context(|| unreadable(path)),
    }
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
