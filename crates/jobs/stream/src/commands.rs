//! The same shell, watcher and fence for the commands of another job.

use std::{
    collections::BTreeSet,
    env,
    ffi::OsString,
    fmt::Write,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_api::{Context, Environment, Job, Place, Result, Use, VariableNames};
use rustix::fs::Access;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Options, Stream, bash, look};

/// Runs commands that read no lines, and leave their results in `$LOGSTEP_OUT`.
pub struct Commands {
    /// It has no command of its own.
    stream: Stream,
    timeout: Option<Duration>,
}

impl Commands {
    /// For a job with these `own_folders`: its output and its state. A command fails if it outlasts the `timeout`.
    pub fn new(
        watch: logstep_watch::Options,
        own_folders: [PathBuf; 2],
        timeout: Option<Duration>,
    ) -> Self {
        let options = Options { watch, own_folders: own_folders.into(), ..<_>::default() };
        Self { stream: Stream::new(options), timeout }
    }

    /// Whether they are watched and fenced.
    pub fn are_watched(&self) -> bool {
        !self.stream.options.watch.unwatched
    }

    /// Which variables may differ between hosts.
    pub fn variable_names(&self) -> VariableNames {
        self.stream.options.variable_names()
    }

    /// See [`Job::place_of`].
    pub fn place_of(&self, path: &Path) -> Place {
        self.stream.place_of(path)
    }

    /// A `script`, with a checksum of each variable and exported function that it names. Their values may be secrets.
    pub fn with_its_variables(&self, script: &str) -> String {
        let mut names = self.variable_names();
        bash::add_words_of(script, &mut names.words);
        let (environment, mut text) = (Environment::of_this_process(&names), script.to_owned());
        for (name, value) in names.words.iter().filter_map(|it| Some((it, environment.get(it)?))) {
            _ = write!(text, "  # ${name} has checksum {:016x}", xxh3_64(value.as_bytes()));
        }
        text
    }

    /// The programs that `$PATH` has for the words of a `script`, unless they are the system's or may differ.
    pub fn programs_of(&self, script: &str) -> Result<Vec<PathBuf>> {
        let words = script.split(|it: char| !it.is_alphanumeric() && !"_.+-/".contains(it));
        let words = BTreeSet::from_iter(words.filter(|it| !it.is_empty() && !it.contains('/')));
        let may_differ = self.stream.options.watch.host_var.iter().any(|it| it == "PATH");
        let folders = env::var_os("PATH").filter(|_| !may_differ && self.are_watched());
        let mut programs = Vec::new();
        for word in words {
            for path in folders.iter().flat_map(env::split_paths).map(|it| it.join(word)) {
                if look::is_found(&path, Access::EXISTS)? {
                    programs.extend((self.place_of(&path) != Place::Excused).then_some(path));
                    break;
                }
            }
        }
        Ok(programs)
    }

    /// Runs the `script` of an `option` in the attempt's folders, with more `variables`, and gives what it has used. The
    /// paths that the job has `provided` do not count. It may hold up to `most_bytes` of memory.
    pub fn run(
        &self,
        (option, script): (&'static str, &str),
        variables: &[(&str, OsString)],
        provided: &[PathBuf],
        most_bytes: Option<u64>,
        cx: &Context,
    ) -> Result<Vec<Use>> {
        self.stream
            .shell(option, script, cx)?
            .with(variables, provided)
            .run(self.timeout, most_bytes)
    }
}
