//! MapReduce with shell commands. The parts of the output, joined in name order, equal
//!
//! ```text
//! cat INPUTS | MAP | LC_ALL=C sort -s -t "$(printf '\t')" -k1,1 | REDUCE
//! ```
//!
//! for any bytes, as long as the mapper treats each line, and the reducer each key, on its own.
//! The crate uses only the API that any other job would use.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod bash;
mod commands;
mod each_key;
mod endings;
mod inherited;
mod inputs;
mod lines;
mod look;
mod marks;
mod memory;
mod patterns;
mod placeholders;
mod read;
mod recollection;
mod shell;
mod survey;
mod syntax;
mod table;
mod tasks;
#[cfg(test)]
mod tests;
mod text;
mod warden;

use std::{
    collections::BTreeSet,
    io::Write,
    path::{self, Path, PathBuf},
    sync::OnceLock,
};

use anyhow::Context as _;
use logstep_api::{
    Context, Emit, Environment, FILES, FileStamp, Found, Job, Pairs, Part, Place, Plan, Result,
    Setting, TaskId, Trust, VariableNames, Watching,
};

use logstep_watch::Folders;

use crate::{bash::Bash, lines::Splitter, shell::Shell, table::Table, text::Parked};
pub use crate::{
    commands::Commands, placeholders::fill_placeholders, shell::Failed, tasks::TaskSize,
};

/// The digest of this job's code.
pub const DIGEST: &str = env!("DIGEST");

/// A job of shell commands.
pub struct Stream {
    options: Options,
    parked: Parked,
    bash: OnceLock<Bash>,
    folders: OnceLock<Folders>,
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
    /// In place of that, turns the values of one key into output. The key is in `$LOGSTEP_KEY`.
    pub reduce_each: Option<String>,
    /// Files that the commands find in the folder `$LOGSTEP_SHARED`.
    pub shared: Vec<PathBuf>,
    /// How the commands are held to one version of what they use.
    pub watch: logstep_watch::Options,
    /// What planning may hold: `--memory`, or the host's. It refuses a file that cannot be read within that.
    pub memory_bytes: Option<u64>,
    /// What the user has vouched for.
    pub trust: Trust,
}

/// Without that, planning has room for one of the largest zstd windows at a time.
const PLANNING_BYTES: u64 = 512 << 20;

/// Takes a stream of bytes, in pieces that mean nothing.
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

impl Options {
    fn commands(&self) -> impl Iterator<Item = &String> {
        [&self.map, &self.combine, &self.reduce, &self.reduce_each].into_iter().flatten()
    }

    fn variable_names(&self) -> VariableNames {
        let mut words = BTreeSet::new();
        self.commands().for_each(|script| bash::add_words_of(script, &mut words));
        VariableNames { excused: self.watch.host_var.clone(), words }
    }

    /// Fails if the commands are to be watched, and cannot be on this host. Call it before the engine
    /// starts, which waits for any child.
    pub fn check_watching(&self) -> Result<()> {
        let is_needed = !self.watch.unwatched && self.commands().next().is_some();
        if is_needed { logstep_watch::check() } else { Ok(()) }
    }
}

impl Stream {
    /// A job that does as `options` say.
    pub fn new(options: Options) -> Self {
        Self { options, parked: Parked::default(), bash: OnceLock::new(), folders: OnceLock::new() }
    }

    /// Which paths are the same for all hosts.
    fn folders(&self) -> Result<&Folders> {
        if let Some(folders) = self.folders.get() {
            return Ok(folders);
        }
        let mut folders = Folders::new(&self.options.watch.host_path)?;
        if let [output, state] = &self.options.own_folders[..] {
            // Even in `/tmp`, all hosts share the folder that has the output.
            folders = folders.sharing(output.parent().unwrap_or(output));
            // The copies of shared files lie in there.
            folders = folders.with_system(state).sealing(&state.join("used"));
        }
        Ok(self.folders.get_or_init(|| folders.with_allocations_folder()))
    }

    /// The `script` that was given to `option`.
    fn shell<'a>(
        &'a self,
        option: &'static str,
        script: &'a str,
        cx: &'a Context,
    ) -> Result<Shell<'a>> {
        let bash = match self.bash.get() {
            Some(bash) => bash,
            None => {
                let bash = cx.await_storage(|| Bash::new(&self.options, self.folders()?, cx));
                let bash = bash.with_context(|| format!("cannot start `bash` for {option}"))?;
                self.bash.get_or_init(|| bash)
            }
        };
        Ok(Shell::new(option, script, bash, cx))
    }

    /// Runs the mapper or the combiner of a `task`.
    fn filter_for(
        &self,
        task: TaskId,
        shell: Shell,
        source: impl FnOnce(Sink) -> Result<()>,
        sink: Sink,
        cx: &Context,
    ) -> Result<()> {
        match Table::new(cx.plan_data())?.task(task) {
            // The command may read the file for itself.
            Some((file, _)) if self.options.task_size == TaskSize::WholeFile => {
                shell.task(task).input(Some(file.path)).filter(source, sink)?;
                cx.await_storage(|| file.note_stamp(FileStamp::of(file.path)?, cx))
            }
            _ => shell.task(task).filter(source, sink),
        }
    }
}

impl Job for Stream {
    fn settings(&self) -> Vec<Setting> {
        let command = |name, script: &Option<String>| {
            Setting::new(name, script.as_deref().unwrap_or("(none)"))
        };
        let mut all = vec![
            command("--map", &self.options.map),
            command("--combine", &self.options.combine),
            command("--reduce", &self.options.reduce).for_last_reduce(),
        ];
        if self.options.reduce_each.is_some() {
            all.push(command("--reduce-each", &self.options.reduce_each).for_last_reduce());
        }
        all.push(Setting::new(
            "--task-size, --task-lines or --whole-files",
            self.options.task_size,
        ));
        all.push(Setting::maker("stream", DIGEST));
        all
    }

    fn recognises(&self, folder: &logstep_api::checksums::List) -> bool {
        folder.0.keys().all(|name| name.starts_with("part-") || Path::new(name).starts_with(FILES))
    }

    fn uncompared(&self) -> Option<String> {
        let what = match self.options.watch.unwatched {
            true => "the programs, data files and variables that the commands may use",
            false => "the variables and the system's own programs that the commands may use",
        };
        self.options.commands().next().map(|_| what.to_owned())
    }

    fn watching(&self) -> Option<Watching> {
        let variables = self.options.variable_names();
        self.options.commands().next().map(|_| Watching {
            is_watched: !self.options.watch.unwatched,
            environment: Some(Environment::of_this_process(&variables)),
            variables,
            patterns: self
                .options
                .commands()
                .flat_map(|script| patterns::Patterns::of(script).known)
                .collect(),
            checks_finished: true,
        })
    }

    fn place_of(&self, path: &Path) -> Place {
        self.folders().map_or(Place::Shared, |folders| folders.place_of(path))
    }

    fn has_side_effects(&self) -> bool {
        self.options.map.is_some() || self.options.combine.is_some()
    }

    fn input_options(&self) -> Vec<Setting> {
        let Options { inputs, shared, watch, .. } = &self.options;
        let paths = [Setting::of_paths("--input", inputs), Setting::of_paths("--share", shared)];
        paths
            .into_iter()
            .chain(watch.unwatched.then(|| Setting::new("--unwatched", "given")))
            .collect()
    }

    fn plan(&self) -> Result<Plan> {
        self.plan_again(&|| None)
    }

    fn plan_again(&self, saved: &dyn Fn() -> Option<Vec<u8>>) -> Result<Plan> {
        let Options { inputs, own_folders, task_size, combine, shared, .. } = &self.options;
        let plan = tasks::plan(
            &inputs::expand(inputs, own_folders)?,
            *task_size,
            &saved().unwrap_or_default(),
            self.options.memory_bytes.unwrap_or(PLANNING_BYTES),
            &self.options.trust,
        )?;
        Ok(Plan {
            combine: combine.is_some(),
            shared: shared.iter().map(path::absolute).collect::<Result<_, _>>()?,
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
        let table = Table::new(cx.plan_data())?;
        let source = |sink: Sink| read::task(&table, task, &self.parked, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        match &self.options.map {
            None => source(sink)?,
            Some(script) => {
                self.filter_for(task, self.shell("--map", script, cx)?, source, sink, cx)?;
            }
        }
        splitter.finish()
    }

    fn takes_receipts(&self) -> bool {
        true
    }

    fn combine(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let Some(script) = &self.options.combine else { return pairs.copy_to(out) };
        let source = |sink: Sink| lines::join(pairs, sink, cx);
        let mut splitter = Splitter::new(out, cx);
        let sink = &mut |bytes: &[u8]| splitter.push(bytes);
        let task = cx.combined_task().context("the combiner has no task")?;
        self.filter_for(task, self.shell("--combine", script, cx)?, source, sink, cx)?;
        splitter.finish()
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let sink = &mut |bytes: &[u8]| Ok(out.write_all(bytes)?);
        match (&self.options.reduce, &self.options.reduce_each) {
            (None, None) => lines::join(pairs, sink, cx),
            (Some(script), _) => self.shell("--reduce", script, cx)?.reduce(pairs, sink),
            (None, Some(script)) => {
                each_key::reduce(&self.shell("--reduce-each", script, cx)?, pairs, sink, cx)
            }
        }
    }

    /// Many a reducer makes something of no input, or fails on it.
    fn reduce_nothing(&self, _: &mut Part, _: &Context) -> Result<()> {
        Ok(())
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let table = Table::new(cx.plan_data()).ok()?;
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
