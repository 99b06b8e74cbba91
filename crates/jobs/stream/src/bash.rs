//! How bash is started for a command, and what it runs before the command's own text.

use std::{
    collections::BTreeMap,
    env,
    ffi::{OsStr, OsString},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
};

use anyhow::{Context as _, Result};
use logstep_api::Context;
use logstep_watch::{Folders, Options, SHELL, STATUSES};
use rustix::fs::{Access, access};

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
    start_up: Option<OsString>,
    /// Which paths count, unless commands are not watched.
    pub folders: Option<Folders>,
}

impl Bash {
    pub fn new(watch: &Options, folders: &Folders, cx: &Context) -> Result<Self> {
        let mut variables = match cx.environment()? {
            Some(frozen) => frozen.on_this_host(&watch.host_var),
            None => env::vars_os().collect(),
        };
        variables.insert("LOGSTEP_SHARED".into(), cx.shared_dir().into());
        variables.retain(|name, _| name != "LOGSTEP_TASK" && name != "LOGSTEP_INPUT");
        let start_up = variables.remove(OsStr::new("BASH_ENV"));
        let path = variables.get(OsStr::new("PATH")).map_or(OsStr::new("/usr/bin:/bin"), |it| it);
        let mut candidates = env::split_paths(path).map(|folder| folder.join("./bash"));
        let program = candidates.find(|it| access(it, Access::EXEC_OK).is_ok() && it.is_file());
        let program = program.context("it is not on the job's $PATH")?;
        let folders = (!watch.unwatched).then(|| folders.clone().with_links_in(cx.shared_dir()));
        Ok(Self { program, variables, start_up, folders })
    }

    /// It waits at the [`GATE`], and then runs `script`.
    pub fn command(&self, script: &str) -> Command {
        let mut command = Command::new(&self.program);
        // Under `ssh host logstep ...`, bash would read `~/.bashrc` in place of `$BASH_ENV`.
        command.arg0("bash").args(["--norc", "-c"]).env_clear().envs(&self.variables);
        // All on one line, so that the shell's messages give the command's own line numbers.
        let text = self.prologue(script) + script;
        match &self.start_up {
            None => command.arg([GATE, &text].concat()),
            // Bash reads that file before any text, so a shell without it does the waiting.
            Some(file) => command
                .arg([GATE, r#"BASH_ENV=$2 exec -a bash "$3" --norc -c "$1""#].concat())
                .args([OsStr::new("bash"), text.as_ref(), file, self.program.as_ref()]),
        };
        command
    }

    /// The watcher sees how each process ends. But only bash knows whether an `if` or a `||` deals with
    /// the last stage of a pipeline, so a trap tells it of the failures that nothing deals with.
    fn prologue(&self, script: &str) -> String {
        if self.folders.is_none() {
            let lines = include_str!("unwatched.bash").lines().map(str::trim);
            let code = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
            return code.flat_map(|line| [line, " "]).collect();
        }
        // A trap of the user's own takes the place of this one, and must not be inherited as this is.
        let inherit = if script.contains("ERR") { "" } else { "builtin set -E; " };
        let trap =
            format!(r#"{inherit}builtin trap '[[ ! -e "{STATUSES}${{PIPESTATUS[*]}}" ]]' ERR"#);
        match self.start_up {
            None => format!("[[ ! -e {SHELL} ]]; {trap}; "),
            Some(_) => {
                format!("[[ ! -e {SHELL} ]]; [[ $(builtin trap -p ERR) ]] || {{ {trap}; }}; ")
            }
        }
    }
}

/// The names that a command may have for a variable or an exported function: all its words.
pub fn variables_named_in(script: &str) -> impl Iterator<Item = String> {
    let words = script.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let names = words.filter(|word| word.starts_with(|it: char| !it.is_ascii_digit()));
    names.flat_map(|name| [name.to_owned(), format!("BASH_FUNC_{name}%%")])
}
