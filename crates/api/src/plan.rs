//! How a job is cut up, and what its answer depends on.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{Checksum, FileStamp, Layout, Source, Width};

/// The shape of a job. It must depend on the input alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The number of map tasks.
    pub tasks: u64,
    /// The first task of each group, ascending from 0, or nothing for a single group.
    ///
    /// Groups share no keys in the first stage. In a job of several stages, a group is reduced as
    /// soon as its tasks are done, and its pairs need never be saved.
    pub groups: Vec<u64>,
    /// Runs of tasks, ascending, in which each starts where the one before ends. See
    /// [`Handover`](super::Handover). They are scheduled so that they seldom wait for each other.
    pub sequences: Vec<(Range<u64>, Width)>,
    /// Where to find the tasks, for a job that leaves that to [`Job::list`](super::Job::list). The
    /// engine then works out `tasks` and `groups`, and treats each file that is found as an input.
    pub sources: Vec<Source>,
    /// A different name for each group of `sources`, in order, or nothing.
    ///
    /// With names, groups can be added, dropped and reordered between launches, and the others keep
    /// their work. Each gets a *slot*, which numbers its tasks and stays the same whatever its place in
    /// the plan, so the output must not depend on the order of groups' values. Every stage but the last
    /// then reduces each group by itself. What the first stage makes is kept until the job ends, and
    /// must not depend on other groups. The later stages are done again whenever the names change.
    pub group_names: Vec<String>,
    /// The number of shuffles.
    pub stages: u8,
    /// Whether each task's pairs pass through [`Job::combine`](super::Job::combine).
    pub combine: bool,
    /// What the tasks read.
    pub inputs: Vec<Input>,
    /// The stamps of those `inputs`, by name, that are [read with receipts](Self::add_input). They stand
    /// in for receipts that are lost. Hosts need not agree on them.
    #[serde(skip)]
    pub stamps: BTreeMap<String, FileStamp>,
    /// How much of the inputs planning has had to read, for the report.
    #[serde(skip)]
    pub read_bytes: u64,
    /// Settings that can be known only by reading storage, such as the version of a script. They
    /// are treated like [`Job::settings`](super::Job::settings).
    pub settings: Vec<Setting>,
    /// Files that the job reads, and whose versions are among its `settings` instead of its `inputs`.
    #[serde(skip)]
    pub scripts: Vec<PathBuf>,
    /// Files that every host needs whole. Their names must differ. Storage serves each byte once.
    pub shared: Vec<PathBuf>,
    /// What some of `shared` must hold. No call of the job runs before that has been checked. Saved
    /// work then depends on such a file's checksum, and not on its date.
    pub checksums: BTreeMap<PathBuf, Checksum>,
    /// How the parts become the output.
    pub layout: Layout,
    /// Any bytes that the job's calls need, such as a table of tasks. They get them from
    /// [`Context::plan_data`], and a host holds one copy.
    ///
    /// [`Context::plan_data`]: super::Context::plan_data
    #[serde(skip)]
    pub data: Vec<u8>,
    #[doc(hidden)]
    #[serde(skip)]
    pub novelties: Vec<Novelty>,
}

/// Something that a plan's groups depend on, and that an earlier release ignored. That release's work is then
/// refused by name, and never discarded.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Novelty {
    pub cause: String,
    /// How to keep that work.
    pub remedy: &'static str,
    /// Whether a finished job's output cannot be taken in either.
    pub outdates_output: bool,
    /// The input that stands for it, if a later release than 0.1.0 may have ignored it too.
    pub input: Option<Input>,
}

/// About how many bytes a job makes of each byte of its input. `--dry-run` foretells storage's traffic
/// from these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Proportions {
    /// The pairs that the tasks emit, after any combiner.
    pub mapped: f64,
    /// The pairs of each later stage.
    pub chained: f64,
    /// The files that the stage before the last appends to.
    pub appended: f64,
    /// The rest of the output.
    pub reduced: f64,
}

/// Something that tasks read. If it changes after one of them is saved, the job refuses to resume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// A path or a pattern, as the user would recognise it.
    pub name: String,
    /// Changes when the content does. The user sees the old and the new in a refusal.
    pub version: String,
    /// Its size, for estimates.
    pub bytes: u64,
    /// The tasks that depend on it.
    pub tasks: Range<u64>,
}

/// An option that decides the answer.
///
/// It may change between launches while nothing is saved, and never once the job is finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// As the user would write it, such as `--map`.
    pub name: String,
    /// Its value.
    pub value: String,
    /// See [`Setting::for_last_reduce`].
    pub last_reduce_only: bool,
    /// See [`Setting::build`].
    pub is_build: bool,
    /// See [`Setting::maker`].
    pub is_maker: bool,
}

impl Plan {
    /// One stage over `tasks` tasks, with an output file for each part.
    pub fn new(tasks: u64) -> Self {
        Self {
            tasks,
            groups: Vec::new(),
            sequences: Vec::new(),
            sources: Vec::new(),
            group_names: Vec::new(),
            stages: 1,
            combine: false,
            inputs: Vec::new(),
            stamps: BTreeMap::new(),
            read_bytes: 0,
            settings: Vec::new(),
            scripts: Vec::new(),
            shared: Vec::new(),
            checksums: BTreeMap::new(),
            layout: Layout::Parts,
            data: Vec::new(),
            novelties: Vec::new(),
        }
    }

    /// The same over whatever tasks these sources turn out to have.
    pub fn of_sources(sources: Vec<Source>) -> Self {
        Self { sources, ..Self::new(0) }
    }

    /// Adds a file that `tasks` read through an [`InputFile`](super::InputFile), in a job that
    /// [takes receipts](super::Job::takes_receipts). Saved work depends on its content, and not its date.
    pub fn add_input(&mut self, path: &Path, stamp: FileStamp, tasks: Range<u64>) {
        let input = Input::file(path, stamp, tasks);
        self.stamps.insert(input.name.clone(), stamp);
        self.inputs.push(Input { version: format!("{} bytes", stamp.bytes), ..input });
    }
}

impl Input {
    const UNUSED: &str = "not needed";

    /// Something that every task depends on.
    pub fn of_all_tasks(name: &str, version: impl ToString) -> Self {
        Self { name: name.to_owned(), version: version.to_string(), bytes: 0, tasks: 0..u64::MAX }
    }

    /// Something that no task of this plan depends on, though those of another launch may. It is never compared. A
    /// shared file may be given so, by its absolute path, if other inputs stand for all that tasks take of it.
    pub fn unused(name: &str) -> Self {
        Self { tasks: 0..0, ..Self::of_all_tasks(name, Self::UNUSED) }
    }

    /// Whether it is [that](Self::unused).
    pub fn is_unused(&self) -> bool {
        self.tasks.is_empty() && self.version == Self::UNUSED
    }

    /// A file that `tasks` read, and whose version is its size and date. See also [`Plan::add_input`].
    pub fn file(path: &Path, stamp: FileStamp, tasks: Range<u64>) -> Self {
        let name = path.display().to_string();
        Self { name, version: stamp.to_string(), bytes: stamp.bytes, tasks }
    }
}

impl Setting {
    /// A setting that all saved work depends on. The job refuses to resume with another value.
    pub fn new(name: &str, value: impl ToString) -> Self {
        let (name, value) = (name.to_owned(), value.to_string());
        Self { name, value, last_reduce_only: false, is_build: false, is_maker: false }
    }

    /// An option that names files. How they are spelt makes no difference, and a long list is cut short.
    pub fn of_paths<'a>(name: &str, paths: impl IntoIterator<Item = &'a PathBuf>) -> Self {
        const SHOWN: usize = 3;
        let spell = |path: &PathBuf| {
            let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
            PathBuf::from_iter(path.components()).display().to_string()
        };
        let mut paths = Vec::from_iter(paths.into_iter().map(spell));
        if paths.len() > SHOWN {
            let rest = paths.split_off(SHOWN);
            let sum = crc32fast::hash(rest.join("\0").as_bytes());
            paths.push(format!("and {} more ({sum:08x})", rest.len()));
        }
        Self::new(name, if paths.is_empty() { "(none)".into() } else { paths.join(" ") })
    }

    /// The digest of some of the job's code, as a build script makes it with `logstep-digest`. It
    /// keeps a build that would answer otherwise from going on with this one's work.
    pub fn build(code: &str, digest: &str) -> Self {
        Self { is_build: true, ..Self::new(&format!("the build's {code} digest"), digest) }
    }

    /// As [`build`](Self::build), for code whose saved work any later build can go on from. It is
    /// recorded, and the hosts of one launch must agree on it, but no resume or rerun is refused for it,
    /// unless by [`Job::check_maker`](super::Job::check_maker).
    pub fn maker(code: &str, digest: &str) -> Self {
        Self { is_maker: true, ..Self::build(code, digest) }
    }

    /// Declares that only `reduce`, `header` and `finish` depend on the setting. An unfinished job
    /// resumes with another value: it keeps the saved pairs, and reduces the last stage again. With
    /// [`Plan::group_names`], every stage but the first may depend on it.
    #[must_use]
    pub fn for_last_reduce(self) -> Self {
        Self { last_reduce_only: true, ..self }
    }
}
