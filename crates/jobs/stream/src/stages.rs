//! Learns from the shell that a stage of a pipeline has failed, and says so to the user.

use std::{fmt, sync::LazyLock};

use memchr::{memchr, memmem};

/// `stages.bash` on one line, so that the shell's messages give the command's own line numbers.
pub static PROLOGUE: LazyLock<String> = LazyLock::new(|| {
    let lines = include_str!("stages.bash").lines().map(str::trim);
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).flat_map(|l| [l, " "]).collect()
});

const MARK: &[u8] = b"\0logstep stages: ";
const SIGPIPE_STATUS: u8 = 141;

/// The exit status of each stage of a pipeline in which one failed.
pub struct Stages(Vec<u8>);

impl Stages {
    /// Takes the prologue's reports out of a command's stderr, and gives the first.
    pub fn extract(stderr: &mut Vec<u8>) -> Option<Self> {
        let start = memmem::find(stderr, MARK)?;
        let end = start + MARK.len() + memchr(0, &stderr[start + MARK.len()..])?;
        let report: Vec<u8> = stderr.drain(start..=end).collect();
        let statuses = String::from_utf8_lossy(&report[MARK.len()..report.len() - 1]);
        Self::extract(stderr);
        Some(Self(statuses.split(' ').flat_map(str::parse).collect()))
    }

    /// The status of the first stage that failed.
    pub fn status(&self) -> u8 {
        self.0.get(self.culprit()).copied().unwrap_or(1)
    }

    fn culprit(&self) -> usize {
        self.0.iter().position(|&status| status != 0 && status != SIGPIPE_STATUS).unwrap_or(0)
    }
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.len() > 1 {
            write!(f, "stage {} of a pipeline of {}, ", self.culprit() + 1, self.0.len())?;
        }
        match self.status() {
            status @ 129.. => write!(f, "exit status: {status}, as after signal {}", status - 128),
            status => write!(f, "exit status: {status}"),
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
