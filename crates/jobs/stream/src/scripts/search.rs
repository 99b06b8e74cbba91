//! Finds the scripts and programs that a command runs.
//!
//! A shell command does not say which files it reads, and one that it only writes, such as a log,
//! must not count. So a file counts only if it is run, is given to an interpreter, or looks like a
//! script. Shell scripts are searched in turn, and so are Python's imports from the same folder.

use std::{
    collections::BTreeSet,
    env, fs,
    io::Read,
    path::{Path, PathBuf},
};

use super::words::Commands;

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
const EXTENSIONS: [&str; 15] =
    ["sh", "bash", "py", "pl", "rb", "R", "r", "js", "jl", "lua", "php", "awk", "sed", "jq", "jar"];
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
const SEARCHED_BYTES: u64 = 256 << 10;

/// The files that `command` runs, as far as can be told without running it.
pub fn scripts_of(command: &str) -> BTreeSet<PathBuf> {
    let mut search = Search { folders: vec![PathBuf::new()], ..Search::default() };
    search.shell_text(command);
    // A script that the command writes for itself is not the user's.
    let written: Vec<_> = search.written.iter().flat_map(fs::canonicalize).collect();
    search.found.retain(|path| fs::canonicalize(path).is_ok_and(|path| !written.contains(&path)));
    search.found
}

#[derive(Default)]
struct Search {
    found: BTreeSet<PathBuf>,
    written: Vec<PathBuf>,
    /// Where relative paths may start: the working folder, and each that `cd` leads to.
    folders: Vec<PathBuf>,
}

impl Search {
    fn shell_text(&mut self, text: &str) {
        let Commands { words, written } = Commands::of(text);
        words.iter().for_each(|words| self.command(words));
        for target in written {
            self.written.extend(self.folders.iter().map(|folder| folder.join(&target)));
        }
    }

    fn command(&mut self, words: &[String]) {
        let leads_up = |word: &&String| {
            PREFIXES.contains(&word.as_str())
                || word.starts_with(|c: char| c == '-' || c.is_ascii_digit())
                || word.contains('=')
        };
        let words = &words[words.iter().take_while(leads_up).count()..];
        let Some((name, operands)) = words.split_first() else { return };
        if WRITERS.contains(&name.as_str()) {
            return;
        }
        if name == "cd" {
            let here = self.folders.last().cloned().unwrap_or_default();
            self.folders.extend(operands.last().map(|folder| here.join(folder)));
            return;
        }
        self.program(name);
        // An interpreter may be anywhere, as in `conda run python m`.
        for (at, word) in words.iter().enumerate().filter(|&(at, word)| at == 0 || word != ".") {
            self.operands_of(word, &words[at + 1..]);
        }
        for word in operands {
            let path = word.rsplit_once('=').map_or(word.as_str(), |(_, value)| value);
            self.files(path).into_iter().filter(|path| looks_like_script(path)).for_each(|path| {
                self.add(path, false);
            });
        }
    }

    /// Adds the program that a command runs. On the `PATH`, only scripts count.
    fn program(&mut self, word: &str) {
        let name = program_name(word);
        if [&INTERPRETERS[..], &SHELLS, &FILTERS].iter().any(|names| names.contains(&name)) {
            return;
        }
        if word.contains('/') {
            return self.add_named(word, false);
        }
        let folders = env::var_os("PATH").unwrap_or_default();
        let mut paths = env::split_paths(&folders).map(|folder| folder.join(word));
        if let Some(path) = paths.find(|path| path.is_file()).filter(|path| looks_like_script(path))
        {
            self.add(path, false);
        }
    }

    /// Adds the script among the `operands`, if `word` names an interpreter.
    fn operands_of(&mut self, word: &str, operands: &[String]) {
        let name = program_name(word);
        let after = |option: &str| operands.iter().skip_while(|word| *word != option).nth(1);
        let is_shell = SHELLS.contains(&name);
        if FILTERS.contains(&name) {
            for pair in operands.windows(2).filter(|pair| is_short_option(&pair[0], 'f')) {
                self.add_named(&pair[1], false);
            }
            let glued = operands.iter().filter_map(|word| {
                word.strip_prefix("--file=").or(word.strip_prefix("-f").filter(|f| !f.is_empty()))
            });
            glued.chain(after("--file").map(String::as_str)).for_each(|f| self.add_named(f, false));
        } else if is_shell || INTERPRETERS.contains(&name) {
            let is_inline = |word: &String| {
                is_short_option(word, 'c') || !is_shell && is_short_option(word, 'e')
            };
            // A word that is no file may be the value of an option. Otherwise it is a script that
            // cannot be found, and what follows are its arguments.
            let is_passed_over = |at: usize| {
                let (word, is_option) =
                    (&operands[at], |word: &String| word.len() > 1 && word.starts_with('-'));
                let is_value = at > 0 && is_option(&operands[at - 1]) && !word.contains(['$', '/']);
                !is_inline(word)
                    && word != "-m"
                    && (is_option(word) || is_value && self.files(word).is_empty())
            };
            match &operands[(0..operands.len()).take_while(|&at| is_passed_over(at)).count()..] {
                [option, text, ..] if is_inline(option) && is_shell => self.shell_text(text),
                [option, text, ..] if is_inline(option) => self.imports(Path::new(""), text),
                [option, module, ..] if option == "-m" => self.module(Path::new(""), module),
                [script, ..] => self.add_named(script, is_shell || ["source", "."].contains(&name)),
                [] => {}
            }
        }
    }

    fn add_named(&mut self, word: &str, is_shell: bool) {
        self.files(word).into_iter().for_each(|path| self.add(path, is_shell));
    }

    fn add(&mut self, path: PathBuf, is_shell: bool) {
        let is_system = SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder))
            && !path.starts_with("/dev/shm");
        let is_known = || self.found.iter().any(|known| is_same_file(known, &path));
        if is_system || is_known() {
            return;
        }
        let text = head(&path, SEARCHED_BYTES);
        let interpreter = text.lines().next().filter(|line| line.starts_with("#!")).unwrap_or("");
        let extension = path.extension().unwrap_or_default();
        self.found.insert(path.clone());
        if interpreter.contains("python") || extension == "py" {
            self.imports(path.parent().unwrap_or(&path), &text);
        } else if is_shell || interpreter.trim_end().ends_with("sh") || extension == "sh" {
            self.shell_text(&text);
        }
    }

    /// Adds the modules in `folder` that a Python text imports.
    fn imports(&mut self, folder: &Path, text: &str) {
        for statement in text.split(['\n', ';']) {
            let mut words = statement.split([' ', '\t', ',']).filter(|word| !word.is_empty());
            match words.next() {
                Some("import") => words.for_each(|module| self.module(folder, module)),
                Some("from") => words.take(1).for_each(|module| self.module(folder, module)),
                _ => {}
            }
        }
    }

    fn module(&mut self, folder: &Path, module: &str) {
        let stem = folder.join(module.trim_start_matches('.').replace('.', "/"));
        for ending in [".py", "/__init__.py", "/__main__.py"] {
            self.add_named(&format!("{}{ending}", stem.display()), false);
        }
    }

    /// The regular files that a word may name.
    fn files(&self, word: &str) -> Vec<PathBuf> {
        self.folders.iter().map(|folder| folder.join(word)).filter(|path| path.is_file()).collect()
    }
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

fn looks_like_script(path: &Path) -> bool {
    EXTENSIONS.iter().any(|known| path.extension().is_some_and(|extension| extension == *known))
        || head(path, 3) == "#!/"
}

fn is_same_file(a: &Path, b: &Path) -> bool {
    fs::canonicalize(a).ok() == fs::canonicalize(b).ok()
}

/// The start of a file. A failure to read it is reported when its version is taken.
fn head(path: &Path, bytes: u64) -> String {
    let mut head = Vec::new();
    let _ = fs::File::open(path).and_then(|file| file.take(bytes).read_to_end(&mut head));
    String::from_utf8_lossy(&head).into_owned()
}
