//! Finds the scripts and programs that a command runs.
//!
//! A shell command does not say which files it reads, and one that it only writes, such as a log,
//! must not count. So a file counts if it is run or is given to an interpreter. So does any file that
//! looks like a script, if the command or another script mentions it in any way: a path that is put
//! together as the command runs is tried in every folder that is known. Any other file that they
//! [name](super::names) is a [bystander](super::bystanders), and so is a script that they may write.
//!
//! Of the [`environment`], only `$BASH_ENV` and some [modules](super::modules) count as scripts.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    io::ErrorKind,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::Binding;

use super::{
    environment::{self, Origin},
    mentions::{self, WILDCARD},
    modules::{LANGUAGES, Module, Words},
    names::{Names, entry_of},
    words::Commands,
};
use crate::{
    look::{self, head},
    survey::unreadable,
};

/// Their first operand is a script. Any version number is left off.
const INTERPRETERS: [&str; 14] = [
    "python", "pypy", "perl", "ruby", "Rscript", "node", "julia", "lua", "php", "tclsh", "octave",
    "java", "source", ".",
];
const SHELLS: [&str; 5] = ["sh", "bash", "dash", "zsh", "ksh"];
/// Their program is in the file after `-f`.
const FILTERS: [&str; 11] =
    ["awk", "gawk", "mawk", "nawk", "sed", "grep", "egrep", "fgrep", "jq", "mlr", "R"];
/// A command's name may come after these, and after their options.
const PREFIXES: [&str; 19] = [
    "if", "then", "elif", "else", "while", "until", "do", "{", "!", "time", "exec", "command",
    "env", "nice", "nohup", "timeout", "stdbuf", "taskset", "xargs",
];
/// They run none of their operands.
const WRITERS: [&str; 6] = ["tee", "touch", "rm", "echo", "printf", "chmod"];
const EXTENSIONS: [&str; 17] = [
    "pm", "so", "sh", "bash", "py", "pl", "rb", "R", "r", "js", "jl", "lua", "php", "awk", "sed",
    "jq", "jar",
];
/// Programs there belong to each host's operating system, and may differ from host to host.
const SYSTEM_FOLDERS: [&str; 10] = [
    "/bin",
    "/sbin",
    "/usr/bin",
    "/usr/sbin",
    "/usr/lib",
    "/usr/share",
    "/etc",
    "/dev",
    "/proc",
    "/sys",
];
/// A Python text with one of these may load any module.
const LOADERS: [&str; 4] = ["import_module", "__import__", "runpy", "spec_from_file_location"];
const SEARCHED_BYTES: u64 = 4 << 20;
/// So many bystanders are searched for more names. A large tree's words would lead to all of it.
const SEARCHED_BYSTANDERS: usize = 200;

/// What a command depends on, as far as can be told without running it.
pub struct Found {
    pub scripts: Vec<(PathBuf, Origin, Binding)>,
    /// Other files and installed programs, by what the user would call them.
    pub files: BTreeMap<String, PathBuf>,
    /// What the user would call the programs that the `PATH` has among the system's.
    pub system_programs: BTreeSet<String>,
    /// The variables that it or its scripts read.
    pub variables: BTreeSet<String>,
}

pub fn search(command: &str) -> Result<Found> {
    let all = Search::of(command, Guesses::Wanted)?;
    let mut files = all.bystanders()?;
    let mut system_programs = BTreeSet::new();
    for (name, path) in all.names.programs()? {
        let name = format!("the program {name}");
        if leads_to_system(&path)? {
            system_programs.insert(name);
        } else if !all.has_found(&path)? {
            files.insert(name, path);
        }
    }
    let sure = (all.guesses == Guesses::Made).then(|| Search::of(command, Guesses::Barred));
    let sure = sure.transpose()?;
    let scripts = all.found.into_iter().map(|(real, (path, origin))| {
        let is_sure = sure.as_ref().is_none_or(|sure| sure.found.contains_key(&real));
        (path, origin, if is_sure { Binding::Strict } else { Binding::UnlessNew })
    });
    Ok(Found { scripts: scripts.collect(), files, system_programs, variables: all.variables })
}

/// Whether `$name.sh` stands for every `*.sh`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Guesses {
    #[default]
    Wanted,
    Made,
    Barred,
}

#[derive(Default)]
struct Search {
    /// Each script's canonical path, and the first path by which it was found.
    found: BTreeMap<PathBuf, (PathBuf, Origin)>,
    words: Words,
    names: Names,
    /// The files that those names lead to.
    named: Vec<PathBuf>,
    variables: BTreeSet<String>,
    guesses: Guesses,
    written: Vec<PathBuf>,
    /// Where relative paths may start: the working folder, each that `cd` leads to or that is put on
    /// a search path, and each that holds a script.
    folders: Vec<PathBuf>,
}

impl Search {
    fn of(command: &str, guesses: Guesses) -> Result<Self> {
        let mut search = Self { folders: vec![PathBuf::new()], guesses, ..Self::default() };
        search.shell_text(command)?;
        search.add_modules()?;
        if guesses != Guesses::Barred {
            search.follow_names()?;
        }
        // A file that the command may write for itself cannot be held to one version.
        for path in &search.written {
            let real = unless_forbidden(look::canonical(path))?.flatten();
            search.named.extend(real.and_then(|real| search.found.remove(&real)).map(|it| it.0));
        }
        Ok(search)
    }

    /// Adds the modules that the environment leads to. They may be many, so they add no folders, and
    /// the other files that they name are no scripts.
    fn add_modules(&mut self) -> Result<()> {
        let words = std::mem::take(&mut self.words);
        for language in &LANGUAGES {
            let mut modules = language.modules(&words)?.into_iter();
            modules.try_for_each(|module| self.add_module(language.variable, module))?;
        }
        Ok(())
    }

    fn add_module(&mut self, variable: &str, module: Module) -> Result<()> {
        let Module { library, within, text } = module;
        let path = library.join(&within);
        let real = fs::canonicalize(&path).with_context(|| unreadable(&path))?;
        let is_hidden = environment::module(variable, &within)?.is_some_and(|first| first != path);
        if is_hidden || self.found.contains_key(&real) {
            return Ok(());
        }
        // Behind a link, it may look for its files in either folder.
        let homes = [Some(&path), path.is_symlink().then_some(&real)];
        for folder in homes.into_iter().flatten().filter_map(|it| it.parent()) {
            self.names.add_module_in(folder, &text);
        }
        self.names.add_folder_above(&library);
        self.found.insert(real, (path, Origin::Module { variable: variable.to_owned(), within }));
        self.add_names(&text, false);
        Ok(())
    }

    /// Finds the files that the texts name. Those that look like scripts may name more, but stay
    /// bystanders, since the command may as well write them.
    fn follow_names(&mut self) -> Result<()> {
        if let Some(path) = environment::start_up()? {
            let text = unless_forbidden(text_of(&path))?.unwrap_or_default();
            let text = environment::lasting_part(text.as_bytes());
            self.add_shell_names(&String::from_utf8_lossy(&text));
        }
        let (mut libraries, mut installed) = (Vec::new(), BTreeSet::new());
        for language in &LANGUAGES {
            for folder in environment::folders(language.variable)? {
                // Where a script is, the user's files may share a folder with installed ones.
                if !self.folders.contains(&folder) {
                    installed.extend(environment::installed_in(&folder)?);
                }
                libraries.push(folder);
            }
        }
        let mut searched = BTreeSet::new();
        loop {
            let known = searched.len();
            self.named = self.names.files(&self.folders, &libraries, &installed)?;
            let is_script = |it: &PathBuf| has_script_ending(it) && !is_of_package(it);
            for path in self.named.clone().into_iter().filter(is_script) {
                if searched.len() < SEARCHED_BYSTANDERS
                    && !leads_to_system(&path)?
                    && !self.has_found(&path)?
                    && searched.insert(entry_of(&path)?)
                {
                    match unless_forbidden(text_of(&path))? {
                        Some(text) if is_for_shell(&path, &text) => self.add_shell_names(&text),
                        text => self.add_names(&text.unwrap_or_default(), false),
                    }
                }
            }
            if searched.len() == known {
                return Ok(());
            }
        }
    }

    /// The named files that are no scripts, by what the user would call them.
    fn bystanders(&self) -> Result<BTreeMap<String, PathBuf>> {
        let (mut files, mut entries) = (BTreeMap::new(), BTreeSet::new());
        if let Some(path) = environment::start_up()? {
            entries.insert(entry_of(&path)?);
        }
        for path in &self.named {
            if !leads_to_system(path)? && !self.has_found(path)? && entries.insert(entry_of(path)?)
            {
                files.insert(format!("the file {}", path.display()), path.clone());
            }
        }
        Ok(files)
    }

    fn has_found(&self, path: &Path) -> Result<bool> {
        let real = unless_forbidden(look::canonical(path))?.flatten();
        Ok(real.is_some_and(|real| self.found.contains_key(&real)))
    }

    fn shell_text(&mut self, text: &str) -> Result<()> {
        let Commands { words, written, .. } = Commands::of(text);
        self.search_paths(text)?;
        words.iter().try_for_each(|words| self.command(words))?;
        for target in written {
            self.written.extend(self.places(&target));
        }
        self.any_text(text)?;
        self.add_shell_names(text);
        Ok(())
    }

    fn add_shell_names(&mut self, text: &str) {
        let text = mentions::without_waits(text);
        // These have their variables expanded, as in `${genome}.fa` and `--ref=$genome.fa`.
        let Commands { words, assigned, .. } = Commands::of(&text);
        for word in words.iter().flatten().chain(&assigned) {
            self.names.add_path(word);
            self.names.add_text(word);
        }
        // One variable may name another, for a sum or for `${!name}`.
        self.variables.extend(assigned.into_iter().filter(|it| mentions::may_be_variable(it)));
        self.add_names(&text, true);
    }

    /// Adds the variables that a text reads, and the names in it and in their values.
    fn add_names(&mut self, text: &str, is_shell: bool) {
        let variables = mentions::variables_of_script(text, is_shell);
        let values = Vec::from_iter(variables.iter().flat_map(env::var));
        for text in values.iter().map(String::as_str).chain([text]) {
            self.names.add_text(text);
            self.words.add(text);
        }
        self.variables.extend(variables);
    }

    fn command(&mut self, words: &[String]) -> Result<()> {
        let words = from_name(words);
        let Some((name, operands)) = words.split_first() else { return Ok(()) };
        if name == "tee" {
            let files: Vec<_> = operands.iter().flat_map(|word| self.places(word)).collect();
            self.written.extend(files);
        }
        if WRITERS.contains(&name.as_str()) {
            return Ok(());
        }
        if name == "cd" {
            return operands.last().map_or(Ok(()), |folder| self.add_folders(folder));
        }
        self.program(name)?;
        // An interpreter may be anywhere, as in `conda run python m`.
        for (at, word) in words.iter().enumerate().filter(|&(at, word)| at == 0 || word != ".") {
            self.operands_of(word, &words[at + 1..])?;
        }
        for word in operands {
            let value = word.rsplit_once('=').map(|(_, value)| value);
            value.into_iter().chain([word.as_str()]).try_for_each(|it| self.add_if_script(it))?;
        }
        Ok(())
    }

    /// Adds the program that a command runs. On the `PATH`, only scripts count.
    fn program(&mut self, word: &str) -> Result<()> {
        let name = program_name(word);
        if [&INTERPRETERS[..], &SHELLS, &FILTERS].iter().any(|names| names.contains(&name)) {
            return Ok(());
        }
        if word.contains('/') {
            return self.add_named(word, false);
        }
        if let Some(path) = on_path(word)? {
            return if looks_like_script(&path)? { self.add(path, false) } else { Ok(()) };
        }
        // The command may have a `PATH` of its own.
        self.add_if_script(word)
    }

    /// Adds the script among the `operands`, if `word` names an interpreter.
    fn operands_of(&mut self, word: &str, operands: &[String]) -> Result<()> {
        let name = program_name(word);
        let after = |option: &str| operands.iter().skip_while(|word| *word != option).nth(1);
        let is_shell = SHELLS.contains(&name);
        if FILTERS.contains(&name) {
            let apart = operands.windows(2).filter(|pair| is_short_option(&pair[0], 'f'));
            let apart = apart.map(|pair| &pair[1]).chain(after("--file")).map(String::as_str);
            let glued = operands.iter().filter_map(|word| {
                word.strip_prefix("--file=").or(word.strip_prefix("-f").filter(|f| !f.is_empty()))
            });
            return apart.chain(glued).try_for_each(|file| self.add_named(file, false));
        }
        if !is_shell && !INTERPRETERS.contains(&name) {
            return Ok(());
        }
        let is_option = |word: &String| word.len() > 1 && word.starts_with('-');
        for (at, word) in operands.iter().enumerate() {
            let next = operands.get(at + 1).map_or("", String::as_str);
            if is_short_option(word, 'c') || !is_shell && is_short_option(word, 'e') {
                return if is_shell { self.shell_text(next) } else { self.python_text(next) };
            }
            if word == "-m" {
                return self.python_text(&format!("import {next}"));
            }
            // A word that is no file may be the value of an option. Otherwise it is a script that
            // cannot be found, and what follows are its arguments.
            let may_be_value = at > 0 && is_option(&operands[at - 1]) && !word.contains(['$', '/']);
            if !(is_option(word) || may_be_value && self.files(word)?.is_empty()) {
                return self.add_named(word, is_shell || ["source", "."].contains(&name));
            }
        }
        Ok(())
    }

    fn add_named(&mut self, word: &str, is_shell: bool) -> Result<()> {
        self.files(word)?.into_iter().try_for_each(|path| self.add(path, is_shell))
    }

    fn add_if_script(&mut self, word: &str) -> Result<()> {
        for path in self.files(word)? {
            if !leads_to_system(&path)? && looks_like_script(&path)? {
                self.add(path, false)?;
            }
        }
        Ok(())
    }

    fn add(&mut self, path: PathBuf, is_shell: bool) -> Result<()> {
        let real = fs::canonicalize(&path).with_context(|| unreadable(&path))?;
        if is_of_system(&path) || is_of_system(&real) || self.found.contains_key(&real) {
            return Ok(());
        }
        self.found.insert(real.clone(), (path.clone(), Origin::Path));
        if head(&path, 512)?.contains('\0') {
            return Ok(());
        }
        // Behind a link, a script may look for its helpers in either folder.
        for folder in [&path, &real].into_iter().filter_map(|path| path.parent()) {
            if !self.is_known(folder)? {
                self.names.add_folder_above(folder);
            }
            self.add_folder(folder)?;
        }
        let text = head(&path, SEARCHED_BYTES)?;
        if is_shell || is_for_shell(&path, &text) {
            self.shell_text(&text)
        } else {
            self.python_text(&text)
        }
    }

    /// Adds the modules that a text imports, and all of each package that it imports from. A text
    /// in another language merely has none.
    fn python_text(&mut self, text: &str) -> Result<()> {
        self.search_paths(text)?;
        for name in mentions::code_lines(text).flat_map(mentions::imports) {
            self.add_named(&format!("{name}.py"), false)?;
            for package in self.places(name) {
                modules_of(&package)?.into_iter().try_for_each(|path| self.add(path, false))?;
            }
        }
        for file in mentions::code_lines(text).flat_map(mentions::perl_modules) {
            self.add_named(&file, false)?;
        }
        if LOADERS.iter().any(|loader| text.contains(loader)) {
            self.add_mentioned("*.py")?;
        }
        self.any_text(text)?;
        self.add_names(text, false);
        Ok(())
    }

    /// Adds the folders that a text may put on `PATH`, `PYTHONPATH` or `sys.path`.
    fn search_paths(&mut self, text: &str) -> Result<()> {
        let sets_one = |line: &&str| line.contains("PATH=") || line.contains("sys.path");
        let paths = mentions::code_lines(text).filter(sets_one).flat_map(mentions::paths);
        paths.into_iter().try_for_each(|path| self.add_folders(path.trim_start_matches("*/")))
    }

    /// Adds the scripts that a text mentions by a path, or by a name such as `*.py`.
    fn any_text(&mut self, text: &str) -> Result<()> {
        let mut paths = BTreeSet::new();
        for line in mentions::code_lines(text) {
            for path in mentions::paths(line) {
                let has_wild_name = path.rsplit('/').next().is_some_and(|it| it.contains(WILDCARD));
                if has_wild_name && has_script_ending(path.as_ref()) && !line.contains(['*', '?']) {
                    match self.guesses {
                        Guesses::Barred => continue,
                        _ => self.guesses = Guesses::Made,
                    }
                }
                paths.insert(path);
            }
        }
        for path in paths.iter().filter(|it| it.contains('/') || has_script_ending(it.as_ref())) {
            // Its start may be what is left of an expression, as in `$(dirname "$0")/helper`.
            let starts = path.match_indices('/').map(|(at, _)| at + 1);
            for tail in [0].into_iter().chain(starts).map(|at| &path[at..]) {
                if self.add_mentioned(tail)? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Says whether the mention leads anywhere. Only its last step may have wildcards.
    fn add_mentioned(&mut self, mention: &str) -> Result<bool> {
        let (folder, name) = mention.rsplit_once('/').unwrap_or(("", mention));
        if !name.contains(WILDCARD) {
            self.add_if_script(mention)?;
            return Ok(!self.files(mention)?.is_empty());
        }
        // `data/$sample` and `$folder/*` are mostly data, of which there may be millions of files.
        if !has_script_ending(name.as_ref()) {
            return Ok(false);
        }
        let mut leads_anywhere = false;
        for folder in self.places(folder) {
            for path in unless_forbidden(look::entries(&folder))?.unwrap_or_default() {
                let own_name = path.file_name().unwrap_or_default().to_string_lossy();
                if mentions::fits(&own_name, name) && is_file(&path)? {
                    leads_anywhere = true;
                    self.add(path, false)?;
                }
            }
        }
        Ok(leads_anywhere)
    }

    fn is_known(&self, folder: &Path) -> Result<bool> {
        Ok(self.folders.iter().any(|known| known == folder)
            || look::canonical(folder)? == look::canonical(".".as_ref())?)
    }

    fn add_folders(&mut self, word: &str) -> Result<()> {
        self.places(word).iter().try_for_each(|folder| self.add_folder(folder))
    }

    fn add_folder(&mut self, folder: &Path) -> Result<()> {
        let is_new = !self.folders.iter().any(|known| known == folder) && !is_of_system(folder);
        if is_new && unless_forbidden(look::is_folder(folder))? == Some(true) {
            self.folders.push(folder.to_owned());
        }
        Ok(())
    }

    /// The paths that a word may stand for.
    fn places(&self, word: &str) -> BTreeSet<PathBuf> {
        self.folders.iter().map(|folder| folder.join(word)).collect()
    }

    /// The regular files among them.
    fn files(&self, word: &str) -> Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        for path in self.places(word) {
            files.extend(is_file(&path)?.then_some(path));
        }
        Ok(files)
    }
}

/// All modules of a Python package.
pub fn modules_of(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut modules = Vec::new();
    for path in unless_forbidden(look::entries(folder))?.unwrap_or_default() {
        match path.extension() {
            Some(ending) if (ending == "py" || ending == "so") && is_file(&path)? => {
                modules.push(path);
            }
            None if !path.is_symlink() => modules.extend(modules_of(&path)?),
            _ => {}
        }
    }
    Ok(modules)
}

fn is_for_shell(path: &Path, text: &str) -> bool {
    let first_line = text.lines().next().filter(|line| line.starts_with("#!")).unwrap_or("");
    first_line.split(' ').any(|word| SHELLS.contains(&program_name(word)))
        || path.extension().is_some_and(|ending| ending == "sh" || ending == "bash")
}

/// The words of a command, from its name on.
fn from_name(words: &[String]) -> &[String] {
    let leads_up = |word: &&String| {
        let is_option_or_number = word.starts_with(|c: char| c == '-' || c.is_ascii_digit());
        PREFIXES.contains(&word.as_str())
            || is_option_or_number && !word.contains('/')
            || word.split('/').next().is_some_and(|start| start.contains('='))
    };
    &words[words.iter().take_while(leads_up).count()..]
}

/// Where the `PATH` has a program.
fn on_path(name: &str) -> Result<Option<PathBuf>> {
    let folders = env::var_os("PATH").filter(|_| !name.contains('/'));
    for path in folders.iter().flat_map(env::split_paths).map(|folder| folder.join(name)) {
        if is_file(&path)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// `python` for `/opt/bin/python3.11`.
fn program_name(word: &str) -> &str {
    let name = word.rsplit('/').next().unwrap_or(word);
    if name == "." { name } else { name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '.') }
}

/// Whether `word` is a run of one-letter options that ends with `letter`, such as `-nf`.
fn is_short_option(word: &str, letter: char) -> bool {
    let letters = word.strip_prefix('-').and_then(|letters| letters.strip_suffix(letter));
    letters.is_some_and(|letters| letters.chars().all(|c| c.is_ascii_alphabetic()))
}

fn is_of_system(path: &Path) -> bool {
    SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder)) && !path.starts_with("/dev/shm")
}

/// Installed packages are not the user's scripts, and may be thousands of files.
pub fn is_of_package(path: &Path) -> bool {
    path.iter()
        .any(|step| ["site-packages", "dist-packages", "node_modules"].iter().any(|it| step == *it))
}

pub fn leads_to_system(path: &Path) -> Result<bool> {
    let real = unless_forbidden(look::canonical(path))?.flatten();
    Ok(is_of_system(path) || real.is_some_and(|real| is_of_system(&real)))
}

fn has_script_ending(path: &Path) -> bool {
    path.extension().is_some_and(|ending| EXTENSIONS.iter().any(|known| ending == *known))
}

/// Whether it is named like one, starts like one, or is a program that is not on the `PATH`.
fn looks_like_script(path: &Path) -> Result<bool> {
    if has_script_ending(path) {
        return Ok(true);
    }
    let Some(start) = unless_forbidden(head(path, 4))? else { return Ok(false) };
    let folders = env::var_os("PATH").unwrap_or_default();
    let is_installed = env::split_paths(&folders).any(|folder| path.parent() == Some(&folder));
    let may_run = look::metadata(path)?.is_some_and(|it| it.permissions().mode() & 0o111 != 0);
    Ok(start.starts_with("#!") && start.contains('/')
        || start == "\x7fELF" && may_run && !is_installed)
}

pub fn is_file(path: &Path) -> Result<bool> {
    Ok(unless_forbidden(look::metadata(path))?.flatten().is_some_and(|it| it.is_file()))
}

/// A text may well mention what this user cannot reach, and so cannot run. Should that be a script
/// that was there before, the job refuses to go on: see `Job::may_be_hidden`.
pub fn unless_forbidden<T>(looked: Result<T>) -> Result<Option<T>> {
    let kind = |error: &anyhow::Error| error.downcast_ref().map(std::io::Error::kind);
    match looked {
        Err(error) if kind(&error) == Some(ErrorKind::PermissionDenied) => Ok(None),
        looked => looked.map(Some),
    }
}

/// What is searched of a file. A compiled one has no text.
pub fn text_of(path: &Path) -> Result<String> {
    if head(path, 512)?.contains('\0') { Ok(String::new()) } else { head(path, SEARCHED_BYTES) }
}
