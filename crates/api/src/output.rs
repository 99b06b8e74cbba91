//! What the last stage writes, and how it becomes the output folder.

use std::{
    io::{self, Write},
    ops::Range,
};

use serde::{Deserialize, Serialize};

/// How the parts become the output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// Files named `part-*`, whose name order is key order.
    Parts,
    /// One file with this name: the job's header, the parts in key order, then its trailer.
    Joined(String),
}

/// Takes the bytes of one part of the output. It is buffered.
pub struct Part<'a> {
    bytes: &'a mut (dyn Write + Send),
    /// What [`Job::finish`](super::Job::finish) needs to know of this part, such as its share of an
    /// index. See [`Job::merge_notes`](super::Job::merge_notes).
    pub note: Vec<u8>,
}

/// A part that has been saved, or several consecutive ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WrittenPart {
    /// Where it starts.
    pub offset: u64,
    /// Its size.
    pub bytes: u64,
    /// See [`Part::note`].
    pub note: Vec<u8>,
}

/// What completes the output.
#[derive(Clone, Debug, Default)]
pub struct Finish {
    /// What goes after the last part, under [`Layout::Joined`].
    pub trailer: Vec<u8>,
    /// If there are any, these files take the place of the one of [`Layout::Joined`]. Each has just its pieces,
    /// without the header and the trailer.
    pub shards: Vec<(String, Vec<Piece>)>,
    /// More files for the output folder, by name.
    pub files: Vec<(String, Vec<u8>)>,
    /// Tables to show in the report.
    pub tables: Vec<Table>,
    /// Warnings about the output. Each is printed after `logstep: warning:` once the output is in
    /// place, and kept in the report.
    pub warnings: Vec<String>,
    /// A line that says what the job has done. It is printed after those.
    pub summary: Option<String>,
}

/// Some bytes of one of the [`Finish::shards`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// These bytes of the parts, counted from the first part's start.
    Stretch(Range<u64>),
    /// Bytes that could not be known before all parts were written.
    Bytes(Vec<u8>),
}

/// A table of figures for the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// Its heading.
    pub title: String,
    /// What a row is about, such as `Sample`.
    pub subject: String,
    /// A heading for each figure in a row.
    pub columns: Vec<String>,
    /// Each row's name and figures.
    pub rows: Vec<(String, Vec<f64>)>,
    /// The row and the column of each figure that is to stand out.
    pub outliers: Vec<(usize, usize)>,
    /// Columns of text after the figures: each one's heading, and its cell in each row.
    pub remarks: Vec<(String, Vec<String>)>,
}

impl<'a> Part<'a> {
    /// A part whose bytes go to `bytes`.
    pub fn new(bytes: &'a mut (dyn Write + Send)) -> Self {
        Self { bytes, note: Vec::new() }
    }
}

impl Write for Part<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.bytes.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        // The engine flushes once, when it makes the part durable.
        Ok(())
    }
}
