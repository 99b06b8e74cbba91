//! What planning has to learn about one input file.
//!
//! A plain file that is cut by size is only glanced at. Any other is read to its end, which also
//! finds damage before a command has run.

use std::{fs::File, io, num::NonZeroU64, os::unix::fs::FileExt, path::Path, slice, sync::Arc};

use anyhow::{Context, Result, bail};
use logstep_api::{FileStamp, NodeContext, Sum, Summer};
use logstep_compressed::{Bookmark, Format, Reader, binary_format};
use logstep_io::{fs::unreadable, sync::Mutex, traits::OpenFile};
use memchr::{memchr, memchr_iter};
use xxhash_rust::xxh3::Xxh3;

/// As much as it takes to recognise a format.
const HEAD_BYTES: usize = 512;

/// An input file that has been recognised.
pub struct InputFile<'a> {
    pub path: &'a Path,
    pub stamp: FileStamp,
    pub is_compressed: bool,
    /// That of its text, if it is plain.
    pub last_byte: Option<u8>,
}

/// Where one file's text is cut.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Cut {
    /// Nowhere.
    Whole,
    Bytes(NonZeroU64),
    /// Lines are counted from the second, if the first belongs to an earlier file.
    Lines {
        lines: NonZeroU64,
        opens_mid_line: bool,
    },
}

/// A file's text.
#[derive(Default)]
pub struct Survey {
    pub bytes: u64,
    pub last_byte: Option<u8>,
    /// That of all the text, if planning has had to read it.
    pub checksum: Option<u64>,
    /// That of the file's own bytes, in the same case.
    pub sum: Sum,
    /// Where each task starts, if they are cut by lines.
    pub starts: Vec<u64>,
    /// In a compressed file, the byte before the start of a task, now and then.
    pub bookmarks: Vec<Bookmark>,
    /// That of the text up to each place at which a task's lines may start or end, if planning has read it.
    pub seams: Vec<Sum>,
}

/// Takes those sums.
#[derive(Default)]
struct Seams {
    all: Vec<Sum>,
    summer: Summer,
    /// A task has started since the last.
    is_due: bool,
}

impl Seams {
    fn add(&mut self, mut text: &[u8]) {
        // The first line may belong to an earlier file's task.
        if (self.is_due || self.all.is_empty())
            && let Some(line) = memchr(b'\n', text).and_then(|end| text.split_off(..=end))
        {
            self.summer.add(line);
            self.all.push(self.summer.sum());
            self.is_due = false;
        }
        self.summer.add(text);
    }
}

/// The memory that the surveys of one plan share.
pub struct Room {
    /// Lends the windows of decoders, as a node would.
    cx: logstep_api::Context,
    /// How many bytes of bookmarks there may be for each byte of a compressed file.
    bookmark_share: f64,
}

impl Room {
    /// For these `files`, which are surveyed on so many `threads`.
    pub fn new(memory_bytes: u64, files: &[InputFile], threads: usize) -> Self {
        let compressed = files.iter().filter(|it| it.is_compressed).map(|it| it.stamp.bytes);
        Self {
            cx: logstep_api::Context::new(NodeContext::new([], "".into(), threads, memory_bytes)),
            // A plan is copied a few times before it is stored.
            bookmark_share: (memory_bytes / 8) as f64 / compressed.sum::<u64>().max(1) as f64,
        }
    }

    fn for_bookmarks_of(&self, file: &InputFile) -> u64 {
        (file.stamp.bytes as f64 * self.bookmark_share) as u64
    }
}

impl<'a> InputFile<'a> {
    /// A file whose content is none of our business.
    pub fn opaque(path: &'a Path) -> Result<Self> {
        let stamp = FileStamp::of(path)?;
        Ok(Self { path, stamp, is_compressed: false, last_byte: None })
    }

    /// Refuses a file that plainly does not hold lines.
    pub fn recognise(path: &'a Path, stamp: FileStamp) -> Result<Self> {
        let file = File::open(path).with_context(|| unreadable(path))?;
        OpenFile::write_back(&file).with_context(|| unreadable(path))?;
        let glanced = glance(&file, path, stamp);
        stamp.check(&file, path)?;
        let (format, last_byte) = glanced.with_context(|| unreadable(path))?;
        Ok(Self { path, stamp, is_compressed: format != Format::Plain, last_byte })
    }

    /// Roughly how much text it holds.
    pub fn estimate(&self) -> u64 {
        self.stamp.bytes * if self.is_compressed { 4 } else { 1 }
    }

    pub fn survey(&self, cut: Cut, room: &Room) -> Result<Survey> {
        if !self.is_compressed && !matches!(cut, Cut::Lines { .. }) {
            return Ok(Survey {
                bytes: self.stamp.bytes,
                last_byte: self.last_byte,
                ..Survey::default()
            });
        }
        let file = File::open(self.path).with_context(|| unreadable(self.path))?;
        let survey = self.read_through(&file, cut, room);
        self.stamp.check(&file, self.path)?;
        survey.with_context(|| unreadable(self.path))
    }

    fn read_through(&self, file: &File, cut: Cut, room: &Room) -> Result<Survey> {
        // Skipping this much text takes less time than starting a command.
        let mut spacing = (self.stamp.bytes / 1024).clamp(256 << 10, 1 << 20);
        let summer = Arc::<Mutex<Summer>>::default();
        let mut reader = Reader::new(Summed(file.try_clone()?, summer.clone()), self.stamp.bytes)?;
        let (borrower, most_bytes) = (room.cx.borrower(1), room.for_bookmarks_of(self));
        reader.borrow_from(Arc::new(move |bytes, held| Ok(borrower.borrow(bytes, held, || {})?)));
        let (mut survey, mut next_bookmark, mut held_bytes) = (Survey::default(), spacing, 0);
        // Bytes or line ends up to the next task's start, counting the one just before it.
        let mut left = match cut {
            Cut::Whole => u64::MAX,
            Cut::Bytes(bytes) => bytes.get(),
            Cut::Lines { opens_mid_line: true, .. } => 1,
            Cut::Lines { lines, .. } => {
                survey.starts.push(0);
                lines.get()
            }
        };
        let (mut sum, mut summed, mut seams) = (Xxh3::new(), 0, Seams::default());
        while let (offset, text @ [.., last]) = (reader.text_offset(), reader.fill()?) {
            // What was not consumed comes again.
            let news = text.get((summed - offset) as usize..).unwrap_or_default();
            sum.update(news);
            summed += news.len() as u64;
            survey.last_byte = Some(*last);
            let size = text.len();
            let Some(before_start) = cut.find(text, &mut left) else {
                seams.add(text);
                reader.consume(size);
                continue;
            };
            seams.add(&text[..before_start]);
            seams.is_due = true;
            seams.add(&text[before_start..=before_start]);
            reader.consume(before_start);
            if self.is_compressed && reader.text_offset() + 1 >= next_bookmark {
                let (marks, new) = (&mut survey.bookmarks, reader.bookmark()?);
                held_bytes += new.bytes();
                marks.push(new);
                if held_bytes > most_bytes {
                    *marks = marks.drain(..).skip(1).step_by(2).collect();
                    held_bytes = marks.iter().map(Bookmark::bytes).sum();
                    spacing = reader.text_offset() / marks.len().max(1) as u64;
                }
                next_bookmark = reader.text_offset() + 1 + spacing;
            }
            reader.consume(1);
            if let Cut::Lines { .. } = cut {
                survey.starts.push(reader.text_offset());
            }
        }
        (survey.bytes, survey.checksum) = (reader.text_offset(), Some(sum.digest()));
        seams.all.push(seams.summer.sum());
        seams.all.dedup();
        (survey.sum, survey.seams) = (summer.lock().sum(), seams.all);
        survey.starts.pop_if(|start| *start == survey.bytes);
        Ok(survey)
    }
}

impl Cut {
    /// Finds the byte before the next task's start, which is `left` bytes or line ends away.
    fn find(self, text: &[u8], left: &mut u64) -> Option<usize> {
        let (found, step) = match self {
            Self::Whole => return None,
            Self::Bytes(bytes) => {
                let at = usize::try_from(*left - 1).ok().filter(|&at| at < text.len());
                *left = left.saturating_sub(text.len() as u64);
                (at, bytes)
            }
            Self::Lines { lines, .. } => {
                let is_last = |_: &usize| {
                    *left -= 1;
                    *left == 0
                };
                (memchr_iter(b'\n', text).find(is_last), lines)
            }
        };
        found.inspect(|_| *left = step.get())
    }
}

/// A file that is summed as it is read from its start to its end.
struct Summed(File, Arc<Mutex<Summer>>);

impl FileExt for Summed {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let read = self.0.read_at(buffer, offset)?;
        self.1.lock().add(&buffer[..read]);
        Ok(read)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// A file's format, and its last byte.
fn glance(file: &File, path: &Path, stamp: FileStamp) -> Result<(Format, Option<u8>)> {
    let mut head = vec![0; stamp.bytes.min(HEAD_BYTES as u64) as usize];
    file.read_exact_at(&mut head, 0)?;
    let (format, mut last_byte) = (Format::of(&head), head.last().copied());
    if let Some(last) = last_byte.as_mut().filter(|_| stamp.bytes > HEAD_BYTES as u64) {
        file.read_exact_at(slice::from_mut(last), stamp.bytes - 1)?;
    }
    if format != Format::Plain {
        let mut reader = Reader::new(file.try_clone()?, stamp.bytes)?;
        head.resize(HEAD_BYTES, 0);
        let bytes = reader.read(&mut head)?;
        head.truncate(bytes);
    } else if is_named_compressed(path) && !is_text(&head) && binary_format(&head).is_none() {
        bail!(
            "it is corrupt or truncated: its name says that it is compressed, but its start does not. If it is meant to be as it is, rename it"
        );
    }
    match binary_format(&head) {
        None => Ok((format, last_byte)),
        Some(name) => bail!(
            "it holds {name} data, not lines. Convert it to text, which may be plain or in one \
             layer of gzip or zstd, or pass it as it is with --whole-files"
        ),
    }
}

fn is_named_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ["gz", "bgz", "zst", "zstd"].iter().any(|e| ending == *e))
}

fn is_text(head: &[u8]) -> bool {
    // The head may end within a character. Nothing, or a lone `(`, is what is left of a file that was cut.
    let is_utf8 = str::from_utf8(head).err().is_none_or(|error| error.error_len().is_none());
    is_utf8
        && !head.is_empty()
        && head != b"("
        && !head.iter().any(|byte| matches!(byte, 0..=8 | 0x1f))
}
