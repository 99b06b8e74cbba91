//! Where the input is cut into tasks.
//!
//! A task is a range of bytes in the text of one file, and owns the lines that start there. Its
//! last line may end in a later task or, as under `cat`, in a later file.

use std::{
    fmt,
    num::NonZeroU64,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{FileStamp, Input, Plan, TaskId};
use logstep_compressed::Bookmark;
use logstep_engine::parallel;

use crate::survey::{Cut, InputFile};

/// Files that are planned at once. On a network file system, each mostly waits.
const FILES_AT_ONCE: usize = 16;

/// How much text a task takes. The count starts anew in each file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TaskSize {
    /// About a thousandth of the input, so that many nodes get work, but 256 KiB to 8 MiB.
    #[default]
    Auto,
    /// The lines that start within so many bytes.
    Bytes(NonZeroU64),
    /// So many lines. Planning then has to read all of the input.
    Lines(NonZeroU64),
}

/// The table that [`plan`] wrote, read in place: a task must not pay for the number of tasks.
///
/// It starts with little-endian words: a [`Header`], a [`Row`] for each file, each task's first
/// byte if tasks are cut by lines, and a [`Mark`] for each bookmark. The encoded bookmarks follow.
pub struct Tasks<'a> {
    paths: &'a [PathBuf],
    task_bytes: u64,
    rows: &'a [Row],
    starts: &'a [Word],
    marks: &'a [Mark],
    bookmarks: &'a [u8],
}

/// One input file.
pub struct File<'a> {
    pub index: usize,
    pub path: &'a Path,
    pub stamp: FileStamp,
    pub tasks: Range<u64>,
    pub text_bytes: u64,
    pub is_compressed: bool,
    /// Whether it opens in the middle of an earlier file's last line.
    pub opens_mid_line: bool,
}

type Word = [u8; 8];
/// The numbers of files, of bytes in a task, of starts and of marks.
type Header = [Word; 4];
/// The fields of a [`File`], with its tasks first.
type Row = [Word; 7];
/// A bookmark's file, its place in the text, and where it is encoded.
type Mark = [Word; 3];

/// Cuts up the files, and says which tasks depend on each.
pub fn plan(paths: &[PathBuf], size: TaskSize) -> Result<Plan> {
    ensure!(!paths.is_empty(), "there is no input file");
    let paths: Vec<&Path> = paths.iter().map(PathBuf::as_path).collect();
    let files = parallel::map_on(FILES_AT_ONCE, &paths, |path| InputFile::recognise(path));
    let files = files.into_iter().collect::<Result<Vec<_>>>()?;
    let cut = size.settle(files.iter().map(InputFile::estimate).sum());
    let surveys = parallel::map_on(FILES_AT_ONCE, &files, |file| file.survey(cut));
    let surveys = surveys.into_iter().collect::<Result<Vec<_>>>()?;
    let is_empty = surveys.iter().all(|survey| survey.bytes == 0);

    let (mut rows, mut starts, mut marks, mut bookmarks) = (vec![], vec![], vec![], vec![]);
    let mut plan = Plan::new(0);
    // No task before this one can own a line that is still open.
    let mut first_reader = 0;
    let mut mid_line = false;
    for (index, (file, mut survey)) in (0..).zip(files.iter().zip(surveys)) {
        let InputFile { path, stamp, format } = *file;
        let first = plan.tasks;
        let version = match cut {
            Cut::Bytes(bytes) => {
                plan.tasks += survey.bytes.div_ceil(bytes.get());
                format!("{stamp}, in tasks of {bytes} bytes")
            }
            Cut::Lines { lines, .. } => {
                // All of a file's tasks move if its first line is counted with an earlier file.
                if mid_line {
                    survey = file.survey(Cut::Lines { lines, opens_mid_line: true })?;
                }
                starts.append(&mut survey.starts);
                plan.tasks = starts.len() as u64;
                let counted_from = if mid_line { " from its second line" } else { "" };
                format!("{stamp}, in tasks of {lines} lines{counted_from}")
            }
        };
        if is_empty {
            // The pipeline runs its mapper even then.
            plan.tasks = 1;
        }
        let is_compressed = format != logstep_compressed::Format::Plain;
        rows.extend([first, plan.tasks, stamp.bytes, stamp.modified_ns as u64, survey.bytes]);
        rows.extend([is_compressed, mid_line].map(u64::from));
        for bookmark in &survey.bookmarks {
            marks.extend([index, bookmark.text_offset(), bookmarks.len() as u64]);
            bookmarks = postcard::to_extend(bookmark, bookmarks)?;
        }
        mid_line = survey.last_byte.map_or(mid_line, |last| last != b'\n');

        // The next task skips the rest of a line that this file leaves open.
        let readers = first_reader..plan.tasks + u64::from(mid_line);
        plan.inputs.push(Input { version, ..Input::file(path, stamp, readers) });
        if !mid_line {
            first_reader = plan.tasks;
        }
    }
    for input in &mut plan.inputs {
        input.tasks.end = input.tasks.end.min(plan.tasks);
    }
    let task_bytes = if let Cut::Bytes(bytes) = cut { bytes.get() } else { 0 };
    let header = [paths.len() as u64, task_bytes, starts.len() as u64, marks.len() as u64 / 3];
    let words = header.into_iter().chain(rows).chain(starts).chain(marks);
    plan.data = words.flat_map(u64::to_le_bytes).chain(bookmarks).collect();
    Ok(plan)
}

impl<'a> Tasks<'a> {
    pub fn new(paths: &'a [PathBuf], mut data: &'a [u8]) -> Result<Self> {
        let mut take = |count: u64, bytes: usize| {
            data.split_off(..(count as usize).checked_mul(bytes)?).map(|taken| taken.as_chunks().0)
        };
        let mut parse = || {
            let header: &Header = take(1, size_of::<Header>())?.first_chunk()?;
            let [files, task_bytes, starts, marks] = header.map(u64::from_le_bytes);
            let rows = take(files, size_of::<Row>())?.as_chunks().0;
            let starts = take(starts, size_of::<Word>())?;
            let marks = take(marks, size_of::<Mark>())?.as_chunks().0;
            let tasks = Self { paths, task_bytes, rows, starts, marks, bookmarks: &[] };
            (rows.len() == paths.len()).then_some(tasks)
        };
        let tasks = parse()
            .context("the job was planned with other input files: give every host the same ones")?;
        Ok(Self { bookmarks: data, ..tasks })
    }

    pub fn file(&self, index: usize) -> Option<File<'a>> {
        let [first, end, bytes, modified_ns, text_bytes, is_compressed, mid_line] =
            self.rows.get(index)?.map(u64::from_le_bytes);
        Some(File {
            index,
            path: &self.paths[index],
            stamp: FileStamp { bytes, modified_ns: modified_ns as i64 },
            tasks: first..end,
            text_bytes,
            is_compressed: is_compressed != 0,
            opens_mid_line: mid_line != 0,
        })
    }

    /// The file and the bytes of its text in which a task's lines start.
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

    /// A compressed file's last bookmark at or before `text_offset`.
    pub fn bookmark(&self, file: &File, text_offset: u64) -> Result<Bookmark> {
        let index = file.index as u64;
        let words = |mark: &Mark| mark.map(u64::from_le_bytes);
        let later = self.marks.partition_point(|mark| words(mark)[..2] <= [index, text_offset][..]);
        match self.marks[..later].last().map(words) {
            Some([of, _, at]) if of == index => {
                let bytes = self.bookmarks.get(at as usize..).unwrap_or_default();
                postcard::from_bytes(bytes).context("the plan is damaged")
            }
            _ => Ok(Bookmark::default()),
        }
    }
}

impl TaskSize {
    /// Turns `Auto` into bytes: a power of two, so that mending one file seldom moves the tasks of
    /// the others, which would void those that are saved.
    fn settle(self, total_bytes: u64) -> Cut {
        let auto = (total_bytes / 1024).clamp(256 << 10, 8 << 20).next_power_of_two();
        match self {
            Self::Auto => Cut::Bytes(NonZeroU64::new(auto).unwrap_or(NonZeroU64::MAX)),
            Self::Bytes(bytes) => Cut::Bytes(bytes),
            Self::Lines(lines) => Cut::Lines { lines, opens_mid_line: false },
        }
    }
}

impl fmt::Display for TaskSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("(none)"),
            Self::Bytes(bytes) => write!(f, "{bytes} bytes"),
            Self::Lines(lines) => write!(f, "{lines} lines"),
        }
    }
}
