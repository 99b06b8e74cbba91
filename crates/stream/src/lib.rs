//! MapReduce with shell commands. The parts of the output, joined in name order, equal
//!
//! ```text
//! cat INPUTS | MAP | LC_ALL=C sort -s -t "$(printf '\t')" -k1,1 | REDUCE
//! ```
//!
//! for any bytes, as long as the mapper treats each line, and the reducer each key, on its own.
//! The crate uses only the API that any other job would use.

mod cuts;
mod lines;
mod read;
mod shell;
#[cfg(test)]
mod tests;

use std::{
    io::Write,
    path::{self, PathBuf},
};

use logstep_api::{Context, Emit, Job, Pairs, Part, Plan, Result, Setting, TaskId};

pub use crate::cuts::TaskSize;
use crate::{cuts::Cuts, lines::Splitter, shell::Shell};

/// A job of shell commands, each run with `sh -c`. One that is left out is the identity, and costs
/// no process.
#[derive(Clone, Debug, Default)]
pub struct Stream {
    /// The files to read, as one stream.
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

impl Job for Stream {
    fn settings(&self) -> Vec<Setting> {
        let command = |name, script: &Option<String>| {
            Setting::new(name, script.as_deref().unwrap_or("(none)"))
        };
        vec![
            command("--map", &self.map),
            command("--combine", &self.combine),
            command("--reduce", &self.reduce).for_last_reduce(),
            Setting::new("--task-size or --task-lines", self.task_size),
        ]
    }

    fn plan(&self) -> Result<Plan> {
        let absolute = |paths: &[PathBuf]| -> std::io::Result<Vec<_>> {
            paths.iter().map(path::absolute).collect()
        };
        Ok(Plan {
            combine: self.combine.is_some(),
            shared: absolute(&self.shared)?,
            ..cuts::plan(&absolute(&self.inputs)?, self.task_size)?
        })
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        self.shared.clone()
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let cuts = Cuts::new(&self.inputs, cx.plan_data())?;
        let source = |sink: Sink| read::task(&cuts, task, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        match &self.map {
            Some(script) => Shell::new("--map", script, cx).task(task).filter(source, sink)?,
            None => source(sink)?,
        }
        splitter.finish()
    }

    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let Some(script) = &self.combine else { return pairs.copy_to(out) };
        let mut splitter = Splitter::new(out, cx);
        Shell::new("--combine", script, cx)
            .filter(|sink| lines::join(pairs, sink, cx), &mut |bytes| splitter.push(bytes))?;
        splitter.finish()
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut source = |sink: Sink| lines::join(pairs, sink, cx);
        let sink = &mut |bytes: &[u8]| Ok(out.write_all(bytes)?);
        match &self.reduce {
            Some(script) => Shell::new("--reduce", script, cx).filter(source, sink),
            None => source(sink),
        }
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let cuts = Cuts::new(&self.inputs, cx.plan_data()).ok()?;
        let (file, bytes) = cuts.task(task)?;
        Some(format!("{}, bytes {} to {}", file.path.display(), bytes.start, bytes.end))
    }
}

/// The size of one buffer. A call holds at most three: its source's, its command's and an
/// unfinished line.
fn buffer_bytes(cx: &Context) -> usize {
    (cx.scratch_bytes() / 4).clamp(4 << 10, 512 << 10)
}
