//! The table of files and tasks that every host holds. It is read in place, because a task must not
//! pay for the number of tasks.
//!
//! It starts with little-endian words: a [`Header`], a [`Row`] for each file, each task's first byte
//! if tasks are cut by lines, a [`Mark`] for each bookmark, and the [`Seam`]s. Paths and bookmarks follow.

use std::{ffi::OsStr, ops::Range, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context as _, Result};
use logstep_api::{FileStamp, Sum, TaskId};
use logstep_compressed::Bookmark;

use crate::survey::Survey;

const DAMAGED: &str = "the plan is damaged";

type Word = [u8; 8];
/// The numbers of files, of bytes in a task, of starts, of marks and of seams.
type Header = [Word; 5];
/// The fields of a [`File`], with its tasks first, and where its path lies.
type Row = [Word; 13];
/// A bookmark's file, its place in the text, and where it is encoded.
type Mark = [Word; 3];
/// A file, a place in its text, and the checksum up to there.
type Seam = [Word; 3];

pub struct Table<'a> {
    task_bytes: u64,
    rows: &'a [Row],
    starts: &'a [Word],
    marks: &'a [Mark],
    seams: &'a [Seam],
    heap: &'a [u8],
}

/// One input file.
pub struct File<'a> {
    pub index: usize,
    pub path: &'a Path,
    pub stamp: FileStamp,
    /// What planning has read from its start: all of it, or nothing.
    pub surveyed: Sum,
    /// Tiny files share a task. An empty file may have none.
    pub tasks: Range<u64>,
    pub text_bytes: u64,
    pub is_compressed: bool,
    /// Whether it opens in the middle of an earlier file's last line.
    pub opens_mid_line: bool,
}

/// Makes a table, file by file.
#[derive(Default)]
pub struct Builder {
    rows: Vec<[u64; 13]>,
    starts: Vec<u64>,
    marks: Vec<[u64; 3]>,
    seams: Vec<[u64; 3]>,
    heap: Vec<u8>,
}

impl<'a> Table<'a> {
    pub fn new(mut data: &'a [u8]) -> Result<Self> {
        let mut take = |count: u64, bytes: usize| {
            data.split_off(..(count as usize).checked_mul(bytes)?).map(|taken| taken.as_chunks().0)
        };
        let mut parse = || {
            let header: &Header = take(1, size_of::<Header>())?.first_chunk()?;
            let [files, task_bytes, starts, marks, seams] = header.map(u64::from_le_bytes);
            let rows = take(files, size_of::<Row>())?.as_chunks().0;
            let starts = take(starts, size_of::<Word>())?;
            let marks = take(marks, size_of::<Mark>())?.as_chunks().0;
            let seams = take(seams, size_of::<Seam>())?.as_chunks().0;
            Some(Self { task_bytes, rows, starts, marks, seams, heap: &[] })
        };
        let table = parse().context(DAMAGED)?;
        Ok(Self { heap: data, ..table })
    }

    /// The files from number `first` on.
    pub fn files(&self, first: usize) -> impl Iterator<Item = File<'a>> {
        (first..).map_while(|index| self.file(index))
    }

    /// A task's first file, and the bytes of its text in which the task's lines start.
    pub fn task(&self, TaskId(task): TaskId) -> Option<(File<'a>, Range<u64>)> {
        let index = self.rows.partition_point(|[_, end, ..]| u64::from_le_bytes(*end) <= task);
        let file = self.file(index)?;
        let start = |task: u64| match self.task_bytes {
            _ if task == file.tasks.start => Some(0),
            _ if task == file.tasks.end => Some(file.text_bytes),
            0 => self.starts.get(task as usize).copied().map(u64::from_le_bytes),
            bytes => Some((task - file.tasks.start) * bytes),
        };
        let bytes = start(task)?..start(task + 1)?;
        Some((file, bytes))
    }

    /// The files that a task reads whole, after its `first`.
    pub fn batched_with(
        &self,
        first: &File,
        task: TaskId,
    ) -> impl Iterator<Item = File<'a>> + use<'a, '_> {
        self.files(first.index + 1).take_while(move |file| file.tasks.end == task.0 + 1)
    }

    /// A compressed file's last bookmark at or before `text_offset`.
    pub fn bookmark(&self, file: &File, text_offset: u64) -> Result<Bookmark> {
        let index = file.index as u64;
        let words = |mark: &Mark| mark.map(u64::from_le_bytes);
        let later = self.marks.partition_point(|mark| words(mark)[..2] <= [index, text_offset][..]);
        match self.marks[..later].last().map(words) {
            Some([of, _, at]) if of == index => {
                postcard::from_bytes(self.heap.get(at as usize..).unwrap_or_default())
                    .context(DAMAGED)
            }
            _ => Ok(Bookmark::default()),
        }
    }

    /// All of a file's bookmarks.
    pub fn bookmarks(&self, file: &File) -> Result<Vec<Bookmark>> {
        of_file(self.marks, file)
            .iter()
            .map(|[_, offset, _]| self.bookmark(file, u64::from_le_bytes(*offset)))
            .collect()
    }

    /// All of a file's [seams](Survey::seams).
    pub fn seams(&self, file: &File) -> Vec<Sum> {
        of_file(self.seams, file).iter().map(sum_at).collect()
    }

    /// The one at a place in its text, if any.
    pub fn seam(&self, file: &File, offset: u64) -> Option<Sum> {
        let seams = of_file(self.seams, file);
        let found = seams.binary_search_by_key(&offset, |it| sum_at(it).bytes).ok();
        found.map(|at| sum_at(&seams[at])).or((offset == 0).then(Sum::default))
    }

    /// The first byte of each of a file's tasks, if they are cut by lines.
    pub fn starts(&self, File { tasks, .. }: &File) -> Option<Vec<u64>> {
        let starts = self.starts.get(tasks.start as usize..tasks.end as usize)?;
        Some(starts.iter().copied().map(u64::from_le_bytes).collect())
    }

    fn file(&self, index: usize) -> Option<File<'a>> {
        let row = self.rows.get(index)?.map(u64::from_le_bytes);
        let [first, end, bytes, modified_ns, changed_ns, inode, rest @ ..] = row;
        let [surveyed_bytes, crc, rest @ ..] = rest;
        let [text_bytes, is_compressed, mid_line, path, path_end] = rest;
        Some(File {
            index,
            path: OsStr::from_bytes(self.heap.get(path as usize..path_end as usize)?).as_ref(),
            stamp: FileStamp {
                bytes,
                modified_ns: modified_ns as i64,
                changed_ns: changed_ns as i64,
                inode,
            },
            surveyed: Sum { bytes: surveyed_bytes, crc },
            tasks: first..end,
            text_bytes,
            is_compressed: is_compressed != 0,
            opens_mid_line: mid_line != 0,
        })
    }
}

/// Those marks or seams that are of a file.
fn of_file<'a>(all: &'a [[Word; 3]], file: &File) -> &'a [[Word; 3]] {
    let place_of = |index| all.partition_point(|[of, ..]| u64::from_le_bytes(*of) < index as u64);
    &all[place_of(file.index)..place_of(file.index + 1)]
}

fn sum_at(seam: &Seam) -> Sum {
    let [_, bytes, crc] = seam.map(u64::from_le_bytes);
    Sum { bytes, crc }
}

impl Builder {
    /// Adds the next file.
    pub fn push(
        &mut self,
        file: &File,
        Survey { starts, bookmarks, seams, .. }: &Survey,
    ) -> Result<()> {
        let File { index, path, stamp, ref tasks, text_bytes, .. } = *file;
        let path_start = self.heap.len() as u64;
        self.heap.extend_from_slice(path.as_os_str().as_bytes());
        self.rows.push([
            tasks.start,
            tasks.end,
            stamp.bytes,
            stamp.modified_ns as u64,
            stamp.changed_ns as u64,
            stamp.inode,
            file.surveyed.bytes,
            file.surveyed.crc,
            text_bytes,
            file.is_compressed.into(),
            file.opens_mid_line.into(),
            path_start,
            self.heap.len() as u64,
        ]);
        self.starts.extend(starts);
        self.seams.extend(seams.iter().map(|it| [index as u64, it.bytes, it.crc]));
        for bookmark in bookmarks {
            self.marks.push([index as u64, bookmark.text_offset(), self.heap.len() as u64]);
            postcard::to_io(bookmark, &mut self.heap)?;
        }
        Ok(())
    }

    /// `task_bytes` is 0 unless tasks are cut by size.
    pub fn finish(self, task_bytes: u64) -> Vec<u8> {
        let Self { rows, starts, marks, seams, heap } = self;
        let header = [
            rows.len() as u64,
            task_bytes,
            starts.len() as u64,
            marks.len() as u64,
            seams.len() as u64,
        ];
        let words =
            [&header[..], rows.as_flattened(), &starts, marks.as_flattened(), seams.as_flattened()];
        words.into_iter().flatten().flat_map(|word| word.to_le_bytes()).chain(heap).collect()
    }
}
