//! Where the input is cut into tasks.
//!
//! A task is a range of bytes in one file, and owns the lines that start there. Its last line may
//! end in a later task or, as under `cat`, in a later file.

use std::{
    fmt, fs,
    io::{BufRead, BufReader},
    num::NonZeroU64,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{FileStamp, Input, Plan, TaskId};

/// How much input a task takes. The count starts anew in each file.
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
/// It is made of little-endian words: the number of files, the bytes in a task, a [`Row`] for each
/// file and, if tasks are cut by lines, each task's first byte.
pub struct Cuts<'a> {
    paths: &'a [PathBuf],
    task_bytes: u64,
    rows: &'a [Row],
    starts: &'a [Word],
}

/// One input file.
pub struct File<'a> {
    pub index: usize,
    pub path: &'a Path,
    pub stamp: FileStamp,
    pub tasks: Range<u64>,
    /// Whether it opens in the middle of an earlier file's last line.
    pub opens_mid_line: bool,
}

type Word = [u8; 8];
type Row = [Word; 5];

/// Cuts up the files, and says which tasks depend on each.
pub fn plan(paths: &[PathBuf], size: TaskSize) -> Result<Plan> {
    ensure!(!paths.is_empty(), "there is no input file");
    let stamps = paths.iter().map(|path| FileStamp::of(path)).collect::<Result<Vec<_>>>()?;
    let total_bytes: u64 = stamps.iter().map(|stamp| stamp.bytes).sum();
    let size = size.settle(total_bytes);
    let task_bytes = if let TaskSize::Bytes(bytes) = size { bytes.get() } else { 0 };

    let mut words = vec![paths.len() as u64, task_bytes];
    let mut starts = Vec::new();
    let mut plan = Plan::new(0);
    // No task before this one can own a line that is still open.
    let mut first_reader = 0;
    let mut mid_line = false;
    for (path, &stamp) in paths.iter().zip(&stamps) {
        let unreadable = || format!("cannot read {}", path.display());
        let file = fs::File::open(path).with_context(unreadable)?;
        let first = plan.tasks;
        plan.tasks = match size {
            TaskSize::Lines(lines) => {
                scan(&file, lines, mid_line, &mut starts).with_context(unreadable)?;
                starts.len() as u64
            }
            _ => first + stamp.bytes.div_ceil(task_bytes),
        };
        if total_bytes == 0 {
            // The pipeline runs its mapper even then.
            plan.tasks = 1;
        }
        // All of a file's cuts move if its first line is counted with an earlier file.
        let shifted = mid_line && matches!(size, TaskSize::Lines(_));
        let counted_from = if shifted { " from its second line" } else { "" };
        words.extend([first, plan.tasks, stamp.bytes, stamp.modified_ns as u64, mid_line.into()]);
        if stamp.bytes > 0 {
            let mut last = [0];
            file.read_exact_at(&mut last, stamp.bytes - 1).with_context(unreadable)?;
            mid_line = last != *b"\n";
        }
        stamp.check(&file, path)?;

        // The next task skips the rest of a line that this file leaves open.
        let mut input = Input::file(path, stamp, first_reader..plan.tasks + u64::from(mid_line));
        input.version = format!("{stamp}, in tasks of {size}{counted_from}");
        plan.inputs.push(input);
        if !mid_line {
            first_reader = plan.tasks;
        }
    }
    for input in &mut plan.inputs {
        input.tasks.end = input.tasks.end.min(plan.tasks);
    }
    plan.data = words.iter().chain(&starts).flat_map(|word| word.to_le_bytes()).collect();
    Ok(plan)
}

impl<'a> Cuts<'a> {
    pub fn new(paths: &'a [PathBuf], data: &'a [u8]) -> Result<Self> {
        let parse = || {
            let (&[files, task_bytes], rest) = data.as_chunks().0.split_first_chunk()?;
            let (rows, starts) = rest.split_at_checked(paths.len() * size_of::<Row>() / 8)?;
            let task_bytes = u64::from_le_bytes(task_bytes);
            let cuts = Self { paths, task_bytes, rows: rows.as_chunks().0, starts };
            (u64::from_le_bytes(files) == paths.len() as u64).then_some(cuts)
        };
        parse().context("the job was planned with other input files: give every host the same ones")
    }

    pub fn file(&self, index: usize) -> Option<File<'a>> {
        let [first, end, bytes, modified_ns, mid_line] =
            self.rows.get(index)?.map(u64::from_le_bytes);
        Some(File {
            index,
            path: &self.paths[index],
            stamp: FileStamp { bytes, modified_ns: modified_ns as i64 },
            tasks: first..end,
            opens_mid_line: mid_line != 0,
        })
    }

    /// The file and the bytes in which a task's lines start.
    pub fn task(&self, TaskId(task): TaskId) -> Option<(File<'a>, Range<u64>)> {
        let index = self.rows.partition_point(|[_, end, ..]| u64::from_le_bytes(*end) <= task);
        let file = self.file(index)?;
        let start = |task: u64| match self.task_bytes {
            _ if task == file.tasks.start => Some(0),
            _ if task == file.tasks.end => Some(file.stamp.bytes),
            0 => self.starts.get(task as usize).copied().map(u64::from_le_bytes),
            bytes => Some((task - file.tasks.start) * bytes),
        };
        let bytes = start(task)?..start(task + 1)?;
        Some((file, bytes))
    }
}

impl TaskSize {
    /// Turns `Auto` into bytes: a power of two, so that mending one file seldom moves the cuts in
    /// the others, which would void their saved tasks.
    fn settle(self, total_bytes: u64) -> Self {
        let bytes = (total_bytes / 1024).clamp(256 << 10, 8 << 20).next_power_of_two();
        match (self, NonZeroU64::new(bytes)) {
            (Self::Auto, Some(bytes)) => Self::Bytes(bytes),
            _ => self,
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

/// Notes where every `lines`th line of a file starts, from its first.
fn scan(file: &fs::File, lines: NonZeroU64, mid_line: bool, starts: &mut Vec<u64>) -> Result<()> {
    let mut reader = BufReader::with_capacity(1 << 20, file);
    let mut offset = if mid_line { reader.skip_until(b'\n')? as u64 } else { 0 };
    let mut lines_left = 0;
    while !reader.fill_buf()?.is_empty() {
        if lines_left == 0 {
            starts.push(offset);
            lines_left = lines.get();
        }
        offset += reader.skip_until(b'\n')? as u64;
        lines_left -= 1;
    }
    Ok(())
}
