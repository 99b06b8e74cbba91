//! Checking saved work of version 0.1.0, which kept no table.
//!
//! That version searched a command's text for scripts, files, programs, variables and functions, and stored a
//! setting for each. They are compared once more, at the first resume. One that cannot be is a difference.

use std::{
    env,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Environment, Setting, Trust, VariableNames, Version, shell_word};
use logstep_io::fs;
use logstep_state::files::SCRATCH;
use xxhash_rust::xxh3::xxh3_64;

use super::variables::has_another_value;

/// It summed no larger file.
const SUMMED_BYTES: u64 = 256 << 20;
const SYSTEMS: &str = "the system's";
const UNSET: &str = "not set";
const CATEGORIES: [&str; 6] =
    ["LC_CTYPE", "LC_COLLATE", "LC_NUMERIC", "LC_TIME", "LC_MONETARY", "LC_MESSAGES"];
/// It stored no variable with one of these words in its name.
#[rustfmt::skip]
const PASSED_OVER: [&str; 17] = [
    "PATH", "XDG_", "BASH", "OMP_", "MPI_", "PBS_", "LSB_", "SGE_", "PMI_", "SLURM", "JOB", "TMP", "SCRATCH",
    "GPU", "DEVICES", "CPUS", "THREADS",
];

/// What this launch has in the place of those settings.
pub struct Present<'a> {
    pub state: &'a Path,
    pub environment: &'a Environment,
    pub variables: &'a VariableNames,
    pub trust: &'a Trust,
}

impl Present<'_> {
    /// Describes what no longer holds of the `guesses`, for the `command` of one option.
    pub fn changes(&self, command: &Setting, guesses: &[Setting]) -> Result<Vec<String>> {
        let endings = [" of ", " that ", " for "].map(|word| format!("{word}{}", command.name));
        let (mut differences, mut subjects) = (Vec::new(), Vec::new());
        for Setting { name, value, .. } in guesses {
            let Some((subject, _)) = endings.iter().find_map(|it| name.rsplit_once(it)) else {
                continue;
            };
            subjects.push(subject);
            // It left out what had changed while the job ran, as a log does.
            let mark =
                self.state.join(format!("{SCRATCH}/varies-{:016x}", xxh3_64(name.as_bytes())));
            if !fs::try_exists(&mark).with_context(|| fs::unreadable(&mark))? {
                differences.extend(self.change_of(subject, value, &command.value)?);
            }
        }
        // It stored no variable or function that was not set. Every command has some guesses.
        let is_stored = |subject: &str| subjects.is_empty() || subjects.contains(&subject);
        for name in self.environment.names() {
            let is_new = match function_of(&name) {
                Some(function) => {
                    has_word(&command.value, function) && !is_stored("the exported functions")
                }
                None => {
                    let mut expansions = command.value.split('$').skip(1);
                    expansions
                        .any(|it| words(it.trim_start_matches(['{', '('])).next() == Some(&name))
                        && !PASSED_OVER.iter().any(|it| name.contains(it))
                        && !is_stored(&format!("the variable ${name}"))
                }
            };
            differences.extend(is_new.then(|| has_another_value(&name)));
        }
        Ok(differences)
    }

    fn change_of(&self, subject: &str, was: &str, command: &str) -> Result<Option<String>> {
        if let Some(variable) = subject.strip_prefix("the variable $") {
            Ok((!self.has_value(variable, was)).then(|| has_another_value(variable)))
        } else if let Some(name) = subject.strip_prefix("the script $") {
            let (variable, within) = name.split_once('/').unwrap_or((name, ""));
            let now = self.find(variable, within.as_ref())?;
            let holds = self.variables.may_differ(variable)
                || now.map_or(Ok(false), |it| has_version(&it, was))?;
            Ok((!holds).then(|| {
                format!("${name} is another file (if it may differ, give --host-var {variable})")
            }))
        } else if let Some(program) = subject.strip_prefix("the program ") {
            self.change_of_program(program.as_ref(), was)
        } else if let Some(path) =
            subject.strip_prefix("the script ").or(subject.strip_prefix("the file "))
        {
            let is_on_path = path.starts_with('/') && !command.contains(path);
            match (self.change_of_file(path.as_ref(), was)?, Path::new(path).file_name()) {
                (None, Some(program)) if is_on_path => {
                    self.change_of_program(program.as_ref(), was)
                }
                (change, _) => Ok(change),
            }
        } else if subject.starts_with("the locale") {
            let holds = self.locale() == was || self.variables.may_differ("LANG");
            Ok((!holds)
                .then(|| format!("the locale was {was} (if it may differ, give --host-var LANG)")))
        } else {
            Ok((!self.has_functions(was)).then(|| format!("{subject} are others")))
        }
    }

    fn has_value(&self, variable: &str, was: &str) -> bool {
        self.variables.may_differ(variable)
            || self.environment.get(variable).map_or(was == UNSET, |now| {
                now == was
                    || was == format!("a value with checksum {:016x}", xxh3_64(now.as_bytes()))
            })
    }

    fn has_functions(&self, definitions: &str) -> bool {
        let mut rest = format!("\n{definitions}");
        for name in self.environment.names() {
            if let Some((function, body)) = function_of(&name).zip(self.environment.get(&name)) {
                rest = rest.replace(&format!("\n{function} {}\n", body.display()), "\n");
            }
        }
        // Those of `$BASH_ENV` have their brace on the next line, and that file is compared.
        !rest.contains(" () {")
    }

    /// A program that is not found now fails its tasks.
    fn change_of_program(&self, name: &Path, was: &str) -> Result<Option<String>> {
        let path = self.find("PATH", name)?;
        path.map_or(Ok(None), |path| self.change_of_file(&path, was))
    }

    fn change_of_file(&self, path: &Path, was: &str) -> Result<Option<String>> {
        let holds = self.trust.assumes(path) || has_version(path, was)?;
        Ok((!holds).then(|| {
            format!(
                "{} is not the file that was used (if the answer does not depend on that, give --assume-unchanged {})",
                path.display(),
                shell_word(path)
            )
        }))
    }

    /// The file of this `name` in the first of a variable's folders that has one.
    fn find(&self, variable: &str, name: &Path) -> Result<Option<PathBuf>> {
        for folder in self.environment.get(variable).into_iter().flat_map(env::split_paths) {
            let path = PathBuf::from_iter(folder.components().chain(name.components()));
            if Version::of(&path)?.stamp().is_some() {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// As that version spelt it.
    fn locale(&self) -> String {
        let of = |category| {
            let mut given =
                ["LC_ALL", category, "LANG"].into_iter().flat_map(|it| self.environment.get(it));
            let name = given.find(|it| !it.is_empty()).filter(|&it| it != "POSIX");
            let name = name.map_or("C".into(), |it| it.to_string_lossy());
            match name.split_once('.') {
                Some((place, code)) => format!("{place}.{}", code.to_lowercase().replace('-', "")),
                None => name.into_owned(),
            }
        };
        match CATEGORIES.map(of) {
            [first, rest @ ..] if rest.iter().all(|it| *it == first) => first,
            _ => CATEGORIES.map(|it| format!("{it}={}", of(it))).join(" "),
        }
    }
}

fn has_version(path: &Path, was: &str) -> Result<bool> {
    let Some(stamp) = Version::of(path)?.stamp() else { return Ok(false) };
    let unreadable = || fs::unreadable(path);
    Ok(match stamp.bytes {
        _ if was == SYSTEMS => {
            let real = fs::resolve(path).with_context(unreadable)?;
            let folders =
                ["/bin", "/sbin", "/usr/bin", "/usr/sbin", "/usr/lib", "/usr/share", "/etc"];
            folders.iter().any(|it| real.starts_with(it) || path.starts_with(it))
        }
        0 => was == "empty",
        bytes @ ..=SUMMED_BYTES => {
            let sum = xxh3_64(&fs::read(path).with_context(unreadable)?);
            was == format!("{bytes} bytes with checksum {sum:016x}")
        }
        _ => was.starts_with(&format!("{stamp},")),
    })
}

fn function_of(variable: &str) -> Option<&str> {
    variable.strip_prefix("BASH_FUNC_")?.strip_suffix("%%")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_')
}

fn has_word(text: &str, word: &str) -> bool {
    words(text).any(|it| it == word)
}
