//! What a process makes of a file's date, mode and owner, and of a listing of the working folder.
//!
//! `stat` gives every field, so no call shows which of them is wanted. Nearly every program calls it on the
//! files that it reads, and a `touch` of those must not cost its work. So the fields count for a file that is
//! only looked at, unless the program is known better by its name, its arguments or its script.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, path::Path};

use logstep_api::Question;

use super::{expansions, tracee::Tracee};
use crate::paths::{Heed, Purpose};

/// These go by such fields only if one of the words below tells them to.
#[rustfmt::skip]
const PLAIN_PROGRAMS: &[&str] = &[
    "sh", "bash", "dash", "test", "[", "ls", "find", "which", "env", "xargs", "du", "wc", "realpath", "readlink",
    "cp", "mv", "rm", "ln", "mkdir", "chmod", "touch",
];
const DATE_PROGRAMS: [&str; 5] = ["make", "gmake", "ninja", "stat", "date"];
#[rustfmt::skip]
const DATE_WORDS: &[&str] = &[
    " -nt ", " -ot ", " -newer", " -mtime ", " -mmin ", "%T@", "getmtime", "st_mtime", ".mtime", "->mtime", ")[9]",
];
#[rustfmt::skip]
const MODE_WORDS: &[&str] = &[
    "[ -O ", "[ -G ", "[ -u ", "[ -g ", "[ -k ", "test -O ", "test -G ", " -perm ", " -user ", " -group ", " -uid ",
    " -gid ", "st_mode", "st_uid", "st_gid", "file.mode",
];
/// How the names start of those whose first operand is a script.
const INTERPRETERS: [&str; 7] = ["sh", "bash", "dash", "python", "Rscript", "perl", "ruby"];
/// By which Python's code lists a folder.
const LISTING_WORDS: [&str; 5] = ["glob", "listdir", "scandir", "iterdir", "walk"];
const MOST_SCRIPT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Habits {
    dates: Heed,
    modes: Heed,
    /// It lists each folder in which it looks for a module.
    pub is_python: bool,
    /// It is Python, and its code is known to have no [`LISTING_WORDS`].
    lists_only_to_import: bool,
    /// Its script has none, and has yet to import anything. The modules of Python's own start list no such folder.
    is_starting: bool,
    /// It has sourced a file that may have patterns for the likes of `/tmp`.
    has_sourced_patterns: bool,
}

impl Habits {
    /// For a process that has just started its program.
    pub fn of(tracee: Tracee) -> Self {
        let line = fs::read(tracee.entry("cmdline")).unwrap_or_default();
        let mut words = line.split(|&byte| byte == 0);
        let path = String::from_utf8_lossy(words.next().unwrap_or_default());
        let program = path.rsplit('/').next().unwrap_or_default();
        let (options, operands): (Vec<_>, Vec<_>) = words.partition(|it| it.starts_with(b"-"));
        let script =
            operands.first().filter(|_| INTERPRETERS.iter().any(|it| program.starts_with(it)));
        let script = script.map(|it| text_of(&tracee.entry("cwd").join(OsStr::from_bytes(it))));
        let script = script.unwrap_or_default();
        let text = String::from_utf8_lossy(&line).replace('\0', " ") + &script;
        let has_option = |letters: &[u8]| {
            let short = options.iter().filter(|it| !it.starts_with(b"--"));
            short.copied().flatten().any(|it| letters.contains(it))
        };
        let (wants_dates, wants_modes) = match program {
            "ls" => (has_option(b"tlgno"), has_option(b"lgno")),
            "find" => (
                has_any(&text, &["%T", "%t", " -ls "]),
                has_any(&text, &["%m", "%M", "%u", "%U", "%g", "%G", " -ls "]),
            ),
            "stat" => (
                true,
                !text.contains('%') || has_any(&text, &["%a", "%A", "%f", "%u", "%U", "%g", "%G"]),
            ),
            "perl" => (text.contains("-M "), false),
            _ => (DATE_PROGRAMS.contains(&program), false),
        };
        let usual = if PLAIN_PROGRAMS.contains(&program) { Heed::Never } else { Heed::IfUnread };
        let [dates, modes] =
            [wants_dates, wants_modes].map(|it| if it { Heed::Always } else { usual });
        let name = tracee.program().and_then(|it| Some(it.file_name()?.to_owned()));
        let is_python = name.is_some_and(|it| it.as_bytes().starts_with(b"python"));
        let is_known = (!script.is_empty() || has_code(&line)) && !has_option(b"IP");
        let is_starting = is_python && is_known && !has_any(&text, &LISTING_WORDS);
        Self { dates, modes, is_python, is_starting, ..Self::default() }.running(&text)
    }

    /// Those of a shell once it has sourced a file.
    pub fn after_sourcing(mut self, script: &Path) -> Self {
        let text = text_of(script);
        self.has_sourced_patterns |=
            has_any(&text, &["/tmp", "/dev/shm"]) && text.contains(['*', '?', '[']);
        self.running(&text)
    }

    /// Those of Python once it has used a `name`, which may be a module's. The standard ones list only when told to.
    pub fn after_naming(mut self, tracee: Tracee, name: &[u8]) -> Self {
        if self.lists_only_to_import {
            let path = tracee.entry("cwd").join(OsStr::from_bytes(name));
            let name = String::from_utf8_lossy(name);
            let is_standard = name.contains("/lib/python3") && !name.contains("-packages/");
            self.lists_only_to_import = is_standard
                || match name.ends_with(".py") {
                    true => !has_any(&text_of(&path), &LISTING_WORDS),
                    false => !(name.ends_with(".so") && has_any(&name, &[".cpython-", ".abi3."])),
                };
        }
        self
    }

    /// Those of Python as it lists a `folder`. Its script's first import lists the first folder of its path.
    pub fn after_listing(mut self, tracee: Tracee, folder: &Path) -> Self {
        if self.is_starting && is_first_for_modules(tracee, folder) {
            (self.is_starting, self.lists_only_to_import) = (false, true);
        }
        self
    }

    /// That for which the process lists a `folder`. Python `has_looked` at one just before it imports from there.
    pub fn purpose_of_listing(self, tracee: Tracee, folder: &Path, has_looked: bool) -> Purpose {
        if self.lists_only_to_import && has_looked && is_first_for_modules(tracee, folder) {
            return Purpose::Import;
        }
        let text = text_of_shell(tracee, folder).filter(|_| !self.has_sourced_patterns);
        let known = text.and_then(|text| {
            Some(Purpose::Pattern { text, expanded: expansions::patterns_for(tracee, folder)? })
        });
        known.unwrap_or(Purpose::Unknown)
    }

    pub fn heed_of(self, question: &Question) -> Heed {
        match question {
            Question::Date => self.dates,
            Question::ModeAndOwner => self.modes,
            _ => Heed::Always,
        }
    }

    fn running(self, text: &str) -> Self {
        let heed = |words, otherwise| if has_any(text, words) { Heed::Always } else { otherwise };
        Self { dates: heed(DATE_WORDS, self.dates), modes: heed(MODE_WORDS, self.modes), ..self }
    }
}

/// Whether a `folder` has Python's script, or is its working one if it has no such file.
fn is_first_for_modules(tracee: Tracee, folder: &Path) -> bool {
    let [line, variables] =
        ["cmdline", "environ"].map(|it| fs::read(tracee.entry(it)).unwrap_or_default());
    let script = first_operand(&line).filter(|_| !has_code(&line)).map(Path::new);
    let first = tracee
        .file(libc::AT_FDCWD)
        .map(|it| it.join(script.and_then(Path::parent).unwrap_or("".as_ref())));
    first.is_some_and(|it| it == folder)
        && !variables.split(|&byte| byte == 0).any(|it| it.starts_with(b"PYTHONSAFEPATH="))
}

/// Whether the first operand in Python's command `line` is its code.
fn has_code(line: &[u8]) -> bool {
    line.split(|&byte| byte == 0)
        .skip(1)
        .take_while(|it| it.starts_with(b"-"))
        .any(|it| it == b"-c")
}

fn first_operand(line: &[u8]) -> Option<&OsStr> {
    line.split(|&byte| byte == 0).skip(1).find(|it| !it.starts_with(b"-")).map(OsStr::from_bytes)
}

/// All that a process runs, if it is a shell that lists a `folder` other than its working one: its arguments, its
/// script, and its variables and functions.
fn text_of_shell(tracee: Tracee, folder: &Path) -> Option<String> {
    let is_shell = ["sh", "bash", "dash"].contains(&tracee.program()?.file_name()?.to_str()?);
    if !is_shell || tracee.file(libc::AT_FDCWD)? == folder {
        return None;
    }
    let [line, variables] = ["cmdline", "environ"].map(|it| fs::read(tracee.entry(it)));
    let (line, variables) = (line.ok()?, variables.ok()?);
    let script = first_operand(&line).map(|it| text_of(&tracee.entry("cwd").join(it)));
    // The paths in any other variable differ from task to task, or from host to host.
    let is_code = |it: &&[u8]| it.starts_with(b"BASH_FUNC_") || it.contains(&b'*');
    let variables = Vec::from_iter(variables.split(|&byte| byte == 0).filter(is_code)).join(&0);
    Some(String::from_utf8_lossy(&[line, variables].join(&0)).into_owned() + "\n" + &script?)
}

fn text_of(script: &Path) -> String {
    let is_script =
        fs::metadata(script).is_ok_and(|it| it.is_file() && it.len() <= MOST_SCRIPT_BYTES);
    let bytes = is_script.then(|| fs::read(script).ok()).flatten();
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
}

fn has_any(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.contains(word))
}
