//! How bash is started for a command, and what it runs before the command's own text.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        process::CommandExt,
    },
    path::PathBuf,
    process::Command,
};

use anyhow::{Result, bail};
use logstep_api::Context;
use logstep_watch::{AWAITED, Folders, SHELL, STATUSES};
use rustix::fs::Access;

use crate::{
    Options,
    inherited::{StandIn, Withheld},
    look,
    marks::{marked, marked_command},
    patterns::Patterns,
};

/// Has bash wait for an empty line before its input. The watcher attaches meanwhile. Starting may also
/// hang on storage for minutes, and another host may have done the task by then. The long limit overrides
/// `$TMOUT`, which may be read-only.
const GATE: &str = "builtin read -r -t 9999999 _ || builtin exit 1; ";

/// What all commands on a node have in common.
pub struct Bash {
    /// Its full path. To search a `PATH` that is not the node's, the library would have to fork.
    program: PathBuf,
    variables: BTreeMap<OsString, OsString>,
    /// `$BASH_ENV`, which is not among those.
    pub start_up: Option<OsString>,
    /// The names in `$LOGSTEP_SHARED`.
    pub shared: Vec<String>,
    /// Which paths count, unless commands are not watched.
    pub folders: Option<Folders>,
    /// What watched commands do not inherit.
    pub withheld: Vec<Withheld>,
}

impl Bash {
    pub fn new(options: &Options, folders: &Folders, cx: &Context) -> Result<Self> {
        let mut variables = match cx.environment()? {
            Some(frozen) => frozen.on_this_host(&options.variable_names()),
            None => env::vars_os().collect(),
        };
        variables.insert("LOGSTEP_SHARED".into(), cx.shared_dir().into());
        variables.retain(|name, _| {
            !["LOGSTEP_TASK", "LOGSTEP_INPUT", "LOGSTEP_KEY"].iter().any(|it| name == it)
        });
        let start_up = variables.remove(OsStr::new("BASH_ENV"));
        let path = variables.get(OsStr::new("PATH")).map_or(OsStr::new("/usr/bin:/bin"), |it| it);
        let program = find_bash(path)?;
        if !options.watch.unwatched {
            variables.iter_mut().for_each(|(name, value)| mark_if_function(name, value));
        }
        let patterns = Vec::from_iter(options.commands().map(|it| Patterns::of(it)));
        let has_patterns =
            patterns.iter().any(|it| !it.known.is_empty()) && patterns.iter().all(|it| it.are_all);
        let folders = (!options.watch.unwatched)
            .then(|| folders.clone().with_links_in(cx.shared_dir()).with_patterns(has_patterns));
        let names = options.shared.iter().filter_map(|it| it.file_name());
        let shared = names.map(|name| name.display().to_string()).collect();
        let withheld = folders.as_ref().map(Withheld::all).transpose()?.unwrap_or_default();
        Ok(Self { program, variables, start_up, shared, folders, withheld })
    }

    /// The variables that name the same folder as the host's `$TMPDIR`.
    pub fn aliases_of_tmpdir(&self) -> impl Iterator<Item = &str> {
        let value = |name: &str| self.variables.get(OsStr::new(name));
        let is_alias = move |name: &&str| value(name).is_some() && value(name) == value("TMPDIR");
        ["TMP", "TEMP", "TEMPDIR"].into_iter().filter(is_alias)
    }

    /// It waits at the [`GATE`], takes its `stand_ins`, and then runs `script`.
    pub fn command(&self, script: &str, stand_ins: &[StandIn]) -> Command {
        let gate = GATE.to_owned() + &String::from_iter(stand_ins.iter().map(StandIn::redirection));
        let mut command = Command::new(&self.program);
        // Under `ssh host logstep ...`, bash would read `~/.bashrc` in place of `$BASH_ENV`.
        command.arg0("bash").args(["--norc", "-c"]).env_clear().envs(&self.variables);
        // All on one line, so that the shell's messages give the command's own line numbers.
        let text = match self.folders {
            Some(_) => self.check_of_start_up(script) + &self.prologue() + &marked_command(script),
            None => unwatched_prologue() + script,
        };
        match &self.start_up {
            None => command.arg(gate + &text),
            // Bash reads that file before any text, so a shell without it does the waiting.
            Some(file) => command
                .arg(gate + r#"BASH_ENV=$2 exec -a bash "$3" --norc -c "$1""#)
                .args([OsStr::new("bash"), text.as_ref(), file, self.program.as_ref()]),
        };
        command
    }

    /// `$BASH_ENV` may define a function that a `script` calls, or change what its patterns fit. The shell then lists the
    /// working folder before it has begun the script, which counts in full.
    fn check_of_start_up(&self, script: &str) -> String {
        let patterns = self.start_up.as_ref().map(|_| Patterns::of(script));
        let Some(Patterns { called, .. }) =
            patterns.filter(|it| it.are_all && !it.known.is_empty())
        else {
            return String::new();
        };
        let defined = called.iter().map(|it| format!("builtin declare -F -- {it} || "));
        let options = "builtin shopt -q dotglob || builtin shopt -q nocaseglob";
        format!("if {}{options}; then : *; fi >/dev/null; ", String::from_iter(defined))
    }

    /// Has the watcher judge this shell's pipelines. A trap tells it of last stages that have no mark or
    /// no process. Subshells do not inherit that, or bash would not run their last commands in their place.
    /// A function tells it what each `wait` has returned.
    fn prologue(&self) -> String {
        let words = "$? ${#PIPESTATUS[@]} ${BASH_COMMAND:0:2}";
        let trap = format!(r#"builtin trap '[[ ! -e "{STATUSES}{words}" ]]' ERR"#);
        let trap = match self.start_up {
            None => trap,
            Some(_) => format!("[[ $(builtin trap -p ERR) ]] || {{ {trap}; }}"),
        };
        let wait = r#"local status_=0; builtin wait "$@" || status_=$?"#;
        let tell = format!(r#"(( ! $# )) || [[ ! -e "{AWAITED}$status_ $1 ${{!#}}" ]]"#);
        format!(r#"[[ ! -e {SHELL} ]]; {trap}; wait() {{ {wait}; {tell}; return $status_; }}; "#)
    }
}

fn unwatched_prologue() -> String {
    let lines = include_str!("unwatched.bash").lines().map(str::trim);
    let code = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    code.flat_map(|line| [line, " "]).collect()
}

fn find_bash(path: &OsStr) -> Result<PathBuf> {
    for program in env::split_paths(path).map(|folder| folder.join("./bash")) {
        if look::is_found(&program, Access::EXEC_OK)? {
            return Ok(program);
        }
    }
    bail!("it is not on the job's $PATH")
}

fn mark_if_function(name: &OsStr, value: &mut OsString) {
    if name.as_bytes().starts_with(b"BASH_FUNC_") && value.as_bytes().starts_with(b"() {") {
        let definition = [b"f", value.as_bytes()].concat();
        *value = OsString::from_vec(marked(&definition).split_off(1));
    }
}

/// Adds the names that a text may have for a variable or an exported function: all its words, and those of
/// the functions that it names.
pub fn add_words_of(text: &str, words: &mut BTreeSet<String>) {
    for word in text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_') {
        let function = format!("BASH_FUNC_{word}%%");
        if !word.is_empty() && !has_other_use_for(word, text) && words.insert(word.to_owned()) {
            env::var_os(&function).inspect(|body| add_words_of(&body.to_string_lossy(), words));
            words.insert(function);
        }
    }
}

/// Whether a `text` has a word, and not for the variable of that name that a login or a site sets.
fn has_other_use_for(word: &str, text: &str) -> bool {
    match word {
        "TERM" => !["$TERM", "{TERM", "\"TERM", "'TERM"].iter().any(|it| text.contains(it)),
        "TMP" | "TEMP" | "TEMPDIR" => text.replace('"', "").contains(&format!("{word}=$(mktemp")),
        _ => false,
    }
}
