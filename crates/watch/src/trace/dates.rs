//! Which processes go by the dates of files.
//!
//! Nearly every program calls `stat`, which gives every field, and a `touch` must not cost their work. So a
//! date is compared only where a process's name, arguments or script show that it is wanted.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt};

use super::tracee::Tracee;

const PROGRAMS: [&str; 5] = ["make", "gmake", "ninja", "stat", "date"];
const WORDS: [&str; 8] =
    [" -nt ", " -ot ", " -newer", " -mtime ", " -mmin ", "getmtime", "st_mtime", "file.mtime"];
/// How the names start of those whose first operand is a script.
const INTERPRETERS: [&str; 5] = ["sh", "bash", "dash", "python", "Rscript"];
const MOST_SCRIPT_BYTES: u64 = 1 << 20;

/// For a process that has just started its program.
pub fn are_heeded_by(tracee: Tracee) -> bool {
    let line = fs::read(tracee.entry("cmdline")).unwrap_or_default();
    let mut words = line.split(|&byte| byte == 0);
    let path = String::from_utf8_lossy(words.next().unwrap_or_default());
    let program = path.rsplit('/').next().unwrap_or_default();
    let (options, operands): (Vec<_>, Vec<_>) = words.partition(|it| it.starts_with(b"-"));
    let script = || {
        let path = tracee.entry("cwd").join(OsStr::from_bytes(operands.first()?));
        fs::metadata(&path).ok().filter(|it| it.is_file() && it.len() <= MOST_SCRIPT_BYTES)?;
        fs::read(path).ok()
    };
    PROGRAMS.contains(&program)
        || program == "ls" && options.iter().any(|it| !it.starts_with(b"--") && it.contains(&b't'))
        || speaks_of_dates(&line)
        || INTERPRETERS.iter().any(|it| program.starts_with(it))
            && script().is_some_and(|it| speaks_of_dates(&it))
}

fn speaks_of_dates(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text).replace('\0', " ");
    WORDS.iter().any(|word| text.contains(word))
}
