//! MapReduce with shell commands. The parts of the output, joined in name order, equal
//!
//! ```text
//! cat INPUTS | MAP | LC_ALL=C sort -s -t "$(printf '\t')" -k1,1 | REDUCE
//! ```
//!
//! for any bytes, as long as the mapper treats each line, and the reducer each key, on its own.
//! The crate uses only the API that any other job would use.

mod lines;
mod read;
mod scripts;
mod shell;
mod stages;
mod survey;
mod tasks;
#[cfg(test)]
mod tests;
mod text;

use std::{
    io::Write,
    path::{self, PathBuf},
};

use anyhow::Context as _;
use logstep_api::{Context, Emit, Job, Pairs, Part, Plan, Result, Setting, TaskId};
use serde::{Deserialize, Serialize};

pub use crate::tasks::TaskSize;
use crate::{lines::Splitter, scripts::Scripts, shell::Shell, tasks::Tasks, text::Parked};

/// A job of shell commands.
pub struct Stream {
    options: Options,
    parked: Parked,
}

/// What a [`Stream`] reads and runs. Commands are run by bash. One that is left out is the
/// identity, and costs no process.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The files to read, as one stream. Each may be plain, gzip or zstd.
    pub inputs: Vec<PathBuf>,
    /// Where that stream is cut into tasks.
    pub task_size: TaskSize,
    /// Turns a task's lines into `key<TAB>value` lines. Its number is in `$LOGSTEP_TASK`.
    pub map: Option<String>,
    /// Shrinks one task's sorted lines.
    pub combine: Option<String>,
    /// Turns the sorted lines of a range of keys into output.
    pub reduce: Option<String>,
    /// Files that the commands find in the folder `$LOGSTEP_SHARED`.
    pub shared: Vec<PathBuf>,
}

/// Takes a stream of bytes, in pieces that mean nothing.
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

/// The start of the plan's data. The table of tasks follows.
#[derive(Serialize, Deserialize)]
struct AllScripts {
    map: Scripts,
    combine: Scripts,
    reduce: Scripts,
}

impl Stream {
    /// A job that does as `options` say.
    pub fn new(options: Options) -> Self {
        Self { options, parked: Parked::default() }
    }

    fn planned<'a>(&'a self, cx: &'a Context) -> Result<(AllScripts, Tasks<'a>)> {
        let (scripts, table) =
            postcard::take_from_bytes(cx.plan_data()).context("the plan is damaged")?;
        Ok((scripts, Tasks::new(&self.options.inputs, table)?))
    }
}

impl Job for Stream {
    fn settings(&self) -> Vec<Setting> {
        let command = |name, script: &Option<String>| {
            Setting::new(name, script.as_deref().unwrap_or("(none)"))
        };
        vec![
            command("--map", &self.options.map),
            command("--combine", &self.options.combine),
            command("--reduce", &self.options.reduce).for_last_reduce(),
            Setting::new("--task-size or --task-lines", self.options.task_size),
        ]
    }

    fn plan(&self) -> Result<Plan> {
        let Options { inputs, task_size, map, combine, reduce, shared } = &self.options;
        let absolute = |paths: &[PathBuf]| -> std::io::Result<Vec<_>> {
            paths.iter().map(path::absolute).collect()
        };
        let of = |command: &Option<String>| Scripts::of(command.as_deref().unwrap_or_default());
        let scripts = AllScripts { map: of(map)?, combine: of(combine)?, reduce: of(reduce)? };
        let settings = (scripts.map.settings("--map"))
            .chain(scripts.combine.settings("--combine"))
            .chain(scripts.reduce.settings("--reduce").map(Setting::for_last_reduce));
        let plan = tasks::plan(&absolute(inputs)?, *task_size)?;
        Ok(Plan {
            combine: combine.is_some(),
            settings: settings.collect(),
            shared: absolute(shared)?,
            data: [postcard::to_stdvec(&scripts)?, plan.data].concat(),
            ..plan
        })
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        self.options.shared.clone()
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (scripts, tasks) = self.planned(cx)?;
        let source = |sink: Sink| read::task(&tasks, task, &self.parked, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        match &self.options.map {
            Some(command) => {
                let shell = Shell::new("--map", command, cx).task(task);
                scripts.map.guard(|| shell.filter(source, sink))?;
            }
            None => source(sink)?,
        }
        splitter.finish()
    }

    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let Some(command) = &self.options.combine else { return pairs.copy_to(out) };
        let source = |sink: Sink| lines::join(pairs, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        let shell = Shell::new("--combine", command, cx);
        self.planned(cx)?.0.combine.guard(|| shell.filter(source, sink))?;
        splitter.finish()
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut source = |sink: Sink| lines::join(pairs, sink, cx);
        let sink = &mut |bytes: &[u8]| Ok(out.write_all(bytes)?);
        let Some(command) = &self.options.reduce else { return source(sink) };
        let shell = Shell::new("--reduce", command, cx);
        self.planned(cx)?.0.reduce.guard(|| shell.filter(source, sink))
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let (file, bytes) = self.planned(cx).ok()?.1.task(task)?;
        let of = if file.is_compressed { " of its text" } else { "" };
        Some(format!("{}, bytes {} to {}{of}", file.path.display(), bytes.start, bytes.end))
    }
}

/// The size of one buffer. A call holds at most three: its source's, its command's and an
/// unfinished line.
fn buffer_bytes(cx: &Context) -> usize {
    (cx.scratch_bytes() / 4).clamp(4 << 10, 512 << 10)
}
