//! The text of a plain, gzip or BGZF file, read from storage once.

use std::{fs::File, io::Read, num::NonZero, path::Path};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use flate2::{Decompress, FlushDecompress, Status};
use logstep_api::{Context, FileStamp};
use rustix::fs::{Advice, fadvise};

use super::buffer::Buffer;

/// The room that [`Source::read`] needs: one BGZF block.
pub const LEAST_ROOM: usize = 64 << 10;

/// An open file.
pub struct Source<'a> {
    storage: Storage<'a>,
    raw: Buffer,
    state: State,
    blocks: libdeflater::Decompressor,
}

impl<'a> Source<'a> {
    /// Opens `path`, which must still be as it was stamped.
    pub fn open(path: &Path, stamp: FileStamp, cx: &'a Context) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        stamp.check(&file, path)?;
        let mut storage = Storage { file, size: stamp.bytes, read: 0, requested: 0, cx };
        storage.read_ahead();
        let raw = Buffer::new(stamp.bytes.min(READ_BYTES) as usize);
        Ok(Self { storage, raw, state: State::Unknown, blocks: libdeflater::Decompressor::new() })
    }

    /// Puts some text into `out`, and says how much: 0 only at the end of a whole file.
    pub fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        loop {
            self.want(BGZF_HEADER_BYTES)?;
            let raw = self.raw.unread();
            let bytes = match &mut self.state {
                State::Unknown => {
                    let zipped = raw.starts_with(&GZIP_MAGIC);
                    self.state =
                        if zipped { State::Between { may_end: true } } else { State::Plain };
                    continue;
                }
                State::Plain => {
                    let bytes = raw.len().min(out.len());
                    out[..bytes].copy_from_slice(&raw[..bytes]);
                    self.raw.consume(bytes);
                    return Ok(bytes);
                }
                State::Between { may_end } if raw.is_empty() => {
                    ensure!(*may_end, "it is truncated: the BGZF end-of-file block is missing");
                    return Ok(0);
                }
                State::Between { .. } => self.start_member(out)?,
                State::Inside(member) => {
                    let (had_read, had_written) = (member.total_in(), member.total_out());
                    let status = member.decompress(raw, out, FlushDecompress::None);
                    let status = status.map_err(|error| anyhow!("{CORRUPT} ({error})"))?;
                    let (used, bytes) =
                        (member.total_in() - had_read, member.total_out() - had_written);
                    self.raw.consume(used as usize);
                    match status {
                        Status::StreamEnd => self.state = State::Between { may_end: true },
                        _ => ensure!(used + bytes > 0, TRUNCATED),
                    }
                    bytes as usize
                }
            };
            if bytes > 0 {
                return Ok(bytes);
            }
        }
    }

    /// Inflates a BGZF block at once, which is quicker, or starts on any other gzip member.
    fn start_member(&mut self, out: &mut [u8]) -> Result<usize> {
        match *self.raw.unread() {
            [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, low, high, ..] => {
                let size = usize::from(u16::from_le_bytes([low, high])) + 1;
                self.want(size)?;
                let block = self.raw.unread().get(..size).context(TRUNCATED)?;
                let bytes = self.blocks.gzip_decompress(block, out).ok().context(CORRUPT)?;
                self.raw.consume(size);
                self.state = State::Between { may_end: bytes == 0 };
                Ok(bytes)
            }
            [0x1f, 0x8b, ..] => {
                self.state = State::Inside(Box::new(Decompress::new_gzip(15)));
                Ok(0)
            }
            _ => bail!("{CORRUPT}: something else follows it"),
        }
    }

    /// Has at least `bytes` unread, unless the file ends first.
    fn want(&mut self, bytes: usize) -> Result<()> {
        while self.raw.unread().len() < bytes && self.storage.read < self.storage.size {
            self.raw.refill(|room| self.storage.read(room))?;
        }
        Ok(())
    }
}

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const BGZF_HEADER_BYTES: usize = 18;
const READ_BYTES: u64 = 256 << 10;
const READ_AHEAD_BYTES: u64 = 2 << 20;
const TRUNCATED: &str = "it is truncated: the gzip data ends too soon";
const CORRUPT: &str = "the gzip data is corrupt";

enum State {
    Unknown,
    Plain,
    /// Between two gzip members. BGZF may end only after an empty one.
    Between {
        may_end: bool,
    },
    Inside(Box<Decompress>),
}

struct Storage<'a> {
    file: File,
    size: u64,
    read: u64,
    requested: u64,
    cx: &'a Context,
}

impl Storage<'_> {
    fn read(&mut self, room: &mut [u8]) -> Result<usize> {
        let bytes = (self.size - self.read).min(room.len() as u64);
        self.file.read_exact(&mut room[..bytes as usize])?;
        self.read += bytes;
        self.cx.count_read(bytes);
        self.read_ahead();
        Ok(bytes as usize)
    }

    /// Has the kernel fetch what comes next while the aligner works.
    fn read_ahead(&mut self) {
        if self.requested < self.size.min(self.read + READ_AHEAD_BYTES / 2) {
            // It is only advice, so a refusal does no harm.
            let length = NonZero::new(READ_AHEAD_BYTES);
            let _ = fadvise(&self.file, self.requested, length, Advice::WillNeed);
            self.requested += READ_AHEAD_BYTES;
        }
    }
}
