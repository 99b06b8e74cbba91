//! Learns from the shell that a stage of a pipeline has failed, and says so to the user.

use std::{fmt, sync::LazyLock};

use memchr::{memchr, memmem};

/// `stages.bash` on one line, so that the shell's messages give the command's own line numbers.
pub static PROLOGUE: LazyLock<String> = LazyLock::new(|| {
    let lines = include_str!("stages.bash").lines().map(str::trim);
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).flat_map(|l| [l, " "]).collect()
});

const MARK: &[u8] = b"\0logstep stages: ";
const SIGPIPE_STATUS: i32 = 141;

/// A command that failed within the script.
pub struct FailedStage {
    pub status: i32,
    /// In a pipeline, its number from 1 and the number of stages.
    place: Option<(i32, i32)>,
    /// It ran in text that has no checks: see `reaper.c`.
    is_unseen: bool,
}

impl FailedStage {
    /// Takes the first report of one out of a command's stderr.
    pub fn extract(stderr: &mut Vec<u8>) -> Option<Self> {
        let text = take_report(stderr, MARK)?;
        let mut numbers = text.split(' ').flat_map(str::parse);
        let status = numbers.next().unwrap_or(1);
        let place = numbers.next().zip(numbers.next()).filter(|&(_, stages)| stages > 1);
        Some(Self { status, place, is_unseen: text.ends_with("unseen") })
    }
}

/// Takes the first report that starts with `mark` out of a command's stderr.
pub fn take_report(stderr: &mut Vec<u8>, mark: &[u8]) -> Option<String> {
    let start = memmem::find(stderr, mark)?;
    let end = start + mark.len() + memchr(0, &stderr[start + mark.len()..])?;
    let report: Vec<u8> = stderr.drain(start..=end).collect();
    Some(String::from_utf8_lossy(&report[mark.len()..report.len() - 1]).into_owned())
}

impl fmt::Display for FailedStage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some((stage, stages)) = self.place {
            write!(f, "stage {stage} of a pipeline of {stages}, ")?;
        }
        write!(f, "exit status: {}", self.status)?;
        match self.status {
            _ if self.is_unseen => write!(
                f,
                ", of a program in text that bash has run in a roundabout way, or in a trap from \
                 $BASH_ENV that logstep cannot follow. If that failure is harmless, write out the \
                 `eval` or the function's name, move it to a script, or unset BASH_ENV"
            ),
            SIGPIPE_STATUS => {
                write!(f, ", as after SIGPIPE, though its output was still being read")
            }
            status @ 129.. => write!(f, ", as after signal {}", status - 128),
            _ => Ok(()),
        }
    }
}

/// Advice on failures that are likely to be harmless.
pub fn hint(script: &str, status: Option<i32>, stderr: &str) -> &'static str {
    if stderr.contains("Broken pipe") {
        "\nA stage may end by SIGPIPE when a later one has had enough, but not with an error. In \
         Python, call `signal.signal(signal.SIGPIPE, signal.SIG_DFL)` first."
    } else if status == Some(1) && script.contains("grep") {
        "\ngrep exits with 1 when it finds nothing. To allow that, write \
         `{ grep PATTERN || test $? = 1; }`, or `{ grep PATTERN || true; }` to allow its errors too."
    } else {
        ""
    }
}
