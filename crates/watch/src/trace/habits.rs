//! What a process makes of a file's date, mode and owner.
//!
//! `stat` gives every field, so no call shows which of them is wanted. Nearly every program calls it on the
//! files that it reads, and a `touch` of those must not cost its work. So the fields count for a file that is
//! only looked at, unless the program is known better by its name, its arguments or its script.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, path::Path};

use logstep_api::Question;

use super::tracee::Tracee;
use crate::paths::Heed;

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
const MOST_SCRIPT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Habits {
    dates: Heed,
    modes: Heed,
    /// It lists each folder in which it looks for a module.
    pub is_python: bool,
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
        Self { dates, modes, is_python }.running(&text)
    }

    /// Those of a shell once it has sourced a file.
    pub fn after_sourcing(self, script: &Path) -> Self {
        self.running(&text_of(script))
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

fn text_of(script: &Path) -> String {
    let is_script =
        fs::metadata(script).is_ok_and(|it| it.is_file() && it.len() <= MOST_SCRIPT_BYTES);
    let bytes = is_script.then(|| fs::read(script).ok()).flatten();
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
}

fn has_any(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.contains(word))
}
