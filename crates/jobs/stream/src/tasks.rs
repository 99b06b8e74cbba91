//! Where the input is cut into tasks.
//!
//! A task is a range of bytes in the text of one file, or a batch of tiny files, and owns the lines
//! that start there. Its last line may end in a later task or, as under `cat`, in a later file.

use std::{
    collections::HashMap,
    num::NonZeroU64,
    ops::Range,
    path::{self, Path, PathBuf},
};

use anyhow::{Result, ensure};
use derive_more::Display;
use logstep_api::{Input, Plan, Trust, parallel};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    read::misread,
    recollection::{Notes, Recollection},
    survey::{Cut, InputFile, Room, Survey},
    table::{Builder, File},
};

/// Files that are planned at once. On a network file system, each mostly waits.
const FILES_AT_ONCE: usize = 16;
/// So few files are not batched, since they may be few because each is much work.
const FEW_FILES: usize = 32;
/// Opening a file takes time too, so each counts as at least this share of a task.
const MOST_FILES_A_BATCH: u64 = 512;

/// How much text a task takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Display)]
pub enum TaskSize {
    /// About a thousandth of the input, so that many nodes get work, but 256 KiB to 8 MiB.
    #[default]
    #[display("(none)")]
    Auto,
    /// The lines that start within so many bytes of one file, or a batch of tiny files.
    #[display("{_0} bytes")]
    Bytes(NonZeroU64),
    /// So many lines, counted anew in each file. Planning then has to read all of the input.
    #[display("{_0} lines")]
    Lines(NonZeroU64),
    /// One file, whose bytes are passed as they are.
    #[display("whole files")]
    WholeFile,
}

/// Cuts up the files, and says which tasks depend on each. `earlier` are the data of an earlier plan, if any.
/// It reads them within `memory_bytes`, as a node would.
pub fn plan(
    paths: &[PathBuf],
    size: TaskSize,
    earlier: &[u8],
    memory_bytes: u64,
    trust: &Trust,
) -> Result<Plan> {
    let paths: Vec<&Path> = paths.iter().map(PathBuf::as_path).collect();
    let earlier = Recollection::of(earlier);
    let files = parallel::map_on(FILES_AT_ONCE, &paths, |&path| {
        let file @ InputFile { stamp, .. } = InputFile::opaque(path)?;
        match earlier.as_ref().and_then(|it| it.recognise(path, stamp)) {
            _ if size == TaskSize::WholeFile => Ok(file),
            Some(known) => Ok(known),
            None => InputFile::recognise(path, stamp),
        }
    });
    let files = files.into_iter().collect::<Result<Vec<_>>>()?;
    let room = Room::new(memory_bytes, &files, FILES_AT_ONCE);
    let survey_of = |file: &InputFile, cut| {
        let known = earlier.as_ref().and_then(|it| it.survey(file, cut));
        known.map_or_else(|| file.survey(cut, &room), Ok)
    };
    let cut = size.settle(files.iter().map(InputFile::estimate).sum());
    let surveys = parallel::map_on(FILES_AT_ONCE, &files, |file| survey_of(file, cut));
    let surveys = surveys.into_iter().collect::<Result<Vec<_>>>()?;

    let mut planner = Planner {
        room,
        cut,
        batches: files.len() > FEW_FILES,
        // The pipeline runs its mapper even if there is no text.
        least_tasks: surveys.iter().all(|survey| survey.bytes == 0).into(),
        plan: Plan::new(0),
        table: Builder::default(),
        notes: Notes::new(cut),
        batch: None,
        first_reader: 0,
        is_mid_line: false,
        last_name: String::new(),
        occurrences: HashMap::new(),
    };
    for (index, (file, survey)) in files.iter().zip(surveys).enumerate() {
        let earlier = earlier.as_ref().filter(|_| survey.checksum.is_some());
        let checksum =
            earlier.and_then(|it| it.checksum(file.path, &survey, trust)).or(survey.checksum);
        planner.add(index, file, Survey { checksum, ..survey })?;
    }
    planner.finish()
}

struct Planner {
    room: Room,
    cut: Cut,
    batches: bool,
    least_tasks: u64,
    plan: Plan,
    table: Builder,
    notes: Notes,
    /// The last task, if it may take more tiny files.
    batch: Option<Batch>,
    /// No task before this one can own a line that is still open.
    first_reader: u64,
    is_mid_line: bool,
    /// That of the file before, among the plan's inputs.
    last_name: String,
    /// How often each file has been listed so far, by a hash of its name.
    occurrences: HashMap<u64, u32>,
}

#[derive(Default)]
struct Batch {
    weight: u64,
    /// A hash of its files' names, in order.
    order: u64,
}

impl Planner {
    fn add(&mut self, index: usize, file: &InputFile, mut survey: Survey) -> Result<()> {
        let InputFile { path, stamp, is_compressed, .. } = *file;
        let (name, opens_mid_line) = (path::absolute(path)?, self.is_mid_line);
        let (tasks, how) = match self.cut {
            Cut::Whole => (self.new_tasks(1), format!("passed whole as {}", path.display())),
            Cut::Bytes(bytes) => (
                self.tasks_by_size(&name, survey.bytes, bytes.get()),
                format!("in tasks of {bytes} bytes"),
            ),
            Cut::Lines { lines, .. } => {
                // All of a file's tasks move if its first line is counted with an earlier file.
                if opens_mid_line {
                    let again = file.survey(Cut::Lines { lines, opens_mid_line }, &self.room)?;
                    ensure!(again.sum == survey.sum, misread(path));
                    survey = Survey { checksum: survey.checksum, ..again };
                }
                let from = if opens_mid_line { " from its second line" } else { "" };
                (
                    self.new_tasks(survey.starts.len() as u64),
                    format!("in tasks of {lines} lines{from}"),
                )
            }
        };
        self.is_mid_line = survey.last_byte.map_or(opens_mid_line, |last| last != b'\n');
        // The next task skips the rest of a line that this file leaves open.
        let readers = self.first_reader.min(tasks.start)..tasks.end + u64::from(self.is_mid_line);
        let mut version = match survey.checksum {
            Some(checksum) => {
                format!("{} bytes, with checksum {checksum:016x}, {how}", stamp.bytes)
            }
            None => format!("{} bytes, {how}", stamp.bytes),
        };
        // If its readers begin in an earlier file, they do not show that its own tasks have moved.
        if readers.start < tasks.start {
            version += &format!(", from task {}", tasks.start);
        }
        // Nor do they show the order of files that lie within one line, and have no task.
        if opens_mid_line && tasks.is_empty() {
            version += &format!(", after {}", self.last_name);
        }
        let mut name = name.display().to_string();
        // A resume keeps one version for each name, and these may differ.
        let occurrence = self.occurrences.entry(xxh3_64_with_seed(name.as_bytes(), 0)).or_default();
        *occurrence += 1;
        if *occurrence > 1 {
            name += &format!(" (occurrence {occurrence})");
        }
        self.last_name.clone_from(&name);
        self.plan.read_bytes += survey.sum.bytes;
        // The plan itself has the checksum of a file that it has read.
        if survey.checksum.is_none() && *occurrence == 1 {
            self.plan.stamps.insert(name.clone(), stamp);
        }
        self.plan.inputs.push(Input { name, version, bytes: stamp.bytes, tasks: readers });
        // A line that this file leaves open may be its own task's, even if it shares that.
        self.first_reader =
            if self.is_mid_line { self.first_reader.min(tasks.start) } else { tasks.end };

        let row = File {
            index,
            path,
            stamp,
            surveyed: survey.sum,
            tasks,
            text_bytes: survey.bytes,
            is_compressed,
            opens_mid_line,
        };
        self.notes.push(&survey);
        self.table.push(&row, &survey)
    }

    fn tasks_by_size(&mut self, name: &Path, text_bytes: u64, task_bytes: u64) -> Range<u64> {
        // Rounded, so that mending one file seldom moves the others into other tasks.
        let weight = text_bytes.next_power_of_two().max(task_bytes / MOST_FILES_A_BATCH);
        if !self.batches || weight > task_bytes / 2 {
            return self.new_tasks(text_bytes.div_ceil(task_bytes));
        }
        if self.batch.as_ref().is_none_or(|batch| weight > task_bytes - batch.weight) {
            self.new_tasks(1);
        }
        let batch = self.batch.get_or_insert_default();
        batch.weight += weight;
        batch.order = xxh3_64_with_seed(name.as_os_str().as_encoded_bytes(), batch.order);
        self.plan.tasks - 1..self.plan.tasks
    }

    fn new_tasks(&mut self, count: u64) -> Range<u64> {
        let first = self.plan.tasks;
        if let Some(Batch { order, .. }) = self.batch.take() {
            let name = format!("the list of files in task {}", first - 1);
            let version = format!("{order:016x}");
            self.plan.inputs.push(Input { name, version, bytes: 0, tasks: first - 1..first });
        }
        self.plan.tasks = self.least_tasks.max(first + count);
        first..self.plan.tasks
    }

    fn finish(mut self) -> Result<Plan> {
        let tasks = self.new_tasks(0).end;
        for input in &mut self.plan.inputs {
            input.tasks.end = input.tasks.end.min(tasks);
        }
        let task_bytes = if let Cut::Bytes(bytes) = self.cut { bytes.get() } else { 0 };
        Ok(Plan { data: self.notes.after(self.table.finish(task_bytes))?, ..self.plan })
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
            Self::WholeFile => Cut::Whole,
        }
    }
}
