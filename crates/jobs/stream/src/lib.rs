//! MapReduce with shell commands. The parts of the output, joined in name order, equal
//!
//! ```text
//! cat INPUTS | MAP | LC_ALL=C sort -s -t "$(printf '\t')" -k1,1 | REDUCE
//! ```
//!
//! for any bytes, as long as the mapper treats each line, and the reducer each key, on its own.
//! The crate uses only the API that any other job would use.

mod inputs;
mod lines;
mod look;
mod memory;
mod read;
mod reaper;
mod scripts;
mod shell;
mod stages;
mod survey;
mod table;
mod tasks;
#[cfg(test)]
mod tests;
mod text;
mod warden;
mod watchers;

use std::{
    io::Write,
    path::{self, Path, PathBuf},
};

use anyhow::Context as _;
use logstep_api::{
    Context, Emit, FileStamp, Found, Job, Pairs, Part, Plan, Result, Setting, TaskId,
};
use serde::{Deserialize, Serialize};

pub use crate::tasks::TaskSize;
use crate::{
    lines::Splitter,
    scripts::{Scripts, conventions::Conventions},
    shell::Shell,
    table::Table,
    text::Parked,
    watchers::Watched,
};

/// The digest of this job's code.
pub const DIGEST: &str = env!("DIGEST");

/// A job of shell commands.
pub struct Stream {
    options: Options,
    parked: Parked,
}

/// What a [`Stream`] reads and runs. Commands are run by bash. One that is left out is the
/// identity, and costs no process.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The files to read, as one stream. Each may be plain, gzip or zstd. A folder stands for the
    /// files below it, and `@LIST` for the paths in that file.
    pub inputs: Vec<PathBuf>,
    /// The job's output and state folders, which no input folder may hold.
    pub own_folders: Vec<PathBuf>,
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
struct Commands {
    map: Command,
    combine: Command,
    reduce: Command,
}

impl Commands {
    /// Runs one of them under its guard. It may write a file that only another is seen to name.
    fn run(&self, one: &Command, cx: &Context, run: impl FnOnce() -> Result<()>) -> Result<()> {
        let ran = one.scripts.guard(cx, run);
        for command in [&self.map, &self.combine, &self.reduce] {
            command.scripts.look_at_bystanders(cx);
        }
        ran
    }
}

/// What planning has made of one command.
#[derive(Default, Serialize, Deserialize)]
struct Command {
    text: Watched,
    conventions: Conventions,
    scripts: Scripts,
}

impl Command {
    fn plan(option: &str, given: Option<&str>, is_known: &dyn Fn(&Path) -> bool) -> Result<Self> {
        let Some(given) = given else { return Ok(Self::default()) };
        let text = Watched::new(given).with_context(|| format!("cannot run {option}"))?;
        Ok(Self {
            scripts: Scripts::of(option, &(text.inherited.clone() + given), is_known)?,
            conventions: Conventions::of_this_host(),
            text,
        })
    }

    /// What it depends on beside its own text.
    fn settings(&self, option: &str) -> Vec<Setting> {
        let inherited = Some(&self.text.inherited).filter(|text| !text.is_empty());
        let name = format!("the exported functions of {option}");
        self.scripts.settings(option).chain(inherited.map(|it| Setting::new(&name, it))).collect()
    }
}

impl Stream {
    /// A job that does as `options` say.
    pub fn new(options: Options) -> Self {
        Self { options, parked: Parked::default() }
    }

    fn planned<'a>(&self, cx: &'a Context) -> Result<(Commands, Table<'a>)> {
        let (commands, table) =
            postcard::take_from_bytes(cx.plan_data()).context("the plan is damaged")?;
        Ok((commands, Table::new(table)?))
    }
}

impl Job for Stream {
    fn settings(&self) -> Vec<Setting> {
        let command = |name, script: &Option<String>| -> Vec<Setting> {
            let given = script.as_deref().unwrap_or("(none)");
            // If these cannot be read, planning says so.
            let text = watchers::inherited_functions(given).unwrap_or_default() + given;
            [Setting::new(name, given)].into_iter().chain(scripts::variables(name, &text)).collect()
        };
        let mut all = command("--map", &self.options.map);
        all.extend(command("--combine", &self.options.combine));
        all.extend(
            command("--reduce", &self.options.reduce).into_iter().map(Setting::for_last_reduce),
        );
        all.push(Setting::new(
            "--task-size, --task-lines or --whole-files",
            self.options.task_size,
        ));
        all.push(Setting::maker("stream", DIGEST));
        all
    }

    fn uncompared(&self) -> Option<String> {
        let Options { map, combine, reduce, .. } = &self.options;
        let what = "the programs, data files and variables that the commands may use";
        [map, combine, reduce].into_iter().any(Option::is_some).then(|| what.to_owned())
    }

    fn may_be_hidden(&self, setting: &Setting) -> bool {
        Scripts::have_made(setting)
    }

    fn has_side_effects(&self) -> bool {
        self.options.map.is_some() || self.options.combine.is_some()
    }

    fn input_options(&self) -> Vec<Setting> {
        let Options { inputs, shared, .. } = &self.options;
        vec![Setting::of_paths("--input", inputs), Setting::of_paths("--share", shared)]
    }

    fn plan(&self) -> Result<Plan> {
        let Options { inputs, own_folders, task_size, map, combine, reduce, shared } =
            &self.options;
        let own_messages = ["/dev/stdout", "/dev/stderr"].map(PathBuf::from);
        // Inputs are not among these, since a command that names one may read it in every task.
        let is_known = |path: &Path| {
            let Ok(real) = path.canonicalize() else { return false };
            let namesakes = shared.iter().filter(|it| it.file_name() == path.file_name());
            let known = namesakes.chain(own_folders).chain(&own_messages);
            known.flat_map(|it| it.canonicalize()).any(|it| real.starts_with(it))
        };
        let commands = Commands {
            map: Command::plan("--map", map.as_deref(), &is_known)?,
            combine: Command::plan("--combine", combine.as_deref(), &is_known)?,
            reduce: Command::plan("--reduce", reduce.as_deref(), &is_known)?,
        };
        let of_reduce = commands.reduce.settings("--reduce").into_iter();
        let settings = (commands.map.settings("--map").into_iter())
            .chain(commands.combine.settings("--combine"))
            .chain(of_reduce.map(Setting::for_last_reduce));
        let plan = tasks::plan(&inputs::expand(inputs, own_folders)?, *task_size)?;
        let all = [&commands.map, &commands.combine, &commands.reduce];
        Ok(Plan {
            combine: combine.is_some(),
            settings: settings.collect(),
            scripts: all.into_iter().flat_map(|command| command.scripts.paths()).collect(),
            shared: shared.iter().map(path::absolute).collect::<Result<_, _>>()?,
            data: [postcard::to_stdvec(&commands)?, plan.data].concat(),
            ..plan
        })
    }

    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        inputs::find_in_folders(&self.options.inputs, add)
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        self.options.shared.clone()
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (commands, table) = self.planned(cx)?;
        let source = |sink: Sink| read::task(&table, task, &self.parked, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        let shell =
            Shell::new("--map", &commands.map.text, &commands.map.conventions, cx).task(task);
        match (&self.options.map, table.task(task)) {
            (None, _) => source(sink)?,
            // The command may read the file for itself.
            (Some(_), Some((file, _))) if self.options.task_size == TaskSize::WholeFile => {
                let shell = shell.input(Some(file.path));
                commands.run(&commands.map, cx, || shell.filter(source, sink))?;
                cx.await_storage(|| file.note_stamp(FileStamp::of(file.path)?, cx))?;
            }
            (Some(_), _) => commands.run(&commands.map, cx, || shell.filter(source, sink))?,
        }
        splitter.finish()
    }

    fn takes_receipts(&self) -> bool {
        true
    }

    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        if self.options.combine.is_none() {
            return pairs.copy_to(out);
        }
        let (commands, _) = self.planned(cx)?;
        let source = |sink: Sink| lines::join(pairs, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        let shell =
            Shell::new("--combine", &commands.combine.text, &commands.combine.conventions, cx);
        commands.run(&commands.combine, cx, || shell.filter(source, sink))?;
        splitter.finish()
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let mut source = |sink: Sink| lines::join(pairs, sink, cx);
        let sink = &mut |bytes: &[u8]| Ok(out.write_all(bytes)?);
        if self.options.reduce.is_none() {
            return source(sink);
        }
        let (commands, _) = self.planned(cx)?;
        let shell = Shell::new("--reduce", &commands.reduce.text, &commands.reduce.conventions, cx);
        commands.run(&commands.reduce, cx, || shell.filter(source, sink))
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let (_, table) = self.planned(cx).ok()?;
        let (file, bytes) = table.task(task)?;
        if let Some(last) = table.batched_with(&file, task).filter(|it| it.text_bytes > 0).last() {
            return Some(format!(
                "the files from {} to {}",
                file.path.display(),
                last.path.display()
            ));
        }
        let of = if file.is_compressed { " of its text" } else { "" };
        Some(format!("{}, bytes {} to {}{of}", file.path.display(), bytes.start, bytes.end))
    }
}

/// The size of one buffer. A call holds at most three: its source's, its command's and an
/// unfinished line.
fn buffer_bytes(cx: &Context) -> usize {
    (cx.scratch_bytes() / 4).clamp(4 << 10, 512 << 10)
}
